"""Merging the evidence of a fork into the records of its task, and stopping the other tasks."""

from msgspec.structs import replace

from petrel.etcd.transaction import Snapshot, Transaction
from petrel.metadata import records
from petrel.metadata.access.audit_log import record_action
from petrel.metadata.cluster.task_views import list_task_transactions
from petrel.metadata.recovery import high_water_marks
from petrel.metadata.recovery.lost_history import estimate_fork
from petrel.metadata.teachers.publication import list_versions
from petrel.protocol.recovery.forks import Fork, ForkAssumptions

MAX_ESTIMATED_RHO = 1e15
"""A forged manifest could otherwise cause an infinite estimate, which JSON cannot hold."""


def record_evidence(transaction: Transaction, fork: Fork) -> None:
    """Merge `fork` into the recorded evidence. Idempotent.

    All tasks are in one etcd, so new proof stops the others too: each may have lost versions.
    """
    recorded = transaction.get(records.FORK)
    if fork.is_confirmed and (recorded is None or (fork.lost_key and not recorded.lost_key)):
        stop_other_tasks(
            transaction, Fork(None, fork.reporter, fork.detected_at, lost_key=fork.lost_key)
        )
    _merge_evidence(transaction, fork)


def stop_other_tasks(transaction: Transaction, fork: Fork) -> None:
    """A task's unconfirmed evidence becomes its proof, which a bare `fork` would hide."""
    for view in list_task_transactions(transaction):
        if view.snapshot.task != transaction.snapshot.task and not _has_recovered(view, fork):
            own = view.get(records.UNCONFIRMED_FORK) or fork
            changes = {"detected_at": fork.detected_at, "lost_key": fork.lost_key}
            _merge_evidence(view, replace(own, is_confirmed=True, **changes))


def _has_recovered(transaction: Transaction, fork: Fork) -> bool:
    """Whether the task already uses the key whose loss is the evidence."""
    return high_water_marks.is_key_in_use(transaction.snapshot, fork.lost_key or "")


def _merge_evidence(transaction: Transaction, fork: Fork) -> None:
    transaction.require_no_puts(records.LOST_HISTORIES)
    transaction.require_unchanged(records.KEYS)
    table, merged = records.FORK if fork.is_confirmed else records.UNCONFIRMED_FORK, fork
    if recorded := transaction.get(table):
        merged = replace(
            max(recorded, fork, key=lambda each: (each.seen_version, each.seen_round)),
            detected_at=recorded.detected_at,
            lost_key=recorded.lost_key or fork.lost_key,
            lost_task=recorded.lost_task or fork.lost_task,
            endpoints_version=max(recorded.endpoints_version, fork.endpoints_version),
        )
    else:
        # A proof of the cluster key from the lost history must not be valid again.
        state = records.ClusterKeyState(f"{fork.detected_at:%s%f}")
        transaction.put(records.CLUSTER_KEY_STATE, "", state)
    if merged != recorded or merged.estimated_rho is None:
        rho = max(
            _estimate_rho(transaction.snapshot, merged), recorded.get_rho() if recorded else 0
        )
        transaction.put(table, "", replace(merged, estimated_rho=rho))
        details = {
            "version": fork.seen_version,
            "round": fork.seen_round,
            "signature": fork.manifest.signature if fork.manifest else None,
            "lost_key": fork.lost_key,
            "endpoints_version": fork.endpoints_version,
            "is_confirmed": fork.is_confirmed,
        }
        record_action(transaction, fork.detected_at, fork.reporter, "fork.report", **details)


def _estimate_rho(snapshot: Snapshot, fork: Fork) -> float:
    """An acknowledgement estimates it again, with the archive and the cluster directory."""
    manifests = [version.manifest for version in list_versions(snapshot)]
    start = snapshot.get(records.FIRST_START) or fork.detected_at
    if manifests and manifests[0].parent_version and not fork.seen_round:
        start = manifests[0].published_at  # The earlier versions are archived.
    estimate, _ = estimate_fork(snapshot, fork, manifests, start, ForkAssumptions())
    return max(0.0, min(MAX_ESTIMATED_RHO, estimate.rho))
