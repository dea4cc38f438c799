"""The table of guessing accuracies in docs/privacy.md, against the accounting."""

import math
import re
from pathlib import Path

import numpy as np

from petrel.aggregation import compute_fault_budgets
from petrel.aggregation.accounting import build_privacy_report, describe_privacy
from petrel.aggregation.release import compute_trim_counts
from petrel.metadata.enrolment import MAX_SITE_COUNT
from petrel.protocol.aggregation_settings import AggregationSettings

TEXT = (Path(__file__).parents[2] / "docs" / "privacy.md").read_text()
VERSION_COUNTS = {
    "The first version": 1,
    "A day of hourly versions": 24,
    "A week": 168,
    "30 days": 720,
}
DEFAULTS = AggregationSettings()


def compute_min_kept_count():
    """Return the fewest kept votes of a label in the table's first column, at any enrolment."""
    pattern = r"\| After \| A label with (\d+)(?: \+ (\d+)% of the enrolled sites)? or more"
    constant, percentage = (int(group or 0) for group in re.search(pattern, TEXT).groups())
    kept_counts = []
    for site_count in range(1, MAX_SITE_COUNT + 1):
        # No roster has a larger budget than that of all sites.
        [budget] = compute_fault_budgets(np.ones((site_count, 1), bool), DEFAULTS)
        kept = np.arange(site_count + 1) - 2 * compute_trim_counts(site_count, budget, DEFAULTS)
        min_vote_count = constant + math.ceil(percentage * site_count / 100)
        kept_counts.append(kept[min_vote_count:].min(initial=MAX_SITE_COUNT))
    return min(kept_counts)


def test_guessing_accuracies_are_the_bounds_rounded_up_for_every_enrolment_size():
    min_kept_count, history = compute_min_kept_count(), [None]
    for _ in range(max(VERSION_COUNTS.values())):
        history.append(describe_privacy(DEFAULTS, history[-1]))

    for row_name, version_count in VERSION_COUNTS.items():
        tiers = build_privacy_report(history[version_count]).tiers
        tier = [tier for tier in tiers if tier.min_kept_votes <= min_kept_count][-1]
        percentages = [math.ceil(100 * each.max_guess_accuracy) for each in (tier, tiers[0])]
        cells = [f"{value}%" if value < 100 else "no useful limit" for value in percentages]
        assert f"| {row_name} | {' | '.join(cells)} |" in TEXT
