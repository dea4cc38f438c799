"""Signs that an operator has yet to repeat changes which a restore or a rollback has undone."""

from collections.abc import Iterator
from itertools import pairwise

from petrel.etcd.transaction import Snapshot
from petrel.metadata import records
from petrel.metadata.proxy_sets.updates import list_proxy_sets, select_used_sets
from petrel.metadata.rounds.queries import (
    get_finding_keys,
    get_newest_round,
    get_settings,
    list_backlog,
)
from petrel.protocol.messages import Manifest
from petrel.protocol.operator.rounds import BlockerCause, ResumeBlocker
from petrel.protocol.privacy_settings import list_weakened_settings
from petrel.protocol.wording import format_names

WITHDRAWAL_TEXT = "has images that an update has withdrawn since"
CONFIRMATION_REQUEST = (
    "A restore or a rollback has undone the changes since its backup or copy, so revoked and "
    "rotated tokens work again. Repeat every later revocation, rotation, suspension, setting, "
    "proxy-set update and retraction, and then run `petrel round resume --confirm-repeated` with "
    "the cluster key."
)


def describe_outdated_round(snapshot: Snapshot, rounds: list[records.Round]) -> str | None:
    return "; ".join(each.detail for each in list_round_blockers(snapshot, rounds)) or None


def list_round_blockers(snapshot: Snapshot, rounds: list[records.Round]) -> list[ResumeBlocker]:
    """Return each way in which an unpublished round precedes a change, and would defeat it."""
    return [
        ResumeBlocker(cause, f"Round {each.number} {text}", f"petrel round abandon {each.number}")
        for each in rounds
        if not each.is_finished
        for cause, text in _iterate_causes(snapshot, each)
    ]


def _iterate_causes(
    snapshot: Snapshot, round_: records.Round
) -> Iterator[tuple[BlockerCause, str]]:
    sites, uploads = snapshot.get_all(records.SITES), records.UPLOADS.select_round(round_.number)
    closure, keys = (
        snapshot.get(records.CLOSURES, round_.number),
        get_finding_keys(snapshot, round_),
    )
    invalidated, suspended, unapproved = [], [], []
    for name in sorted(snapshot.get_all(uploads)):
        site = sites[name]
        token_revision = snapshot.get_revision(records.TOKENS, site.token_sha256)
        if not 0 < token_revision <= snapshot.get_revision(uploads, name):
            invalidated.append(name)
        if not (mask := closure.get_vote_mask(site.index) if closure else 0):
            continue
        if site.is_suspended:
            suspended.append(name)
        voted_keys = (key for column, key in enumerate(keys) if mask >> column & 1)
        if site.roster is not None and not set(site.roster).issuperset(voted_keys):
            unapproved.append(name)
    if invalidated:
        yield (
            "invalidated-tokens",
            f"has uploads from an invalidated token of {format_names(invalidated)}",
        )
    if suspended:
        yield "suspended-votes", f"closed before the suspension of {format_names(suspended)}"
    if unapproved:
        yield "earlier-rosters", f"closed before {format_names(unapproved)} left a roster"
    if describe_withdrawn_images(snapshot, round_):
        yield "withdrawn-images", WITHDRAWAL_TEXT
    weakened = list_weakened_settings(get_settings(snapshot), round_.settings)
    if names := sorted(set(weakened) - {"round.period_seconds", "round.window_seconds"}):
        yield "earlier-settings", f"has an earlier value of {', '.join(names)}"
    if _has_replaced_labels(snapshot, round_):
        yield "earlier-reference-labels", "has earlier reference labels"
    if (kept := snapshot.get(records.KEPT_ROUNDS, round_.number)) and kept.may_be_retracted:
        yield (
            "retracted-uploads",
            "may have the uploads of a version that the lost history retracted",
        )


def describe_withdrawn_images(snapshot: Snapshot, round_: records.Round) -> str | None:
    if not (proxy_sets := list_proxy_sets(snapshot)):
        return None
    applied_sets = [*select_used_sets(proxy_sets, get_newest_round(snapshot)), proxy_sets[-1]]
    for earlier, later in pairwise(applied_sets):
        if earlier.number >= round_.proxy_set_number and _withdraws_images(earlier, later):
            return f"Round {round_.number} {WITHDRAWAL_TEXT}"
    return None


def is_recovery_unconfirmed(snapshot: Snapshot) -> bool:
    """Whether revoked tokens may work, and other lost changes may be missing."""
    pause = snapshot.get(records.PAUSE)
    return snapshot.get(records.FORK) is not None or bool(pause and pause.needs_confirmation)


def may_lack_versions(snapshot: Snapshot) -> bool:
    """Whether a reader may have seen a version above the latest one, in a lost history.

    A closed task publishes nothing more, so its closure has recorded how far its versions go.
    """
    if snapshot.get(records.FORK) is not None:
        return True
    latest_version = snapshot.get(records.LATEST_VERSION) or 0
    task = snapshot.get(records.TASKS, snapshot.task)
    is_complete = task and task.closed_at and task.last_version <= latest_version
    if is_complete and not (is_recovery_unconfirmed(snapshot) or list_backlog(snapshot)):
        return False
    histories = snapshot.get_all(records.LOST_HISTORIES).values()
    return any(lost.last_version > latest_version for lost in histories)


def _withdraws_images(earlier: records.ProxySet, later: records.ProxySet) -> bool:
    if earlier.id == later.id:
        return False
    if later.withdraws_images is not None:
        return later.withdraws_images
    # Counts rule a withdrawal out only if the set has every key.
    return later.image_count < later.image_key_count


def _has_replaced_labels(snapshot: Snapshot, round_: records.Round) -> bool:
    """An update of the proxy set converts the labels, which changes their ID."""
    labels, origin = snapshot.get(records.NEXT_REFERENCE_LABELS), snapshot.get(records.LABEL_ORIGIN)
    if round_.reference_labels_id == (labels.id if labels else None):
        return False
    if round_.proxy_set_number >= snapshot.count_records(records.PROXY_SETS) - 1 or origin is None:
        return True
    return round_.reference_labels_id != origin.label_set_id


def describe_lost_proxy_set(snapshot: Snapshot, seen: Manifest | None) -> str | None:
    """Describe the proxy set of `seen`, a manifest of a lost history, if the cluster lacks it."""
    known_ids = {each.id for each in snapshot.get_all(records.PROXY_SETS).values()}
    if seen and known_ids and seen.proxy_set not in known_ids:
        return "The lost history updated the proxy set"
    return None
