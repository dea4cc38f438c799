"""Analyses from before the close count only if the round closes with the same inputs."""

import re

import pytest

from tests.admin.operator_support import wait_until
from tests.admin.small_network import NAMES, SHAPE, start_small_network

FINDING_COUNT = SHAPE[1]
# The deadline is then always near, and never passes during a test.
LONG_LEAD_TIME = """
from petrel.server.publishing import early_analyses
early_analyses.LEAD_TIME *= 1000
"""
# Seven of the nine sites then complete a large round, long before its deadline.
LOW_UPLOAD_COUNT = """
from petrel.server.publishing import early_analyses
early_analyses.MIN_UPLOAD_COUNT, early_analyses.MIN_UPLOAD_SHARE = 7, 3 / 4
"""


@pytest.fixture(scope="module", params=["deadline", "uploads"])
def network(tmp_path_factory, request):
    directory = tmp_path_factory.mktemp("early")
    patch = LONG_LEAD_TIME if request.param == "deadline" else LOW_UPLOAD_COUNT
    (directory / "sitecustomize.py").write_text(patch)
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setenv("PYTHONPATH", str(directory), prepend=":")
        with start_small_network(directory, 1) as network:
            yield network


def count_analyses(network, number):
    lines = network.cluster.get_log_path(0).read_text().splitlines()
    pattern = re.compile(rf"round\W+{number}\b")
    return sum("finding analyzed" in line and bool(pattern.search(line)) for line in lines)


@pytest.mark.slow
@pytest.mark.parametrize("change", [None, "upload", "suspension"])
def test_early_analyses_are_reused_unless_the_inputs_change(network, change):
    operator = network.operator
    operator.resume_sites(NAMES)
    operator.abandon_round(operator.get_current_round().round)
    operator.pause_rounds("")
    number = network.upload_round(range(7))[0].round
    operator.resume_rounds()
    wait_until(lambda: count_analyses(network, number) == FINDING_COUNT)
    assert operator.get_round(number).state == "open"
    if change == "upload":
        network.upload_round([7])
    elif change == "suspension":
        operator.suspend_sites(NAMES[:1])

    network.close_round(number)

    assert count_analyses(network, number) == FINDING_COUNT * (2 if change else 1)
    assert all(operator.list_teachers(1)[0].coverage)
