"""Verifying the cluster's signatures across rotations of its signing key."""

from collections.abc import Callable
from contextlib import suppress

import msgspec

from petrel.client.state import StateDirectory
from petrel.protocol.credentials import Credentials
from petrel.protocol.errors import VerificationError
from petrel.protocol.signatures import Signed, decode_document, decode_signed
from petrel.protocol.signing_keys import SigningKey, is_endorsed, select_public_keys


class _KnownKeys(msgspec.Struct):
    successors: list[SigningKey] = []


class DocumentVerifier:
    """Once it knows a successor, the earlier keys count only for earlier rounds."""

    def __init__(
        self,
        credentials: Credentials,
        fetch_successors: Callable[[float | None], list[SigningKey]],
        state: StateDirectory | None,
    ) -> None:
        self._credentials = credentials
        self._fetch_successors = fetch_successors
        self._state = state
        self._known: _KnownKeys | None = None

    def verify_document(
        self, body: bytes, document_type: type[Signed], retry_seconds: float | None = None
    ) -> Signed:
        """Decode `body`, or raise VerificationError. An unknown key costs one request."""
        round_number = decode_document(body, document_type).round
        with suppress(VerificationError):
            return decode_signed(body, document_type, self._select_keys(round_number))
        self.add_successors(self._fetch_successors(retry_seconds))
        return decode_signed(body, document_type, self._select_keys(round_number))

    def _select_keys(self, round_number: int) -> list[str]:
        first_keys, successors = self._credentials.signing_public_keys, self._load_successors()
        return list(select_public_keys(first_keys, successors, round_number))

    def _load_successors(self) -> list[SigningKey]:
        if self._known is None and self._state is not None:
            path = self._state.get_signing_keys_path(self._credentials.ca_certificate)
            self._known = self._state.read_record(path, _KnownKeys) or _KnownKeys()
        return self._known.successors if self._known else []

    def add_successors(self, served: list[SigningKey]) -> None:
        """Keep those that the credentials' authority has endorsed."""
        authority, known = self._credentials.ca_certificate, self._load_successors()
        added = [key for key in served if key not in known and is_endorsed(key, authority)]
        self._known = _KnownKeys([*known, *added])
        if added and self._state is not None:
            self._state.write_record(self._state.get_signing_keys_path(authority), self._known)
