"""A node's part in adding and removing nodes; metadata/nodes.py has the decisions."""

from collections.abc import Callable
from dataclasses import dataclass
from datetime import datetime

from petrel.etcd.node_table import NODE_LIST
from petrel.etcd.store import MetadataStore
from petrel.etcd.transaction import Snapshot, Transaction
from petrel.metadata import records
from petrel.metadata.cluster import nodes
from petrel.metadata.cluster.membership import get_membership
from petrel.metadata.cluster.task_views import list_task_names
from petrel.rpc.peers import Peers
from petrel.server.blobs.reconciler import BlobReconciler
from petrel.server.epoch import StorageEpoch
from petrel.storage.disk import translate_disk_errors


@dataclass(frozen=True)
class MembershipChanges:
    peers: Peers
    store: MetadataStore
    get_task_blobs: Callable[[str], BlobReconciler]
    epoch: StorageEpoch
    get_time: Callable[[], datetime]

    def is_pending(self) -> bool:
        return self.store.snapshot.get(records.MEMBERSHIP_CHANGE) is not None

    async def store_node_list(self) -> None:
        if node_list := self.store.snapshot.get(NODE_LIST):
            with translate_disk_errors():
                await self.peers.registry.adopt_list(node_list)

    async def advance_change(self) -> None:
        if self.peers.get_coordinator() != self.peers.node_index:
            return
        dry_run = Transaction(self.store.snapshot)
        nodes.advance_membership(dry_run, self.get_time())
        if dry_run.has_writes:
            await self.store.run_transaction(nodes.advance_membership, self.get_time())

    async def confirm_blobs(self) -> None:
        """Fetch and verify every blob, once no round of an earlier membership can add one."""
        if not self._is_confirmation_due(self.store.snapshot):
            return
        await self.epoch.increment_if_due()
        epoch, snapshot = self.epoch.get_value(), await self.store.read_snapshot()
        if self._is_confirmation_due(snapshot):
            # A recovery tolerates more faulty disks only once it finds the new voters on one.
            await self.store_node_list()
            for task in list_task_names(snapshot):
                # While earlier tasks were verified, this one may have replaced its archive page.
                view = (await self.store.read_snapshot()).select_task(task)
                await self.get_task_blobs(task).ensure_referenced_blobs(view)
            confirmation = records.BlobConfirmation(get_membership(snapshot).version, epoch)
            node_index = self.peers.node_index
            await self.store.run_transaction(nodes.confirm_blobs, node_index, confirmation)

    def _is_confirmation_due(self, snapshot: Snapshot) -> bool:
        node_index = self.peers.node_index
        return (
            snapshot.get(records.MEMBERSHIP_CHANGE) is not None
            and node_index in get_membership(snapshot).node_ids
            and not nodes.has_outdated_rounds(snapshot)
            and node_index not in nodes.select_confirmed_nodes(Transaction(snapshot))
        )
