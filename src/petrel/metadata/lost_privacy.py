"""Raising the estimated privacy loss of a lost history where its assumptions may not hold."""

from collections.abc import Sequence
from datetime import datetime, timedelta
from itertools import groupby
from typing import Any, NamedTuple

from msgspec.structs import replace

from petrel.etcd.transaction import Snapshot
from petrel.metadata import high_water_marks
from petrel.metadata.privacy_spending import SpendingBound, bound_spending
from petrel.protocol.admin_messages import LostHistory
from petrel.protocol.messages import Manifest
from petrel.protocol.privacy_events import PrivacyEvent, select_spending_settings
from petrel.protocol.settings import Settings, override_settings


class _Interval(NamedTuple):
    """The time from the version `common`, or from the first start, until the next version."""

    common: Manifest | None
    start: datetime
    end: datetime


def cover_earlier_rollback(
    snapshot: Snapshot,
    estimate: LostHistory,
    manifests: Sequence[Manifest],
    events: Sequence[PrivacyEvent],
    created_at: datetime,
) -> LostHistory:
    """Raise `estimate`, which follows the last of `manifests`, to the costliest alternative.

    If the nodes have restarted again since the rollback, the lost history ran between two earlier
    versions. A longer outage than that of `estimate` also replaces its start.
    """
    last_lost_round = high_water_marks.get_last_lost_round(snapshot)
    intervals = [
        _Interval(common, common.published_at if common else created_at, later.published_at)
        for common, later in zip([None, *manifests], manifests, strict=False)
        if (common.round if common else 1) > last_lost_round
    ]
    change_rounds = [event.round for event in events if event.settings]

    def get_settings_key(interval: _Interval) -> tuple[int, dict[str, Any]] | None:
        if (common := interval.common) is None:
            return None
        return sum(number > common.round for number in change_rounds), common.privacy_settings

    max_count = estimate.last_version - estimate.first_version + 1
    for _, (first, *others) in groupby(intervals, get_settings_key):
        longest = max([first, *others], key=lambda interval: interval.end - interval.start)
        bound = bound_spending(snapshot, first.common, events)
        count = bound.count_rounds(longest.start, longest.end)
        rho = high_water_marks.estimate_unseen_history(snapshot, bound, count).rho
        estimate = replace(estimate, rho=max(estimate.rho, rho))
        if (scheduled_count := count - bound.early_close_count) > max_count:
            max_count = scheduled_count
            estimate = replace(
                estimate,
                diverged_after=longest.start if longest.common else None,
                common_rho=high_water_marks.get_spent_rho(longest.common),
            )
    return estimate


def revise_rho(lost: LostHistory, manifest: Manifest) -> float:
    """Return the loss of an acknowledged history, given one of its manifests.

    If that spent privacy faster than was assumed, so may all versions until the recovery have.
    """
    rho = manifest.privacy.cumulative_rho - lost.common_rho
    if lost.assumed_settings:
        assumed = override_settings(Settings(), lost.assumed_settings)
        seen = override_settings(assumed, select_spending_settings(manifest.privacy_settings))
        if (
            seen.aggregation.noise_sigma_logits < assumed.aggregation.noise_sigma_logits
            or seen.aggregation.clip_radius_logits > assumed.aggregation.clip_radius_logits
            or seen.round.period_seconds < assumed.round.period_seconds
        ):
            bound = SpendingBound(manifest, seen.aggregation, seen.round.period_seconds)
            # A recovery skips at least to the clock's number.
            recovered_by = high_water_marks.CLOCK_EPOCH + timedelta(seconds=lost.last_round + 1)
            rho += bound.estimate_rho(bound.count_rounds(manifest.published_at, recovered_by))
    return max(lost.rho, rho)
