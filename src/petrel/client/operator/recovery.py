"""The operator's calls after a fork or a restore."""

from collections.abc import Iterable

import msgspec

from petrel.client.operator.revocations import RevocationCalls
from petrel.client.operator.session import split_batches
from petrel.protocol.operator.rounds import BlockerCause
from petrel.protocol.recovery.forks import (
    ForkAcknowledgement,
    ForkAssumptions,
    ForkReport,
    LostHistory,
    RecoveryConfirmation,
    RevokedTokens,
)


class RecoveryCalls(RevocationCalls):
    def get_fork_report(
        self, last_lost_version: int | None = None, last_common_version: int | None = None
    ) -> ForkReport | None:
        """Return the fork that stops publication, and what its acknowledgement would record."""
        values = {
            "last_lost_version": last_lost_version,
            "last_common_version": last_common_version,
        }
        query = {name: value for name, value in values.items() if value is not None}
        response = self.transport.send_request("GET", "/v1/admin/fork", query=query)
        return None if response.body == b"null" else response.decode(ForkReport)

    def assess_fork(self, assumptions: ForkAssumptions) -> ForkReport | None:
        """Like `get_fork_report`. With a cluster directory's lists, it needs an operator."""
        if assumptions.recoveries or assumptions.privacy_events:
            response = self.transport.send_request(
                "POST", "/v1/admin/fork/assess", json=assumptions
            )
        else:
            values = msgspec.to_builtins(assumptions).items()
            query = {name: value for name, value in values if value not in (None, [])}
            response = self.transport.send_request("GET", "/v1/admin/fork", query=query)
        return None if response.body == b"null" else response.decode(ForkReport)

    def declare_fork(self) -> None:
        self._post("fork/declare", None, object)

    def dismiss_fork(self) -> None:
        self._post("fork/dismiss", None, object)

    def repeat_revocations(self, digests: Iterable[str]) -> None:
        """Invalidate the tokens of `digests` that a rollback has revived. It needs the key."""
        missing_digests = set(digests).difference(self._fetch_revoked_tokens())
        for batch in split_batches(sorted(missing_digests)):
            self._post("fork/revoke-tokens", RevokedTokens(batch), object)

    def acknowledge_fork(self, request: ForkAcknowledgement) -> LostHistory:
        return self._post("fork/acknowledge", request, LostHistory)

    def confirm_recovery(
        self, *, publish_suspended: bool = False, overrides: Iterable[BlockerCause] = ()
    ) -> None:
        """Resume after a restore, once its lost changes are repeated. It needs the cluster key."""
        confirmation = RecoveryConfirmation(publish_suspended, tuple(overrides))
        self._post("recovery/confirm", confirmation, object)
