"""The state machine of one run of etcd, under scripted and random events."""

import random

import pytest

from petrel.etcd.supervisor import member_rules as rules
from petrel.etcd.supervisor.member_events import (
    Confirmation,
    EndOutage,
    Event,
    LeaderReport,
    LivenessReport,
    NodeReports,
    Probe,
    ProbeFailure,
    RunProbe,
    StopMember,
    StopReason,
)
from petrel.etcd.supervisor.states import MemberState

QUORUM_WITH_LEADER = NodeReports(reply_count=3, other_follower_count=2, quorum_size=2)
QUORUM_WITHOUT_LEADER = NodeReports(reply_count=3, other_follower_count=0, quorum_size=2)
ISOLATION = NodeReports(reply_count=1, other_follower_count=0, quorum_size=2)
UNFINISHED_COPY = NodeReports(3, 1, 2, is_peer_copying=True)
SILENCE = LivenessReport(has_answered=False, is_silent=True)
CONFIRMATIONS = [Confirmation(True), Confirmation(False)]
RESULTS = {
    Probe.LEADER: [LeaderReport(True), LeaderReport(False)],
    Probe.LIVENESS: [SILENCE, LivenessReport(has_answered=True)],
    Probe.NODE_STATUSES: [QUORUM_WITH_LEADER, ISOLATION, UNFINISHED_COPY],
    Probe.NODE_LIST: [None],
    Probe.GENERATION_COUNTER: [None],
}


class SimulatedRun:
    """Answers only the probes that the state machine has requested."""

    def __init__(self, copy_role=None):
        self.now, self.stop, self.pending_probes = 0.0, None, []
        self.state = rules.create_run_state(copy_role, self.now)
        self.answer_probe(None, None)

    @property
    def is_serving(self):
        return self.state.is_serving(self.now)

    def answer_probe(self, probe, result, elapsed_seconds=0):
        if probe is not None:
            self.pending_probes.remove(probe)
        self.now += elapsed_seconds
        self.state, actions = rules.advance_member(self.state, Event(self.now, probe, result))
        for action in actions:
            assert self.stop is None
            if isinstance(action, StopMember):
                self.stop = action
            elif isinstance(action, RunProbe):
                assert action.probe not in self.pending_probes
                self.pending_probes.append(action.probe)
        return actions

    def repeat_answer(self, probe, result, count):
        for _ in range(count):
            self.answer_probe(probe, result)


def create_serving_run():
    run = SimulatedRun()
    for probe in (Probe.FIRST_COMMIT, Probe.FIRST_COMPARISON):
        assert not run.is_serving
        run.answer_probe(probe, Confirmation(True))
    assert run.is_serving
    return run


@pytest.mark.parametrize("copy_role", [None, "sender", "receiver"])
def test_member_serves_only_after_its_checks_whatever_the_order_of_events(copy_role):
    serving_count = 0
    for seed in range(200):
        generator, run, confirmed_probes = random.Random(seed), SimulatedRun(copy_role), set()
        for _ in range(200):
            if not run.pending_probes:
                assert run.stop
                break
            probe = generator.choice(run.pending_probes)
            result = generator.choice([*RESULTS.get(probe, CONFIRMATIONS), ProbeFailure()])
            elapsed_seconds = generator.choice([0, 0.1, 1, 1, rules.MAX_LEADERLESS_SECONDS])
            actions = run.answer_probe(probe, result, elapsed_seconds)
            if result == Confirmation(True):
                confirmed_probes.add(probe)
            if not run.is_serving:
                assert EndOutage() not in actions
                continue
            serving_count += 1
            assert {Probe.FIRST_COMMIT, Probe.FIRST_COMPARISON} <= confirmed_probes and not run.stop
            if elapsed_seconds == rules.MAX_LEADERLESS_SECONDS:
                assert (probe, result) == (Probe.TIMELINE_CONFIRMATION, Confirmation(True))
    assert bool(serving_count) == (copy_role is None)


def test_member_with_a_leader_after_a_pause_first_confirms_its_timeline():
    run = create_serving_run()
    run.answer_probe(Probe.LEADER, LeaderReport(True), elapsed_seconds=60)
    assert rules.get_run_status(run.state, run.now).state is MemberState.COMPARING_HISTORY
    run.answer_probe(Probe.TIMELINE_CONFIRMATION, Confirmation(True))
    assert run.is_serving


@pytest.mark.parametrize("has_served", [False, True])
def test_stalled_member_is_replaced_only_if_it_has_never_served(has_served):
    run = create_serving_run() if has_served else SimulatedRun()
    run.answer_probe(Probe.LEADER, LeaderReport(False))
    run.repeat_answer(Probe.NODE_STATUSES, QUORUM_WITHOUT_LEADER, 100)
    assert run.stop is None
    run.repeat_answer(Probe.NODE_STATUSES, QUORUM_WITH_LEADER, rules.MAX_STALL_COUNT)
    assert run.stop.fault.reason is StopReason.STALLED
    assert run.stop.needs_replacement != has_served


def test_member_of_a_node_without_resources_is_not_replaced():
    run = SimulatedRun()
    for _ in range(100):
        run.answer_probe(Probe.NODE_STATUSES, QUORUM_WITH_LEADER)
        run.answer_probe(Probe.FIRST_COMMIT, ProbeFailure(is_resource_error=True))
    assert run.stop is None


@pytest.mark.parametrize("has_resumed", [False, True])
def test_member_is_stopped_only_if_silent_after_its_node_reaches_a_quorum(has_resumed):
    run = create_serving_run()
    run.answer_probe(Probe.LEADER, LeaderReport(False))
    run.answer_probe(Probe.NODE_STATUSES, ISOLATION)
    run.repeat_answer(Probe.LIVENESS, SILENCE, 100)
    assert run.stop is None
    run.answer_probe(Probe.NODE_STATUSES, QUORUM_WITHOUT_LEADER)
    run.answer_probe(Probe.LIVENESS, SILENCE)  # This probe began during the isolation.
    assert run.stop is None
    run.answer_probe(Probe.LIVENESS, LivenessReport(has_answered=True) if has_resumed else SILENCE)
    assert run.stop is None if has_resumed else run.stop.fault.reason is StopReason.HUNG


@pytest.mark.parametrize("has_answered", [False, True])
def test_use_of_the_cpu_excuses_silence_only_before_the_first_answer(has_answered):
    run = SimulatedRun()
    run.answer_probe(Probe.NODE_STATUSES, QUORUM_WITHOUT_LEADER)
    run.answer_probe(Probe.LIVENESS, LivenessReport(has_answered))
    for index in range(rules.MAX_SILENCE_COUNT):
        run.answer_probe(Probe.LIVENESS, LivenessReport(False, True, cpu_seconds=index + 1))
    assert bool(run.stop) == has_answered


def test_only_successive_mismatches_stop_a_member():
    run = create_serving_run()
    for is_confirmed in (True, False):
        run.repeat_answer(
            Probe.PERIODIC_COMPARISON, Confirmation(False), rules.MAX_MISMATCH_COUNT - 1
        )
        assert run.is_serving
        run.answer_probe(Probe.PERIODIC_COMPARISON, Confirmation(is_confirmed))
    assert run.stop.fault.reason is StopReason.UNCONFIRMED and not run.is_serving


@pytest.mark.parametrize("copy_role", ["sender", "receiver"])
def test_member_of_a_copy_stops_once_all_have_committed(copy_role):
    run = SimulatedRun(copy_role)
    run.answer_probe(Probe.FIRST_COMMIT, Confirmation(True))
    run.answer_probe(Probe.NODE_STATUSES, UNFINISHED_COPY)
    assert run.stop is None
    run.answer_probe(Probe.NODE_STATUSES, QUORUM_WITH_LEADER)
    assert run.stop.fault.reason is StopReason.COPY_FINISHED


@pytest.mark.parametrize(
    ("reports", "expected_seconds"), [(ISOLATION, 120), (UNFINISHED_COPY, 300)]
)
def test_copy_without_a_leader_has_a_shorter_timeout(reports, expected_seconds):
    run = SimulatedRun("receiver")
    for _ in range(expected_seconds):
        run.answer_probe(Probe.NODE_STATUSES, reports, elapsed_seconds=1)
    assert run.stop.fault.reason is StopReason.COPY_FAILED
