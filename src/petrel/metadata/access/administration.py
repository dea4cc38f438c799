"""The transactions on operator tokens, settings and retention. Each is idempotent."""

from collections.abc import Mapping
from datetime import datetime
from typing import Any

from petrel.aggregation.network_size import check_noise_level
from petrel.etcd.transaction import Snapshot, Transaction
from petrel.metadata import records
from petrel.metadata.access.audit_log import record_action
from petrel.metadata.access.revoked_tokens import list_revoked_tokens
from petrel.metadata.records import Principal
from petrel.metadata.rounds.parts import check_fraction_of_sets
from petrel.metadata.rounds.queries import get_enrolled_sites, get_newest_round, get_settings
from petrel.metadata.teachers.publication import get_latest_version, prune_versions
from petrel.protocol.errors import ConflictError
from petrel.protocol.names import fold_name
from petrel.protocol.operator.access import NewOperator
from petrel.protocol.operator.fields import check_new_name
from petrel.protocol.settings import apply_new_values, check_task_settings, flatten_settings

MAX_OPERATOR_COUNT = 100
"""One transaction of `recover_operator` must be able to revoke them all."""
RESERVED_ACTOR_NAMES = ("cluster key", "coordinator", "restore")


def get_operators(snapshot: Snapshot) -> dict[str, Principal]:
    """Return the holders of operator and read-only tokens, by the token's SHA-256."""
    tokens = snapshot.get_all(records.TOKENS).items()
    return {digest: principal for digest, principal in tokens if principal.role != "site"}


def add_token(transaction: Transaction, token_sha256: str, principal: Principal) -> None:
    is_pending = f"{records.TOKENS.prefix}{token_sha256}" in transaction.writes
    if is_pending or transaction.get(records.TOKENS, token_sha256) is not None:
        raise ConflictError(f"the token for {principal.name!r} already has another holder")
    if token_sha256 in list_revoked_tokens(transaction.snapshot):
        raise ConflictError(f"the token for {principal.name!r} was revoked; use a new one")
    transaction.put(records.TOKENS, token_sha256, principal)


def add_operator(transaction: Transaction, request: NewOperator, actor: str, now: datetime) -> None:
    check_new_name(request.name)
    principal = Principal(request.role, request.name)
    if transaction.get_all(records.TOKENS).get(request.token_sha256) == principal:
        return
    if request.name.casefold() in RESERVED_ACTOR_NAMES:
        raise ConflictError(f"the audit log uses the name {request.name!r} for the cluster itself")
    operators = get_operators(transaction.snapshot).values()
    if len(operators) >= MAX_OPERATOR_COUNT:
        raise ConflictError(f"the cluster has {MAX_OPERATOR_COUNT} operators; revoke one first")
    for other in operators:
        if fold_name(other.name) == fold_name(request.name):
            raise ConflictError(f"an operator is already named {other.name!r}")
    add_token(transaction, request.token_sha256, principal)
    record_action(transaction, now, actor, "operator.add", name=request.name, role=request.role)


def revoke_operator(transaction: Transaction, name: str, actor: str, now: datetime) -> None:
    """No effect on an unknown name. The last token of the role `operator` cannot be revoked."""
    operators = get_operators(transaction.snapshot)
    revoked = next((digest for digest, holder in operators.items() if holder.name == name), None)
    if revoked is None:
        transaction.require_no_puts(records.TOKENS)
        return
    remaining = [
        digest
        for digest, holder in operators.items()
        if holder.role == "operator" and digest != revoked
    ]
    if not remaining:
        raise ConflictError(f"{name!r} is the last operator; add another first")
    # Two operators who revoke each other at the same time must conflict.
    transaction.require_unchanged(records.TOKENS, remaining[0])
    transaction.require_unchanged(records.TOKENS, revoked)
    transaction.delete(records.TOKENS, revoked)
    record_action(transaction, now, actor, "operator.revoke", name=name)


def change_settings(
    transaction: Transaction, overrides: Mapping[str, Any], actor: str, now: datetime
) -> None:
    """The new values apply to every round that opens afterwards. Raises INVALID_SETTING."""
    transaction.require_unchanged(records.SETTINGS)
    previous = get_settings(transaction.snapshot)
    settings = apply_new_values(previous, overrides)
    if settings == previous:
        return
    check_task_settings(transaction.snapshot.task, settings)
    check_fraction_of_sets(transaction, settings)
    if settings.aggregation != previous.aggregation:
        next_number = get_newest_round(transaction.snapshot).number + 1
        site_count = len(get_enrolled_sites(transaction.snapshot, next_number))
        check_noise_level(site_count, settings.aggregation)
    transaction.put(records.SETTINGS, "", settings)
    previous_values = flatten_settings(previous)
    changes = {
        name: {"from": previous_values[name], "to": value}
        for name, value in flatten_settings(settings).items()
        if value != previous_values[name]
    }
    record_action(transaction, now, actor, "config.set", changes=changes)


def prune_teachers(
    transaction: Transaction, first_kept_version: int, actor: str, now: datetime
) -> int:
    """Return the first kept version. Raises CONFLICT if the latest version would be pruned."""
    if first_kept_version > (latest_version := get_latest_version(transaction.snapshot)):
        raise ConflictError(
            f"first_kept_version is {first_kept_version}, but the latest version is "
            f"{latest_version or 'not published yet'}"
        )
    kept = prune_versions(transaction, first_kept_version)
    if transaction.has_writes:
        record_action(transaction, now, actor, "teacher.prune", first_kept_version=kept)
    return kept
