"""The operator API. A handler's annotations and docstring also give its OpenAPI description."""

from typing import Annotated

from msgspec import Meta
from msgspec.structs import replace

from petrel.metadata import administration, enrolment, records, rounds
from petrel.metadata.publication import add_lost_privacy, get_latest_version
from petrel.protocol import admin_messages as messages
from petrel.protocol.accounting import PrivacyReport, build_privacy_report
from petrel.protocol.admin_messages import Ordinal, RoundReport, SiteDetails
from petrel.protocol.errors import ApiError, ErrorCode
from petrel.protocol.messages import Manifest
from petrel.protocol.settings import flatten_settings
from petrel.server.blobs.archive import get_live_audit_records, list_pointers
from petrel.server.http.operator import reports
from petrel.server.http.operator.calls import Call, route
from petrel.server.publishing.exclusions import unseal_exclusions


@route("GET", "status")
async def get_status(call: Call) -> messages.ClusterStatus:
    """The nodes, the newest round, the latest version, and each finding's coverage."""
    context = call.context
    await context.store.read_snapshot()
    nodes = await call.node_reporter.collect_reports()
    publication = await call.publications.read_latest()
    snapshot, rule = context.store.snapshot, context.planner.rule
    now = context.schedule_monitor.get_time()
    newest = rounds.get_newest_round(snapshot)
    return messages.ClusterStatus(
        cluster_id=context.directory.config.cluster_id,
        server_time=now,
        fault_tolerance=context.health.get_membership().fault_tolerance,
        nodes=nodes,
        round=reports.describe_round(snapshot, newest, rule),
        next_round_opens_at=None if newest.has_window_begun(now) else newest.window_start,
        unpublished_rounds=[round_.number for round_ in rounds.list_backlog(snapshot)],
        latest_version=publication.manifest.version if publication else None,
        latest_teacher=publication.manifest if publication else None,
        fork=snapshot.get(records.FORK),
        findings=(
            publication.findings
            if publication
            else reports.describe_unpublished_findings(snapshot, call.findings, rule)
        ),
    )


@route("GET", "rounds/{round}")
async def get_round(call: Call, round: Ordinal) -> RoundReport:
    """A round's progress and missing sites, and once it is closed, its inputs."""
    context = call.context
    snapshot = await context.store.read_snapshot()
    round_ = snapshot.get(records.ROUNDS, round)
    if round_ is None:
        if archived := await context.archive.find_round(snapshot, round):
            return reports.describe_archived_round(*archived)
        raise ApiError(ErrorCode.NOT_FOUND, f"round {round} has not opened")
    report = reports.describe_round(snapshot, round_, context.planner.rule)
    if (closure := snapshot.get(records.CLOSURES, round)) is None:
        return report
    exclusions = unseal_exclusions(context.keyring, closure.sealed_exclusions, round)
    inputs = messages.RoundInputsReport(
        round_.settings.aggregation,
        reports.list_uploader_indices(snapshot, round),
        closure.fault_budgets,
        [(exclusion.site_index, exclusion.finding_index) for exclusion in exclusions],
        round_.parent_state_sha256,
    )
    return replace(report, inputs=inputs)


@route("POST", "rounds/{round}/close")
async def close_round(call: Call, round: Ordinal) -> RoundReport:
    """Close a round that has round.min_uploads uploads. No effect if it is not open any more."""
    await call.run_action(rounds.close_round, round, call.context.planner.rule)
    return await get_round(call, round)


@route("POST", "rounds/{round}/abandon")
async def abandon_round(call: Call, round: Ordinal) -> RoundReport:
    """Discard an unpublished round and its uploads."""
    await call.run_action(rounds.abandon_round, round, call.context.planner.rule)
    return await get_round(call, round)


@route("GET", "sites")
async def list_sites(call: Call) -> list[SiteDetails]:
    """Every site that was ever enrolled, in index order."""
    snapshot = await call.context.store.read_snapshot()
    return list(reports.describe_sites(snapshot, call.findings).values())


@route("POST", "sites")
async def add_sites(call: Call, body: messages.SiteEnrolment) -> list[SiteDetails]:
    """Enrol sites, all or none."""
    await call.run_action(enrolment.enrol_sites, body, call.findings)
    return await _select_sites(call, [site.name for site in body.sites])


@route("POST", "sites/revoke")
async def revoke_sites(call: Call, body: messages.SiteRevocation) -> list[SiteDetails]:
    """Invalidate sites' tokens for ever. Their saved uploads still count."""
    await call.run_action(enrolment.revoke_sites, body)
    return await _select_sites(call, body.names)


@route("POST", "sites/rotate")
async def rotate_site_token(call: Call, body: messages.TokenRotation) -> list[SiteDetails]:
    """Replace a site's token."""
    await call.run_action(enrolment.rotate_site_token, body)
    return await _select_sites(call, [body.name])


@route("POST", "sites/approve")
async def approve_findings(call: Call, body: messages.RosterChange) -> list[SiteDetails]:
    """Replace the findings that sites are approved for."""
    await call.run_action(enrolment.change_rosters, body, call.findings)
    return await _select_sites(call, body.names)


@route("POST", "sites/schedule")
async def schedule_sites(call: Call, body: messages.SiteSchedule) -> list[SiteDetails]:
    """Set the first and the last round of sites."""
    await call.run_action(enrolment.schedule_sites, body)
    return await _select_sites(call, body.names)


@route("GET", "sites/categories")
async def get_site_categories(call: Call) -> messages.SiteCategories:
    """Whether each site's votes on each finding counted in the latest version."""
    await call.context.store.read_snapshot()
    if publication := await call.publications.read_latest():
        return messages.SiteCategories(publication.manifest.round, call.findings, publication.sites)
    return messages.SiteCategories(None, call.findings, {})


@route("GET", "operators")
async def list_operators(call: Call) -> list[messages.OperatorDetails]:
    """The holders of operator and read-only tokens."""
    operators = administration.get_operators(await call.context.store.read_snapshot()).values()
    details = [messages.OperatorDetails(holder.name, holder.role) for holder in operators]
    return sorted(details, key=lambda operator: operator.name)


@route("POST", "operators")
async def add_operator(call: Call, body: messages.NewOperator) -> list[messages.OperatorDetails]:
    """Add a named token."""
    await call.run_action(administration.add_operator, body)
    return await list_operators(call)


@route("POST", "operators/revoke")
async def revoke_operator(
    call: Call, body: messages.OperatorRevocation
) -> list[messages.OperatorDetails]:
    """Invalidate a named token, unless it is the last with the role `operator`."""
    await call.run_action(administration.revoke_operator, body.name)
    return await list_operators(call)


@route("GET", "settings")
async def get_settings(call: Call) -> messages.SettingsReport:
    """The settings of the newest round and of the next."""
    snapshot = await call.context.store.read_snapshot()
    newest = rounds.get_newest_round(snapshot)
    values = flatten_settings(rounds.get_settings(snapshot))
    return messages.SettingsReport(newest.number + 1, values, flatten_settings(newest.settings))


@route("POST", "settings")
async def set_settings(call: Call, body: messages.SettingsChange) -> messages.SettingsReport:
    """Change settings from the next round, all or none."""
    await call.run_action(administration.change_settings, body.values)
    return await get_settings(call)


@route("GET", "teachers")
async def list_teachers(
    call: Call,
    count: Annotated[int, Meta(ge=1, le=messages.MAX_LISTED_VERSIONS)] = 24,
    before: Ordinal | None = None,
) -> list[Manifest]:
    """The manifests of the last `count` versions, or of those before `before`, oldest first."""
    snapshot = await call.context.store.read_snapshot()
    lost_histories = snapshot.get_all(records.LOST_HISTORIES).values()
    max_gap = sum(lost.last_version - lost.first_version + 1 for lost in lost_histories)
    end = min(before or 2**31, get_latest_version(snapshot) + 1)
    manifests = await call.context.archive.list_manifests(snapshot, max(1, end - count - max_gap))
    return [manifest for manifest in manifests if manifest.version < end][-count:]


@route("POST", "teachers/prune")
async def prune_teachers(call: Call, body: messages.PruneRequest) -> messages.PruneResult:
    """Delete the files of old versions. Their manifests and receipts are kept."""
    kept_version = await call.run_action(administration.prune_teachers, body.first_kept_version)
    return messages.PruneResult(kept_version)


@route("GET", "privacy")
async def get_privacy_report(call: Call) -> PrivacyReport | None:
    """The privacy loss of one value up to the latest version; null before the first."""
    snapshot = await call.context.store.read_snapshot()
    if (latest := snapshot.get(records.LATEST_TEACHER)) is None:
        return None
    return build_privacy_report(add_lost_privacy(snapshot, latest.manifest.privacy))


@route("GET", "audit")
async def get_audit_page(call: Call, page: Annotated[int, Meta(ge=0)] = 0) -> messages.AuditPage:
    """One page of the operator actions and publications, oldest first."""
    snapshot = await call.context.store.read_snapshot()
    pointers = list_pointers(snapshot)
    # Archival appends to the last page or starts a new one. The last page is therefore returned
    # together with the records in etcd, and a reader that follows `next_page` misses none.
    last_page = max(0, len(pointers) - 1)
    if page > last_page:
        raise ApiError(ErrorCode.NOT_FOUND, f"page is {page}; the last page is {last_page}")
    recent = get_live_audit_records(snapshot) if page == last_page else []
    archived = (
        (await call.context.archive.read_page(pointers[page])).audit_records if pointers else []
    )
    entries = [
        messages.AuditEntry(record.time, record.actor, record.action, record.details)
        for record in archived + recent
    ]
    return messages.AuditPage(entries, None if page == last_page else page + 1)


async def _select_sites(call: Call, names: list[str]) -> list[SiteDetails]:
    sites = reports.describe_sites(await call.context.store.read_snapshot(), call.findings)
    return [sites[name] for name in names]
