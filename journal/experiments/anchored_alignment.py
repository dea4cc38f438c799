"""The anchored design, which lost; see ../combining-version-4.md.

PYTHONPATH=benchmarks python journal/experiments/anchored_alignment.py
"""

from unittest.mock import patch

import numpy as np
from accuracy_suite.closed_loop.scenarios import SCENARIOS
from accuracy_suite.closed_loop.simulation import run_closed_loop

from petrel.aggregation.alignment import Aligner
from petrel.aggregation.levels import compute_probabilities, solve_level
from petrel.protocol.codes import CODES_PER_LOGIT, MIN_LOGIT

SCALE_FACTORS, LEVEL_FACTORS = (1, 1.15), (0.98, 1.105)
anchor = {}


class AnchoredAligner(Aligner):
    """Keeps version 1's level and scale, as far as they are within these factors of the sites'."""

    def fit_map(self, centers, is_covered):
        gain, offset = super().fit_map(centers, is_covered)
        logits = (gain * centers / 8 + offset) / CODES_PER_LOGIT + MIN_LOGIT
        deviation, probability = logits.std(), compute_probabilities(logits).mean()
        if not self.parent_state.any():
            anchor.update(deviation=deviation, probability=probability)
            return gain, offset
        factor = np.clip(anchor["deviation"] / deviation, *SCALE_FACTORS)
        target = np.clip(anchor["probability"], *np.multiply(probability, LEVEL_FACTORS))
        shift = (factor - 1) * MIN_LOGIT + solve_level(factor * logits, target)
        return factor * gain, factor * offset + shift * CODES_PER_LOGIT


if __name__ == "__main__":
    for name in ("honest/partial-0.05", "honest/backbones-0.05", "newcomers"):
        for aligner in (Aligner, AnchoredAligner):
            with patch("petrel.aggregation.analysis.Aligner", aligner):
                history = run_closed_loop(SCENARIOS[name], 0, "petrel", {"enable_audit": False})
            means = {key: history[key][-10:].mean() for key in ("auroc", "log_loss", "level")}
            print(name, aligner.__name__, *(f"{key} {mean:.4f}" for key, mean in means.items()))
