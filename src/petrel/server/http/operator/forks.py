"""The operator API for a history that the cluster lost."""

import secrets
from dataclasses import dataclass
from datetime import datetime
from typing import Annotated

from msgspec import Meta, convert

from petrel.etcd.store import MetadataStore
from petrel.metadata import records
from petrel.metadata.access import revoked_tokens
from petrel.metadata.recovery import forks
from petrel.metadata.recovery.high_water_marks import find_lost_history, get_marks_after
from petrel.metadata.recovery.lost_history import estimate_fork, extend_estimate
from petrel.metadata.recovery.recoveries import HISTORY_ID_BYTES, acknowledge_fork
from petrel.metadata.rounds.queries import RoundRule, list_rounds
from petrel.protocol.errors import ConflictError
from petrel.protocol.operator.fields import Ordinal, VersionOrZero
from petrel.protocol.recovery.forks import (
    Fork,
    ForkAcknowledgement,
    ForkAssumptions,
    ForkReport,
    LostHistory,
    RevokedTokens,
)
from petrel.protocol.tasks import check_task_name
from petrel.server.blobs.archive import Archive
from petrel.server.blobs.retractions import list_retractions
from petrel.server.cluster_keys import ClusterKeys
from petrel.server.concurrency import run_on_cpu
from petrel.server.http.access import Caller
from petrel.server.http.operator.actions import OperatorActions, operator_route


@dataclass(frozen=True)
class ForkHandlers:
    store: MetadataStore
    archive: Archive
    keys: ClusterKeys
    rule: RoundRule
    actions: OperatorActions

    @operator_route("GET", "fork")
    async def get_fork_report(
        self,
        last_lost_version: Ordinal | None = None,
        last_common_version: VersionOrZero | None = None,
        started_at: Annotated[datetime, Meta(tz=True)] | None = None,
    ) -> ForkReport | None:
        """The fork, and what its acknowledgement would record; or null."""
        return await self.assess_fork(
            ForkAssumptions(last_lost_version, last_common_version, started_at=started_at)
        )

    @operator_route("POST", "fork/assess")
    async def assess_fork(self, body: ForkAssumptions) -> ForkReport | None:
        """The same report, with the cluster directory's lists. It changes nothing."""
        return await self._create_report(body, self.actions.get_time())

    @operator_route("POST", "fork/acknowledge")
    async def acknowledge_fork(self, caller: Caller, body: ForkAcknowledgement) -> LostHistory:
        """Record the fork's versions as lost, and resume publication past their numbers."""
        assumptions = convert(body, ForkAssumptions, from_attributes=True)
        report = await self._create_report(assumptions, body.assessed_at or self.actions.get_time())
        if report is not None and report.fork.seen_version == body.seen_version:
            if body.generation is not None:
                await self.keys.require_on_nodes(body.generation.fingerprint)
            retractions = await list_retractions(self.archive, self.store.snapshot)
            manifests = await self.archive.list_manifests(self.store.snapshot)
            history_id = secrets.token_hex(HISTORY_ID_BYTES)
            await self.actions.run_action(
                caller,
                acknowledge_fork,
                report,
                history_id,
                body.generation,
                {check_task_name(name): events for name, events in body.lost_tasks.items()},
                self.rule,
                retractions,
                manifests,
            )
            return report.lost_history
        snapshot = await self.store.read_snapshot()
        lost_histories = snapshot.get_all(records.LOST_HISTORIES).values()
        last_lost_version = max((lost.last_version for lost in lost_histories), default=0)
        if not report and (
            lost := find_lost_history(snapshot, body.seen_version or last_lost_version)
        ):
            return lost
        raise ConflictError(
            f"seen_version is {body.seen_version}, but the newest lost version that a site "
            f"presented is {report.fork.seen_version if report else 'none'}"
        )

    @operator_route("POST", "fork/revoke-tokens")
    async def repeat_revocations(self, caller: Caller, body: RevokedTokens) -> Fork | None:
        """Invalidate those of the tokens that only a lost history has revoked or replaced."""
        await self.actions.run_action(
            caller,
            revoked_tokens.repeat_revocations,
            set(body.token_sha256s),
            caller.token_sha256,
            key_reason="the tokens of sites would be invalidated",
            is_revocation=True,
        )
        return forks.get_fork(await self.store.read_snapshot())

    @operator_route("POST", "fork/declare")
    async def declare_fork(self, caller: Caller) -> Fork | None:
        """Stop publication as for a fork, although no site has presented a lost version."""
        await self.actions.run_action(
            caller, forks.declare_fork, key_reason="a fork would be declared without evidence"
        )
        return forks.get_fork(await self.store.read_snapshot())

    @operator_route("POST", "fork/dismiss")
    async def dismiss_fork(self, caller: Caller) -> Fork | None:
        """Discard evidence that no current key signed. Returns the fork that remains, or null."""
        await self.actions.run_action(
            caller, forks.dismiss_fork, key_reason="the evidence of a fork would be discarded"
        )
        return forks.get_fork(await self.store.read_snapshot())

    async def _create_report(
        self, assumptions: ForkAssumptions, now: datetime
    ) -> ForkReport | None:
        snapshot = await self.store.read_snapshot()
        if (fork := forks.get_fork(snapshot)) is None:
            return None
        manifests = await self.archive.list_manifests(snapshot)
        found = await self.archive.find_round(snapshot, 1)
        first_round = found[0] if found else list_rounds(snapshot)[0]
        estimate, bound = await run_on_cpu(
            estimate_fork, snapshot, fork, manifests, first_round.opened_at, assumptions
        )
        lost = extend_estimate(snapshot, estimate, bound, assumptions.recoveries, now)
        latest = manifests[-1] if manifests else None
        return ForkReport(fork, lost, get_marks_after(snapshot, latest, lost, now))
