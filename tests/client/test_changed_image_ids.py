"""A caller that changes `image_ids` in place never moves a score or a label to another image."""

import copy
import pickle
import random

import numpy as np
import pytest

from petrel import PredictionError
from petrel.client.errors import ArrayOrderError, OutcomeUnknownError
from tests.client.ordered_network import IMAGE_IDS, drop_receipt, start_ordered_network


@pytest.fixture(scope="module")
def ordered(tmp_path_factory):
    with start_ordered_network(tmp_path_factory.mktemp("ordered")) as network:
        network.network.publish_round()
        yield network


@pytest.fixture
def client(ordered):
    with ordered.create_client(ordered.add_site()) as client:
        yield client


def swap_two_ids(image_ids):
    image_ids[1], image_ids[2] = image_ids[2], image_ids[1]


CHANGES = [random.Random(0).shuffle, swap_two_ids, list.pop, list.clear]


@pytest.mark.parametrize("change", CHANGES)
def test_labels_are_read_only_by_id_after_a_change(client, tmp_path, change):
    teacher = client.get_latest_teacher()
    expected = copy.deepcopy(teacher)
    change(teacher.image_ids)

    for each in (teacher, client.get_latest_teacher()):
        for name in ("labels", "is_provisional"):
            with pytest.raises(ArrayOrderError, match="changed in place"):
                getattr(each, name)
        assert np.array_equal(each.get_batch(IMAGE_IDS)[0], expected.labels)
    with pytest.raises(ArrayOrderError, match="changed in place"):
        teacher.save(tmp_path / "labels.npy")
    teacher.save(tmp_path / "labels.csv")
    expected.save(tmp_path / "expected.csv")
    assert (tmp_path / "labels.csv").read_bytes() == (tmp_path / "expected.csv").read_bytes()


@pytest.mark.parametrize("change", CHANGES)
def test_change_after_the_first_epoch_is_detected(client, change):
    teacher = client.get_latest_teacher()
    expected = teacher.labels
    change(teacher.image_ids)
    with pytest.raises(ArrayOrderError, match="changed in place"):
        teacher.labels[0]
    teacher.image_ids[:] = IMAGE_IDS
    assert teacher.labels is expected


@pytest.mark.parametrize("change", CHANGES)
def test_scores_are_uploaded_only_by_id_after_a_change(ordered, client, tmp_path, change):
    proxy_set = client.get_proxy_set()
    scores = ordered.create_scores(proxy_set, 0)
    np.savez(tmp_path / "scores.npz", scores=scores, findings=proxy_set.findings)
    expected = client.upload_predictions(scores)
    ordered.abandon_round()
    change(client.get_latest_teacher().image_ids)
    client.get_proxy_set()

    for source in (scores, tmp_path / "scores.npz"):
        with pytest.raises(PredictionError, match="changed in place"):
            client.upload_predictions(source)
        assert "changed in place" in client.validate_predictions(source).problems[0]
    columns = dict(zip(proxy_set.findings, scores.T, strict=True))
    assert client.upload_predictions({"image_id": IMAGE_IDS, **columns}).sha256 == expected.sha256


def test_retry_of_an_unknown_outcome_is_not_refused_after_a_change(ordered):
    with ordered.create_client(ordered.add_site(), retry_seconds=0) as client:
        scores = ordered.create_scores(client.get_proxy_set(), 0)
        with ordered.intercept_requests(drop_receipt), pytest.raises(OutcomeUnknownError):
            client.upload_predictions(scores)
        client.get_proxy_set().image_ids.reverse()
        assert client.upload_predictions(scores).round == ordered.get_round_number()


def test_change_before_the_use_of_another_set_is_detected(ordered, client):
    ordered.update_proxy_set()
    newest = client.get_newest_proxy_set()
    newest.image_ids.sort()
    assert client.get_latest_teacher().proxy_set.id != newest.id
    with pytest.raises(PredictionError, match="changed in place"):
        client.upload_predictions(ordered.create_scores(newest, 0), proxy_set_id=newest.id)


@pytest.mark.parametrize("name", ["labels", "is_provisional", "codes"])
def test_arrays_of_a_copied_teacher_are_read_only(client, name):
    teacher = client.get_latest_teacher().confirm_order()
    expected = getattr(teacher, name)
    for each in (copy.deepcopy(teacher), pickle.loads(pickle.dumps(teacher, protocol=4))):
        assert np.array_equal(getattr(each, name), expected)
        assert not getattr(each, name).flags.writeable
