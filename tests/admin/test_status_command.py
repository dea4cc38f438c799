import json
from datetime import UTC, datetime

from petrel.client.operator import OperatorClient
from petrel.protocol.operator.rounds import RoundReport
from petrel.protocol.operator.status import ClusterStatus
from petrel.protocol.recovery.forks import Fork
from tests.admin.operator_support import invoke_command, run_command


def test_json_status_of_a_fork_is_printed_and_exits_with_1(tmp_path, monkeypatch):
    run_command("", "cluster", "init", tmp_path / "cluster", "--nodes=1", "--images=100")
    now = datetime.now(UTC)
    report = RoundReport(1, "open", now, now, None, None, None, 0)
    status = ClusterStatus("id", now, 0, [], report, None, [], None, None, [], Fork(None, "a", now))
    monkeypatch.setattr(OperatorClient, "get_status", lambda _: status)
    result = invoke_command(tmp_path / "cluster" / "admin.toml", "status", "--json", exit_code=1)
    assert json.loads(result.stdout)["fork"]["reporter"] == "a"
