"""The pure state machine of one run of etcd: when the member serves, and when it must stop.

A member commits a barrier, has f others confirm its data, and then serves. One with a copy role
only commits, and stops once the others have too. Invariants: each probe is pending at most once,
and no action follows StopMember.
"""

from collections.abc import Iterator
from dataclasses import dataclass, replace

from petrel.etcd.supervisor.generation_counter import INCREMENT_INTERVAL_SECONDS
from petrel.etcd.supervisor.member_events import (
    Confirmation,
    EndOutage,
    Event,
    Fault,
    LeaderReport,
    LivenessReport,
    MemberAction,
    NodeReports,
    Probe,
    ProbeFailure,
    RunProbe,
    StartServing,
    StopMember,
    StopReason,
)
from petrel.etcd.supervisor.messages import CopyRole
from petrel.etcd.supervisor.states import MemberState, MemberStatus

STARTUP_POLL_INTERVAL_SECONDS = 0.1
PROBE_INTERVAL_SECONDS = 1.5
LEADERLESS_PROBE_INTERVAL_SECONDS = 0.25
HASH_INTERVAL_SECONDS = 10.0
MAX_COMPARISON_DELAY_SECONDS = 3.0
TIMELINE_INTERVAL_SECONDS = 10.0
DEAD_NODE_INTERVAL_SECONDS = 10.0
MAX_LEADERLESS_SECONDS = 5.0
"""Longer than an election, and shorter than any outage in which an operator declares a node lost.
Such a node may only have been cut off, and its member does not notice the recovery."""
STALL_CHECK_INTERVAL_SECONDS = 3.0
# Counting checks, not seconds, keeps a pause of the whole node from looking like a fault.
MAX_STALL_COUNT = 10
MAX_SILENCE_COUNT = 6
MAX_MISMATCH_COUNT = 6
COPY_POLL_INTERVAL_SECONDS = 0.5
COPY_TIMEOUT_SECONDS = 300.0
"""A receiver may need the whole database."""
LEADERLESS_COPY_TIMEOUT_SECONDS = 120.0
"""It outlasts a receiver's refusal to vote, because a new recovery discards a partial copy."""


@dataclass(frozen=True)
class RunState:
    """The counts are of successive checks. `has_leader` is None before the first."""

    copy_role: CopyRole | None
    started_at: float
    timeline_confirmed_at: float
    """When the member last had a leader, and no recovery can have gone ahead without it."""
    leader_seen_at: float
    """When any node last reported a leader."""
    has_leader: bool | None = None
    has_committed: bool = False
    is_verified: bool = False
    disk_error: str | None = None
    comparison_delay_seconds: float = 0.0
    mismatch_count: int = 0
    node_reports: NodeReports | None = None
    """The latest, while the member is unusable."""
    stall_count: int = 0
    has_answered: bool = False
    cpu_seconds: float = 0.0
    silence_count: int = 0
    pending_probes: frozenset[Probe] = frozenset()
    is_stopped: bool = False

    def has_current_timeline(self, now: float) -> bool:
        return now < self.timeline_confirmed_at + MAX_LEADERLESS_SECONDS

    def is_serving(self, now: float) -> bool:
        return self.is_verified and self.has_current_timeline(now) and not self.is_stopped

    def is_usable(self, now: float) -> bool:
        return self.is_serving(now) and bool(self.has_leader)


def create_run_state(copy_role: CopyRole | None, now: float) -> RunState:
    return RunState(copy_role, started_at=now, timeline_confirmed_at=now, leader_seen_at=now)


def advance_member(state: RunState, event: Event) -> tuple[RunState, list[MemberAction]]:
    if state.is_stopped:
        return state, []
    was_verified, state = state.is_verified, _apply_event(state, event)
    if fault := _find_fault(state, event):
        needs_replacement = fault.reason is StopReason.STALLED and not state.is_verified
        return replace(state, is_stopped=True), [StopMember(fault, needs_replacement)]
    actions: list[MemberAction] = [StartServing()] if state.is_verified != was_verified else []
    if state.is_usable(event.time):
        state = replace(state, stall_count=0, node_reports=None)
        if event.probe is Probe.LEADER:
            actions.append(EndOutage())
    pending_probes = state.pending_probes - {event.probe}
    runs = [run for run in _plan_probes(state, event) if run.probe not in pending_probes]
    pending_probes |= {run.probe for run in runs}
    return replace(state, pending_probes=pending_probes), [*actions, *runs]


def get_run_status(state: RunState, now: float) -> MemberStatus:
    if state.copy_role:
        return MemberStatus(MemberState.COPYING_LOG)
    if state.has_leader is False:
        return MemberStatus(MemberState.LEADERLESS)
    if state.is_serving(now):
        return MemberStatus(MemberState.SERVING)
    if state.is_verified:
        return MemberStatus(MemberState.COMPARING_HISTORY)
    if state.disk_error is not None:
        return MemberStatus(MemberState.CANNOT_RECORD_START, state.disk_error)
    return MemberStatus(MemberState.COMPARING_DATA if state.has_committed else MemberState.STARTING)


def _apply_event(state: RunState, event: Event) -> RunState:
    match event.probe, event.result:
        case _, LeaderReport(True) if state.has_current_timeline(event.time):
            return replace(state, has_leader=True, timeline_confirmed_at=event.time)
        case _, LeaderReport(has_leader):
            return replace(state, has_leader=has_leader)
        case Probe.TIMELINE_CONFIRMATION, Confirmation(True):
            return replace(state, timeline_confirmed_at=event.time)
        case Probe.FIRST_COMMIT, Confirmation(True):
            return replace(state, has_committed=True, disk_error=None)
        case Probe.FIRST_COMMIT, ProbeFailure() as failure:
            return _apply_start_failure(state, failure)
        case Probe.FIRST_COMPARISON, Confirmation(True):
            return replace(state, is_verified=True, has_leader=True)
        case Probe.FIRST_COMPARISON, ProbeFailure() as failure:
            return _delay_comparison(_apply_start_failure(state, failure))
        case Probe.FIRST_COMPARISON, _:
            return _delay_comparison(state)
        case Probe.PERIODIC_COMPARISON, Confirmation(False):
            return replace(state, mismatch_count=state.mismatch_count + 1)
        case Probe.PERIODIC_COMPARISON, Confirmation(True) | None:
            return replace(state, mismatch_count=0)
        case _, NodeReports() as reports:
            return _apply_node_reports(state, reports, event.time)
        case _, LivenessReport() as report:
            return _apply_liveness_report(state, report)
    return state


def _apply_start_failure(state: RunState, failure: ProbeFailure) -> RunState:
    """A lack of resources must not get the member replaced."""
    stall_count = 0 if failure.is_resource_error else state.stall_count
    return replace(state, disk_error=failure.disk_error, stall_count=stall_count)


def _delay_comparison(state: RunState) -> RunState:
    seconds = 1.5 * max(state.comparison_delay_seconds, STARTUP_POLL_INTERVAL_SECONDS)
    return replace(state, comparison_delay_seconds=min(seconds, MAX_COMPARISON_DELAY_SECONDS))


def _apply_node_reports(state: RunState, reports: NodeReports, now: float) -> RunState:
    is_stalled = reports.other_follower_count >= reports.quorum_size and not state.is_usable(now)
    previous = state.node_reports
    if previous is not None and previous.reply_count < previous.quorum_size:
        # The hang may have ended with the isolation, so a probe that starts later must confirm it.
        state = replace(state, silence_count=min(state.silence_count, MAX_SILENCE_COUNT - 2))
    is_leader_seen = state.has_leader or reports.other_follower_count > 0
    return replace(
        state,
        node_reports=reports,
        stall_count=state.stall_count + 1 if is_stalled else 0,
        leader_seen_at=now if is_leader_seen else state.leader_seen_at,
    )


def _apply_liveness_report(state: RunState, report: LivenessReport) -> RunState:
    # A member answers nothing while it replays its log, however long that is.
    is_replaying = not state.has_answered and report.cpu_seconds != state.cpu_seconds
    return replace(
        state,
        has_answered=state.has_answered or report.has_answered,
        cpu_seconds=report.cpu_seconds,
        silence_count=state.silence_count + 1 if report.is_silent and not is_replaying else 0,
    )


def _find_fault(state: RunState, event: Event) -> Fault | None:
    if isinstance(event.result, Fault):
        return event.result
    reports = state.node_reports
    # An isolated node could not start its member again, whereas a hang may still end.
    reaches_quorum = reports is not None and reports.reply_count >= reports.quorum_size
    if state.silence_count >= MAX_SILENCE_COUNT and reaches_quorum:
        return Fault(StopReason.HUNG)
    if state.copy_role:
        return _find_copy_end(state, event)
    if state.stall_count >= MAX_STALL_COUNT:
        return Fault(StopReason.STALLED)
    # After its restart, the member serves only once its data has a match.
    return Fault(StopReason.UNCONFIRMED) if state.mismatch_count >= MAX_MISMATCH_COUNT else None


def _find_copy_end(state: RunState, event: Event) -> Fault | None:
    """The members of a copy are a bare quorum, so each needs all the others for its commit."""
    if not isinstance(event.result, NodeReports):
        return None
    if state.has_committed and not event.result.is_peer_copying:
        return Fault(StopReason.COPY_FINISHED)
    deadline = min(
        state.started_at + COPY_TIMEOUT_SECONDS,
        state.leader_seen_at + LEADERLESS_COPY_TIMEOUT_SECONDS,
    )
    if event.time >= deadline or state.disk_error:
        return Fault(StopReason.COPY_FAILED, state.disk_error or "")
    return None


def _plan_probes(state: RunState, event: Event) -> Iterator[RunProbe]:
    """Yield every probe that `state` needs, with the delay that applies unless it is pending."""

    def plan_repetition(probe: Probe, interval_seconds: float) -> RunProbe:
        return RunProbe(probe, interval_seconds if event.probe is probe else 0)

    yield RunProbe(Probe.LIVENESS, 0)
    if not state.has_committed:
        yield plan_repetition(Probe.FIRST_COMMIT, STARTUP_POLL_INTERVAL_SECONDS)
    # A receiver's leader may be itself, which no other node must use for a barrier.
    if state.copy_role != "receiver":
        yield plan_repetition(Probe.LEADER, _get_leader_interval_seconds(state, event.time))
    if state.copy_role:
        yield RunProbe(Probe.NODE_STATUSES, COPY_POLL_INTERVAL_SECONDS)
        return
    yield plan_repetition(Probe.NODE_LIST, LEADERLESS_PROBE_INTERVAL_SECONDS)
    yield RunProbe(Probe.TIMELINE_SAMPLE, TIMELINE_INTERVAL_SECONDS)
    if event.result == LeaderReport(True) and not state.has_current_timeline(event.time):
        yield RunProbe(Probe.TIMELINE_CONFIRMATION, 0)
    if not state.is_usable(event.time):
        yield RunProbe(Probe.NODE_STATUSES, STALL_CHECK_INTERVAL_SECONDS)
    if state.has_committed:
        yield RunProbe(Probe.GENERATION_COUNTER, INCREMENT_INTERVAL_SECONDS)
    if state.is_verified:
        yield RunProbe(Probe.PERIODIC_COMPARISON, HASH_INTERVAL_SECONDS)
        yield RunProbe(Probe.DEAD_NODES, DEAD_NODE_INTERVAL_SECONDS)
        yield plan_repetition(Probe.ABSENCE_RECORD, LEADERLESS_PROBE_INTERVAL_SECONDS)
    elif state.has_committed:
        yield RunProbe(Probe.FIRST_COMPARISON, state.comparison_delay_seconds)


def _get_leader_interval_seconds(state: RunState, now: float) -> float:
    if not state.is_serving(now):
        return STARTUP_POLL_INTERVAL_SECONDS
    return PROBE_INTERVAL_SECONDS if state.has_leader else LEADERLESS_PROBE_INTERVAL_SECONDS
