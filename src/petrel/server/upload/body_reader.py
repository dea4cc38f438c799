"""Parsing an upload's body, as it arrives, into the slices of one shard after another."""

from collections import deque

import numpy as np

from petrel.aggregation.vote_conversion import convert_to_codes
from petrel.placement.geometry import Geometry
from petrel.protocol import votes
from petrel.protocol._vote_rows import fill_rows
from petrel.protocol.codes import decode_codes
from petrel.protocol.errors import ApiError, ErrorCode
from petrel.protocol.upload_body import (
    MAX_HEADER_BYTES,
    BodyHeader,
    create_upgrade_error,
    parse_header,
)
from petrel.protocol.vote_formats import EIGHT_BIT_FORMAT, SliceSplitter
from petrel.protocol.votes import (
    Probabilities,
    Rows,
    get_block_image_count,
)

# Each buffered chunk costs about 350 bytes besides its data, and a sender chooses their size.
MAX_JOINED_CHUNK_BYTES = 4096
MAX_STEP_BLOCK_COUNT = 8


class BodyReader:
    """Methods raise ApiError for an invalid body. `length` is None until the size is known."""

    def __init__(
        self, geometry: Geometry, media_type: str, length: int | None, rounding_phase: int = 0
    ) -> None:
        self.next_shard_index = 0
        self._geometry = geometry
        self._media_type = media_type
        self._length = length
        self.rounding_phase = rounding_phase
        self._header: BodyHeader | None = None
        self._chunks: deque[memoryview] = deque()
        self._unread_size = 0
        self._received_size = 0
        self._block_image_count = get_block_image_count(
            geometry.image_count, geometry.finding_count
        )
        self._next_image_index = 0
        self._splitter = SliceSplitter(
            geometry.vote_format, geometry.image_count, geometry.shard_image_count
        )

    @property
    def shard_count(self) -> int:
        return self._geometry.shard_count

    @property
    def buffered_size(self) -> int:
        return self._unread_size + sum(rows.nbytes for rows in self._splitter.slices)

    def add_chunk(self, chunk: bytes) -> None:
        if self._chunks and len(self._chunks[-1]) + len(chunk) <= MAX_JOINED_CHUNK_BYTES:
            self._chunks[-1] = memoryview(bytes(self._chunks[-1]) + chunk)
        else:
            self._chunks.append(memoryview(chunk))
        self._unread_size += len(chunk)
        self._received_size += len(chunk)
        if self._header is not None or self._received_size >= MAX_HEADER_BYTES:
            self._check_size()

    def finish_body(self) -> None:
        self._length = self._received_size
        self._check_size()

    def has_shards(self, shard_count: int) -> bool:
        """Return whether the next `shard_count` shards, or all that remain, are buffered."""
        if self._header is None or self.next_shard_index == self._geometry.shard_count:
            return False
        stop = self._geometry.get_image_range(self.next_shard_index + shard_count - 1).stop
        block_stop = min(stop + -stop % self._block_image_count, self._geometry.image_count)
        return self._received_size >= self._header.get_offset(block_stop)

    def read_shard(self) -> Rows:
        """Return the next shard's slice [finding, byte]; requires `has_shards(1)`."""
        while not self._splitter.slices:
            self._read_blocks()
        self.next_shard_index += 1
        return self._splitter.slices.popleft()

    @property
    def can_restore(self) -> bool:
        """Whether the header has arrived, and the slices keep every byte that follows it."""
        has_votes = self._header is not None and self._header.has_votes
        return has_votes and self._geometry.vote_format != EIGHT_BIT_FORMAT

    @property
    def sparse_row_indices(self) -> list[int] | None:
        """The findings of a body of votes that omits others, once its header has arrived."""
        indices = self._header.finding_indices if self._header and self.can_restore else []
        return indices if 0 < len(indices) < self._geometry.finding_count else None

    def restore_shard(self, shard_index: int, stored_slice: memoryview) -> tuple[int, bytes]:
        """Invert `read_shard`: return the shard's offset in the body, and its bytes there."""
        assert self._header is not None
        images = self._geometry.get_image_range(shard_index)
        return self._header.get_offset(images.start), self._header.restore_votes(
            stored_slice, images
        )

    @property
    def shape(self) -> tuple[int, int]:
        return self._geometry.image_count, self._geometry.finding_count

    @property
    def has_block(self) -> bool:
        images = self._get_next_block()
        if self._header is None or not images:
            return False
        return self._received_size >= self._header.get_offset(images.stop)

    def read_probabilities(self) -> Probabilities:
        """Return the next block [finding, image], instead of shards; requires `has_block`."""
        header, data, images = self._take_block()
        if header.has_votes:
            rows = _decode_votes(header, data, images)
            return decode_codes(convert_to_codes(rows, len(images)))
        values = header.decode_values(data, images)
        if values.dtype == np.uint8:
            return decode_codes(values.view(np.uint8))
        return values.view(np.float16)

    def _read_blocks(self) -> None:
        """Read the next block, and the buffered ones of the same size that follow it."""
        header, data, images = self._take_block()
        vote_format, image_count = self._geometry.vote_format, len(images)
        if header.has_votes:
            rows = _decode_votes(header, data, images)
            encoded = [
                rows if vote_format != EIGHT_BIT_FORMAT else convert_to_codes(rows, image_count)
            ]
        else:
            blocks = [header.decode_values(data, images)]
            while (
                len(blocks) < MAX_STEP_BLOCK_COUNT
                and len(self._get_next_block()) == image_count
                and self.has_block
            ):
                _, data, images = self._take_block()
                blocks.append(header.decode_values(data, images))
            encoded = vote_format.encode_blocks(blocks, self.rounding_phase)
        for rows in encoded:
            self._splitter.add_block(rows, image_count)

    def _get_next_block(self) -> range:
        return range(self._next_image_index, self._geometry.image_count)[: self._block_image_count]

    def _take_block(self) -> tuple[BodyHeader, bytes | memoryview, range]:
        assert self._header is not None
        header, images = self._header, self._get_next_block()
        self._next_image_index = images.stop
        size = header.get_offset(images.stop) - header.get_offset(images.start)
        return header, self._take_bytes(size), images

    def _check_size(self) -> None:
        if self._header is None:
            prefix = b"".join(self._chunks)[:MAX_HEADER_BYTES]
            self._header = parse_header(prefix, self._media_type, self.shape)
            self._take_bytes(self._header.size)
        expected = self._header.get_offset(self._geometry.image_count)
        if max(self._length or 0, self._received_size) > expected:
            raise ApiError(
                ErrorCode.BODY_TOO_LARGE,
                f"the body is longer than the {expected} bytes that its header describes",
            )
        if self._length is not None and self._length < expected:
            raise ApiError(
                ErrorCode.TRUNCATED_BODY,
                f"the body is truncated: it has {self._length} of {expected} bytes",
            )

    def _take_bytes(self, size: int) -> bytes | memoryview:
        parts = []
        self._unread_size -= size
        while size:
            chunk = self._chunks.popleft()
            if len(chunk) > size:
                self._chunks.appendleft(chunk[size:])
            parts.append(chunk[:size])
            size -= len(parts[-1])
        return parts[0] if len(parts) == 1 else b"".join(parts)


def _decode_votes(header: BodyHeader, data: bytes | memoryview, images: range) -> Rows:
    """Return one block's rows [finding, byte]; raise ApiError for an invalid range."""
    rows = np.empty((header.shape[1], votes.get_row_size(len(images))), np.uint8)
    if len(header.finding_indices) < len(rows):
        # The vote digest must not depend on whether the sender omitted its abstained rows.
        rows[:] = votes.build_abstained_row(len(images))
    fill_rows(data, np.array(header.finding_indices, np.int64), rows, rows.shape[1])
    if votes.select_version_1(ranges := votes.get_ranges(rows)).any():
        raise create_upgrade_error("the body has vote version 1, which understates rare findings")
    _, stops = votes.decode_ranges(ranges)
    if (is_invalid := stops > votes.MAX_POSITION).any():
        raise ApiError(
            ErrorCode.INVALID_VALUE,
            f"the range of column {is_invalid.argmax()} in the block from row {images.start} "
            f"is invalid; expected start <= stop <= {votes.MAX_POSITION}",
        )
    return rows
