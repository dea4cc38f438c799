"""A cluster whose proxy sets differ only in order, so that no check of a shape can help."""

import hashlib
import itertools
from contextlib import contextmanager

import numpy as np

from petrel import Client
from petrel.client.predictions import load_predictions
from petrel.client.uploads.upload import build_body
from petrel.protocol.proxy_set import join_image_ids
from tests.admin.disk_copies import lose_every_disk, start_restored_nodes
from tests.admin.operator_support import create_predictions, run_command
from tests.admin.small_network import SHAPE, start_small_network
from tests.client.interceptor import Exchange, Interceptor

IMAGE_IDS = [f"image-{index:07d}" for index in range(SHAPE[0])]
SETTINGS = {"aggregation.max_faulty_fraction": 0, "round.min_uploads": 6}
"""The quorum must not grow with the sites that tests enrol."""
FINDINGS = ["finding-00", "finding-01"]


def select_cells(values, image_ids, findings, target):
    """Return `values` in the order of `target`. It shares no code with CellMapping."""
    rows = [image_ids.index(each) for each in target.image_ids]
    return values[rows][:, [findings.index(each) for each in target.findings]]


class OrderedNetwork:
    def __init__(self, network, interceptor):
        self.network, self.interceptor = network, interceptor
        self._counter = itertools.count(100)

    @property
    def operator(self):
        return self.network.operator

    def add_site(self, **options):
        return self.operator.add_sites([f"hospital-{next(self._counter)}"], **options)[0]

    def get_state_directory(self, site, machine=0):
        return self.network.directory / f"{site.name}-{machine}"

    def create_client(self, site, machine=0, **options):
        directory = self.get_state_directory(site, machine)
        return Client(self.interceptor.route(site), state_directory=directory, **options)

    def call_client(self, site, machine, method, *arguments):
        with self.create_client(site, machine) as client:
            return getattr(client, method)(*arguments)

    def create_table(self):
        random = np.random.default_rng(next(self._counter))
        return random.permutation(IMAGE_IDS).tolist(), random.permutation(FINDINGS).tolist()

    def update_proxy_set(self, table=None):
        image_ids, findings = table or self.create_table()
        update = self.operator.prepare_proxy_set_update(join_image_ids(image_ids), findings)
        return self.operator.update_proxy_set(update).id

    def get_round_number(self):
        return self.operator.get_current_round().round

    def abandon_round(self):
        self.operator.abandon_round(self.get_round_number())

    def create_scores(self, proxy_set, seed):
        return select_cells(create_predictions(SHAPE, seed), IMAGE_IDS, FINDINGS, proxy_set)

    def drop_requests(self, count):
        """Start an outage that ends after `count` requests."""
        counter = itertools.count()
        self.interceptor.hook = lambda exchange: next(counter) >= count and exchange.relay()

    @contextmanager
    def intercept_requests(self, hook):
        self.interceptor.hook = hook
        try:
            yield
        finally:
            self.interceptor.hook = Exchange.relay

    def run_operator_command(self, *arguments):
        return run_command(self.network.cluster.admin_credentials_path, *arguments)

    def create_backup(self):
        path = self.network.directory / f"backup-{next(self._counter)}"
        self.run_operator_command("backup", "create", path)
        return path

    def restore_backup(self, path):
        lose_every_disk(self.network)
        self.run_operator_command("backup", "restore", path, self.network.cluster.directory)
        start_restored_nodes(self.network)
        self.operator.confirm_recovery()

    def check_upload(self, site, machine, scored_set, form="named"):
        """Upload a table, or a named or unnamed array; check the cell of every score."""
        seed = next(self._counter)
        with self.create_client(site, machine) as client:
            scores = self.create_scores(scored_set, seed)
            if form == "table":
                columns = dict(zip(scored_set.findings, scores.T, strict=True))
                scores = {"image_id": scored_set.image_ids, **columns}
            set_id = scored_set.id if form == "named" else None
            receipt = client.upload_predictions(scores, proxy_set_id=set_id, should_validate=False)
            sent_set = client.get_proxy_set(receipt.proxy_set)
            expected = load_predictions(self.create_scores(sent_set, seed), sent_set)
            bodies = [build_body(expected, client.get_site(), b) for b in (False, True)]
        digests = [hashlib.sha256(body).hexdigest() for body in bodies]
        assert receipt.sha256 in digests, "scores are in other cells"

    def check_download(self, site, machine, expected_set):
        """Check the cell of every label of the latest teacher."""
        with self.create_client(site, machine) as client:
            teacher = client.get_latest_teacher(proxy_set_id=expected_set.id)
            own = client.get_teacher(teacher.version, proxy_set_id=teacher.manifest.proxy_set)
        expected = select_cells(own.labels, own.image_ids, own.findings, expected_set)
        assert np.isfinite(own.labels).all()
        assert np.array_equal(teacher.labels, expected), "labels are in other cells"


@contextmanager
def start_ordered_network(directory, **options):
    with start_small_network(directory, 1, SETTINGS, **options) as network:
        interceptor = Interceptor(network.cluster)
        try:
            yield OrderedNetwork(network, interceptor)
        finally:
            interceptor.close()


def drop_receipt(exchange):
    """A hook that saves an upload, and then cuts the site off."""
    if exchange.command == "PATCH":
        exchange.server.interceptor.hook = lambda _: None
        assert exchange.forward().status == 201
    else:
        exchange.relay()
