"""The teacher of 13 published ECG models (github.com/antonior92/automatic-ecg-diagnosis)."""

from pathlib import Path

import numpy as np

from accuracy_suite.tables import format_table
from petrel.aggregation import Aggregator
from petrel.simulation.metrics import compute_accuracy

SCALED_SETTINGS = {"min_contributors": 8, "noise_sigma_logits": 1.0, "sample_image_count": 400}


def measure_ecg_models(directory: Path, round_count: int) -> str:
    """`directory` has the models' .npy predictions and gold_standard.csv."""
    models = np.unique([np.load(path) for path in directory.glob("**/*.npy")], axis=0)
    truth = np.loadtxt(next(directory.glob("**/gold_standard.csv")), delimiter=",", skiprows=1)

    def score(labels: np.ndarray) -> np.ndarray:
        return np.mean(compute_accuracy(labels, truth), axis=1)

    model_scores = np.array([score(model) for model in models])
    rows = {
        f"Median of the {len(models)} models' scores": np.median(model_scores, axis=0),
        "Mean of the models": score(models.mean(axis=0)),
    }
    for title, uploads in {
        "": models,
        ", 2 inverted": np.vstack([1 - models[:2], models[2:]]),
    }.items():
        aggregator = Aggregator(*models.shape, settings=SCALED_SETTINGS, secret=bytes(32))
        teachers = [aggregator.combine_round(dict(enumerate(uploads))) for _ in range(round_count)]
        rows[f"Petrel, round 1{title}"] = score(teachers[0])
        rows[f"Petrel, round {round_count}{title}"] = score(teachers[-1])
    return format_table(
        ["Predictions", "AUROC", "Average precision", "Error", "Coverage"],
        [[title, *(f"{value:.4f}" for value in values)] for title, values in rows.items()],
    )
