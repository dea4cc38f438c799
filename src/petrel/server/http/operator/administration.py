"""The operator API for sites, operators and settings."""

from dataclasses import dataclass
from datetime import datetime

from msgspec import UNSET

from petrel.etcd.store import MetadataStore
from petrel.etcd.transaction import Transaction
from petrel.metadata.access import administration, enrolment
from petrel.metadata.rounds.queries import get_newest_round, get_settings
from petrel.protocol.errors import ConflictError
from petrel.protocol.operator.access import NewOperator, OperatorDetails, OperatorRevocation
from petrel.protocol.operator.settings import SettingsChange, SettingsReport
from petrel.protocol.operator.sites import (
    RosterChange,
    SiteDetails,
    SiteEnrolment,
    SiteSchedule,
    SiteSelection,
    TokenRotation,
)
from petrel.protocol.operator.tasks import TaskEnrolment
from petrel.protocol.settings import flatten_settings
from petrel.server.concurrency import run_on_cpu
from petrel.server.http.access import Caller
from petrel.server.http.operator import reports
from petrel.server.http.operator.actions import OperatorActions, operator_route
from petrel.server.http.responses import encode_items
from petrel.server.proxy_sets import ProxySets


@dataclass(frozen=True)
class AdministrationHandlers:
    store: MetadataStore
    proxy_sets: ProxySets
    actions: OperatorActions

    @property
    def findings(self) -> list[str]:
        return self.proxy_sets.list_findings_by_key()

    @operator_route("GET", "sites")
    async def list_sites(self) -> list[SiteDetails]:
        """Every site that was ever enrolled, in index order."""
        snapshot = await self.store.read_snapshot()
        sites = await run_on_cpu(reports.describe_sites, snapshot, self.findings)
        return await encode_items(sites.values())

    @operator_route("POST", "sites")
    async def add_sites(self, caller: Caller, body: SiteEnrolment) -> list[SiteDetails]:
        """Enrol sites, all or none."""
        await self.actions.run_action(caller, enrolment.enrol_sites, body, self.findings)
        return await self._select_sites([site.name for site in body.sites])

    @operator_route("POST", "sites/enrol")
    async def enrol_sites(self, caller: Caller, body: TaskEnrolment) -> list[SiteDetails]:
        """Enrol sites of other tasks, all or none. They keep their tokens."""
        await self.actions.run_action(caller, enrolment.enrol_existing_sites, body, self.findings)
        return await self._select_sites(body.names)

    @operator_route("POST", "sites/revoke")
    async def revoke_sites(self, caller: Caller, body: SiteSelection) -> list[SiteDetails]:
        """Invalidate sites' tokens for ever. Their saved uploads still count."""
        await self.actions.run_action(caller, enrolment.revoke_sites, body)
        return await self._select_sites(body.names)

    @operator_route("POST", "sites/suspend")
    async def suspend_sites(self, caller: Caller, body: SiteSelection) -> list[SiteDetails]:
        """Ignore sites' votes in every round that closes from now on. They still get receipts."""
        await self.actions.run_action(caller, enrolment.set_suspension, body, True)
        return await self._select_sites(body.names)

    @operator_route("POST", "sites/resume")
    async def resume_sites(self, caller: Caller, body: SiteSelection) -> list[SiteDetails]:
        """End sites' suspension."""
        await self.actions.run_action(caller, enrolment.set_suspension, body, False)
        return await self._select_sites(body.names)

    @operator_route("POST", "sites/rotate")
    async def rotate_site_token(self, caller: Caller, body: TokenRotation) -> list[SiteDetails]:
        """Replace a site's token."""
        await self.actions.run_action(caller, enrolment.rotate_site_token, body)
        return await self._select_sites([body.name])

    @operator_route("POST", "sites/approve")
    async def approve_findings(self, caller: Caller, body: RosterChange) -> list[SiteDetails]:
        """Replace the findings that sites are approved for."""

        def change_rosters(transaction: Transaction, actor: str, now: datetime) -> None:
            enrolment.change_rosters(transaction, body, self.findings, actor, now)
            if body.previous_findings is not UNSET:
                sites = reports.describe_sites(transaction.snapshot, self.findings, body.names)
                for name in body.names:
                    if sites[name].findings not in (body.previous_findings, body.findings):
                        raise ConflictError(f"the roster of {name!r} is not previous_findings")

        await self.actions.run_action(caller, change_rosters)
        return await self._select_sites(body.names)

    @operator_route("POST", "sites/schedule")
    async def schedule_sites(self, caller: Caller, body: SiteSchedule) -> list[SiteDetails]:
        """Set the first and the last round of sites."""
        await self.actions.run_action(caller, enrolment.schedule_sites, body)
        return await self._select_sites(body.names)

    @operator_route("GET", "operators")
    async def list_operators(self) -> list[OperatorDetails]:
        """The holders of operator and read-only tokens."""
        operators = administration.get_operators(await self.store.read_snapshot()).values()
        details = [OperatorDetails(holder.name, holder.role) for holder in operators]
        return sorted(details, key=lambda operator: operator.name)

    @operator_route("POST", "operators")
    async def add_operator(self, caller: Caller, body: NewOperator) -> list[OperatorDetails]:
        """Add a named token."""
        await self.actions.run_action(caller, administration.add_operator, body)
        return await self.list_operators()

    @operator_route("POST", "operators/revoke")
    async def revoke_operator(
        self, caller: Caller, body: OperatorRevocation
    ) -> list[OperatorDetails]:
        """Invalidate a named token, unless it is the last with the role `operator`."""
        await self.actions.run_action(
            caller, administration.revoke_operator, body.name, is_revocation=True
        )
        return await self.list_operators()

    @operator_route("GET", "settings")
    async def get_settings(self) -> SettingsReport:
        """The settings of the newest round and of the next."""
        snapshot = await self.store.read_snapshot()
        newest = get_newest_round(snapshot)
        values = flatten_settings(get_settings(snapshot))
        return SettingsReport(newest.number + 1, values, flatten_settings(newest.settings))

    @operator_route("POST", "settings")
    async def set_settings(self, caller: Caller, body: SettingsChange) -> SettingsReport:
        """Change settings from the next round, all or none."""
        await self.actions.run_action(caller, administration.change_settings, body.values)
        return await self.get_settings()

    async def _select_sites(self, names: list[str]) -> list[SiteDetails]:
        sites = reports.describe_sites(await self.store.read_snapshot(), self.findings, names)
        return [sites[name] for name in names]
