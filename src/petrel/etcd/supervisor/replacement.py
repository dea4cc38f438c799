"""Giving a node without etcd data a new member ID, through a peer's member."""

import asyncio
import time
from collections.abc import Awaitable, Callable

import structlog

from petrel.etcd.client import EtcdError
from petrel.etcd.errors import EtcdFailure
from petrel.etcd.supervisor.etcd_admin import EtcdAdmin
from petrel.etcd.supervisor.etcd_process import EtcdProcess
from petrel.etcd.supervisor.local_member import LocalMember
from petrel.etcd.supervisor.member_requests import read_cluster, send_step
from petrel.etcd.supervisor.messages import SupervisorPeers
from petrel.etcd.supervisor.replacement_rules import Action
from petrel.etcd.supervisor.voter_rules import needs_reported_log, plan_join_step

POLL_INTERVAL_SECONDS = 0.1
# A learner may have to receive the whole database.
REPLACEMENT_TIMEOUT_SECONDS = 300.0

logger = structlog.get_logger()


class Replacement:
    """One attempt. The next attempt of any node removes a stale learner and record."""

    def __init__(
        self,
        member: LocalMember,
        peers: SupervisorPeers,
        own_admin: EtcdAdmin,
        generation: int,
        cluster_id: int,
    ) -> None:
        """`generation` and `cluster_id` are those of the barrier that preceded the discarding."""
        self._cluster_id = cluster_id
        self._member = member
        self._peers = peers
        self._own_admin = own_admin
        self._generation = generation
        self._member_id: int | None = None
        self._process: EtcdProcess | None = None
        self._is_finished = False

    async def run(self, find_serving_peer: Callable[[], Awaitable[EtcdAdmin | None]]) -> None:
        """Return with the member running as a voter, or else stopped."""
        deadline = time.monotonic() + REPLACEMENT_TIMEOUT_SECONDS
        admin = None
        try:
            while time.monotonic() < deadline and not self._is_interrupted():
                admin = admin or await find_serving_peer()
                if admin is None:
                    break
                try:
                    if not await self._run_step(admin):
                        break
                except EtcdError as error:
                    if error.failure is not EtcdFailure.LEARNER_BEHIND:
                        logger.info("etcd replacement retry", cause=error.detail)
                        admin = None
                    await asyncio.sleep(POLL_INTERVAL_SECONDS)
        finally:
            if self._process is not None and not self._is_finished:
                await self._process.kill()

    def _is_interrupted(self) -> bool:
        if self._process is not None:
            return self._process.has_exited
        return not self._member.gate.is_barrier_valid(self._generation)

    async def _run_step(self, admin: EtcdAdmin) -> bool:
        """Return whether more steps follow."""
        node_index = self._peers.node_index
        if (await admin.get_position()).cluster_id != self._cluster_id:
            return False
        reading = await read_cluster(admin, self._peers)
        step = plan_join_step(reading.view, node_index, self._member_id)
        if step.action is Action.ABORT:
            return False
        if step.action is Action.ADD_LEARNER:
            cluster_id, self._member_id = await admin.add_learner(node_index)
            if cluster_id != self._cluster_id:  # The node has no admission to a later timeline.
                return False
            logger.info("etcd replacement", action=step.action.name, member_id=self._member_id)
            self._process = await self._member.start_learner(
                self._generation, cluster_id, self._member_id
            )
        elif step.action is Action.WAIT or (
            needs_reported_log(step) and not await self._mark_log(admin)
        ):
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
        else:
            self._is_finished = await send_step(admin, self._peers, reading, step)
        return not self._is_finished

    async def _mark_log(self, admin: EtcdAdmin) -> bool:
        """Return whether the learner has caught up. A recovery can then start it."""
        assert self._process is not None and self._member_id is not None
        commit_index = await admin.get_commit_index()
        try:
            if await self._own_admin.get_commit_index() < commit_index:
                return False
        except EtcdError:
            return False
        await self._member.record_commit(self._process, self._member_id, is_learner=True)
        return True
