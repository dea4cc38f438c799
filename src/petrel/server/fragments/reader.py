"""Reading slices: from the cache or the disk, else from their holder, else by decoding k others."""

import asyncio
from collections import defaultdict
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from petrel.protocol.errors import ApiError, UnavailableError
from petrel.rpc.peers import Peers
from petrel.server import methods
from petrel.server.concurrency import run_on_cpu, run_on_disk
from petrel.server.fragments.local import LocalFragments
from petrel.server.fragments.slice_cache import SliceCache
from petrel.server.resources import ResourceBudget
from petrel.server.round_plans import StoredUpload
from petrel.storage.fragment_store import AttemptKey
from petrel.storage.layout import Stripe
from petrel.storage.stripe_code import Buffer

READ_BATCH_FRAGMENT_COUNT = 16
CONCURRENT_BATCH_COUNT = 6
# After this time a node is suspended, and is only asked if the others do not suffice.
SLOW_READ_SECONDS = 3.0


class SliceKey(NamedTuple):
    upload: StoredUpload
    slice_index: int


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
    def __init__(
        self, peers: Peers, local: LocalFragments, cache: SliceCache, budget: ResourceBudget
    ) -> None:
        self.budget = budget
        self._peers = peers
        self._local = local
        self._cache = cache
        self._batch_slots = asyncio.Semaphore(CONCURRENT_BATCH_COUNT)
        # Each slice releases the GIL five times, so concurrent readers mostly wait for each other.
        self._local_read_slots = asyncio.Semaphore(max(1, budget.core_count // 4))

    @property
    def node_index(self) -> int:
        return self._peers.node_index

    def get_cached_fraction(self, uploads: list[StoredUpload], slice_index: int) -> float:
        """Return the fraction of a round's `uploads` whose slice is in memory."""
        return len(self._cache.get_slices(uploads[0].name.round_number, slice_index)) / len(uploads)

    async def cache_slices(self, keys: list[SliceKey], is_urgent: bool) -> bool:
        """Add as many slices to memory as fit, and return whether all did. Raises ApiError."""
        reads, free_bytes = [], self._cache.free_bytes
        for upload, slice_index in keys:
            size = upload.layout.geometry.get_slice_size(slice_index)
            if (free_bytes := free_bytes - size) >= 0:
                reads.append(SliceRead(upload, slice_index, np.empty(size, np.uint8).data))
        await self._read_uncached_slices(reads, is_urgent)
        for read in reads:
            self._cache.add_slice(read.upload.name, read.slice_index, read.plaintext)
        return free_bytes >= 0

    async def read_tile(
        self, uploads: list[StoredUpload], slice_index: int, is_urgent: bool = True
    ) -> NDArray[np.uint8]:
        """Return one slice of every upload, as [upload, finding, byte], or raise ApiError.

        An urgent read of another node's shard avoids that node, which has failed to combine it.
        """
        layout, reads = uploads[0].layout, []
        tile = np.empty((len(uploads), layout.geometry.get_slice_size(slice_index)), np.uint8)
        cached = self._cache.get_slices(uploads[0].name.round_number, slice_index)
        owner = layout.placement.get_owner(slice_index) if is_urgent else None

        def copy_cached_slices() -> None:
            for upload, row in zip(uploads, tile, strict=True):
                if (content := cached.get(upload.name.attempt_id)) is not None:
                    row.data[:] = content
                else:
                    reads.append(SliceRead(upload, slice_index, row.data, owner))

        await run_on_cpu(copy_cached_slices)
        await self._read_uncached_slices(reads, is_urgent)
        return tile.reshape(len(tile), layout.geometry.finding_count, -1)

    async def _read_uncached_slices(self, reads: list[SliceRead], is_urgent: bool = True) -> None:
        if reads:
            async with self._local_read_slots:
                reads = await run_on_disk(self.read_local_slices, reads)
        starts = range(0, len(reads), READ_BATCH_FRAGMENT_COUNT)
        batches = [reads[start : start + READ_BATCH_FRAGMENT_COUNT] for start in starts]
        await asyncio.gather(*(self.read_remote_slices(batch, is_urgent) for batch in batches))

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

    def read_local_slices(self, reads: list[SliceRead]) -> list[SliceRead]:
        """Return the reads that this node's disk cannot serve. Blocks."""
        stripes = {}
        for read in reads:
            stripe, position = read.upload.layout.locate_slice(read.slice_index)
            if stripe.has_fragment(self.node_index, position):
                stripes[read] = stripe
        fragments = self._local.read_fragments(
            [(read.upload.name, stripe.extent) for read, stripe in stripes.items()]
        )
        missing = []
        for read in reads:
            if read in stripes and (fragment := next(fragments)) is not None:
                read.decrypt_slice(fragment[stripes[read].code.header_size :])
            else:
                missing.append(read)
        return missing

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
