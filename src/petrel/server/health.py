"""Whether a node reaches the quorum and may serve sites, and the status that its peers see."""

import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path

import structlog
from msgspec.structs import replace

from petrel.etcd.store import MetadataStore
from petrel.etcd.supervisor import MemberSupervisor
from petrel.metadata import records
from petrel.metadata.cluster import migrations
from petrel.metadata.cluster.bootstrap import initialize_cluster
from petrel.metadata.cluster.task_views import list_task_snapshots
from petrel.metadata.recovery.forks import record_rollback
from petrel.metadata.recovery.lost_changes import is_recovery_unconfirmed
from petrel.metadata.rounds.queries import (
    RoundRule,
    has_upload_activity,
    list_backlog,
)
from petrel.metadata.teachers.publication import get_latest_version
from petrel.placement.membership import Membership
from petrel.protocol.errors import ApiError, UnavailableError
from petrel.rpc.handshake import describe_pending_upgrade
from petrel.rpc.methods import NodeStatus
from petrel.rpc.peers import Peers
from petrel.server.blobs.reconciler import BlobReconciler
from petrel.server.branch_data import find_branch_directory
from petrel.server.concurrency import run_on_disk
from petrel.server.config import ConfigError, NodeDirectory
from petrel.server.epoch import StorageEpoch
from petrel.server.fitness import FitnessMonitor
from petrel.server.fragments.local import LocalFragments
from petrel.server.hung_disk import HUNG_DISK_REASON, HungDiskMonitor
from petrel.server.reference_records import apply_reference_records
from petrel.server.restore_loader import load_restore_plan
from petrel.server.slow_link import SLOW_LINK_REASON
from petrel.storage.data_directory import DataDirectory
from petrel.storage.disk import get_usable_bytes
from petrel.storage.disk_forecast import DiskForecast

PUBLISHING_STATUS_INTERVAL_SECONDS = 0.2
UPLOADING_STATUS_INTERVAL_SECONDS = 0.5
IDLE_STATUS_INTERVAL_SECONDS = 2.0
FULL_DISK_REASON = "The node's disk is full; free space on it, or enlarge it."

logger = structlog.get_logger()


class NodeHealth:
    def __init__(
        self,
        peers: Peers,
        store: MetadataStore,
        supervisor: MemberSupervisor,
        epoch: StorageEpoch,
        blob_reconciler: BlobReconciler,
        count_repairs: Callable[[], int],
        fragments: LocalFragments,
        hung_disk: HungDiskMonitor,
        describe_step_failure: Callable[[], str | None],
        describe_byte_worker_failure: Callable[[], str | None],
        data_path: Path,
        get_peer_certificate_expiry: Callable[[], datetime],
        get_membership: Callable[[], Membership],
        count_waiting_uploads: Callable[[], int],
        estimate_queue_seconds: Callable[[], float],
        join_cluster: Callable[[], Awaitable[None]],
        fitness: FitnessMonitor,
    ) -> None:
        self.fitness = fitness
        self.get_membership = get_membership
        self._peers = peers
        self._store = store
        self._supervisor = supervisor
        self._epoch = epoch
        self._blob_reconciler = blob_reconciler
        self._count_repairs = count_repairs
        self._fragments = fragments
        self.hung_disk = hung_disk
        self._describe_step_failure = describe_step_failure
        self._describe_byte_worker_failure = describe_byte_worker_failure
        self._data_path = data_path
        self._get_peer_certificate_expiry = get_peer_certificate_expiry
        if reason := self._describe_expired_certificate():
            logger.error("peer certificate expired", reason=reason)
        self._count_waiting_uploads = count_waiting_uploads
        self._estimate_queue_seconds = estimate_queue_seconds
        self._join_cluster = join_cluster
        self._quorum_error: str | None = "The node is starting."
        self._has_caught_up = False
        self._usable_bytes = 0
        self.is_disk_full = False
        self.slow_link = fitness.slow_link
        self.disk_forecast = DiskForecast()

    @property
    def repair_backlog(self) -> int:
        return self._count_repairs()

    @property
    def publication_bytes(self) -> int:
        return self._fragments.files.log.publication_bytes

    @property
    def is_diverged(self) -> bool:
        return self._supervisor.is_diverged

    def describe_fault(self) -> str | None:
        """Return why the other nodes avoid this one, although it may be ready."""
        return self._fragments.storage_fault or self._describe_step_failure()

    def get_withdrawal_reason(self) -> str | None:
        """Return why this node has left its sites to the others, which can serve them."""
        if self.hung_disk.is_hung:
            return HUNG_DISK_REASON
        return SLOW_LINK_REASON if self.slow_link.is_slow else None

    def get_unready_reason(self) -> str | None:
        """Return why sites should use another node, or None if this one is ready."""
        if reason := self._get_outage_reason():
            # The other reasons blame the peers, and can advise declaring their disks lost.
            reason = self._describe_expired_certificate() or reason
            return f"{FULL_DISK_REASON} {reason}" if self.is_disk_full else reason
        if self._supervisor.has_failed_disk:  # Reads succeed for as long as nothing is written.
            return self._supervisor.get_status().format_message()
        if reason := self._describe_byte_worker_failure():
            return reason
        if not migrations.is_current(self._store.snapshot):
            return "The cluster is migrating its stored data after an upgrade."
        if self._blob_reconciler.stored_version >= get_latest_version(self._store.snapshot):
            self._has_caught_up = True
        if not self._has_caught_up:
            return "The node is fetching the latest teacher version."
        copy_count = self.get_membership().copy_count
        if len(self._peers.list_operational_nodes()) < copy_count:
            return f"The node reaches fewer than {copy_count} serving nodes."
        return None

    async def check_quorum(self) -> None:
        """Confirm the quorum, and on the first start create the cluster. Raises ApiError."""
        try:
            if (
                self._quorum_error
                or self._store.is_quorum_check_due
                or not self._supervisor.has_leader
            ):
                await self._join_cluster()
            await self._epoch.increment_if_due()
        except ApiError as error:
            self._quorum_error = f"{error.detail.capitalize()}."
            raise
        self._quorum_error = None

    async def measure_disk(self) -> None:
        try:
            usable_bytes = await run_on_disk(get_usable_bytes, self._data_path)
            self._usable_bytes = max(0, usable_bytes - self.publication_bytes)
            self.is_disk_full = self._usable_bytes == 0
            self.disk_forecast.record_space(time.monotonic(), self._usable_bytes)
        except OSError:
            self._usable_bytes = 0
        await self._fragments.check_storage()

    def get_status_interval_seconds(self) -> float:
        """Sites wait for a publication, so a peer's failure then has to be found soonest."""
        snapshot = self._store.snapshot
        views = list_task_snapshots(snapshot)
        if not migrations.is_current(snapshot) or any(map(list_backlog, views)):
            return PUBLISHING_STATUS_INTERVAL_SECONDS
        if any(map(has_upload_activity, views)):
            return UPLOADING_STATUS_INTERVAL_SECONDS
        return IDLE_STATUS_INTERVAL_SECONDS

    def _describe_expired_certificate(self) -> str | None:
        if datetime.now(UTC) <= (expiry := self._get_peer_certificate_expiry()):
            return None
        return (
            f"The node's peer.crt expired at {expiry:%Y-%m-%d %H:%M} UTC, "
            "so its peers and its etcd refuse it. Check the clock, or run `petrel cluster "
            "renew-certificates`, and copy the certificates to the nodes."
        )

    def _get_outage_reason(self) -> str | None:
        if self.hung_disk.is_hung:  # It is the cause of any failure of etcd.
            is_failed = self._supervisor.has_failed_disk
            return self._supervisor.get_status().format_message() if is_failed else HUNG_DISK_REASON
        if not self._supervisor.is_serving:
            pending_upgrade = describe_pending_upgrade(self._peers.protocol_versions)
            return pending_upgrade or self._supervisor.get_status().format_message()
        if self._quorum_error:
            message = self._supervisor.get_status().format_message()
            # The read also fails if the member reaches its quorum, but cannot sync.
            if self._supervisor.has_failed_disk:
                return message
            return f"{self._quorum_error} {message}"
        copy_count = self.get_membership().copy_count
        if len(self._peers.statuses) < copy_count:
            return f"The node reaches fewer than {copy_count} nodes."
        return self.get_withdrawal_reason()

    def get_status(self) -> NodeStatus:
        is_round_active = self.get_status_interval_seconds() < IDLE_STATUS_INTERVAL_SECONDS
        self.fitness.update_state(self._has_caught_up, is_round_active)
        voters = self._peers.registry.node_list.voters
        storage_fault = self._fragments.storage_fault or self._describe_byte_worker_failure()
        return NodeStatus(
            self._peers.node_index,
            self._get_outage_reason() is None,
            self.get_unready_reason() is None,
            self._usable_bytes,
            self.fitness.has_slow_disk,
            self.is_diverged or find_branch_directory(self._data_path) is not None,
            self._count_waiting_uploads(),
            self._peers.registry.node_list.version,
            has_storage_fault=storage_fault is not None or self.hung_disk.is_hung,
            has_hung_disk=self.hung_disk.is_hung,
            has_failed_step=self._describe_step_failure() is not None,
            has_slow_link=self.slow_link.is_slow,
            has_slow_cpu=self.fitness.has_slow_cpu,
            reaches_majority=len(voters & self._peers.statuses.keys()) >= self._peers.quorum_size,
            link=self._peers.get_link_quality(),
            upload_queue_seconds=self._estimate_queue_seconds(),
            cpu=self.fitness.cpu_meter.get_supply(),
        )


async def join_cluster(
    directory: NodeDirectory,
    data: DataDirectory,
    reference_path: Path,
    store: MetadataStore,
    rule: RoundRule,
    supervisor: MemberSupervisor,
    now: datetime,
    fetch_fork_time: Callable[[], Awaitable[datetime]],
) -> None:
    """Create the cluster on the first start. Raises ConfigError if etcd holds another one."""
    config = directory.config
    if config.restore_id is not None:
        await load_restore_plan(config, data, store, rule, now)
    expected = records.Cluster(
        records.FORMAT_VERSION,
        config.cluster_id,
        config.proxy_set.id,
        len(config.proxy_set.findings),
    )
    stored = await store.run_transaction(
        initialize_cluster,
        expected,
        config.first_membership,
        directory.settings,
        config.admin_token_sha256,
        rule,
        now,
    )
    if stored.format_version > records.FORMAT_VERSION:
        raise ConfigError(
            f"etcd has format version {stored.format_version}, of a later release; this one reads "
            f"up to {records.FORMAT_VERSION}. Install that release again"
        )
    if replace(stored, format_version=records.FORMAT_VERSION) != expected:
        raise ConfigError(f"etcd holds {stored}, but this node is configured for {expected}")
    if recovery_id := supervisor.find_last_rollback():
        if store.snapshot.get(records.LAST_ROLLBACK) != recovery_id:
            with suppress(UnavailableError):  # The fork must be recorded even without a majority.
                now = await fetch_fork_time()
        await store.run_transaction(record_rollback, recovery_id, now)
    if is_recovery_unconfirmed(store.snapshot):
        await apply_reference_records(reference_path, store, rule)
