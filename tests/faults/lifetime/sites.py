"""Sites that upload and download through the SDK without a break, and record every result."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from threading import Event
from types import SimpleNamespace

import numpy as np

from petrel.protocol.errors import PetrelError
from tests.admin.operator_support import create_predictions
from tests.admin.small_network import SITE_INDICES
from tests.admin.test_proxy_set_update import NEW_FINDINGS, NEW_IDS, OLD_IDS
from tests.faults.lifetime.oracle import convert_values
from tests.faults.lifetime.record import Failure, Read, Upload

POLL_INTERVAL_SECONDS = 0.25
ALL_CELLS = SimpleNamespace(image_ids=sorted({*OLD_IDS, *NEW_IDS}), findings=NEW_FINDINGS)
"""Sites score these, so that they agree on an image whichever set they use."""


class Sites:
    """Sites in `poisoning_indices` invert their votes; those in `accepting_indices` follow sets."""

    def __init__(self, network, record, accepting_indices):
        self.network, self.accepting_indices = network, accepting_indices
        self.record = record
        record.teachers = {index: [] for index in SITE_INDICES}
        self.poisoning_indices = ()
        self._stop_event = Event()
        self._futures = []

    @contextmanager
    def run_threads(self):
        with ThreadPoolExecutor(len(SITE_INDICES)) as pool:
            self._futures = [pool.submit(self._run_site, index) for index in SITE_INDICES]
            try:
                yield
            finally:
                self._stop_event.set()
        self.check_threads()

    def check_threads(self):
        for future in self._futures:
            if future.done():
                future.result()

    def _run_site(self, index):
        with self.network.create_client(index) as client:
            proxy_set, last_round, upload_count, values = client.get_proxy_set(), 0, 0, None
            client.proxy_set_id = proxy_set.id
            while not self._stop_event.wait(POLL_INTERVAL_SECONDS):
                teacher = None
                with self._record_failure():
                    teacher = self._read_teacher(index, client)
                with self._record_failure():
                    is_outdated = teacher and teacher.manifest.proxy_set != proxy_set.id
                    if is_outdated and values is None and index in self.accepting_indices:
                        proxy_set = client.get_newest_proxy_set()
                        client.proxy_set_id = proxy_set.id
                    if values is None and client.get_current_round().round != last_round:
                        upload_count += 1
                        values = self._create_values(index, proxy_set, upload_count)
                    if values is not None:
                        receipt = client.upload_predictions(values, should_validate=False)
                        self.record.uploads.append(Upload(index, proxy_set, values, receipt))
                        last_round, values = receipt.round, None

    def _create_values(self, index, proxy_set, upload_count):
        shape = len(ALL_CELLS.image_ids), len(ALL_CELLS.findings)
        values = create_predictions(shape, upload_count * len(SITE_INDICES) + index)
        values = convert_values(values, ALL_CELLS, proxy_set)
        return (1 - values if index in self.poisoning_indices else values).astype(np.float16)

    def _read_teacher(self, index, client):
        start_time = time.time()
        document = client.transport.send_request("GET", "/v1/teachers/latest").body
        self.record.reads.append(Read(start_time, time.time(), document))
        teacher = client.get_latest_teacher(include_provisional=True)
        if teacher is not None:
            self.record.teachers[index].append(teacher)
        return teacher

    @contextmanager
    def _record_failure(self):
        start_time = time.time()
        try:
            yield
        except PetrelError as error:
            self.record.failures.append(Failure(start_time, time.time(), error))
