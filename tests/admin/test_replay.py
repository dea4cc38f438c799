"""The public interface of `Aggregator` reproduces a cluster through every operator's change."""

import copy
import io

import numpy as np
import pytest

from petrel.aggregation import Aggregator
from petrel.aggregation.vote_conversion import round_predictions
from petrel.protocol.proxy_set import join_image_ids
from petrel.protocol.upload_body import build_votes_body, get_media_type
from petrel.protocol.votes import get_rounding_phase
from petrel.server.config import read_secrets
from tests.admin.operator_support import (
    SMALL_NETWORK_SETTINGS,
    create_predictions,
    publish_round,
    run_command,
    run_json_command,
)
from tests.admin.small_network import SHAPE, SITE_INDICES, start_small_network
from tests.admin.test_proxy_set_update import OLD_FINDINGS, OLD_IDS, put_body, write_table

FIRST_ROTATED_ROUND = 3
SETTINGS = {k: v for k, v in SMALL_NETWORK_SETTINGS.items() if k.startswith("aggregation.")}


@pytest.mark.slow
def test_replay_follows_departures_a_suspension_a_key_rotation_and_retractions(tmp_path):
    with start_small_network(tmp_path, 1, {"round.min_uploads": 4}) as network:
        cluster, path = network.cluster, network.cluster.admin_credentials_path
        aggregator = Aggregator(len(network.credentials), *SHAPE, settings=SETTINGS)
        predictions = {index: create_predictions(SHAPE, index) for index in SITE_INDICES}

        def check_labels():
            with network.create_client() as client:
                teacher = client.get_teacher(aggregator.version, include_provisional=True)
            np.testing.assert_array_equal(
                teacher.labels, aggregator.get_labels(include_provisional=True)
            )

        def replay_round(has_quorum=True):
            uploads = [(network.credentials[index], each) for index, each in predictions.items()]
            publish_round(network.operator, uploads)
            number = aggregator.round_number + 1
            inputs = run_json_command(path, "round", "show", number)["inputs"]
            pair = read_secrets(cluster.get_node_directory(0)).pairs[number >= FIRST_ROTATED_ROUND]
            aggregator.secret = bytes.fromhex(pair.cluster_secret)
            aggregator.combine_round(predictions, fault_budgets=inputs["fault_budgets"])
            assert np.isfinite(aggregator.get_labels(include_provisional=True)).any() == has_quorum
            check_labels()
            return inputs["fault_budgets"]

        assert replay_round() == [2, 2]
        first_version = copy.deepcopy(aggregator)
        run_command(path, "site", "revoke", "site-5", "site-6", "site-7")
        del predictions[5], predictions[6], predictions[7]
        run_command(path, "cluster", "rotate-keys", cluster.directory)
        assert replay_round(has_quorum=False) == [2, 2]
        assert replay_round() == [1, 1]

        run_command(path, "site", "suspend", "site-4")
        aggregator.rosters[4] = False
        replay_round()

        for first_retracted_version, restored in [(2, first_version), (1, None)]:
            run_command(path, "teacher", "retract", first_retracted_version, "--reason=test")
            aggregator.retract_versions(restored)
            check_labels()
            replay_round()


@pytest.mark.slow
def test_replay_follows_sites_that_scored_a_later_proxy_set(tmp_path):
    with start_small_network(tmp_path, 1) as network:
        cluster, order = network.cluster, np.random.default_rng(0).permutation(SHAPE[0])
        table_path = write_table(tmp_path, np.take(OLD_IDS, order), OLD_FINDINGS)
        run_command(cluster.admin_credentials_path, "proxy-set", "update", table_path, "--yes")
        predictions = {index: create_predictions(SHAPE, index) for index in SITE_INDICES}
        for index, values in predictions.items():
            with network.create_client(index) as client:
                client.proxy_set_id = client.get_newest_proxy_set().id
                assert client.upload_predictions(values[order]).round == 1
        network.close_round(1)
        with network.create_client() as client:
            body = client.transport.send_request("GET", "/v1/teachers/1/labels.npy").body
        secret = bytes.fromhex(read_secrets(cluster.get_node_directory(0)).cluster_secret)

    aggregator = Aggregator(len(network.credentials), *SHAPE, settings=SETTINGS, secret=secret)
    np.testing.assert_array_equal(np.load(io.BytesIO(body)), aggregator.combine_round(predictions))


@pytest.mark.slow
@pytest.mark.parametrize("is_pending_set", [True, False])
def test_replay_follows_votes_on_another_proxy_set_than_that_of_the_round(tmp_path, is_pending_set):
    """A released SDK sends votes on a pending set, and a late upload has them on a replaced one."""
    with start_small_network(tmp_path, 1) as network:
        cluster, order = network.cluster, np.random.default_rng(0).permutation(SHAPE[0])
        secret = bytes.fromhex(read_secrets(cluster.get_node_directory(0)).cluster_secret)
        aggregator = Aggregator(len(network.credentials), *SHAPE, settings=SETTINGS, secret=secret)
        predictions = {index: create_predictions(SHAPE, index) for index in SITE_INDICES}
        reordered = {index: values[order] for index, values in predictions.items()}
        set_id = network.operator.get_proxy_set().id
        table_path = write_table(tmp_path, np.take(OLD_IDS, order), OLD_FINDINGS)
        run_command(cluster.admin_credentials_path, "proxy-set", "update", table_path, "--yes")
        if is_pending_set:
            round_number, uploads, rows = 1, reordered, np.argsort(order)
            set_id = network.operator.get_proxy_set().id
        else:
            round_number, uploads, rows = 2, predictions, order
            network.publish_round(change=lambda index, _: predictions[index])
            aggregator.combine_round(predictions)
            aggregator.change_proxy_set(order, range(SHAPE[1]))
        for index, values in uploads.items():
            body = build_votes_body(values.astype(np.float16).T, get_rounding_phase(index))
            with network.create_client(index) as client:
                put_body(client, round_number, set_id, body, {"Content-Type": get_media_type(body)})
        path = f"/v1/teachers/{network.close_round(round_number)}/labels.npy"
        with network.create_client() as client:
            labels = np.load(io.BytesIO(client.transport.send_request("GET", path).body))

    replayed = {
        index: round_predictions(values, get_rounding_phase(index))[rows]
        for index, values in uploads.items()
    }
    np.testing.assert_array_equal(labels, aggregator.combine_round(replayed))


@pytest.mark.slow
def test_replay_follows_an_addition_after_an_undone_update(tmp_path):
    settings = SETTINGS | {"aggregation.sample_image_count": 200}
    with start_small_network(tmp_path, 1, settings) as network:
        for indices in ([*range(300), 999], range(300), [*range(340), 999]):
            image_ids = join_image_ids(f"image-{index:07d}" for index in indices)
            update = network.operator.prepare_proxy_set_update(image_ids, OLD_FINDINGS)
            network.operator.update_proxy_set(update)
        predictions = {index: create_predictions((341, 2), index) for index in SITE_INDICES}
        network.publish_round(change=lambda index, _: predictions[index][:300])
        for index, values in predictions.items():
            with network.create_client(index) as client:
                client.proxy_set_id = set_id = network.operator.get_proxy_set().id
                client.upload_predictions(values)
        with network.create_client() as client:
            client.proxy_set_id = set_id
            labels = client.get_teacher(network.close_round(2), include_provisional=True).labels
        secret = bytes.fromhex(read_secrets(network.cluster.get_node_directory(0)).cluster_secret)

    aggregator = Aggregator(len(network.credentials), *SHAPE, settings=settings, secret=secret)
    aggregator.combine_round({index: values[:300] for index, values in predictions.items()})
    rows = [*range(300), *[-1] * 41]
    for invalid_keys in ([300], range(41), range(-41, 0)):
        with pytest.raises(ValueError, match="added_keys"):
            aggregator.change_proxy_set(rows, [0, 1], added_keys=invalid_keys)
    aggregator.change_proxy_set(rows, [0, 1], added_keys=[*range(301, 341), 300])
    assert np.isfinite(labels).any()
    replayed = aggregator.combine_round(predictions, include_provisional=True)
    np.testing.assert_array_equal(labels, replayed)


@pytest.mark.parametrize("fault_budgets", [[1], [1, -1], [1, 10], [1, 0.5], 1])
def test_invalid_fault_budgets_are_refused(fault_budgets):
    with pytest.raises(ValueError, match="expected a list of 2 integers from 0 to 9"):
        Aggregator(9, *SHAPE).combine_round(
            {0: create_predictions(SHAPE, 0)}, fault_budgets=fault_budgets
        )


def test_retraction_to_another_proxy_set_is_refused():
    with pytest.raises(ValueError, match="change_proxy_set"):
        Aggregator(9, *SHAPE).retract_versions(Aggregator(9, 10, 2))
