"""The service that handles each peer method."""

from petrel.etcd.committer import COMMIT_TRANSACTIONS
from petrel.rpc.connection import Payload
from petrel.server.logs import bind_task_name
from petrel.server.methods.collusion_scan import (
    FIT_SCAN_MODEL,
    LIST_FOUND_GROUPS,
    READ_SELECTION,
    SEARCH_GROUPS,
    SELECT_IMAGES,
)
from petrel.server.methods.nodes import (
    DECLARE_LOST,
    DESCRIBE_NODE,
    GET_DOWNLOAD_BACKLOG,
    GET_INSTALLED_RELEASE,
    GET_SCHEDULE_REPORT,
    HAS_KEY_GENERATION,
    PROBE_DISK,
    RESTART_NODE,
)
from petrel.server.methods.publishing import (
    ANALYZE_FINDING,
    COMBINE_SHARD,
    COUNT_MISSING_ROWS,
    DIAGNOSE_UPLOADS,
    DISCARD_TEACHER,
    LIST_FIRST_RELEASE_FINDINGS,
    SCREEN_FINDING,
    STORE_STATISTICS,
    STORE_TEACHER_SLICE,
    SYNC_TEACHER,
)
from petrel.server.methods.storage import (
    DECODE_FRAGMENTS,
    FETCH_BLOBS,
    READ_BLOB,
    READ_FRAGMENTS,
    WRITE_BLOB,
)
from petrel.server.methods.uploads import EXEMPT_ATTEMPT, RESUME_UPLOAD
from petrel.server.services import Services
from petrel.server.services.task import TaskServices
from petrel.server.task_peers import CALL_TASK, TaskCall


def register_peer_methods(services: Services) -> None:
    peers, supervisor = services.core.peers, services.core.supervisor

    async def declare_lost(node_indices: list[int]) -> str:
        await supervisor.declare_lost(node_indices)
        names = ", ".join(map(str, node_indices))
        return f"Declared lost: node {names}. `petrel status --wait 300` waits for the recovery."

    peers.register_call(DESCRIBE_NODE, services.node_reporter.describe_own_node)
    for method, handler in supervisor.handlers.items():
        peers.register_call(method, handler)
    peers.register_call(COMMIT_TRANSACTIONS, services.core.committer.commit_transactions)
    peers.register_call(DECLARE_LOST, declare_lost)
    peers.register_call(GET_INSTALLED_RELEASE, services.restarter.get_installed_release)
    peers.register_call(PROBE_DISK, services.health.hung_disk.handle_probe)
    peers.register_call(RESTART_NODE, services.restarter.request_restart)
    peers.register_call(GET_DOWNLOAD_BACKLOG, services.download_balancer.get_backlog)
    peers.register_call(HAS_KEY_GENERATION, services.core.keys.has_generation)
    peers.serve_fragment_socket = services.core.byte_workers.pass_fragment_socket
    peers.has_fragment_connection = services.core.byte_workers.has_fragment_connection
    peers.register_exchange(DECODE_FRAGMENTS, services.core.fragment_reader.handle_decode)
    peers.register_exchange(READ_FRAGMENTS, services.core.fragments.files.handle_read)

    async def call_task(call: TaskCall, payload: memoryview) -> tuple[bytes, Payload]:
        handlers = (await services.load_task(call.task)).core.peers.handlers
        with bind_task_name(call.task):
            message = memoryview(call.message)
            return await handlers.dispatch_request(call.method_id, message, payload)

    peers.register_exchange(CALL_TASK, call_task)
    _register_task_methods(services)
    services.task_listeners.append(_register_task_methods)


def _register_task_methods(services: TaskServices) -> None:
    peers = services.core.peers
    peers.register_exchange(WRITE_BLOB, services.core.blobs.handle_write)
    peers.register_exchange(READ_BLOB, services.core.blobs.handle_read)
    peers.register_call(FETCH_BLOBS, services.core.blobs.handle_fetch)
    peers.register_call(SELECT_IMAGES, services.publishing.scan_worker.select_images)
    peers.register_exchange(READ_SELECTION, services.publishing.scan_worker.read_selection)
    peers.register_call(FIT_SCAN_MODEL, services.publishing.scan_worker.fit_model)
    peers.register_call(LIST_FOUND_GROUPS, services.publishing.scan_worker.list_found_groups)
    peers.register_call(SEARCH_GROUPS, services.publishing.scan_worker.search_groups)
    peers.register_exchange(STORE_TEACHER_SLICE, services.publishing.round_jobs.store_slice)
    peers.register_call(SYNC_TEACHER, services.publishing.round_jobs.sync_teacher)
    peers.register_call(DISCARD_TEACHER, services.publishing.round_jobs.discard_teacher)
    peers.register_call(SCREEN_FINDING, services.scheduler.screener.worker.screen_finding)
    peers.register_call(STORE_STATISTICS, services.publishing.statistics.store_statistics)
    peers.register_call(DIAGNOSE_UPLOADS, services.publishing.upload_checker.diagnose_uploads)
    peers.register_call(ANALYZE_FINDING, services.publishing.round_jobs.analyze_finding)
    peers.register_call(COMBINE_SHARD, services.publishing.round_jobs.combine_shard)
    peers.register_call(
        LIST_FIRST_RELEASE_FINDINGS, services.publishing.round_jobs.list_first_release_findings
    )
    peers.register_call(COUNT_MISSING_ROWS, services.publishing.round_jobs.count_missing_rows)
    peers.register_call(GET_SCHEDULE_REPORT, services.schedule_monitor.create_report)
    peers.register_call(EXEMPT_ATTEMPT, services.uploads.attempt_budget.exempt_attempt)
    peers.register_exchange(RESUME_UPLOAD, services.uploads.resume_router.handle_resume)
