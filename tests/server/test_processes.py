"""Channels, and real worker processes that are killed, stopped or orphaned."""

import asyncio
import gc
import os
import signal
import socket
import subprocess
import sys
import time
from contextlib import ExitStack, closing, suppress
from itertools import chain
from pathlib import Path
from unittest.mock import Mock

import psutil
import pytest

from petrel.protocol.errors import ApiError, ConflictError, ErrorCode, PetrelError
from petrel.server.processes import supervisor
from petrel.server.processes.channel import Channel, Descriptor, WorkerLostError
from petrel.server.processes.compute_pool import FIRST_TIMEOUT_SECONDS, ComputePool
from petrel.server.processes.launcher import ForkingLauncher, serve_channel
from petrel.server.processes.shared_memory import SharedMemory, SharedValue
from tests.expected_failures import expect_failure
from tests.metadata.simulated_etcd import VirtualTimeLoop

pytestmark = pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")


class Service:
    def __init__(self):
        self.events = []
        self.started, self.cancelled = asyncio.Event(), asyncio.Event()

    async def record_event(self, event):
        self.events.append(event)

    async def echo_value(self, value):
        return value

    async def raise_error(self, name, *_):
        raise {"conflict": ConflictError, "defect": KeyError}[name]("detail")

    async def wait_forever(self):
        self.started.set()
        try:
            await asyncio.Future()
        finally:
            self.cancelled.set()


@pytest.fixture
async def channels():
    pair = [Channel(end, Service()) for end in socket.socketpair()]
    yield pair
    for channel in pair:
        channel.close()


async def test_large_and_small_messages_keep_their_order(channels):
    events = [os.urandom(size) for size in (3, 5_000_000, 0, 300_000, 1)]
    await asyncio.gather(*(channels[0].call(Service.record_event, memoryview(e)) for e in events))
    assert channels[1].service.events == events


async def test_descriptors_reach_their_own_messages(channels):
    def create_descriptor(index):
        descriptor = Descriptor(os.memfd_create("test"))
        os.write(descriptor.fileno(), bytes([index]))
        return descriptor

    values = [(bytes(index * 20_000), create_descriptor(index)) for index in range(30)]
    replies = await asyncio.gather(*(channels[0].call(Service.echo_value, v) for v in values))
    assert [os.pread(reply[1].fileno(), 1, 0)[0] for reply in replies] == list(range(30))


async def test_error_keeps_its_type_and_a_defect_becomes_an_internal_error(channels):
    with pytest.raises(ConflictError, match="detail"):
        await channels[0].call(Service.raise_error, "conflict")
    with pytest.raises(ApiError) as error:
        await channels[0].call(Service.raise_error, "defect")
    assert error.value.code is ErrorCode.INTERNAL_ERROR


async def test_cancellation_reaches_the_handler(channels):
    call = asyncio.create_task(channels[0].call(Service.wait_forever))
    await channels[1].service.started.wait()
    call.cancel()
    with pytest.raises(asyncio.CancelledError):
        await call
    await asyncio.wait_for(channels[1].service.cancelled.wait(), 5)


async def test_close_fails_calls_and_cancels_handlers(channels):
    call = asyncio.create_task(channels[0].call(Service.wait_forever))
    await channels[1].service.started.wait()
    channels[1].close()
    with pytest.raises(WorkerLostError):
        await call
    assert channels[1].service.cancelled.is_set()


async def test_call_fails_if_its_own_message_is_the_first_to_find_the_other_side_closed(channels):
    channels[1].close()
    with pytest.raises(WorkerLostError):
        async with asyncio.timeout(5):
            await channels[0].call(Service.echo_value, 1)


class FailingSocket(socket.socket):
    """The first call of `failing_method` transfers its bytes, and then cannot allocate a result."""

    failing_method = None

    def recvmsg(self, *arguments):
        return self._return_result("recvmsg", super().recvmsg(*arguments))

    def sendmsg(self, *arguments):
        return self._return_result("sendmsg", super().sendmsg(*arguments))

    def _return_result(self, method_name, result):
        if self.failing_method == method_name:
            self.failing_method = None
            raise MemoryError
        return result


@pytest.mark.parametrize(("method_name", "size"), [("recvmsg", 1), ("sendmsg", 2**22)])
async def test_lack_of_memory_after_a_transfer_fails_the_call(method_name, size):
    own_end, other_end = socket.socketpair()
    connection = FailingSocket(fileno=other_end.detach())
    connection.failing_method = method_name
    with (
        closing(Channel(own_end)) as channel,
        closing(Channel(connection, Service())),
        pytest.raises(WorkerLostError),
    ):
        await asyncio.wait_for(channel.call(Service.echo_value, bytes(size)), 10)


@pytest.fixture
def disabled_collector():
    gc.disable()
    yield
    gc.enable()


@pytest.mark.parametrize("is_lost", [False, True])
async def test_failed_call_closes_its_descriptors_without_a_garbage_collection(
    channels, disabled_collector, is_lost
):
    client, accepted = socket.socketpair()
    client.setblocking(False)
    loop = asyncio.get_running_loop()
    if is_lost:
        loop.call_soon(channels[1].close)
    with suppress(ApiError):
        await channels[0].call(Service.raise_error, "conflict", Descriptor(accepted.detach()))
    with client:
        assert await asyncio.wait_for(loop.sock_recv(client, 1), 5) == b""


@pytest.fixture
async def launcher():
    existing = set(psutil.Process().children())
    launcher = ForkingLauncher()
    [launcher.process] = set(psutil.Process().children()) - existing
    yield launcher
    launcher.close()


@pytest.fixture
async def pool(launcher, monkeypatch):
    monkeypatch.setattr(supervisor, "PING_INTERVAL_SECONDS", 0.05)
    monkeypatch.setattr(supervisor, "ANSWER_INTERVAL_SECONDS", 0.3)
    pool = ComputePool(launcher, 2)
    job = asyncio.create_task(pool.run())
    yield pool
    job.cancel()
    await asyncio.wait([job])


def fail_once(marker_path, signal_number):
    """Return the ID of the second process that runs this. With signal 0, the first one sleeps."""
    if not marker_path.exists():
        marker_path.write_text(str(os.getpid()))
        os.kill(os.getpid(), signal_number)
        time.sleep(60)
    return os.getpid()


def copy_value(value, memory):
    memory.write_bytes(3, value.load_value())


def wait_for_exit(process_id):
    def has_ended():
        try:
            return psutil.Process(process_id).status() == psutil.STATUS_ZOMBIE
        except psutil.NoSuchProcess:
            return True

    deadline = time.monotonic() + 10
    while not has_ended():
        assert time.monotonic() < deadline, f"process {process_id} is still running"
        time.sleep(0.01)


async def test_worker_reads_a_shared_value_and_writes_shared_memory(pool):
    memory, buffer = SharedMemory(), bytearray(8)
    await pool.run_job(copy_value, SharedValue(b"votes"), memory)
    memory.read_parts([(0, buffer)])
    assert buffer == b"\0\0\0votes"


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP, 0])
async def test_worker_that_dies_stops_or_hangs_costs_a_retry(pool, tmp_path, signal_number):
    pool._timeout_seconds = 30 if signal_number else 1
    marker_path = tmp_path / "marker"
    process_id = await asyncio.wait_for(pool.run_job(fail_once, marker_path, signal_number), 20)
    assert process_id not in (int(marker_path.read_text()), os.getpid())
    wait_for_exit(int(marker_path.read_text()))


async def test_failed_job_leaves_no_shared_memory_in_its_worker(disabled_collector, pool, launcher):
    def list_links():
        paths = (Path(f"/proc/{worker.pid}/fd").iterdir() for worker in launcher.process.children())
        return [os.path.realpath(path) for path in chain.from_iterable(paths)]

    with pytest.raises(ApiError, match="short read"):
        await pool.run_job(SharedMemory.read_parts, SharedMemory(), [(0, bytearray(1))])
    async with asyncio.timeout(3):
        while any("memfd:petrel" in link for link in list_links()):
            await asyncio.sleep(0.01)


async def test_job_that_is_slower_than_the_first_timeout_finishes(pool):
    pool._timeout_seconds = 0.5
    assert await pool.run_job(time.sleep, 0.6) is None


def hold_interpreter_lock(seconds):
    """Like one long call of a native function, it lets no other thread of the worker run."""
    sys.setswitchinterval(10 * seconds)
    time.sleep(0.01)  # A thread that already waits for the lock has the previous interval.
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        pass
    return seconds


async def test_job_that_holds_the_interpreter_lock_past_the_ping_timeout_finishes(pool):
    assert await pool.run_job(hold_interpreter_lock, 3) == 3


def hold_interpreter_lock_once(marker_path):
    if not marker_path.exists():
        marker_path.write_text(str(os.getpid()))
        hold_interpreter_lock(3600)


async def test_silent_worker_that_uses_the_cpu_is_replaced_after_the_ping_timeout(pool, tmp_path):
    job = pool.run_job(hold_interpreter_lock_once, tmp_path / "marker")
    await asyncio.wait_for(job, FIRST_TIMEOUT_SECONDS / 4)
    wait_for_exit(int((tmp_path / "marker").read_text()))


async def test_job_that_never_releases_the_interpreter_lock_times_out(pool):
    pool._timeout_seconds = 0.3
    with pytest.raises(WorkerLostError):
        await pool.run_job(hold_interpreter_lock, 3600)


async def test_worker_that_stops_before_its_first_answer_is_killed(tmp_path, monkeypatch):
    def stop_first_worker(connection):
        fail_once(marker_path, signal.SIGSTOP)
        return serve_channel(connection)

    marker_path = tmp_path / "marker"
    monkeypatch.setattr("petrel.server.processes.launcher.serve_channel", stop_first_worker)
    with closing(ForkingLauncher()) as launcher:
        pool = ComputePool(launcher, 1)
        job = asyncio.create_task(pool.run())
        try:
            assert await pool.run_job(abs, -2) == 2
            wait_for_exit(int(marker_path.read_text()))
        finally:
            job.cancel()
            await asyncio.wait([job])


async def test_job_that_kills_every_worker_fails_and_the_pool_recovers(pool):
    with pytest.raises(WorkerLostError):
        await pool.run_job(os._exit, 1)
    assert await pool.run_job(abs, -2) == 2


async def test_unused_worker_gets_no_ping_until_its_next_job(pool, launcher):
    await asyncio.gather(pool.run_job(time.sleep, 0.1), pool.run_job(time.sleep, 0.1))
    await asyncio.sleep(1)
    workers = launcher.process.children()
    for worker in workers:
        worker.suspend()
    await asyncio.sleep(2)
    assert launcher.process.children() == workers
    assert await asyncio.wait_for(pool.run_job(abs, -2), 20) == 2


async def test_pause_of_the_node_kills_no_worker(pool, launcher, monkeypatch):
    monkeypatch.setattr(supervisor, "MAX_UNUSED_SECONDS", 0)
    await asyncio.gather(pool.run_job(time.sleep, 0.1), pool.run_job(time.sleep, 0.1))
    workers = launcher.process.children()
    for worker in workers:
        worker.suspend()
    await asyncio.sleep(0.1)
    time.sleep(2)
    for worker in workers:
        worker.resume()
    await asyncio.sleep(0.5)
    assert launcher.process.children() == workers and len(workers) == 2


class OverloadedService:
    def __init__(self, channel):
        self._channel = channel

    async def handle_requests(self, request_count):
        """All requests run in one iteration of the event loop, which reads no ping meanwhile."""

        async def handle_request(index):
            time.sleep(0.1)
            await self._channel.call(Service.record_event, index)

        await asyncio.gather(*map(handle_request, range(request_count)))


async def test_overloaded_worker_that_still_calls_its_node_is_not_killed(launcher, monkeypatch):
    monkeypatch.setattr(supervisor, "PING_INTERVAL_SECONDS", 0.05)
    monkeypatch.setattr(supervisor, "ANSWER_INTERVAL_SECONDS", 0.3)
    service = Service()
    worker = supervisor.WorkerProcess(launcher, "bytes", OverloadedService, service)
    job = asyncio.create_task(worker.run())
    try:
        channel = await worker.wait_for_channel()
        await channel.call(OverloadedService.handle_requests, 25)
    finally:
        job.cancel()
        await asyncio.wait([job])
    assert service.events == list(range(25))


async def test_end_of_the_launcher_ends_the_node(launcher):
    launcher.process.kill()
    with pytest.raises(PetrelError, match="launcher"):
        await launcher.watch_launcher()


NODE_SCRIPT = """
import asyncio, os
from petrel.server.processes.compute_pool import ComputePool
from petrel.server.processes.launcher import ForkingLauncher

async def run_node(launcher):
    pool = ComputePool(launcher, 1)
    job = asyncio.create_task(pool.run())
    print(await pool.run_job(os.getpid), flush=True)
    await job

asyncio.run(run_node(ForkingLauncher()))
"""


def test_stopped_worker_and_launcher_end_with_their_node():
    with subprocess.Popen([sys.executable, "-c", NODE_SCRIPT], stdout=subprocess.PIPE) as node:
        worker = psutil.Process(int(node.stdout.readline()))
        processes = [worker, worker.parent()]
        for process in processes:
            process.suspend()
        node.kill()
    for process in processes:
        wait_for_exit(process.pid)


MISSES_SLOW_LOSSES = expect_failure("losses over 1 s apart are no crash loop, so the node is ready")


@pytest.mark.parametrize(
    ("lifetimes", "expected"),
    [
        pytest.param([0, 0], True, id="all crash"),
        pytest.param([0, 2], False, id="one works for 2 s"),
        pytest.param([0, None], False, id="one is starved"),
        pytest.param([2, 2], True, id="all end after 2 s", marks=MISSES_SLOW_LOSSES),
        pytest.param([None, None], True, id="all hang", marks=MISSES_SLOW_LOSSES),
    ],
)
def test_crash_loop_needs_every_worker_to_end_at_once(lifetimes, expected):
    """A worker whose lifetime is None is killed for its silence."""

    def create_worker(lifetime_seconds):
        async def start_worker(name):
            connection, worker_connection = socket.socketpair()
            if lifetime_seconds is None:
                connections.callback(worker_connection.close)
            else:
                asyncio.get_running_loop().call_later(lifetime_seconds, worker_connection.close)
            return 0, connection

        return supervisor.WorkerProcess(Mock(start_worker=start_worker), "test", id)

    async def collect_verdicts():
        workers, verdicts = list(map(create_worker, lifetimes)), []
        running = asyncio.gather(*(worker.run() for worker in workers))
        for _ in range(300):
            await asyncio.sleep(0.5)
            verdicts.append(supervisor.describe_crash_loop(workers, "test") is not None)
        running.cancel()
        await asyncio.wait([running])
        return verdicts

    with ExitStack() as connections, asyncio.Runner(loop_factory=VirtualTimeLoop) as runner:
        verdicts = runner.run(collect_verdicts())
    assert not verdicts[0]
    assert any(verdicts) == verdicts[-1] == expected


@pytest.mark.parametrize(
    "is_used",
    [True, pytest.param(False, marks=expect_failure("an unused worker gets a ping every 32 s"))],
)
def test_hung_worker_is_replaced_within_10_virtual_seconds(is_used):
    async def measure_replacement_seconds():
        loop, workers = asyncio.get_running_loop(), asyncio.Queue()

        async def start_worker(name):
            connection, worker_connection = socket.socketpair()
            worker_channel = Channel(worker_connection)
            worker_channel.service = worker_channel
            connections.callback(worker_channel.close)
            workers.put_nowait(worker_connection)
            return 0, connection

        worker = supervisor.WorkerProcess(Mock(start_worker=start_worker), "test", id)
        running = asyncio.create_task(worker.run())
        channel = await worker.wait_for_channel()
        await asyncio.sleep(5)
        if is_used:
            await channel.call(supervisor.answer_ping)
        loop.remove_reader(await workers.get())  # The worker stops reading its calls.
        hung_at = loop.time()
        await workers.get()
        replacement_seconds = loop.time() - hung_at
        running.cancel()
        await asyncio.wait([running])
        connections.close()
        return replacement_seconds

    with ExitStack() as connections, asyncio.Runner(loop_factory=VirtualTimeLoop) as runner:
        assert runner.run(measure_replacement_seconds()) < 10
