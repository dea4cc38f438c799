"""Every variant of the C kernel against a NumPy reference."""

import numpy as np
import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

from petrel.aggregation.trimmed_sum import VARIANTS, compute_trimmed_sums
from petrel.protocol.codes import MAX_CODE, NAN_CODE


def compute_reference(votes, is_eligible, tables, trim_counts, lower_bounds, upper_bounds):
    ordered = np.sort(np.take_along_axis(tables, votes, axis=1)[is_eligible], axis=0)
    vote_counts = (ordered != NAN_CODE).sum(axis=0)
    ranks = np.arange(len(ordered))[:, None]
    is_kept = (ranks >= trim_counts[vote_counts]) & (ranks < vote_counts - trim_counts[vote_counts])
    return (ordered.clip(lower_bounds, upper_bounds) * is_kept).sum(axis=0), vote_counts


def generate_arguments(seed, site_count, image_count, max_width):
    """Images differ in spread and abstention, from all votes equal to all sites abstaining."""
    generator = np.random.default_rng(seed)
    shape = (site_count, image_count)
    centres = generator.integers(0, 255, image_count)
    spreads = generator.choice([0, 1, 10, 300], image_count)
    votes = generator.normal(centres, spreads, shape).clip(0, MAX_CODE).astype(np.uint8)
    votes[generator.random(shape) < generator.choice([0, 0.1, 0.9, 1], image_count)] = NAN_CODE
    offsets = generator.integers(-20, 21, (site_count, 1)) * generator.integers(2)
    tables = (np.arange(256) + offsets).clip(0, MAX_CODE).astype(np.uint8)
    tables[::17] = generator.integers(0, 256, tables[::17].shape)
    tables[:, NAN_CODE] = NAN_CODE
    is_eligible = generator.random(site_count) < generator.choice([0.5, 1])
    trim_counts = generator.integers(0, np.arange(site_count + 1) // 2 + 1, dtype=np.int32)
    lower_bounds = (centres - generator.integers(0, max_width + 1, image_count)).clip(0)
    upper_bounds = (lower_bounds + generator.integers(0, max_width + 1, image_count)).clip(0, 254)
    bounds = lower_bounds.astype(np.uint8), upper_bounds.astype(np.uint8)
    return votes, is_eligible, tables, trim_counts, *bounds


@settings(max_examples=150, derandomize=True, deadline=None)
@given(
    seed=st.integers(0, 2**32),
    site_count=st.sampled_from([0, 1, 2, 3, 40, 254, 255, 256, 511, 600]),
    image_count=st.sampled_from([1, 2, 63, 64, 65, 130, 511, 512, 513]),
    max_width=st.sampled_from([0, 1, 2, 56, 63, 64, 128, 1000]),
)
@example(seed=0, site_count=1000, image_count=2100, max_width=56)
def test_variants_equal_the_reference(seed, site_count, image_count, max_width):
    arguments = generate_arguments(seed, site_count, image_count, max_width)
    expected = compute_reference(*arguments)
    assert "portable" in VARIANTS
    for variant in VARIANTS:
        assert np.array_equal(compute_trimmed_sums(*arguments, variant), expected), variant


@pytest.mark.parametrize("variant", VARIANTS)
def test_largest_site_count_does_not_overflow(variant):
    site_count = 2**16 - 1
    sums, vote_counts = compute_trimmed_sums(
        np.array([[MAX_CODE, 0]] * site_count, np.uint8),
        np.ones(site_count, bool),
        np.tile(np.arange(256, dtype=np.uint8), (site_count, 1)),
        np.zeros(site_count + 1, np.int32),
        np.zeros(2, np.uint8),
        np.full(2, MAX_CODE, np.uint8),
        variant,
    )
    assert sums.tolist() == [MAX_CODE * site_count, 0]
    assert vote_counts.tolist() == [site_count] * 2


@pytest.mark.parametrize(
    "view", [np.s_[::-1], np.s_[:, ::-1], np.s_[::2, 5:], np.s_[:, ::2]], ids=str
)
def test_strided_votes_are_read_correctly(view):
    votes = generate_arguments(0, 80, 200, 56)[0][view]
    arguments = (votes, *generate_arguments(1, *votes.shape, 56)[1:])
    assert np.array_equal(compute_trimmed_sums(*arguments), compute_reference(*arguments))


@pytest.mark.parametrize("argument_index", range(6))
def test_array_of_the_wrong_size_or_type_is_refused(argument_index):
    arguments = list(generate_arguments(0, 10, 70, 56))
    for wrong_array in (arguments[argument_index][:-1], arguments[argument_index].astype(np.int64)):
        arguments[argument_index] = wrong_array
        with pytest.raises(ValueError, match="matching size"):
            compute_trimmed_sums(*arguments)
