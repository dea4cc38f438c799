"""Reading fragments from other nodes: from their holder, or else by decoding k others."""

import asyncio
from collections import defaultdict
from dataclasses import dataclass, field

from petrel.protocol.errors import ApiError, UnavailableError
from petrel.rpc.peers import Peers
from petrel.server import methods
from petrel.server.concurrency import run_on_cpu
from petrel.server.round_plans import StoredUpload
from petrel.storage.fragment_store import AttemptKey
from petrel.storage.layout import Stripe
from petrel.storage.stripe_code import Buffer

READ_BATCH_FRAGMENT_COUNT = 16
CONCURRENT_BATCH_COUNT = 6
# After this time a node is suspended, and is only asked if the others do not suffice.
SLOW_READ_SECONDS = 3.0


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

    @property
    def holder(self) -> int:
        return self.stripe.nodes[self.position]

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
        self.upload.cipher.decrypt_slice(self.slice_index, ciphertext, self.plaintext)


class FragmentReader:
    def __init__(self, peers: Peers) -> None:
        self._peers = peers
        self._batch_slots = asyncio.Semaphore(CONCURRENT_BATCH_COUNT)

    @property
    def node_index(self) -> int:
        return self._peers.node_index

    async def complete_reads(self, reads: list[FragmentRead], is_urgent: bool = True) -> None:
        """Fetch until `get_fragment` works for each read; raise UnavailableError.

        An urgent read suspends a slow node, which also keeps new uploads away from it.
        """
        while incomplete := [read for read in reads if not read.is_complete]:
            reads_by_node = defaultdict(list)
            for read in incomplete:
                for node_index in self._select_sources(read):
                    reads_by_node[node_index].append(read)
            await asyncio.gather(
                *(self._fetch_fragments(*entry, is_urgent) for entry in reads_by_node.items())
            )

    async def read_remote_slices(self, reads: list[SliceRead], is_urgent: bool = True) -> None:
        """Raises UnavailableError."""

        def decrypt_slices() -> None:
            for read, fetch in zip(reads, fetches, strict=True):
                read.decrypt_slice(fetch.get_ciphertext())

        fetches = [
            FragmentRead(
                read.upload.name,
                *read.upload.layout.locate_slice(read.slice_index),
                avoided_node=read.avoided_node,
            )
            for read in reads
        ]
        async with self._batch_slots:
            await self.complete_reads(fetches, is_urgent)
            await run_on_cpu(decrypt_slices)

    def _select_sources(self, read: FragmentRead) -> list[int]:
        peers = self._peers

        def is_avoided(node: int) -> bool:
            return node == read.avoided_node or peers.is_suspended(node)

        candidates = [
            node
            for node in read.stripe.nodes
            if node in peers.statuses
            and node not in read.fragments
            and node not in read.failed_nodes
        ]
        missing_count = read.stripe.code.data_fragment_count - len(read.fragments)
        has_alternative = len(candidates) >= missing_count + 1
        if read.holder in candidates and not (is_avoided(read.holder) and has_alternative):
            return [read.holder]
        if len(candidates) < missing_count:
            raise UnavailableError(
                f"too few fragments of an upload of round {read.name.round_number} are reachable"
            )
        # The hash spreads the reads of different uploads over all nodes.
        candidates.sort(
            key=lambda node: (is_avoided(node), node != peers.node_index, hash((read.name, node)))
        )
        return candidates[:missing_count]

    async def _fetch_fragments(
        self, node_index: int, reads: list[FragmentRead], is_urgent: bool
    ) -> None:
        request = [(read.name, read.stripe.extent) for read in reads]
        may_suspend = is_urgent and not self._peers.is_suspended(node_index)
        try:
            async with asyncio.timeout(SLOW_READ_SECONDS if may_suspend else None):
                found, payload = await self._peers.exchange(
                    node_index, methods.READ_FRAGMENTS, request
                )
        except TimeoutError:
            self._peers.suspend_node(node_index)
            return
        except ApiError:
            found, payload = [False] * len(reads), memoryview(b"")
        for read, is_found in zip(reads, found, strict=True):
            if is_found:
                size = read.stripe.extent.size
                read.fragments[node_index], payload = payload[:size], payload[size:]
            else:
                read.failed_nodes.add(node_index)
