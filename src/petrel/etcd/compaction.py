"""Discarding etcd's history, which bounds its size. etcd reuses the freed pages.

Older etcd releases drop the deletions of exactly the compacted revision from a lagging watch, and
a mirror would then keep a deleted record. So compaction happens only at a revision without
deletions, normally a write of MARKER_KEY.
"""

from collections.abc import Iterator
from contextlib import contextmanager

from petrel.etcd.client import EtcdClient, encode_key
from petrel.etcd.errors import EtcdError, EtcdFailure

MARKER_KEY = encode_key("/compaction/marker")
# A mirror that lags by more than this may have to load all keys again.
RETAINED_REVISION_COUNT = 1000
FULL_COMPACTION_TIMEOUT_SECONDS = 120.0


async def compact_history(client: EtcdClient) -> None:
    """Compact up to the marker and move it, once it is old enough. Raises EtcdError.

    Any number of nodes may call this at once.
    """
    response = await client.call("kv/range", {"key": MARKER_KEY, "serializable": True})
    for marker in response.get("kvs", []):
        revision = int(marker["mod_revision"])
        if int(response["header"]["revision"]) < revision + RETAINED_REVISION_COUNT:
            return
        with _suppress_compacted():
            await client.call("kv/compaction", {"revision": revision})
    await client.call("kv/put", {"key": MARKER_KEY})


async def compact_all_history(client: EtcdClient) -> None:
    """Compact up to the newest revision without deletions. It writes no key. Raises EtcdError."""

    async def read_keys(revision: int) -> set[str]:
        return {entry.key for entry in await client.read_prefix("/", revision)}

    revision = await client.get_revision()
    with _suppress_compacted():
        while await read_keys(revision - 1) - await read_keys(revision):
            revision -= 1
        request = {"revision": revision, "physical": True}
        await client.call("kv/compaction", request, FULL_COMPACTION_TIMEOUT_SECONDS)


@contextmanager
def _suppress_compacted() -> Iterator[None]:
    """Another node may have compacted further."""
    try:
        yield
    except EtcdError as error:
        if error.failure is not EtcdFailure.COMPACTED:
            raise
