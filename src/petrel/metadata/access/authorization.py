"""The guard that decides whether an operator's transaction needs the cluster key.

It inspects the transaction's writes, not the request, so it covers every command that changes a
setting, a round, the privacy loss or any table outside of TOKEN_TABLES.

Invariant: each change that needs the key replaces the challenge, and so does any other final answer
to a current proof. A proof is therefore valid for one request, and only in the state for which it
was signed. A token alone replaces only the challenge for settings, so it postpones no other change.
"""

import hashlib
import math
from datetime import datetime
from typing import Any

from msgspec.structs import asdict, replace

from petrel.etcd.node_table import NODE_LIST
from petrel.etcd.transaction import Snapshot, Table, Transaction, get_table_path
from petrel.metadata import records
from petrel.metadata.access.operator_recovery import LAST_RECOVERY, LAST_REVOKED_NAMES, START_NONCE
from petrel.metadata.records import ClusterKeyState
from petrel.metadata.recovery.lost_changes import is_recovery_unconfirmed
from petrel.metadata.rounds.queries import get_settings
from petrel.protocol.errors import ApiError, ErrorCode
from petrel.protocol.operator.cluster_key import StaleChallengeError
from petrel.protocol.privacy_settings import list_weakened_settings
from petrel.protocol.settings import Settings

PROBE_CHALLENGES = ("", "none")
"""Those with which the HTTP API and the SDK start."""
PROTECTED_TABLES: dict[str, Table[Any]] = {
    "the sites": records.SITES,
    "the proxy set": records.PROXY_SETS,
    # These two could direct the sites to images that were chosen to probe their models.
    "the proxy set's description": records.PROXY_SET_DESCRIPTION,
    "the proxy images": records.PROXY_IMAGES,
    "the reference labels": records.NEXT_REFERENCE_LABELS,
    "the reference labels of withdrawn images": records.LABEL_ORIGIN,
    "the record of lost histories": records.LOST_HISTORIES,
    "the nodes": NODE_LIST,
    # Two tasks that differ by one site would reveal it.
    "the tasks": records.TASKS,
}
"""Every write to these needs the key."""
TOKEN_TABLES: list[Table[Any]] = [
    records.AUDIT_LOG,
    records.FIRST_KEPT_VERSION,
    records.LATEST_VERSION,
    records.LOST_FILES,
    records.LOST_RETRACTIONS,
    records.PAUSE,
    records.ROUNDS,
    records.SETTINGS,
    records.STATISTICS,
    records.TEACHER_QUALITY,
    records.TOKENS,
    records.VERSIONS,
    LAST_RECOVERY,
    LAST_REVOKED_NAMES,
]
"""A token alone can write only these, only in its request's task, and only some of their values."""


def authorize_writes(
    transaction: Transaction,
    signed_challenge: str | None,
    now: datetime,
    key_reason: str | None = None,
) -> bool:
    """Call this last. `signed_challenge` is that of a verified proof, or None for a token alone.

    With `key_reason`, any write needs the key. Returns whether the transaction needs it.

    Raises CLUSTER_KEY_REQUIRED or StaleChallengeError.
    """
    reasons = [key_reason] if key_reason and transaction.has_writes else []
    reasons += _list_key_reasons(transaction)
    reasons = reasons or _list_unknown_writes(transaction)
    has_settings = bool(transaction.get_writes(records.SETTINGS))
    if not (reasons or has_settings):
        return False
    if reasons and signed_challenge is None:
        raise create_key_error("; ".join(reasons))
    state = transaction.get(records.CLUSTER_KEY_STATE) or ClusterKeyState()
    challenge = state.challenge + (state.settings_suffix if has_settings else "")
    if signed_challenge not in (None, challenge):
        raise StaleChallengeError(challenge)
    nonce = _derive_nonce(challenge, now)
    if reasons:
        _record_key_use(transaction, reasons)
    state = ClusterKeyState(nonce) if reasons else replace(state, settings_suffix=nonce)
    transaction.put(records.CLUSTER_KEY_STATE, "", state)
    return bool(reasons)


def authorize_read(snapshot: Snapshot, signed_challenge: str | None, reason: str) -> None:
    """Require a current proof. Raises CLUSTER_KEY_REQUIRED or StaleChallengeError."""
    if signed_challenge is None:
        raise create_key_error(reason)
    state = snapshot.get(records.CLUSTER_KEY_STATE) or ClusterKeyState()
    if signed_challenge != state.challenge:
        raise StaleChallengeError(state.challenge)


def is_current_challenge(snapshot: Snapshot, challenge: str) -> bool:
    state = snapshot.get(records.CLUSTER_KEY_STATE) or ClusterKeyState()
    return challenge in (state.challenge, state.challenge + state.settings_suffix)


def invalidate_challenge(transaction: Transaction, challenge: str, now: datetime) -> None:
    """Replace `challenge` if it is current. Idempotent."""
    transaction.require_unchanged(records.CLUSTER_KEY_STATE)
    if is_current_challenge(transaction.snapshot, challenge):
        state = ClusterKeyState(_derive_nonce(challenge, now))
        transaction.put(records.CLUSTER_KEY_STATE, "", state)


def invalidate_earlier_proofs(
    transaction: Transaction, signed_challenge: str, confirmed_paths: list[str], now: datetime
) -> None:
    """Replace the challenge if a signed action has confirmed a table that the key protects.

    A proof does not cover its request's ID, so the record of the actions cannot order it. Raises
    StaleChallengeError for a probe. An expired challenge needs no replacement.
    """
    tables: list[Table[Any]] = [*PROTECTED_TABLES.values(), records.SETTINGS]
    if any(table.get_path(transaction.snapshot.task) in confirmed_paths for table in tables):
        refuse_probe(transaction.snapshot, signed_challenge)
        invalidate_challenge(transaction, signed_challenge, now)


def refuse_probe(snapshot: Snapshot, signed_challenge: str | None) -> None:
    """Raise StaleChallengeError for a client's first proof, which anyone can repeat for ever."""
    if signed_challenge in PROBE_CHALLENGES:
        authorize_read(snapshot, signed_challenge, "")


def record_start_nonce(transaction: Transaction, nonce: str) -> None:
    """Make every challenge depend on `nonce`. A repetition returns to no earlier challenge."""
    challenge = f"{nonce}{transaction.snapshot.revision}"
    transaction.require_unchanged(records.CLUSTER_KEY_STATE)
    transaction.put(records.CLUSTER_KEY_STATE, "", ClusterKeyState(challenge))
    transaction.put(START_NONCE, "", challenge)


def _derive_nonce(challenge: str, now: datetime) -> str:
    return hashlib.sha256(f"{challenge} {now.isoformat()}".encode()).hexdigest()


def create_key_error(reason: str) -> ApiError:
    return ApiError(
        ErrorCode.CLUSTER_KEY_REQUIRED,
        f"{reason}. This needs the cluster key: use the admin.toml in the cluster directory, or "
        "pass --cluster-directory. In an emergency, `petrel round pause` needs only a token",
    )


def _list_key_reasons(transaction: Transaction) -> list[str]:
    snapshot = transaction.snapshot
    reasons = [
        f"a change of {name} can expose a site"
        for name, table in PROTECTED_TABLES.items()
        if transaction.get_writes(table)
    ]
    if settings := transaction.get_writes(records.SETTINGS).get(""):
        reasons += _list_setting_reasons(get_settings(snapshot), settings)
    rounds = transaction.get_writes(records.ROUNDS).values()
    if any(map(_is_closed_early, rounds)):
        reasons.append("a close before the round's window adds a version, which costs privacy")
    elif any(round_ and not round_.is_open for round_ in rounds):
        reasons.append("closing or abandoning a round selects the uploads that a teacher has")
    versions = transaction.get_writes(records.VERSIONS).values()
    if any(version and version.manifest.privacy.rho for version in versions):
        reasons.append("labels would be released from scratch again, which costs privacy")
    issues_token = any(transaction.get_writes(records.TOKENS).values())
    # A recovery has verified a proof of its own challenge.
    issues_token = issues_token and not transaction.get_writes(LAST_RECOVERY)
    is_prune = bool(transaction.get_writes(records.FIRST_KEPT_VERSION)) or (
        settings is not None and _shortens_retention(get_settings(snapshot), settings)
    )
    if (issues_token or is_prune) and is_recovery_unconfirmed(snapshot):
        reasons.append("revoked tokens may work until the recovery is confirmed")
    return reasons


def _list_unknown_writes(transaction: Transaction) -> list[str]:
    paths = set(map(get_table_path, transaction.writes))
    paths -= {table.get_path(transaction.snapshot.task) for table in TOKEN_TABLES}
    paths.update(map(get_table_path, transaction.deleted_prefixes))
    return [f"a token cannot change the records of {path}" for path in sorted(paths)]


def _list_setting_reasons(previous: Settings, settings: Settings) -> list[str]:
    weakened_names = list_weakened_settings(previous, settings)
    if settings.aggregation.min_contributors > previous.aggregation.min_contributors:
        # At the count of the uploads, the withheld labels are the abstentions of single sites.
        weakened_names.append("aggregation.min_contributors")
    reasons = [f"this change of {name} can weaken privacy" for name in weakened_names]
    if settings.aggregation.noise_sigma_logits > previous.aggregation.noise_sigma_logits:
        reasons.append("a higher aggregation.noise_sigma_logits can make trusted labels wrong")
    if settings.aggregation.clip_radius_logits < previous.aggregation.clip_radius_logits:
        reasons.append("a lower aggregation.clip_radius_logits can make trusted labels wrong")
    return reasons + [
        f"a lower limits.{name} can exclude the uploads of sites with slow connections"
        for name, value in asdict(settings.limits).items()
        if value < getattr(previous.limits, name)
    ]


def _shortens_retention(previous: Settings, settings: Settings) -> bool:
    old, new = previous.storage, settings.storage
    old_days, new_days = (each.teacher_retention_days or math.inf for each in (old, new))
    return new_days < old_days or new.kept_state_count < old.kept_state_count


def _is_closed_early(round_: records.Round | None) -> bool:
    """Whether the round adds a version to the one that each period allows."""
    if round_ is None or not round_.awaits_publication or not round_.settings.round.period_seconds:
        return False
    return round_.closed_at is not None and not round_.has_window_begun(round_.closed_at)


def _record_key_use(transaction: Transaction, reasons: list[str]) -> None:
    """Extend the action's audit record."""
    for name, record in transaction.get_writes(records.AUDIT_LOG).items():
        assert record is not None
        details = record.details | {"cluster_key": {"reasons": reasons}}
        transaction.put(records.AUDIT_LOG, name, replace(record, details=details))
