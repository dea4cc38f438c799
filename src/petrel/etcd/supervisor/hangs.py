"""Noticing that the local etcd process answers nothing, whatever the other members do.

A restart without a quorum needs a recovery, and so every node. A partition, a stalled disk or a
pause of the whole node must therefore not count as a hang.
"""

import asyncio
from contextlib import suppress

import psutil

from petrel.etcd.client import EtcdClient, EtcdError
from petrel.etcd.supervisor.messages import GET_STATUS, SupervisorPeers
from petrel.etcd.supervisor.peer_port import PeerPort
from petrel.etcd.supervisor.resource_errors import is_resource_error
from petrel.etcd.supervisor.slow_disk import SlowDiskDetector
from petrel.etcd.supervisor.start_rules import get_quorum_size
from petrel.rpc.methods import Empty

CHECK_INTERVAL_SECONDS = 5.0
STATUS_TIMEOUT_SECONDS = 4.0
MAX_SILENT_CHECK_COUNT = 6


async def wait_for_hang(
    process_id: int,
    client: EtcdClient,
    peer_port: PeerPort,
    peers: SupervisorPeers,
    disk: SlowDiskDetector,
) -> None:
    """Return once the process has been silent in successive checks, while its disk worked."""
    silent_count, has_answered, cpu_seconds = 0, False, 0.0
    while silent_count < MAX_SILENT_CHECK_COUNT or not await _reaches_quorum(peers):
        has_answer, _ = await asyncio.gather(
            _probe_member(client, peer_port), asyncio.sleep(CHECK_INTERVAL_SECONDS)
        )
        has_answered |= bool(has_answer)
        is_silent = has_answer is False
        if is_silent and not has_answered:
            # A member answers nothing while it replays its log, however long that is.
            previous_seconds, cpu_seconds = cpu_seconds, _read_cpu_seconds(process_id)
            is_silent = cpu_seconds == previous_seconds
        if is_silent:
            with suppress(OSError):
                is_silent = await disk.measure_sync_seconds() < STATUS_TIMEOUT_SECONDS
        silent_count = silent_count + 1 if is_silent else 0


async def _reaches_quorum(peers: SupervisorPeers) -> bool:
    """An isolated node could not start its member again, whereas a hang may still end."""
    statuses = await peers.collect_replies(peers.voters, GET_STATUS, Empty())
    return len(statuses) >= get_quorum_size(peers.node_count)


async def _probe_member(client: EtcdClient, peer_port: PeerPort) -> bool | None:
    """Return whether either port answers, or None if this node lacks the resources to ask.

    The client port opens only once the member has had a quorum, and the peer port needs DNS.
    """
    with suppress(EtcdError):
        await peer_port.read_version()
        return True
    try:
        await client.call("maintenance/status", {}, STATUS_TIMEOUT_SECONDS, requires_leader=False)
    except EtcdError as error:
        return None if is_resource_error(error) else False
    return True


def _read_cpu_seconds(process_id: int) -> float:
    try:
        times = psutil.Process(process_id).cpu_times()
    except psutil.NoSuchProcess:
        return 0.0
    return times.user + times.system
