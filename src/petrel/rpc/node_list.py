"""The versioned list of a cluster's nodes, and this node's stored copy of it.

etcd holds the list. Nodes also keep it on disk and pass it on, because they need it to find each
other and to start etcd. Invariant: only a list that etcd has committed is passed on.
"""

import asyncio
import zlib
from collections.abc import Collection, Iterable, Sequence
from pathlib import Path
from typing import Literal

import msgspec
import structlog
from msgspec.structs import replace

from petrel.files.directories import create_directory
from petrel.files.reserved_writes import replace_reserved_file, reserve_space
from petrel.protocol.operator.nodes import NodeState
from petrel.rpc.addresses import NodeAddress

NODE_TRANSITIONS: dict[NodeState, tuple[NodeState, ...]] = {
    "joining": ("promoting", "removed"),
    "promoting": ("active", "joining"),
    "active": ("draining",),
    "draining": ("drained",),
    "drained": ("demoting",),
    "demoting": ("removed", "drained"),
    "removed": (),
}

logger = structlog.get_logger()


class NodeList(msgspec.Struct, frozen=True):
    """A node's ID is its index here. Removed nodes stay in the list, so no ID is reused."""

    version: int
    addresses: tuple[NodeAddress, ...]
    states: tuple[NodeState, ...]
    log_index: int = 0
    """An etcd log that is committed up to here has every completed change of the voters."""
    recovery_ids: tuple[str, ...] | None = None
    """The recoveries that such a log has passed. None until a serving node has recorded them."""

    def select_nodes(self, *states: NodeState) -> frozenset[int]:
        return frozenset(index for index, state in enumerate(self.states) if state in states)

    @property
    def present_nodes(self) -> frozenset[int]:
        return frozenset(range(len(self.states))) - self.select_nodes("removed")

    @property
    def voters(self) -> frozenset[int]:
        """The nodes that are etcd voters, and `pending_node`."""
        return self.present_nodes - self.select_nodes("joining")

    @property
    def pending_node(self) -> int | None:
        """The one node that may or may not be a voter, because its change is under way."""
        return min(self.select_nodes("promoting", "demoting"), default=None)

    @property
    def may_have_single_voter(self) -> bool:
        return len(self.select_nodes("active", "draining", "drained")) == 1

    def get_regions(self, node_indices: Iterable[int]) -> dict[int, str]:
        """Return each node's region. It is empty if none is set, or the list lacks the node."""
        count = len(self.addresses)
        return {i: self.addresses[i].region if i < count else "" for i in node_indices}

    def set_region(self, node_indices: Collection[int], region: str) -> "NodeList":
        addresses = tuple(
            replace(address, region=region) if index in node_indices else address
            for index, address in enumerate(self.addresses)
        )
        return replace(self, version=self.version + 1, addresses=addresses)

    def add_node(self, address: NodeAddress) -> "NodeList":
        addresses, states = (*self.addresses, address), (*self.states, "joining")
        return replace(self, version=self.version + 1, addresses=addresses, states=states)

    def change_state(self, node_indices: Collection[int], state: NodeState) -> "NodeList":
        """Return the list after a step of NODE_TRANSITIONS; raise ValueError for any other."""
        states = list(self.states)
        for index in node_indices:
            if state not in NODE_TRANSITIONS[states[index]]:
                raise ValueError(f"node {index} cannot change from {states[index]} to {state}")
            states[index] = state
        return replace(self, version=self.version + 1, states=tuple(states))


def create_node_list(
    addresses: Sequence[NodeAddress], removed_nodes: Collection[int] = (), version: int = 1
) -> NodeList:
    indices = range(len(addresses))
    states: list[NodeState] = ["removed" if i in removed_nodes else "active" for i in indices]
    return NodeList(version, tuple(addresses), tuple(states))


class StoredNodeList(msgspec.Struct, frozen=True):
    node_list: msgspec.Raw
    checksum: int
    format_version: Literal[1] = 1


class NodeRegistry:
    """The newest list that this node knows. `first_list` is that of its configuration."""

    def __init__(self, first_list: NodeList, path: Path) -> None:
        self.first_list = self.node_list = first_list
        self._path = path
        self._lock = asyncio.Lock()
        self._has_changed = asyncio.Event()
        if (stored := _read_node_list(path)) and self._is_newer(stored):
            self.node_list = stored

    async def adopt_list(self, node_list: NodeList) -> None:
        """Sync a newer list to disk, and then use it. Raises OSError."""
        if self._is_newer(node_list):
            await asyncio.shield(self._store_list(node_list))

    async def reserve_space(self) -> None:
        """Let `adopt_list` succeed on a full disk. Every recovery needs the node's current list."""
        async with self._lock:
            await asyncio.to_thread(reserve_space, self._path)

    async def wait_for_change(self, previous: NodeList) -> None:
        while self.node_list is previous:
            await self._has_changed.wait()

    def _is_newer(self, node_list: NodeList) -> bool:
        """A list without some node is older, even if disks from that time raised its version.

        An added node starts with version 0, which etcd has not committed.
        """
        own, other = ((len(each.states), each.version) for each in (self.node_list, node_list))
        return node_list.version > 0 and other > own

    async def _store_list(self, node_list: NodeList) -> None:
        async with self._lock:
            if self._is_newer(node_list):
                await asyncio.to_thread(_write_node_list, self._path, node_list)
                logger.info("node list", version=node_list.version, states=node_list.states)
                self.node_list = node_list
                self._has_changed.set()
                self._has_changed = asyncio.Event()


def _read_node_list(path: Path) -> NodeList | None:
    """Return None if the file is missing or damaged, which counts as a faulty disk."""
    try:
        stored = msgspec.json.decode(path.read_bytes(), type=StoredNodeList)
    except (FileNotFoundError, ValueError, msgspec.DecodeError):
        return None
    is_intact = stored.checksum == zlib.crc32(stored.node_list)
    return msgspec.json.decode(stored.node_list, type=NodeList) if is_intact else None


def _write_node_list(path: Path, node_list: NodeList) -> None:
    content = msgspec.json.encode(node_list)
    create_directory(path.parent)
    stored = StoredNodeList(msgspec.Raw(content), zlib.crc32(content))
    replace_reserved_file(path, msgspec.json.encode(stored))
