"""The services that a node has once for each task."""

from collections.abc import Callable
from datetime import datetime

from petrel.metadata.rounds.queries import is_backlog_full, list_rounds
from petrel.server.coordinator import Coordinator
from petrel.server.scheduling.monitor import ScheduleMonitor
from petrel.server.scheduling.scheduler import Scheduler
from petrel.server.scheduling.screener import Screener
from petrel.server.scheduling.screening_worker import ScreeningWorker
from petrel.server.services.catalog import CatalogServices
from petrel.server.services.core import CoreServices
from petrel.server.services.publishing import PublishingServices
from petrel.server.services.uploads import UploadServices
from petrel.server.step_failures import StepFailures


class TaskServices:
    def __init__(self, core: CoreServices, is_node_ready: Callable[[], bool]) -> None:
        def get_time() -> datetime:
            return self.schedule_monitor.get_time()

        self.core = core
        self.catalog = catalog = CatalogServices(core)
        self.uploads = uploads = UploadServices(core, catalog, get_time)
        self.publishing = publishing = PublishingServices(core, catalog, get_time)
        peers, store = core.peers, core.store
        self.step_failures = step_failures = StepFailures()
        self.schedule_monitor: ScheduleMonitor = ScheduleMonitor(
            peers,
            uploads.gateway.measure_activity,
            lambda: is_node_ready() and not is_backlog_full(store.snapshot),
            lambda: store.stall_seconds,
            uploads.gateway.record_outage,
            lambda: list_rounds(store.snapshot),
            core.check_workers,
            uploads.gateway.is_upload_finished,
        )
        worker = ScreeningWorker(store, catalog.planner, core.tiles, core.keyring)
        screener = Screener(peers, catalog.planner, publishing.parents, worker)
        self.scheduler = scheduler = Scheduler(
            store, self.schedule_monitor, catalog.planner, screener
        )
        self.coordinator = Coordinator(
            peers,
            store,
            scheduler,
            publishing.publisher,
            publishing.scanner,
            catalog.archive,
            catalog.codes,
            publishing.version_recorder,
            publishing.site_recorder,
            publishing.round_details,
            step_failures,
        )
