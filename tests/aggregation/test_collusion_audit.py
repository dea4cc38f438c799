import numpy as np
import pytest

from petrel import aggregation
from petrel.aggregation import Aggregator, audit_summary
from tests.aggregation.synthetic_votes import (
    SECRET,
    create_statistics,
    encode_logits,
    generate_logits,
)

SITE_COUNT, IMAGE_COUNT, BAD_COUNT = 200, 8000, 30
SETTINGS = {"shard_cell_count": 500, "exclusion_round_count": 2}


def attack_images(image_indices):
    _, logits = generate_logits(SITE_COUNT, IMAGE_COUNT)
    logits[:BAD_COUNT, image_indices] += 1.5
    return encode_logits(logits)[:, None]


def create_aggregator():
    return Aggregator(SITE_COUNT, IMAGE_COUNT, 1, settings=SETTINGS, secret=SECRET)


@pytest.mark.parametrize(
    ("image_indices", "expected_count"),
    [
        (slice(0), 0),
        (slice(0, None, 200), BAD_COUNT),
        (slice(500, 540), BAD_COUNT),
        (slice(0, None, 1000), BAD_COUNT),
    ],
    ids=["no attack", "scattered images", "one shard", "8 images"],
)
def test_audit_excludes_exactly_the_sites_that_attack_few_images(image_indices, expected_count):
    aggregator = create_aggregator()

    aggregator.combine_codes(list(range(SITE_COUNT)), attack_images(image_indices))

    assert aggregator.statistics.is_eligible.all()
    assert set(aggregator.excluded_until) == {(index, 0) for index in range(expected_count)}


def test_audit_excludes_colluders_that_mask_a_small_shift_with_noise():
    signal, logits = generate_logits(SITE_COUNT, IMAGE_COUNT)
    logits[:BAD_COUNT] = np.random.default_rng(1).normal(signal, 0.8, (BAD_COUNT, IMAGE_COUNT))
    logits[:BAD_COUNT, ::200] += 0.8
    aggregator = create_aggregator()

    aggregator.combine_codes(list(range(SITE_COUNT)), encode_logits(logits)[:, None])

    assert set(aggregator.excluded_until) <= {(index, 0) for index in range(BAD_COUNT)}
    assert len(aggregator.excluded_until) >= 0.9 * BAD_COUNT


def test_audit_excludes_colluders_whose_deviations_share_their_size_on_every_image():
    signal, logits = generate_logits(SITE_COUNT, IMAGE_COUNT)
    rng = np.random.default_rng(1)
    sizes = rng.permuted(np.resize([1.5, -0.3], (IMAGE_COUNT, BAD_COUNT)), axis=1).T
    logits[:BAD_COUNT] = signal + sizes * rng.choice([-1, 1], IMAGE_COUNT)
    logits[:BAD_COUNT, ::200] = signal[::200] + 1
    aggregator = create_aggregator()

    aggregator.combine_codes(list(range(SITE_COUNT)), encode_logits(logits)[:, None])

    assert set(aggregator.excluded_until) == {(index, 0) for index in range(BAD_COUNT)}


@pytest.mark.parametrize("site_count", [60, 200, 600])
def test_audit_excludes_no_site_when_all_errors_are_independent(site_count):
    rng = np.random.default_rng(1)
    deviations = rng.uniform(0.4, 1, (site_count, 1))
    logits = rng.normal(rng.normal(-2, 1.5, IMAGE_COUNT), deviations, (site_count, IMAGE_COUNT))
    aggregator = Aggregator(site_count, IMAGE_COUNT, 1, secret=SECRET)

    aggregator.combine_codes(list(range(site_count)), encode_logits(logits)[:, None])

    assert aggregator.statistics.is_eligible.all()
    assert not aggregator.excluded_until


def test_audit_excludes_no_site_when_honest_sites_differ_gradually_on_few_images():
    _, logits = generate_logits(SITE_COUNT, IMAGE_COUNT)
    logits[:, ::200] += np.random.default_rng(1).normal(0, 1.5, (SITE_COUNT, 1))
    aggregator = create_aggregator()

    aggregator.combine_codes(list(range(SITE_COUNT)), encode_logits(logits)[:, None])

    assert not aggregator.excluded_until


def test_exclusions_apply_from_the_next_round_and_expire():
    aggregator, votes = create_aggregator(), attack_images(slice(0, None, 200))
    excluded_counts = []

    for _ in range(4):
        aggregator.combine_codes(list(range(SITE_COUNT)), votes)
        excluded_counts.append(aggregator.statistics.get_categories().count(["excluded"]))
        votes = attack_images(slice(0))

    assert excluded_counts == [0, 30, 30, 0]


def test_audit_leaves_more_than_three_times_the_fault_budget():
    aggregator, votes = create_aggregator(), attack_images(slice(0, None, 200))

    aggregator.combine_codes(list(range(110)), votes[:110])

    assert len(aggregator.excluded_until) == 110 - (5 * BAD_COUNT - 55)


def test_summary_is_bounded_and_independent_of_shards_and_merge_order(monkeypatch):
    monkeypatch.setattr(audit_summary, "UNUSUAL_IMAGE_COUNT", 300)
    monkeypatch.setattr(audit_summary, "RANDOM_IMAGE_COUNT", 500)
    votes = attack_images(slice(0))[:, 0, :3000]
    statistics = create_statistics(np.ones((SITE_COUNT, 1)))
    model = aggregation.fit_audit_model(statistics, 0, votes[:, :1000])
    first, second, third = (
        aggregation.summarize_shard(model, part) for part in np.split(votes, [7, 1900], axis=1)
    )

    merged = aggregation.merge_summaries([aggregation.merge_summaries([third, first]), second])

    assert merged == aggregation.summarize_shard(model, votes)
    summary = audit_summary.decode_summary(merged)
    assert len(summary.get_patterns(summary.unusual_selection)) == 300
    assert len(summary.get_patterns(summary.random_selection)) == 500


def test_each_cycle_audits_every_finding_in_a_secret_order():
    def list_findings(secret):
        return [aggregation.select_audit_findings(secret, number, 20) for number in range(1, 41)]

    findings = list_findings(SECRET)

    assert sorted(findings[:20]) == sorted(findings[20:]) == [[index] for index in range(20)]
    assert findings[:20] != findings[20:]
    assert findings != list_findings(bytes(32))
