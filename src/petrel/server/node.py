"""One node's process: its listening ports, its peer methods and its background loops."""

import asyncio
import faulthandler
import gc
import os
import resource
import signal
import sys
from collections.abc import Coroutine
from contextlib import closing
from dataclasses import asdict
from pathlib import Path
from typing import Any

import structlog
import uvloop
from aiohttp import web
from threadpoolctl import threadpool_limits

from petrel.etcd.compaction import compact_history
from petrel.etcd.node_table import NODE_LIST
from petrel.etcd.transaction import Table
from petrel.metadata import migrations
from petrel.metadata.history import HISTORY_FILES
from petrel.metadata.records import (
    ARCHIVE,
    ATTEMPTS,
    BLOB_CONFIRMATIONS,
    CLUSTER,
    EPOCHS,
    FIRST_KEPT_VERSION,
    FORK,
    KEYS,
    LATEST_VERSION,
    MEMBERSHIP,
    PAUSE,
    PROXY_SETS,
    ROUNDS,
    SCREENING,
    SETTINGS,
    SITES,
    STATISTICS,
    UPLOADS,
)
from petrel.metadata.revoked_tokens import RECENT_REVOKED_TOKENS, REVOKED_TOKENS
from petrel.metadata.rounds import get_newest_round, has_upload_activity, list_backlog, list_rounds
from petrel.protocol.errors import PetrelError
from petrel.protocol.upload_body import get_max_body_size
from petrel.server import methods
from petrel.server.allocator import configure_allocator, trim_heap
from petrel.server.branch_data import has_marked_branch, move_branch_data
from petrel.server.byte_workers.worker import NodeServices, NodeView
from petrel.server.concurrency import run_on_cpu
from petrel.server.config import ConfigError, NodeDirectory
from petrel.server.http.application import create_application, create_endpoint_handlers
from petrel.server.http.frontend.server import Frontend
from petrel.server.http.request_server import RequestServer
from petrel.server.listener.acceptor import Acceptor, create_public_socket
from petrel.server.logs import configure_logging
from petrel.server.loops import Loop, run_loop
from petrel.server.plaintext_erasure import PlaintextEraser
from petrel.server.processes.launcher import ForkingLauncher
from petrel.server.revocation_witness import store_revocations
from petrel.server.scheduling.scheduler import PROBE_INTERVAL_SECONDS
from petrel.server.services import Services
from petrel.server.upload.writer import AttemptWriter

SHUTDOWN_TIMEOUT_SECONDS = 15

logger = structlog.get_logger()


def run_node(node_directory: Path, data_directory: Path) -> None:
    """Serve until SIGTERM, SIGINT or SIGHUP. Raises PetrelError if the node cannot run."""
    configure_allocator()
    directory = NodeDirectory(node_directory)
    configure_logging(directory.config.node_index)
    _, max_descriptor_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_descriptor_count, max_descriptor_count))
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))  # A dump would have decrypted votes and keys.
    threadpool_limits(1)
    faulthandler.enable()
    try:
        move_branch_data(data_directory)
        with closing(ForkingLauncher()) as launcher:
            must_restart = uvloop.run(_serve(directory, data_directory, launcher))
        if must_restart:
            # A new process has none of the branch's records in memory.
            os.execv(sys.executable, sys.orig_argv)
    except OSError as error:
        raise ConfigError(f"the node of {node_directory} cannot run: {error}") from error


async def _serve(directory: NodeDirectory, data_directory: Path, launcher: ForkingLauncher) -> bool:
    """Return whether the node must restart, because its supervisor has found a branch."""
    config = directory.config
    address = config.nodes[config.node_index]
    services = Services(directory, data_directory, launcher)
    register_peer_methods(services)
    is_stopping = asyncio.Event()
    gc.freeze()  # Later collections then skip the objects of the imported modules.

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
        loops = [
            _open_public_port(services).run(),
            run_byte_workers(services),
            is_stopping.wait(),
            *_list_loops(services),
        ]
        loops.append(launcher.watch_launcher())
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
        services.gateway.is_stopping = True
        await services.byte_workers.close_connections()
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        await services.etcd.close()
    return not is_stopping.is_set() and has_marked_branch(data_directory)


def _open_public_port(services: Services) -> Acceptor:
    """Raises OSError if the certificate cannot be read or the port cannot be bound."""
    config, workers = services.directory.config, services.byte_workers
    try:
        services.directory.tls_identity.create_context()  # Each worker then creates its own.
    except ValueError as error:
        raise ConfigError(f"tls_group in node.toml is invalid: {error}") from error
    port = config.nodes[config.node_index].public_port
    listening_socket = create_public_socket(config.bind_host, port)
    return Acceptor(listening_socket, workers.pass_public_sockets, workers.count_passed_sockets)


async def run_byte_workers(services: Services) -> None:
    runner = web.AppRunner(create_application(services))
    await runner.setup()

    def create_services(frontend: Frontend, writer: AttemptWriter) -> NodeServices:
        record_queue_delay = services.schedule_monitor.record_queue_delay
        requests = RequestServer(runner, frontend, writer, record_queue_delay)
        return NodeServices(requests, services.gateway, services.resume_router, services.fragments)

    await services.byte_workers.run(create_services)


def register_peer_methods(services: Services) -> None:
    peers, supervisor = services.peers, services.supervisor

    async def declare_lost(node_indices: list[int]) -> str:
        await supervisor.declare_lost(node_indices)
        names = ", ".join(map(str, node_indices))
        return f"Declared lost: node {names}. `petrel status --wait 300` waits for the recovery."

    peers.register_call(methods.DESCRIBE_NODE, lambda _: services.node_reporter.describe_own_node())
    for method, handler in supervisor.handlers.items():
        peers.register_call(method, handler)
    peers.register_call(methods.DECLARE_LOST, declare_lost)
    peers.register_call(methods.HAS_KEY_GENERATION, services.keys.has_generation)
    peers.register_exchange(methods.WRITE_BLOB, services.blobs.handle_write)
    peers.register_exchange(methods.READ_BLOB, services.blobs.handle_read)
    peers.register_call(methods.FETCH_BLOBS, services.blobs.handle_fetch)
    peers.serve_fragment_socket = services.byte_workers.pass_fragment_socket
    peers.register_exchange(methods.READ_FRAGMENTS, services.fragments.files.handle_read)
    peers.register_call(methods.SYNC_FRAGMENTS, services.fragments.handle_sync)
    peers.register_call(methods.SELECT_IMAGES, services.scan_worker.select_images)
    peers.register_exchange(methods.READ_SELECTION, services.scan_worker.read_selection)
    peers.register_call(methods.FIT_SCAN_MODEL, services.scan_worker.fit_model)
    peers.register_call(methods.SEARCH_GROUPS, services.scan_worker.search_groups)
    peers.register_exchange(methods.STORE_TEACHER_SLICE, services.round_tasks.store_slice)
    peers.register_call(methods.SYNC_TEACHER, services.round_tasks.sync_teacher)
    peers.register_call(methods.DISCARD_TEACHER, services.round_tasks.discard_teacher)
    peers.register_call(methods.ANALYZE_FINDING, services.round_tasks.analyze_finding)
    peers.register_call(methods.COMBINE_SHARD, services.round_tasks.combine_shard)
    peers.register_call(
        methods.LIST_FIRST_RELEASE_FINDINGS, services.round_tasks.list_first_release_findings
    )
    peers.register_call(methods.LIST_CACHED_SHARDS, services.round_tasks.list_cached_shards)
    peers.register_call(methods.GET_SCHEDULE_REPORT, services.schedule_monitor.create_report)
    peers.register_call(methods.EXEMPT_ATTEMPT, services.attempt_budget.exempt_attempt)
    peers.register_exchange(methods.RESUME_UPLOAD, services.resume_router.handle_resume)


def _list_loops(services: Services) -> list[Coroutine[Any, Any, None]]:
    peers, health, store = services.peers, services.health, services.store

    async def supervise_etcd() -> None:
        await peers.wait_for_upgrade()
        await services.supervisor.run()

    bind_host = services.directory.config.bind_host
    return [
        peers.run(bind_host, health.get_status, health.get_status_interval_seconds),
        supervise_etcd(),
        store.run(),
        services.compute_pool.run(),
        services.schedule_monitor.run(),
        *(run_loop(loop, store, peers) for loop in list_steps(services)),
    ]


def list_steps(services: Services) -> list[Loop]:
    store, health, coordinator = services.store, services.health, services.coordinator
    fragments, blobs, quota = services.fragment_reconciler, services.blob_reconciler, services.quota

    gateway, workers = services.gateway, services.byte_workers

    def has_fragments() -> bool:
        snapshot = store.snapshot
        return migrations.is_current(snapshot) and (
            has_upload_activity(snapshot)
            or any(not r.is_open and r.needs_fragments for r in list_rounds(snapshot))
        )

    async def update_worker_view() -> None:
        snapshot, addresses = store.snapshot, services.peers.get_reachable_addresses()
        if not migrations.is_current(snapshot):
            workers.set_view(NodeView(addresses))
            return
        worker_count = services.get_membership().node_count * len(workers.workers)
        own_site_count = snapshot.count_records(SITES) // worker_count
        # The labels are half of that size, which leaves as much for image IDs and retries.
        free_bytes = get_max_body_size(*services.proxy_sets.get_newest_set().shape)
        number = get_newest_round(snapshot).number
        workers.set_view(NodeView(addresses, number, own_site_count, free_bytes))

    async def poll_upload_writers() -> None:
        await gateway.measure_activity()

    async def trim_heap_if_idle() -> None:
        if not gateway.has_attempts() and not services.load.is_publishing:
            await run_on_cpu(trim_heap)

    async def collect_garbage() -> None:
        """A node with a stalled upload is never idle, and a quiet one rarely collects cycles."""
        await store.wait_until([ROUNDS], lambda snapshot: not list_backlog(snapshot))
        await services.load.wait_for_downloads()  # A collection blocks the event loop for 60 ms.
        workers.release_memory()
        gc.collect()
        await run_on_cpu(trim_heap)

    async def migrate_if_coordinating() -> None:
        if coordinator.is_active and not migrations.is_current(store.snapshot):
            await services.migration.migrate_cluster()

    async def copy_revocations() -> None:
        await store_revocations(services.directory.path, store)

    async def compact_if_coordinating() -> None:
        if coordinator.is_active:
            await compact_history(services.etcd)

    uploading: list[Table[Any]] = [ROUNDS, ATTEMPTS, UPLOADS]
    publishing: list[Table[Any]] = [ROUNDS, STATISTICS, LATEST_VERSION, FORK, PAUSE]
    scheduling: list[Table[Any]] = [ROUNDS, UPLOADS, SITES, SETTINGS, SCREENING, PAUSE]
    eraser = PlaintextEraser(services.etcd, store, services.data.path / "etcd" / "member")
    changes = services.membership_changes
    changing: list[Table[Any]] = [NODE_LIST, MEMBERSHIP, BLOB_CONFIRMATIONS, ROUNDS, EPOCHS]
    return [
        Loop(health.check_quorum, pause_seconds=0.5, idle_seconds=0, needs_cluster=False),
        Loop(migrate_if_coordinating, [CLUSTER], needs_cluster=False),
        Loop(services.proxy_sets.supply_first_image_ids, [PROXY_SETS], idle_seconds=3600),
        Loop(services.keys.check_generations, [KEYS], idle_seconds=3600),
        Loop(
            quota.check_quota,
            uploading,
            pause_seconds=2,
            is_pending=lambda: quota.alarm_reason,
            needs_cluster=False,
        ),
        Loop(
            health.measure_disk,
            uploading,
            pause_seconds=0.5,
            is_pending=has_fragments,
            idle_seconds=2,
            needs_cluster=False,
        ),
        Loop(
            coordinator.advance_schedule,
            scheduling,
            pause_seconds=0,
            is_pending=coordinator.is_step_near,
            poll_seconds=0.1,
            idle_seconds=1,
        ),
        Loop(
            services.scheduler.probe_quorum,
            is_pending=services.scheduler.is_window_active,
            poll_seconds=PROBE_INTERVAL_SECONDS,
            idle_seconds=2,
        ),
        Loop(
            coordinator.screen_uploads,
            scheduling,
            pause_seconds=0.25,
            is_pending=coordinator.is_step_near,
            poll_seconds=1,
            idle_seconds=2,
        ),
        Loop(coordinator.publish_backlog, publishing),
        Loop(services.round_tasks.start_own_tasks, publishing),
        Loop(
            coordinator.scan_published_rounds,
            [ROUNDS],
            pause_seconds=0.5,
            is_pending=has_fragments,
            is_optional=True,
        ),
        Loop(
            coordinator.record_version_history,
            [LATEST_VERSION],
            pause_seconds=0.5,
            is_optional=True,
        ),
        Loop(coordinator.record_site_history, [LATEST_VERSION], is_optional=True),
        Loop(
            coordinator.archive_finished_rounds,
            [ROUNDS, HISTORY_FILES],
            pause_seconds=0.5,
            is_optional=True,
        ),
        Loop(coordinator.apply_changed_retention, [SETTINGS], is_optional=True),
        Loop(
            copy_revocations,
            [REVOKED_TOKENS, RECENT_REVOKED_TOKENS],
            idle_seconds=3600,
            is_optional=True,
        ),
        Loop(changes.store_node_list, [NODE_LIST]),
        Loop(create_endpoint_handlers(services).store_list, [NODE_LIST, KEYS], is_optional=True),
        Loop(
            changes.advance_change,
            changing,
            pause_seconds=0.1,
            is_pending=changes.is_pending,
            poll_seconds=1,
        ),
        Loop(changes.confirm_blobs, changing, pause_seconds=0.1),
        Loop(eraser.erase_plaintext, [ROUNDS], pause_seconds=5, is_optional=True),
        Loop(compact_if_coordinating, uploading, pause_seconds=5),
        Loop(services.attempt_budget.record_attempts, [ATTEMPTS], pause_seconds=0.1),
        Loop(gateway.expire_attempts, uploading, pause_seconds=1, is_pending=gateway.has_attempts),
        Loop(poll_upload_writers, [ATTEMPTS], pause_seconds=0.25, is_pending=gateway.has_attempts),
        Loop(update_worker_view, [CLUSTER, ROUNDS, SITES, PROXY_SETS], needs_cluster=False),
        Loop(
            fragments.repair_files, [*uploading, EPOCHS], pause_seconds=1, is_pending=has_fragments
        ),
        Loop(
            fragments.delete_unneeded_files,
            uploading,
            pause_seconds=1,
            is_pending=has_fragments,
            poll_seconds=4,
        ),
        Loop(
            services.preparer.prepare_slices,
            [ROUNDS, UPLOADS],
            pause_seconds=1,
            is_pending=lambda: services.preparer.is_paused,
            is_optional=True,
        ),
        Loop(blobs.fetch_latest_teacher, [LATEST_VERSION, EPOCHS]),
        Loop(
            blobs.reconcile_blobs,
            [ARCHIVE, PROXY_SETS, HISTORY_FILES, FIRST_KEPT_VERSION, EPOCHS],
            pause_seconds=1,
            is_pending=lambda: blobs.has_repairs,
        ),
        Loop(blobs.scrub_blobs, pause_seconds=10, idle_seconds=0, is_optional=True),
        Loop(services.parents.preload_latest, [LATEST_VERSION], pause_seconds=1, is_optional=True),
        Loop(services.workspaces.evict_finished_rounds, [ROUNDS], pause_seconds=0.5),
        Loop(trim_heap_if_idle, uploading, pause_seconds=5, is_optional=True),
        Loop(collect_garbage, pause_seconds=30, idle_seconds=0, is_optional=True),
    ]
