"""The composition root: the only place that constructs a node's services and connects them."""

import ssl
from collections.abc import Callable
from datetime import datetime
from pathlib import Path

from petrel.etcd.client import EtcdClient
from petrel.etcd.quota import QuotaMonitor
from petrel.etcd.store import MetadataStore
from petrel.etcd.supervisor import MemberSupervisor
from petrel.metadata import records
from petrel.placement.membership import Membership
from petrel.rpc.addresses import get_expiry
from petrel.rpc.node_list import NodeRegistry
from petrel.rpc.peers import Peers
from petrel.server.blobs.archive import Archive
from petrel.server.blobs.receipts import Receipts
from petrel.server.blobs.reconciler import BlobReconciler
from petrel.server.blobs.replicated_blobs import ReplicatedBlobs
from petrel.server.blobs.teacher_codes import TeacherCodes
from petrel.server.byte_workers.pool import ByteWorkerPool
from petrel.server.byte_workers.worker import WorkerConfig
from petrel.server.cluster_keys import ClusterKeys
from petrel.server.concurrency import set_cpu_thread_count
from petrel.server.config import BOOTSTRAP_TOKEN_FILE, NodeDirectory
from petrel.server.coordinator import Coordinator
from petrel.server.epoch import StorageEpoch
from petrel.server.fragments.local import LocalFragments
from petrel.server.fragments.preparer import SlicePreparer
from petrel.server.fragments.reader import FragmentReader
from petrel.server.fragments.reconciler import FragmentReconciler
from petrel.server.fragments.slice_cache import SliceCache
from petrel.server.fragments.tiles import TileReader
from petrel.server.health import NodeHealth, join_cluster
from petrel.server.history.files import HistoryFiles
from petrel.server.history.sites import SiteRecorder
from petrel.server.history.upload_checks import UploadChecker
from petrel.server.history.versions import VersionRecorder
from petrel.server.membership_changes import MembershipChanges
from petrel.server.migration import Migration
from petrel.server.node_load import NodeLoad
from petrel.server.node_reports import NodeReporter
from petrel.server.processes.compute_pool import ComputePool
from petrel.server.processes.launcher import Launcher
from petrel.server.proxy_sets import ProxySets
from petrel.server.publishing.parent_state import ParentStateCache
from petrel.server.publishing.publisher import Publisher
from petrel.server.publishing.retractor import Retractor
from petrel.server.publishing.round_tasks import RoundTasks
from petrel.server.publishing.scan_coordinator import ScanCoordinator
from petrel.server.publishing.scan_worker import ScanWorker
from petrel.server.publishing.workspace import Workspaces
from petrel.server.resources import detect_budget
from petrel.server.round_plans import RoundPlanner
from petrel.server.scheduling.monitor import ScheduleMonitor
from petrel.server.scheduling.scheduler import Scheduler
from petrel.server.start_nonce import StartNonce
from petrel.server.step_failures import StepFailures
from petrel.server.upload.attempt_budget import AttemptBudget
from petrel.server.upload.gateway import Gateway
from petrel.server.upload.resumption import ResumeRouter
from petrel.server.upload.saving import UploadSaver
from petrel.storage.data_directory import DataDirectory
from petrel.storage.encryption import Keyring

Connections = tuple[Peers, MemberSupervisor, EtcdClient]
Connector = Callable[[NodeDirectory, Path, NodeRegistry], Connections]


def create_connections(
    directory: NodeDirectory, data_path: Path, registry: NodeRegistry
) -> Connections:
    """Return all that reaches another process. A simulation replaces this function."""
    config, certificates = directory.config, directory.peer_certificates
    peers = Peers(config.node_index, registry, certificates)
    supervisor = MemberSupervisor(
        config.cluster_id,
        config.node_index,
        registry,
        config.bind_host,
        certificates,
        data_path,
        directory.path / BOOTSTRAP_TOKEN_FILE,
        config.etcd_binary,
        peers.call,
    )
    etcd = EtcdClient(
        config.nodes[config.node_index].etcd_client_url,
        certificates.create_context(ssl.Purpose.SERVER_AUTH),
        is_single_voter=lambda: registry.node_list.may_have_single_voter,
    )
    return peers, supervisor, etcd


class Services:
    """Must be created in the running event loop. No service or request handler receives it."""

    def __init__(
        self,
        directory: NodeDirectory,
        data_path: Path,
        launcher: Launcher,
        connect: Connector = create_connections,
    ) -> None:
        config, index = directory.config, directory.config.node_index
        self.directory = directory
        self.budget = budget = detect_budget(config)
        set_cpu_thread_count(budget.core_count)
        self.data = data = DataDirectory(data_path, config.restore_id)
        registry = NodeRegistry(config.first_node_list, data_path / "etcd" / "nodes.json")
        self.peers, self.supervisor, self.etcd = connect(directory, data_path, registry)
        peers = self.peers
        self.quota = QuotaMonitor(self.etcd)
        self.store = store = MetadataStore(self.etcd, self.supervisor, self._should_pace_reads)
        self.load = load = NodeLoad(peers, store)
        self.start_nonce = StartNonce(store)
        self.keys = keys = ClusterKeys(
            directory.path, store, peers, lambda: self.schedule_monitor.fetch_fork_time()
        )
        self.keyring = keyring = Keyring(config.cluster_id, keys.list_secrets)
        self.epoch = epoch = StorageEpoch(index, store)
        self.blobs = blobs = ReplicatedBlobs(
            peers,
            data.blobs,
            epoch,
            self.get_membership,
            lambda name: bool(store.snapshot.get(records.LOST_FILES, str(name))),
        )
        self.proxy_sets = proxy_sets = ProxySets(directory, store, blobs)
        self.planner = planner = RoundPlanner(
            proxy_sets,
            keyring,
            lambda name: store.snapshot.get(records.REFERENCE_LABELS, name),
        )
        self.archive = archive = Archive(store, blobs)
        self.compute_pool = pool = ComputePool(launcher, budget.core_count)
        self.codes = codes = TeacherCodes(store, archive, blobs, data.computed_blobs, pool)
        self.receipts = Receipts(store, blobs, archive, keyring)
        self.migration = Migration(
            store, blobs, archive, keyring, config.first_membership, planner.rule
        )
        self.blob_reconciler = BlobReconciler(store, blobs, archive, epoch)
        worker_config = WorkerConfig(
            index,
            budget,
            directory.tls_identity,
            directory.peer_certificates,
            data.fragments,
            data.temporary_path,
        )
        self.byte_workers = ByteWorkerPool(launcher, worker_config)
        self.fragments = fragments = LocalFragments(
            data.fragments, epoch, self.byte_workers.sync_file
        )
        self.slice_cache = cache = SliceCache(budget.cache_bytes)
        reader = FragmentReader(peers)
        tiles = TileReader(reader, data.fragments, cache, pool)
        self.fragment_reconciler = FragmentReconciler(
            index, store, planner, epoch, fragments, reader
        )
        self.attempt_budget = AttemptBudget(store, peers, proxy_sets.get_current_cell_count)

        def get_time() -> datetime:
            return self.schedule_monitor.get_time()

        saver = UploadSaver(peers, store, proxy_sets, self.receipts, keyring, keys, get_time)
        self.gateway = Gateway(
            peers, store, proxy_sets, planner, reader, keyring, self.attempt_budget, saver
        )
        self.preparer = SlicePreparer(peers, store, planner, tiles, cache, load)
        self.resume_router = ResumeRouter(peers, self.gateway, keyring)
        self.workspaces = workspaces = Workspaces(store, planner, tiles, keyring, budget)
        self.parents = parents = ParentStateCache(store, archive, blobs, codes, proxy_sets, load)
        self.round_tasks = RoundTasks(peers, store, workspaces, parents, epoch, blobs, keyring)
        self.scan_worker = ScanWorker(peers, store, workspaces, blobs, keyring, load)
        files = HistoryFiles(store, blobs, keyring)
        self.version_recorder = versions = VersionRecorder(
            store, archive, codes, files, keyring, load, proxy_sets
        )
        self.site_recorder = sites = SiteRecorder(store, archive, blobs, files, keyring, load)
        self.upload_checker = checker = UploadChecker(store, archive, codes, files, workspaces)
        scanner = ScanCoordinator(
            peers, store, self.scan_worker, keyring, checker.check_round, load, get_time
        )
        publisher = Publisher(
            config, peers, store, workspaces, blobs, keyring, keys, scanner, get_time
        )
        self.retractor = Retractor(archive, parents, blobs, keys)
        step_failures = StepFailures()
        self.health: NodeHealth = NodeHealth(
            peers,
            store,
            self.supervisor,
            self.quota,
            epoch,
            self.blob_reconciler,
            self.fragment_reconciler,
            fragments,
            step_failures,
            data_path,
            get_expiry(directory.peer_certificates.certificate_path.read_bytes()),
            self.get_membership,
            self.gateway.count_waiting_uploads,
            self._join_cluster,
        )
        self.node_reporter = NodeReporter(directory, peers, self.health, data_path)
        self.schedule_monitor: ScheduleMonitor = ScheduleMonitor(
            peers,
            self.gateway.measure_activity,
            self.health.accepts_uploads,
            lambda: store.stall_seconds,
            self.gateway.record_outage,
        )
        self.membership_changes = MembershipChanges(
            peers, store, self.blob_reconciler, epoch, self.schedule_monitor.get_time
        )
        self.scheduler = scheduler = Scheduler(store, self.schedule_monitor, planner, tiles)
        self.coordinator = Coordinator(
            peers,
            store,
            scheduler,
            publisher,
            scanner,
            archive,
            codes,
            versions,
            sites,
            step_failures,
        )

    async def _join_cluster(self) -> None:
        await join_cluster(
            self.directory,
            self.data,
            self.store,
            self.planner.rule,
            self.supervisor,
            self.schedule_monitor.get_time(),
            self.schedule_monitor.fetch_fork_time,
        )
        await self.start_nonce.record_nonce()

    def _should_pace_reads(self) -> bool:
        """In a burst etcd's leader is the slowest holder. A round must not wait, though."""
        load = self.load
        return load.has_upload_backlog and not (load.is_publishing or self.scheduler.is_advancing)

    def get_membership(self) -> Membership:
        """Return the current membership; node.toml has it until etcd does."""
        stored = self.store.snapshot.get(records.MEMBERSHIP)
        return stored or self.directory.config.first_membership
