"""Giving a node whose etcd data is gone a new member ID, through a peer's member."""

import asyncio
import time
from collections.abc import Awaitable, Callable

import structlog

from petrel.etcd.client import EtcdError
from petrel.etcd.errors import EtcdFailure
from petrel.etcd.supervisor import messages
from petrel.etcd.supervisor.etcd_admin import EtcdAdmin
from petrel.etcd.supervisor.etcd_process import EtcdProcess
from petrel.etcd.supervisor.local_member import LocalMember
from petrel.etcd.supervisor.messages import SupervisorPeers
from petrel.etcd.supervisor.replacement_rules import Action, plan_replacement_step
from petrel.rpc.methods import Empty

POLL_INTERVAL_SECONDS = 0.1
# A learner may have to receive the whole database.
REPLACEMENT_TIMEOUT_SECONDS = 300.0

logger = structlog.get_logger()


class Replacement:
    """One attempt. The next attempt of any node removes a stale learner and record."""

    def __init__(self, member: LocalMember, peers: SupervisorPeers, generation: int) -> None:
        """`generation` is that of the barrier after which the data was discarded."""
        self._member = member
        self._peers = peers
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
        record, revision = await admin.read_record()
        members = await admin.list_members()
        owner = None
        if record.owner_index is not None and record.owner_index != node_index:
            owner = await self._peers.send_request(record.owner_index, messages.GET_STATUS, Empty())
        is_owner_active = owner is not None and owner.is_replacing
        step = plan_replacement_step(
            self._peers.node_count, node_index, self._member_id, record, members, is_owner_active
        )
        if step.action not in (Action.WAIT, Action.PROMOTE):
            logger.info("etcd replacement", action=step.action.name, member_id=step.member_id)
        match step.action, step.member_id, step.record:
            case Action.WAIT, _, _:
                await asyncio.sleep(POLL_INTERVAL_SECONDS)
            case Action.WRITE_RECORD | Action.FINISH, _, new_record if new_record is not None:
                is_written = await admin.swap_record(revision, new_record)
                self._is_finished = is_written and step.action is Action.FINISH
            case Action.REMOVE, int(member_id), _:
                await admin.remove_member(member_id)
            case Action.DETACH, int(member_id), _:
                await admin.detach_member(member_id)
            case Action.PROMOTE, int(member_id), _:
                await admin.promote_member(member_id)
            case Action.ADD_LEARNER, _, _:
                cluster_id, self._member_id = await admin.add_learner(node_index)
                self._process = await self._member.start_learner(
                    self._generation, cluster_id, self._member_id
                )
            case _:
                return False
        return not self._is_finished
