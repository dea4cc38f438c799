"""The services of one node, wired together. It is all that a request handler can reach."""

import ssl
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from petrel.etcd.client import EtcdClient
from petrel.etcd.quota import QuotaKeeper
from petrel.etcd.store import MetadataStore
from petrel.etcd.supervisor import MemberSupervisor
from petrel.metadata import migrations, records
from petrel.metadata.bootstrap import initialize_cluster
from petrel.metadata.publication import get_latest_version
from petrel.metadata.rounds import is_backlog_full
from petrel.protocol.errors import ApiError
from petrel.rpc.handshake import describe_pending_upgrade
from petrel.server.blobs.archive import Archive
from petrel.server.blobs.receipts import Receipts
from petrel.server.blobs.reconciler import BlobReconciler
from petrel.server.blobs.replicated_blobs import ReplicatedBlobs
from petrel.server.concurrency import run_on_disk
from petrel.server.config import BOOTSTRAP_TOKEN_FILE, ConfigError, NodeDirectory
from petrel.server.epoch import StorageEpoch
from petrel.server.fragments.page_cache_warmer import PageCacheWarmer
from petrel.server.fragments.reader import FragmentReader
from petrel.server.fragments.reconciler import FragmentReconciler
from petrel.server.fragments.service import FragmentService
from petrel.server.fragments.slice_prefetcher import SlicePrefetcher
from petrel.server.migration import Migration
from petrel.server.peer import methods
from petrel.server.peer.peers import Peers
from petrel.server.publishing.audit_worker import AuditWorker
from petrel.server.publishing.auditor import Auditor
from petrel.server.publishing.coordinator import Coordinator
from petrel.server.publishing.publisher import Publisher
from petrel.server.publishing.teacher_assembly import TeacherAssembly
from petrel.server.publishing.worker import Worker
from petrel.server.round_plans import RoundPlanner
from petrel.server.scheduling.monitor import ScheduleMonitor
from petrel.server.scheduling.scheduler import Scheduler
from petrel.server.upload.gateway import Gateway
from petrel.server.upload.pipeline import PipelineResources
from petrel.server.upload.resumption import Resumption
from petrel.storage.data_directory import DataDirectory
from petrel.storage.disk import get_usable_bytes
from petrel.storage.encryption import Keyring


class NodeContext:
    """Must be created in the running event loop."""

    def __init__(self, directory: NodeDirectory, data_path: Path) -> None:
        config, certificates = directory.config, directory.peer_certificates
        index = config.node_index
        self.directory = directory
        self.data = data = DataDirectory(data_path)
        self.keyring = keyring = Keyring(
            config.cluster_id, bytes.fromhex(directory.secrets.cluster_secret)
        )
        self.signing_key = signing_key = Ed25519PrivateKey.from_private_bytes(
            bytes.fromhex(directory.secrets.signing_key)
        )
        self.peers = peers = Peers(index, config.nodes, certificates)
        self.supervisor = MemberSupervisor(
            config.cluster_id,
            index,
            config.nodes,
            config.bind_host,
            certificates,
            data_path,
            directory.path / BOOTSTRAP_TOKEN_FILE,
            config.etcd_binary,
            lambda node_index, message: peers.call(node_index, methods.ASK_MEMBER, message),
        )
        self.etcd = EtcdClient(
            config.nodes[index].etcd_client_url,
            certificates.create_context(ssl.Purpose.SERVER_AUTH),
            is_single_voter=lambda: peers.node_count == 1,
        )
        self.quota = QuotaKeeper(self.etcd)
        self.store = store = MetadataStore(self.etcd, lambda: self.supervisor.is_serving)
        self.planner = planner = RoundPlanner(config.proxy_set, peers.node_count, keyring)
        self.epoch = epoch = StorageEpoch(index, store)
        self.blobs = blobs = ReplicatedBlobs(peers, data.blobs, epoch)
        self.archive = archive = Archive(store, blobs, peers.copy_count)
        self.receipts = Receipts(store, blobs, archive, keyring)
        self.migration = Migration(store, blobs, archive, keyring, peers.copy_count)
        self.blob_reconciler = BlobReconciler(store, blobs, archive, epoch)
        fragments = FragmentService(peers, data.fragments, epoch)
        reader = FragmentReader(peers, fragments)
        self.fragment_reconciler = FragmentReconciler(
            index, store, planner, epoch, fragments, reader
        )
        self.resources = PipelineResources(peers, data.temporary_path)
        self.gateway = Gateway(
            config.proxy_set, store, self.receipts, planner, self.resources, keyring, signing_key
        )
        self.prefetcher = SlicePrefetcher(
            peers, store, planner, reader, data.temporary_path, lambda: bool(self.gateway.sessions)
        )
        self.warmer = PageCacheWarmer(index, peers.node_count, store, planner, data.fragments)
        self.resumption = Resumption(peers, self.gateway, keyring)
        self.worker = Worker(peers, store, planner, reader, blobs, keyring)
        self.audit_worker = AuditWorker(peers, store, planner, reader, blobs, keyring)
        self.assembly = TeacherAssembly(peers, store, planner, blobs, epoch, data.temporary_path)
        publisher = Publisher(config, peers, store, planner, blobs, keyring, signing_key)
        auditor = Auditor(peers, store, planner, blobs, keyring)
        self.schedule_monitor = ScheduleMonitor(peers, self.gateway.sessions, self._accepts_uploads)
        scheduler = Scheduler(store, self.schedule_monitor, planner, reader)
        self.coordinator = Coordinator(peers, store, scheduler, publisher, auditor, archive)
        self._quorum_error: str | None = "The node is starting."
        self._has_caught_up = False
        self._usable_bytes = 0
        peers.register_call(methods.GET_STATUS, self._get_status)
        peers.register_call(methods.ASK_MEMBER, self.supervisor.handle_message)

    def get_unready_reason(self) -> str | None:
        """Return why sites should use another node, or None if this one is ready."""
        if reason := self.quota.alarm_reason or self._get_outage_reason():
            return reason
        if not migrations.is_current(self.store.snapshot):
            return "The cluster is migrating its stored data after an upgrade."
        if self.blob_reconciler.stored_version >= get_latest_version(self.store.snapshot):
            self._has_caught_up = True
        if not self._has_caught_up:
            return "The node is fetching the latest teacher version."
        if len(self.peers.list_operational_nodes()) < self.peers.copy_count:
            return f"The node reaches fewer than {self.peers.copy_count} serving nodes."
        return None

    async def check_quorum(self) -> None:
        """Confirm the quorum, and on the first start create the cluster. Raises ApiError."""
        try:
            if (
                self._quorum_error
                or self.store.is_quorum_check_due
                or not self.supervisor.has_leader
            ):
                await self._join_cluster()
            await self.epoch.increment_if_due()
        except ApiError as error:
            self._quorum_error = f"{error.detail.capitalize()}."
            raise
        self._quorum_error = None

    async def measure_disk(self) -> None:
        try:
            self._usable_bytes = await run_on_disk(get_usable_bytes, self.data.path)
        except OSError:
            self._usable_bytes = 0

    async def _join_cluster(self) -> None:
        config = self.directory.config
        expected = records.Cluster(
            records.FORMAT_VERSION,
            config.cluster_id,
            config.proxy_set.id,
            len(config.proxy_set.findings),
        )
        stored = await self.store.run_transaction(
            initialize_cluster,
            expected,
            self.directory.settings,
            config.admin_token_sha256,
            self.planner.rule,
            self.schedule_monitor.get_time(),
        )
        if stored not in (expected, replace(expected, format_version=1)):
            raise ConfigError(f"etcd holds {stored}, but this node is configured for {expected}")

    def _accepts_uploads(self) -> bool:
        """Full disks are no outage: only a close and its publication would free them."""
        return self.get_unready_reason() is None and not is_backlog_full(self.store.snapshot)

    def _get_outage_reason(self) -> str | None:
        if not self.supervisor.is_serving:
            pending_upgrade = describe_pending_upgrade(self.peers.protocol_versions)
            return pending_upgrade or self.supervisor.get_status()
        if self._quorum_error:
            return f"{self._quorum_error} {self.supervisor.get_status()}"
        if len(self.peers.statuses) < self.peers.copy_count:
            return f"The node reaches fewer than {self.peers.copy_count} nodes."
        return None

    async def _get_status(self, _: methods.Empty) -> methods.NodeStatus:
        return methods.NodeStatus(
            self.peers.node_index,
            self._get_outage_reason() is None,
            self.get_unready_reason() or "",
            self.epoch.value,
            self._usable_bytes,
            self.blob_reconciler.stored_version,
            self.blob_reconciler.repair_backlog + self.fragment_reconciler.repair_backlog,
            self.supervisor.has_slow_disk,
            self.supervisor.is_diverged,
        )
