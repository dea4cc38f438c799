"""A node's background loops, and the metadata tables that wake each."""

import asyncio
import time
from collections.abc import Coroutine
from functools import partial
from typing import Any

from petrel.etcd.compaction import compact_history
from petrel.etcd.node_table import NODE_LIST
from petrel.etcd.store import MetadataStore
from petrel.etcd.transaction import Snapshot, Table
from petrel.metadata.cluster import migrations
from petrel.metadata.cluster.task_views import list_task_snapshots, sum_round_numbers
from petrel.metadata.proxy_sets.updates import has_pending_update
from petrel.metadata.records import (
    ARCHIVE,
    ATTEMPTS,
    BLOB_CONFIRMATIONS,
    CLUSTER,
    EPOCHS,
    FIRST_KEPT_VERSION,
    FORK,
    HISTORY_FILES,
    KEYS,
    LATEST_VERSION,
    LOST_HISTORIES,
    MEMBERSHIP,
    PAUSE,
    PROXY_SETS,
    RECENT_REVOKED_TOKENS,
    REVOKED_TOKENS,
    ROUNDS,
    SCREENING,
    SETTINGS,
    SITES,
    STATISTICS,
    TASKS,
    UPLOADS,
)
from petrel.metadata.rounds.queries import (
    get_settings,
    has_upload_activity,
    list_backlog,
    list_rounds,
)
from petrel.protocol.tasks import DEFAULT_TASK
from petrel.protocol.upload_body import get_max_body_size
from petrel.server import witness, witness_bucket
from petrel.server.allocator import collect_cycles, trim_heap
from petrel.server.byte_workers.worker import NodeView
from petrel.server.concurrency import run_on_cpu
from petrel.server.logs import bind_task_name
from petrel.server.loops import Loop, run_loop
from petrel.server.node.application import create_endpoint_handlers, create_seen_version_handlers
from petrel.server.plaintext_erasure import PlaintextEraser
from petrel.server.publishing.teacher_slices import MAX_VERSION_BYTES_PER_CELL
from petrel.server.reference_records import update_reference_records
from petrel.server.scheduling.quorum_probe import QuorumProbe
from petrel.server.services import Services
from petrel.server.services.task import TaskServices

MAX_COLLECTION_DELAY_SECONDS = 30


def list_loops(services: Services) -> list[Coroutine[Any, Any, None]]:
    peers, health, store = services.core.peers, services.health, services.core.store

    async def supervise_etcd() -> None:
        await peers.wait_for_upgrade()
        await services.core.supervisor.run()

    def is_window_active() -> bool:
        return migrations.is_current(store.snapshot) and any(
            task.scheduler.is_window_active() for task in services.tasks.values()
        )

    bind_host = services.core.directory.config.bind_host
    return [
        peers.run(bind_host, health.get_status, health.get_status_interval_seconds),
        supervise_etcd(),
        store.run(),
        services.core.compute_pool.run(),
        services.schedule_monitor.run(),
        QuorumProbe(peers, store, is_window_active, services.schedule_monitor.get_time).run(),
        *(run_loop(loop, store, peers) for loop in list_steps(services, services)),
        _run_further_tasks(services),
    ]


async def _run_further_tasks(services: Services) -> None:
    """Run the loops of each task other than the default one, from when the mirror has it."""
    started_names = {DEFAULT_TASK}

    async def start_new_tasks() -> None:
        for name in services.core.store.snapshot.get_all(TASKS).keys() - started_names:
            task = services.get_task(name)
            started_names.add(name)
            is_dormant = partial(_is_dormant, store := task.core.store)
            with bind_task_name(name):
                group.create_task(task.schedule_monitor.run())
                for loop in list_steps(services, task):
                    if not loop.is_node_wide:
                        group.create_task(run_loop(loop, store, task.core.peers, is_dormant))

    async with asyncio.TaskGroup() as group:
        await run_loop(Loop(start_new_tasks, [TASKS]), services.core.store, services.core.peers)


def _is_dormant(store: MetadataStore) -> bool:
    return not _has_fragments(store.snapshot)


def _has_fragments(snapshot: Snapshot) -> bool:
    return migrations.is_current(snapshot) and (
        has_upload_activity(snapshot)
        or any(not r.is_open and r.needs_fragments for r in list_rounds(snapshot))
    )


def list_steps(node: Services, services: TaskServices) -> list[Loop]:
    store, health, coordinator = services.core.store, node.health, services.coordinator
    fragments, blobs, database = (
        services.uploads.fragment_reconciler,
        services.catalog.blob_reconciler,
        services.core.database,
    )

    gateway, workers = services.uploads.gateway, services.core.byte_workers

    def has_fragments() -> bool:
        return _has_fragments(store.snapshot)

    def has_any_fragments() -> bool:
        return any(_has_fragments(task.core.store.snapshot) for task in node.tasks.values())

    was_withdrawn = False

    async def update_worker_view() -> None:
        nonlocal was_withdrawn
        snapshot, addresses = store.snapshot, services.core.peers.get_reachable_addresses()
        if is_withdrawn := node.health.get_withdrawal_reason() is not None:
            # Both fail this node's transfers, whose sites then use other nodes.
            addresses = {}
            if not was_withdrawn:
                gateway.record_outage(time.monotonic())
                workers.abort_connections()
        was_withdrawn = is_withdrawn
        if not migrations.is_current(snapshot):
            workers.set_view(NodeView(addresses))
            return
        worker_count = services.core.get_membership().node_count * len(workers.workers)
        views = list_task_snapshots(snapshot)
        own_site_count = sum(view.count_records(SITES) for view in views) // worker_count
        # The labels are half of that size, which leaves as much for image IDs and retries.
        shapes = (task.catalog.proxy_sets.get_newest_set().shape for task in node.tasks.values())
        free_bytes = sum(get_max_body_size(*shape) for shape in shapes)
        number = sum_round_numbers(snapshot)
        peers = services.core.peers
        unfit = (i for i, status in peers.statuses.items() if not status.is_fit)
        unfit_peers = frozenset(filter(peers.is_suspended, unfit))
        omitted = gateway.list_omitted_holders(services.core.get_membership())
        cell_counts = (t.catalog.proxy_sets.count_unpublished_cells() for t in node.tasks.values())
        reserve = MAX_VERSION_BYTES_PER_CELL * sum(cell_counts)
        services.core.fragments.files.log.publication_bytes = reserve
        workers.set_view(
            NodeView(addresses, number, own_site_count, free_bytes, unfit_peers, omitted, reserve)
        )

    async def poll_upload_writers() -> None:
        await gateway.measure_activity()

    async def trim_heap_if_idle() -> None:
        if not node.core.gateways.has_attempts() and not services.core.load.is_publishing:
            await run_on_cpu(trim_heap)

    async def collect_garbage() -> None:
        """A node with a stalled upload is never idle, and a quiet one rarely collects cycles."""
        # A collection blocks the event loop for 60 ms, but a backlog may never end.
        await store.wait_until(
            [ROUNDS], lambda snapshot: not list_backlog(snapshot), MAX_COLLECTION_DELAY_SECONDS
        )
        await services.core.load.wait_for_downloads()
        workers.release_memory()
        collect_cycles()
        await run_on_cpu(trim_heap)

    async def migrate_if_coordinating() -> None:
        if coordinator.is_active and not migrations.is_current(store.snapshot):
            await services.catalog.migration.migrate_cluster()

    async def copy_reference_records() -> None:
        rule = services.catalog.planner.rule
        await update_reference_records(services.core.reference_path, store, rule)

    async def copy_recovery_timeout() -> None:
        timeout_seconds = get_settings(store.snapshot).recovery.timeout_seconds
        revision = store.snapshot.get_revision(SETTINGS)
        await services.core.supervisor.store_recovery_timeout(timeout_seconds, revision)

    async def compact_if_coordinating() -> None:
        if coordinator.is_active:
            await compact_history(services.core.etcd)

    outside_witness = witness.Witness(
        services.core.directory,
        store,
        services.core.witness_bucket,
        create_seen_version_handlers(services),
    )

    async def publish_backlog() -> None:
        await outside_witness.wait_for_first_check()
        await coordinator.publish_backlog()

    async def advance_schedule() -> None:
        # The next round would apply an update that a lost history may have undone.
        if has_pending_update(store.snapshot):
            await outside_witness.wait_for_first_check()
        await coordinator.advance_schedule()

    uploading: list[Table[Any]] = [ROUNDS, ATTEMPTS, UPLOADS]
    publishing: list[Table[Any]] = [ROUNDS, STATISTICS, LATEST_VERSION, FORK, PAUSE]
    scheduling: list[Table[Any]] = [ROUNDS, UPLOADS, SITES, SETTINGS, SCREENING, PAUSE]
    eraser = PlaintextEraser(services.core.etcd, store, services.core.data.path / "etcd" / "member")
    changes = node.membership_changes
    changing: list[Table[Any]] = [NODE_LIST, MEMBERSHIP, BLOB_CONFIRMATIONS, ROUNDS, EPOCHS]
    return [
        Loop(
            health.fitness.transfer_leadership,
            is_pending=lambda: health.fitness.should_yield_leadership,
            poll_seconds=1,
            idle_seconds=3600,
            needs_cluster=False,
            is_node_wide=True,
        ),
        Loop(
            health.check_quorum,
            pause_seconds=0.5,
            idle_seconds=0,
            needs_cluster=False,
            is_node_wide=True,
        ),
        Loop(migrate_if_coordinating, [CLUSTER], needs_cluster=False, is_node_wide=True),
        Loop(services.catalog.proxy_sets.supply_first_image_ids, [PROXY_SETS], idle_seconds=3600),
        Loop(services.core.keys.check_generations, [KEYS], idle_seconds=3600),
        Loop(
            database.check_database,
            uploading,
            pause_seconds=2,
            is_pending=lambda: database.size_bytes is None,
            needs_cluster=False,
            is_node_wide=True,
        ),
        Loop(
            health.measure_disk,
            uploading,
            pause_seconds=0.5,
            is_pending=has_any_fragments,
            idle_seconds=2,
            needs_cluster=False,
            is_node_wide=True,
        ),
        Loop(
            health.hung_disk.check_disk,
            uploading,
            pause_seconds=1,
            is_pending=has_any_fragments,
            idle_seconds=2,
            needs_cluster=False,
            is_node_wide=True,
        ),
        Loop(
            advance_schedule,
            scheduling,
            pause_seconds=0,
            is_pending=coordinator.is_step_near,
            poll_seconds=0.1,
            idle_seconds=1,
            has_timed_work=lambda: coordinator.is_active,
        ),
        Loop(
            coordinator.screen_uploads,
            scheduling,
            pause_seconds=0.25,
            is_pending=coordinator.is_step_near,
            poll_seconds=1,
            idle_seconds=2,
            has_timed_work=lambda: coordinator.is_active and has_upload_activity(store.snapshot),
        ),
        Loop(publish_backlog, publishing),
        Loop(
            outside_witness.update_witness,
            [LATEST_VERSION, KEYS, FORK],
            is_pending=lambda: outside_witness.has_failed,
            poll_seconds=witness_bucket.RETRY_SECONDS,
            idle_seconds=3600,
            is_optional=True,
        ),
        Loop(services.publishing.round_jobs.start_own_jobs, publishing),
        Loop(
            services.publishing.early_analyzer.analyze_open_round,
            scheduling,
            pause_seconds=0.25,
            is_pending=services.publishing.early_analyzer.is_analysis_pending,
            idle_seconds=10,
            is_optional=True,
        ),
        Loop(
            coordinator.scan_published_rounds,
            [ROUNDS],
            is_pending=has_fragments,
            poll_seconds=0.5,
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
            copy_reference_records,
            [REVOKED_TOKENS, RECENT_REVOKED_TOKENS, LATEST_VERSION, FORK, LOST_HISTORIES, CLUSTER],
            idle_seconds=3600,
            is_optional=True,
        ),
        Loop(copy_recovery_timeout, [SETTINGS], is_optional=True, is_node_wide=True),
        Loop(changes.store_node_list, [NODE_LIST], is_node_wide=True),
        Loop(
            create_endpoint_handlers(node).store_inputs,
            [KEYS, LOST_HISTORIES],
            is_optional=True,
            is_node_wide=True,
        ),
        Loop(
            changes.advance_change,
            changing,
            pause_seconds=0.1,
            is_pending=changes.is_pending,
            poll_seconds=1,
            is_node_wide=True,
        ),
        Loop(changes.confirm_blobs, changing, pause_seconds=0.1, is_node_wide=True),
        Loop(
            eraser.erase_plaintext, [ROUNDS], pause_seconds=5, is_optional=True, is_node_wide=True
        ),
        Loop(compact_if_coordinating, uploading, pause_seconds=5, is_node_wide=True),
        Loop(services.uploads.attempt_budget.record_attempts, [ATTEMPTS], pause_seconds=0.1),
        Loop(gateway.expire_attempts, uploading, pause_seconds=1, is_pending=gateway.has_attempts),
        Loop(poll_upload_writers, [ATTEMPTS], pause_seconds=0.25, is_pending=gateway.has_attempts),
        Loop(
            update_worker_view,
            [CLUSTER, ROUNDS, SITES, PROXY_SETS],
            needs_cluster=False,
            idle_seconds=3600,
        ),
        Loop(
            fragments.repair_fragments,
            [ROUNDS, UPLOADS, EPOCHS],
            pause_seconds=1,
            is_pending=has_fragments,
        ),
        Loop(fragments.scrub_fragments, pause_seconds=1, is_pending=fragments.is_scrubbing),
        Loop(
            services.uploads.fragment_deleter.delete_unneeded_fragments,
            uploading,
            pause_seconds=1,
            is_pending=has_fragments,
            poll_seconds=4,
        ),
        *(
            Loop(
                preparer.prepare_slices,
                [ROUNDS, UPLOADS],
                pause_seconds=0.5,
                is_pending=preparer.has_postponed_slices,
                is_optional=True,
            )
            for preparer in services.uploads.preparers
        ),
        Loop(blobs.fetch_latest_teacher, [LATEST_VERSION, EPOCHS]),
        Loop(
            blobs.reconcile_blobs,
            [ARCHIVE, PROXY_SETS, HISTORY_FILES, FIRST_KEPT_VERSION, EPOCHS],
            pause_seconds=1,
            is_pending=lambda: blobs.has_repairs,
        ),
        Loop(blobs.scrub_blobs, pause_seconds=10, idle_seconds=0, is_optional=True),
        Loop(
            services.publishing.parents.preload_latest,
            [LATEST_VERSION],
            pause_seconds=1,
            is_optional=True,
        ),
        Loop(services.publishing.workspaces.evict_finished_rounds, [ROUNDS], pause_seconds=0.5),
        Loop(trim_heap_if_idle, uploading, pause_seconds=5, is_optional=True, is_node_wide=True),
        Loop(
            collect_garbage, pause_seconds=30, idle_seconds=0, is_optional=True, is_node_wide=True
        ),
    ]
