"""The records of a backup, and the transactions that start a new history from them.

Invariant: the cluster record is written last, so no node serves a partly loaded history.
"""

from collections.abc import Sequence
from datetime import datetime
from typing import Any

import msgspec
from msgspec.structs import asdict, replace

from petrel.etcd.client import KeyChange
from petrel.etcd.node_table import NODE_LIST
from petrel.etcd.transaction import Snapshot, Table, Transaction
from petrel.metadata import records
from petrel.metadata.access.audit_log import record_action
from petrel.metadata.cluster.task_views import list_task_snapshots, list_task_transactions
from petrel.metadata.recovery.lost_history import estimate_lost_history, extend_estimate
from petrel.metadata.recovery.privacy_spending import SpendingBound
from petrel.metadata.recovery.recoveries import begin_recovery
from petrel.metadata.rounds.queries import RoundRule, list_rounds
from petrel.placement.membership import Membership
from petrel.protocol.operator.rounds import Pause
from petrel.protocol.recovery.forks import HighWaterMarks, LostHistory
from petrel.protocol.tasks import DEFAULT_TASK
from petrel.rpc.addresses import NodeAddress

BACKUP_PURPOSE = "backup"
RESTORE_ACTOR = "restore"
NODE_TABLES: list[Table[Any]] = [
    NODE_LIST,
    records.MEMBERSHIP,
    records.MEMBERSHIP_CHANGE,
    records.BLOB_CONFIRMATIONS,
    records.EPOCHS,
    records.ATTEMPTS,
    records.AWAITED_RETRIES,
]
"""These describe nodes and their fragments, which a restore replaces."""
MAX_BATCH_RECORD_COUNT = 100
MAX_BATCH_BYTES = 2**19


class ExportedMetadata(msgspec.Struct, frozen=True):
    """`values` is by etcd key, and `files` names the blobs that they refer to."""

    format_version: int
    created_at: datetime
    values: dict[str, bytes]
    files: list[str]
    removed_nodes: list[int] = []
    """The nodes whose removal has begun, which cannot be undone."""
    node_addresses: list[NodeAddress] = []
    """By ID, with those of removed nodes. Empty until the nodes have changed."""

    def to_snapshot(self) -> Snapshot:
        return Snapshot().apply_changes(KeyChange(*item, 1) for item in self.values.items())


class RestorePlan(msgspec.Struct, frozen=True):
    """What the nodes load instead of creating an empty cluster."""

    format_version: int
    backup_created_at: datetime
    cluster: records.Cluster
    lost: LostHistory
    values: dict[str, bytes]
    task_losses: dict[str, LostHistory] = {}
    """Like `lost`, for the tasks beside the default one."""

    def list_tasks(self) -> list[str]:
        """Return the order in which every node finishes the tasks."""
        return [*self.task_losses, DEFAULT_TASK]

    def get_lost_history(self, task: str) -> LostHistory:
        return self.task_losses.get(task, self.lost)


def export_metadata(snapshot: Snapshot, files: list[str], now: datetime) -> bytes:
    skipped_prefixes = tuple(
        view.get_prefix(table) for view in list_task_snapshots(snapshot) for table in NODE_TABLES
    )
    values = {k: v for k, v in snapshot.get_values().items() if not k.startswith(skipped_prefixes)}
    metadata = ExportedMetadata(records.FORMAT_VERSION, now, values, files)
    if node_list := snapshot.get(NODE_LIST):
        removed_nodes = sorted(node_list.select_nodes("draining", "drained", "demoting", "removed"))
        addresses = list(node_list.addresses)
        metadata = replace(metadata, removed_nodes=removed_nodes, node_addresses=addresses)
    return msgspec.msgpack.encode(metadata)


def describe_lost_history(
    snapshot: Snapshot,
    bound: SpendingBound,
    round_count: int,
    is_count_given: bool,
    recoveries: Sequence[HighWaterMarks],
    now: datetime,
) -> LostHistory:
    """Assume that `round_count` rounds were published after the backup. Raises CONFLICT."""
    estimate = estimate_lost_history(snapshot, bound.parent, bound, round_count)
    if fork := snapshot.get(records.FORK):  # The restore ends it, and so must cover it.
        estimate = replace(estimate, rho=estimate.rho + fork.get_rho())
        if seen := fork.manifest:
            rho = seen.privacy.cumulative_rho
            recoveries = [
                *recoveries,
                HighWaterMarks(seen.published_at, seen.round, seen.version, rho),
            ]
    max_round_count = round_count if is_count_given else None
    return extend_estimate(snapshot, estimate, bound, recoveries, now, max_round_count)


def plan_restore(
    backup: ExportedMetadata,
    changes: Transaction,
    losses: dict[str, LostHistory],
    now: datetime,
) -> RestorePlan:
    """`changes` is on the backup's snapshot. `losses` is by task."""
    snapshot = changes.snapshot
    for view in list_task_transactions(changes):
        _plan_task_restore(view, now)
    changes.put(records.LAST_BACKUP, "", backup.created_at)
    # A proof of the cluster key from the lost history must not be valid again.
    key_state = snapshot.get(records.CLUSTER_KEY_STATE) or records.ClusterKeyState()
    changes.put(records.CLUSTER_KEY_STATE, "", replace(key_state, challenge=f"{now:%s%f}"))
    changes.delete(records.CLUSTER, "")
    cluster = snapshot.get(records.CLUSTER)
    assert cluster is not None
    values = {k: v for k, v in {**backup.values, **changes.writes}.items() if v is not None}
    lost = (task_losses := dict(losses)).pop(DEFAULT_TASK)
    return RestorePlan(
        records.FORMAT_VERSION, backup.created_at, cluster, lost, values, task_losses
    )


def _plan_task_restore(changes: Transaction, now: datetime) -> None:
    snapshot = changes.snapshot
    for round_ in list_rounds(snapshot):
        if round_.awaits_scan:
            changes.put(records.ROUNDS, round_.number, round_.skip_scan())
    # Audit records are named by revision, and revisions start again.
    for index, (name, entry) in enumerate(sorted(snapshot.get_all(records.AUDIT_LOG).items())):
        changes.delete(records.AUDIT_LOG, name)
        changes.put(records.AUDIT_LOG, f"{0:020d}-{now:%Y%m%d%H%M%S}-{index:09d}", entry)


def split_batches(plan: RestorePlan) -> list[dict[str, bytes]]:
    """Divide the plan's records so that each part fits one transaction."""
    batches: list[dict[str, bytes]] = []
    batch_bytes = 0
    for key, value in plan.values.items():
        batch_bytes += len(value)
        is_full = batches and len(batches[-1]) == MAX_BATCH_RECORD_COUNT
        if not batches or is_full or batch_bytes > MAX_BATCH_BYTES:
            batches.append({})
            batch_bytes = len(value)
        batches[-1][key] = value
    return batches


def load_batch(transaction: Transaction, plan: RestorePlan, batch: dict[str, bytes]) -> None:
    """Idempotent; any number of nodes may load the same plan at once.

    Once any task is finished, every batch is loaded, and a repeat would undo that task's changes.
    """
    if not _is_task_finished(transaction.select_task(plan.list_tasks()[0]), plan):
        get_revision = transaction.snapshot.get_key_revision
        transaction.writes |= {key: value for key, value in batch.items() if not get_revision(key)}


def finish_restore(
    transaction: Transaction,
    plan: RestorePlan,
    history_id: str,
    membership: Membership,
    rule: RoundRule,
    now: datetime,
) -> None:
    """Open the task's first round of the new history, once every batch is loaded. Idempotent.

    The tasks must follow the order of `plan.list_tasks`.
    """
    if _is_task_finished(transaction, plan):
        return
    lost = plan.get_lost_history(transaction.snapshot.task)
    if transaction.snapshot.task == DEFAULT_TASK:
        transaction.put(records.CLUSTER, "", plan.cluster)
        transaction.put(records.MEMBERSHIP, "", membership)
    pause = Pause(RESTORE_ACTOR, now, "restored from a backup", needs_confirmation=True)
    rounds = list_rounds(transaction.snapshot)  # A backup has no uploads.
    begin_recovery(transaction, lost, history_id, rounds, pause, rule, now, membership)
    details = {"backup_created_at": plan.backup_created_at, **asdict(lost)}
    record_action(
        transaction, now, RESTORE_ACTOR, "backup.restore", history_id=history_id, **details
    )


def _is_task_finished(transaction: Transaction, plan: RestorePlan) -> bool:
    """The task's first new round stays in etcd at least until the cluster record exists."""
    first_round = plan.get_lost_history(transaction.snapshot.task).last_round + 1
    return bool(transaction.get(records.CLUSTER) or transaction.get(records.ROUNDS, first_round))
