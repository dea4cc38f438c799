"""Running the state machine of `member_rules.py` for one etcd process, and applying its actions."""

import asyncio
import time
from functools import partial

import structlog

from petrel.etcd.supervisor.local_member import LocalMember
from petrel.etcd.supervisor.member_events import (
    Confirmation,
    EndOutage,
    Event,
    Fault,
    MemberAction,
    Probe,
    RunProbe,
    StartServing,
    StopMember,
    StopReason,
)
from petrel.etcd.supervisor.member_probes import MemberProbes
from petrel.etcd.supervisor.member_rules import advance_member, create_run_state, get_run_status
from petrel.etcd.supervisor.messages import KeyHash
from petrel.etcd.supervisor.resource_errors import retry_after_resource_errors
from petrel.etcd.supervisor.states import MemberStatus

logger = structlog.get_logger()


class MemberMonitor:
    def __init__(self, member: LocalMember, probes: MemberProbes) -> None:
        self.process = probes.process
        self.state = create_run_state(member.copy_role, time.monotonic())
        self.fault: Fault | None = None
        self._member = member
        self._probes = probes
        self._events = asyncio.Queue[Event | None]()
        """None follows the end of the process."""

    @property
    def is_serving(self) -> bool:
        """A newer node list admits the clients that know it, before a branch can be stopped."""
        return self.state.is_serving(time.monotonic()) and not self._probes.is_branch()

    def get_status(self) -> MemberStatus:
        return get_run_status(self.state, time.monotonic())

    async def run(self) -> None:
        """Return once the process has ended."""
        self._events.put_nowait(Event(time.monotonic()))
        async with asyncio.TaskGroup() as group:
            tasks = {group.create_task(self._report_exit())}
            while event := await self._events.get():
                self.state, actions = advance_member(self.state, event)
                for action in actions:
                    if isinstance(action, StopMember):
                        await self._stop_member(action)
                    else:
                        tasks.add(task := group.create_task(self._apply_action(action)))
                        task.add_done_callback(tasks.discard)
            for task in tasks:
                task.cancel()

    async def compare_data(self) -> bool:
        """Return whether f other members confirm the keys. A contradiction stops the member."""
        result = await self._probes.run_probe(Probe.FIRST_COMPARISON)
        if isinstance(result, Fault):
            self._events.put_nowait(Event(time.monotonic(), result=result))
        return result == Confirmation(True)

    async def answer_hash_request(self, revision: int) -> KeyHash | None:
        if not self.state.has_committed:
            return None
        return await self._probes.hasher.answer_hash_request(revision)

    async def _report_exit(self) -> None:
        await self.process.wait()
        self._events.put_nowait(None)

    async def _apply_action(self, action: MemberAction) -> None:
        match action:
            case RunProbe(probe, delay_seconds):
                await asyncio.sleep(delay_seconds)
                await retry_after_resource_errors(partial(self._report_probe, probe))
            case StartServing():
                logger.info("etcd serving")
                await retry_after_resource_errors(
                    partial(self._probes.reset_streams, lambda: bool(self.state.has_leader))
                )
            case EndOutage() if self.is_serving and not self._member.has_new_declaration():
                self._member.end_outage()

    async def _report_probe(self, probe: Probe) -> None:
        result = await self._probes.run_probe(probe)
        self._events.put_nowait(Event(time.monotonic(), probe, result))

    async def _stop_member(self, action: StopMember) -> None:
        member, fault = self._member, action.fault
        self.fault = fault
        logger.warning("stopping etcd", reason=fault.reason.value, detail=fault.detail)
        member.needs_replacement |= action.needs_replacement
        if fault.reason is StopReason.DAMAGED:
            member.record_damage(fault.detail)
        if self.state.copy_role:
            # The next recovery needs the declaration, which a node forgets after a barrier.
            member.lost_nodes.update(member.history[max(member.history)].lost_nodes)
        await self.process.kill()
