"""Eight sites and a local cluster, for the tests of an operator's procedures."""

import time
from contextlib import contextmanager

from petrel import Client
from petrel.protocol.credentials import write_credentials
from petrel.simulation.local_cluster import LocalCluster
from tests.admin.operator_support import SMALL_NETWORK_SETTINGS, create_predictions, wait_until

SHAPE = (300, 2)
SITE_INDICES = range(8)
NAMES = [f"site-{index}" for index in SITE_INDICES]


class SmallNetwork:
    def __init__(self, directory, cluster):
        self.directory, self.cluster, self.operator = directory, cluster, cluster.operator
        # The last site never uploads, so only a command closes a round.
        self.credentials = cluster.add_sites([*NAMES, "absent"])
        for site in self.credentials:
            write_credentials(directory / f"{site.name}.toml", site)
        self._upload_count = 0
        self.first_set_id = self.operator.get_proxy_set().id

    def create_client(self, index=0):
        return Client(self.credentials[index], state_directory=self.directory / f"state-{index}")

    def upload_round(
        self, site_indices=SITE_INDICES, change=lambda index, values: values, proxy_set_id=None
    ):
        """Return the receipts. `change` maps a site's index and predictions to its upload."""
        receipts = []
        for index in site_indices:
            self._upload_count += 1
            predictions = change(index, create_predictions(SHAPE, self._upload_count))
            with self.create_client(index) as client:
                set_id = proxy_set_id or self.first_set_id
                receipts.append(client.upload_predictions(predictions, proxy_set_id=set_id))
        return receipts

    def close_round(self, round_number):
        """Return the round's version."""
        self.operator.close_round(round_number)
        return wait_until(lambda: self.operator.get_round(round_number).teacher_version)

    def publish_round(self, *arguments, **options):
        return self.close_round(self.upload_round(*arguments, **options)[0].round)

    def list_actions(self):
        return [entry.action for entry in self.operator.iterate_audit_entries()]


def align_period(period_seconds):
    """Return a slightly longer period, of which a multiple since the epoch was 10 s ago.

    A window begins at each such multiple, so the next is a period away at any time of day.
    """
    window_start = time.time() - 10
    return window_start / (window_start // period_seconds)


@contextmanager
def start_small_network(directory, node_count, settings=None, **options):
    """With a period of an hour or more, no window but the first begins during the test."""
    settings = SMALL_NETWORK_SETTINGS | (settings or {})
    if (period_seconds := settings["round.period_seconds"]) >= 3600:
        settings["round.period_seconds"] = align_period(period_seconds)
    with LocalCluster(directory / "cluster", node_count, *SHAPE, settings, **options) as cluster:
        yield SmallNetwork(directory, cluster)
