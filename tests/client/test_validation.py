"""The comparison with the teacher finds pipeline bugs, and accepts weak honest models."""

import numpy as np
import pytest
from scipy.special import expit

from petrel.client.validation import FindingComparison, compare_with_teacher, describe_results
from petrel.protocol.codes import encode_by_finding

FINDINGS = ["a", "b", "c", "d"]


def encode_logits(logits):
    return encode_by_finding((1 / (1 + np.exp(-logits))).astype(np.float32))


def compare(change, seed=0, noise=1.5):
    """The findings share a factor, as comorbid ones do."""
    random = np.random.default_rng(seed)
    teacher = random.normal(size=(3000, 4)) + random.normal(size=(3000, 1)) - 2
    site = teacher + noise * random.normal(size=teacher.shape)
    teacher[::7, 1] = np.nan
    probabilities = expit(change(site)).astype(np.float16).T
    results = compare_with_teacher(probabilities, encode_logits(teacher).T, FINDINGS)
    return [result.verdict for result in results], describe_results(results)[0]


@pytest.mark.parametrize("seed", range(10))
@pytest.mark.parametrize("noise", [0.5, 6])
def test_honest_model_agrees(seed, noise):
    assert compare(lambda logits: logits, seed, noise) == (["agrees"] * 4, [])


def test_scores_between_0_500_and_0_504_agree():
    assert compare(lambda logits: 0.016 * expit(logits + 2)) == (["agrees"] * 4, [])


def test_shuffled_rows_are_found():
    verdicts, [problem] = compare(np.random.default_rng(1).permutation)
    assert verdicts == ["uncorrelated"] * 4
    assert "shuffled" in problem


def test_swapped_columns_are_found():
    verdicts, problems = compare(lambda logits: logits[:, [2, 1, 0, 3]])
    assert verdicts == ["swapped", "agrees", "swapped", "agrees"]
    assert "'a' matches the teacher's 'c'" in problems[0]


def test_inverted_scores_are_found():
    verdicts, [problem] = compare(lambda logits: logits * [1, 1, 1, -1])
    assert verdicts == ["agrees", "agrees", "agrees", "inverted"]
    assert "'d' is inverted" in problem


def test_abstention_and_constant_finding_are_not_problems():
    verdicts, problems = compare(lambda logits: logits * [1, 1, np.nan, 0])
    assert (verdicts, problems) == (["agrees", "agrees", "not_compared", "uncorrelated"], [])


def test_correlation_that_screening_would_drop_is_a_warning():
    results = [FindingComparison("a", "agrees", 0.13), FindingComparison("b", "agrees", 0.5)]
    problems, [warning] = describe_results(results)
    assert not problems
    assert warning.startswith("'a' has correlation 0.13")
