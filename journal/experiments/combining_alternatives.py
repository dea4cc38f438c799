"""Two designs that lost to version 3 of the combining rule; see ../combining-version-3.md.

PYTHONPATH=benchmarks python journal/experiments/combining_alternatives.py
"""

from unittest.mock import patch

import numpy as np
from accuracy_suite.baselines import compute_baselines
from accuracy_suite.trials import Scenario, Trial
from msgspec.structs import replace
from scipy.special import expit, logit

from petrel.aggregation import Aggregator, select_pool_indices, tracking
from petrel.protocol.codes import CODES_PER_LOGIT, MAX_CODE, MIN_LOGIT, NAN_CODE

SECRET = bytes(32)
CHOOSE_PARAMETERS = tracking.choose_parameters


def estimate_centers(votes, weights, width, lower_share, spread_gain):
    """Return the noiseless resting points, plus `spread_gain` times the mean clipped distance."""
    centers, totals = np.nanmedian(votes, axis=0), weights @ ~np.isnan(votes)
    for _ in range(10):
        distances = np.nan_to_num(votes - centers)
        centers += (
            1.7 * weights @ distances.clip(-lower_share * width, (1 - lower_share) * width) / totals
        )
    spreads = weights @ np.abs(distances).clip(max=width) / totals
    return centers + spread_gain * (spreads - spreads.mean())


def compare_spread_term(trial):
    """A symmetric window with a second sum for the spread, against one asymmetric window."""
    aggregator = Aggregator(600, *trial.votes.shape[:0:-1], trial.may_vote, secret=SECRET)
    aggregator.combine_codes(list(range(600)), np.array(trial.votes))
    statistics = aggregator.statistics
    codes = np.take_along_axis(statistics.tables, trial.votes, axis=2)
    teachers = {"trimmed mean": compute_baselines(trial.votes, trial.may_vote)["trimmed mean"]}
    for name, shape in {"symmetric": (0.5, 0), "spread": (0.5, 1), "asymmetric": (0.3, 0)}.items():
        columns = []
        for index, finding in enumerate(statistics.findings):
            rows = statistics.is_eligible[:, index]
            votes = np.where(codes[rows, index] == NAN_CODE, np.float32(np.nan), codes[rows, index])
            weights = statistics.weights[rows, index].astype(np.float32)
            columns.append(estimate_centers(votes, weights, finding.window.width, *shape))
        teachers[name] = expit(MIN_LOGIT + np.transpose(columns) / CODES_PER_LOGIT)
    for name, labels in teachers.items():
        auroc, precision, *_ = np.mean(trial.population.evaluate_teacher(labels), axis=1)
        print(f"  {name}: AUROC {auroc:.4f}, average precision {precision:.4f}")


def choose_gated_parameters(*arguments):
    """Release nothing new while the sample's consensus rests."""
    parameters = CHOOSE_PARAMETERS(*arguments)
    return replace(parameters, step=0) if parameters.step <= tracking.MIN_STEP else parameters


def compare_release_gate(trial):
    """After 12 rounds, every site raises 100 images outside the pool by 2 logits for 48 rounds."""
    for name, choose in {"always": CHOOSE_PARAMETERS, "gated": choose_gated_parameters}.items():
        votes = np.array(trial.votes[:, trial.may_vote.sum(axis=0).argmax(), None])
        aggregator = Aggregator(
            600, votes.shape[2], 1, settings={"enable_audit": False}, secret=SECRET
        )
        pool = select_pool_indices(SECRET, votes.shape[2], aggregator.settings)
        images = np.setdiff1d(range(votes.shape[2]), pool)[:100]
        with patch.object(tracking, "choose_parameters", choose):
            *_, before = (aggregator.combine_codes(list(range(600)), votes) for _ in range(12))
            raised = np.minimum(votes[..., images] + 2 * CODES_PER_LOGIT, MAX_CODE)
            votes[..., images] = np.where(votes[..., images] == NAN_CODE, NAN_CODE, raised)
            *_, after = (aggregator.combine_codes(list(range(600)), votes) for _ in range(48))
        shifts = logit(after[images].astype(float)) - logit(before[images].astype(float))
        print(f"  {name}: the labels rose by {shifts.mean():.2f} logits")


if __name__ == "__main__":
    for population_name in ("skill", "pretrained", "backbones"):
        print(population_name)
        population_trial = Trial(Scenario(population_name, 0, finding_count=5))
        compare_spread_term(population_trial)
        compare_release_gate(population_trial)
