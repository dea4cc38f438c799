"""Reading a node's files, to search them for what they must not contain."""

from functools import partial

ZERO_BLOCK = bytes(2**20)


def read_written_bytes(path):
    """Return the file's content without the 64 MB of zeros that etcd preallocates."""
    with path.open("rb") as file:
        blocks = iter(partial(file.read, len(ZERO_BLOCK)), b"")
        return b"".join(block for block in blocks if block != ZERO_BLOCK).rstrip(b"\0")
