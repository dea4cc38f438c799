"""Waiting for a voter that a recovery started without a log, while the leader sends it one."""

import asyncio
import time
from contextlib import suppress

from petrel.etcd.client import EtcdError
from petrel.etcd.supervisor.etcd_admin import EtcdAdmin

POLL_INTERVAL_SECONDS = 0.1
# The member may have to receive the whole database.
COPY_TIMEOUT_SECONDS = 300.0


async def wait_for_log_copy(admin: EtcdAdmin) -> int | None:
    """Return the member's ID once it has applied a new commit of another member as the leader.

    Return None if it has elected itself by the voters of a partial log, or after the timeout.
    """
    deadline = time.monotonic() + COPY_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        with suppress(EtcdError):
            barrier = await admin.commit_barrier()
            position = await admin.get_position()
            if position.leader_id == position.member_id:
                return None
            if position.leader_id and position.term == barrier.term:
                return position.member_id
        await asyncio.sleep(POLL_INTERVAL_SECONDS)
    return None
