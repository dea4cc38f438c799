"""How a teacher follows changes of the votes over several rounds."""

import numpy as np
import pytest
from scipy.special import expit, logit

from petrel.aggregation import Aggregator, select_pool_indices
from petrel.protocol.codes import CODES_PER_LOGIT, encode_by_finding
from tests.aggregation.synthetic_votes import SECRET, encode_logits, generate_logits

SITE_COUNT, IMAGE_COUNT, COLLUDER_COUNT = 600, 3000, 90
SETTINGS = {"enable_audit": False, "sample_image_count": 500}


def create_aggregator():
    return Aggregator(SITE_COUNT, IMAGE_COUNT, 1, settings=SETTINGS, secret=SECRET)


def combine_logits(aggregator, logits, exclusions=()):
    """Return the teacher in logits, up to a constant."""
    votes = encode_logits(logits)[:, None]
    labels = aggregator.combine_codes(list(range(SITE_COUNT)), votes, exclusions=list(exclusions))
    return encode_by_finding(labels)[0] / CODES_PER_LOGIT


def test_teacher_rests_while_the_votes_do_and_follows_a_new_consensus_in_a_few_rounds():
    aggregator, (_, logits) = create_aggregator(), generate_logits(SITE_COUNT, IMAGE_COUNT)
    *_, previous, resting = (combine_logits(aggregator, logits) for _ in range(5))
    logits += np.random.default_rng(1).normal(0, 1, IMAGE_COUNT)
    expected = combine_logits(create_aggregator(), logits)

    *_, following = (combine_logits(aggregator, logits) for _ in range(8))

    assert (resting != previous).mean() < 0.16
    assert (following - expected).std() < 0.2 * (resting - expected).std()


@pytest.mark.parametrize("first_round", [1, 2, 3, 4])
@pytest.mark.parametrize("push", [-6, 6])
def test_attack_on_few_images_has_half_the_medians_effect_two_rounds_later(first_round, push):
    """The colluders are excluded as the scan does: in version 1, or after their first round."""
    aggregator, (_, clean) = create_aggregator(), generate_logits(SITE_COUNT, IMAGE_COUNT)
    attacked, targets = clean.copy(), slice(0, None, 100)
    attacked[:COLLUDER_COUNT, targets] += push
    expected = combine_logits(create_aggregator(), clean)

    for number in range(1, first_round + 3):
        is_excluded = number > first_round or first_round == 1
        exclusions = [(index, 0) for index in range(COLLUDER_COUNT) if is_excluded]
        teacher = combine_logits(
            aggregator, attacked if number >= first_round else clean, exclusions
        )

    median_shift = (np.median(attacked, axis=0) - np.median(clean, axis=0))[targets].mean()
    shift = (teacher - expected)[targets].mean() - (teacher - expected).mean()
    assert shift / median_shift < 0.5


def combine_rounds(aggregator, consensus, deviation, round_count):
    """Return the teachers' logits [round, image], from sites with fresh independent errors."""
    rng, teachers = np.random.default_rng(aggregator.version), []
    for _ in range(round_count):
        logits = rng.normal(consensus, deviation, (len(aggregator.rosters), len(consensus)))
        labels = aggregator.combine_round(dict(enumerate(expit(logits)[..., None])))
        teachers.append(logit(labels[:, 0].astype(float)))
    return np.array(teachers)


@pytest.mark.parametrize("deviation", [0.2, 1])
@pytest.mark.parametrize("change", [-3, 1, 3])
def test_teacher_follows_a_change_of_all_images_without_overshoot(deviation, change):
    aggregator = Aggregator(100, 2000, 1, settings=SETTINGS, secret=SECRET)
    consensus = np.random.default_rng(0).uniform(-6, -1, 2000)
    # The votes rise after this round, which ends the level correction.
    combine_rounds(aggregator, consensus - deviation / 4, deviation, 1)
    before = combine_rounds(aggregator, consensus, deviation, 4)[-1]

    after = combine_rounds(aggregator, consensus + change, deviation, 12)

    shares = (after - before).mean(axis=1) / change
    assert shares.max() <= 1.1 and shares[-1] >= 0.8


@pytest.mark.parametrize("deviation", [0.15, 0.4, 0.8])
@pytest.mark.parametrize("change", [-3, 3])
def test_teacher_follows_a_change_outside_the_sample_within_12_rounds(deviation, change):
    aggregator = Aggregator(200, 2000, 1, settings=SETTINGS, secret=SECRET)
    pool = select_pool_indices(SECRET, 2000, aggregator.settings)
    targets = np.setdiff1d(np.arange(2000), pool)[::40]
    consensus = np.random.default_rng(0).normal(-4, 1.5, 2000)
    consensus[targets] = -4 - change / 2
    before = combine_rounds(aggregator, consensus, deviation, 4)[-1]
    consensus[targets] += change

    after = combine_rounds(aggregator, consensus, deviation, 12)

    shares = (after - before)[:, targets].mean(axis=1) / change
    assert shares.max() <= 1.1 and shares[-1] >= 0.9


@pytest.mark.parametrize("deviation", [0.1, 0.3, 1])
@pytest.mark.parametrize("pattern", ["level", "random", "abstained", "nobody"])
def test_faulty_sites_raise_the_longest_move_of_a_round_by_under_70_percent(deviation, pattern):
    """With `abstained`, the honest sites abstain on a tenth of the images; with `nobody`, all."""
    rng, steps = np.random.default_rng(0), {}
    consensus = rng.normal(-4, 1.5, 2000)
    push = 4 * (np.ones(2000) if pattern == "level" else rng.choice([-1, 1], 2000))
    for strength in (0, 1):
        aggregator = Aggregator(200, 2000, 1, settings=SETTINGS, secret=SECRET)
        combine_rounds(aggregator, consensus, deviation, 4)
        for sign in (1, 1, 1, 1, -1, 1):
            logits = rng.normal(consensus, deviation, (200, 2000))
            logits[:30] += strength * sign * push
            first_abstaining = {"abstained": 30, "nobody": 0}.get(pattern, 200) if strength else 200
            logits[first_abstaining:, ::10] = np.nan
            aggregator.combine_round(dict(enumerate(expit(logits)[..., None])))
            [finding] = aggregator.statistics.findings
            steps.setdefault(strength, []).append(finding.step * finding.window.width)

    assert max(steps[1]) <= 1.7 * max(steps[0])
