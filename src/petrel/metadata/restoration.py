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
from petrel.metadata import forks, high_water_marks, records
from petrel.metadata.audit_log import record_action
from petrel.metadata.privacy_spending import SpendingBound
from petrel.metadata.proxy_sets import keep_updates_pending
from petrel.metadata.rounds import RoundRule, create_round, get_settings, list_backlog, list_rounds
from petrel.placement.membership import Membership
from petrel.protocol.admin_messages import HighWaterMarks, KeyGeneration, LostHistory, Pause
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


def export_metadata(snapshot: Snapshot, files: list[str], now: datetime) -> bytes:
    skipped_prefixes = tuple(table.prefix for table in NODE_TABLES)
    values = {k: v for k, v in snapshot.get_values().items() if not k.startswith(skipped_prefixes)}
    metadata = ExportedMetadata(records.FORMAT_VERSION, now, values, files)
    if node_list := snapshot.get(NODE_LIST):
        removed_nodes = sorted(node_list.select_nodes("draining", "drained", "demoting", "removed"))
        addresses = list(node_list.addresses)
        metadata = replace(metadata, removed_nodes=removed_nodes, node_addresses=addresses)
    return msgspec.msgpack.encode(metadata)


def estimate_lost_round_count(
    snapshot: Snapshot, bound: SpendingBound, created_at: datetime, now: datetime
) -> int:
    """Return how many rounds could have been published since the backup."""
    return len(list_backlog(snapshot)) + bound.count_rounds(created_at, now)


def describe_lost_history(
    snapshot: Snapshot,
    bound: SpendingBound,
    round_count: int,
    is_count_given: bool,
    recoveries: Sequence[HighWaterMarks],
    now: datetime,
) -> LostHistory:
    """Assume that `round_count` rounds were published after the backup. Raises CONFLICT."""
    witnesses = list(recoveries)
    if (fork := snapshot.get(records.FORK)) and (seen := fork.manifest):
        rho = seen.privacy.cumulative_rho
        witnesses.append(HighWaterMarks(seen.published_at, seen.round, seen.version, rho))
    return high_water_marks.extend_estimate(
        snapshot,
        high_water_marks.estimate_unseen_history(snapshot, bound, round_count),
        bound,
        witnesses,
        now,
        round_count if is_count_given else None,
    )


def plan_restore(
    backup: ExportedMetadata,
    changes: Transaction,
    lost: LostHistory,
    generations: list[KeyGeneration],
    now: datetime,
) -> RestorePlan:
    """`changes` is on the backup's snapshot. `generations` ends with the newest keys."""
    snapshot = changes.snapshot
    for round_ in list_rounds(snapshot):
        if not round_.is_finished:
            abandoned = round_.change_state("abandoned", closed_at=round_.closed_at or now)
            changes.put(records.ROUNDS, round_.number, abandoned)
        elif round_.awaits_scan:
            changes.put(records.ROUNDS, round_.number, replace(round_, is_scan_finished=True))
    # Audit records are named by revision, and revisions start again.
    for index, (name, entry) in enumerate(sorted(snapshot.get_all(records.AUDIT_LOG).items())):
        changes.delete(records.AUDIT_LOG, name)
        changes.put(records.AUDIT_LOG, f"{0:020d}-{now:%Y%m%d%H%M%S}-{index:09d}", entry)
    changes.put(records.KEYS, "", generations)
    changes.put(records.LOST_HISTORIES, forks.get_name(lost), lost)
    changes.put(records.LAST_BACKUP, "", backup.created_at)
    pause = Pause(RESTORE_ACTOR, now, "restored from a backup", needs_confirmation=True)
    changes.put(records.PAUSE, "", pause)
    # A proof of the cluster key from the lost history must not be valid again.
    key_state = snapshot.get(records.CLUSTER_KEY_STATE) or records.ClusterKeyState()
    changes.put(records.CLUSTER_KEY_STATE, "", replace(key_state, challenge=f"{now:%s%f}"))
    changes.delete(records.FORK, "")
    changes.delete(records.CLUSTER, "")
    cluster = snapshot.get(records.CLUSTER)
    assert cluster is not None
    values = {k: v for k, v in {**backup.values, **changes.writes}.items() if v is not None}
    return RestorePlan(records.FORMAT_VERSION, backup.created_at, cluster, lost, values)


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


def load_batch(transaction: Transaction, batch: dict[str, bytes]) -> None:
    """Idempotent; any number of nodes may load the same plan at once."""
    if transaction.get(records.CLUSTER) is None:
        get_revision = transaction.snapshot.get_key_revision
        transaction.writes |= {key: value for key, value in batch.items() if not get_revision(key)}


def finish_restore(
    transaction: Transaction,
    plan: RestorePlan,
    membership: Membership,
    rule: RoundRule,
    now: datetime,
) -> None:
    """Open the first round of the new history, once every batch is loaded. Idempotent."""
    if transaction.get(records.CLUSTER) is not None:
        return
    transaction.put(records.CLUSTER, "", plan.cluster)
    transaction.put(records.MEMBERSHIP, "", membership)
    settings = get_settings(transaction.snapshot)
    round_ = create_round(transaction, plan.lost.last_round + 1, settings, membership, rule, now)
    keep_updates_pending(transaction, list_rounds(transaction.snapshot)[-1], round_)
    details = {"backup_created_at": plan.backup_created_at, **asdict(plan.lost)}
    record_action(transaction, now, RESTORE_ACTOR, "backup.restore", **details)
