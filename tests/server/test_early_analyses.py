"""Analyses from before the close count only if the round closes with the same inputs."""

import re
from datetime import UTC, datetime, timedelta
from unittest.mock import Mock

import pytest

from petrel.server.publishing import early_analyses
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


@pytest.mark.parametrize(
    ("run_count", "expected_seconds"), [(0, 0), (3, 7), (16, 65_535), (17, 65_535), (1024, 65_535)]
)
def test_backoff_doubles_up_to_its_limit_and_ends_near_the_deadline(
    monkeypatch, run_count, expected_seconds
):
    """Without the limit, the wait after 1,024 runs overflows a float."""
    now = datetime(2030, 1, 1, tzinfo=UTC)
    round_ = Mock(number=1, deadline=now + timedelta(days=1))
    monkeypatch.setattr(early_analyses, "get_newest_round", lambda _: round_)
    monkeypatch.setattr(early_analyses, "get_expected_sites", lambda *_: range(1000))
    monkeypatch.setattr(early_analyses, "has_live_attempts", lambda *_: False)
    monkeypatch.setattr(early_analyses, "has_screened_uploads", lambda *_: True)
    store = Mock(snapshot=Mock(get=lambda _: None, count_records=lambda _: 1000))
    analyzer = early_analyses.EarlyAnalyzer(store, Mock(), Mock(), Mock(), lambda: now)
    analyzer._run_counts[1] = run_count
    assert analyzer._get_quiet_seconds() == expected_seconds
    round_.deadline = now + timedelta(seconds=10)
    assert analyzer._get_quiet_seconds() == min(expected_seconds, 1)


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
