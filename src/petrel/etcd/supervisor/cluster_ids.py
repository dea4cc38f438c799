"""Giving a stopped member another etcd cluster ID.

etcd refuses every message from a member with another cluster ID. Each recovery draws a new one, so
a member that took no part in it, or in a recovery of its own, reaches no member that did.

The ID is in the second record of each log segment, and the CRC of every later record depends on it.
A new ID is therefore one with the same length and CRC, and only its own bytes are overwritten.
"""

import os
import random
from itertools import islice
from pathlib import Path

import google_crc32c

from petrel.etcd.supervisor import wal

CRC_BYTES = 4
MAX_MASK_BYTES = 8


def draw_cluster_id(cluster_id: int, seed: str) -> int:
    """Return one of the 2**24 IDs that can overwrite `cluster_id`; of fewer, if it is short."""
    generator, length = random.Random(seed), len(wal.encode_varint(cluster_id))
    prefix_length = max(0, min(length, MAX_MASK_BYTES) - CRC_BYTES)
    while True:
        # An XOR with any bytes that are followed by their own linear CRC leaves a CRC unchanged.
        prefix = bytes(generator.getrandbits(7) for _ in range(prefix_length))
        crc = google_crc32c.value(prefix) ^ google_crc32c.value(bytes(prefix_length))
        mask = prefix + crc.to_bytes(CRC_BYTES, "little")
        # A varint has seven bits of its value in each byte.
        new_id = cluster_id ^ sum(byte << 7 * index for index, byte in enumerate(mask))
        if max(mask) < 0x80 and len(wal.encode_varint(new_id)) == length:
            return new_id


def write_cluster_id(wal_directory: Path, cluster_id: int) -> None:
    """Overwrite the ID in every segment. Idempotent. Raises CorruptLogError."""
    for path in wal.list_segments(wal_directory):
        for record_type, data, end_offset, _ in islice(wal.read_records(path), 2):
            if record_type != wal.RecordType.METADATA:
                continue
            new_data = wal.encode_message((wal.decode_message(data)[0][1], cluster_id))
            if new_data == data:
                continue
            has_same_crc = google_crc32c.value(new_data) == google_crc32c.value(data)
            if len(new_data) != len(data) or not has_same_crc:
                raise wal.CorruptLogError(f"{path} is of another etcd cluster than {cluster_id:x}")
            with path.open("r+b") as file:
                file.seek(file.read(end_offset).rindex(data))
                file.write(new_data)
                file.flush()
                os.fsync(file.fileno())
