"""The schedule's decisions, with every clock passed in."""

import random
from datetime import UTC, datetime, timedelta

import msgspec
import pytest

from petrel.metadata.records import ROUND_TRANSITIONS, Round
from petrel.metadata.rounds import schedule
from petrel.metadata.rounds.schedule import Observation
from petrel.protocol.settings import RoundSettings, Settings
from petrel.server.methods.nodes import ScheduleReport
from petrel.server.scheduling.reports import (
    UNKNOWN_SECONDS,
    ReceivedReport,
    ServiceHistory,
    merge_reports,
    select_clock_offset,
)
from tests.expected_failures import expect_failure

TEN_O_CLOCK = datetime(2030, 1, 1, 10, tzinfo=UTC)
HOURLY = RoundSettings()


def get_time(minutes):
    return TEN_O_CLOCK + timedelta(minutes=minutes)


def create_round(start_minutes=0):
    start, opened_at = get_time(start_minutes), get_time(start_minutes - 50)
    return Round(2, opened_at, Settings(), 1, 1, start + timedelta(minutes=10), start)


@pytest.mark.parametrize(
    ("previous_start", "closed_at", "expected_start"),
    [
        (0, 2, 60),
        (0, 10, 60),
        (17, 27, 60),  # The first round, or one of format 1.
        (0, 63, 60),
        (0, 66, 120),
        (0, 1000, 1020),
        (60, 3, 60),  # Closed or abandoned by command before its window.
    ],
)
def test_window_is_anchored_to_the_hour(previous_start, closed_at, expected_start):
    window = schedule.plan_window(create_round(previous_start), HOURLY, get_time(closed_at))
    assert window == (get_time(expected_start), get_time(expected_start + 10))


def test_first_window_and_every_window_without_a_period_begin_at_once():
    expected = (get_time(17), get_time(27))
    assert schedule.plan_window(None, HOURLY, get_time(17)) == expected
    assert schedule.plan_window(create_round(), RoundSettings(0), get_time(17)) == expected


def test_windows_as_long_as_the_period_neither_drift_nor_skip():
    round_, settings = create_round(), RoundSettings(period_seconds=600)
    for index in range(1, 100):
        start, deadline = schedule.plan_window(round_, settings, round_.deadline + timedelta(0, 3))
        assert start == get_time(10 * index)
        round_ = msgspec.structs.replace(round_, scheduled_at=start, deadline=deadline)


@pytest.mark.parametrize(
    ("began_at", "recovered_at", "expected_deadline"),
    [(-30, -1, 10), (-30, 2, 12), (1, 4, 13), (9.5, 9.75, 10.75), (9, 13, 17), (9, 200, 210)],
)
def test_outage_extends_the_deadline_once(began_at, recovered_at, expected_deadline):
    duration = timedelta(minutes=recovered_at - began_at)
    observation = Observation(get_time(recovered_at), get_time(recovered_at), duration)
    extended = schedule.update_window(create_round(), None, HOURLY, observation)
    assert (extended.window_start, extended.deadline) == (get_time(0), get_time(expected_deadline))
    assert schedule.update_window(extended, None, HOURLY, observation) == extended


def test_new_period_applies_only_before_the_window():
    round_, previous, settings = create_round(), create_round(-60), RoundSettings(0, 60)
    early = schedule.update_window(round_, previous, settings, Observation(get_time(-20)))
    assert (early.window_start, early.deadline) == (get_time(-20), get_time(-19))
    assert schedule.update_window(round_, previous, settings, Observation(get_time(1))) == round_


def test_window_that_a_wrong_clock_planned_is_planned_again():
    round_ = create_round(start_minutes=1440)
    repaired = schedule.update_window(round_, create_round(), HOURLY, Observation(get_time(20)))
    assert (repaired.window_start, repaired.deadline) == (get_time(60), get_time(70))


@pytest.mark.parametrize(
    ("conditions", "expected_close"),
    [
        ({}, 10),
        ({"upload_delay": timedelta(minutes=3)}, 13),
        ({"upload_delay": timedelta(days=1)}, 20),
        ({"silent_nodes": frozenset({1})}, 11),
        ({"silent_nodes": frozenset({1}), "node_lost_at": get_time(5)}, 11),
        ({"silent_nodes": frozenset({1}), "node_lost_at": get_time(13)}, 14),
        ({"silent_nodes": frozenset({1}), "node_lost_at": get_time(50)}, 20),
        ({"silent_nodes": frozenset({2})}, 10),
        ({"silent_nodes": frozenset({2}), "node_lost_at": get_time(13)}, 10),
        ({"oldest_body_at": get_time(10.1)}, 10),
        ({"oldest_body_at": get_time(10)}, None),
        ({"recovered_at": None}, None),
    ],
)
def test_deadline_is_final_after_the_delay_that_the_cluster_caused(conditions, expected_close):
    def is_final(minutes):
        observation = Observation(get_time(minutes) + schedule.ARRIVAL_GRACE, **conditions)
        return schedule.is_deadline_final(create_round(), observation, gateways={0, 1})

    assert next(filter(is_final, range(60)), None) == expected_close


def test_site_of_a_silent_gateway_has_time_to_pass_the_other_silent_nodes():
    observation = Observation(
        get_time(10) + timedelta(seconds=74),
        silent_nodes=frozenset({1, 2, 3, 4}),
        upload_delay=timedelta(seconds=40),
    )
    assert not schedule.is_deadline_final(create_round(), observation, gateways={1})


def test_finished_round_has_no_transition():
    published = create_round().change_state("closed").change_state("published")
    for state in ROUND_TRANSITIONS:
        with pytest.raises(ValueError, match="cannot change from published"):
            published.change_state(state)


def receive_report(unix_time=0, serving_seconds=None, outage_seconds=0):
    return ReceivedReport(ScheduleReport(unix_time, serving_seconds, outage_seconds, 0, None), 0)


@pytest.mark.parametrize("report_count", range(2, 10))
def test_one_clock_never_moves_the_agreed_time(report_count):
    generator = random.Random(report_count)
    for _ in range(100):
        errors = [generator.uniform(-0.1, 0.1) for _ in range(report_count - 1)]
        reports = [receive_report(error) for error in [*errors, generator.uniform(-1e5, 1e5)]]
        assert abs(select_clock_offset(reports, previous=0)) <= 0.1
        assert select_clock_offset(reports, previous=None) <= 0.1


@pytest.mark.parametrize("previous", [None, -1800])
def test_one_of_two_clocks_that_precedes_the_newest_round_is_ignored(previous):
    reports = [receive_report(-1800), receive_report(0)]
    assert select_clock_offset(reports, previous, min_offset=-60) == 0
    assert select_clock_offset(reports, previous, min_offset=60) == -1800
    assert select_clock_offset([receive_report(0), receive_report(1800)], None, -60) == 0


def test_restart_of_a_minority_is_no_outage():
    reports = [receive_report(0, 1, 999), receive_report(0, 500, 7), receive_report(0, None)]
    observation = merge_reports(reports, frozenset(), 0, None, 0)
    assert observation.now - observation.recovered_at == timedelta(seconds=500)
    assert observation.outage_duration == timedelta(seconds=7)
    assert merge_reports(reports[2:], frozenset(), 0, None, 0).recovered_at is None


def test_time_without_service_is_an_outage():
    history = ServiceHistory()
    for now in (0, 1, 2, 10, 11, 12.5):
        history.record_service(now)
    assert (history.recovered_at, history.outage_seconds) == (10, 8)


def test_outages_of_one_window_add_up_and_each_counts_once():
    round_ = create_round()
    for recovered_at, expected_deadline in [(3, 12), (6, 14), (9, 16)]:
        time = get_time(recovered_at)
        for _ in range(2):
            observation = Observation(time, time, timedelta(minutes=2))
            round_ = schedule.update_window(round_, None, HOURLY, observation)
            assert round_.deadline == get_time(expected_deadline)


def test_outages_with_a_moment_of_service_between_them_are_one():
    history = ServiceHistory()
    for now in (0, 1, 2, 10, 10.5, 20):
        history.record_service(now)
    assert (history.recovered_at, history.outage_seconds) == (20, 18)


def repeat_outage(duration):
    """Return the round after an outage every 54 s until its deadline."""
    round_ = create_round()
    for index in range(1, 2000):
        time = get_time(0.9 * index)
        if round_.deadline < time:
            break
        observation = Observation(time, time, duration)
        round_ = schedule.update_window(round_, None, HOURLY, observation)
        assert schedule.update_window(round_, None, HOURLY, observation) == round_
    return round_


@pytest.mark.parametrize("outage_seconds", [3, 20, UNKNOWN_SECONDS])
def test_outage_in_every_minute_lets_the_deadline_pass_within_half_an_hour(outage_seconds):
    assert get_time(18) < repeat_outage(timedelta(seconds=outage_seconds)).deadline < get_time(30)


@pytest.mark.parametrize("outage_seconds", [240, UNKNOWN_SECONDS])
def test_long_outage_is_given_back_after_the_last_retry_extension(outage_seconds):
    round_ = repeat_outage(timedelta(seconds=3))
    time = round_.last_outage_end + timedelta(seconds=241)
    observation = Observation(time, time, timedelta(seconds=outage_seconds))
    extended = schedule.update_window(round_, None, HOURLY, observation)
    assert extended.deadline - round_.deadline >= timedelta(seconds=180)


@expect_failure("the close waits for at most one window")
def test_upload_that_the_cluster_delays_for_over_a_window_keeps_its_round():
    observation = Observation(get_time(10 + 14), upload_delay=timedelta(minutes=15))
    assert not schedule.is_deadline_final(create_round(), observation, gateways={0})
