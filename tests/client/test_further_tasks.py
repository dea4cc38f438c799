"""A site's commands in a closed task, on a full disk, and on another task's receipt."""

import errno
import json
import os
from contextlib import ExitStack

import msgspec
import pytest

from petrel import RoundAbandonedError
from petrel.client import state
from tests.admin.operator_support import run_command, run_json_command
from tests.admin.small_network import start_small_network
from tests.admin.task_network import TaskNetwork
from tests.agent.test_agents import AgentSite


@pytest.fixture(scope="module")
def closed_task(tmp_path_factory):
    with (
        start_small_network(tmp_path_factory.mktemp("tasks"), 1) as default,
        TaskNetwork(default, "pilot") as pilot,
    ):
        pilot.receipts = pilot.upload_round()
        pilot.close_round(1)
        run_command(default.cluster.admin_credentials_path, "task", "close", "pilot", "--yes")
        yield pilot


def test_check_fails_and_a_wait_ends_in_a_closed_task(closed_task):
    output = run_command(
        closed_task.directory / "site-0.toml", "check", "--task=pilot", exit_code=1
    )
    assert "the task pilot is closed" in output
    with closed_task.create_client() as client:
        assert client.wait_for_teacher(1).version == 1
        with pytest.raises(RoundAbandonedError, match="the task is closed"):
            client.wait_for_teacher(client.get_current_round().round, timeout=10)


@pytest.mark.slow
@pytest.mark.parametrize("mode", ["--predict-only", "--download-only"])
def test_finite_agent_stops_in_a_closed_task(closed_task, tmp_path, mode):
    with ExitStack() as cleanup:
        site = AgentSite(tmp_path / "agent", closed_task.credentials[1], cleanup)
        site.start_agent("--task=pilot", "--rounds=2", mode)
        assert site.process.wait(120) == 1
        assert "the task pilot is closed" in site.read_log()


def test_check_fails_if_no_record_fits_on_the_disk(closed_task, monkeypatch):
    def fail_write(*_, **__):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    run_command(path := closed_task.directory / "site-0.toml", "check")
    monkeypatch.setattr(state, "replace_atomically", fail_write)
    assert "No space left" in run_command(path, "check", exit_code=1)


def test_receipt_of_another_task_is_verified(closed_task, tmp_path):
    document = msgspec.to_builtins(closed_task.receipts[0])
    arguments = (
        closed_task.directory / "site-0.toml",
        "receipt",
        "verify",
        tmp_path / "receipt.json",
    )
    arguments[-1].write_text(json.dumps(document))
    assert run_json_command(*arguments)["receipt"]["task"] == "pilot"
    for task in ("default", "other", "../other"):
        arguments[-1].write_text(json.dumps(document | {"task": task}))
        assert '"is_valid": false' in run_command(*arguments, "--json", exit_code=1)
