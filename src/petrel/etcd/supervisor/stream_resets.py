"""Ending the Raft streams that a partition has left in TCP's retransmission backoff.

etcd 3.5 applies no read timeout to a stream before 3.5.37 (etcd-io/etcd#23081). After a partition,
its messages then wait for the next retransmission, which can take as long as the partition did. A
member closes its stream to a peer when another request for that stream arrives, and posts each
message on a new connection while it has none. journal/etcd-versions.md has the measurements.
"""

import asyncio
from collections.abc import Callable
from contextlib import suppress

import structlog

from petrel.etcd.errors import EtcdError
from petrel.etcd.supervisor.messages import SupervisorPeers
from petrel.etcd.supervisor.peer_port import PeerPort
from petrel.etcd.versions import STALLING_STREAM_RANGES, is_in_ranges, parse_version

PROBE_INTERVAL_SECONDS = 0.5

logger = structlog.get_logger()


async def reset_stalled_streams(
    peers: SupervisorPeers, get_port: Callable[[int], PeerPort], has_leader: Callable[[], bool]
) -> None:
    """Reset both directions to each member that was silent while this one had no leader.

    Return if the member's release does not need that.
    """
    own_port, version = get_port(peers.node_index), None
    while version is None:
        await asyncio.sleep(PROBE_INTERVAL_SECONDS)
        with suppress(EtcdError):
            version = parse_version(await own_port.read_version())
    if not is_in_ranges(version, STALLING_STREAM_RANGES):
        return
    silent_nodes: set[int] = set()

    async def check_node(node_index: int) -> None:
        port = get_port(node_index)
        try:
            await port.read_version()
        except EtcdError as error:
            if isinstance(error.__cause__, TimeoutError):
                silent_nodes.add(node_index)
            return
        if node_index in silent_nodes:
            logger.info("etcd streams reset", peer=node_index)
            silent_nodes.remove(node_index)
            for sender, receiver in ((port, own_port), (own_port, port)):
                with suppress(EtcdError):
                    await sender.close_streams(receiver.url)

    while True:
        await asyncio.sleep(PROBE_INTERVAL_SECONDS)
        silent_nodes.intersection_update(peers.other_indices)
        node_indices = list(silent_nodes) if has_leader() else peers.other_indices
        await asyncio.gather(*map(check_node, node_indices))
