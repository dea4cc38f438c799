"""The health of this node and of its peers, as operators see it."""

import asyncio
import shutil
from datetime import UTC, datetime
from importlib.metadata import version
from pathlib import Path

from petrel.protocol.admin_messages import NodeReport
from petrel.protocol.errors import ApiError
from petrel.rpc.addresses import get_expiry
from petrel.rpc.peers import Peers
from petrel.server import methods
from petrel.server.branch_data import find_branch_directory
from petrel.server.concurrency import run_on_disk
from petrel.server.config import PEER_CERTIFICATE_FILE, PUBLIC_CERTIFICATE_FILE, NodeDirectory
from petrel.server.health import NodeHealth
from petrel.storage.disk import translate_disk_errors


class NodeReporter:
    def __init__(
        self, directory: NodeDirectory, peers: Peers, health: NodeHealth, data_path: Path
    ) -> None:
        self._peers = peers
        self._health = health
        self._data_path = data_path
        self._release = version("petrel-distill")
        self._started_at = datetime.now(UTC)
        path = directory.path
        self.certificate_expiries = {
            "public": get_expiry((path / PUBLIC_CERTIFICATE_FILE).read_bytes()),
            "peer": get_expiry((path / PEER_CERTIFICATE_FILE).read_bytes()),
        }
        """Read at the start, because a renewed file is not in use before the next one."""

    async def collect_reports(self) -> list[NodeReport]:
        node_indices = sorted(self._peers.registry.node_list.present_nodes)
        return await asyncio.gather(*map(self._fetch_report, node_indices))

    async def describe_own_node(self) -> NodeReport:
        health, index = self._health, self._peers.node_index
        with translate_disk_errors():
            usage = await run_on_disk(shutil.disk_usage, self._data_path)
        reason = health.get_unready_reason()
        return NodeReport(
            index,
            self._peers.registry.node_list.addresses[index].endpoint,
            "not_ready" if reason else "ready",
            reason or "",
            health.stored_version,
            health.repair_backlog,
            usage.free,
            usage.total,
            min(self.certificate_expiries.values()),
            release=self._release,
            is_diverged=health.is_diverged,
            branch_directory=str(find_branch_directory(self._data_path) or "") or None,
            data_directory=str(self._data_path),
            is_disk_full=health.is_disk_full,
            disk_days_left=health.disk_forecast.estimate_days_left(),
            has_slow_disk=health.get_status().has_slow_disk,
            started_at=self._started_at,
            fault=health.describe_fault(),
        )

    async def _fetch_report(self, index: int) -> NodeReport:
        try:
            return await self._peers.call(index, methods.DESCRIBE_NODE, methods.Empty())
        except ApiError as error:
            endpoint = self._peers.registry.node_list.addresses[index].endpoint
            return NodeReport(index, endpoint, "unreachable", error.detail)
