"""The handler classes of the public port, each with the services that it uses."""

from aiohttp import web
from cryptography import x509

from petrel.server.http.access import Authorizer
from petrel.server.http.admission import SCHEDULER, STORE, admit_request
from petrel.server.http.endpoints import EndpointHandlers
from petrel.server.http.openapi import encode_document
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
from petrel.server.http.operator.status import StatusHandlers
from petrel.server.http.probes import DocumentHandlers, ProbeHandlers
from petrel.server.http.proxy_sets import ProxySetHandlers
from petrel.server.http.rounds import RoundHandlers
from petrel.server.http.router import Router, translate_errors
from petrel.server.http.routes import get_routes
from petrel.server.http.seen_versions import SeenVersionHandlers
from petrel.server.http.site_reports import SiteReportHandlers
from petrel.server.http.teacher_reader import TeacherReader
from petrel.server.http.teachers import TeacherHandlers
from petrel.server.http.uploads import UploadHandlers
from petrel.server.listener.cpu_accounts import CpuScheduler
from petrel.server.services import Services


def create_application(services: Services) -> web.Application:
    application = web.Application(middlewares=[admit_request, translate_errors])
    application[STORE] = services.store
    application[SCHEDULER] = CpuScheduler(lambda: services.load.has_upload_backlog)
    authority_path = services.directory.peer_certificates.authority_path
    authority = x509.load_pem_x509_certificate(authority_path.read_bytes())
    endpoints = create_endpoint_handlers(services)
    application.middlewares.append(endpoints.refuse_if_stale)
    application.on_response_prepare.append(endpoints.announce_version)
    actions = OperatorActions(services.store, services.schedule_monitor.get_time)
    application.cleanup_ctx.append(actions.count_history.follow_mirror)
    router = Router(Authorizer(services.store), authority, actions, services.start_nonce)
    groups = [*_create_handlers(services, actions), endpoints]
    classes = [*map(type, groups), DocumentHandlers]
    operations = [route.operation for group in classes for route in get_routes(group).values()]
    for handlers in [*groups, DocumentHandlers(encode_document(operations))]:
        application.add_routes(router.define_routes(handlers))
    return application


def _create_handlers(services: Services, actions: OperatorActions) -> list[object]:
    config, store, archive = services.directory.config, services.store, services.archive
    keyring, rule, proxy_sets = services.keyring, services.planner.rule, services.proxy_sets
    get_time = services.schedule_monitor.get_time
    publications = PublicationReader(store, proxy_sets, services.blobs, keyring)
    reporter = services.node_reporter
    return [
        ProbeHandlers(services.health),
        ProxySetHandlers(config.cluster_id, store, proxy_sets, services.blobs, keyring, get_time),
        RoundHandlers(store, services.receipts, services.keys, get_time),
        UploadHandlers(
            store,
            services.gateway,
            services.resume_router,
            keyring,
        ),
        SiteReportHandlers(store, services.receipts, services.upload_checker),
        SeenVersionHandlers(
            store, archive, services.keys, rule, services.schedule_monitor.fetch_fork_time
        ),
        TeacherHandlers(store, archive, TeacherReader(services.blobs, services.codes), get_time),
        StatusHandlers(
            config,
            store,
            proxy_sets,
            archive,
            rule,
            reporter,
            publications,
            services.site_recorder,
            EnrolmentReader(proxy_sets, rule),
            services.scheduler.screener,
            actions,
            get_time,
        ),
        AdministrationHandlers(store, proxy_sets, actions),
        ProxySetUpdateHandlers(store, proxy_sets, services.blobs, keyring, actions),
        FindingHandlers(proxy_sets, store, keyring, rule, actions),
        HistoryHandlers(store, archive, actions),
        QualityHandlers(store, services.version_recorder, services.site_recorder, actions),
        BackupHandlers(store, services.blobs, services.blob_reconciler, keyring, actions),
        CredentialHandlers(store, services.keys, actions),
        IncidentHandlers(store, services.retractor, actions),
        NodeHandlers(services.peers, store, services.membership_changes, actions),
        ForkHandlers(store, archive, services.keys, rule, actions),
        MetricsHandlers(
            store, services.peers, services.quota, rule, reporter, services.slice_cache, get_time
        ),
        DashboardHandlers(services.health, services.peers),
    ]


def create_endpoint_handlers(services: Services) -> EndpointHandlers:
    return EndpointHandlers(
        services.directory.config.cluster_id,
        services.peers.node_index,
        services.peers.registry,
        services.store,
        services.keys,
        services.schedule_monitor.fetch_fork_time,
        services.data.path,
    )
