"""The API that rotates the cluster's keys and replaces lost operator tokens."""

from dataclasses import dataclass

from petrel.etcd.store import MetadataStore
from petrel.etcd.transaction import Snapshot
from petrel.metadata import records
from petrel.metadata.access import keys, operator_recovery, revoked_tokens
from petrel.metadata.cluster import migrations
from petrel.protocol.errors import UnavailableError
from petrel.protocol.operator.access import KeyGeneration, KeyStaging
from petrel.protocol.operator.fields import Sha256
from petrel.protocol.signing_keys import SigningKey
from petrel.server.cluster_keys import ClusterKeys
from petrel.server.http.access import ALL_ROLES, PUBLIC, Caller
from petrel.server.http.operator.actions import PROOF_PARAMETER, OperatorActions, operator_route
from petrel.server.http.routes import route

FIRST_RECORD_TIMEOUT_SECONDS = 10


@dataclass(frozen=True)
class CredentialHandlers:
    store: MetadataStore
    keys: ClusterKeys
    actions: OperatorActions

    @route("GET", "/v1/signing-keys", ALL_ROLES)
    async def list_signing_keys(self) -> list[SigningKey]:
        """The keys that succeed those of a credentials file, oldest first."""
        return [generation.signing_key for generation in (await self.list_generations())[1:]]

    @operator_route("GET", "keys")
    async def list_generations(self) -> list[KeyGeneration]:
        """Every generation of the cluster secret and the signing key, oldest first."""
        await self.store.wait_until([records.KEYS], _list_generations, FIRST_RECORD_TIMEOUT_SECONDS)
        return _list_generations(self.store.snapshot)

    @operator_route("POST", "keys/stage")
    async def stage_key(self, caller: Caller, body: KeyStaging) -> list[KeyGeneration]:
        """Announce a key before any node has it. An unannounced one proves a lost history."""
        generations = await self.list_generations()
        await self.actions.run_action(
            caller, keys.stage_key, body, key_reason="the cluster's keys would change"
        )
        return generations

    @operator_route("POST", "keys/rotate")
    async def rotate_keys(self, caller: Caller, body: KeyGeneration) -> list[KeyGeneration]:
        """Use a generation that the nodes already have, from the next round."""
        await self.keys.require_on_nodes(body.fingerprint)
        await self.actions.run_action(
            caller, keys.rotate_keys, body, key_reason="the cluster's keys would change"
        )
        return await self.list_generations()

    @operator_route("GET", "revoked-tokens")
    async def list_revoked_tokens(self) -> list[Sha256]:
        """The SHA-256 of every revoked or replaced token, for the cluster directory."""
        return revoked_tokens.list_revoked_tokens(await self.store.read_snapshot())

    # A request without a token can have no body.
    @route(
        "POST",
        "/v1/operator-recovery/{token_sha256}",
        PUBLIC,
        raw_headers=[PROOF_PARAMETER],
        checks_proof=True,
    )
    async def recover_operator(
        self, caller: Caller, token_sha256: Sha256, revoke_other_tokens: bool = False
    ) -> list[str]:
        """Replace every token of the role `operator` by one. Takes the cluster key and no token.

        With `revoke_other_tokens`, it also revokes read-only tokens. Returns the revoked names.
        """
        if not migrations.is_current(await self.store.read_snapshot()):
            raise UnavailableError("the cluster is starting, or migrating its stored data")
        return await self.actions.run_action(
            caller,
            operator_recovery.recover_operator,
            token_sha256,
            caller.signed_challenge,
            not revoke_other_tokens,
            caller.request_id,
            is_revocation=True,
        )


def _list_generations(snapshot: Snapshot) -> list[KeyGeneration]:
    return snapshot.get(records.KEYS) or []
