"""Keeping the cluster directory's record of revoked tokens."""

import logging

from petrel.client.errors import ProblemError
from petrel.client.operator.session import OperatorSession
from petrel.protocol.credentials import hash_token
from petrel.protocol.errors import ErrorCode, PetrelError
from petrel.protocol.operator.fields import Sha256
from petrel.protocol.recovery.revoked_tokens import read_revoked_tokens, record_revoked_tokens

logger = logging.getLogger(__name__)


class RevocationCalls(OperatorSession):
    def is_token_revoked(self, token: str) -> bool:
        """Whether the cluster or its directory lists `token` as revoked. Raises OSError too."""
        digest, key = hash_token(token), self._cluster_key
        if key and digest in read_revoked_tokens(key.cluster_path):
            return True
        return digest in self._fetch_revoked_tokens()

    def _fetch_revoked_tokens(self) -> list[str]:
        """A token that has just revoked itself cannot read the list, and knows only its digest."""
        try:
            return self._get("revoked-tokens", list[Sha256])
        except ProblemError as error:
            if error.code is not ErrorCode.INVALID_TOKEN:
                raise
            return [hash_token(self.credentials.token)]

    def _copy_revoked_tokens(self) -> None:
        """Record them in the cluster directory. A failure must not hide a committed revocation."""
        if key := self._cluster_key:
            try:
                record_revoked_tokens(key.cluster_path, self._fetch_revoked_tokens())
            except (OSError, PetrelError) as error:
                logger.warning(
                    "The revoked tokens are not recorded in %s, so a restore can revive them: %s",
                    key.cluster_path,
                    error,
                )
