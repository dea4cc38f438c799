import io

import numpy as np
import pytest
from scipy import stats

from petrel.protocol import _patch_sections, patch_sections, teacher_files
from petrel.protocol.codes import NAN_CODE, decode_codes
from petrel.protocol.errors import VerificationError
from petrel.protocol.teacher_files import (
    PatchDecoder,
    apply_patch,
    build_labels_header,
    build_withheld_codes,
    encode_patch,
    encode_patch_by_finding,
    encode_section,
)

SHAPE = (6553, 20)


@pytest.fixture(autouse=True, params=[_patch_sections, patch_sections], ids=["c", "numpy"])
def select_decoder(request, monkeypatch):
    monkeypatch.setattr(teacher_files, "apply_section", request.param.apply_section)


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


def generate_unequal_findings(seed, shape=(4096, 45)):
    """Each finding has its own level, and its own stride of 1 to 3 codes."""
    generator = np.random.default_rng(seed)
    levels, strides = generator.integers(60, 180, shape[1]), generator.integers(1, 4, shape[1])
    parent_codes = generator.normal(levels, 10, shape).astype(np.uint8)
    steps = generator.choice([-1, 0, 1], shape, p=[0.12, 0.76, 0.12])
    return parent_codes, (parent_codes + strides * steps).astype(np.uint8)


@pytest.mark.parametrize("is_first_download", [False, True])
def test_patch_is_within_a_tenth_of_the_entropy_of_each_finding(is_first_download):
    parent_codes, codes = generate_unequal_findings(0)
    base_codes = build_withheld_codes(codes.shape) if is_first_download else parent_codes
    entropies = [stats.entropy(np.bincount(row), base=2) for row in (codes - base_codes).T]
    assert 8 * len(encode_patch_by_finding(codes, base_codes)) < 1.1 * len(codes) * sum(entropies)


@pytest.mark.parametrize("finding_count", [1, 2, 45, 256])
@pytest.mark.parametrize("seed", range(3))
def test_transposed_and_plain_blocks_concatenate(finding_count, seed):
    patched_codes, codes = generate_unequal_findings(seed, (5003, finding_count))
    patched_codes[4100:4200], codes[:, 1::7] = NAN_CODE, NAN_CODE
    ranges = [slice(0, 2001), slice(2001, 2002), slice(2002, None)]
    patch = b"".join(encode_patch_by_finding(codes[each], patched_codes[each]) for each in ranges)
    apply_patch(patched_codes.reshape(-1), patch)
    assert np.array_equal(patched_codes, codes)


@pytest.mark.parametrize("chunk_size", [1, 13, 5000, 2**20])
def test_decoder_returns_each_block_once_its_last_byte_has_arrived(chunk_size):
    parent_codes, codes = generate_unequal_findings(0, (3000, 20))
    blocks = [encode_patch_by_finding(codes[:2000], parent_codes[:2000])]
    blocks.append(encode_patch(codes[2000:], parent_codes[2000:]))
    parent_codes.flags.writeable = False
    decoder = PatchDecoder(parent_codes, np.empty_like(codes))
    for block, expected in zip(blocks, np.split(codes, [2000]), strict=True):
        starts = range(0, len(block), chunk_size)
        parts = [decoder.decode_chunk(block[start : start + chunk_size]) for start in starts]
        assert np.array_equal(np.concatenate(parts), expected.ravel())
    decoder.require_end()


def test_frame_above_the_output_limit_is_decoded():
    codes, patched_codes = np.full(2**23, 7, np.uint8), np.zeros(2**23, np.uint8)
    apply_patch(patched_codes, encode_patch(codes, patched_codes))
    assert np.array_equal(patched_codes, codes)


@pytest.mark.parametrize(
    ("permutation", "image_count", "cell_counts"),
    [
        ([0, 0], 4, [8]),
        ([0, 2], 4, [8]),
        ([1, 0], 5, [8]),
        ([1, 0], 0, [8]),
        ([1, 0], 3, [8]),
        ([1, 0], 4, [4]),
        ([1, 0], 4, [4, 0, 4]),
    ],
)
def test_malformed_transposed_block_is_refused(permutation, image_count, cell_counts):
    patch = encode_section(0, np.uint8(permutation), np.uint8([image_count, 0, 0, 0]))
    patch += b"".join(encode_patch(*np.zeros((2, count), np.uint8)) for count in cell_counts)
    with pytest.raises(VerificationError):
        apply_patch(np.zeros(8, np.uint8), patch)


def test_labels_file_loads_with_numpy():
    labels = decode_codes(generate_versions(1)[1])
    loaded = np.load(io.BytesIO(build_labels_header(*SHAPE) + labels.tobytes()))
    assert loaded.dtype == np.float16
    assert np.array_equal(loaded, labels)
