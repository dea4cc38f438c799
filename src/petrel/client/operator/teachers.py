"""The operator's calls on teacher versions."""

from petrel.client.operator.cluster import ClusterCalls
from petrel.client.operator.tasks import TaskCalls
from petrel.protocol.accounting import PrivacyReport
from petrel.protocol.messages import Manifest
from petrel.protocol.operator.history import VersionHistory, VersionSummary
from petrel.protocol.operator.teachers import (
    MAX_LISTED_VERSIONS,
    Acceptance,
    PruneRequest,
    PruneResult,
    RetractionRequest,
)
from petrel.protocol.recovery.privacy_events import (
    PrivacyEvent,
)


class TeacherCalls(ClusterCalls, TaskCalls):
    def retract_teachers(self, first_version: int, reason: str) -> Manifest:
        """Retract `first_version` and all later versions; return the latest manifest."""
        request = RetractionRequest(first_version, reason)

        def describe_event() -> PrivacyEvent:
            # The cluster has accepted the request except for its proof, and the answer may be lost.
            self._raise_last_version(pending_count=1)
            return PrivacyEvent(self.get_settings().next_round, retracted_version=first_version)

        latest = self._send_signed("/v1/admin/teachers/retract", request, Manifest, describe_event)
        self._raise_last_version(pending_count=0)
        return latest

    def get_privacy_report(self) -> PrivacyReport | None:
        """Return the loss so far, lost histories included; None before the first version."""
        return self._get("privacy", PrivacyReport | None)  # type: ignore[arg-type]

    def list_teachers(self, count: int = 48) -> list[Manifest]:
        """Return the manifests of the last `count` versions, oldest first."""
        manifests: list[Manifest] = []
        while page_size := min(count - len(manifests), MAX_LISTED_VERSIONS):
            query = f"count={page_size}" + (f"&before={manifests[0].version}" if manifests else "")
            page = self._get(f"teachers?{query}", list[Manifest])
            manifests[:0] = page
            if len(page) < page_size:
                break
        return manifests

    def get_version_history(self, count: int = 24) -> VersionHistory:
        """Return the figures of the last `count` versions, oldest first, and the alerts."""
        versions: list[VersionSummary] = []
        while True:
            page_size = min(count - len(versions), MAX_LISTED_VERSIONS)
            query = f"count={page_size}" + (f"&before={versions[0].version}" if versions else "")
            page = self._get(f"history/versions?{query}", VersionHistory)
            versions[:0] = page.versions
            if len(page.versions) < page_size or len(versions) == count:
                return VersionHistory(versions, page.alerts)

    def accept_teacher(self, version: int) -> None:
        """End the alerts, and measure drift from `version`, which must be the last recorded one."""
        self._post("teachers/accept", Acceptance(version), object)

    def prune_teachers(self, first_kept_version: int) -> PruneResult:
        request = PruneRequest(first_kept_version)
        return self._post("teachers/prune", request, PruneResult)
