"""The health of this node and of its peers, as operators see it."""

import asyncio
import shutil
from importlib.metadata import version

from petrel.protocol.admin_messages import NodeReport
from petrel.protocol.errors import ApiError
from petrel.rpc.addresses import get_expiry
from petrel.server.concurrency import run_on_disk
from petrel.server.config import PEER_CERTIFICATE_FILE, PUBLIC_CERTIFICATE_FILE
from petrel.server.context import NodeContext
from petrel.server.peer import methods
from petrel.storage.disk import translate_disk_errors


class NodeReporter:
    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._release = version("petrel-distill")
        path = context.directory.path
        self.certificate_expiries = {
            "public": get_expiry((path / PUBLIC_CERTIFICATE_FILE).read_bytes()),
            "peer": get_expiry((path / PEER_CERTIFICATE_FILE).read_bytes()),
        }
        """Read at the start, because a renewed file is not in use before the next one."""
        context.peers.register_call(methods.DESCRIBE_NODE, lambda _: self.describe_own_node())

    async def collect_reports(self) -> list[NodeReport]:
        return await asyncio.gather(*map(self._fetch_report, range(self._context.peers.node_count)))

    async def describe_own_node(self) -> NodeReport:
        context, index = self._context, self._context.peers.node_index
        with translate_disk_errors():
            usage = await run_on_disk(shutil.disk_usage, context.data.path)
        reason = context.get_unready_reason()
        return NodeReport(
            index,
            context.directory.config.nodes[index].endpoint,
            "not_ready" if reason else "ready",
            reason or "",
            context.blob_reconciler.stored_version,
            context.blob_reconciler.repair_backlog + context.fragment_reconciler.repair_backlog,
            usage.free,
            usage.total,
            min(self.certificate_expiries.values()),
            release=self._release,
            is_diverged=context.supervisor.is_diverged,
        )

    async def _fetch_report(self, index: int) -> NodeReport:
        try:
            return await self._context.peers.call(index, methods.DESCRIBE_NODE, methods.Empty())
        except ApiError as error:
            endpoint = self._context.directory.config.nodes[index].endpoint
            return NodeReport(index, endpoint, "unreachable", error.detail)
