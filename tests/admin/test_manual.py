import json
import re
import shutil
import subprocess
from pathlib import Path

import psutil
import pytest

from petrel.protocol.settings import Settings, flatten_settings
from tests.admin.operator_support import run_command, run_json_command, wait_until
from tests.shell_blocks import REPOSITORY, read_shell_blocks, start_five_node_script


def test_settings_page_lists_every_setting_with_its_default():
    page = (REPOSITORY / "docs/settings.md").read_text()
    rows = re.findall(r"^\| `(\w+\.\w+)` \| (\S+) \|", page, re.MULTILINE)
    defaults = flatten_settings(Settings())
    assert dict(rows) == {name: json.dumps(value).strip('"') for name, value in defaults.items()}


@pytest.mark.skipif(not shutil.which("promtool"), reason="needs promtool on PATH")
def test_alerts_fire_in_their_scenarios():
    subprocess.run(
        ["promtool", "test", "rules", Path(__file__).with_name("alerts_test.yml")], check=True
    )


def test_runbook_starts_five_nodes_that_outlive_the_loss_of_one(tmp_path):
    script = read_shell_blocks("operations.md") + "echo $! > cluster.pid\nwait $!"
    with start_five_node_script(script, tmp_path) as shell:
        wait_until(lambda: shell.poll() is not None or (tmp_path / "cluster.pid").exists(), 400)
        assert shell.poll() is None, (tmp_path / "output.txt").read_text()
        assert "admin,operator.add" in (tmp_path / "audit.csv").read_text()
        [supervisor] = psutil.Process(shell.pid).children()
        processes = supervisor.children(recursive=True)
        next(node for node in supervisor.children() if "node-3" in node.cmdline()[-1]).kill()

        alice = tmp_path / "operators/alice.toml"
        wait_until(lambda: "node-3 exited" in (tmp_path / "cluster.log").read_text())
        wait_until(lambda: run_command(alice, "status").count(" ready ") == 4)
        assert "unreachable" in run_command(alice, "status", "--wait=0", exit_code=1)
        assert len(run_json_command(alice, "site", "list")) == 3

        supervisor.terminate()
        assert shell.wait(120) == 0
        assert not [p for p in processes if p.is_running() and p.status() != psutil.STATUS_ZOMBIE]
