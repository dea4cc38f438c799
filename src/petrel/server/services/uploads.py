"""The services that receive uploads, and repair and cache their fragments."""

from collections.abc import Callable
from datetime import datetime

from petrel.server.fragments.deletion import FragmentDeleter
from petrel.server.fragments.preparer import SEQUENCE_COUNT, SlicePreparer
from petrel.server.fragments.reconciler import FragmentReconciler
from petrel.server.services.catalog import CatalogServices
from petrel.server.services.core import CoreServices
from petrel.server.upload.attempt_budget import AttemptBudget
from petrel.server.upload.gateway import Gateway
from petrel.server.upload.resumption import ResumeRouter
from petrel.server.upload.saving import UploadSaver


class UploadServices:
    def __init__(
        self, core: CoreServices, catalog: CatalogServices, get_time: Callable[[], datetime]
    ) -> None:
        peers, store, keyring, reader = core.peers, core.store, core.keyring, core.fragment_reader
        proxy_sets, planner = catalog.proxy_sets, catalog.planner
        self.fragment_reconciler = FragmentReconciler(
            peers.node_index, store, planner, core.epoch, core.fragments, reader
        )
        self.fragment_deleter = FragmentDeleter(
            store,
            core.data.fragments,
            lambda: peers.node_index in peers.list_writable_nodes(),
        )
        self.attempt_budget = AttemptBudget(store, peers, proxy_sets)
        saver = UploadSaver(store, proxy_sets, catalog.receipts, keyring, core.keys, get_time)
        self.gateway = Gateway(
            peers, store, proxy_sets, planner, reader, keyring, self.attempt_budget, saver
        )
        self.preparers = [
            SlicePreparer(index, peers, store, planner, core.tiles, core.slice_cache, core.load)
            for index in range(SEQUENCE_COUNT)
        ]
        core.gateways.add_gateway(self.gateway)
        self.resume_router = ResumeRouter(peers, core.gateways, keyring)
