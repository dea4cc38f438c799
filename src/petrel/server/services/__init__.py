"""The composition root: the only package that constructs a node's services and connects them."""

import asyncio
import ssl
from collections.abc import Callable
from pathlib import Path

from petrel.metadata import records
from petrel.metadata.cluster import migrations
from petrel.metadata.cluster.task_views import list_task_names
from petrel.metadata.recovery.lost_changes import is_recovery_unconfirmed
from petrel.protocol.errors import NotFoundError, UnavailableError
from petrel.protocol.tasks import DEFAULT_TASK, check_task_name
from petrel.server.config import NodeDirectory
from petrel.server.cpu_meter import CpuMeter
from petrel.server.download_balancer import DownloadBalancer
from petrel.server.fitness import FitnessMonitor
from petrel.server.health import NodeHealth, join_cluster
from petrel.server.membership_changes import MembershipChanges
from petrel.server.node_reports import NodeReporter
from petrel.server.processes.launcher import Launcher
from petrel.server.restarts import NodeRestarter
from petrel.server.services.connections import Connector, create_connections
from petrel.server.services.core import CoreServices
from petrel.server.services.task import TaskServices


class Services(TaskServices):
    """The services of the node and of its default task.

    Must be created in the running event loop. No service or request handler receives it.
    """

    def __init__(
        self,
        directory: NodeDirectory,
        data_path: Path,
        launcher: Launcher,
        connect: Connector = create_connections,
    ) -> None:

        core = CoreServices(
            directory,
            data_path,
            launcher,
            connect,
            lambda: self.schedule_monitor.fetch_fork_time(),
        )
        super().__init__(core, self._is_ready)
        self.tasks: dict[str, TaskServices] = {DEFAULT_TASK: self}
        self.task_listeners: list[Callable[[TaskServices], None]] = []
        """Each is called with the services of a further task, before any use of them."""
        peers, store = core.peers, core.store
        self._recovery_lock = asyncio.Lock()
        self._has_joined = False
        self._last_rollback_id: str | None = None
        cpu_meter = CpuMeter(
            core.budget.core_count,
            lambda: [*launcher.worker_ids, *core.supervisor.list_process_ids()],
        )
        self.health: NodeHealth = NodeHealth(
            peers,
            store,
            core.supervisor,
            core.epoch,
            self.catalog.blob_reconciler,
            self._count_repairs,
            core.fragments,
            core.hung_disk,
            self._describe_step_failure,
            core.byte_workers.describe_failure,
            data_path,
            directory.peer_certificates.create_context(ssl.Purpose.SERVER_AUTH).get_expiry,
            core.get_membership,
            core.gateways.count_waiting_uploads,
            core.gateways.estimate_queue_seconds,
            self._join_cluster,
            FitnessMonitor(peers, core.supervisor, cpu_meter),
        )
        self.node_reporter: NodeReporter = NodeReporter(
            directory,
            peers,
            core.supervisor,
            self.health,
            data_path,
            core.witness_bucket,
            self._get_stored_version,
        )
        self.download_balancer = DownloadBalancer(peers)
        self.restarter = NodeRestarter()
        self.membership_changes = MembershipChanges(
            peers,
            store,
            lambda task: self.get_task(task).catalog.blob_reconciler,
            core.epoch,
            self.schedule_monitor.get_time,
        )

    def get_task(self, name: str) -> TaskServices:
        """Return the services of a task that the mirror has. Raises ApiError."""
        if name not in self.tasks:
            if not migrations.is_current(snapshot := self.core.store.snapshot):
                raise UnavailableError("the cluster is starting, or migrating its stored data")
            if snapshot.get(records.TASKS, check_task_name(name)) is None:
                raise NotFoundError(f"no task is named {name}")
            self.tasks[name] = TaskServices(self.core.select_task(name), self._is_ready)
            for listener in self.task_listeners:
                listener(self.tasks[name])
        return self.tasks[name]

    async def load_task(self, name: str) -> TaskServices:
        """Like `get_task`, for a task that may be newer than the mirror."""
        if name not in self.tasks:
            await self.core.store.read_snapshot()
        return self.get_task(name)

    def record_queue_delay(self, delay_seconds: float) -> None:
        """A socket that waits for its handshake may carry an upload of any task."""
        for task in self.tasks.values():
            task.schedule_monitor.record_queue_delay(delay_seconds)

    def _is_ready(self) -> bool:
        return self.health.get_unready_reason() is None

    def _get_stored_version(self, task: str) -> int:
        return self.tasks[task].catalog.blob_reconciler.stored_version if task in self.tasks else 0

    def _count_repairs(self) -> int:
        """A task whose services have not started may need some."""
        count = len(set(list_task_names(self.core.store.snapshot)).difference(self.tasks))
        for task in self.tasks.values():
            blobs = task.catalog.blob_reconciler
            count += max(blobs.repair_backlog, blobs.has_uncounted_versions)
            count += task.uploads.fragment_reconciler.repair_backlog
        return count

    def _describe_step_failure(self) -> str | None:
        if failure := self.core.compute_pool.describe_failure():
            return failure
        for name, task in self.tasks.items():
            if failure := task.step_failures.describe_failure():
                return failure if name == DEFAULT_TASK else f"Task {name}: {failure}"
        return None

    async def finish_recovery(self) -> None:
        """Record a rollback's fork and repeat its revocations, if no quorum check has yet.

        etcd serves before that check ends, so a request must call this. Raises ApiError.
        """
        async with self._recovery_lock:
            is_restored = not self._has_joined and is_recovery_unconfirmed(self.core.store.snapshot)
            if is_restored or self.core.supervisor.find_last_rollback() != self._last_rollback_id:
                await self._join_cluster()

    async def _join_cluster(self) -> None:
        rollback_id = self.core.supervisor.find_last_rollback()
        await join_cluster(
            self.core.directory,
            self.core.data,
            self.core.reference_path,
            self.core.store,
            self.catalog.planner.rule,
            self.core.supervisor,
            self.schedule_monitor.get_time(),
            self.schedule_monitor.fetch_fork_time,
        )
        self._has_joined, self._last_rollback_id = True, rollback_id
        await self.core.start_nonce.record_nonce()
