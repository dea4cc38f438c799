"""The operator API for a history that sites saw and the cluster lost."""

from dataclasses import dataclass

from petrel.etcd.store import MetadataStore
from petrel.metadata import forks, records
from petrel.metadata.publication import find_lost_history
from petrel.metadata.rounds import RoundRule, get_settings
from petrel.protocol.admin_messages import (
    ForkAcknowledgement,
    ForkReport,
    LostHistory,
    Ordinal,
    VersionOrZero,
)
from petrel.protocol.errors import ConflictError
from petrel.server.blobs.archive import Archive
from petrel.server.http.access import Caller
from petrel.server.http.operator.actions import OperatorActions, operator_route


@dataclass(frozen=True)
class ForkHandlers:
    store: MetadataStore
    archive: Archive
    rule: RoundRule
    actions: OperatorActions

    @operator_route("GET", "fork")
    async def get_fork_report(
        self,
        last_lost_version: Ordinal | None = None,
        last_common_version: VersionOrZero | None = None,
    ) -> ForkReport | None:
        """The fork that stops publication, and what its acknowledgement would record; or null."""
        snapshot = await self.store.read_snapshot()
        if (fork := snapshot.get(records.FORK)) is None:
            return None
        period_seconds = get_settings(snapshot).round.period_seconds
        manifests = await self.archive.list_manifests(snapshot)
        if last_common_version is not None:
            manifests = [
                manifest for manifest in manifests if manifest.version <= last_common_version
            ]
        common = forks.select_common_manifest(manifests, fork.manifest)
        lost = forks.estimate_lost_history(fork, common, period_seconds, last_lost_version)
        return ForkReport(fork, lost)

    @operator_route("POST", "fork/acknowledge")
    async def acknowledge_fork(self, caller: Caller, body: ForkAcknowledgement) -> LostHistory:
        """Record the fork's versions as lost, and resume publication past their numbers."""
        report = await self.get_fork_report(body.last_lost_version, body.last_common_version)
        if report is not None and report.fork.manifest.version == body.seen_version:
            await self.actions.run_action(
                caller, forks.acknowledge_fork, report.fork, report.lost_history, self.rule
            )
        if lost := find_lost_history(await self.store.read_snapshot(), body.seen_version):
            return lost
        raise ConflictError(
            f"seen_version is {body.seen_version}, but the newest lost version that a site "
            f"presented is {report.fork.manifest.version if report else 'none'}"
        )
