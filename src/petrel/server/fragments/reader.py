"""Reading fragments from other nodes: from their holder or a standby, or by decoding k others.

Decoding reads k times the bytes that it returns. So a node *delegates* it to the byte workers of
the other nodes in rotation, which spreads that traffic and its CPU time over the cluster.
"""

import asyncio
from collections import Counter, defaultdict
from collections.abc import Callable, Collection
from dataclasses import dataclass, field
from itertools import count, filterfalse

from petrel.protocol.errors import ApiError, UnavailableError
from petrel.rpc.client import PeerClient
from petrel.rpc.connection import Payload
from petrel.rpc.methods import Method, Request
from petrel.server.concurrency import run_on_cpu
from petrel.server.methods.storage import DECODE_FRAGMENTS, READ_FRAGMENTS, DecodeRequest
from petrel.server.round_plans import StoredUpload
from petrel.storage.fragment_store import AttemptKey, Extent
from petrel.storage.layout import Stripe
from petrel.storage.stripe_code import Buffer, get_stripe_code

READ_BATCH_BYTES = 2**22
CONCURRENT_BATCH_COUNT = 12
"""The batches together cover three round trips of 70 ms at 200 MB/s."""
CONCURRENT_DECODE_COUNT = 2
"""The delegated batches in one process. Each needs up to k times READ_BATCH_BYTES."""
MAX_DELEGATION_COUNT = 2
# After this time a node is suspended, and is only asked if the others do not suffice.
SLOW_READ_SECONDS = 3.0
SLOW_DECODE_SECONDS = 8.0


@dataclass
class FragmentRead:
    """The search for the fragment at `position` of one stripe."""

    name: AttemptKey
    stripe: Stripe
    position: int
    fragments: dict[int, Buffer] = field(default_factory=dict)
    failed_nodes: set[int] = field(default_factory=set)
    avoided_node: int | None = None
    """Asked only if the others do not suffice, like a suspended node."""
    preferred_nodes: Collection[int] = ()
    """If one is the holder, it is asked instead of k others even while it is suspended."""
    standby_copy: tuple[int, Extent] | None = None
    """The result of `Layout.locate_standby_copy`, until that node has been asked."""

    @property
    def holder(self) -> int:
        return self.stripe.nodes[self.position]

    @property
    def stripe_key(self) -> tuple[AttemptKey, Extent]:
        return self.name, self.stripe.extent

    @property
    def is_complete(self) -> bool:
        return (
            self.holder in self.fragments
            or len(self.fragments) >= self.stripe.code.data_fragment_count
        )

    def get_fragment(self) -> Buffer:
        if self.holder in self.fragments:
            return self.fragments[self.holder]
        return self.stripe.code.reconstruct(list(self.fragments.values()), self.position)

    def get_ciphertext(self) -> memoryview:
        return memoryview(self.get_fragment())[self.stripe.code.header_size :]


@dataclass(frozen=True, eq=False)
class SliceRead:
    """`plaintext` receives the slice."""

    upload: StoredUpload
    slice_index: int
    plaintext: memoryview
    avoided_node: int | None = None

    def decrypt_slice(self, ciphertext: Buffer) -> None:
        self.upload.decrypt_slice(self.slice_index, ciphertext, self.plaintext)


class FragmentReader:
    def __init__(
        self, peers: PeerClient, list_unfit_peers: Callable[[], Collection[int]] = tuple
    ) -> None:
        """A byte worker needs `list_unfit_peers`, because its `peers` have no statuses."""
        self._peers = peers
        self._list_unfit_peers = list_unfit_peers
        self._batch_slots = asyncio.Semaphore(CONCURRENT_BATCH_COUNT)
        self._decode_slots = asyncio.Semaphore(CONCURRENT_DECODE_COUNT)
        self._delegation_indices = count(peers.node_index)
        self._delegation_counts = Counter[int]()
        """The pending batches, by node index."""

    @property
    def node_index(self) -> int:
        return self._peers.node_index

    async def fetch_reachable_fragments(
        self, reads: list[FragmentRead], is_urgent: bool = True, may_delegate: bool = True
    ) -> None:
        """Fetch until each read is complete, or has too few sources left.

        An urgent read suspends a slow node, which also keeps new uploads away from it. The reads of
        one stripe share their fragments, so k of them decode all of its missing ones.
        """
        first_reads: dict[tuple[AttemptKey, Extent], FragmentRead] = {}
        for read in reads:
            first = first_reads.setdefault(read.stripe_key, read)
            read.fragments, read.failed_nodes = first.fragments, first.failed_nodes
        remaining_delegation_count = MAX_DELEGATION_COUNT * may_delegate
        while True:
            pending = [(read, self._select_sources(read)) for read in reads if not read.is_complete]
            decoded_counts = Counter(read.stripe_key for read, nodes in pending if len(nodes) > 1)
            reads_by_node = defaultdict[int, dict[object, FragmentRead]](dict)
            copies_by_node = defaultdict[int, list[tuple[FragmentRead, Extent]]](list)
            delegated = []
            for read, nodes in pending:
                if copy := self._take_standby_copy(read, nodes):
                    copies_by_node[copy[0]].append((read, copy[1]))
                    continue
                saves_bytes = len(nodes) > 1 and len(nodes) > 2 * decoded_counts[read.stripe_key]
                if remaining_delegation_count and saves_bytes:
                    delegated.append(read)
                    continue
                for node_index in nodes:
                    reads_by_node[node_index][read.stripe_key] = read
            calls = [
                self._fetch_fragments(node_index, list(node_reads.values()), is_urgent)
                for node_index, node_reads in reads_by_node.items()
            ]
            calls += (self._fetch_copies(*item, is_urgent) for item in copies_by_node.items())
            if delegated:
                remaining_delegation_count -= 1
                calls.append(self._delegate_reads(delegated, is_urgent))
            if not calls:
                return
            await asyncio.gather(*calls)

    async def handle_decode(
        self, request: tuple[list[DecodeRequest], bool], _: memoryview
    ) -> tuple[list[bool], Payload]:
        entries, is_urgent = request
        reads = []
        for entry in entries:
            code = get_stripe_code(entry.data_fragment_count, len(entry.nodes))
            read = FragmentRead(entry.name, Stripe(entry.nodes, entry.extent, code), entry.position)
            read.failed_nodes, read.avoided_node = entry.failed_nodes, read.holder
            reads.append(read)
        async with self._decode_slots:
            await self.fetch_reachable_fragments(reads, is_urgent, may_delegate=False)
            complete = [read for read in reads if read.is_complete]
            fragments = await run_on_cpu(lambda: [read.get_fragment() for read in complete])
        return [read.is_complete for read in reads], fragments

    async def read_remote_slices(
        self, reads: list[SliceRead], is_urgent: bool = True, preferred_nodes: Collection[int] = ()
    ) -> None:
        """Raises UnavailableError."""

        def decrypt_slices() -> None:
            for read, fetch in zip(reads, fetches, strict=True):
                read.decrypt_slice(fetch.get_ciphertext())

        fetches = [
            FragmentRead(
                read.upload.name,
                *read.upload.layout.locate_slice(read.slice_index),
                avoided_node=read.avoided_node,
                preferred_nodes=preferred_nodes,
                standby_copy=read.upload.layout.locate_standby_copy(read.slice_index),
            )
            for read in reads
        ]
        async with self._batch_slots:
            await self.fetch_reachable_fragments(fetches, is_urgent)
            if numbers := [fetch.name.round_number for fetch in fetches if not fetch.is_complete]:
                raise UnavailableError(
                    f"too few fragments of an upload of round {numbers[0]} are reachable"
                )
            await run_on_cpu(decrypt_slices)

    def _select_sources(self, read: FragmentRead) -> list[int]:
        peers = self._peers

        def is_avoided(node: int) -> bool:
            return node == read.avoided_node or self._is_suspended(node)

        candidates = [
            node
            for node in read.stripe.nodes
            if node in peers.list_reachable_nodes()
            and node not in read.fragments
            and node not in read.failed_nodes
        ]
        missing_count = read.stripe.code.data_fragment_count - len(read.fragments)
        has_alternative = len(candidates) >= missing_count + 1
        is_holder_avoided = is_avoided(read.holder) and read.holder not in read.preferred_nodes
        if read.holder in candidates and not (is_holder_avoided and has_alternative):
            return [read.holder]
        if len(candidates) < missing_count:
            return []
        # The hash spreads the reads of different uploads over all nodes.
        candidates.sort(
            key=lambda node: (is_avoided(node), node != peers.node_index, hash((read.name, node)))
        )
        return candidates[:missing_count]

    def _take_standby_copy(
        self, read: FragmentRead, source_nodes: list[int]
    ) -> tuple[int, Extent] | None:
        """Return the copy once, if `source_nodes` are not just a holder that is not suspended."""
        if source_nodes == [read.holder] and not self._is_suspended(read.holder):
            return None
        copy, read.standby_copy = read.standby_copy, None
        is_reachable = copy and copy[0] in self._peers.list_reachable_nodes()
        return copy if copy and is_reachable and not self._is_suspended(copy[0]) else None

    def _is_suspended(self, node_index: int) -> bool:
        return self._peers.is_suspended(node_index) or node_index in self._list_unfit_peers()

    async def _fetch_copies(
        self, node_index: int, copies: list[tuple[FragmentRead, Extent]], is_urgent: bool
    ) -> None:
        request = [(read.name, extent) for read, extent in copies]
        timeout_seconds = SLOW_READ_SECONDS if is_urgent else None
        results = await self._request_fragments(
            node_index, READ_FRAGMENTS, request, [read for read, _ in copies], timeout_seconds
        )
        _store_holder_fragments(results)

    async def _fetch_fragments(
        self, node_index: int, reads: list[FragmentRead], is_urgent: bool
    ) -> None:
        request = [read.stripe_key for read in reads]
        timeout_seconds = SLOW_READ_SECONDS if is_urgent else None
        results = await self._request_fragments(
            node_index, READ_FRAGMENTS, request, reads, timeout_seconds
        )
        for read, fragment in results:
            if fragment is None:
                read.failed_nodes.add(node_index)
            else:
                read.fragments[node_index] = fragment

    async def _delegate_reads(self, reads: list[FragmentRead], is_urgent: bool) -> None:
        """Ask the node with the fewest pending batches, so that a slow one gets few."""
        peers = self._peers
        excluded = {peers.node_index, *(read.avoided_node for read in reads)}
        nodes = sorted(filterfalse(self._is_suspended, peers.list_reachable_nodes() - excluded))
        if not nodes:
            return
        entries = [
            DecodeRequest(
                read.name,
                read.stripe.nodes,
                read.stripe.extent,
                read.stripe.code.data_fragment_count,
                read.position,
                read.failed_nodes,
            )
            for read in reads
        ]
        start = next(self._delegation_indices) % len(nodes)
        node_index = min(nodes[start:] + nodes[:start], key=self._delegation_counts.__getitem__)
        timeout_seconds = SLOW_DECODE_SECONDS if is_urgent else None
        self._delegation_counts[node_index] += 1
        try:
            results = await self._request_fragments(
                node_index, DECODE_FRAGMENTS, (entries, is_urgent), reads, timeout_seconds
            )
        finally:
            self._delegation_counts[node_index] -= 1
        _store_holder_fragments(results)

    async def _request_fragments(
        self,
        node_index: int,
        method: Method[Request, list[bool]],
        request: Request,
        reads: list[FragmentRead],
        timeout_seconds: float | None,
    ) -> list[tuple[FragmentRead, memoryview | None]]:
        """Return no result if the node exceeds `timeout_seconds`, which suspends it."""
        try:
            is_suspended = self._peers.is_suspended(node_index)
            async with asyncio.timeout(None if is_suspended else timeout_seconds):
                found, payload = await self._peers.exchange(node_index, method, request)
        except TimeoutError:
            self._peers.suspend_node(node_index)
            return []
        except ApiError:
            found, payload = [False] * len(reads), memoryview(b"")
        results = []
        for read, is_found in zip(reads, found, strict=True):
            size = read.stripe.extent.size * is_found
            results.append((read, payload[:size] if is_found else None))
            payload = payload[size:]
        return results


def _store_holder_fragments(results: list[tuple[FragmentRead, memoryview | None]]) -> None:
    for read, fragment in results:
        if fragment is not None:
            read.fragments[read.holder] = fragment
