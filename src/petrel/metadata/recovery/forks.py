"""Recording evidence of a history that the cluster lost, such as after a rollback of every disk.

Proof sets FORK, and nothing is published while it is set. A document that a retired key signed may
be forged, so it only sets UNCONFIRMED_FORK. `recoveries.acknowledge_fork` ends either.
"""

from collections.abc import Mapping, Sequence
from datetime import datetime

from msgspec.structs import replace

from petrel.etcd.transaction import Snapshot, Transaction
from petrel.metadata import records
from petrel.metadata.access.audit_log import record_action
from petrel.metadata.recovery import high_water_marks
from petrel.metadata.recovery.fork_evidence import record_evidence
from petrel.metadata.recovery.high_water_marks import find_lost_history
from petrel.metadata.recovery.lost_history import revise_rho
from petrel.metadata.recovery.lost_retractions import (
    record_lost_retraction,
    record_retracted_rounds,
)
from petrel.metadata.recovery.recoveries import has_receipts, replace_rounds
from petrel.metadata.rounds.queries import RoundRule, get_newest_round, list_rounds
from petrel.protocol.errors import ConflictError, UnavailableError
from petrel.protocol.messages import Manifest, Retraction
from petrel.protocol.operator.access import KeyGeneration
from petrel.protocol.recovery.forks import Fork
from petrel.protocol.signing_keys import SigningKey

MAX_UNCONFIRMED_LEAD = 10**7
"""How far the numbers of a possibly forged document may be ahead of the clock's."""


def get_fork(snapshot: Snapshot) -> Fork | None:
    """Return the fork that an acknowledgement would end."""
    return snapshot.get(records.FORK) or snapshot.get(records.UNCONFIRMED_FORK)


def record_lost_document(
    transaction: Transaction,
    fork: Fork,
    generations: list[KeyGeneration] | None,
    rule: RoundRule,
    archived_retractions: Sequence[Retraction],
    signer: str | None = None,
) -> bool:
    """Record a signed manifest or receipt that the cluster lacks. Idempotent.

    Return whether a recovery has already given it up. `signer` was classified by `generations`.
    Raises UNAVAILABLE if those have changed, as in an acknowledgement of that key.
    """
    snapshot = transaction.snapshot
    if transaction.get(records.KEYS) != generations:
        raise UnavailableError("the signing keys changed during this request; repeat it")
    transaction.require_no_puts(records.LOST_HISTORIES)
    if is_acknowledged(snapshot, fork) and not fork.lost_key:
        if fork.manifest and (lost := find_lost_history(snapshot, fork.seen_version)):
            record_retracted_rounds(transaction, fork, lost)
            record_lost_retraction(transaction, fork, lost, archived_retractions)
            if fork.is_confirmed:
                charge_lost_version(transaction, fork.manifest)
            elif _is_plausible(fork) and revise_rho(lost, fork.manifest) > lost.rho:
                record_evidence(transaction, fork)
        return True
    if not fork.is_confirmed and _is_plausible(fork) and _may_have_signed(transaction, signer):
        fork = replace(fork, is_confirmed=True)
    if fork.is_confirmed or _is_plausible(fork):
        record_evidence(transaction, fork)
    recorded, round_ = snapshot.get(records.FORK), get_newest_round(snapshot)
    if fork.is_confirmed and not (recorded and recorded.seen_round):
        # The lost history may have issued receipts under the open round's number.
        last_used_round = max(round_.number, fork.seen_round)
        next_round = high_water_marks.skip_numbers(last_used_round, fork.detected_at) + 1
        transaction.require_unchanged(records.ROUNDS, round_.number)
        if not has_receipts(transaction, round_):
            copied_round = _select_copied_round(snapshot, fork)
            replace_rounds(transaction, [round_], next_round, rule, fork.detected_at, copied_round)
    return False


def _may_have_signed(transaction: Transaction, signer: str | None) -> bool:
    """Whether the task has a fork, and had not switched from the public key `signer` before it.

    A forged document then stops nothing, and the acknowledgement must cover a genuine one.
    """
    if (fork := transaction.get(records.FORK)) is None:
        return False
    # Evidence replaces the open round, which applies a pending rotation.
    rounds = list_rounds(transaction.snapshot)
    earlier_numbers = (each.number for each in rounds if each.opened_at < fork.detected_at)
    round_number = max(earlier_numbers, default=rounds[0].number)
    keys = [each.signing_key for each in transaction.get(records.KEYS) or []]
    switch_count = sum(key.first_round <= round_number for key in keys[1:])
    return any(key.public_key == signer for key in keys[switch_count:])


def _select_copied_round(snapshot: Snapshot, fork: Fork) -> records.Round:
    """Return the open round, or the previous one if only the rollback has opened another.

    An update that took effect with such a round has no upload yet, and can be pending again.
    """
    *earlier_rounds, newest = list_rounds(snapshot)
    document_time = (
        fork.manifest.published_at if fork.manifest else fork.receipt and fork.receipt.saved_at
    )
    if not earlier_rounds or not document_time or newest.opened_at <= document_time:
        return newest
    is_updated = earlier_rounds[-1].proxy_set_number < newest.proxy_set_number
    return earlier_rounds[-1] if is_updated else newest


def record_reference_manifest(
    transaction: Transaction, manifest: Manifest, rule: RoundRule
) -> None:
    """Add a node's own manifest to the pending fork, if the cluster has lost it. Idempotent."""
    recorded = transaction.get(records.FORK)
    if recorded and manifest.version >= high_water_marks.get_next_version(transaction.snapshot):
        fork = Fork(manifest, "a node", recorded.detected_at)
        record_lost_document(transaction, fork, transaction.get(records.KEYS), rule, [])


def is_acknowledged(snapshot: Snapshot, fork: Fork) -> bool:
    """Whether a recovery has given up the fork's manifest or receipt."""
    if (receipt := fork.receipt) is None:
        return find_lost_history(snapshot, fork.seen_version) is not None
    # A round can stay open through a recovery, and its later receipts have the new history ID.
    is_later = receipt.history_id == (high_water_marks.get_history_id(snapshot) or None)
    return receipt.round <= high_water_marks.get_last_lost_round(snapshot) and not is_later


def charge_lost_version(transaction: Transaction, manifest: Manifest) -> None:
    """Raise the loss of the recorded history that has `manifest`, if it is too low. Idempotent."""
    transaction.require_no_puts(records.LOST_HISTORIES)
    lost = find_lost_history(transaction.snapshot, manifest.version)
    if lost and (rho := revise_rho(lost, manifest)) > lost.rho:
        transaction.put(records.LOST_HISTORIES, lost.record_name, replace(lost, rho=rho))


def record_unknown_key(
    transaction: Transaction, successor_key: str, reporter: str, now: datetime
) -> None:
    """Record a fork if etcd does not know the newest key of a secrets.toml. Idempotent."""
    transaction.require_unchanged(records.STAGED_KEYS, successor_key)
    if high_water_marks.is_key_unknown(transaction.snapshot, successor_key):
        record_evidence(transaction, Fork(None, reporter, now, lost_key=successor_key))


def record_endorsed_key(
    transaction: Transaction,
    key: SigningKey,
    replaced_keys: Mapping[str, str | None],
    reporter: str,
    now: datetime,
) -> bool:
    """Return whether the cluster has lost the key's rotation, and record that. Idempotent."""
    transaction.require_no_puts(records.LOST_HISTORIES)
    if is_lost := high_water_marks.is_rotation_lost(transaction.snapshot, key, replaced_keys):
        record_evidence(transaction, Fork(None, reporter, now, lost_key=key.public_key))
    return is_lost


def record_lost_endpoints(transaction: Transaction, fork: Fork, change_count: int) -> bool:
    """Return whether the cluster has lost `fork.endpoints_version`, and record that. Idempotent.

    `change_count` is what the cluster's node list adds to that version.
    """
    transaction.require_no_puts(records.LOST_HISTORIES)
    base_version = high_water_marks.get_last_lost_round(transaction.snapshot)
    if is_lost := fork.endpoints_version > base_version + change_count:
        record_evidence(transaction, fork)
    return is_lost


def record_rollback(transaction: Transaction, recovery_id: str, now: datetime) -> None:
    """Record a fork once for each etcd recovery that may have lost commits, before serving."""
    if transaction.get(records.LAST_ROLLBACK) != recovery_id:
        transaction.put(records.LAST_ROLLBACK, "", recovery_id)
        record_evidence(transaction, Fork(None, "an operator", now))


def declare_fork(transaction: Transaction, actor: str, now: datetime) -> None:
    """Record a fork on the operator's word, unless there is evidence of one. Idempotent."""
    if transaction.get(records.UNCONFIRMED_FORK) is None:
        record_evidence(transaction, Fork(None, actor, now))


def dismiss_fork(transaction: Transaction, actor: str, now: datetime) -> None:
    """Discard evidence that no current key has signed. Idempotent. Raises CONFLICT."""
    if fork := transaction.get(records.FORK):
        if fork.seen_round or fork.lost_task:
            raise ConflictError(
                f"{fork.describe_evidence()}, and the cluster signed it, so the fork is real"
            )
        if fork.lost_key is not None:
            transaction.put(records.STAGED_KEYS, fork.lost_key, True)
        transaction.delete(records.FORK, "")
    elif fork := transaction.get(records.UNCONFIRMED_FORK):
        transaction.delete(records.UNCONFIRMED_FORK, "")
    else:
        return
    record_action(transaction, now, actor, "fork.dismiss", reporter=fork.reporter)


def _is_plausible(fork: Fork) -> bool:
    max_number = high_water_marks.get_clock_number(fork.detected_at) + MAX_UNCONFIRMED_LEAD
    return max(fork.seen_version, fork.seen_round) <= max_number
