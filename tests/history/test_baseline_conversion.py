"""The baseline's sample after a large growth of the proxy set."""

from types import SimpleNamespace

import numpy as np

from petrel.protocol.codes import NAN_CODE
from petrel.protocol.proxy_set import CellMapping
from petrel.server.history import quality
from petrel.server.history.conversion import convert_baseline
from tests.history.test_quality import encode_logits


def sample_grown_set(image_counts, seed):
    """Return the sampled images of a set that has had each of the ascending `image_counts`."""
    baseline, kept_count = None, 0
    for count in image_counts:
        manifest = SimpleNamespace(image_count=count, proxy_set=str(count), algorithm_version=5)
        fresh = quality.create_baseline(manifest, f"{seed} {count}".encode())
        rows = np.where(np.arange(count) < kept_count, np.arange(count), -1)
        mapping, kept_count = CellMapping(rows, np.arange(1)), count
        baseline = convert_baseline(baseline, fresh, mapping) if baseline else fresh
    return baseline.get_image_indices()


def test_steady_labels_of_a_rare_finding_are_no_sudden_change_after_a_large_growth():
    rng = np.random.default_rng(0)
    truth = rng.normal(np.where(np.arange(1000) % 100, -7, 2), 0.3)
    codes = np.full((40_000, 2), NAN_CODE, np.uint8)
    codes[:1000] = encode_logits(rng.normal(truth[:, None], 0.15, (1000, 2)))

    for seed in range(40):
        change = quality.compute_distance(*codes[sample_grown_set([1000, 40_000], seed)].T)
        assert change.pattern <= quality.get_max_change(0).pattern


def test_sample_follows_the_sizes_of_repeated_additions():
    images = sample_grown_set([20_000, 80_000, 320_000], 0)

    counts, _ = np.histogram(images, [0, 20_000, 80_000, 320_000])

    np.testing.assert_allclose(counts / len(images), [1 / 16, 3 / 16, 12 / 16], rtol=0.2)
