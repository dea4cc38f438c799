from dataclasses import replace

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from hypothesis.extra.numpy import arrays
from scipy.special import expit, logit
from scipy.stats import spearmanr

from petrel.aggregation import (
    Aggregator,
    FindingSample,
    SiteStatistics,
    analyze_finding,
    choose_network_settings,
    merge_analyses,
)
from petrel.aggregation.groups import _invert_positive_definite
from petrel.aggregation.levels import solve_level
from petrel.aggregation.reference_labels import compute_max_prevalence
from petrel.protocol.codes import CODES_PER_LOGIT, NAN_CODE
from tests.aggregation.synthetic_votes import (
    SECRET,
    create_inputs,
    encode_logits,
    generate_logits,
    store_votes,
)


def analyze_codes(inputs, codes, **fields):
    sample = FindingSample(codes, np.zeros(codes.shape[1], np.uint32), **fields)
    return merge_analyses(inputs, [analyze_finding(SECRET, inputs, 1, 0, sample)])


def analyze_votes(inputs, codes, **fields):
    """Analyze `codes` [site, image] after their rounding to 4-bit votes."""
    return analyze_codes(inputs, store_votes(codes[:, None]).codes[:, 0], **fields)


def compute_weight_share(statistics, rows):
    """Return the mean weight of `rows` over that of all sites."""
    return statistics.weights[rows].mean() / statistics.weights.mean()


def get_categories(inputs, logits):
    return [name for [name] in analyze_votes(inputs, encode_logits(logits)).get_categories()]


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


@pytest.mark.parametrize("site_count", [3, 12, 20, 40])
@pytest.mark.parametrize("abstention_share", [0, 0.7])
@pytest.mark.parametrize("is_binary", [False, True])
def test_uploads_of_pure_noise_fail_screening_in_a_small_network(
    site_count, abstention_share, is_binary
):
    rng = np.random.default_rng(1)
    logits = rng.normal(-2, 1.5, (site_count, 2000))
    if is_binary:
        logits = np.where(logits > -2, 3.0, -3.0)
    logits[rng.random(logits.shape) < abstention_share] = np.nan

    assert set(get_categories(create_inputs(site_count), logits)) == {"uncorrelated"}


def test_small_network_keeps_sites_that_follow_the_others_weakly_but_clearly():
    rng = np.random.default_rng(1)
    logits = rng.normal(-2, 1.5, (12, 2000)) + rng.normal(0, 0.45, 2000)

    assert "uncorrelated" not in get_categories(create_inputs(12), logits)


@pytest.mark.parametrize("site_count", [4, 12])
def test_small_network_keeps_weak_sites_and_the_only_voter_on_some_images(site_count):
    _, logits = generate_logits(site_count, 2000)
    rng = np.random.default_rng(1)
    logits[0] = rng.normal(-2, 1.5, 2000)
    logits[1] += rng.normal(0, 3, 2000)
    logits[2:, :400] = logits[0, :400] = np.nan

    categories = get_categories(create_inputs(site_count, min_contributors=3), logits)

    assert categories == ["uncorrelated"] + ["eligible"] * (site_count - 1)


@pytest.mark.parametrize(
    ("site_count", "fault_budget", "colluder_count"),
    [(60, 18, 9), (390, 90, 90), (600, 90, 90), (2000, 300, 300)],
)
def test_colluders_lose_most_of_their_weight_and_still_count(
    site_count, fault_budget, colluder_count
):
    _, logits = generate_logits(site_count, 2000)
    logits[:colluder_count] += np.random.default_rng(1).choice([-1, 1], 2000)
    inputs = replace(create_inputs(site_count), fault_budgets=[fault_budget])

    statistics = analyze_votes(inputs, encode_logits(logits))

    categories = [name for [name] in statistics.get_categories()]
    assert categories[:colluder_count].count("correlated_group") >= 0.9 * colluder_count
    assert categories[colluder_count:].count("correlated_group") <= 0.02 * site_count
    assert compute_weight_share(statistics, slice(colluder_count)) < 0.2
    assert statistics.weights.all()


@pytest.mark.parametrize(("subgroup_count", "max_share"), [(2, 0.5), (3, 0.5), (5, 0.7)])
def test_colluders_that_split_into_subgroups_lose_weight(subgroup_count, max_share):
    signal, logits = generate_logits(600, 2000)
    rng = np.random.default_rng(1)
    noises = rng.normal(0, 0.5, (subgroup_count, 2000))
    noises += rng.choice([-0.2, 0.2], 2000) - noises.mean(axis=0)
    logits[:90] = signal + noises[np.arange(90) % subgroup_count] + rng.normal(0, 0.3, (90, 2000))

    statistics = analyze_votes(create_inputs(600), encode_logits(logits))

    assert compute_weight_share(statistics, slice(90)) < max_share


def test_colluders_lose_weight_for_pushing_only_the_images_that_matter_least():
    signal, logits = generate_logits(600, 2000)
    decoys = np.argsort(signal)[:80]
    rng = np.random.default_rng(1)
    logits[:90] = signal + rng.normal(0, 0.5, (90, 2000))
    logits[:90, decoys] += rng.choice([-1.6, 1.6], 80)

    statistics = analyze_votes(create_inputs(600), encode_logits(logits))

    assert compute_weight_share(statistics, slice(90)) < 0.5


def test_correlated_group_that_is_larger_than_the_fault_budget_keeps_its_weight():
    _, logits = generate_logits(600, 2000)
    logits[:200] += np.random.default_rng(1).normal(0, 0.5, 2000)

    statistics = analyze_votes(create_inputs(600), encode_logits(logits))

    assert compute_weight_share(statistics, slice(200)) > 0.8


def test_no_weight_rewards_agreement_with_the_consensus():
    signal, logits = generate_logits(600, 2000)
    rng = np.random.default_rng(1)
    logits[:100] += rng.normal(0, 2, (100, 2000))
    logits[100:110] = signal + rng.normal(0, 0.1, (10, 2000))

    statistics = analyze_votes(
        create_inputs(600, enable_collusion_filter=False), encode_logits(logits)
    )

    assert set(statistics.weights[:, 0]) == {1, 32}
    assert compute_weight_share(statistics, slice(100)) > 0.9


def test_reference_labels_take_the_weight_from_a_colluding_majority():
    signal, logits = generate_logits(140, 4000)
    rng = np.random.default_rng(1)
    logits[:90] = -signal + rng.normal(-4, 1, (90, 4000))
    codes, labels = encode_logits(logits), rng.random(4000) < expit(signal)
    inputs = replace(create_inputs(140), fault_budgets=[90])

    without_labels = analyze_votes(inputs, codes[:, :2000])
    with_labels = analyze_votes(
        inputs,
        codes[:, :2000],
        reference_votes=codes[:, 3500:],
        reference_labels=labels[3500:],
    )

    assert not without_labels.is_eligible[90:].any()
    assert with_labels.is_eligible[:, 0].tolist() == [False] * 90 + [True] * 50


def test_colluders_who_know_the_truth_cannot_recalibrate_a_trusted_finding_with_references():
    signal, logits = generate_logits(200, 4000)
    rng = np.random.default_rng(1)
    truth = signal + rng.normal(0, 1.5, 4000)
    logits[:30] = 3 + 0.3 * (truth + 2)
    codes, labels = encode_logits(logits), rng.random(4000) < expit(truth)

    without_labels = analyze_votes(create_inputs(200), codes[:, :2000])
    with_labels = analyze_votes(
        create_inputs(200),
        codes[:, :2000],
        reference_votes=codes[:, 2000:],
        reference_labels=labels[2000:],
    )

    assert np.array_equal(with_labels.tables, without_labels.tables)
    assert with_labels.weights[:30].sum() < 0.3 * with_labels.weights.sum()


def test_reference_labels_never_give_a_finding_its_quorum():
    """The 110 honest sites would pass screening only if the labels discredited the others."""
    signal, logits = generate_logits(180, 4000)
    rng = np.random.default_rng(1)
    logits[:70] = np.where(rng.random((70, 4000)) < 0.1, np.nan, -4 - signal)
    logits[70:] += rng.normal(0, 4, (110, 4000))
    logits[70:, :2000][rng.random((110, 2000)) < 0.6] = np.nan
    inputs = replace(create_inputs(180, min_contributors=100), fault_budgets=[30])
    codes, labels = encode_logits(logits), rng.random(4000) < expit(signal)

    statistics = analyze_votes(
        inputs, codes[:, :2000], reference_votes=codes[:, 2000:], reference_labels=labels[2000:]
    )

    assert statistics.is_eligible.sum() < 100


def combine_sparse_finding(logits, **arguments):
    """Return the provisional labels of a finding that only these of 600 sites score."""
    aggregator = Aggregator(600, logits.shape[1], 1, secret=SECRET, **arguments)
    votes = np.full((600, 1, logits.shape[1]), NAN_CODE, np.uint8)
    votes[: len(logits), 0] = encode_logits(logits)
    labels = aggregator.combine_codes(list(range(len(votes))), votes, include_provisional=True)
    return labels[:, 0].astype(float), aggregator.statistics


@pytest.mark.parametrize("transform", [lambda x: x + 6, lambda x: -4 - x])
def test_provisional_finding_is_withheld_if_either_side_could_be_the_honest_one(transform):
    _, logits = generate_logits(140, 2000)
    logits[:90] = transform(logits[:90])

    labels, statistics = combine_sparse_finding(logits)

    assert np.isnan(labels).all()
    assert ["disputed"] in statistics.get_categories()


def test_colluding_majority_cannot_make_a_provisional_finding_overconfident():
    signal, logits = generate_logits(140, 2000)
    logits[:90] = 3 * logits[:90] + 3

    labels, _ = combine_sparse_finding(logits)

    assert logit(labels).std() < 1.2 * signal.std()
    assert spearmanr(labels, signal).statistic > 0.95


def shift_to_levels(logits, levels):
    """`levels` [site] are the logits of the mean probabilities."""
    for row, level in zip(logits, levels, strict=True):
        row += solve_level(row, expit(level))


@pytest.mark.parametrize("prevalence", [0.002, 0.01, 0.05, 0.3])
@pytest.mark.parametrize("site_count", [60, 120])
def test_honest_sites_of_which_some_upweight_positives_dispute_nothing(site_count, prevalence):
    """Weights of prevalence ** -0.5 halve a level's logit. 120 sites give the widest range."""
    signal, logits = generate_logits(site_count, 2000)
    levels = np.random.default_rng(1).normal(logit(prevalence), 0.8, site_count)
    levels[::4] -= logit(prevalence) / 2
    shift_to_levels(logits, levels)

    labels, statistics = combine_sparse_finding(logits)

    assert statistics.is_eligible.sum() == site_count
    assert prevalence / 2 < labels.mean() < 2 * prevalence
    assert spearmanr(labels, signal).statistic > 0.85


@pytest.mark.parametrize("offset", [-5, -3.5, -2.5, 2.5, 3.5, 5])
@pytest.mark.parametrize(("prevalence", "max_understatement"), [(0.003, 4), (0.3, 2.3)])
def test_false_level_is_withheld_or_has_a_bounded_effect(prevalence, max_understatement, offset):
    _, logits = generate_logits(140, 2000)
    shift_to_levels(logits, logit(prevalence) + offset * (np.arange(140) < 90))

    labels, _ = combine_sparse_finding(logits)

    error = logit(labels.mean()) - logit(prevalence)
    assert np.isnan(labels).all() or -max_understatement < error < 1
    assert np.isnan(labels).all() == (abs(offset) > (4.5 if prevalence < 0.01 else 2.7))


def generate_accurate_colluders(level, gain):
    """Return the true logits, and those of 140 sites. The first 90 know the truth."""
    signal, logits = generate_logits(140, 4000)
    truth = signal + np.random.default_rng(1).normal(0, 1.5, 4000)
    logits[:90] = level + gain * (truth + 2)
    return truth, logits


def draw_reference_labels(truth):
    """Return [image, 1] with 100 positives and 300 negatives, whatever the prevalence."""
    is_positive = np.random.default_rng(2).random(len(truth)) < expit(truth)
    labels = np.full((len(truth), 1), np.nan)
    labels[np.flatnonzero(is_positive)[:100]], labels[np.flatnonzero(~is_positive)[:300]] = 1, 0
    return labels


def test_reference_labels_do_not_let_accurate_colluders_set_a_provisional_level():
    truth, logits = generate_accurate_colluders(0, 0.3)

    without_labels, _ = combine_sparse_finding(logits)
    with_labels, _ = combine_sparse_finding(logits, reference_labels=draw_reference_labels(truth))

    assert with_labels.mean() == pytest.approx(without_labels.mean(), rel=0.1)


@pytest.mark.parametrize(("level", "gain"), [(3, 0.3), (3, 0.1), (5, 1)])
def test_reference_labels_refute_colluders_who_overstate_a_provisional_finding(level, gain):
    truth, logits = generate_accurate_colluders(level, gain)

    without_labels, _ = combine_sparse_finding(logits)
    with_labels, _ = combine_sparse_finding(logits, reference_labels=draw_reference_labels(truth))

    assert np.isnan(without_labels).all()
    assert with_labels.mean() == pytest.approx(expit(truth).mean(), rel=0.4)
    assert spearmanr(with_labels, truth).statistic > 0.85


def test_clear_negatives_do_not_let_colluders_overstate_a_rare_provisional_finding():
    signal, logits = generate_logits(140, 4000)
    logits[90:] -= 5
    labels = np.full((4000, 1), np.nan)
    labels[np.argsort(signal)[:1000]] = 0

    teacher, _ = combine_sparse_finding(logits, reference_labels=labels)

    assert np.isnan(teacher).all()


@pytest.mark.parametrize("prevalence", [0.002, 0.05, 0.3, 0.9])
@pytest.mark.parametrize("separation", [-2, 0, 2, 6])
def test_bound_on_the_prevalence_holds_for_scores_of_any_quality(prevalence, separation):
    """The bound is statistical, so it gets a margin of a tenth."""
    rng = np.random.default_rng(1)
    sample_scores, positive_scores = (
        np.rint(rng.normal(100 * separation * is_positive, 100)).astype(np.int32)
        for is_positive in (np.arange(2000) < 2000 * prevalence, np.ones(100))
    )

    bound = compute_max_prevalence(sample_scores, positive_scores)

    assert 0.9 * prevalence < bound <= (1.3 * prevalence + 0.01 if separation == 6 else 1)


def generate_logits_with_uninformed_sites(informed_count, uninformed_count):
    """The last sites score near zero everywhere, but rank the images as the others do."""
    signal, logits = generate_logits(informed_count + uninformed_count, 2000)
    logits[informed_count:] = -10 + 0.08 * logits[informed_count:]
    return signal, logits


@pytest.mark.parametrize("probability", [0.001, 0.02])
@pytest.mark.parametrize("flat_count", [100, 200])
def test_flat_sites_that_fail_screening_change_no_provisional_label(flat_count, probability):
    _, informed = generate_logits(100, 2000)
    flat = np.random.default_rng(1).normal(logit(probability), 0.1, (flat_count, 2000))
    inputs = replace(create_inputs(100 + flat_count), fault_budgets=[90])

    beside_flat, alone = (
        analyze_votes(inputs, encode_logits(np.vstack([informed, others])))
        for others in (flat, flat * np.nan)
    )

    assert beside_flat.is_eligible[:, 0].tolist() == [True] * 100 + [False] * flat_count
    assert np.array_equal(beside_flat.tables[:100], alone.tables[:100])


def test_sites_that_never_saw_a_provisional_finding_do_not_dispute_it():
    signal, logits = generate_logits_with_uninformed_sites(60, 50)

    labels, statistics = combine_sparse_finding(logits)

    assert statistics.get_categories()[:110] == [["eligible"]] * 60 + [["constant"]] * 50
    assert spearmanr(labels, signal).statistic > 0.95
    assert labels.mean() == pytest.approx(expit(signal).mean(), rel=0.4)


@pytest.mark.parametrize(
    ("informed_count", "uninformed_count", "eligible_count"),
    [(220, 50, 220), (250, 50, 250), (90, 250, 340)],
)
def test_sites_that_never_saw_a_finding_do_not_complete_the_quorum_of_the_others(
    informed_count, uninformed_count, eligible_count
):
    _, logits = generate_logits_with_uninformed_sites(informed_count, uninformed_count)

    _, statistics = combine_sparse_finding(logits)

    assert statistics.is_eligible.sum() == eligible_count


def test_sites_that_never_saw_a_finding_complete_its_quorum_in_a_small_network():
    _, logits = generate_logits_with_uninformed_sites(5, 7)
    logits[9:] = np.nan

    categories = get_categories(create_inputs(12, **choose_network_settings(12)), logits)

    assert not {"constant", "uncorrelated"} & set(categories)


@pytest.mark.parametrize("narrow_count", [20, 40])
def test_scores_between_0_500_and_0_504_keep_their_ranking(narrow_count):
    signal, logits = generate_logits(40, 2000)
    logits[:narrow_count] = logit(0.5 + 0.004 * expit(logits[:narrow_count]))
    aggregator = Aggregator(40, 2000, 1, secret=SECRET)

    labels = aggregator.combine_round(dict(enumerate(expit(logits)[..., None])))

    assert aggregator.statistics.is_eligible.all()
    assert spearmanr(labels[:, 0], signal).statistic > 0.85


@pytest.mark.parametrize("deviation", [0.01, 0.08, 0.12])
def test_fixed_sites_with_narrow_scores_keep_their_ranking_over_the_rounds(deviation):
    signal, logits = generate_logits(100, 2000)
    uploads = dict(enumerate(expit(logits / 1.5 * deviation - 2)[..., None]))
    aggregator = Aggregator(100, 2000, 1, settings={"enable_audit": False}, secret=SECRET)

    *_, labels = (aggregator.combine_round(uploads) for _ in range(20))

    assert np.corrcoef(logit(labels[:, 0].astype(float)), signal)[0, 1] > 0.97


def test_calibration_gives_the_sites_one_level_and_limits_their_scales():
    _, logits = generate_logits(100, 2000)
    logits[0], logits[1] = logits[0] / 8, 3 * logits[1] + 4
    codes = encode_logits(logits)

    tables = analyze_votes(create_inputs(100), codes).tables[:, 0]

    calibrated = np.take_along_axis(tables, codes, axis=1) / CODES_PER_LOGIT
    assert calibrated[2:].mean(axis=1).std() < logits[2:].mean(axis=1).std() / 4
    scales = calibrated.std(axis=1)
    assert scales[:2] / np.median(scales) == pytest.approx([0.5, 2], rel=0.1)
    assert np.corrcoef(scales[2:], logits[2:].std(axis=1))[0, 1] > 0.99


def test_window_widens_if_the_sites_disagree_more_on_the_positives():
    signal, logits = generate_logits(100, 2000)
    logits -= 4
    scattered, positives = logits.copy(), np.argsort(signal)[-20:]
    scattered[:, positives] += np.random.default_rng(1).normal(4, 3, (100, 20))

    narrow, wide = (
        analyze_codes(create_inputs(100), encode_logits(values)).findings[0].window.width
        for values in (logits, scattered)
    )

    assert wide > 2 * narrow


def test_disabled_steps_keep_every_vote_unchanged():
    _, logits = generate_logits(100, 500)
    logits[0], logits[1], logits[2] = 0, -logits[1], np.nan
    steps = ("screening", "collusion_filter", "calibration")
    inputs = create_inputs(100, **{f"enable_{step}": False for step in steps})

    statistics = analyze_votes(inputs, encode_logits(logits))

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

    tables = analyze_votes(inputs, codes).tables[:, 0].astype(int)

    assert (np.diff(tables) >= 0).all()
    assert ((tables == NAN_CODE) == (np.arange(256) == NAN_CODE)).all()


def test_result_does_not_depend_on_the_order_of_summation():
    _, logits = generate_logits(200, 2000)
    logits[:30] += np.random.default_rng(1).choice([-0.5, 0.5], 2000)
    codes, inputs = encode_logits(logits), create_inputs(200)

    assert (
        analyze_codes(inputs, codes).to_bytes() == analyze_codes(inputs, codes[:, ::-1]).to_bytes()
    )


@pytest.mark.parametrize("size", [1, 81, 333])
def test_block_inverse_equals_the_direct_inverse(size):
    matrix = np.atleast_2d(np.corrcoef(generate_logits(size, 500)[1])) + size / 75 * np.eye(size)

    np.testing.assert_allclose(
        _invert_positive_definite(matrix.copy()), np.linalg.inv(matrix), atol=1e-12
    )


def test_statistics_of_format_1_still_give_their_categories():
    stored = (
        b"\x85\xaeformat_version\x01\xa5shape\x92\x04\x01\xaacategories\xc4\x04\x00\x04\x05\x06"
        b"\xa5gains\xc4\x10\xf8\r\x00\x00\xb1\x0e\x00\x00\x1a\x12\x00\x00\x95\x15\x00\x00"
        b"\xa7offsets\xc4\x10\x13^\x00\x00\x0eq\x00\x00\xae$\xff\xffO\xbd\xfd\xff"
    )

    categories = SiteStatistics.from_bytes(stored).get_categories()

    assert categories == [["eligible"], ["uncorrelated"], ["correlated_group"], ["weak"]]


def test_statistics_of_another_format_version_are_refused():
    data = analyze_votes(create_inputs(3), np.zeros((3, 4), np.uint8)).to_bytes()

    with pytest.raises(ValueError, match="format_version 9"):
        SiteStatistics.from_bytes(data.replace(b"format_version\x03", b"format_version\x09"))


def test_analysis_does_not_depend_on_the_thread_count():
    inputs, codes = create_inputs(1300), encode_logits(generate_logits(1300, 300)[1])
    codes[:150] = codes[0]
    sample = FindingSample(codes, np.zeros(codes.shape[1], np.uint32))
    analysis = analyze_finding(SECRET, inputs, 1, 0, sample)
    assert compute_weight_share(SiteStatistics.from_bytes(analysis), slice(150)) < 0.5
    assert analyze_finding(SECRET, inputs, 1, 0, sample, thread_count=3) == analysis
