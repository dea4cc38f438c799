"""Verifying the cluster's signatures across rotations of its signing key."""

from collections.abc import Callable

import msgspec
from msgspec.structs import replace

from petrel.client.state import StateDirectory
from petrel.protocol.credentials import Credentials
from petrel.protocol.errors import VerificationError
from petrel.protocol.messages import Manifest, RoundInfo
from petrel.protocol.operator.nodes import EndpointList
from petrel.protocol.signatures import Signed, decode_document, decode_signed, find_signing_round
from petrel.protocol.signing_keys import SigningKey, is_endorsed, select_public_keys
from petrel.protocol.tasks import DEFAULT_TASK


class _KnownKeys(msgspec.Struct, frozen=True):
    """A successor is identified by its first round."""

    successors: list[SigningKey] = []
    newest_used_successor: int = 0
    """The newest one that has signed a round, a receipt or a manifest."""
    first_versions: dict[int, int] = {}
    """The lowest teacher version seen with the signature of each successor."""


class DocumentVerifier:
    """Once it knows a successor, the earlier keys count only for what precedes that successor."""

    def __init__(
        self,
        credentials: Credentials,
        fetch_successors: Callable[[float | None], list[SigningKey]],
        state: StateDirectory | None,
        present_key: Callable[[SigningKey], None] = lambda _: None,
        task: str = DEFAULT_TASK,
    ) -> None:
        self._task = task
        self._credentials = credentials
        self._fetch_successors = fetch_successors
        self._state = state
        self._present_key = present_key
        self._known: _KnownKeys | None = None

    def verify_document(
        self, body: bytes, document_type: type[Signed], retry_seconds: float | None = None
    ) -> Signed:
        """Decode `body`, or raise VerificationError. An unknown key costs one request."""
        try:
            return self._verify_document(body, document_type, retry_seconds)
        except VerificationError:
            self.present_newest_key()
            raise

    def present_newest_key(self) -> None:
        """Let a cluster that has lost the rotation of this key find that out."""
        if successors := self._load_keys().successors:
            self._present_key(max(successors, key=lambda key: key.first_round))

    def present_known_keys(self) -> None:
        """A restore reinstates its newest key under a high first round, also if that is retired."""
        for key in self._load_keys().successors:
            self._present_key(key)

    def _verify_document(
        self, body: bytes, document_type: type[Signed], retry_seconds: float | None
    ) -> Signed:
        document = decode_document(body, document_type)
        if isinstance(document, EndpointList):
            if self._task != DEFAULT_TASK:
                return self._create_cluster_verifier(document).verify_document(body, document_type)
        elif document.task != self._task:
            raise VerificationError(
                f"the document's task is {document.task!r}; expected {self._task!r}"
            )
        if (round_number := self._find_signing_round(body, document)) is None:
            self.add_successors(self._fetch_successors(retry_seconds))
            round_number = self._find_signing_round(body, document)
        if round_number is None:
            round_number = document.round
            decode_signed(body, document_type, self._select_keys(round_number))  # It raises.
        known = self._load_keys()
        if round_number < (min_round := _get_min_round(document, known)):
            raise VerificationError(
                f"a retired key signed this {document_type.__name__}: its round is {round_number}; "
                f"expected at least {min_round}"
            )
        self._store_keys(_record_use(document, known))
        return document

    def _create_cluster_verifier(self, endpoint_list: EndpointList) -> "DocumentVerifier":
        """The keys of the default task sign the endpoint list, which contains them."""
        state = StateDirectory(self._state.shared_root.parent) if self._state else None
        verifier = DocumentVerifier(self._credentials, lambda _: [], state)
        verifier.add_successors(endpoint_list.signing_keys)
        known_keys = {key.public_key for key in verifier.list_successors()}
        newest = max(self.list_successors(), key=lambda key: key.first_round, default=None)
        if newest and newest.public_key not in known_keys:
            raise VerificationError("a retired key signed this EndpointList")
        return verifier

    def add_successors(self, served: list[SigningKey]) -> None:
        """Keep those that the cluster's authority has endorsed."""
        known = self._load_keys()
        added = self._select_endorsed([key for key in served if key not in known.successors])
        self._store_keys(replace(known, successors=[*known.successors, *added]))
        if added and any(key not in served for key in known.successors):
            self.present_known_keys()

    def list_successors(self) -> list[SigningKey]:
        return self._load_keys().successors

    def _find_signing_round(self, body: bytes, document: Signed) -> int | None:
        first_keys = self._credentials.list_first_keys(self._task)
        return find_signing_round(body, document, first_keys, self.list_successors())

    def _select_keys(self, round_number: int) -> list[str]:
        first_keys = self._credentials.list_first_keys(self._task)
        return list(select_public_keys(first_keys, self.list_successors(), round_number))

    def _select_endorsed(self, keys: list[SigningKey]) -> list[SigningKey]:
        keys = [key for key in keys if key.task == self._task]
        return [key for key in keys if is_endorsed(key, self._credentials.ca_certificate)]

    def _load_keys(self) -> _KnownKeys:
        if self._known is None:
            stored = None
            if self._state is not None:
                path = self._state.get_signing_keys_path(self._credentials.ca_certificate)
                stored = self._state.read_record(path, _KnownKeys)
            stored = stored or _KnownKeys()
            issued = [k for k in self._credentials.successor_keys if k not in stored.successors]
            successors = self._select_endorsed([*stored.successors, *issued])
            self._known = replace(stored, successors=successors)
        return self._known

    def _store_keys(self, known: _KnownKeys) -> None:
        has_changed, self._known = known != self._known, known
        if has_changed and self._state is not None:
            path = self._state.get_signing_keys_path(self._credentials.ca_certificate)
            self._state.write_record(path, known)


def _get_min_round(document: Signed, known: _KnownKeys) -> int:
    """Return the lowest round that the document can have, since a retired key chooses its own.

    A receipt claims nothing beyond its round, so any round is possible.
    """
    newest_round = max((key.first_round for key in known.successors), default=0)
    if isinstance(document, EndpointList):
        return newest_round
    if isinstance(document, RoundInfo):
        # A rotation applies from the round after the open one.
        return max(newest_round - 1, known.newest_used_successor)
    if isinstance(document, Manifest):
        first_versions = known.first_versions.items()
        return max((key for key, first in first_versions if first <= document.version), default=0)
    return 0


def _record_use(document: Signed, known: _KnownKeys) -> _KnownKeys:
    first_rounds = (key.first_round for key in known.successors)
    successor = max((first for first in first_rounds if first <= document.round), default=0)
    if successor == 0 or isinstance(document, EndpointList):
        return known
    known = replace(known, newest_used_successor=max(known.newest_used_successor, successor))
    if isinstance(document, Manifest):
        version = min(document.version, known.first_versions.get(successor, document.version))
        known = replace(known, first_versions=known.first_versions | {successor: version})
    return known
