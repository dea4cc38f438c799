"""The transactions on the generations of the cluster secret and the signing key."""

from datetime import datetime

from petrel.etcd.transaction import Transaction
from petrel.metadata import records
from petrel.metadata.access.audit_log import record_action
from petrel.metadata.access.enrolment import read_newest_round
from petrel.metadata.recovery.fork_evidence import record_evidence
from petrel.metadata.recovery.forks import record_unknown_key
from petrel.metadata.recovery.high_water_marks import is_key_in_use
from petrel.metadata.teachers.publication import require_single_history
from petrel.protocol.errors import ConflictError
from petrel.protocol.operator.access import KeyGeneration, KeyStaging
from petrel.protocol.recovery.forks import Fork
from petrel.protocol.tasks import DEFAULT_TASK


def record_first_generation(transaction: Transaction, generation: KeyGeneration) -> None:
    if not transaction.get(records.KEYS):
        transaction.put(records.KEYS, "", [generation])


def stage_key(transaction: Transaction, staging: KeyStaging, actor: str, now: datetime) -> None:
    """Check the cluster directory's newest key, and announce a new one. Idempotent."""
    if staging.newest_key is not None:
        record_unknown_key(transaction, staging.newest_key, "the cluster directory", now)
        default = transaction.select_task(DEFAULT_TASK)
        default.require_unchanged(records.KEYS)
        if (
            staging.is_newest_committed
            and transaction.snapshot.get_revision(records.FORK)
            and not is_key_in_use(default.snapshot, staging.newest_key)
        ):
            fork = Fork(None, "the cluster directory", now, lost_key=staging.newest_key)
            record_evidence(transaction, fork)
    if staging.new_key is not None:
        transaction.put(records.STAGED_KEYS, staging.new_key, True)


def rotate_keys(
    transaction: Transaction, generation: KeyGeneration, actor: str, now: datetime
) -> None:
    """Use `generation` from the next round. Idempotent. Raises CONFLICT."""
    generations = transaction.get(records.KEYS) or []
    if any(known.fingerprint == generation.fingerprint for known in generations):
        return
    if (fork := transaction.get(records.FORK)) and fork.lost_key:
        require_single_history(transaction)
    if generation.signing_key.task != (task := transaction.snapshot.task):
        raise ConflictError(f"the generation is endorsed for another task than {task}")
    first_round = generation.signing_key.first_round
    next_round = read_newest_round(transaction).number + 1
    if not generations or first_round != next_round:
        raise ConflictError(f"first_round is {first_round}; expected {next_round}. Try again")
    if generations[-1].signing_key.first_round >= next_round:
        raise ConflictError(f"another rotation already applies from round {next_round}")
    transaction.put(records.KEYS, "", [*generations, generation])
    details = {"first_round": first_round, "public_key": generation.signing_key.public_key}
    record_action(transaction, now, actor, "cluster.rotate-keys", **details)
