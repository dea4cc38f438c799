"""The operator API for restarting all nodes together."""

import asyncio
import time
from collections.abc import Iterable, Sequence
from dataclasses import dataclass

from petrel.etcd.store import MetadataStore
from petrel.metadata.cluster.restarts import describe_activity, record_restart
from petrel.protocol.errors import ApiError, ConflictError
from petrel.protocol.operator.nodes import RestartReport, RestartRequest
from petrel.protocol.operator.status import NodeReport
from petrel.rpc.methods import Empty, Method, Reply, Request
from petrel.rpc.peers import Peers
from petrel.server.http.access import Caller
from petrel.server.http.operator.actions import OperatorActions, operator_route
from petrel.server.methods.nodes import GET_INSTALLED_RELEASE, RESTART_NODE
from petrel.server.node_reports import NodeReporter

READINESS_TIMEOUT_SECONDS = 15
READINESS_POLL_SECONDS = 0.5
POLL_COUNT = 100
POLL_INTERVAL_SECONDS = 0.05


@dataclass(frozen=True)
class RestartHandlers:
    peers: Peers
    store: MetadataStore
    node_reporter: NodeReporter
    actions: OperatorActions

    @operator_route("POST", "nodes/restart")
    async def restart_nodes(self, caller: Caller, body: RestartRequest) -> RestartReport:
        """Restart all nodes on their installed release, or return what a restart waits for."""
        nodes = await self._list_nodes()
        if all(node.started_at not in (None, *body.start_times) for node in nodes):
            return RestartReport(nodes[0].release or "", None)
        _check_nodes(nodes, body)
        indices = [node.index for node in nodes]
        releases = await self._call_nodes(indices, GET_INSTALLED_RELEASE, body.requested_at)
        if len(set(releases.values())) > 1:
            details = ", ".join(f"node {index} has {name}" for index, name in releases.items())
            raise ConflictError(f"install the same release on every node: {details}")
        release = releases[indices[0]]
        if activity := await self._wait_for_quiet(body):
            return RestartReport(release, activity)
        # A node that has failed meanwhile would keep the others from recovering.
        _check_nodes(await self._list_nodes(), body)
        await self.actions.run_action(caller, record_restart, release)
        own_index = self.peers.node_index
        try:
            await self._call_nodes(set(indices) - {own_index}, RESTART_NODE, Empty())
        except ConflictError as error:
            raise ConflictError(
                f"{error.detail}. The others are restarting, so restart those nodes by hand"
            ) from error
        finally:
            await self.peers.call(own_index, RESTART_NODE, Empty())
        return RestartReport(release, None)

    async def _list_nodes(self) -> list[NodeReport]:
        """Omit the absent nodes, and wait briefly for the others: a busy one can answer late."""
        deadline = time.monotonic() + READINESS_TIMEOUT_SECONDS
        while True:
            nodes = [n for n in await self.node_reporter.collect_reports() if not n.is_absent]
            if all(node.state == "ready" for node in nodes) or time.monotonic() > deadline:
                return nodes
            await asyncio.sleep(READINESS_POLL_SECONDS)

    async def _wait_for_quiet(self, request: RestartRequest) -> str | None:
        for _ in range(0 if request.is_immediate else POLL_COUNT):
            if not (activity := describe_activity(self.store.snapshot, request.requested_at)):
                return None
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
        return None if request.is_immediate else activity

    async def _call_nodes(
        self, node_indices: Iterable[int], method: Method[Request, Reply], request: Request
    ) -> dict[int, Reply]:
        """Raises ConflictError, once every call has ended."""
        replies, failures = {}, []

        async def call_node(index: int) -> None:
            try:
                replies[index] = await self.peers.call(index, method, request)
            except ApiError as error:
                failures.append(f"node {index}: {error.detail}")

        await asyncio.gather(*map(call_node, node_indices))
        if failures:
            raise ConflictError("; ".join(sorted(failures)))
        return dict(sorted(replies.items()))


def _check_nodes(nodes: Sequence[NodeReport], request: RestartRequest) -> None:
    """Raises ConflictError."""
    if unready := [f"node {node.index}: {node.detail}" for node in nodes if node.state != "ready"]:
        raise ConflictError(
            f"a restart needs every node that is not absent to be ready; {'; '.join(unready)}"
        )
    if restarted := [node.index for node in nodes if node.started_at not in request.start_times]:
        raise ConflictError(f"nodes {restarted} have started during this command; repeat it")
