import json
from datetime import UTC, datetime

import pytest

from petrel.client.operator import OperatorClient
from petrel.protocol.operator.rounds import RoundReport
from petrel.protocol.operator.status import ClusterStatus, NodeReport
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


@pytest.mark.parametrize(
    ("failure", "message"),
    [({"is_disk_full": True}, "have a full disk"), ({"witness_error": "a"}, "use the witness")],
)
def test_status_waits_for_the_end_of_a_transient_failure(tmp_path, monkeypatch, failure, message):
    run_command("", "cluster", "init", tmp_path / "cluster", "--nodes=1", "--images=100")
    admin_path, now = tmp_path / "cluster" / "admin.toml", datetime.now(UTC)
    report = RoundReport(1, "open", now, now, None, None, None, 0)

    def create_status(**fields):
        nodes = [NodeReport(0, "https://node", "ready", "", **fields)]
        return ClusterStatus("id", now, 0, nodes, report, None, [], None, None, [])

    monkeypatch.setattr(OperatorClient, "get_status", lambda _: create_status(**failure))
    assert message in run_command(admin_path, "status", "--wait=1", exit_code=1)

    statuses = iter([create_status(**failure), create_status()])
    monkeypatch.setattr(OperatorClient, "get_status", lambda _: next(statuses))
    run_command(admin_path, "status", "--wait=300")
