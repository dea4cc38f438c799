from dataclasses import replace

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from hypothesis.extra.numpy import arrays

from petrel.aggregation import (
    SiteStatistics,
    analyze_finding,
    combine_shard,
    derive_noise_key,
    get_quorum,
    merge_analyses,
)
from petrel.aggregation.collusion import _invert_positive_definite
from petrel.protocol.codes import CODES_PER_LOGIT, NAN_CODE
from tests.aggregation.synthetic_votes import SECRET, create_inputs, encode_logits, generate_logits


def analyze(inputs, codes):
    return merge_analyses(inputs, [analyze_finding(inputs, 0, codes)])


def get_categories(inputs, logits):
    return [name for [name] in analyze(inputs, encode_logits(logits)).get_categories()]


def test_screening_names_each_broken_pipeline_and_keeps_the_honest_sites():
    _, logits = generate_logits(200, 2000)
    logits[1] = np.nan
    logits[2] = -3
    logits[3] = -logits[3]
    logits[4] = np.roll(logits[4], 1)
    logits[5, :1500] = np.nan
    inputs = create_inputs(200)
    inputs.may_vote[0] = False

    categories = get_categories(inputs, logits)

    assert categories[:5] == ["not_permitted", "abstained", "constant", *["uncorrelated"] * 2]
    assert set(categories[5:]) == {"eligible"}


@pytest.mark.parametrize("honest_count", [510, 300])
def test_filter_removes_colluders_inside_the_honest_spread(honest_count):
    _, logits = generate_logits(600, 2000)
    logits[:90] += 0.3 * np.random.default_rng(1).choice([-1, 1], 2000)
    uploaded_count = 90 + honest_count
    inputs = replace(create_inputs(uploaded_count), fault_budgets=[90])

    categories = get_categories(inputs, logits[:uploaded_count])

    assert categories[:90].count("correlated_group") >= 85
    assert categories[90:].count("correlated_group") <= 3


def test_filter_leaves_a_quorum_even_if_all_faulty_sites_then_abstain():
    _, logits = generate_logits(300, 2000)
    logits += np.random.default_rng(1).normal(0, 0.6, (7, 2000))[np.arange(300) % 7]
    inputs = create_inputs(300)

    eligible_count = get_categories(inputs, logits).count("eligible")

    assert get_quorum(45, inputs.settings) + 45 <= eligible_count < 300 - 45


def test_filter_leaves_a_quorum_on_the_images_where_many_sites_abstain():
    _, logits = generate_logits(300, 2000)
    logits += np.random.default_rng(1).normal(0, 0.6, (7, 2000))[np.arange(300) % 7]
    logits[::3, :200] = np.nan
    inputs = create_inputs(300)

    is_eligible = analyze(inputs, encode_logits(logits)).is_eligible[:, 0]

    assert (~np.isnan(logits[is_eligible, 0])).sum() >= get_quorum(45, inputs.settings) + 12


@pytest.mark.parametrize(("push", "expected_count"), [(1, 0), (4, 9)])
def test_filter_uses_up_the_reserve_only_for_a_unanimous_group(push, expected_count):
    _, logits = generate_logits(60, 2000)
    logits[:9] += push * np.random.default_rng(1).choice([-1, 1], 2000)

    categories = get_categories(replace(create_inputs(60), fault_budgets=[18]), logits)

    assert categories[:9].count("correlated_group") == expected_count
    assert "correlated_group" not in categories[9:]


def test_weak_sites_fill_a_short_roster_but_inverted_ones_do_not():
    _, logits = generate_logits(40, 2000)
    logits[:6] = 0.08 * logits[:6] + np.random.default_rng(1).normal(-2, 1, (6, 2000))
    logits[6] = -logits[6]

    assert get_categories(create_inputs(40), logits)[:8] == [
        *["weak"] * 6,
        "uncorrelated",
        "eligible",
    ]


def test_weak_sites_fill_a_roster_that_is_short_only_on_some_images():
    _, logits = generate_logits(100, 2000)
    logits[:10] = -9
    logits[60:, :200] = np.nan

    assert get_categories(create_inputs(100), logits).count("weak") == 0
    assert get_categories(create_inputs(100, min_contributors=55), logits)[:10] == ["weak"] * 10


def test_uninformed_sites_and_colluders_cannot_form_a_quorum_without_a_roster():
    _, logits = generate_logits(600, 2000)
    logits[:90] += np.random.default_rng(1).choice([-1, 1], 2000)
    logits[210:400] = -9
    logits[400:] = np.nan
    inputs = create_inputs(600)

    statistics = analyze(inputs, encode_logits(logits))

    assert statistics.is_eligible.sum() < get_quorum(90, inputs.settings)


def test_calibration_gives_the_sites_one_level_and_scale():
    _, logits = generate_logits(100, 2000)
    codes = encode_logits(logits)

    tables = analyze(create_inputs(100), codes).tables[:, 0]

    calibrated = np.take_along_axis(tables, codes, axis=1) / CODES_PER_LOGIT
    assert calibrated.mean(axis=1).std() < logits.mean(axis=1).std() / 5
    assert calibrated.std(axis=1).std() < logits.std(axis=1).std() / 5


def test_disabled_steps_keep_every_vote_unchanged():
    _, logits = generate_logits(100, 500)
    logits[0], logits[1], logits[2] = 0, -logits[1], np.nan
    steps = ("screening", "collusion_filter", "calibration")
    inputs = create_inputs(100, **{f"enable_{step}": False for step in steps})

    statistics = analyze(inputs, encode_logits(logits))

    assert statistics.is_eligible.all()
    assert (statistics.tables == np.arange(256)).all()


@pytest.mark.filterwarnings("error")
@settings(max_examples=150, deadline=None, derandomize=True)
@given(
    arrays(
        np.uint8,
        st.tuples(st.integers(1, 70), st.integers(1, 24)),
        elements=st.sampled_from([0, 1, 90, 254, 255]),
    ),
    st.booleans(),
    st.booleans(),
)
def test_any_sample_gives_monotonic_tables_that_keep_abstentions(codes, is_screened, may_vote):
    inputs = create_inputs(len(codes), enable_screening=is_screened, min_contributors=2)
    inputs.may_vote[0] = may_vote

    tables = analyze(inputs, codes).tables[:, 0].astype(int)

    assert (np.diff(tables) >= 0).all()
    assert ((tables == NAN_CODE) == (np.arange(256) == NAN_CODE)).all()


def test_result_does_not_depend_on_the_order_of_summation():
    _, logits = generate_logits(200, 2000)
    logits[:30] += np.random.default_rng(1).choice([-0.5, 0.5], 2000)
    codes, inputs = encode_logits(logits), create_inputs(200)

    assert analyze_finding(inputs, 0, codes) == analyze_finding(inputs, 0, codes[:, ::-1])


@pytest.mark.parametrize("size", [1, 81, 333])
def test_block_inverse_equals_the_direct_inverse(size):
    matrix = np.atleast_2d(np.corrcoef(generate_logits(size, 500)[1])) + size / 75 * np.eye(size)

    np.testing.assert_allclose(_invert_positive_definite(matrix), np.linalg.inv(matrix), atol=1e-12)


def test_statistics_of_version_1_give_the_states_that_release_0_1_0_computed():
    stored = (
        b"\x85\xaeformat_version\x01\xa5shape\x92\x04\x01\xaacategories\xc4\x04\x00\x00\x00\x00"
        b"\xa5gains\xc4\x10\xf8\r\x00\x00\xb1\x0e\x00\x00\x1a\x12\x00\x00\x95\x15\x00\x00"
        b"\xa7offsets\xc4\x10\x13^\x00\x00\x0eq\x00\x00\xae$\xff\xffO\xbd\xfd\xff"
    )
    rows = [
        [0, 39, 78, 117, 157, 196],
        [5, 30, 70, 109, 148, 187],
        [47, 36, 61, 100, 140, 179],
        [38, 77, 67, 92, 131, 170],
    ]
    votes, statistics = np.array(rows, np.uint8)[:, None], SiteStatistics.from_bytes(stored)
    inputs = create_inputs(4, min_contributors=2, quorum_margin=2, noise_sigma_logits=1.0)
    noise_key = derive_noise_key(SECRET, inputs, statistics, ["a", "b", "c", "d"], None)

    first = combine_shard(inputs, statistics, noise_key, 0, votes, np.zeros((6, 1), np.uint16))
    second = combine_shard(inputs, statistics, noise_key, 0, votes, first)

    assert first.ravel().tolist() == [2441, 10249, 15881, 24457, 36617, 47113]
    assert second.ravel().tolist() == [2442, 10250, 15882, 24458, 36618, 47114]


def test_statistics_of_another_format_version_are_refused():
    data = analyze_finding(create_inputs(3), 0, np.zeros((3, 4), np.uint8))

    with pytest.raises(ValueError, match="format_version 9"):
        SiteStatistics.from_bytes(data.replace(b"format_version\x01", b"format_version\x09"))
