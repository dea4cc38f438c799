"""The operator's calls on operators, keys and the audit log."""

from collections.abc import Iterator

from petrel.client.errors import ProblemError
from petrel.client.operator.revocations import RevocationCalls
from petrel.protocol.credentials import Credentials, hash_token
from petrel.protocol.errors import ErrorCode
from petrel.protocol.operator.access import (
    AuditEntry,
    AuditPage,
    KeyGeneration,
    KeyStaging,
    NewOperator,
    OperatorDetails,
    OperatorRevocation,
    OperatorRole,
)


class AccessCalls(RevocationCalls):
    def add_operator(
        self, name: str, role: OperatorRole = "operator", token: str | None = None
    ) -> Credentials:
        credentials = self.create_credentials(name, token)
        request = NewOperator(name, role, hash_token(credentials.token))
        self._post("operators", request, list[OperatorDetails])
        return self.create_credentials(name, credentials.token)

    def list_operators(self) -> list[OperatorDetails]:
        return self._get("operators", list[OperatorDetails])

    def revoke_operator(self, name: str) -> list[OperatorDetails]:
        request = OperatorRevocation(name)
        try:
            operators = self._post("operators/revoke", request, list[OperatorDetails])
        except ProblemError as error:
            if error.code is ErrorCode.INVALID_TOKEN and name == self.credentials.name:
                self._copy_revoked_tokens()  # An earlier copy of the request may have committed.
            raise
        self._copy_revoked_tokens()
        return operators

    def recover_operator(self, *, keep_other_tokens: bool = False) -> list[str]:
        """Make this client's token the only operator's; return the revoked names. Needs the key.

        It also revokes read-only tokens, unless `keep_other_tokens`.
        """
        query = "" if keep_other_tokens else "?revoke_other_tokens=true"
        path = f"/v1/operator-recovery/{hash_token(self.credentials.token)}{query}"
        names = self._send_signed(path, None, list[str])
        self._copy_revoked_tokens()
        return names

    def list_key_generations(self) -> list[KeyGeneration]:
        return self._get("keys", list[KeyGeneration])

    def stage_key(self, staging: KeyStaging) -> list[KeyGeneration]:
        """Return the generations in use."""
        return self._post("keys/stage", staging, list[KeyGeneration])

    def rotate_keys(self, generation: KeyGeneration) -> None:
        self._post("keys/rotate", generation, list[KeyGeneration])

    def iterate_audit_entries(self) -> Iterator[AuditEntry]:
        page_index: int | None = 0
        while page_index is not None:
            page = self._get(f"audit?page={page_index}", AuditPage)
            yield from page.entries
            page_index = page.next_page
