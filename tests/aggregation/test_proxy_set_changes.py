"""What follows an image or a finding into another proxy set."""

import numpy as np
import pytest

from petrel.aggregation import AggregationSettings, Aggregator, select_pool_indices
from petrel.protocol.errors import InvalidInputError
from petrel.protocol.proxy_set import create_synthetic_image_ids, join_image_ids
from petrel.tables.image_keys import ImageKeyAssigner

SECRET = bytes(range(32))


def test_pool_follows_its_images():
    settings, image_count = AggregationSettings(), 400_000
    pool = set(select_pool_indices(SECRET, image_count, settings).tolist())
    shuffled = np.random.default_rng(0).permutation(image_count)
    assert set(shuffled[select_pool_indices(SECRET, shuffled, settings)].tolist()) == pool

    # A tenth is withdrawn, and as many are added.
    keys = shuffled + image_count // 10
    successor_pool = keys[select_pool_indices(SECRET, keys, settings)]

    kept_members = set(successor_pool[successor_pool < image_count].tolist())
    assert len(kept_members - pool) < 0.02 * len(pool)


def test_rosters_exclusions_and_labels_follow_a_change():
    labels = np.array([[0, 1], [1, np.nan], [np.nan, 0]])
    aggregator = Aggregator(2, 3, 2, [[1, 1], [1, 0]], reference_labels=labels)
    aggregator.excluded_until = {(1, 0): 7}

    aggregator.change_proxy_set([2, -1, 0], [-1, 1, 0])

    assert aggregator.rosters.tolist() == [[1, 1, 1], [0, 0, 1]]
    assert aggregator.excluded_until == {(1, 2): 7}
    expected = [[np.nan, 0, np.nan], [np.nan] * 3, [np.nan, 1, 0]]
    assert np.array_equal(aggregator.reference_labels, expected, equal_nan=True)


@pytest.mark.parametrize("rows", [[], [0, 0], [3], [-2], [0.5], [[0]]])
def test_invalid_rows_change_nothing(rows):
    aggregator = Aggregator(2, 3, 2)
    with pytest.raises(ValueError, match="previous_rows"):
        aggregator.change_proxy_set(rows, [0])
    assert aggregator.get_labels().shape == (3, 2)


def test_image_keeps_the_key_of_the_set_that_added_it():
    assigner = ImageKeyAssigner("ü\nb\nnew\na\n".encode())
    assigner.copy_keys(b"a\nb\nc\n", np.arange(3), min_key=0)
    assigner.copy_keys("b\nü\n".encode(), np.array([1, 3]), min_key=3)
    assert assigner.keys.tolist() == [3, 1, -1, 0]


@pytest.mark.parametrize(
    ("content", "message"),
    [
        (b"", "lines"),
        (b"a\nb", "newline"),
        (b"a\n\n", "bytes"),
        (b"a" * 5000 + b"\n", "bytes"),
        (b"\xff\n", "UTF-8"),
        (b"a\nb\na\n", "'a' is repeated"),
    ],
    ids=range(6),
)
def test_invalid_image_id_file_is_refused(content, message):
    with pytest.raises(InvalidInputError, match=message):
        ImageKeyAssigner(content)


def test_synthetic_image_ids_are_numbered():
    expected = join_image_ids(f"image-{index:07d}" for index in range(12_345))
    assert create_synthetic_image_ids(12_345) == expected


def test_added_keys_may_be_an_empty_list_if_no_image_is_added():
    aggregator = Aggregator(3, 3, 1)

    aggregator.change_proxy_set([2, 0], [0], added_keys=[])

    assert aggregator.get_labels().shape == (2, 1)
