"""Discarding etcd's history, which bounds its size. etcd reuses the freed pages.

Older etcd releases drop the deletions of exactly the compacted revision from a lagging watch, and
a mirror would then keep a deleted record. So compaction happens only at a write of MARKER_KEY.
"""

from petrel.metadata.etcd_client import EtcdClient, EtcdError, encode_key

MARKER_KEY = encode_key("/compaction/marker")
# A mirror that lags by more than this may have to load all keys again.
RETAINED_REVISION_COUNT = 1000


async def compact_history(client: EtcdClient) -> None:
    """Compact up to the marker and move it, once it is old enough. Raises EtcdError.

    Any number of nodes may call this at once.
    """
    response = await client.call("kv/range", {"key": MARKER_KEY})
    for marker in response.get("kvs", []):
        revision = int(marker["mod_revision"])
        if int(response["header"]["revision"]) < revision + RETAINED_REVISION_COUNT:
            return
        try:
            await client.call("kv/compaction", {"revision": revision})
        except EtcdError as error:
            if "has been compacted" not in error.detail:
                raise
    await client.call("kv/put", {"key": MARKER_KEY})
