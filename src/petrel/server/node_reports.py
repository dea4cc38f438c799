"""The health of this node and of its peers, as operators see it."""

import asyncio
import shutil
import ssl
from collections.abc import Callable, Iterable
from datetime import UTC, datetime
from importlib.metadata import version
from pathlib import Path

from msgspec.structs import replace

from petrel.etcd.supervisor import MemberSupervisor
from petrel.placement.regions import describe_regions
from petrel.protocol.errors import ApiError
from petrel.protocol.operator.nodes import RegionReport
from petrel.protocol.operator.status import NodeReport
from petrel.protocol.tasks import DEFAULT_TASK
from petrel.rpc.peers import Peers
from petrel.server.branch_data import find_branch_directory
from petrel.server.concurrency import run_on_disk
from petrel.server.config import NodeDirectory
from petrel.server.health import NodeHealth
from petrel.server.methods.nodes import DESCRIBE_NODE
from petrel.server.witness_bucket import WitnessBucket
from petrel.storage.disk import subtract_reserve, translate_disk_errors


class NodeReporter:
    def __init__(
        self,
        directory: NodeDirectory,
        peers: Peers,
        supervisor: MemberSupervisor,
        health: NodeHealth,
        data_path: Path,
        witness_bucket: WitnessBucket,
        get_stored_version: Callable[[str], int],
    ) -> None:
        self._witness_bucket = witness_bucket
        self._get_stored_version = get_stored_version
        self._peers = peers
        self.supervisor = supervisor
        self._health = health
        self._data_path = data_path
        self._release = version("petrel-distill")
        self._started_at = datetime.now(UTC)
        self._tls_contexts = {
            "public": directory.tls_identity.create_context(),
            "peer": directory.peer_certificates.create_context(ssl.Purpose.SERVER_AUTH),
        }

    def get_certificate_expiries(self) -> dict[str, datetime]:
        """Return those in use, which are not the files' while those cannot be loaded."""
        return {name: context.get_expiry() for name, context in self._tls_contexts.items()}

    async def collect_reports(self, task: str = DEFAULT_TASK) -> list[NodeReport]:
        node_list = self._peers.registry.node_list
        reports = await asyncio.gather(
            *(self._fetch_report(i, task) for i in sorted(node_list.present_nodes))
        )
        return [replace(r, is_joining=r.index not in node_list.voters) for r in reports]

    def describe_regions(
        self, ready_nodes: Iterable[int], fault_tolerance: int
    ) -> list[RegionReport]:
        node_list = self._peers.registry.node_list
        failed_nodes = node_list.voters.difference(ready_nodes)
        return describe_regions(
            node_list.get_regions(node_list.voters), failed_nodes, fault_tolerance
        )

    async def describe_own_node(self, task: str = DEFAULT_TASK) -> NodeReport:
        health, index = self._health, self._peers.node_index
        total_bytes = free_bytes = is_disk_full = None
        if not health.hung_disk.is_hung:  # Its reads may block every thread of `run_on_disk`.
            with translate_disk_errors():
                total_bytes, _, free_bytes = await run_on_disk(shutil.disk_usage, self._data_path)
            is_disk_full = subtract_reserve(free_bytes, total_bytes) <= health.publication_bytes
        reason = health.get_unready_reason()
        return NodeReport(
            index,
            self._peers.registry.node_list.addresses[index].endpoint,
            "not_ready" if reason else "ready",
            reason or "",
            self._get_stored_version(task),
            health.repair_backlog,
            free_bytes,
            total_bytes,
            min(self.get_certificate_expiries().values()),
            release=self._release,
            is_diverged=health.is_diverged,
            branch_directory=str(find_branch_directory(self._data_path) or "") or None,
            data_directory=str(self._data_path),
            is_disk_full=is_disk_full,
            disk_days_left=health.disk_forecast.estimate_days_left(),
            has_slow_disk=health.get_status().has_slow_disk,
            started_at=self._started_at,
            fault=health.describe_fault(),
            witness_error=min(self._witness_bucket.errors.values(), default=None),
            slow_cpu_detail=health.fitness.describe_slow_cpu(),
        )

    async def _fetch_report(self, index: int, task: str) -> NodeReport:
        try:
            return await self._peers.call(index, DESCRIBE_NODE, task)
        except ApiError as error:
            endpoint = self._peers.registry.node_list.addresses[index].endpoint
            is_absent = index in self.supervisor.list_absent_nodes()
            return NodeReport(index, endpoint, "unreachable", error.detail, is_absent=is_absent)
