"""The services of a node that do not depend on a proxy set or a round."""

from collections.abc import Awaitable, Callable
from copy import copy
from datetime import datetime
from pathlib import Path

from petrel.etcd.committer import Committer
from petrel.etcd.database_size import DatabaseMonitor
from petrel.etcd.store import MetadataStore
from petrel.etcd.task_store import TaskStore
from petrel.metadata import records
from petrel.placement.membership import Membership
from petrel.rpc.node_list import NodeRegistry
from petrel.server.blobs.replicated_blobs import ReplicatedBlobs
from petrel.server.byte_workers.pool import ByteWorkerPool
from petrel.server.byte_workers.worker import WorkerConfig
from petrel.server.cluster_keys import ClusterKeys
from petrel.server.concurrency import set_cpu_thread_count
from petrel.server.config import NodeDirectory
from petrel.server.epoch import StorageEpoch
from petrel.server.fragments.local import LocalFragments
from petrel.server.fragments.reader import FragmentReader
from petrel.server.fragments.slice_cache import SliceCache
from petrel.server.fragments.tiles import TileReader
from petrel.server.hung_disk import HungDiskMonitor
from petrel.server.node_load import NodeLoad
from petrel.server.processes.compute_pool import ComputePool
from petrel.server.processes.launcher import Launcher
from petrel.server.processes.supervisor import WorkerHealth
from petrel.server.reference_directory import create_reference_directory
from petrel.server.resources import detect_budget
from petrel.server.services.connections import Connector
from petrel.server.start_nonce import StartNonce
from petrel.server.task_peers import TaskPeers
from petrel.server.upload.gateways import Gateways
from petrel.server.witness_bucket import WitnessBucket
from petrel.storage.blob_store import BlobName
from petrel.storage.data_directory import DataDirectory
from petrel.storage.disk import translate_disk_errors
from petrel.storage.encryption import Keyring


class CoreServices:
    def __init__(
        self,
        directory: NodeDirectory,
        data_path: Path,
        launcher: Launcher,
        connect: Connector,
        fetch_fork_time: Callable[[], Awaitable[datetime]],
    ) -> None:
        config, index = directory.config, directory.config.node_index
        self.directory = directory
        self.witness_bucket = WitnessBucket(directory)
        self.gateways = Gateways()
        self.budget = budget = detect_budget(config)
        set_cpu_thread_count(budget.core_count)
        self.data = data = DataDirectory(data_path, config.restore_id)
        self.reference_path = create_reference_directory(directory, data_path)
        registry = NodeRegistry(config.first_node_list, data_path / "etcd" / "nodes.json")
        self.peers, self.supervisor, self.etcd = connect(
            directory, data_path, self.reference_path, registry
        )
        peers = self.peers
        self.database = DatabaseMonitor(self.etcd)
        self.committer = Committer(self.etcd, peers, lambda: self.supervisor.is_serving)
        self.store = store = MetadataStore(self.etcd, self.supervisor, self.committer)
        self.load = NodeLoad(peers, store)
        self.start_nonce = StartNonce(store)
        self.keys = ClusterKeys(directory.path, store, peers, fetch_fork_time)
        self.keyring = Keyring(config.cluster_id, self.keys.list_secrets)
        self.epoch = epoch = StorageEpoch(index, store)
        self.blobs = ReplicatedBlobs(
            peers,
            data.blobs,
            epoch,
            self.get_membership,
            self._is_blob_lost,
        )
        self.compute_pool = ComputePool(launcher, budget.core_count)
        worker_config = WorkerConfig(
            index,
            budget,
            directory.tls_identity,
            directory.peer_certificates,
            data.fragments,
            data.temporary_path,
        )
        self.byte_workers = ByteWorkerPool(launcher, worker_config)
        epoch.on_increment = self.byte_workers.set_epoch
        self.fragments = LocalFragments(data.fragments)
        self.hung_disk = HungDiskMonitor(
            peers, data.fragments.directory, self.byte_workers.fetch_commit_time
        )
        self.slice_cache = SliceCache(budget.cache_bytes)
        self.fragment_reader = FragmentReader(peers)
        self.tiles = self._create_tile_reader()

    def select_task(self, task: str) -> "CoreServices":
        """Return a copy for another task than the default one. It shares what is not replaced."""
        core = copy(self)
        with translate_disk_errors():
            core.data = data = self.data.select_task(task)
        core.store = store = TaskStore(self.store, task)
        core.peers = peers = TaskPeers(self.peers, task)
        core.load = NodeLoad(peers, store)
        core.keys = self.keys.select_task(store)
        core.keyring = Keyring(self.directory.config.cluster_id, core.keys.list_secrets, task)
        core.blobs = ReplicatedBlobs(
            peers, data.blobs, self.epoch, self.get_membership, core._is_blob_lost
        )
        core.slice_cache = self.slice_cache.create_task_cache()
        core.compute_pool = self.compute_pool.select_task(task)
        core.tiles = core._create_tile_reader()
        return core

    def _create_tile_reader(self) -> TileReader:
        fetch_slices, store = self.byte_workers.fetch_slices, self.data.fragments
        return TileReader(self.peers, fetch_slices, store, self.slice_cache, self.compute_pool)

    async def check_workers(self) -> WorkerHealth:
        """A disk that may hang blocks the byte workers' requests, although they answer pings."""
        silent_since, failed_at = await self.byte_workers.ping_workers()
        return WorkerHealth(min(silent_since, self.hung_disk.get_silence_start()), failed_at)

    def _is_blob_lost(self, name: BlobName) -> bool:
        return bool(self.store.snapshot.get(records.LOST_FILES, str(name)))

    def get_membership(self) -> Membership:
        """Return the current membership; node.toml has it until etcd does."""
        stored = self.store.snapshot.get(records.MEMBERSHIP)
        return stored or self.directory.config.first_membership
