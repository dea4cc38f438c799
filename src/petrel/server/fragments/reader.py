"""Reading fragments: from this node's disk, else from their holder, else by decoding k others."""

import asyncio
from collections import defaultdict
from dataclasses import dataclass, field

import numpy as np
from cryptography.exceptions import InvalidTag
from numpy.typing import NDArray

from petrel.protocol.errors import ApiError, UnavailableError
from petrel.server.concurrency import CPU_THREAD_COUNT, run_on_cpu, run_on_disk
from petrel.server.fragments.service import FragmentService
from petrel.server.peer import methods
from petrel.server.peer.peers import Peers
from petrel.server.round_plans import StoredUpload
from petrel.storage.fragment_store import FileName
from petrel.storage.layout import Stripe
from petrel.storage.slice_cache import SliceCache
from petrel.storage.stripe_code import Buffer

BATCH_SIZE = 16
CONCURRENT_BATCH_COUNT = 4
# After this time a node is suspended, and is only asked if the others do not suffice.
SLOW_READ_SECONDS = 3.0


@dataclass
class FragmentRead:
    """The search for the fragment at `position` of one stripe."""

    name: FileName
    stripe: Stripe
    position: int
    fragments: dict[int, Buffer] = field(default_factory=dict)
    failed_nodes: set[int] = field(default_factory=set)

    @property
    def holder(self) -> int:
        return self.stripe.nodes[self.position]

    @property
    def is_complete(self) -> bool:
        return self.holder in self.fragments or len(self.fragments) >= self.stripe.code.data_count

    def get_fragment(self) -> Buffer:
        if self.holder in self.fragments:
            return self.fragments[self.holder]
        return self.stripe.code.reconstruct(list(self.fragments.values()), self.position)

    def get_ciphertext(self) -> memoryview:
        return memoryview(self.get_fragment())[self.stripe.code.header_size :]


class FragmentReader:
    def __init__(self, peers: Peers, service: FragmentService) -> None:
        self.caches: dict[int, SliceCache] = {}
        """By round number. `SlicePrefetcher` fills and releases them."""
        self._peers = peers
        self._service = service
        self._batch_slots = asyncio.Semaphore(CONCURRENT_BATCH_COUNT)
        # Each slice releases the GIL five times, so concurrent readers mostly wait for each other.
        self._local_read_slots = asyncio.Semaphore(max(1, CPU_THREAD_COUNT // 4))

    async def read_slices(
        self, uploads: list[StoredUpload], slice_index: int, rows: NDArray[np.uint8]
    ) -> None:
        """Decrypt one slice of every upload into `rows` [upload, byte], or raise ApiError."""
        async with self._local_read_slots:
            remote = await run_on_disk(self._read_local_slices, uploads, slice_index, rows)
        batches = [
            remote[start : start + BATCH_SIZE] for start in range(0, len(remote), BATCH_SIZE)
        ]
        # Every batch must have stopped writing to `rows` before an error lets the caller reuse it.
        outcomes = await asyncio.gather(
            *(self._read_remote_slices(uploads, batch, slice_index, rows) for batch in batches),
            return_exceptions=True,
        )
        for outcome in outcomes:
            if outcome is not None:
                raise outcome

    async def read_samples(self, uploads: list[StoredUpload]) -> NDArray[np.uint8]:
        """Return the sampled votes [upload, finding, image] of one round, or raise ApiError."""
        geometry = uploads[0].layout.geometry
        rows = np.empty((len(uploads), geometry.sample_size), np.uint8)
        await self.read_slices(uploads, geometry.sample_slice_index, rows)
        return rows.reshape(len(rows), geometry.finding_count, -1)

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

    def _read_local_slices(
        self, uploads: list[StoredUpload], slice_index: int, rows: NDArray[np.uint8]
    ) -> list[int]:
        """Return the indices of the uploads whose slice is not on this node."""
        stripes = {}
        for index, upload in enumerate(uploads):
            stripe, position = upload.layout.locate_slice(slice_index)
            if stripe.has_fragment(self._peers.node_index, position):
                stripes[index] = stripe
        fragments = self._service.store.read_fragments(
            [(uploads[index].name, stripe.extent) for index, stripe in stripes.items()]
        )
        remote_indices = []
        for index, upload in enumerate(uploads):
            if index in stripes and (fragment := next(fragments)) is not None:
                ciphertext = fragment[stripes[index].code.header_size :]
                upload.cipher.decrypt_slice(slice_index, ciphertext, rows[index].data)
            elif not self._read_cached_slice(upload, slice_index, rows[index].data):
                remote_indices.append(index)
        return remote_indices

    def _read_cached_slice(self, upload: StoredUpload, slice_index: int, row: memoryview) -> bool:
        """Return whether `row` now has the slice."""
        cache = self.caches.get(upload.name.round_number)
        ciphertext = cache.read_slice((upload.name.attempt_id, slice_index)) if cache else None
        if ciphertext is None:
            return False
        try:
            upload.cipher.decrypt_slice(slice_index, ciphertext, row)
        except InvalidTag:
            return False
        return True

    async def _read_remote_slices(
        self,
        uploads: list[StoredUpload],
        indices: list[int],
        slice_index: int,
        rows: NDArray[np.uint8],
    ) -> None:
        reads = {
            index: FragmentRead(
                uploads[index].name, *uploads[index].layout.locate_slice(slice_index)
            )
            for index in indices
        }

        def decrypt_slices() -> None:
            for index, read in reads.items():
                ciphertext = read.get_ciphertext()
                uploads[index].cipher.decrypt_slice(slice_index, ciphertext, rows[index].data)

        async with self._batch_slots:
            await self.complete_reads(list(reads.values()))
            await run_on_cpu(decrypt_slices)

    def _select_sources(self, read: FragmentRead) -> list[int]:
        peers = self._peers
        candidates = [
            node
            for node in read.stripe.nodes
            if node in peers.statuses
            and node not in read.fragments
            and node not in read.failed_nodes
        ]
        missing_count = read.stripe.code.data_count - len(read.fragments)
        has_alternative = len(candidates) >= missing_count + 1
        if read.holder in candidates and not (peers.is_suspended(read.holder) and has_alternative):
            return [read.holder]
        if len(candidates) < missing_count:
            raise UnavailableError(
                f"too few fragments of an upload of round {read.name.round_number} are reachable"
            )
        # The hash spreads the reads of different uploads over all nodes.
        candidates.sort(
            key=lambda node: (
                peers.is_suspended(node),
                node != peers.node_index,
                hash((read.name, node)),
            )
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
