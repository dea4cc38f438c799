"""Writing one attempt's stripes to their holders, and dropping holders that fail or lag."""

from collections import defaultdict
from collections.abc import Callable, Mapping, Set

from petrel.protocol.errors import ApiError, NotDurableError, StorageFullError
from petrel.rpc.client import PeerClient
from petrel.rpc.tasks import FanOut
from petrel.server.round_plans import StoredUpload
from petrel.server.upload.outbox import Outboxes
from petrel.server.upload.stripe_encoder import EncodedStripe
from petrel.storage.fragment_store import AttemptKey

# A dropped holder later rebuilds its file from k times as many bytes, so a short lag is awaited.
LAG_TIMEOUT_SECONDS = 2.0


class StripeWriter:
    """Methods raise ApiError once the remaining holders cannot make the upload durable."""

    def __init__(
        self,
        peers: PeerClient,
        outboxes: Outboxes,
        upload: StoredUpload,
        suspend_holder: Callable[[int], None],
    ) -> None:
        self._suspend_holder = suspend_holder
        self._peers = peers
        self._outboxes = outboxes
        self._name = upload.name
        self._layout = upload.layout
        self.holders = set(upload.layout.holders)

    async def write_stripes(self, stripes: list[EncodedStripe]) -> None:
        fragments_by_node = defaultdict(list)
        for stripe, fragments in stripes:
            for node, fragment in zip(stripe.nodes, fragments, strict=True):
                fragments_by_node[node].append((stripe.extent, fragment))
        writes = FanOut(
            {
                node: self._outboxes[node].submit_write(self._name, fragments)
                for node, fragments in fragments_by_node.items()
                if node in self.holders
            }
        )

        def list_unconfirmed() -> set[int]:
            return writes.pending.keys() | writes.errors.keys()

        if not await writes.wait_until(
            lambda: self._layout.is_durable(self.holders - list_unconfirmed())
        ):
            for node_index in writes.errors:
                self._suspend_holder(node_index)
            raise create_holder_error(self._name, self.holders, writes.errors)
        if not all(map(self._peers.is_suspended, writes.pending)):
            await writes.wait_for_all(LAG_TIMEOUT_SECONDS)
        for node_index in list_unconfirmed():
            self.holders.discard(node_index)
            if not self._peers.is_suspended(node_index):
                self._suspend_holder(node_index)
        for write in writes.pending.values():
            write.cancel()


def create_holder_error(
    name: AttemptKey, holders: Set[int], errors: Mapping[int, BaseException]
) -> ApiError:
    is_full = any(isinstance(error, StorageFullError) for error in errors.values())
    error_type = StorageFullError if is_full else NotDurableError
    return error_type(
        f"too few nodes could store the upload of round {name.round_number}: nodes "
        f"{sorted(errors)} of {sorted(holders)} failed; nothing was saved"
    )
