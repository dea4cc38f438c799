"""The handler classes of the public port, each with the services that it uses."""

from functools import cache, partial

from aiohttp import web
from cryptography import x509

from petrel.server.http.access import Authorizer
from petrel.server.http.admission import (
    SCHEDULER,
    STORE,
    WITHDRAWAL_REASON,
    admit_request,
    announce_slowness,
)
from petrel.server.http.endpoints import EndpointHandlers
from petrel.server.http.openapi import create_document, encode_document
from petrel.server.http.operator.actions import OperatorActions
from petrel.server.http.operator.administration import AdministrationHandlers
from petrel.server.http.operator.backups import BackupHandlers
from petrel.server.http.operator.credentials import CredentialHandlers
from petrel.server.http.operator.dashboard import DashboardHandlers
from petrel.server.http.operator.enrolments import EnrolmentReader
from petrel.server.http.operator.findings import FindingHandlers
from petrel.server.http.operator.forks import ForkHandlers
from petrel.server.http.operator.history import HistoryHandlers
from petrel.server.http.operator.incidents import IncidentHandlers
from petrel.server.http.operator.metrics import MetricsHandlers
from petrel.server.http.operator.nodes import NodeHandlers
from petrel.server.http.operator.proxy_sets import ProxySetUpdateHandlers
from petrel.server.http.operator.publications import PublicationReader
from petrel.server.http.operator.quality import QualityHandlers
from petrel.server.http.operator.restarts import RestartHandlers
from petrel.server.http.operator.status import StatusHandlers
from petrel.server.http.operator.tasks import TaskHandlers
from petrel.server.http.probes import DocumentHandlers, ProbeHandlers
from petrel.server.http.proxy_images import ProxyImageHandlers
from petrel.server.http.proxy_sets import ProxySetHandlers
from petrel.server.http.rounds import RoundHandlers
from petrel.server.http.router import Router, translate_errors
from petrel.server.http.routes import get_routes
from petrel.server.http.seen_versions import SeenVersionHandlers
from petrel.server.http.site_reports import SiteReportHandlers
from petrel.server.http.task_routes import TaskRoutes
from petrel.server.http.teacher_reader import TeacherReader
from petrel.server.http.teachers import TeacherHandlers
from petrel.server.http.upload_queue import UploadQueue, get_max_wait_seconds, get_upload_limit
from petrel.server.http.uploads import UploadHandlers
from petrel.server.listener.cpu_accounts import CpuScheduler
from petrel.server.node_reports import NodeReporter
from petrel.server.services import Services
from petrel.server.services.task import TaskServices


def create_application(services: Services) -> web.Application:
    application = web.Application(middlewares=[admit_request, translate_errors])
    application[STORE] = services.core.store
    application[SCHEDULER] = CpuScheduler(lambda: services.core.load.has_upload_backlog)
    application[WITHDRAWAL_REASON] = services.health.get_withdrawal_reason
    authority_path = services.core.directory.peer_certificates.authority_path
    authority = x509.load_pem_x509_certificate(authority_path.read_bytes())
    endpoints = create_endpoint_handlers(services)
    application.middlewares.append(endpoints.refuse_if_stale)
    application.on_response_prepare.append(endpoints.announce_version)
    application.on_response_prepare.append(endpoints.announce_regions)
    application.on_response_prepare.append(partial(announce_slowness, services.core.peers))
    actions = OperatorActions(services.core.store, services.schedule_monitor.get_time)
    application.cleanup_ctx.append(actions.count_history.follow_mirror)

    @cache
    def get_router(task: TaskServices) -> Router:
        authorizer = Authorizer(store := task.core.store, services.finish_recovery)
        return Router(authorizer, authority, actions.select_task(store), services.core.start_nonce)

    @cache
    def get_task_routes(task: TaskServices) -> list[web.RouteDef]:
        groups = _create_handlers(
            task, actions.select_task(task.core.store), services.node_reporter
        )
        classes.extend(map(type, groups) if task is services else [])
        return [route for handlers in groups for route in get_router(task).define_routes(handlers)]

    async def load_task_routes(name: str) -> list[web.RouteDef]:
        return get_task_routes(await services.load_task(name))

    groups = [*_create_cluster_handlers(services, actions), endpoints]
    classes: list[type] = []
    application.add_routes(routes := get_task_routes(services))
    application.add_routes(TaskRoutes(services.core.store, load_task_routes).define_routes(routes))
    classes += [*map(type, groups), DocumentHandlers]
    operations = [route.operation for group in classes for route in get_routes(group).values()]
    for handlers in [
        *groups,
        DocumentHandlers(partial(encode_document, create_document(operations))),
    ]:
        application.add_routes(get_router(services).define_routes(handlers, needs_enrolment=False))
    return application


def _create_cluster_handlers(services: Services, actions: OperatorActions) -> list[object]:
    store, rule, reporter = (
        services.core.store,
        services.catalog.planner.rule,
        services.node_reporter,
    )
    get_time = services.schedule_monitor.get_time
    return [
        TaskHandlers(store, rule, actions),
        BackupHandlers(
            store,
            lambda task: services.get_task(task).core.blobs,
            lambda task: services.get_task(task).catalog.blob_reconciler,
            services.core.keyring,
            actions,
        ),
        ProbeHandlers(services.health),
        NodeHandlers(services.core.peers, store, services.membership_changes, actions),
        RestartHandlers(services.core.peers, store, reporter, actions),
        MetricsHandlers(
            store,
            services.core.peers,
            services.core.database,
            rule,
            reporter,
            services.core.slice_cache,
            get_time,
        ),
        DashboardHandlers(services.health, services.core.peers),
    ]


def _create_handlers(
    services: TaskServices, actions: OperatorActions, reporter: NodeReporter
) -> list[object]:
    config, store, archive = (
        services.core.directory.config,
        services.core.store,
        services.catalog.archive,
    )
    keyring, rule, proxy_sets = (
        services.core.keyring,
        services.catalog.planner.rule,
        services.catalog.proxy_sets,
    )
    get_time = services.schedule_monitor.get_time
    publications = PublicationReader(store, proxy_sets, services.core.blobs, keyring)
    return [
        ProxySetHandlers(
            config.cluster_id,
            store,
            proxy_sets,
            services.core.blobs,
            keyring,
            services.publishing.upload_checker,
        ),
        RoundHandlers(store, services.catalog.receipts, services.core.keys, get_time, proxy_sets),
        UploadHandlers(
            store,
            services.uploads.gateway,
            services.uploads.resume_router,
            keyring,
            proxy_sets,
            _create_upload_queue(services),
        ),
        SiteReportHandlers(store, services.catalog.receipts, services.publishing.upload_checker),
        create_seen_version_handlers(services),
        TeacherHandlers(
            store, archive, TeacherReader(services.core.blobs, services.catalog.codes), get_time
        ),
        StatusHandlers(
            config,
            store,
            proxy_sets,
            archive,
            rule,
            reporter,
            publications,
            services.publishing.site_recorder,
            services.publishing.round_details,
            EnrolmentReader(proxy_sets, rule),
            services.scheduler.screener,
            actions,
            get_time,
        ),
        AdministrationHandlers(store, proxy_sets, actions),
        ProxySetUpdateHandlers(store, proxy_sets, services.core.blobs, keyring, actions),
        ProxyImageHandlers(store, actions),
        FindingHandlers(proxy_sets, store, keyring, rule, actions),
        HistoryHandlers(store, archive, actions),
        QualityHandlers(
            store, services.publishing.version_recorder, services.publishing.site_recorder, actions
        ),
        CredentialHandlers(store, services.core.keys, actions),
        IncidentHandlers(store, services.publishing.retractor, actions),
        ForkHandlers(store, archive, services.core.keys, rule, actions),
    ]


def create_endpoint_handlers(services: Services) -> EndpointHandlers:
    return EndpointHandlers(
        services.core.directory.config.cluster_id,
        services.core.peers.node_index,
        services.core.peers.registry,
        services.core.store,
        services.core.keys,
        services.schedule_monitor.fetch_fork_time,
        services.core.data.path,
    )


def create_seen_version_handlers(services: TaskServices) -> SeenVersionHandlers:
    return SeenVersionHandlers(
        services.core.store,
        services.catalog.archive,
        services.catalog.receipts,
        services.core.keys,
        services.catalog.planner.rule,
        services.schedule_monitor.fetch_fork_time,
    )


def _create_upload_queue(services: TaskServices) -> UploadQueue:
    core, gateway = services.core, services.uploads.gateway
    queue = UploadQueue(
        get_upload_limit(core.budget.byte_worker_count),
        gateway.count_admitted_uploads,
        services.schedule_monitor.record_upload_delay,
        partial(get_max_wait_seconds, core.peers),
        gateway.is_upload_finished,
    )
    core.gateways.add_queue(queue.estimate_queue_seconds)
    return queue
