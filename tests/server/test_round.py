"""Whole rounds on real nodes. Every teacher is compared with that of `Aggregator`."""

import io
import json
import os
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from petrel.aggregation import Aggregator
from petrel.client.errors import ProblemError
from petrel.client.network.transport import Transport
from petrel.client.operator import OperatorClient
from petrel.client.site import Client
from petrel.protocol.errors import ErrorCode
from petrel.protocol.messages import Receipt
from petrel.server.config import NodeDirectory
from petrel.simulation.local_cluster import LocalCluster

SITE_COUNT = 40
ENROLLED_COUNT = SITE_COUNT + 1
"""The last site never uploads, so that each round stays open until a test closes it."""
QUORUM = 30
IMAGE_COUNT = 2100
FINDING_COUNT = 3
SHARD_CELL_COUNT = 600
RETRY_SECONDS = 120


class Network:
    """A cluster, its sites, and an Aggregator with the same secret and history."""

    def __init__(self, cluster, operator, reader):
        self.cluster, self.operator, self.reader = cluster, operator, reader
        self.sites = operator.add_sites([f"site-{index}" for index in range(ENROLLED_COUNT)])
        self.proxy_set_id = operator.get_proxy_set().id
        self.aggregator = Aggregator(
            ENROLLED_COUNT,
            IMAGE_COUNT,
            FINDING_COUNT,
            settings={"shard_cell_count": SHARD_CELL_COUNT},
            secret=bytes.fromhex(
                NodeDirectory(cluster.get_node_directory(0)).secrets.cluster_secret
            ),
        )

    def begin_round(self):
        """Return the open round's number and new predictions by site; site 0 inverts its own."""
        round_number = self.operator.get_current_round().round
        truth = np.random.default_rng(0).normal(-2, 2, (IMAGE_COUNT, FINDING_COUNT))
        noise = np.random.default_rng(round_number).normal(0, 1, (SITE_COUNT, *truth.shape))
        predictions = (1 / (1 + np.exp(-truth - noise))).astype(np.float16)
        predictions[0] = 1 - predictions[0]
        return round_number, dict(enumerate(predictions))

    def upload_predictions(self, site_index, round_number, predictions, key=None, node_index=None):
        """Return (status, receipt), retrying at `node_index` or, by default, at any node."""
        body = io.BytesIO()
        np.save(body, predictions)
        headers = {
            "Idempotency-Key": key or f"round-{round_number}",
            "Petrel-Proxy-Set": self.proxy_set_id,
        }
        with Transport(self.sites[site_index], retry_seconds=RETRY_SECONDS) as transport:
            if node_index is not None:
                url = self.sites[site_index].endpoints[node_index]
                transport.endpoints = [node for node in transport.endpoints if node.url == url]
            response = transport.call_with_retries(
                lambda endpoint: transport.send_once(
                    endpoint,
                    "PUT",
                    f"/v1/rounds/{round_number}/upload",
                    headers=headers,
                    body=body.getvalue(),
                )
            )
        return response.status, response.decode(Receipt)

    def upload_sites(self, round_number, predictions, site_indices=range(SITE_COUNT)):
        with ThreadPoolExecutor(8) as executor:
            uploads = [
                executor.submit(self.upload_predictions, index, round_number, predictions[index])
                for index in site_indices
            ]
        assert {upload.result()[1].round for upload in uploads} == {round_number}

    def publish_round(self, round_number, predictions):
        """Close the round, and return its labels after comparing them with the Aggregator's."""
        self.operator.close_round(round_number)
        teacher = self.reader.wait_for_teacher(round_number, RETRY_SECONDS)
        report = self.operator.get_round(round_number)
        expected = self.aggregator.combine_round(
            predictions, round_number=round_number, exclusions=report.inputs.exclusions
        )
        assert (teacher.round, report.upload_count) == (round_number, len(predictions))
        assert teacher.labels.tobytes() == expected.tobytes()
        assert np.isnan(expected).mean() < 0.5
        return teacher.labels

    def restart_node(self, node_index):
        self.cluster.start_node(node_index)
        self.cluster.wait_until_ready()


# On three nodes, coded groups have one data fragment and equal replicated groups.
@pytest.fixture(scope="module", params=[("replicated", 3), ("coded", 5)], ids=lambda pair: pair[0])
def network(request, tmp_path_factory):
    redundancy, node_count = request.param
    directory = tmp_path_factory.mktemp(redundancy)
    settings = {
        "round.period_seconds": 0,
        "storage.redundancy": redundancy,
        "aggregation.shard_cell_count": SHARD_CELL_COUNT,
    }
    with (
        LocalCluster(
            directory / "cluster", node_count, IMAGE_COUNT, FINDING_COUNT, settings
        ) as cluster,
        OperatorClient.from_credentials(
            cluster.admin_credentials_path, retry_seconds=RETRY_SECONDS
        ) as operator,
        Client(
            cluster.admin_credentials,
            state_directory=directory / "state",
            retry_seconds=RETRY_SECONDS,
        ) as reader,
    ):
        yield Network(cluster, operator, reader)


def test_retries_at_every_node_and_in_the_next_round_count_once(network):
    def upload_at_every_node(round_number, predictions):
        with ThreadPoolExecutor(network.cluster.node_count) as executor:
            uploads = [
                executor.submit(
                    network.upload_predictions, 1, round_number, predictions, "k", index
                )
                for index in range(network.cluster.node_count)
            ]
        return zip(*(upload.result() for upload in uploads), strict=True)

    other_sites = [index for index in range(SITE_COUNT) if index != 1]
    first_round, predictions = network.begin_round()
    statuses, receipts = upload_at_every_node(first_round, predictions[1])
    assert statuses.count(201) <= 1
    assert set(receipts) == {receipts[0]}
    network.upload_sites(first_round, predictions, other_sites)
    network.publish_round(first_round, predictions)

    next_round, next_predictions = network.begin_round()
    assert next_round == first_round + 1
    statuses, next_receipts = upload_at_every_node(next_round, predictions[1])
    assert set(statuses) == {200}
    assert {(receipt.round, receipt.signature) for receipt in next_receipts} == {
        (first_round, receipts[0].signature)
    }
    with pytest.raises(ProblemError) as error:
        network.upload_predictions(1, next_round, next_predictions.pop(1), "k")
    assert error.value.code is ErrorCode.IDEMPOTENCY_KEY_REUSED
    network.upload_sites(next_round, next_predictions, other_sites)
    network.publish_round(next_round, next_predictions)


def test_cell_one_vote_short_of_the_quorum_is_withheld(network):
    round_number, predictions = network.begin_round()
    for site_index, upload in predictions.items():
        upload[: site_index + 1, 0] = np.nan
    network.upload_sites(round_number, predictions)
    labels = network.publish_round(round_number, predictions)

    categories = network.operator.get_site_categories().sites
    vote_counts = sum(
        ~np.isnan(upload[:, 0])
        for site_index, upload in predictions.items()
        if categories[f"site-{site_index}"][0] in ("eligible", "weak")
    )
    assert {QUORUM - 1, QUORUM} <= set(vote_counts)
    np.testing.assert_array_equal(np.isnan(labels[:, 0]), vote_counts < QUORUM)


def test_round_completes_after_a_node_is_killed_and_its_disk_erased(network):
    round_number, predictions = network.begin_round()
    network.upload_sites(round_number, predictions, range(SITE_COUNT // 2))
    network.cluster.kill_node(1)
    shutil.rmtree(network.cluster.get_data_directory(1))
    try:
        network.upload_sites(round_number, predictions, range(SITE_COUNT // 2, SITE_COUNT))
        network.publish_round(round_number, predictions)
    finally:
        network.restart_node(1)


# On three nodes, every node holds every slice.
@pytest.mark.parametrize("network", [("coded", 5)], indirect=True, ids=["coded"])
def test_successors_rebuild_the_shards_of_a_dead_owner_while_the_round_is_open(network):
    cluster = network.cluster
    round_number, predictions = network.begin_round()
    network.upload_sites(round_number, predictions)

    def count_prefetched_slices(node_index):
        lines = cluster.get_log_path(node_index).read_text().splitlines(keepends=True)
        events = [json.loads(line) for line in lines if "prefetched" in line and "\n" in line]
        return sum(event["count"] for event in events if event["round"] == round_number)

    cluster.kill_node(1)
    cluster.kill_node(4)
    try:
        # Shards 9 and 11 go to nodes 0 and 2, which are not their standbys. A loaded machine can
        # leave an owner out of an upload, and a successor may then hold that slice already.
        deadline = time.monotonic() + RETRY_SECONDS
        while min(map(count_prefetched_slices, (0, 2))) == 0:
            assert time.monotonic() < deadline
            time.sleep(0.1)
        assert network.operator.get_round(round_number).state == "open"
        network.publish_round(round_number, predictions)
    finally:
        cluster.start_node(4)
        network.restart_node(1)


def test_teacher_is_unchanged_when_an_owner_dies_during_aggregation(network):
    round_number, predictions = network.begin_round()
    network.upload_sites(round_number, predictions)
    # Every node owns shards. Suspending one just before the close keeps them unfinished.
    owner_url = network.operator.transport.endpoints[-1].url
    owner_index = network.cluster.admin_credentials.endpoints.index(owner_url)
    os.kill(network.cluster.get_process_id(owner_index), signal.SIGSTOP)
    try:
        network.operator.close_round(round_number)
    finally:
        network.cluster.kill_node(owner_index)
    try:
        network.publish_round(round_number, predictions)
    finally:
        network.restart_node(owner_index)
