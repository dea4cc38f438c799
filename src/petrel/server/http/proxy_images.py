"""The routes of the signed index of the proxy images. Sites verify it, and nodes only store it."""

from dataclasses import dataclass

from petrel.etcd.store import MetadataStore
from petrel.metadata import records
from petrel.metadata.proxy_sets.images import set_signed_index
from petrel.protocol.errors import NotFoundError
from petrel.protocol.proxy_images import SignedIndex
from petrel.server.http.access import ALL_ROLES, Caller
from petrel.server.http.operator.actions import OperatorActions, operator_route
from petrel.server.http.routes import route


@dataclass(frozen=True)
class ProxyImageHandlers:
    store: MetadataStore
    actions: OperatorActions

    @route("GET", "/v1/proxy-set/images", ALL_ROLES)
    async def get_signed_index(self) -> SignedIndex:
        """The address of the images, and the digest of their index. 404 until they are set."""
        snapshot = await self.store.read_snapshot()
        if (signed := snapshot.get(records.PROXY_IMAGES)) is None:
            raise NotFoundError("the operator has not run `petrel proxy-set set-images`")
        return signed

    @operator_route("POST", "proxy-set/images")
    async def set_signed_index(self, caller: Caller, body: SignedIndex) -> SignedIndex:
        """Replace the signed index. This needs the cluster key."""
        await self.actions.run_action(caller, set_signed_index, body)
        return body
