"""The status of one task shows its own figures, and hides no trouble in another."""

import pytest

from tests.admin.operator_support import wait_until
from tests.admin.recovery_support import run_operator_command
from tests.admin.small_network import start_small_network
from tests.admin.task_network import TaskNetwork

pytestmark = pytest.mark.slow


def find_chest_problem(network):
    problems = network.operator.get_status().problems
    return next((each for each in problems if each.key == "task_problems_chest"), None)


def test_status_names_the_alert_the_pause_and_the_fork_of_another_task(tmp_path):
    with start_small_network(tmp_path, 1) as default, TaskNetwork(default, "chest") as chest:
        default.publish_round()
        for _ in range(3):
            chest.publish_round()
        wait_until(lambda: chest.operator.get_status().nodes[0].latest_version == 3)
        assert default.operator.get_status().nodes[0].latest_version == 1
        assert find_chest_problem(default) is None

        for _ in range(2):
            chest.publish_round(change=lambda _, values: 1 - values)
        wait_until(lambda: chest.operator.get_status().alerts)
        chest.operator.pause_rounds("")
        problem = find_chest_problem(default)
        assert (problem.severity, problem.commands) == ("critical", ["petrel status --task chest"])
        assert "may be wrong" in problem.details[0] and "paused" in problem.details[1]

        run_operator_command(default, "teacher", "acknowledge-fork", "--declare", "--yes")
        assert default.operator.get_status().fork is None
        assert "stopped in the tasks ['chest']" in run_operator_command(
            default, "status", exit_code=1
        )
