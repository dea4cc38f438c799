"""Partial rounds on real nodes, with the SDK, the commands and the agent."""

import io
import itertools
import json
import sys
import threading
from contextlib import ExitStack

import numpy as np
import pytest
from scipy.special import expit, logit

from petrel import Client, NotSavedError
from petrel.aggregation import Aggregator
from petrel.client.errors import PredictionError, ProblemError
from petrel.protocol.credentials import write_credentials
from petrel.protocol.errors import ErrorCode
from petrel.protocol.messages import Receipt
from petrel.protocol.part_rows import select_part_rows
from petrel.protocol.parts import Part, parse_part_id
from petrel.protocol.proxy_set import join_image_ids
from petrel.server.config import NodeDirectory
from petrel.simulation.local_cluster import LocalCluster
from tests.admin.disk_copies import lose_every_disk, start_restored_nodes
from tests.admin.operator_support import (
    SMALL_NETWORK_SETTINGS,
    run_command,
    run_json_command,
    upload_predictions,
    wait_until,
)
from tests.agent.test_agents import AgentSite, wait_for_uploads
from tests.client.interceptor import Interceptor
from tests.client.network import SiteShell, wait_for_process
from tests.learner import inputs
from tests.server.raw_http import RawConnection

pytestmark = pytest.mark.slow

IMAGE_COUNT, VOTER_COUNT = 1025, 6
"""Of 4 parts, three fill their last shard, and have no row in the last stratum."""
FINDINGS = ["finding-00", "finding-01"]
SIGNAL = np.random.default_rng(0).normal(-2, 1.5, (2000, len(FINDINGS)))
"""By the number in an image's ID."""
SETTINGS = SMALL_NETWORK_SETTINGS | {
    "round.image_fraction": 0.25,
    "round.min_uploads": VOTER_COUNT,
    "aggregation.max_faulty_fraction": 0,
    "aggregation.shard_cell_count": 128,
}
SIGNAL_LEARNER = """
def predict_signal(self, proxy_set):
    self._enter_method("predict", image_ids=proxy_set.image_ids)
    rows = [int(image_id.removeprefix("image-")) for image_id in proxy_set.image_ids]
    return 1 / (1 + np.exp(-np.load("signal.npy")[rows]))
RecordingLearner.predict = predict_signal
"""


def get_signal(image_ids):
    return SIGNAL[[int(image_id.removeprefix("image-")) for image_id in image_ids]]


def create_scores(image_ids, seed):
    signal = get_signal(image_ids)
    return expit(signal + np.random.default_rng(seed).normal(0, 0.3, signal.shape))


def put_array(client, round_number, key, proxy_set_id, scores):
    np.save(body := io.BytesIO(), scores.astype(np.float32))
    headers = {"Idempotency-Key": key, "Petrel-Proxy-Set": proxy_set_id}
    path, transport = f"/v1/rounds/{round_number}/upload", client.transport
    return transport.call_with_retries(
        lambda node: transport.send_once(node, "PUT", path, headers=headers, body=body.getvalue())
    ).decode(Receipt)


class PartialNetwork:
    """The last site never uploads, so only a command closes a round."""

    def __init__(self, directory, cluster):
        self.directory, self.cluster, self.operator = directory, cluster, cluster.operator
        self.sites = cluster.add_sites([f"site-{index}" for index in range(VOTER_COUNT + 4)])
        self.labels = {}
        """Of the latest version, by image ID."""
        self._seeds = itertools.count(100)

    def create_client(self, index):
        return Client(self.sites[index], state_directory=self.directory / f"state-{index}")

    def run_operator_command(self, *arguments, **options):
        return run_command(self.cluster.admin_credentials_path, *arguments, **options)

    def upload_round(self):
        for index in range(VOTER_COUNT):
            with self.create_client(index) as client:
                images = client.get_round_proxy_set()
                scores = create_scores(images.image_ids, next(self._seeds))
                client.upload_predictions(scores, proxy_set_id=images.id)

    def read_teacher(self, version):
        with self.create_client(0) as client:
            teacher = client.get_teacher(version).confirm_order()
        self.labels = dict(zip(teacher.image_ids, teacher.labels, strict=True))
        return teacher

    def close_round(self):
        """Check that the round's images get their own labels, and that all others keep theirs."""
        with self.create_client(0) as client:
            number, scored_ids = client.get_current_round().round, client.get_round_image_ids()
        self.operator.close_round(number)
        previous = self.labels
        version = wait_until(lambda: self.operator.get_round(number).teacher_version)
        teacher = self.read_teacher(version)
        labels = np.array([self.labels[image_id] for image_id in scored_ids], np.float32)
        assert np.abs(logit(labels) - get_signal(scored_ids)).mean() < 0.5
        for image_id in self.labels.keys() - set(scored_ids):
            np.testing.assert_array_equal(self.labels[image_id], previous.get(image_id, np.nan))
        return teacher

    def publish_round(self):
        self.upload_round()
        return self.close_round()

    def get_part(self):
        return parse_part_id(self.operator.get_current_round().part or "")[1]


@pytest.fixture
def cleanup():
    with ExitStack() as stack:
        yield stack


def start_network(directory, cleanup, node_count):
    cluster = LocalCluster(directory / "cluster", node_count, IMAGE_COUNT, len(FINDINGS), SETTINGS)
    return PartialNetwork(directory, cleanup.enter_context(cluster))


def test_cluster_equals_the_aggregator_and_charges_once_per_cycle(tmp_path, cleanup):
    network = start_network(tmp_path, cleanup, 1)
    secret = NodeDirectory(network.cluster.get_node_directory(0)).secrets.cluster_secret
    aggregator = Aggregator(
        len(network.sites),
        IMAGE_COUNT,
        len(FINDINGS),
        settings={name: value for name, value in SETTINGS.items() if "aggregation" in name},
        secret=bytes.fromhex(secret),
    )
    image_ids, rhos = [f"image-{index:07d}" for index in range(IMAGE_COUNT)], []
    reference_labels = np.full((IMAGE_COUNT, len(FINDINGS)), np.nan)
    reference_labels[::5] = get_signal(image_ids[::5]) > -1
    network.operator.set_reference_labels(reference_labels)
    for number in range(1, 7):
        part = Part((number - 1) % 4, 4)
        aggregator.reference_labels = reference_labels if number > 1 else None
        uploads = {i: create_scores(image_ids, 10 * number + i) for i in range(VOTER_COUNT)}
        uploads = {index: scores.astype(np.float16) for index, scores in uploads.items()}
        upload_predictions(network.sites[0], uploads[0])  # The node selects the part.
        with network.create_client(1) as client:
            assert (
                client.get_round_image_ids() == select_part_rows(part, np.array(image_ids)).tolist()
            )
            part_scores = select_part_rows(part, uploads[1])
            with pytest.raises(PredictionError, match="Name the part"):
                client.upload_predictions(part_scores)
            client.upload_predictions(part_scores, proxy_set_id=client.get_round_proxy_set().id)
        for index in range(2, VOTER_COUNT):
            with network.create_client(index) as client:
                receipt = client.upload_predictions(uploads[index])
            assert parse_part_id(receipt.proxy_set)[1] == part
            assert (receipt.warning, receipt.round_proxy_set) == (None, None)
        teacher = network.close_round()
        assert teacher.labels.tobytes() == aggregator.combine_round(uploads, part=part).tobytes()
        assert np.isfinite(teacher.labels).all() == (number >= 4)
        rhos.append(teacher.manifest.privacy.rho)
    assert [rho > 0 for rho in rhos] == [True, False, False, False, True, False]

    # A finding without a roster loses its labels in every part.
    names = [site.name for site in network.sites]
    network.run_operator_command("site", "approve", "--withdraw", "--finding", FINDINGS[1], *names)
    network.upload_round()
    network.operator.close_round(7)
    teacher = network.read_teacher(
        wait_until(lambda: network.operator.get_round(7).teacher_version)
    )
    assert teacher.manifest.coverage == [1, 0]


def test_scores_of_another_part_are_refused_and_a_retry_gets_its_receipt(tmp_path, cleanup):
    network = start_network(tmp_path, cleanup, 1)
    cleanup.callback((interceptor := Interceptor(network.cluster)).close)
    raw_client, late_client = (cleanup.enter_context(network.create_client(i)) for i in (6, 7))
    routed = interceptor.route(network.sites[8])
    client = cleanup.enter_context(Client(routed, state_directory=tmp_path))
    first = raw_client.get_round_proxy_set()
    first_scores = create_scores(late_client.get_round_image_ids(), 0)
    whole_scores = create_scores(client.get_proxy_set().image_ids, 1)
    receipt = put_array(raw_client, 1, "key", first.id, first_scores)
    with pytest.raises(SystemExit):  # The job ends before it has stored the receipt.
        client.upload_predictions(whole_scores, on_receipt=sys.exit)
    network.publish_round()

    assert put_array(raw_client, 2, "key", first.id, first_scores).signature == receipt.signature
    original = client.upload_predictions(whole_scores)
    assert (original.round, original.proxy_set) == (1, first.id)
    assert client.upload_predictions(whole_scores, round_number=1) == original
    with pytest.raises(ProblemError) as raised:
        put_array(raw_client, 2, "other-key", first.id, first_scores)
    assert (raised.value.status, raised.value.code) == (409, ErrorCode.PROXY_SET_MISMATCH)
    with pytest.raises(PredictionError, match=r"another round's part|shape is"):
        late_client.upload_predictions(first_scores)
    with pytest.raises(NotSavedError, match="round 2 scores"):
        late_client.upload_predictions(first_scores, proxy_set_id=first.id)
    table = {"image_id": first.image_ids, **dict(zip(FINDINGS, first_scores.T, strict=True))}
    with pytest.raises(PredictionError, match="an earlier round's part"):
        late_client.upload_predictions(table)
    with pytest.raises(PredictionError, match="none of the round's images"):
        late_client.upload_predictions(table, allow_partial=True)
    assert late_client.get_receipt(2) is None

    # The round closes between the encoding and the transfer.
    def close_round_before_upload(exchange):
        if exchange.command == "POST" and exchange.path.endswith("/2/uploads"):
            with operator_lock:
                network.operator.close_round(2)
        exchange.relay()

    network.upload_round()
    operator_lock, interceptor.hook = threading.Lock(), close_round_before_upload
    receipt = client.upload_predictions(whole_scores)
    assert (receipt.round, parse_part_id(receipt.proxy_set)[1]) == (3, Part(2, 4))

    write_credentials(credentials := tmp_path / "site.toml", network.sites[7])
    exported = run_json_command(credentials, "proxy-set", "export", "--round")
    rows = zip(exported["image_ids"], create_scores(exported["image_ids"], 2), strict=True)
    lines = [f"image_id,{','.join(FINDINGS)}", *(f"{i},{a:.6f},{b:.6f}" for i, (a, b) in rows)]
    (path := tmp_path / "scores.csv").write_text("\n".join(lines))
    run_command(credentials, "validate", path)
    assert run_json_command(credentials, "upload", path)["proxy_set"] == receipt.proxy_set


@pytest.mark.parametrize("has_digest", [True, False])
def test_scores_that_changed_outside_an_unresolved_uploads_part_are_sent(
    tmp_path, cleanup, has_digest
):
    network = start_network(tmp_path, cleanup, 1)
    client = cleanup.enter_context(network.create_client(VOTER_COUNT))
    whole_set = client.get_proxy_set()
    first_scores = create_scores(whole_set.image_ids, 0)
    with pytest.raises(SystemExit):
        client.upload_predictions(first_scores, on_receipt=sys.exit)
    if not has_digest:
        [path] = client.state.list_upload_paths(None)
        path.write_text(json.dumps(json.loads(path.read_text()) | {"source_sha256": None}))
    network.publish_round()

    rows, scores = whole_set.get_row_indices(client.get_round_image_ids()), first_scores.copy()
    scores[rows] = create_scores(whole_set.image_ids, 1)[rows]
    if not has_digest:  # The call may as well be a retry of `first_scores`.
        with pytest.raises(NotSavedError, match="for the part of round 1"):
            client.upload_predictions(scores, on_receipt=sys.exit)
    assert client.upload_predictions(scores).round == 2
    assert (
        client.upload_predictions(first_scores, round_number=None if has_digest else 1).round == 1
    )


def test_complete_body_of_a_part_has_three_free_attempts(tmp_path):
    """One further attempt of a whole body uses up the node's shared budget for a minute."""
    shape, settings = (1_000_000, 128), {"round.image_fraction": 0.05}
    with LocalCluster(tmp_path / "cluster", 1, *shape, settings) as cluster:
        other_site, site = cluster.add_sites(["other", "site"])
        set_id = cluster.operator.get_proxy_set().id

        def create_uploads(credentials, proxy_set_id):
            headers = {"Idempotency-Key": "key", "Petrel-Proxy-Set": proxy_set_id}
            headers["Upload-Length"] = shape[0] * shape[1] // 20 * 2
            with RawConnection(credentials, 0) as connection:
                request = "POST /v1/rounds/1/uploads", headers
                return [connection.send_request(*request)[0] for _ in range(3)]

        assert create_uploads(other_site, set_id) == [201, 201, 429]
        assert create_uploads(site, Part(0, 20).format_id(set_id)) == [201] * 3


def test_parts_continue_through_operator_procedures_and_a_node_kill(tmp_path, cleanup):
    network = start_network(tmp_path, cleanup, 3)
    cluster, run_operator_command = network.cluster, network.run_operator_command
    agent = AgentSite(tmp_path / "agent", network.sites[VOTER_COUNT], cleanup)
    with (agent.directory / "recording_learner.py").open("a") as file:
        file.write(SIGNAL_LEARNER)
    np.save(agent.directory / "signal.npy", SIGNAL)
    agent.start_agent()

    def publish_round():
        wait_for_uploads(network, [agent])
        with network.create_client(0) as client:
            images = client.get_round_proxy_set()
        expected_ids = first_ids.intersection(images.image_ids) if images.whole_set else first_ids
        assert set(agent.list_predictions()[-1]["image_ids"]) == expected_ids
        return network.publish_round()

    first_ids = {f"image-{index:07d}" for index in range(IMAGE_COUNT)}
    run_operator_command("cluster", "rotate-keys", cluster.directory)
    publish_round()
    wait_for_uploads(network, [agent])
    network.upload_round()
    cluster.kill_node(0)
    network.close_round()
    cluster.start_node(0)
    cluster.wait_until_ready()

    publish_round()
    assert np.isfinite(publish_round().labels).all()

    wait_for_uploads(network, [agent])
    network.operator.retract_teachers(3, "poisoned")
    [replacement] = network.operator.list_teachers(1)
    assert 0.49 < np.isfinite(network.read_teacher(replacement.version).labels).mean() < 0.51
    network.operator.abandon_round(5)
    assert network.get_part() == Part(0, 4)

    # Both changes apply from the next round. The agent stays on its set.
    image_ids = [f"image-{index:07d}" for index in reversed(range(200, 1400))]
    short_update, update = (
        network.operator.prepare_proxy_set_update(join_image_ids(ids), FINDINGS)
        for ids in (sorted(first_ids)[:300], image_ids)
    )
    with pytest.raises(ProblemError, match="too few"):
        network.operator.update_proxy_set(short_update)
    assert "too few" in run_operator_command(
        "config", "set", "round.image_fraction=0.1", exit_code=1
    )
    assert network.operator.update_proxy_set(update).range_image_count == len(image_ids)
    run_operator_command("config", "set", "round.image_fraction=0.5")
    publish_round()
    assert network.get_part() == Part(0, 2)
    assert publish_round().image_ids == image_ids

    run_operator_command("backup", "create", backup := tmp_path / "backup")
    backed_up_labels = network.labels
    assert publish_round().manifest.privacy.rho == 0
    lose_every_disk(network)
    run_operator_command("backup", "restore", backup, cluster.directory)
    start_restored_nodes(network)
    cleanup.callback(network.operator.close)
    network.operator.confirm_recovery()
    network.labels = backed_up_labels
    assert network.get_part() == Part(1, 2)
    run_operator_command("config", "set", "round.image_fraction=1")
    assert np.isfinite(publish_round().labels).all()
    assert network.operator.get_current_round().part is None
    assert publish_round().manifest.privacy.rho > 0
    assert "Too few scores" not in agent.read_log()


def test_built_in_learner_and_its_exported_model_vote_on_each_part(tmp_path, cleanup):
    image_ids, proxy_labels = inputs.write_images(tmp_path / "proxy", 400, 0)
    table = inputs.write_table(tmp_path / "set.csv", ["image_id", *inputs.FINDINGS], zip(image_ids))
    names, labels = inputs.write_images(tmp_path, 60, 1)
    rows = [[name, index // 2, *labels[index]] for index, name in enumerate(names)]
    inputs.write_table(tmp_path / "labels.csv", ["path", "patient_id", *inputs.FINDINGS], rows)
    inputs.write_backbone(tmp_path / "backbone.onnx")
    cluster = LocalCluster(tmp_path / "cluster", 1, settings=SETTINGS, proxy_set_path=table)
    network = PartialNetwork(tmp_path, cleanup.enter_context(cluster))
    site = network.sites[VOTER_COUNT]
    shell = SiteShell(tmp_path, site)
    runs = [
        ["--model=backbone.onnx", "--labels=labels.csv", "--agent-directory=agent"],
        ["--model=agent/best/model.onnx", "--predict-only", "--agent-directory=exported"],
    ]
    for number, options in enumerate(runs, 1):
        process = shell.start_petrel("agent", *options, "--proxy-images=proxy", "--rounds=1")
        cleanup.callback(process.kill)
        for index in range(VOTER_COUNT):
            logits = np.random.default_rng([number, index]).normal(4 * proxy_labels - 2.5)
            with network.create_client(index) as client:
                client.upload_predictions(expit(logits))
        wait_for_uploads(network, [site])
        network.operator.close_round(number)
        result = wait_for_process(process)
        assert result.returncode == 0, result.stderr
        with network.create_client(VOTER_COUNT) as client:
            assert parse_part_id(client.get_receipt(number).proxy_set)[1] == Part(number - 1, 4)
        assert set(network.operator.get_site_categories().sites[site.name]) == {"eligible"}
