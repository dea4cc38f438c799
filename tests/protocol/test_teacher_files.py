import io

import numpy as np
import pytest
from scipy import stats

from petrel.protocol.codes import NAN_CODE, decode_codes
from petrel.protocol.errors import VerificationError
from petrel.protocol.teacher_files import apply_delta, build_labels_header, compress_delta

SHAPE = (6553, 20)


def generate_versions(noise_codes):
    generator = np.random.default_rng(0)
    parent_codes = generator.integers(20, 230, SHAPE, np.uint8)
    return parent_codes, np.rint(generator.normal(parent_codes, noise_codes)).astype(np.uint8)


def test_frames_of_consecutive_image_ranges_restore_the_codes():
    parent_codes, codes = generate_versions(1)
    parent_codes[:100], codes[50:200], codes[300, 3] = NAN_CODE, NAN_CODE, 0
    ranges = [slice(0, 1), slice(1, 4000), slice(4000, None)]
    delta = b"".join(compress_delta(codes[images], parent_codes[images]) for images in ranges)
    assert np.array_equal(apply_delta(parent_codes, delta), codes)


@pytest.mark.parametrize("noise_codes", [0.8, 1.5, 4])
def test_delta_is_within_a_tenth_of_the_entropy(noise_codes):
    parent_codes, codes = generate_versions(noise_codes)
    entropy_bits = stats.entropy(np.bincount((codes - parent_codes).ravel()), base=2)
    assert 8 * len(compress_delta(codes, parent_codes)) / codes.size < 1.1 * entropy_bits


@pytest.mark.parametrize(
    "damage",
    [lambda delta: b"", lambda delta: delta[:-9], lambda delta: delta[1:], lambda delta: 2 * delta],
    ids=["empty", "truncated", "no-magic-number", "too-long"],
)
def test_malformed_delta_is_refused(damage):
    parent_codes, codes = generate_versions(1)
    with pytest.raises(VerificationError, match="delta"):
        apply_delta(parent_codes, damage(compress_delta(codes, parent_codes)))


def test_labels_file_loads_with_numpy():
    labels = decode_codes(generate_versions(1)[1])
    loaded = np.load(io.BytesIO(build_labels_header(*SHAPE) + labels.tobytes()))
    assert loaded.dtype == np.float16
    assert np.array_equal(loaded, labels)
