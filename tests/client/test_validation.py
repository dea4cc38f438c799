"""The comparison with the teacher finds pipeline bugs, and accepts weak honest models."""

from types import SimpleNamespace

import numpy as np
import pytest
from scipy.special import expit, softmax

from petrel.client.predictions import Predictions
from petrel.client.predictions.validation import build_report, describe_results
from petrel.client.proxy_set import ProxySet
from petrel.protocol.codes import encode_by_finding
from petrel.protocol.teacher_comparison import FindingComparison, compare_with_teacher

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
    return [result.verdict for result in results], [
        m for messages in describe_results(results) for m in messages if "below about" not in m
    ]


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
    assert "'d' seems inverted" in problem


def test_abstention_and_constant_finding_are_not_problems():
    verdicts, problems = compare(lambda logits: logits * [1, 1, np.nan, 0])
    assert verdicts == ["agrees", "agrees", "not_compared", "uncorrelated"]
    assert [message[:22] for message in problems] == ["'d' does not correlate"]


def test_rotated_columns_are_swapped():
    assert compare(lambda logits: logits[:, [1, 2, 0, 3]])[0] == ["swapped"] * 3 + ["agrees"]


def test_heads_that_lean_on_another_finding_are_not_swapped():
    def add_next_finding(logits):
        return np.column_stack([0.3 * logits[:, :3] + 0.6 * logits[:, 1:], logits[:, 3]])

    assert compare(add_next_finding, noise=0.5) == (["agrees"] * 4, [])


def report_on(change, has_teacher):
    random = np.random.default_rng(0)
    logits = 0.3 * random.normal(size=(3000, 4)) + random.normal(size=(3000, 1)) - 2
    proxy_set = ProxySet("id", len(logits), FINDINGS, b"")
    teacher = SimpleNamespace(proxy_set=proxy_set, version=1, codes=encode_logits(logits).T)
    predictions = Predictions(proxy_set, change(logits).astype(np.float16).T)
    return build_report(predictions, [], teacher if has_teacher else None)


@pytest.mark.parametrize("has_teacher", [False, True])
@pytest.mark.parametrize(
    ("change", "cause"),
    [
        (np.zeros_like, "Every value is 0:"),
        (lambda logits: expit(expit(logits)), "sigmoid applied twice"),
        (lambda logits: softmax(logits, axis=1), "softmax"),
        (lambda logits: expit(logits[[0] * len(logits)]), "Every row is the same"),
        (lambda logits: expit(logits[::4].repeat(4, axis=0)), "75% of the rows repeat"),
        (lambda logits: expit(logits * [1, 1, 1, 0]), "'d' is constant"),
        (lambda logits: logits > -2, "labels, not probabilities"),
    ],
)
def test_bug_in_the_values_is_named_as_the_only_cause(change, cause, has_teacher):
    report = report_on(change, has_teacher)
    [message] = report.problems + report.warnings
    assert cause in message


@pytest.mark.parametrize("has_teacher", [False, True])
def test_honest_values_cause_no_message(has_teacher):
    report = report_on(expit, has_teacher)
    assert (report.is_valid, report.warnings) == (True, [])


def test_guess_about_a_column_leaves_the_file_valid():
    report = report_on(lambda logits: expit(logits * [1, 1, 1, -1]), has_teacher=True)
    assert report.is_valid and "'d' seems inverted" in report.warnings[0]


def test_correlation_that_screening_would_drop_is_a_warning():
    results = [FindingComparison("a", "agrees", 0.13), FindingComparison("b", "agrees", 0.5)]
    problems, [warning] = describe_results(results)
    assert not problems
    assert warning.startswith("'a' has correlation 0.13")
