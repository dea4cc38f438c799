"""The transactions on the generations of the cluster secret and the signing key."""

from datetime import datetime

from petrel.etcd.transaction import Transaction
from petrel.metadata import records
from petrel.metadata.audit_log import record_action
from petrel.metadata.enrolment import read_newest_round
from petrel.protocol.admin_messages import KeyGeneration
from petrel.protocol.errors import ConflictError


def record_first_generation(transaction: Transaction, generation: KeyGeneration) -> None:
    if transaction.get(records.KEYS) is None:
        transaction.put(records.KEYS, "", [generation])


def rotate_keys(
    transaction: Transaction, generation: KeyGeneration, actor: str, now: datetime
) -> None:
    """Use `generation` from the next round. Idempotent. Raises CONFLICT."""
    generations = transaction.get(records.KEYS) or []
    if any(known.fingerprint == generation.fingerprint for known in generations):
        return
    first_round = generation.signing_key.first_round
    next_round = read_newest_round(transaction).number + 1
    if not generations or first_round != next_round:
        raise ConflictError(f"first_round is {first_round}; expected {next_round}. Try again")
    if generations[-1].signing_key.first_round >= next_round:
        raise ConflictError(f"another rotation already applies from round {next_round}")
    transaction.put(records.KEYS, "", [*generations, generation])
    details = {"first_round": first_round, "public_key": generation.signing_key.public_key}
    record_action(transaction, now, actor, "cluster.rotate-keys", **details)
