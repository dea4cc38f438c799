"""The tables of bounds in docs/privacy.md, against the accountant."""

import math
from pathlib import Path

import pytest

from petrel.aggregation import choose_network_settings
from petrel.protocol.accounting import build_privacy_report, format_guess_accuracy, project_privacy
from petrel.protocol.aggregation_settings import AggregationSettings

TEXT = (Path(__file__).parents[2] / "docs" / "privacy.md").read_text()
VERSION_COUNTS = {
    "The first version": 1,
    "A day of hourly versions": 24,
    "A week": 168,
    "30 days": 720,
    "A year": 8760,
}


def format_bound(tier):
    return f"{format_guess_accuracy(tier)} ({math.ceil(10 * tier.cumulative_epsilon) / 10:g})"


@pytest.mark.parametrize("row_name", VERSION_COUNTS)
def test_default_bounds_are_the_accountants_rounded_up(row_name):
    privacy = project_privacy(AggregationSettings(), VERSION_COUNTS[row_name])
    tiers = build_privacy_report(privacy).tiers[::-1]

    headers = [f"{tier.min_kept_votes} or more" for tier in tiers[:-1]]
    assert f"| After | {' | '.join(headers)} | Any label |" in TEXT
    assert f"| {row_name} | {' | '.join(map(format_bound, tiers))} |" in TEXT


def format_small_network_row(site_count):
    settings = AggregationSettings(**choose_network_settings(site_count))
    tiers = [build_privacy_report(project_privacy(settings, n)).tiers[0] for n in (1, 24, 168)]
    return (
        f"| {site_count} | {settings.min_contributors} | {' | '.join(map(format_bound, tiers))} |"
    )


@pytest.mark.parametrize("site_count", [12, 40, 70, 100])
def test_small_networks_bounds_are_the_accountants_rounded_up(site_count):
    assert format_small_network_row(site_count) in TEXT
