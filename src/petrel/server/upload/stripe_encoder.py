"""Turning an upload's shards into batches of encrypted stripes. Methods must not overlap."""

from collections.abc import Sequence
from pathlib import Path
from tempfile import TemporaryFile
from typing import BinaryIO

import numpy as np
from xxhash import xxh3_64

from petrel.aggregation import create_vote_hasher
from petrel.protocol.errors import NotDurableError
from petrel.protocol.vote_formats import Indices
from petrel.protocol.votes import Rows
from petrel.server.upload.messages import StoragePlan
from petrel.storage.disk import translate_disk_errors
from petrel.storage.layout import Stripe
from petrel.storage.sparse_slices import join_rows
from petrel.storage.stripe_code import Buffer, Slices

# Of slices. A batch costs one request and one write per holder, whatever its size.
BATCH_BYTES = 2**21

EncodedStripe = tuple[Stripe, list[Buffer]]
"""A stripe and its fragments, by position."""


class StripeEncoder:
    """A batch is a few consecutive stripes. Its slices are in memory until `spill_batch`."""

    def __init__(
        self, plan: StoragePlan, temporary_directory: Path, row_indices: list[int] | None
    ) -> None:
        """With `row_indices`, all other rows must have only abstentions, and are not stored."""
        self.vote_hasher = create_vote_hasher(plan.round_secret)
        self.upload = upload = plan.upload.select_rows(len(row_indices) if row_indices else None)
        self._plan = plan
        self._geometry = upload.layout.geometry
        self._is_stored = np.full(self._geometry.finding_count, not row_indices)
        self._is_stored[row_indices or []] = True
        self._vote_counts = np.zeros(self._is_stored.sum(), np.int64)
        """By stored row."""
        self._temporary_directory = temporary_directory
        self._sample_parts: list[Rows] = []
        self._reference_parts: list[Rows] = []
        self._stripe_size = upload.layout.data_fragment_count * upload.layout.padded_slice_size
        stripe_count = max(1, round(BATCH_BYTES / self._stripe_size))
        self._batch_shard_count = stripe_count * upload.layout.data_fragment_count
        self._has_last_shard = False
        self._start_batch()

    def _start_batch(self) -> None:
        self._stripes: list[Stripe] = []
        self._buffers: list[Rows] = []
        """The padded ciphertexts of each stripe, unless they are in `_spill_file`."""
        self._spill_file: BinaryIO | None = None
        self._spill_hasher = xxh3_64()
        self._shard_count = 0

    @property
    def is_batch_complete(self) -> bool:
        return self._shard_count == self._batch_shard_count or self._has_last_shard

    @property
    def memory_bytes(self) -> int:
        return len(self._buffers) * self._stripe_size

    @property
    def is_spilled(self) -> bool:
        return self._spill_file is not None

    @property
    def encoded_batch_size(self) -> int:
        """The size of all fragments that `encode_batch` will return."""
        samples = self.upload.layout.stripes[-1:] if self._has_last_shard else []
        return sum(len(stripe.nodes) * stripe.extent.size for stripe in self._stripes + samples)

    def add_shard(self, shard_index: int, rows: Rows) -> None:
        """Take the shards in order, while the batch is not complete."""
        layout, geometry = self.upload.layout, self._geometry
        self.vote_hasher.update(rows.reshape(-1).data)
        if layout.stored_row_count is not None:
            rows = rows[self._is_stored]
        images = geometry.get_image_range(shard_index)
        geometry.vote_format.count_votes(rows, len(images), self._vote_counts)
        self._sample_parts += self._extract_votes(rows, images, self._plan.sample_indices)
        if (reference_indices := self._plan.reference_indices) is not None:
            self._reference_parts += self._extract_votes(rows, images, reference_indices)
        stripe, position = layout.locate_slice(shard_index)
        if position == 0:
            self._stripes.append(stripe)
        if position == 0 or not self._buffers:
            self._buffers.append(np.empty(self._stripe_size, np.uint8))
        self._has_last_shard = shard_index == geometry.shard_count - 1
        self._shard_count += 1
        start = position * layout.padded_slice_size
        stop = self._stripe_size if self._has_last_shard else start + layout.padded_slice_size
        padded = self._buffers[-1].data[start:stop]
        self.upload.cipher.encrypt_padded(shard_index, self._build_plaintext(rows), padded)
        if self._spill_file is not None:
            self._append_to_spill_file(padded)

    def list_vote_counts(self) -> list[int]:
        counts = iter(self._vote_counts.tolist())
        return [next(counts) if is_stored else 0 for is_stored in self._is_stored]

    def spill_batch(self) -> None:
        """Until the next batch, the other methods wait for the disk too."""
        filled_size = self._shard_count * self.upload.layout.padded_slice_size
        content = b"".join(buffer.data for buffer in self._buffers)
        self._append_to_spill_file(content if self._has_last_shard else content[:filled_size])

    def encode_batch(self) -> list[EncodedStripe]:
        """Return the complete batch, and start the next. The last one ends with the sample."""
        file = self._spill_file
        contents: Sequence[Slices] = self._buffers if file is None else self._read_spill_file(file)
        batch = [(s, s.code.encode(c)) for s, c in zip(self._stripes, contents, strict=True)]
        self._start_batch()
        return [*batch, self._encode_sample()] if self._has_last_shard else batch

    def _append_to_spill_file(self, content: bytes | memoryview) -> None:
        self._spill_hasher.update(content)
        with translate_disk_errors():
            if self._spill_file is None:
                self._spill_file = TemporaryFile(dir=self._temporary_directory)  # noqa: SIM115
            self._spill_file.write(content)
        self._buffers.clear()

    def _read_spill_file(self, file: BinaryIO) -> list[bytes]:
        """Raises ApiError. Every holder would store damaged slices with valid checksums."""
        with translate_disk_errors(), file:
            file.seek(0)
            contents = [file.read(self._stripe_size) for _ in self._stripes]
        hasher = xxh3_64()
        for content in contents:
            hasher.update(content)
        if hasher.digest() != self._spill_hasher.digest():
            raise NotDurableError("a node's disk damaged the upload before its replication")
        return contents

    def _build_plaintext(self, stored_rows: Rows) -> memoryview:
        if self.upload.layout.stored_row_count is None:
            return stored_rows.reshape(-1).data
        return join_rows(stored_rows, self._is_stored)

    def _encode_sample(self) -> EncodedStripe:
        slice_index = self._geometry.sample_slice_index
        stripe, _ = self.upload.layout.locate_slice(slice_index)
        vote_format = self._geometry.vote_format
        sample = vote_format.build_sample(self._sample_parts)
        if self._reference_parts:
            reference = vote_format.build_sample(self._reference_parts, like=sample)
            sample = np.concatenate([sample, reference], axis=-1)
        ciphertext = self.upload.cipher.encrypt_slice(slice_index, self._build_plaintext(sample))
        return stripe, stripe.code.encode(ciphertext)

    def _extract_votes(self, rows: Rows, images: range, indices: Indices) -> list[Rows]:
        """Return the shard's part of a sample of `indices`, if it has one."""
        start, stop = indices.searchsorted((images.start, images.stop))
        offsets = indices[start:stop] - images.start
        return [self._geometry.vote_format.extract_votes(rows, offsets)] if len(offsets) else []
