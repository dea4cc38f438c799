import io

import numpy as np
import pytest
from scipy import stats

from petrel.protocol.codes import NAN_CODE, decode_codes
from petrel.protocol.errors import VerificationError
from petrel.protocol.teacher_files import (
    apply_patch,
    build_labels_header,
    encode_patch,
    encode_section,
)

SHAPE = (6553, 20)


def generate_versions(noise_codes):
    generator = np.random.default_rng(0)
    parent_codes = generator.integers(20, 230, SHAPE, np.uint8)
    return parent_codes, np.rint(generator.normal(parent_codes, noise_codes)).astype(np.uint8)


def compute_entropy_ratio(encode, parent_codes, codes):
    entropy_bits = stats.entropy(np.bincount((codes - parent_codes).ravel()), base=2)
    return 8 * len(encode(codes, parent_codes)) / codes.size / entropy_bits


@pytest.mark.parametrize("noise_codes", [0.8, 1.5, 4])
def test_dense_patch_is_within_a_tenth_of_the_entropy(noise_codes):
    assert compute_entropy_ratio(encode_patch, *generate_versions(noise_codes)) < 1.1


def generate_sparse_versions(changed_share):
    """Codes change as they do with a deadband: rarely, and then by at least 2."""
    generator = np.random.default_rng(0)
    parent_codes = generator.integers(20, 230, SHAPE, np.uint8)
    steps = generator.choice([-3, -2, 2, 3], SHAPE, p=[0.15, 0.35, 0.35, 0.15])
    return parent_codes, (parent_codes + steps * (generator.random(SHAPE) < changed_share)).astype(
        np.uint8
    )


@pytest.mark.parametrize("changed_share", [0, 1e-4, 0.004, 0.1, 1])
def test_sections_of_consecutive_image_ranges_restore_the_codes(changed_share):
    patched_codes, codes = generate_sparse_versions(changed_share)
    patched_codes[4100:4200], codes[4150:4300] = NAN_CODE, NAN_CODE
    ranges = [slice(0, 1), slice(1, 4000), slice(4000, None)]
    patch = b"".join(encode_patch(codes[images], patched_codes[images]) for images in ranges)
    apply_patch(patched_codes, patch)
    assert np.array_equal(patched_codes, codes)


@pytest.mark.parametrize("cell_count", [1, 2, 255, 256])
def test_patch_restores_every_difference(cell_count):
    codes, patched_codes = np.arange(256, dtype=np.uint8)[-cell_count:], np.zeros(cell_count, "u1")
    apply_patch(patched_codes, encode_patch(codes, patched_codes))
    assert np.array_equal(patched_codes, codes)


@pytest.mark.parametrize("changed_share", [0.1, 0.2, 0.4])
def test_patch_is_within_a_tenth_of_the_entropy(changed_share):
    assert compute_entropy_ratio(encode_patch, *generate_sparse_versions(changed_share)) < 1.1


@pytest.mark.parametrize(
    "damage",
    [
        lambda patch: b"",
        lambda patch: patch[:-9],
        lambda patch: patch[1:],
        lambda patch: 2 * patch,
        lambda patch: encode_section(0, *np.zeros((2, 0), np.uint8)) + patch,
        lambda patch: encode_section(6553 * 20, *np.full((2, 600), 255, np.uint8)),
        lambda patch: encode_section(6553 * 20, np.uint8([0xC0]), np.uint8([0x89])),
    ],
    ids=[
        "empty",
        "truncated",
        "no-magic-number",
        "too-long",
        "no-cells",
        "too-few-differences",
        "no-large-difference",
    ],
)
def test_malformed_patch_is_refused(damage):
    parent_codes, codes = generate_sparse_versions(0.1)
    with pytest.raises(VerificationError):
        apply_patch(parent_codes, damage(encode_patch(codes, parent_codes)))


def test_labels_file_loads_with_numpy():
    labels = decode_codes(generate_versions(1)[1])
    loaded = np.load(io.BytesIO(build_labels_header(*SHAPE) + labels.tobytes()))
    assert loaded.dtype == np.float16
    assert np.array_equal(loaded, labels)
