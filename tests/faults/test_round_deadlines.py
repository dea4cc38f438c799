"""Neither bad sites, an outage, overload nor a clock makes honest sites lose their round."""

import io
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from pathlib import Path

import numpy as np
import psutil
import pytest
from msgspec.structs import replace

from petrel.client.errors import ProblemError
from petrel.client.network.transport import Transport
from petrel.protocol.messages import ProxySetInfo
from petrel.simulation.local_cluster import LocalCluster
from tests.admin.operator_support import upload_predictions, wait_until
from tests.client.network import FINDING_COUNT, IMAGE_COUNT, create_predictions

WINDOW_SECONDS = 8
MIN_UPLOADS = 3
TICK_SECONDS = 0.1
SETTINGS = {
    "round.period_seconds": 0,
    "round.window_seconds": WINDOW_SECONDS,
    "aggregation.shard_cell_count": 300,
}
SLOW_PIPELINE = f"""
import asyncio, os, pathlib, sys, time
if "node" in sys.orig_argv:
    from petrel.server.upload.pipeline import Pipeline
    def delay_method(name):
        method, path = getattr(Pipeline, name), pathlib.Path(__file__).with_name(name)
        async def call_later(*arguments):
            if path.exists():
                await asyncio.sleep(float(path.read_text()))
            return await method(*arguments)
        setattr(Pipeline, name, call_later)
    delay_method("add_chunk")
    delay_method("finish_body")

    from petrel.server.scheduling.scheduler import Scheduler
    from petrel.server.scheduling.screener import Screener
    advance_schedule, loses_all_labels = Scheduler.advance_schedule, Screener.loses_all_labels
    event_log = pathlib.Path(__file__).with_name("scheduler-events").open("a")
    ticker, screenings = None, []
    def record_event(kind):
        event_log.write("%s %d %f\\n" % (kind, os.getpid(), time.time()))
        event_log.flush()
    async def record_ticks():
        while True:
            await asyncio.sleep({TICK_SECONDS})
            if not screenings:
                record_event("tick")
    async def record_step(scheduler):
        global ticker
        ticker = ticker or asyncio.create_task(record_ticks())
        record_event("step")
        await advance_schedule(scheduler)
    async def screen_without_ticks(*arguments):
        screenings.append(None)
        try:
            return await loses_all_labels(*arguments)
        finally:
            screenings.pop()
    Scheduler.advance_schedule, Screener.loses_all_labels = record_step, screen_without_ticks
"""


class FaultyCluster(LocalCluster):
    """Each node has its own wall clock, and the methods of its upload pipeline can be delayed."""

    def __init__(self, directory, node_count, settings):
        shape = (IMAGE_COUNT, FINDING_COUNT)
        super().__init__(directory / "cluster", node_count, *shape, SETTINGS | settings)
        (self.directory / "sitecustomize.py").write_text(SLOW_PIPELINE)
        source_path = Path(__file__).parent / "testbed" / "clock_offset.c"
        command = ["cc", "-shared", "-fPIC", "-o", self.directory / "clock.so", source_path]
        subprocess.run(command, check=True)
        for node_index in range(node_count):
            (self.directory / f"clock-{node_index}").write_bytes(bytes(8))

    def start_node(self, node_index):
        with pytest.MonkeyPatch.context() as patch:
            patch.setenv("PYTHONPATH", str(self.directory), prepend=":")
            patch.setenv("LD_PRELOAD", str(self.directory / "clock.so"))
            patch.setenv("CLOCK_OFFSET_PATH", str(self.directory / f"clock-{node_index}"))
            super().start_node(node_index)

    def set_clock_offset(self, node_index, offset_seconds):
        with (self.directory / f"clock-{node_index}").open("r+b") as file:
            file.write(offset_seconds.to_bytes(8, sys.byteorder, signed=True))

    def delay_pipeline(self, method_name, seconds):
        (self.directory / "delay").write_text(str(seconds))
        (self.directory / "delay").replace(self.directory / method_name)

    def enrol_sites(self, site_count):
        self.sites = self.add_sites([f"site-{index}" for index in range(site_count)])
        response = self.operator.transport.send_request("GET", "/v1/proxy-set")
        self.proxy_set_id = response.decode(ProxySetInfo).id

    def begin_round(self, honest_count=MIN_UPLOADS):
        """Abandon the open round, and upload to the next from the first `honest_count` sites."""
        self.number = self.operator.get_current_round().round + 1
        self.operator.abandon_round(self.number - 1)
        timeout_at = time.monotonic() + 120
        while (current := self.operator.get_current_round()).state != "open":
            assert time.monotonic() < timeout_at, f"round {self.number} did not open"
            time.sleep(0.01)
        self.deadline = current.deadline
        self.upload_sites(range(honest_count))

    def upload_sites(self, site_indices, create=create_predictions):
        with ThreadPoolExecutor(8) as executor:
            list(executor.map(lambda i: self.upload_body(i, encode_body(create(i))), site_indices))

    def upload_body(self, site_index, body):
        headers = {"Idempotency-Key": str(self.number), "Petrel-Proxy-Set": self.proxy_set_id}
        path = f"/v1/rounds/{self.number}/upload"
        with Transport(self.sites[site_index], retry_seconds=30) as transport:
            transport.call_with_retries(
                lambda endpoint: transport.send_once(
                    endpoint, "PUT", path, headers=headers, body=body
                )
            )

    def sleep_until(self, seconds_after_deadline):
        remaining = (self.deadline - datetime.now(UTC)).total_seconds() + seconds_after_deadline
        assert remaining > 0, "the preceding steps took too long"
        time.sleep(remaining)

    def wait_for_close(self):
        """Return the seconds from the original deadline to the close."""
        timeout_at = time.monotonic() + 60
        while (report := self.operator.get_round(self.number)).state == "open":
            assert time.monotonic() < timeout_at, "the round did not close"
            time.sleep(0.05)
        return (report.closed_at - self.deadline).total_seconds()

    def check_close(self, min_seconds, max_seconds):
        """Require a close between `min_seconds` and `max_seconds` after the original deadline.

        The upper limit omits what depends on the machine's load: the screening in the closing
        step, and the lateness of the coordinator's timers. So it counts steps and timer ticks.
        """
        close_seconds = self.wait_for_close()
        assert close_seconds >= min_seconds
        lines = (self.directory / "scheduler-events").read_text().split("\n")[:-1]
        events = [
            (kind, process_id, seconds)
            for kind, process_id, timestamp in map(str.split, lines)
            if (seconds := float(timestamp) - self.deadline.timestamp()) < close_seconds
        ]
        steps = [(seconds, process_id) for kind, process_id, seconds in events if kind == "step"]
        assert steps, "no step of the scheduler was recorded"
        assert sum(seconds >= max_seconds for seconds, _ in steps) <= 1
        _, coordinator_id = max(steps)
        ticks = [event[2] for event in events if event[:2] == ("tick", coordinator_id)]
        assert ticks, "no tick of the coordinator was recorded"
        tick_count = sum(seconds >= min_seconds for seconds in ticks)
        assert tick_count * TICK_SECONDS <= max_seconds - min_seconds


def encode_body(predictions):
    stream = io.BytesIO()
    np.save(stream, predictions.astype(np.float32))
    return stream.getvalue()


def iterate_slowly(body, part_count, pause_seconds):
    for part in np.array_split(np.frombuffer(body, np.uint8), part_count):
        yield part.tobytes()
        time.sleep(pause_seconds)


BODY = encode_body(create_predictions(MIN_UPLOADS))


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    settings = {"round.min_uploads": MIN_UPLOADS}
    with FaultyCluster(tmp_path_factory.mktemp("deadlines"), 3, settings) as cluster:
        cluster.enrol_sites(6)
        yield cluster


@pytest.fixture
def cluster(shared_cluster):
    shared_cluster.begin_round()
    yield shared_cluster
    shared_cluster.set_clock_offset(0, 0)
    for method_name in ("add_chunk", "finish_body"):
        shared_cluster.delay_pipeline(method_name, 0)
    for node_index in range(shared_cluster.node_count):
        if not shared_cluster.is_running(node_index):
            shared_cluster.start_node(node_index)
    shared_cluster.wait_until_ready()


FAULTY_PREDICTIONS = {
    "abstaining": lambda _: np.full((IMAGE_COUNT, FINDING_COUNT), np.nan),
    "random": lambda seed: np.random.default_rng(seed).random((IMAGE_COUNT, FINDING_COUNT)),
    "identical": lambda _: np.random.default_rng(7).random((IMAGE_COUNT, FINDING_COUNT)),
}


@pytest.mark.parametrize("kind", FAULTY_PREDICTIONS)
def test_bad_sites_neither_close_a_round_nor_hold_it_open(tmp_path, kind):
    """With 200 sites, 30 may be faulty, and the default round.min_uploads is 64.

    Up to 120 uploads must fit in one window, also on a fraction of a core.
    """
    with FaultyCluster(tmp_path, 1, {"round.window_seconds": 5 * WINDOW_SECONDS}) as cluster:
        cluster.enrol_sites(200)
        cluster.begin_round(honest_count=50)
        cluster.upload_sites(range(170, 200), FAULTY_PREDICTIONS[kind])
        cluster.sleep_until(2)
        assert cluster.operator.get_round(cluster.number).state == "open"
        assert cluster.operator.get_round(cluster.number).awaits_screening
        cluster.upload_sites(range(50, 170))
        last_receipt_seconds = (datetime.now(UTC) - cluster.deadline).total_seconds()
        assert cluster.wait_for_close() < last_receipt_seconds + WINDOW_SECONDS

        cluster.begin_round(honest_count=64)
        cluster.upload_sites(range(170, 200), FAULTY_PREDICTIONS[kind])
        cluster.check_close(0, 2)


def test_round_closes_once_no_site_is_missing_whatever_screening_finds(shared_cluster):
    shared_cluster.begin_round(honest_count=1)
    shared_cluster.upload_sites(range(1, 6), FAULTY_PREDICTIONS["abstaining"])
    assert shared_cluster.wait_for_close() < 0


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_sites_can_retry_after_an_outage_across_the_deadline(cluster, fault):
    processes = [psutil.Process(cluster.get_process_id(index)) for index in range(3)]
    cluster.sleep_until(-2)
    for node_index, process in enumerate(processes):
        cluster.kill_node(node_index) if fault == "kill" else process.send_signal(signal.SIGSTOP)
    cluster.sleep_until(2)
    for node_index, process in enumerate(processes):
        cluster.start_node(node_index) if fault == "kill" else process.send_signal(signal.SIGCONT)
    cluster.wait_until_ready([0])
    time.sleep(2)
    cluster.upload_body(MIN_UPLOADS, BODY)
    assert cluster.operator.get_current_round().deadline > datetime.now(UTC)
    cluster.wait_for_close()


@pytest.mark.parametrize("offset_seconds", [3600, -3600])
@pytest.mark.parametrize("is_node_down", [False, True])
def test_coordinator_clock_moves_no_deadline(cluster, offset_seconds, is_node_down):
    cluster.set_clock_offset(0, offset_seconds)
    if is_node_down:
        psutil.Process(cluster.get_process_id(2)).terminate()
    cluster.sleep_until(-2)
    cluster.upload_body(MIN_UPLOADS, BODY)
    assert 0 <= cluster.wait_for_close() < WINDOW_SECONDS
    requested_at, tolerance = datetime.now(UTC), timedelta(seconds=2)
    current = cluster.operator.get_current_round()
    assert requested_at - tolerance < current.server_time < datetime.now(UTC) + tolerance
    assert current.opens_at == cluster.operator.get_round(cluster.number).closed_at
    assert current.opens_at < requested_at + tolerance


@pytest.mark.parametrize("offset_seconds", [3600, -3600])
def test_coordinator_clock_dates_no_manifest(cluster, offset_seconds):
    cluster.set_clock_offset(0, offset_seconds)
    wait_until(lambda: cluster.operator.get_round(cluster.number).teacher_version)
    [manifest] = cluster.operator.list_teachers(1)
    assert abs(manifest.published_at - datetime.now(UTC)) < timedelta(minutes=10)


def test_gateway_clock_dates_no_receipt(cluster):
    cluster.begin_round(honest_count=0)  # No deadline closes this round.
    cluster.set_clock_offset(0, 3600)
    site = replace(cluster.sites[MIN_UPLOADS], preferred_endpoint_index=0)
    receipt = upload_predictions(site, np.load(io.BytesIO(BODY)))
    assert abs(receipt.saved_at - datetime.now(UTC)) < timedelta(minutes=10)


@pytest.mark.parametrize("wrong_index", [0, 1])
def test_slow_one_of_two_clocks_moves_no_window_after_a_restart(tmp_path, wrong_index):
    with FaultyCluster(tmp_path, 2, {"round.window_seconds": 7200}) as cluster:
        opens_at = cluster.operator.get_current_round().opens_at
        cluster.set_clock_offset(wrong_index, -1800)

        cluster.kill_node(0)
        cluster.start_node(0)
        cluster.wait_until_ready()

        # The coordinator extends the deadline for the outage, or plans the window again.
        deadline = opens_at + timedelta(seconds=7200)
        wait_until(lambda: cluster.operator.get_current_round().deadline != deadline)
        current = cluster.operator.get_current_round()
        assert current.opens_at == opens_at and current.deadline > deadline


def test_clock_jump_of_a_single_node_closes_no_round(tmp_path):
    with FaultyCluster(tmp_path, 1, {"round.min_uploads": MIN_UPLOADS}) as cluster:
        cluster.enrol_sites(6)
        cluster.begin_round()
        cluster.set_clock_offset(0, 3600)
        cluster.sleep_until(-2)
        cluster.upload_body(MIN_UPLOADS, BODY)
        cluster.set_clock_offset(0, 0)
        assert 0 <= cluster.wait_for_close() < 2 * WINDOW_SECONDS


def test_body_that_arrived_by_the_deadline_is_committed_however_long_that_takes(cluster):
    cluster.delay_pipeline("finish_body", WINDOW_SECONDS + 3)
    cluster.sleep_until(-1)
    cluster.upload_body(MIN_UPLOADS, BODY)
    cluster.check_close(0, WINDOW_SECONDS + 5)


def test_upload_that_the_cluster_slows_down_gets_more_time(cluster):
    cluster.delay_pipeline("add_chunk", 1)
    cluster.sleep_until(-2)
    cluster.upload_body(MIN_UPLOADS, iterate_slowly(BODY, 5, 1))
    cluster.check_close(2, WINDOW_SECONDS)


@pytest.mark.parametrize(
    ("delay_seconds", "max_extension_seconds"), [(0, 0), (1, WINDOW_SECONDS)], ids=["site", "node"]
)
def test_endless_upload_extends_the_deadline_by_a_window_only_if_the_node_is_slow(
    cluster, delay_seconds, max_extension_seconds
):
    cluster.delay_pipeline("add_chunk", delay_seconds)
    with ThreadPoolExecutor(1) as executor:
        upload = executor.submit(cluster.upload_body, MIN_UPLOADS, iterate_slowly(BODY, 40, 0.5))
        cluster.check_close(max_extension_seconds, max_extension_seconds + 2)
        with pytest.raises(ProblemError, match="closed"):
            upload.result()
