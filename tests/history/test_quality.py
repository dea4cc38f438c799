"""Distances, baselines and alerts, on teachers without a cluster."""

from types import SimpleNamespace

import numpy as np
import pytest
from scipy.special import expit

from petrel.aggregation import Aggregator
from petrel.aggregation.network_size import choose_network_settings
from petrel.protocol.codes import NAN_CODE, encode_by_finding
from petrel.protocol.ranking import compute_ranking_scores
from petrel.protocol.reference_labels import ReferenceLabels
from petrel.server.history.quality import (
    MAX_SCORE_FALL,
    Reference,
    assess_version,
    compute_distance,
    create_baseline,
)
from petrel.simulation.populations import Population

LOGITS = np.random.default_rng(0).normal(-3, 2, (10_000, 2))
OTHER_LOGITS = np.random.default_rng(1).normal(-3, 2, LOGITS.shape)


def encode_logits(logits):
    return encode_by_finding(expit(logits)).T


def assess_versions(teachers, labels=None, upgrade_version=0, retracted_version=None):
    baseline = None
    for version, codes in enumerate(teachers, 1):
        manifest = SimpleNamespace(
            version=version,
            parent_version=version - 1,
            proxy_set="",
            algorithm_version=3 if version < upgrade_version else 5,
            image_count=len(codes),
            findings=list(range(codes.shape[1])),
            coverage=[1] * codes.shape[1],
            provisional_coverage=[],
            find_retraction=lambda n, latest=version: latest > n == retracted_version or None,
        )
        baseline = baseline or create_baseline(manifest, b"seed")
        reference = labels and Reference("id", labels, codes[labels.image_indices])
        sample = codes[baseline.get_image_indices()]
        assessment = assess_version(baseline, manifest, sample, reference)
        baseline = assessment.baseline
        yield assessment


def list_alerts(teachers, labels=None, **events):
    """Return the version, the kind and the finding of each alert that the codes raise."""
    alerts = (
        alert for each in assess_versions(teachers, labels, **events) for alert in each.alerts
    )
    return [(alert.version, alert.kind, alert.finding) for alert in alerts]


def test_change_of_a_score_counts_only_cells_that_both_versions_published():
    truth = np.random.default_rng(2).random(LOGITS.shape) < expit(LOGITS)
    codes, worse = encode_logits(LOGITS), encode_logits(LOGITS + OTHER_LOGITS)
    without_errors = np.where((LOGITS > -2) != truth, NAN_CODE, codes)
    teachers = [codes, without_errors, np.full_like(codes, NAN_CODE), codes, worse]
    is_labelled = np.arange(len(truth))[:, None] < 3000
    labels = ReferenceLabels.from_array(np.where(is_labelled, truth, np.nan))

    first, easy, withheld, whole, last = (a.findings[0] for a in assess_versions(teachers, labels))

    assert easy.auroc > first.auroc + 0.05 and withheld.auroc_change is None
    for summary in (easy, whole):
        assert summary.auroc_change == summary.average_precision_change == 0
    assert last.auroc_change == pytest.approx(last.auroc - whole.auroc) and last.auroc_change < 0


@pytest.mark.parametrize("correlation", [1, 0.9, 0.5, 0])
def test_distance_is_one_minus_the_correlation_at_any_level_and_scale(correlation):
    mixed = correlation * LOGITS + np.sqrt(1 - correlation**2) * OTHER_LOGITS
    distance = compute_distance(encode_logits(LOGITS)[:, 0], encode_logits(0.8 * mixed)[:, 0])
    assert distance.pattern == pytest.approx(1 - correlation, abs=0.01, rel=0.1)


def test_constant_and_withheld_findings_raise_no_alert():
    codes = np.full(LOGITS.shape, [80, NAN_CODE], np.uint8)
    rounding = np.random.default_rng(0).integers(0, 2, (6, len(codes), 1), np.uint8)
    assert list_alerts(codes + rounding * np.array([1, 0], np.uint8)) == []


@pytest.mark.parametrize(
    "poison",
    [
        lambda share: (1 - share) * LOGITS + share * OTHER_LOGITS,
        lambda share: LOGITS + 6 * share * (np.arange(len(LOGITS)) % 30 == 0)[:, None],
        lambda share: LOGITS + 5 * share,
    ],
    ids=["blend", "few_images", "level"],
)
def test_poisoning_over_500_versions_is_a_drift_and_no_sudden_change(poison):
    teachers = (encode_logits(poison(share)[:3000]) for share in np.linspace(0, 1, 500))
    assert {kind for _, kind, _ in list_alerts(teachers)} == {"drift"}


def test_versions_that_withhold_a_finding_do_not_hide_its_change():
    good, withheld = encode_logits(LOGITS), np.full(LOGITS.shape, NAN_CODE, np.uint8)
    alerts = list_alerts([good] * 4 + [withheld] * 2 + [good[:, ::-1]])
    assert set(alerts) == {(7, kind, f) for kind in ("sudden_change", "drift") for f in (0, 1)}


def test_withholding_the_easiest_labels_is_no_falling_score():
    truth = np.full(LOGITS.shape, np.nan)
    truth[:2000] = np.random.default_rng(2).random((2000, 2)) < expit(LOGITS[:2000])
    labels, good = ReferenceLabels.from_array(truth), encode_logits(LOGITS)
    partial = np.where(np.abs(LOGITS + 1) < 0.5, good, NAN_CODE)
    assert list_alerts([good] * 3 + [partial, good], labels) == []
    worse = encode_logits(LOGITS + OTHER_LOGITS)
    assert (5, "falling_score", 0) in list_alerts([good] * 3 + [partial, worse], labels)


def create_reference_labels():
    truth = np.full(LOGITS.shape, np.nan)
    truth[:2000] = LOGITS[:2000] > -2
    return ReferenceLabels.from_array(truth)


def encode_rotated_logits(angle):
    return encode_logits(np.cos(angle) * (LOGITS + 3) + np.sin(angle) * (OTHER_LOGITS + 3) - 3)


def test_first_version_of_a_new_rule_is_compared_with_the_earlier_ones():
    teachers = map(encode_rotated_logits, [0] * 5 + [0.8] * 4)
    alerts = list_alerts(teachers, create_reference_labels(), upgrade_version=6)
    kinds = [(version, kind) for version, kind, finding in alerts if finding == 0]
    assert kinds == [
        (6, "sudden_change"),
        *((version, "falling_score") for version in range(6, 10)),
    ]


def test_baseline_follows_the_first_versions_of_a_new_rule():
    assessments = assess_versions([encode_logits(LOGITS)] * 10, upgrade_version=6)
    baselines = [assessment.baseline for assessment in assessments]
    assert [baseline.version for baseline in baselines] == [1, 2, 3, 3, 3, 6, 7, 8, 8, 8]
    assert baselines[-1].get_first_score_version() == 3


@pytest.mark.parametrize(
    ("angles", "has_fall"),
    [([0, 0, 0, 0.35, 0.35, 0.35, 0.5], True), ([0.6] * 4 + [0, 0.6], False)],
)
def test_retraction_discards_only_a_best_score_that_it_covers(angles, has_fall):
    teachers = map(encode_rotated_logits, angles)
    alerts = list_alerts(teachers, create_reference_labels(), retracted_version=5)
    versions = {version for version, kind, _ in alerts if kind == "falling_score"}
    assert versions == ({7} if has_fall else set())


def test_accepted_version_has_the_best_score_so_far():
    *_, last = assess_versions(map(encode_rotated_logits, [0] * 3 + [1]), create_reference_labels())
    accepted_codes = last.baseline.accept_previous().best_reference_codes
    assert accepted_codes == encode_rotated_logits(1)[:2000].tobytes()


def combine_rounds(site_count, settings, round_count, create_logits):
    aggregator = Aggregator(site_count, 3000, 2, settings=settings, secret=bytes(32))
    errors = np.random.default_rng(3).normal(0, 1, (site_count, 3000, 2))
    for number in range(1, round_count + 1):
        uploads = {i: expit(create_logits(number, i) + errors[i]) for i in range(site_count)}
        yield encode_by_finding(aggregator.combine_round(uploads)).T


def test_default_noise_on_few_sites_and_weak_findings_raises_no_alert():
    teachers = combine_rounds(34, {"enable_audit": False}, 30, lambda *_: LOGITS[:3000] / 4 - 2)
    assert list_alerts(teachers) == []


def test_swap_by_three_fifths_of_the_sites_is_a_sudden_change_in_its_first_version():
    def create_logits(number, site_index):
        return LOGITS[:3000, :: -1 if number == 5 and site_index < 24 else 1]

    settings = choose_network_settings(40) | {"enable_audit": False}
    alerts = list_alerts(combine_rounds(40, settings, 5, create_logits))
    assert {(5, "sudden_change", 0), (5, "sudden_change", 1)} <= set(alerts)
    assert {version for version, _, _ in alerts} == {5}


def test_healthy_sites_that_distill_raise_no_alert():
    population = Population("tabular", 12, 2000, 3, seed=7, bad_fraction=0, min_known_fraction=1)
    sites = [population.train_site(index) for index in range(12)]
    settings = choose_network_settings(12) | {"enable_audit": False}
    aggregator = Aggregator(12, 2000, 3, settings=settings, secret=bytes(32))
    truth = population.proxy_set[1]
    labels = ReferenceLabels.from_array(
        1.0 * (np.random.default_rng(0).random(truth.shape) < truth)
    )

    def run_round():
        teacher = aggregator.combine_round(dict(enumerate(site.predict() for site in sites)))
        for site in sites:
            site.distill(teacher)
        return encode_by_finding(teacher).T

    teachers = [run_round() for _ in range(12)]
    assert (teachers[-1][:, :2] != NAN_CODE).mean() > 0.9
    assert list_alerts(teachers, labels) == []


@pytest.mark.parametrize("interval", [200, 1000])
def test_inversion_on_few_images_raises_an_alert(interval):
    inverted = np.where((np.arange(len(LOGITS)) % interval == 0)[:, None], -LOGITS, LOGITS)
    assert list_alerts([encode_logits(LOGITS)] * 4 + [encode_logits(inverted)])


@pytest.mark.parametrize("changed_count", [1000, 200])
def test_gradual_fall_of_the_positives_is_a_drift(changed_count):
    logits = np.where(np.arange(len(LOGITS))[:, None] < 1000, 3, -5) + (LOGITS + 3) / 5
    is_changed = np.arange(len(LOGITS))[:, None] < changed_count
    falls = [0, 0, 0, *np.linspace(0, 3.6, 8)]
    alerts = list_alerts(encode_logits(logits - fall * is_changed) for fall in falls)
    assert {kind for _, kind, _ in alerts} == {"drift"}


def test_first_version_that_contradicts_the_reference_labels_raises_an_alert():
    truth = np.full(LOGITS.shape, np.nan)
    truth[:2000] = np.random.default_rng(2).random((2000, 2)) < expit(LOGITS[:2000])
    labels = ReferenceLabels.from_array(truth)
    alerts = list_alerts([encode_logits(-6 - LOGITS)] * 4, labels)
    assert alerts == [(1, "falling_score", 0), (1, "falling_score", 1)]
    assert list_alerts([encode_logits(OTHER_LOGITS)] * 4, labels) == []


def test_large_loss_on_a_finding_with_few_positives_is_a_falling_score():
    labels = np.full(LOGITS.shape, np.nan)
    labels[:12], labels[-1988:] = 1, 0
    good = encode_logits(LOGITS + 5 * (labels == 1))
    alerts = list_alerts([good] * 4 + [encode_logits(LOGITS)], ReferenceLabels.from_array(labels))
    assert {(5, "falling_score", 0), (5, "falling_score", 1)} <= set(alerts)


def test_small_loss_on_findings_with_few_positives_is_no_falling_score():
    generator, shape = np.random.default_rng(0), (8000, 100)
    truth = 1.0 * (np.arange(shape[0]) < 4000)
    logits = truth[:, None] + generator.normal(-4, 1, shape)
    teachers = [encode_logits(logits)] * 4
    teachers.append(encode_logits(logits + generator.normal(0, 0.6, shape)))
    labels = np.full(shape, np.nan)
    labels[:12], labels[-1988:] = 1, 0

    def compute_true_fall(index):
        before, after = (
            compute_ranking_scores(codes[:, index].astype(np.int16), truth)[0]
            for codes in teachers[-2:]
        )
        return before - after

    alerts = list_alerts(teachers, ReferenceLabels.from_array(labels))
    falls = [compute_true_fall(index) for _, kind, index in alerts if kind == "falling_score"]
    assert [fall for fall in falls if fall < MAX_SCORE_FALL] == []


def create_flattened_teacher(decay):
    """At a `decay` of 1, 20% of the labels are above 0.5, and at 0 about 1%."""
    return encode_logits(-2.15 + 0.9 * decay + (LOGITS[:2000] + 3) / 2 * (0.95 + 0.55 * decay))


def test_gradual_loss_of_the_labels_above_one_half_is_a_drift():
    assessments = assess_versions(map(create_flattened_teacher, np.exp(-np.arange(48) / 12)))
    alerts = [alert for assessment in assessments for alert in assessment.alerts]
    assert {alert.kind for alert in alerts} == {"drift"}
    assert alerts[0].version <= 15 and "share of labels above 0.5 went from 1" in alerts[0].detail


@pytest.mark.parametrize("scales", [(1.2, 0.6), (0.5, 1.35)])
def test_lasting_change_of_a_rare_findings_spread_is_a_drift(scales):
    series = np.interp(range(30), [3, 25], scales)
    teachers = [encode_logits((LOGITS + 3) / 2 * scale - 7) for scale in series]
    *_, last = assess_versions(teachers)
    assert ["spread of the labels" in alert.detail for alert in last.alerts] == [True, True]


def test_excess_of_two_versions_is_no_drift_and_a_third_is():
    decays = [1, 1, 1, 0.75, 0.55, 0.55, 0.75, 0.55, 0.55, 0.55]
    assert {version for version, _, _ in list_alerts(map(create_flattened_teacher, decays))} == {10}


def test_first_cycle_of_partial_rounds_lowers_no_limit():
    """Four versions add a part each. The fifth moves the first part, as distillation does."""
    part_indices = np.arange(len(LOGITS))[:, None] % 4
    teachers = [np.where(part_indices <= i, encode_logits(LOGITS), NAN_CODE) for i in range(4)]
    teachers.append(encode_logits(LOGITS + 0.45 * (part_indices == 0) * (OTHER_LOGITS + 3)))
    *_, last = assess_versions(teachers)
    assert all(0.045 < finding.change < 0.095 for finding in last.findings)
    assert list_alerts(teachers) == []
