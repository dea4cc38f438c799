"""One node's process: its listening ports, its peer methods and its background loops."""

import asyncio
import faulthandler
import gc
import resource
import signal
from collections.abc import Awaitable, Callable, Coroutine
from dataclasses import asdict
from functools import partial
from pathlib import Path
from typing import Any

import structlog
import uvloop
from threadpoolctl import threadpool_limits

from petrel.etcd.compaction import compact_history
from petrel.metadata import migrations
from petrel.metadata.rounds import list_backlog
from petrel.protocol.errors import PetrelError
from petrel.server.allocator import configure_allocator, trim_heap
from petrel.server.concurrency import repeat_step, run_on_cpu
from petrel.server.config import ConfigError, NodeDirectory
from petrel.server.http.application import create_application
from petrel.server.http.listener import PublicListener
from petrel.server.logs import configure_logging
from petrel.server.peer import methods
from petrel.server.services import Services

SHUTDOWN_TIMEOUT_SECONDS = 15

logger = structlog.get_logger()


def run_node(node_directory: Path, data_directory: Path) -> None:
    """Serve until SIGTERM, SIGINT or SIGHUP. Raises PetrelError if the node cannot run."""
    configure_allocator()
    directory = NodeDirectory(node_directory)
    configure_logging(directory.config.node_index)
    _, max_descriptor_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_descriptor_count, max_descriptor_count))
    threadpool_limits(1)
    faulthandler.enable()
    try:
        uvloop.run(_serve(directory, data_directory))
    except OSError as error:
        raise ConfigError(f"the node of {node_directory} cannot run: {error}") from error


async def _serve(directory: NodeDirectory, data_directory: Path) -> None:
    config = directory.config
    address = config.nodes[config.node_index]
    services = Services(directory, data_directory)
    _register_peer_methods(services)
    listener = PublicListener(directory, create_application(services))
    is_stopping = asyncio.Event()

    def request_stop(received_signal: signal.Signals) -> None:
        logger.info("node stopping", signal=received_signal.name)
        is_stopping.set()

    stop_signals = [signal.SIGTERM, signal.SIGINT]
    if signal.getsignal(signal.SIGHUP) != signal.SIG_IGN:  # `nohup` ignores it.
        stop_signals.append(signal.SIGHUP)
    for stop_signal in stop_signals:
        asyncio.get_running_loop().add_signal_handler(stop_signal, request_stop, stop_signal)
    tasks: list[asyncio.Task[Any]] = []
    try:
        loops = [await listener.start(), is_stopping.wait(), *_list_loops(services)]
        logger.info("node started", endpoint=address.endpoint, **asdict(services.budget))
        tasks = [asyncio.create_task(loop) for loop in loops]
        finished, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        for task in finished:
            if error := task.exception():
                traceback = None if isinstance(error, PetrelError) else error
                logger.error("background loop failed", reason=str(error), exc_info=traceback)
                raise error
    finally:
        # A node that no longer serves must exit, so that its service manager restarts it. The
        # watchdog is a C thread, so it also covers a blocked event loop and a hung disk thread.
        faulthandler.dump_traceback_later(SHUTDOWN_TIMEOUT_SECONDS, exit=True)
        await listener.stop()
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        await services.etcd.close()


def _register_peer_methods(services: Services) -> None:
    peers, supervisor = services.peers, services.supervisor

    async def declare_lost(node_indices: list[int]) -> str:
        supervisor.declare_lost(node_indices)
        return supervisor.get_status()

    peers.register_call(methods.GET_STATUS, services.health.get_status)
    peers.register_call(methods.DESCRIBE_NODE, lambda _: services.node_reporter.describe_own_node())
    peers.register_call(methods.CALL_SUPERVISOR, supervisor.handle_message)
    peers.register_call(methods.DECLARE_LOST, declare_lost)
    peers.register_exchange(methods.WRITE_BLOB, services.blobs.handle_write)
    peers.register_exchange(methods.READ_BLOB, services.blobs.handle_read)
    peers.register_exchange(methods.WRITE_FRAGMENTS, services.fragments.handle_write)
    peers.register_exchange(methods.READ_FRAGMENTS, services.fragments.handle_read)
    peers.register_call(methods.SYNC_FRAGMENTS, services.fragments.handle_sync)
    peers.register_call(methods.SELECT_IMAGES, services.scan_worker.select_images)
    peers.register_exchange(methods.READ_SELECTIONS, services.scan_worker.read_selections)
    peers.register_exchange(methods.STORE_TEACHER_SLICE, services.assembly.store_slice)
    peers.register_call(methods.SYNC_TEACHER, services.assembly.sync_teacher)
    peers.register_call(methods.DISCARD_TEACHER, services.assembly.discard_teacher)
    peers.register_call(methods.ANALYZE_FINDING, services.worker.analyze_finding)
    peers.register_call(methods.COMBINE_SHARD, services.worker.combine_shard)
    peers.register_call(methods.GET_SCHEDULE_REPORT, services.schedule_monitor.create_report)
    peers.register_exchange(methods.RESUME_UPLOAD, services.resume_router.handle_resume)


def _list_loops(services: Services) -> list[Coroutine[Any, Any, None]]:
    store, coordinator = services.store, services.coordinator

    async def repeat_once_joined(
        step: Callable[[], Awaitable[None]], interval_seconds: float, follows_changes: bool = False
    ) -> None:
        while not migrations.is_current(store.snapshot):
            await store.wait_for_change(1)
        wait = store.wait_for_change if follows_changes else asyncio.sleep
        await repeat_step(step, partial(wait, interval_seconds))

    async def trim_heap_if_idle() -> None:
        if not services.gateway.sessions and not list_backlog(store.snapshot):
            await run_on_cpu(trim_heap)

    async def collect_garbage() -> None:
        """A node with a stalled upload is never idle, and a quiet one rarely collects cycles."""
        if not list_backlog(store.snapshot):
            gc.collect()
            await run_on_cpu(trim_heap)

    async def supervise_etcd() -> None:
        await services.peers.wait_for_upgrade()
        await services.supervisor.run()

    async def migrate_if_coordinating() -> None:
        if coordinator.is_active and not migrations.is_current(store.snapshot):
            await services.migration.migrate_cluster()

    async def compact_if_coordinating() -> None:
        if coordinator.is_active:
            await compact_history(services.etcd)

    return [
        services.peers.run(services.directory.config.bind_host),
        supervise_etcd(),
        store.run(),
        services.schedule_monitor.run(),
        services.attempt_budget.run(),
        repeat_step(services.health.check_quorum, partial(asyncio.sleep, 0.5)),
        repeat_step(migrate_if_coordinating, partial(store.wait_for_change, 1)),
        repeat_step(services.quota.check_quota, partial(asyncio.sleep, 2)),
        repeat_step(services.health.measure_disk, partial(asyncio.sleep, 0.5)),
        repeat_once_joined(coordinator.advance_schedule, 0.1, follows_changes=True),
        repeat_once_joined(coordinator.screen_uploads, 0.25),
        repeat_once_joined(coordinator.publish_backlog, 0.1, follows_changes=True),
        repeat_once_joined(services.worker.start_own_tasks, 5, follows_changes=True),
        repeat_once_joined(coordinator.scan_published_rounds, 0.5),
        repeat_once_joined(coordinator.archive_finished_rounds, 0.5),
        repeat_once_joined(compact_if_coordinating, 5),
        repeat_once_joined(services.gateway.expire_attempts, 1),
        repeat_once_joined(services.fragment_reconciler.repair_files, 1),
        repeat_once_joined(services.fragment_reconciler.delete_unneeded_files, 1),
        repeat_once_joined(services.preparer.prepare_slices, 0.5),
        repeat_once_joined(services.blob_reconciler.fetch_latest_teacher, 0.25),
        repeat_once_joined(services.blob_reconciler.reconcile_blobs, 1),
        repeat_once_joined(services.blob_reconciler.scrub_blobs, 10),
        repeat_once_joined(services.parents.preload_latest, 1),
        repeat_once_joined(services.workspaces.evict_finished_rounds, 0.5),
        repeat_once_joined(trim_heap_if_idle, 5),
        repeat_once_joined(collect_garbage, 30),
    ]
