"""The upper bound on a lost history's numbers and privacy loss, for a restore and for a fork.

Every known point of a lost history is extrapolated under one SpendingBound: the last common
version, a manifest that survives elsewhere, and each recovery in the cluster directory.
"""

from collections.abc import Iterator, Sequence
from datetime import datetime, timedelta
from itertools import groupby
from typing import Any, NamedTuple

from msgspec.structs import replace

from petrel.etcd.transaction import Snapshot
from petrel.metadata import records
from petrel.metadata.recovery import high_water_marks
from petrel.metadata.recovery.privacy_spending import SpendingBound, bound_spending
from petrel.protocol.accounting import get_reserved_rho
from petrel.protocol.errors import ConflictError
from petrel.protocol.label_types import LABEL_SETTINGS
from petrel.protocol.messages import Manifest
from petrel.protocol.noise_schedule import EARLY_VERSION_COUNT
from petrel.protocol.recovery.forks import Fork, ForkAssumptions, HighWaterMarks, LostHistory
from petrel.protocol.recovery.privacy_events import PrivacyEvent, select_spending_settings
from petrel.protocol.settings import Settings, override_settings


class _Interval(NamedTuple):
    """The time from the version `common`, or from the first start, until the next version."""

    common: Manifest | None
    start: datetime
    end: datetime


def estimate_lost_history(
    snapshot: Snapshot, common: Manifest | None, bound: SpendingBound, version_count: int
) -> LostHistory:
    """Describe a continuation of `common` that ended `version_count` after `bound.parent`."""
    known, first_version = bound.parent, high_water_marks.get_next_version(snapshot)
    known_version, known_round = first_version - 1, high_water_marks.get_last_round(snapshot)
    common_rho = common.privacy.cumulative_rho - _get_reserved_rho(common) if common else 0.0
    known_rho = _get_reserved_rho(known)
    if known is not None and known != common:
        first_version = common.version + 1 if common else 1
        # The next round was open, and may have issued receipts.
        known_version, known_round = known.version, known.round + 1
        known_rho = max(known_rho, known.privacy.rho, known.privacy.cumulative_rho - common_rho)
    return LostHistory(
        first_version=first_version,
        last_version=known_version + version_count,
        last_round=known_round + version_count,
        diverged_after=common.published_at if common else None,
        common_rho=common_rho,
        rho=known_rho + bound.estimate_rho(version_count),
    )


def estimate_fork(
    snapshot: Snapshot,
    fork: Fork,
    manifests: list[Manifest],
    created_at: datetime,
    assumptions: ForkAssumptions,
) -> tuple[LostHistory, SpendingBound]:
    """Also return the bound of all versions after the last common one. Raises CONFLICT.

    That version is one of `manifests`. The cluster first started at `created_at`.
    """
    manifests = select_common_manifests(snapshot, fork, manifests, assumptions)
    common, events = manifests[-1] if manifests else None, assumptions.privacy_events
    known = fork.manifest or common
    bound = bound_spending(snapshot, known, events)
    count = bound.count_rounds(known.published_at if known else created_at, fork.detected_at)
    if (last_version := assumptions.last_lost_version) is not None:
        if last_version < fork.seen_version:
            raise ConflictError(
                f"last_lost_version is {last_version}, but a site holds version {fork.seen_version}"
            )
        used = [each.last_version for each in snapshot.get_all(records.LOST_HISTORIES).values()]
        known_version = fork.seen_version or max([common.version if common else 0, *used])
        count = max(0, last_version - known_version)
    estimate = estimate_lost_history(snapshot, common, bound, count)
    first_version = min(estimate.first_version, _find_next_number(snapshot, common))
    if not fork.seen_round and assumptions.last_common_version is None:
        # After a further restart, any interval between two versions may hide the rollback. The
        # costliest one sets the loss, and the longest one the time of the divergence.
        for interval in _iterate_longest_intervals(snapshot, manifests, events, created_at):
            bound = bound_spending(snapshot, interval.common, events)
            interval_count = bound.count_rounds(interval.start, interval.end)
            earlier = estimate_lost_history(snapshot, interval.common, bound, interval_count)
            rho = max(estimate.rho, earlier.rho)
            if (scheduled_count := interval_count - bound.early_close_count) > count:
                estimate, count = earlier, scheduled_count
            estimate = replace(estimate, rho=rho)
    return replace(estimate, first_version=first_version), bound_spending(snapshot, common, events)


def _find_next_number(snapshot: Snapshot, common: Manifest | None) -> int:
    """Return the first version number after `common` that no earlier recovery has given up.

    The cluster may have used it again since the rollback, or skipped it for unconfirmed evidence.
    """
    number = common.version + 1 if common else 1
    while lost := high_water_marks.find_lost_history(snapshot, number):
        number = lost.last_version + 1
    return number


def select_common_manifests(
    snapshot: Snapshot, fork: Fork, manifests: list[Manifest], assumptions: ForkAssumptions
) -> list[Manifest]:
    """Return those of the cluster's `manifests` that the lost history may also have had.

    What the cluster has published since a rollback is later than all of the lost history.
    """
    seen = fork.manifest or fork.receipt
    if assumptions.last_common_version is not None:
        manifests = [each for each in manifests if each.version <= assumptions.last_common_version]
    elif seen is not None:
        # An unknown ID may be that of an independent restore of any earlier backup.
        history_ids = ["", *(snapshot.get(records.HISTORY_IDS) or [])]
        index = history_ids.index(seen.history_id) if seen.history_id in history_ids else 0
        manifests = [each for each in manifests if each.history_id in history_ids[: index + 1]]
    end = fork.receipt.saved_at if fork.receipt else assumptions.started_at
    if fork.manifest is not None:
        end = fork.manifest.published_at
        manifests = [each for each in manifests if each.version < fork.seen_version]
    return [each for each in manifests if end is None or each.published_at < end]


def extend_estimate(
    snapshot: Snapshot,
    estimate: LostHistory,
    bound: SpendingBound,
    recoveries: Sequence[HighWaterMarks],
    now: datetime,
    max_round_count: int | None = None,
) -> LostHistory:
    """Extend `estimate` past `snapshot`, the clock and `recoveries`. Raises CONFLICT.

    `bound.parent` is the last common version. The history of each recovery is assumed to have
    continued until `now`, on schedule or else for `max_round_count` rounds.
    """
    last_round = max(estimate.last_round, high_water_marks.get_last_round(snapshot))
    last_version = max(estimate.last_version, high_water_marks.get_next_version(snapshot) - 1)
    rho, own_rho = estimate.rho, high_water_marks.get_cumulative_rho(snapshot, bound.parent)
    own_rounds = {lost.last_round for lost in snapshot.get_all(records.LOST_HISTORIES).values()}
    last_own_round = max((each.round for each in recoveries if each.round in own_rounds), default=0)
    for marks in recoveries:
        if marks.round <= last_own_round:
            continue  # This history descends from that recovery, or from one that included it.
        count = max_round_count or bound.count_rounds(marks.time, now)
        last_round = max(last_round, marks.round + count + 1)
        last_version = max(last_version, marks.version + count)
        later_rho = _get_reserved_rho(bound.parent) + bound.estimate_rho(count)
        rho = max(rho, marks.cumulative_rho + later_rho - own_rho)
    return replace(
        estimate,
        last_round=high_water_marks.skip_numbers(last_round, now),
        last_version=high_water_marks.skip_numbers(last_version, now),
        rho=rho,
        assumed_settings={
            "aggregation.noise_sigma_logits": bound.aggregation.noise_sigma_logits,
            "aggregation.clip_radius_logits": bound.aggregation.clip_radius_logits,
            "round.period_seconds": bound.period_seconds,
        },
    )


def revise_rho(lost: LostHistory, manifest: Manifest) -> float:
    """Return the loss of a recorded history, given one of its manifests.

    If that spent privacy faster than was assumed, so may all versions until the recovery have.
    """
    rho = manifest.privacy.cumulative_rho - lost.common_rho
    fixed = {n: value for n, value in manifest.privacy_settings.items() if n in LABEL_SETTINGS}
    assumed = override_settings(Settings(), lost.assumed_settings | fixed)
    seen = override_settings(assumed, select_spending_settings(manifest.privacy_settings))
    if lost.assumed_settings and (
        seen.aggregation.noise_sigma_logits < assumed.aggregation.noise_sigma_logits
        or seen.aggregation.clip_radius_logits > assumed.aggregation.clip_radius_logits
        or seen.round.period_seconds < assumed.round.period_seconds
    ):
        bound = SpendingBound(manifest, seen.aggregation, seen.round.period_seconds)
        # A recovery skips at least to the clock's number.
        recovered_by = high_water_marks.CLOCK_EPOCH + timedelta(seconds=lost.last_round + 1)
        rho += bound.estimate_rho(bound.count_rounds(manifest.published_at, recovered_by))
    return max(lost.rho, rho)


def _iterate_longest_intervals(
    snapshot: Snapshot, manifests: list[Manifest], events: list[PrivacyEvent], created_at: datetime
) -> Iterator[_Interval]:
    """Yield one for each run of versions, since the last recovery, that have an equal bound."""
    last_lost_round = high_water_marks.get_last_lost_round(snapshot)
    intervals = [
        _Interval(common, common.published_at if common else created_at, later.published_at)
        for common, later in zip([None, *manifests], manifests, strict=False)
        if (common.round if common else 1) > last_lost_round
    ]

    def get_bound_key(interval: _Interval) -> tuple[int, int, dict[str, Any]] | None:
        if (common := interval.common) is None:
            return None
        event_count = sum(event.round > common.round for event in events)
        return event_count, min(common.version, EARLY_VERSION_COUNT), common.privacy_settings

    for _, run in groupby(intervals, get_bound_key):
        yield max(run, key=lambda interval: interval.end - interval.start)


def _get_reserved_rho(manifest: Manifest | None) -> float:
    """Every continuation of `manifest` can make the first releases, so each pays for them."""
    return get_reserved_rho(manifest.privacy) if manifest else 0.0
