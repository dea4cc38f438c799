"""An upper bound on the privacy loss of versions that the cluster has no record of.

Invariant: whatever spends privacy faster than the stored settings allow needs the cluster key, and
the client writes it to the key's directory, as a PrivacyEvent, before it signs the request.
"""

import math
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from datetime import datetime
from typing import Any

from msgspec.structs import replace

from petrel.etcd.transaction import Snapshot
from petrel.metadata import records
from petrel.protocol import accounting
from petrel.protocol.aggregation_settings import AggregationSettings
from petrel.protocol.messages import Manifest
from petrel.protocol.noise_schedule import EARLY_VERSION_COUNT
from petrel.protocol.recovery.privacy_events import PrivacyEvent, select_spending_settings
from petrel.protocol.settings import Settings, override_settings

MIN_ROUND_SECONDS = 0.1
"""No round is shorter. It bounds the rounds of a cluster without a period."""


@dataclass(frozen=True)
class SpendingBound:
    """The least noise, the shortest period and the events that can have followed `parent`."""

    parent: Manifest | None
    aggregation: AggregationSettings
    period_seconds: float
    early_close_count: int = 0
    retraction_count: int = 0

    def count_rounds(self, start: datetime, end: datetime) -> int:
        """Return how many rounds could have been published, with the one open at `start`."""
        seconds = max(0, (end - start).total_seconds())
        scheduled_count = math.ceil(seconds / (self.period_seconds or MIN_ROUND_SECONDS))
        return 1 + scheduled_count + self.early_close_count

    def estimate_rho(self, version_count: int) -> float:
        """Return what `version_count` more versions add to the cumulative loss of `parent`."""
        privacy = self.parent.privacy if self.parent else None
        first_version = self.parent.version + 1 if self.parent else 1
        rho, early_count = 0.0, min(version_count, EARLY_VERSION_COUNT + 2)
        for index in range(early_count):
            privacy = accounting.describe_privacy(self.aggregation, first_version + index, privacy)
            rho += privacy.rho * (1 if index < early_count - 1 else version_count - index)
        if self.parent and self.parent.privacy.mechanism != accounting.MECHANISM:
            rho = max(rho, version_count * self.parent.privacy.rho)  # An earlier release ran on.
        reserved_rho = accounting.get_reserved_rho(privacy) if privacy else 0
        return rho + self.retraction_count * reserved_rho


def bound_spending(
    snapshot: Snapshot, parent: Manifest | None, events: Iterable[PrivacyEvent]
) -> SpendingBound:
    """Bound a history that continued from `parent`. Raises INVALID_SETTING.

    A round keeps the settings that it opened with, so the stored ones alone are no bound.
    """
    last_round = parent.round if parent else 0
    events = [event for event in events if event.round > last_round]
    overrides: list[Mapping[str, Any]] = [event.settings for event in events]
    overrides += [parent.privacy_settings] if parent else []
    stored = snapshot.get(records.SETTINGS) or Settings()
    candidates = [override_settings(stored, select_spending_settings(each)) for each in overrides]
    rounds = snapshot.get_all(records.ROUNDS).values()
    candidates += [stored, *(round_.settings for round_ in rounds if round_.number > last_round)]
    aggregation = replace(
        stored.aggregation,
        noise_sigma_logits=min(each.aggregation.noise_sigma_logits for each in candidates),
        clip_radius_logits=max(each.aggregation.clip_radius_logits for each in candidates),
    )
    return SpendingBound(
        parent,
        aggregation,
        period_seconds=min(each.round.period_seconds for each in candidates),
        early_close_count=sum(event.is_early_close for event in events),
        retraction_count=sum(event.retracted_version is not None for event in events),
    )
