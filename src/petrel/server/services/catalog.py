"""The services that look up and maintain proxy sets, rounds, receipts and teacher versions."""

from petrel.metadata import records
from petrel.server.blobs.archive import Archive
from petrel.server.blobs.receipts import Receipts
from petrel.server.blobs.reconciler import BlobReconciler
from petrel.server.blobs.teacher_codes import TeacherCodes
from petrel.server.migration import Migration
from petrel.server.proxy_sets import ProxySets
from petrel.server.round_plans import RoundPlanner
from petrel.server.services.core import CoreServices


class CatalogServices:
    def __init__(self, core: CoreServices) -> None:
        store, blobs, keyring = core.store, core.blobs, core.keyring
        self.proxy_sets = ProxySets(core.directory, store, blobs)
        self.planner = RoundPlanner(
            self.proxy_sets,
            keyring,
            lambda name: store.snapshot.get(records.REFERENCE_LABELS, name),
            store.task,
            lambda node_ids: core.peers.registry.node_list.get_regions(node_ids),
        )
        self.archive = archive = Archive(store, blobs)
        self.codes = TeacherCodes(
            store, archive, blobs, core.data.computed_blobs, core.compute_pool
        )
        self.receipts = Receipts(store, blobs, archive, keyring)
        membership = core.directory.config.first_membership
        self.migration = Migration(store, blobs, archive, keyring, membership, self.planner.rule)
        self.blob_reconciler = BlobReconciler(store, blobs, archive, core.epoch)
