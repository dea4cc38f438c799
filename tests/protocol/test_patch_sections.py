"""The C decoder of a section against NumPy."""

import numpy as np
import pytest

from petrel.protocol import _patch_sections, patch_sections


@pytest.mark.parametrize("seed", range(4))
def test_decoders_agree_on_any_range_and_on_damaged_arrays(seed):
    generator = np.random.default_rng(seed)
    for _ in range(300):
        image_count, finding_count = generator.integers(1, [150, 6]).tolist()
        cells = generator.integers(256, size=image_count * finding_count, dtype=np.uint8)
        permutation = generator.permutation(finding_count).astype(np.uint8)
        start, stop = sorted(generator.choice(len(cells) + 1, 2, replace=False).tolist())
        differences = generator.normal(0, generator.choice([0.4, 3, 50]), stop - start)
        differences = differences.astype(np.int64).astype(np.uint8)
        bitmap, *parts = patch_sections.build_arrays(differences)
        packed = np.concatenate(parts)
        if is_damaged := generator.random() < 0.5:
            bitmap[-1] = generator.integers(256)
            packed = np.resize(packed, max(0, len(packed) + generator.integers(-1, 2)))
        arguments = permutation, start, stop - start, bitmap, packed
        expected, actual = cells.copy(), cells.copy()
        is_applied = patch_sections.apply_section(expected, *arguments)
        assert _patch_sections.apply_section(actual, *arguments) is is_applied
        assert not is_applied or np.array_equal(actual, expected)
        if not is_damaged:
            rows = (expected - cells).reshape(image_count, finding_count).T[permutation]
            assert np.array_equal(rows.ravel(), np.pad(differences, (start, len(cells) - stop)))


@pytest.mark.parametrize(
    ("permutation", "offset", "cell_count", "bitmap_size"),
    [
        ([], 0, 8, 1),
        ([0, 2], 0, 8, 1),
        ([0, 1, 2], 0, 8, 1),
        ([0], 1, 8, 1),
        ([0], -1, 8, 1),
        ([0], 0, 8, 0),
    ],
)
def test_section_outside_of_the_arrays_is_refused(permutation, offset, cell_count, bitmap_size):
    cells, bitmap = np.zeros(8, np.uint8), np.zeros(bitmap_size, np.uint8)
    with pytest.raises(ValueError, match="expected a section within"):
        _patch_sections.apply_section(cells, np.uint8(permutation), offset, cell_count, bitmap, b"")
