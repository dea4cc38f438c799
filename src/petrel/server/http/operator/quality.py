"""The operator API for the histories of versions and sites, and for the teacher's alerts."""

from dataclasses import dataclass
from typing import Annotated

from msgspec import Meta

from petrel.etcd.store import MetadataStore
from petrel.metadata.teachers import history
from petrel.protocol.operator.fields import Ordinal
from petrel.protocol.operator.history import SiteHistories, VersionHistory
from petrel.protocol.operator.teachers import MAX_LISTED_VERSIONS, Acceptance
from petrel.server.history.sites import SiteRecorder
from petrel.server.history.versions import VersionRecorder
from petrel.server.http.access import Caller
from petrel.server.http.operator.actions import OperatorActions, operator_route
from petrel.server.http.responses import encode_items


@dataclass(frozen=True)
class QualityHandlers:
    store: MetadataStore
    versions: VersionRecorder
    sites: SiteRecorder
    actions: OperatorActions

    @operator_route("GET", "history/versions")
    async def get_version_history(
        self,
        count: Annotated[int, Meta(ge=1, le=MAX_LISTED_VERSIONS)] = 24,
        before: Ordinal | None = None,
    ) -> VersionHistory:
        """The figures of the last `count` versions, or of those before `before`, and the alerts."""
        return await self.versions.read_history(
            await self.store.read_snapshot(), count, before or 2**31
        )

    @operator_route("GET", "history/sites")
    async def get_site_histories(self) -> SiteHistories:
        """Each site's participation, and since when its votes are ignored or down-weighted."""
        stored = await self.sites.read_histories(await self.store.read_snapshot())
        sites = await encode_items(site.to_message() for site in stored.sites)
        return SiteHistories(stored.last_round, sites)

    @operator_route("POST", "teachers/accept")
    async def accept_teacher(self, caller: Caller, body: Acceptance) -> Acceptance:
        """End the alerts, and measure drift from `version`, which must be the last recorded one."""
        await self.actions.run_action(caller, history.accept_version, body.version)
        return body
