"""Writing one attempt's stripes to their holders, and dropping holders that fail or lag."""

from collections import defaultdict
from collections.abc import Mapping

from petrel.metadata.epochs import Acknowledgements
from petrel.protocol.errors import ApiError, NotDurableError, NotFoundError, StorageFullError
from petrel.rpc.peers import Peers
from petrel.rpc.tasks import FanOut
from petrel.server import methods
from petrel.server.round_plans import StoredUpload
from petrel.server.upload.outbox import Outboxes
from petrel.server.upload.stripe_encoder import EncodedStripe

# A dropped holder later rebuilds its file from k times as many bytes, so a short lag is awaited.
LAG_TIMEOUT_SECONDS = 2.0


class StripeWriter:
    """Methods raise ApiError once the remaining holders cannot make the upload durable."""

    def __init__(self, peers: Peers, outboxes: Outboxes, upload: StoredUpload) -> None:
        self._peers = peers
        self._outboxes = outboxes
        self._name = upload.name
        self._layout = upload.layout
        self._holders = set(upload.layout.holders)

    async def write_stripes(self, stripes: list[EncodedStripe]) -> None:
        fragments_by_node = defaultdict(list)
        for stripe, fragments in stripes:
            for node, fragment in zip(stripe.nodes, fragments, strict=True):
                fragments_by_node[node].append((stripe.extent, fragment))
        writes = FanOut(
            {
                node: self._outboxes[node].submit_write(self._name, fragments)
                for node, fragments in fragments_by_node.items()
                if node in self._holders
            }
        )

        def list_unconfirmed() -> set[int]:
            return writes.pending.keys() | writes.errors.keys()

        if not await writes.wait_until(
            lambda: self._layout.is_durable(self._holders - list_unconfirmed())
        ):
            raise self._create_error(writes.errors)
        if not all(map(self._peers.is_suspended, writes.pending)):
            await writes.wait_for_all(LAG_TIMEOUT_SECONDS)
        for node_index in list_unconfirmed():
            self._holders.discard(node_index)
            if not self._peers.is_suspended(node_index):
                self._peers.suspend_node(node_index)
        for write in writes.pending.values():
            write.cancel()

    async def sync_holders(self) -> Acknowledgements:
        """Return once the upload is durable; later acknowledgements are added to the result."""
        syncs = FanOut({node: self._sync_holder(node) for node in self._holders})
        if not await syncs.wait_until(lambda: self._layout.is_durable(syncs.results)):
            raise self._create_error(syncs.errors)
        return syncs.results

    async def _sync_holder(self, node_index: int) -> int:
        extents = [stripe.extent for stripe in self._layout.list_stripes(node_index)]
        request = methods.SyncRequest(self._name, extents)
        return await self._peers.call(node_index, methods.SYNC_FRAGMENTS, request)

    def _create_error(self, errors: Mapping[int, BaseException]) -> ApiError:
        for node_index, error in errors.items():
            # Healthy holders delete the fragments of an aborted attempt, which any site can cause.
            if not isinstance(error, NotFoundError):
                self._peers.suspend_node(node_index)
        is_full = any(isinstance(error, StorageFullError) for error in errors.values())
        error_type = StorageFullError if is_full else NotDurableError
        return error_type(
            f"too few nodes could store the upload of round {self._name.round_number}: nodes "
            f"{sorted(errors)} of {sorted(self._holders)} failed; nothing was saved"
        )
