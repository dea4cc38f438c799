"""The cluster secret and the signing key of each round.

etcd says which generation applies from which round, by fingerprint. The values are only in each
node's secrets.toml, so a leaked generation and a stolen disk together do not give the next one.
"""

from collections.abc import Awaitable, Callable
from copy import copy
from datetime import datetime
from pathlib import Path
from typing import Literal

import structlog
from msgspec.structs import replace

from petrel.etcd.store import MetadataStore
from petrel.etcd.transaction import Snapshot
from petrel.metadata import records
from petrel.metadata.access.keys import record_first_generation
from petrel.metadata.cluster.membership import get_membership
from petrel.metadata.cluster.task_views import list_task_snapshots
from petrel.metadata.recovery.forks import record_unknown_key
from petrel.metadata.recovery.high_water_marks import is_key_unknown
from petrel.metadata.recovery.recoveries import may_have_retired_keys
from petrel.metadata.rounds.queries import get_newest_round
from petrel.protocol.errors import ConflictError, IncompatibleError, UnavailableError
from petrel.protocol.messages import Manifest
from petrel.protocol.operator.access import KeyGeneration
from petrel.protocol.operator.nodes import EndpointList
from petrel.protocol.signatures import Signed, sign_document
from petrel.protocol.signing_keys import SeenKey, is_endorsed, is_issuer
from petrel.rpc.peers import Peers
from petrel.rpc.tasks import FanOut
from petrel.server.config import (
    CLUSTER_AUTHORITY_PATH,
    PUBLIC_AUTHORITY_FILE,
    SECRETS_FILE,
    ConfigError,
    KeyPair,
    find_issued_certificate,
    read_secrets,
)
from petrel.server.methods.nodes import HAS_KEY_GENERATION
from petrel.storage.encryption import select_generation

KeyState = Literal["retired", "current", "unused"]

logger = structlog.get_logger()


class ClusterKeys:
    def __init__(
        self,
        node_path: Path,
        store: MetadataStore,
        peers: Peers,
        fetch_fork_time: Callable[[], Awaitable[datetime]],
    ) -> None:
        self._fetch_fork_time = fetch_fork_time
        self._node_path = node_path
        self._store = store
        self._peers = peers
        self._pairs: dict[str, KeyPair] = {}
        """By fingerprint, oldest first."""
        self._load_pairs()
        successors = list(self._pairs.values())[1:]
        self._newest_successor_key = successors[-1].public_key if successors else None
        """The newest successor at the process's start. etcd goes back only while nodes are down."""
        if find_issued_certificate(node_path) is None:
            remedy = f"copy {CLUSTER_AUTHORITY_PATH} to {node_path / PUBLIC_AUTHORITY_FILE}"
            logger.warning("authority certificate missing", remedy=remedy)

    def select_task(self, store: MetadataStore) -> "ClusterKeys":
        """Return the keys of the task of `store`, which shares the loaded generations."""
        keys = copy(self)
        keys._store = store
        return keys

    def list_secrets(self) -> dict[int, bytes]:
        """Return the cluster secrets by their first round. Raises IncompatibleError."""
        return {first: bytes.fromhex(p.cluster_secret) for first, p in self._list_pairs().items()}

    def sign_document(self, document: Signed) -> Signed:
        """Raises ApiError."""
        self.require_current_keys()
        pair = select_generation(self._list_pairs(), document.round)
        if not isinstance(document, EndpointList):
            document = replace(document, task=self._store.task)
        return sign_document(document, pair.private_key)

    def sign_stored_list(self, document: EndpointList) -> EndpointList:
        """Sign with the last of its `signing_keys`, or else the first key. Raises ApiError."""
        keys = document.signing_keys
        for pair in self._pairs.values():
            if not keys or pair.public_key == keys[-1].public_key:
                return sign_document(document, pair.private_key)
        raise UnavailableError(f"this removed node's {SECRETS_FILE} lacks its last signing key")

    def sign_replacement(self, manifest: Manifest) -> Manifest:
        """Sign the version that follows a retraction, which repeats an earlier round's number.

        The newest key signs, even before its first round: another task may have retired the open
        round's key, and a closed or idle task opens no further round.
        """
        self.require_current_keys()
        *_, pair = self._list_pairs().values()
        return sign_document(replace(manifest, task=self._store.task), pair.private_key)

    def require_current_keys(self) -> None:
        """Raise UnavailableError if the keys that the mirror shows in use may have been retired."""
        snapshot = self._store.snapshot
        fork = snapshot.get(records.FORK)
        is_retired = fork and may_have_retired_keys(snapshot, fork, get_newest_round(snapshot))
        if is_retired or self._find_unknown_key():
            raise UnavailableError(
                "the cluster's records may lack its newest keys. Unless the node is starting, an "
                "operator must run `petrel teacher acknowledge-fork`"
            )

    def classify_public_keys(self, is_from_witness: bool = False) -> dict[str, KeyState]:
        """Return each known key's state. Only a lost history used an unused one in this task.

        A key is retired once any task has switched from it, since a closed or idle one never does.
        No token can write to the witness, so its copy is genuine whichever key has signed it.
        """
        pairs, used_pairs = list(self._pairs.values()), self._list_pairs()
        snapshot = self._store.snapshot
        current_index = max(
            pairs.index(select_generation(self._list_pairs(view), get_newest_round(view).number))
            for view in ([snapshot] if is_from_witness else list_task_snapshots(snapshot))
        )
        earlier_state: KeyState = "current" if is_from_witness else "retired"
        states = {pair.public_key: earlier_state for pair in pairs}
        for pair in pairs[current_index:]:
            states[pair.public_key] = "current" if pair in used_pairs.values() else "unused"
        if (fork := self._store.snapshot.get(records.FORK)) and fork.lost_key:
            states[fork.lost_key] = "unused"
        return states

    def is_key_endorsed(self, seen: SeenKey) -> bool:
        """Any certificate that the authority signed proves the site's copy of that authority."""
        if (chain := find_issued_certificate(self._node_path)) is None:
            return False
        if seen.signing_key.task != self._store.task:
            return False
        authority = seen.ca_certificate
        return is_issuer(authority, chain) and is_endorsed(seen.signing_key, authority)

    def list_replaced_keys(self) -> dict[str, str | None]:
        """Return `KeyPair.replaced_key` by public key, oldest generation first."""
        return {pair.public_key: pair.replaced_key for pair in self._pairs.values()}

    async def has_generation(self, fingerprint: str) -> bool:
        if fingerprint not in self._pairs:
            self._load_pairs()
        return fingerprint in self._pairs

    async def check_generations(self) -> None:
        """Raise ConfigError if this node lacks a generation. Record what etcd lacks."""
        generations = self._store.snapshot.get(records.KEYS)
        if not generations:
            first = next(iter(self._pairs.values()))
            self._require_majority(await self._ask_nodes(first.fingerprint))
            generation = first.describe_first_generation()
            await self._store.run_transaction(record_first_generation, generation)
        for generation in generations or []:
            if not await self.has_generation(generation.fingerprint):
                raise ConfigError(self._describe_missing(generation))
        if key := self._find_unknown_key():
            reporter, now = f"node {self._peers.node_index}", await self._fetch_fork_time()
            await self._store.run_transaction(record_unknown_key, key, reporter, now)

    async def require_on_nodes(self, fingerprint: str) -> None:
        """Raise CONFLICT unless every node that answers, and a majority, has the generation."""
        answers = await self._ask_nodes(fingerprint)
        if lacking := sorted(node for node, has_keys in answers.items() if not has_keys):
            raise ConflictError(
                f"nodes {lacking} lack the new keys. Copy node-I/{SECRETS_FILE} from the cluster "
                "directory to each node's machine, and repeat the command, with --continue if it "
                "is `rotate-keys`; no restart is needed"
            )
        self._require_majority(answers)

    async def _ask_nodes(self, fingerprint: str) -> dict[int, bool]:
        method, nodes = HAS_KEY_GENERATION, self._peers.statuses
        calls = FanOut({node: self._peers.call(node, method, fingerprint) for node in nodes})
        await calls.wait_for_all(method.timeout_seconds)
        return calls.results

    def _require_majority(self, answers: dict[int, bool]) -> None:
        quorum = get_membership(self._store.snapshot).node_count // 2 + 1
        if (count := sum(answers.values())) < quorum:
            raise UnavailableError(
                f"{count} nodes have these keys in their {SECRETS_FILE}; expected {quorum}"
            )

    def _find_unknown_key(self) -> str | None:
        key = self._newest_successor_key
        return key if key and is_key_unknown(self._store.snapshot, key) else None

    def _load_pairs(self) -> None:
        self._pairs |= {pair.fingerprint: pair for pair in read_secrets(self._node_path).pairs}

    def _list_pairs(self, snapshot: Snapshot | None = None) -> dict[int, KeyPair]:
        """By first round, in order. `snapshot` may be that of another task."""
        if not (generations := (snapshot or self._store.snapshot).get(records.KEYS)):
            return {1: next(iter(self._pairs.values()))}
        for generation in generations:
            if generation.fingerprint not in self._pairs:
                raise IncompatibleError(self._describe_missing(generation))
        return {g.signing_key.first_round: self._pairs[g.fingerprint] for g in generations}

    def _describe_missing(self, generation: KeyGeneration) -> str:
        return (
            f"wrong secret: {self._node_path / SECRETS_FILE} lacks the cluster secret and signing "
            f"key of the rounds from {generation.signing_key.first_round} on. Copy the file from "
            "the cluster directory"
        )
