"""The measurement of a node's available cores, and the verdict that they are too few."""

import math
import os
import subprocess
import sys
import time

import pytest

from petrel.rpc.methods import CpuSupply
from petrel.server import cpu_meter
from petrel.server.cpu_meter import CpuMeter, CpuSample, CpuUsage, compute_usage
from petrel.server.slow_cpu import SlowCpuDetector
from tests.expected_failures import expect_failure
from tests.server.test_peers import create_status

OWN_POOL_ID = -1
LOADED, HEALTHY, IDLE_BESIDE_COMPETITORS = CpuUsage(2, 1.8), CpuUsage(8), CpuUsage(2.7, 0.1)


@pytest.mark.parametrize(
    ("own", "busy", "idle", "steal", "max_cores", "expected_cores"),
    [
        pytest.param(0.1, 0.1, 7.9, 0, 8, 8, id="idle"),
        pytest.param(8, 8, 0, 0, 8, 8, id="saturated by the node itself"),
        pytest.param(0.1, 5.4, 2.6, 0, 8, 2.7, id="competing processes"),
        pytest.param(2.7, 2.7, 5.3, 0, 2.7, 2.7, id="quota"),
        pytest.param(2, 2, 2, 4, 8, 2.75, id="steal time"),
        pytest.param(6, 2, 2, 4, 8, 2.75, id="steal time that the processes' time includes"),
        pytest.param(0.1, 0.1, 7.7, 0.2, 8, 5.6, id="steal time at idle"),
        pytest.param(1, 0, 0, 0, 8, 8, id="a sandbox without counters"),
        pytest.param(1, 1, 7, -200, 8, 8, id="a counter that decreases"),
    ],
)
def test_available_cores(own, busy, idle, steal, max_cores, expected_cores):
    first, last = CpuSample(0, 0, 0, 0, 0), CpuSample(1, own, busy, idle, steal)
    assert compute_usage(first, last, max_cores).available_cores == pytest.approx(expected_cores)


def test_meter_reads_only_its_own_cpus_and_counts_nice_time_as_taken(tmp_path, monkeypatch):
    monkeypatch.setattr(cpu_meter, "STAT_PATH", stat_path := tmp_path / "stat")
    monkeypatch.setattr(cpu_meter, "read_core_limit", lambda: math.inf)
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: {2, 10})
    meter = CpuMeter(2, list)
    for now in (0, 100):
        ticks = now * os.sysconf("SC_CLK_TCK")
        idle, nice = f"0 0 0 {ticks} 0 0 0 0 0 0", f"0 {ticks} 0 0 0 0 0 0 0 0"
        stat_path.write_text(f"cpu  {idle}\ncpu1 {idle}\ncpu2 {nice}\ncpu10 {idle}\nctxt 1\n")
        meter.record_sample(now)
    assert meter.usage.available_cores == pytest.approx(1, abs=0.1)


def test_meter_counts_the_time_of_the_nodes_other_processes():
    code = "import time\nwhile time.process_time() < 0.3: pass\nprint(flush=True)\ninput()"
    process_ids = []
    meter = CpuMeter(1, lambda: process_ids)
    meter.record_sample(0)
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", code], **pipes) as worker:
        process_ids.append(worker.pid)
        worker.stdout.readline()
        meter.record_sample(1)
        worker.communicate(b"\n")
    assert meter.usage.used_cores >= 0.25
    meter.record_sample(2)  # The worker has ended, and its time remains counted.
    assert meter.usage.used_cores >= 0.125


def test_quota_or_affinity_separates_a_node_from_those_on_its_machine(monkeypatch):
    def measure_supply():
        (meter := CpuMeter(8, list)).record_sample(time.monotonic())
        return meter.get_supply()

    monkeypatch.setattr(cpu_meter, "read_core_limit", lambda: math.inf)
    shared = measure_supply()
    assert measure_supply().pool_id == shared.pool_id
    monkeypatch.setattr(cpu_meter, "read_core_limit", lambda: 0.5)
    limited = measure_supply()
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: {10_000})
    assert limited.available_cores == 0.5
    assert len({shared.pool_id, limited.pool_id, measure_supply().pool_id}) == 3


def create_peer_statuses(count, cores=6.0, first_index=1, **fields):
    indices = range(first_index, first_index + count)
    return [create_status(i, cpu=CpuSupply(cores, i, 8), **fields) for i in indices]


def list_verdicts(detector, times, usage, peers=None, is_round_active=True, voter_count=27):
    peers, verdicts = create_peer_statuses(26) if peers is None else peers, []
    for now in times:
        own = CpuSupply(usage.available_cores, OWN_POOL_ID, 8)
        detector.update_state(own, usage, peers, voter_count, is_round_active, now)
        verdicts.append(detector.is_slow)
    return verdicts


def test_loaded_node_is_slow_after_a_second_and_an_idle_one_after_four():
    assert list_verdicts(SlowCpuDetector(0, 8), [0, 0.5, 1], LOADED) == [False, False, True]
    verdicts = list_verdicts(SlowCpuDetector(0, 8), [0, 3.5, 4], IDLE_BESIDE_COMPETITORS)
    assert verdicts == [False, False, True]


def test_interrupted_shortage_is_not_confirmed():
    detector = SlowCpuDetector(0, 8)
    usages = [LOADED, HEALTHY] * 10
    assert not any(list_verdicts(detector, [now], usage)[0] for now, usage in enumerate(usages))


def test_smaller_machine_is_slow_only_while_it_needs_more_cores():
    detector = SlowCpuDetector(0, 2)
    assert not any(list_verdicts(detector, range(100), CpuUsage(2, 0.5)))
    assert not any(list_verdicts(detector, range(100, 200), LOADED, is_round_active=False))
    assert list_verdicts(detector, [200, 201], LOADED) == [False, True]


@pytest.mark.parametrize(
    "peers",
    [
        pytest.param(create_peer_statuses(26, 3.9), id="all are short"),
        pytest.param(create_peer_statuses(13) + create_peer_statuses(13, 3, 14), id="half are"),
        pytest.param(create_peer_statuses(13), id="the others are no quorum"),
        pytest.param(create_peer_statuses(26, has_slow_disk=True), id="the others are unfit"),
        pytest.param(
            [create_status(i, cpu=CpuSupply(8, OWN_POOL_ID)) for i in range(1, 27)],
            id="the others run on the same CPUs",
        ),
    ],
)
def test_node_is_not_slow_unless_a_quorum_could_relieve_it(peers):
    assert not any(list_verdicts(SlowCpuDetector(0, 8), range(30), LOADED, peers))


def test_larger_machine_is_slow_if_it_gets_less_than_the_smaller_ones():
    assert list_verdicts(SlowCpuDetector(0, 64), [0, 1], LOADED) == [False, True]


def test_least_busy_node_is_not_slow_if_competitors_fill_every_machine():
    usage, peers = CpuUsage(0.1, 0.1), create_peer_statuses(26, 0.3)
    assert not any(list_verdicts(SlowCpuDetector(0, 8), range(30), usage, peers))


@pytest.mark.parametrize(("published_at", "cleared_at"), [(10, 61), (200, 229), (5000, 901)])
def test_relieved_node_returns_after_the_round(published_at, cleared_at):
    list_verdicts(detector := SlowCpuDetector(0, 8), [0, 1], LOADED)
    verdicts = [
        list_verdicts(detector, [now], HEALTHY, is_round_active=now < published_at)[0]
        for now in range(2, 1000)
    ]
    assert verdicts == [now < cleared_at for now in range(2, 1000)]


def test_verdict_outlasts_a_loss_of_the_quorum():
    list_verdicts(detector := SlowCpuDetector(0, 8), [0, 1], LOADED)
    assert list_verdicts(detector, [2], HEALTHY, peers=[]) == [True]
    assert list_verdicts(detector, [3], HEALTHY) == [True]


def exchange_statuses(detectors, cores, times):
    """Return the nodes with the verdict at each time. Each node sees the previous statuses."""
    verdicts = []
    for now in times:
        statuses = [
            create_status(i, cpu=CpuSupply(cores[i], i, 8), has_slow_cpu=detector.is_slow)
            for i, detector in enumerate(detectors)
        ]
        for i, detector in enumerate(detectors):
            peers = statuses[:i] + statuses[i + 1 :]
            list_verdicts(detector, [now], CpuUsage(cores[i], 2), peers, voter_count=len(cores))
        verdicts.append({i for i, detector in enumerate(detectors) if detector.is_slow})
    return verdicts


@pytest.mark.parametrize(("voter_count", "expected_indices"), [(9, {1}), (27, {1, 2, 3, 4})])
def test_lowest_indices_keep_simultaneous_verdicts_and_no_slower_node_displaces_them(
    voter_count, expected_indices
):
    cores = [8, 2.5, 2.4, 2.3, 2.2, 2.1][: len(expected_indices) + 2]
    cores += [8] * (voter_count - len(cores))
    detectors = [SlowCpuDetector(index, 8) for index in range(voter_count)]
    assert exchange_statuses(detectors, cores, range(10))[2:] == [expected_indices] * 8
    cores[0] = 0.1
    assert exchange_statuses(detectors, cores, range(10, 100)) == [expected_indices] * 90


def test_tie_for_the_last_verdict_spares_older_ones_of_higher_indices():
    cores, detectors = [8] * 24 + [2] * 3, [SlowCpuDetector(index, 8) for index in range(27)]
    exchange_statuses(detectors, cores, range(10))
    cores[:4] = [2, 1, 1, 1]
    verdicts = exchange_statuses(detectors, cores, range(10, 30))
    assert verdicts[1:] == [{0, 1, 2, 3, 24, 25, 26}] + [{0, 24, 25, 26}] * 18


@expect_failure("at most one node in six has the verdict")
def test_two_slow_nodes_of_nine_are_both_relieved():
    detectors = [SlowCpuDetector(index, 8) for index in range(9)]
    assert exchange_statuses(detectors, [2, 2] + [8] * 7, range(30))[-1] == {0, 1}
