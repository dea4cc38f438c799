"""Signs that an operator has yet to repeat changes which a restore or a rollback has undone."""

from itertools import pairwise

from petrel.etcd.transaction import Snapshot
from petrel.metadata import records
from petrel.metadata.proxy_sets import list_proxy_sets, select_used_sets
from petrel.metadata.rounds import get_finding_keys, get_newest_round, get_settings
from petrel.protocol.messages import Manifest
from petrel.protocol.privacy_settings import list_weakened_settings

CONFIRMATION_REQUEST = (
    "A restore or a rollback has undone the changes since its backup or copy, so revoked and "
    "rotated tokens work again. Repeat every later revocation, rotation, suspension, setting, "
    "proxy-set update and retraction, and then run `petrel round resume --confirm-repeated` with "
    "the cluster key."
)


def describe_outdated_round(snapshot: Snapshot, rounds: list[records.Round]) -> str | None:
    """Describe the first unpublished round that precedes a repeated change, and would defeat it."""
    sites = snapshot.get_all(records.SITES)
    for round_ in rounds:
        if round_.is_finished:
            continue
        uploads = records.UPLOADS.select_round(round_.number)
        for name in snapshot.get_all(uploads):
            token_revision = snapshot.get_revision(records.TOKENS, sites[name].token_sha256)
            if not 0 < token_revision <= snapshot.get_revision(uploads, name):
                return f"Round {round_.number} has an upload from an invalidated token of {name}"
            if _has_withdrawn_votes(snapshot, round_, sites[name]):
                return f"Round {round_.number} closed before {name} was suspended or left a roster"
        if cause := describe_withdrawn_images(snapshot, round_):
            return cause
        for name in list_weakened_settings(get_settings(snapshot), round_.settings):
            if name not in ("round.period_seconds", "round.window_seconds"):
                return f"Round {round_.number} has an earlier value of {name}"
        if _has_replaced_labels(snapshot, round_):
            return f"Round {round_.number} has earlier reference labels"
    return None


def describe_withdrawn_images(snapshot: Snapshot, round_: records.Round) -> str | None:
    if not (proxy_sets := list_proxy_sets(snapshot)):
        return None
    applied_sets = [*select_used_sets(proxy_sets, get_newest_round(snapshot)), proxy_sets[-1]]
    for earlier, later in pairwise(applied_sets):
        if earlier.number >= round_.proxy_set_number and _withdraws_images(earlier, later):
            return f"Round {round_.number} has images that an update has withdrawn since"
    return None


def is_recovery_unconfirmed(snapshot: Snapshot) -> bool:
    """Whether revoked tokens may work, and other lost changes may be missing."""
    pause = snapshot.get(records.PAUSE)
    return snapshot.get(records.FORK) is not None or bool(pause and pause.needs_confirmation)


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


def _has_withdrawn_votes(snapshot: Snapshot, round_: records.Round, site: records.Site) -> bool:
    """Whether the round's closure counts votes of `site` that a close would now ignore."""
    if (closure := snapshot.get(records.CLOSURES, round_.number)) is None:
        return False
    mask = closure.get_vote_mask(site.index)
    return any(
        site.is_suspended or (site.roster is not None and key not in site.roster)
        for column, key in enumerate(get_finding_keys(snapshot, round_))
        if mask >> column & 1
    )


def describe_lost_proxy_set(snapshot: Snapshot, seen: Manifest | None) -> str | None:
    """Describe the proxy set of `seen`, a manifest of a lost history, if the cluster lacks it."""
    known_ids = {each.id for each in snapshot.get_all(records.PROXY_SETS).values()}
    if seen and known_ids and seen.proxy_set not in known_ids:
        return "The lost history updated the proxy set"
    return None
