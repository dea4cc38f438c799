"""The operator API that pauses the cluster and retracts versions."""

from dataclasses import dataclass

from petrel.etcd.store import MetadataStore
from petrel.metadata import records
from petrel.metadata.cluster.task_views import is_task_closed
from petrel.metadata.recovery.lost_retractions import would_repeat_lost_retraction
from petrel.metadata.teachers import collusion_scans, incidents
from petrel.metadata.teachers.publication import get_latest_teacher
from petrel.protocol.errors import ApiError, ConflictError, ErrorCode
from petrel.protocol.messages import Manifest
from petrel.protocol.operator.fields import Ordinal
from petrel.protocol.operator.rounds import BlockerCause, Pause, PauseRequest
from petrel.protocol.operator.teachers import RetractionRequest
from petrel.protocol.recovery.forks import RecoveryConfirmation
from petrel.server.http.access import Caller
from petrel.server.http.operator.actions import OperatorActions, operator_route
from petrel.server.publishing.retractor import Retractor


@dataclass(frozen=True)
class IncidentHandlers:
    store: MetadataStore
    retractor: Retractor
    actions: OperatorActions

    @operator_route("POST", "pause")
    async def pause_rounds(self, caller: Caller, body: PauseRequest) -> Pause | None:
        """Close and publish no round until `resume`. Uploads are still saved."""
        await self.actions.run_action(caller, incidents.pause_rounds, body.reason)
        pause = (await self.store.read_snapshot()).get(records.PAUSE)
        # Another operator may have resumed since the commit.
        return pause or Pause(caller.name, self.actions.get_time(), body.reason)

    @operator_route("POST", "rounds/{round}/skip-scan")
    async def skip_scan(self, caller: Caller, round: Ordinal) -> int:
        """End a round's pending collusion scan without a result; answers the round's number."""
        reason = "without its collusion scan, a round's colluders can change labels"
        await self.actions.run_action(caller, collusion_scans.skip_scan, round, key_reason=reason)
        return round

    @operator_route("POST", "resume")
    async def resume_rounds(self, caller: Caller, publish_suspended: bool = False) -> Pause | None:
        """End a pause. A round whose deadline has passed then closes.

        Answers 409 while a closed round has votes of suspended sites, unless `publish_suspended`.
        """
        overrides = _list_overrides(publish_suspended)
        await self.actions.run_action(caller, incidents.resume_rounds, False, overrides)
        return (await self.store.read_snapshot()).get(records.PAUSE)

    @operator_route("POST", "recovery/confirm")
    async def confirm_recovery(self, caller: Caller, body: RecoveryConfirmation) -> Pause | None:
        """Like `resume`, once the changes that a restore or a rollback has undone are repeated."""
        await self.actions.run_action(
            caller,
            incidents.resume_rounds,
            True,
            [*body.overrides, *_list_overrides(body.publish_suspended)],
            key_reason="a recovery may have revived a revoked operator token",
        )
        return (await self.store.read_snapshot()).get(records.PAUSE)

    @operator_route("POST", "teachers/retract")
    async def retract_teachers(self, caller: Caller, body: RetractionRequest) -> Manifest:
        """Retract a version and all later ones, and publish the one before under a new number.

        Returns the latest manifest. No effect if that already replaces the version.
        """
        while True:
            snapshot = await self.store.read_snapshot()
            if (latest := get_latest_teacher(snapshot)) is None:
                raise ApiError(ErrorCode.NO_TEACHER, "no teacher version is published yet")
            is_required = would_repeat_lost_retraction(snapshot, body.version)
            if _replaces_version(latest.manifest, body.version) and not is_required:
                return latest.manifest
            replacement, acknowledgements = await self.retractor.build_replacement(
                snapshot, latest.manifest, body.version, body.reason, self.actions.get_time()
            )
            reason = "a restore knows a closed task's retraction only from the cluster directory"
            try:
                await self.actions.run_action(
                    caller,
                    incidents.publish_replacement,
                    replacement,
                    acknowledgements,
                    key_reason=reason if is_task_closed(snapshot) else None,
                )
            except ConflictError:
                # A version that was published meanwhile must be retracted too.
                if get_latest_teacher(self.store.snapshot) == latest:
                    raise
            else:
                # A request that has committed before changes nothing, so this must not repeat.
                return (get_latest_teacher(await self.store.read_snapshot()) or latest).manifest


def _list_overrides(publish_suspended: bool) -> list[BlockerCause]:
    return ["suspended-votes"] if publish_suspended else []


def _replaces_version(manifest: Manifest, version: int) -> bool:
    """Whether `manifest` follows a retraction, with labels from before the retracted `version`."""
    retraction = manifest.find_retraction(manifest.parent_version or 0)
    if retraction is None or manifest.find_retraction(version) is None:
        return False
    return (retraction.restored_version or 0) < version
