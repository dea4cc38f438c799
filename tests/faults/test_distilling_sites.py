"""A cluster whose sites distill from every version equals Aggregator for 200 rounds."""

import io
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial

import numpy as np
import pytest
from accuracy_suite.closed_loop.populations import IMAGE_COUNT
from accuracy_suite.closed_loop.scenarios import Push, Scenario
from accuracy_suite.closed_loop.simulation import Network
from threadpoolctl import threadpool_limits

from petrel import Client
from petrel.aggregation import Aggregator
from petrel.protocol.messages import Receipt
from petrel.server.config import NodeDirectory
from petrel.simulation.local_cluster import LocalCluster
from tests.admin.operator_support import wait_until

SITE_COUNT, ROUND_COUNT = 40, 200
SCENARIOS = [
    Scenario(site_count=SITE_COUNT, push=Push("targets", 4, schedule="on-off")),
    Scenario("partial", private_share=0.5, site_count=SITE_COUNT),
]
"""One for each finding. The attack makes the collusion scan start and end group limits."""


@pytest.mark.timeout(1200)
def test_cluster_of_distilling_sites_equals_aggregator_in_every_round(tmp_path):
    shape = (IMAGE_COUNT, len(SCENARIOS))
    with ExitStack() as stack:
        settings = {"round.period_seconds": 0}
        cluster = stack.enter_context(LocalCluster(tmp_path / "cluster", 3, *shape, settings))
        stack.enter_context(threadpool_limits(1))
        pool = stack.enter_context(ThreadPoolExecutor(10))
        sites = cluster.add_sites([f"site-{index}" for index in range(SITE_COUNT)])
        clients = [stack.enter_context(Client(s, state_directory=tmp_path / s.name)) for s in sites]
        secret = bytes.fromhex(NodeDirectory(cluster.get_node_directory(0)).secrets.cluster_secret)
        aggregator = Aggregator(SITE_COUNT, *shape, secret=secret)
        upload = partial(upload_round, clients, clients[0].get_proxy_set().id)
        networks = [Network(scenario, seed, secret) for seed, scenario in enumerate(SCENARIOS)]

        for round_number in range(1, ROUND_COUNT + 1):
            uploads = np.stack([network.start_round() for network in networks], axis=-1)
            rounds = pool.map(partial(upload, round_number, uploads), range(SITE_COUNT))
            expected = aggregator.combine_round(dict(enumerate(uploads)))
            assert set(rounds) == {round_number}

            labels = clients[1].wait_for_teacher(round_number, timeout=120).labels

            assert labels.tobytes() == expected.tobytes(), f"round {round_number} differs"
            for network, column in zip(networks, labels.T, strict=True):
                network.finish_round(column)
            # The deletion is periodic, so the next round does not wait for it.
            wait_for_scan(cluster, round_number - 1)
        wait_for_scan(cluster, ROUND_COUNT)

    assert {(index, 0) for index in range(6)} <= aggregator.excluded_until.keys()
    assert not np.isnan(labels).any()


def upload_round(clients, proxy_set_id, round_number, uploads, site_index):
    """Return the receipt's round. A few sites use the SDK; a single request is much faster."""
    client, predictions = clients[site_index], uploads[site_index]
    if site_index % 13 == 1:
        return client.upload_predictions(predictions).round
    np.save(body := io.BytesIO(), predictions)
    path, transport = f"/v1/rounds/{round_number}/upload", client.transport
    headers = {"Idempotency-Key": f"round-{round_number}", "Petrel-Proxy-Set": proxy_set_id}
    response = transport.call_with_retries(
        lambda endpoint: transport.send_once(
            endpoint, "PUT", path, headers=headers, body=body.getvalue()
        )
    )
    return response.decode(Receipt).round


def wait_for_scan(cluster, round_number):
    """Nodes delete a round's fragments once its scan has finished."""
    paths = [cluster.get_data_directory(i) / f"fragments/{round_number}" for i in range(3)]
    wait_until(lambda: not any(path.exists() for path in paths))
