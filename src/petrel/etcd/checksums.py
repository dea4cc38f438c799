"""A checksum of each record's key and value, because etcd's database file has none.

It follows the value as 32 tabs and line feeds, one per bit, so the value is still JSON.
"""

import zlib

BIT_COUNT = 32
_BITS_TO_WHITESPACE = bytes.maketrans(b"01", b"\t\n")


def append_checksum(key: str, value: bytes) -> bytes:
    checksum = zlib.crc32(value, zlib.crc32(key.encode()))
    return value + f"{checksum:0{BIT_COUNT}b}".encode().translate(_BITS_TO_WHITESPACE)


def has_checksum(stored: bytes) -> bool:
    """Records of format 1, and those of the supervisor, have none."""
    return b"\t" in stored[-BIT_COUNT:] or b"\n" in stored[-BIT_COUNT:]


def is_damaged(key: str, stored: bytes) -> bool:
    return has_checksum(stored) and append_checksum(key, stored[:-BIT_COUNT]) != stored
