"""The services that compute, scan, publish and retract teachers, and record their histories."""

from collections.abc import Callable
from datetime import datetime

from petrel.server.history.files import HistoryFiles
from petrel.server.history.round_details import RoundDetailsReader
from petrel.server.history.sites import SiteRecorder
from petrel.server.history.upload_checks import UploadChecker
from petrel.server.history.versions import VersionRecorder
from petrel.server.publishing.early_analyses import EarlyAnalyzer
from petrel.server.publishing.parent_state import ParentStateCache
from petrel.server.publishing.publisher import Publisher
from petrel.server.publishing.retractor import Retractor
from petrel.server.publishing.round_jobs import RoundJobs
from petrel.server.publishing.scan_coordinator import ScanCoordinator
from petrel.server.publishing.scan_worker import ScanWorker
from petrel.server.publishing.statistics_exchange import StatisticsExchange
from petrel.server.publishing.workspace import Workspaces
from petrel.server.services.catalog import CatalogServices
from petrel.server.services.core import CoreServices


class PublishingServices:
    def __init__(
        self, core: CoreServices, catalog: CatalogServices, get_time: Callable[[], datetime]
    ) -> None:
        config, peers, store, blobs = core.directory.config, core.peers, core.store, core.blobs
        keys, keyring, load = core.keys, core.keyring, core.load
        archive, codes, proxy_sets = catalog.archive, catalog.codes, catalog.proxy_sets
        self.workspaces = workspaces = Workspaces(
            store, catalog.planner, core.tiles, keyring, core.budget
        )
        self.parents = parents = ParentStateCache(store, archive, blobs, codes, proxy_sets, load)
        self.round_jobs = RoundJobs(peers, store, workspaces, parents, core.epoch, blobs, keyring)
        self.early_analyzer = EarlyAnalyzer(store, workspaces, self.round_jobs, load, get_time)
        self.scan_worker = ScanWorker(peers, store, workspaces, blobs, keyring, load)
        files = HistoryFiles(store, blobs, keyring)
        self.version_recorder = VersionRecorder(
            store, archive, codes, files, keyring, load, proxy_sets
        )
        self.site_recorder = SiteRecorder(store, archive, blobs, files, keyring, load)
        self.round_details = RoundDetailsReader(archive, blobs, keyring)
        self.upload_checker = checker = UploadChecker(
            store, archive, codes, files, workspaces, peers, keyring
        )
        self.scanner = scanner = ScanCoordinator(
            peers, store, self.scan_worker, keyring, checker.check_round, load
        )
        self.statistics = statistics = StatisticsExchange(
            peers, workspaces, blobs, keyring, self.round_jobs
        )
        self.publisher = Publisher(
            config, peers, store, workspaces, blobs, parents, statistics, keys, scanner, get_time
        )
        self.retractor = Retractor(archive, parents, blobs, keys)
