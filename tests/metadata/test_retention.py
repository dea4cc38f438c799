"""The retention period under steady and jumping clocks."""

from datetime import UTC, datetime, timedelta
from types import SimpleNamespace

import pytest

from petrel.metadata.teachers.retention import find_first_kept_version
from petrel.protocol.settings import RoundSettings

SCHEDULES = [
    RoundSettings(period_seconds=3600),
    RoundSettings(period_seconds=0, window_seconds=3600),
    RoundSettings(period_seconds=0, window_seconds=86400),
]


def count_kept_versions(hours, settings):
    """`hours` are the publication times; the retention period is one day."""
    start = datetime(2030, 1, 1, tzinfo=UTC)
    manifests = [
        SimpleNamespace(version=number, round=number, published_at=start + timedelta(hours=hour))
        for number, hour in enumerate(hours, 1)
    ]
    return len(hours) + 1 - find_first_kept_version(manifests, timedelta(days=1), settings)


@pytest.mark.parametrize("settings", SCHEDULES)
@pytest.mark.parametrize(("version_count", "kept_count"), [(1, 1), (24, 24), (25, 24), (100, 24)])
def test_versions_of_the_retention_period_are_kept(settings, version_count, kept_count):
    assert count_kept_versions(range(version_count), settings) == kept_count


@pytest.mark.parametrize("settings", SCHEDULES)
@pytest.mark.parametrize("later_hours", [[9000], [9000, 9001], [9000, 12], [-9000, 12]])
def test_clock_jump_prunes_no_recent_version(settings, later_hours):
    hours = [*range(11), *later_hours]
    assert count_kept_versions(hours, settings) == len(hours)


def test_rounds_that_are_shorter_than_their_window_count_with_their_length():
    hours = [index / 4 for index in range(200)]
    assert count_kept_versions(hours, SCHEDULES[1]) == 96
