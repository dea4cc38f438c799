"""The guard that decides whether an operator's transaction needs the cluster key.

It inspects the transaction's writes, not the request, so it covers every command that changes a
setting, a site, the privacy loss, its rate or one of PROTECTED_TABLES.

Invariant: each such change replaces the challenge. A proof is therefore valid for at most one
change, and only in the state for which it was signed.
"""

import hashlib
from collections import Counter
from collections.abc import Iterable, Sequence
from datetime import datetime
from fractions import Fraction
from typing import Any

from msgspec.structs import replace

from petrel.etcd.node_table import NODE_LIST
from petrel.etcd.transaction import Snapshot, Table, Transaction
from petrel.metadata import records
from petrel.metadata.enrolment import get_current_round_number, get_site_state, read_newest_round
from petrel.metadata.lost_changes import is_recovery_unconfirmed
from petrel.metadata.records import ChangedSite, ClusterKeyState, Site
from petrel.metadata.rounds import get_newest_round, get_settings, list_rounds
from petrel.protocol.cluster_key import StaleChallengeError
from petrel.protocol.errors import ApiError, ErrorCode
from petrel.protocol.privacy_settings import list_weakened_settings

MAX_CHANGED_FRACTION = 0.15
PROTECTED_TABLES: dict[str, Table[Any]] = {
    "the proxy set": records.PROXY_SETS,
    # It could direct the sites to images that were chosen to probe their models.
    "the proxy set's description": records.PROXY_SET_DESCRIPTION,
    "the reference labels": records.NEXT_REFERENCE_LABELS,
    "the reference labels of withdrawn images": records.LABEL_ORIGIN,
    "the record of lost histories": records.LOST_HISTORIES,
    "the nodes": NODE_LIST,
}
"""Once an upload has been saved, every write to these needs the key."""
UNSIGNED_SITE_TOKENS = Table("unsigned-site-tokens", list[str])
"""The SHA-256 of each site token that was issued without the key, so perhaps by a thief."""


def authorize_writes(
    transaction: Transaction,
    signed_challenge: str | None,
    findings: Sequence[str],
    now: datetime,
    key_reason: str | None = None,
) -> None:
    """Call this last. `signed_challenge` is that of a verified proof, or None for a token alone.

    With `key_reason`, any write needs the key.

    Raises CLUSTER_KEY_REQUIRED or StaleChallengeError.
    """
    snapshot = transaction.snapshot
    settings = transaction.get_writes(records.SETTINGS).get("")
    sites = transaction.get_writes(records.SITES)
    protected = [name for name, table in PROTECTED_TABLES.items() if transaction.get_writes(table)]
    versions = transaction.get_writes(records.VERSIONS).values()
    if any(version and version.manifest.privacy.rho for version in versions):
        key_reason = "labels would be released from scratch again, which costs privacy"
    if any(map(_is_closed_early, transaction.get_writes(records.ROUNDS).values())):
        key_reason = "a close before the round's window adds a version, which costs privacy"
    issues_token = any(transaction.get_writes(records.TOKENS).values())
    is_prune = bool(transaction.get_writes(records.FIRST_KEPT_VERSION))
    if (issues_token or is_prune) and is_recovery_unconfirmed(snapshot):
        key_reason = "revoked tokens may work until the recovery is confirmed"
    if not (settings or sites or protected or (key_reason and transaction.has_writes)):
        return
    state = transaction.get(records.CLUSTER_KEY_STATE) or ClusterKeyState()
    if signed_challenge not in (None, state.challenge):
        raise StaleChallengeError(state.challenge)

    weakened = list_weakened_settings(get_settings(snapshot), settings) if settings else []
    reasons = [f"this change of {name} can weaken privacy" for name in weakened]
    reasons += [key_reason] if key_reason else []
    changed_sites = state.changed_sites
    if (sites or protected) and has_saved_upload(transaction):
        reasons += [f"{name} would change after an upload was saved" for name in protected]
        masks = {
            name: _get_changed_mask(snapshot.get(records.SITES, name), site, len(findings))
            for name, site in sites.items()
        }
        changed_sites = _add_changes(snapshot, changed_sites, masks, len(findings))
        if excess := _describe_excess(snapshot, changed_sites, masks.values(), findings):
            reasons.append(excess)

    if signed_challenge is None and reasons:
        raise create_key_error("; ".join(reasons))
    if reasons:
        _record_key_use(transaction, reasons, list(state.changed_sites))
        changed_sites = {}
    elif signed_challenge is not None:
        # Otherwise every routine command would renew the allowance of a stolen token.
        changed_sites = state.changed_sites
    if signed_challenge is None and sites:
        _record_unsigned_tokens(transaction)
    challenge = hashlib.sha256(f"{state.challenge} {now.isoformat()}".encode()).hexdigest()
    transaction.put(records.CLUSTER_KEY_STATE, "", ClusterKeyState(challenge, changed_sites))


def get_unsigned_site_tokens(transaction: Transaction) -> dict[str, str]:
    """Return the site's name for each of UNSIGNED_SITE_TOKENS that is still valid."""
    tokens = transaction.snapshot.get_all(records.TOKENS)
    digests = transaction.get(UNSIGNED_SITE_TOKENS) or []
    return {digest: tokens[digest].name for digest in digests if digest in tokens}


def _record_unsigned_tokens(transaction: Transaction) -> None:
    writes = transaction.get_writes(records.TOKENS)
    if digests := [digest for digest, principal in writes.items() if principal]:
        transaction.put(
            UNSIGNED_SITE_TOKENS, "", [*get_unsigned_site_tokens(transaction), *digests]
        )


def authorize_read(snapshot: Snapshot, signed_challenge: str | None, reason: str) -> None:
    """Require a current proof. Raises CLUSTER_KEY_REQUIRED or StaleChallengeError."""
    if signed_challenge is None:
        raise create_key_error(reason)
    state = snapshot.get(records.CLUSTER_KEY_STATE) or ClusterKeyState()
    if signed_challenge != state.challenge:
        raise StaleChallengeError(state.challenge)


def create_key_error(reason: str) -> ApiError:
    return ApiError(
        ErrorCode.CLUSTER_KEY_REQUIRED,
        f"{reason}. This needs the cluster key: use the admin.toml in the cluster directory, or "
        "pass --cluster-directory",
    )


def _is_closed_early(round_: records.Round | None) -> bool:
    """Whether the round adds a version to the one that each period allows."""
    if round_ is None or not round_.awaits_publication or not round_.settings.round.period_seconds:
        return False
    return round_.closed_at is not None and not round_.has_window_begun(round_.closed_at)


def has_saved_upload(transaction: Transaction) -> bool:
    """Uploads of abandoned rounds count. If there is none, conflict with the first one."""
    snapshot = transaction.snapshot
    tables = [records.UPLOADS.select_round(round_.number) for round_ in list_rounds(snapshot)]
    archived_runs = snapshot.get(records.KEY_INDEX) or []
    if any(map(snapshot.count_records, tables)) or any(run.entry_count for run in archived_runs):
        return True
    transaction.require_no_puts(records.UPLOADS.select_round(read_newest_round(transaction).number))
    return snapshot.get(records.LATEST_VERSION) is not None


def _get_roster_mask(site: Site | None, finding_count: int) -> int:
    """Bit `finding_count` stands for the whole network, whose size enters every fault budget.

    The next bit stands for findings that are added later, on which sites without a roster vote.
    """
    if site is None:
        return 0
    roster = range(finding_count + 2) if site.roster is None else site.roster
    return sum(1 << index for index in {*roster, finding_count})


def _get_active_mask(site: Site | None, round_number: int, finding_count: int) -> int:
    is_active = site is not None and get_site_state(site, round_number) == "active"
    return _get_roster_mask(site, finding_count) if is_active else 0


def _get_changed_mask(previous: Site | None, site: Site | None, finding_count: int) -> int:
    """A roster edit affects the findings that it adds or removes, any other change all of them."""
    previous_mask, mask = (_get_roster_mask(each, finding_count) for each in (previous, site))
    if previous and site and replace(previous, roster=site.roster) == site:
        return previous_mask ^ mask
    return previous_mask | mask


def _add_changes(
    snapshot: Snapshot,
    changed_sites: dict[str, ChangedSite],
    masks: dict[str, int],
    finding_count: int,
) -> dict[str, ChangedSite]:
    round_number, result = get_current_round_number(snapshot), dict(changed_sites)
    for name, mask in masks.items():
        active_mask = _get_active_mask(
            snapshot.get(records.SITES, name), round_number, finding_count
        )
        entry = result.get(name, ChangedSite("0", f"{active_mask:x}"))
        if mask:
            result[name] = replace(entry, changed_mask=f"{int(entry.changed_mask, 16) | mask:x}")
    return result


def _describe_excess(
    snapshot: Snapshot,
    changed_sites: dict[str, ChangedSite],
    new_masks: Iterable[int],
    findings: Sequence[str],
) -> str | None:
    """Describe the first finding in `new_masks` on which more sites changed than a token may."""
    round_number = get_current_round_number(snapshot)
    # Changed sites count as they were before, so that added ones do not raise the limit.
    active_masks = Counter(
        _get_active_mask(site, round_number, len(findings))
        for name, site in snapshot.get_all(records.SITES).items()
        if name not in changed_sites
    ) + Counter(int(entry.original_mask, 16) for entry in changed_sites.values())
    changed_masks = Counter(int(entry.changed_mask, 16) for entry in changed_sites.values())
    affected_masks, fraction = Counter(new_masks), _get_allowed_fraction(snapshot)
    scopes = [*(f"the finding {name!r}" for name in findings), "the network", "any later finding"]
    for index, scope in enumerate(scopes):
        site_count, changed_count, affected_count = (
            sum(count for mask, count in masks.items() if mask >> index & 1)
            for masks in (active_masks, changed_masks, affected_masks)
        )
        if affected_count and changed_count > (limit := max(1, int(fraction * site_count))):
            return (
                f"{changed_count} sites of {scope} would have changed since the key's last use, "
                f"and a token may change {limit} of {site_count}"
            )
    return None


def _get_allowed_fraction(snapshot: Snapshot) -> Fraction:
    """The quorum holds only against the fault budget, so a token may control no more sites."""
    settings = (get_newest_round(snapshot).settings, get_settings(snapshot))
    faulty_fractions = [each.aggregation.max_faulty_fraction for each in settings]
    return Fraction(str(min(MAX_CHANGED_FRACTION, *faulty_fractions)))


def _record_key_use(transaction: Transaction, reasons: list[str], names: list[str]) -> None:
    """Extend the action's audit record. `names` are the sites that tokens alone had changed."""
    for name, record in transaction.get_writes(records.AUDIT_LOG).items():
        assert record is not None
        details = record.details | {"cluster_key": {"reasons": reasons, "confirmed_sites": names}}
        transaction.put(records.AUDIT_LOG, name, replace(record, details=details))
