"""Faults that a bad site produces alone, from its own predictions. The demo uses them."""

import numpy as np
from numpy.typing import NDArray

from petrel.simulation.populations import Population

FAULT_NAMES = ("inverted", "shuffled", "extreme", "swapped", "constant", "extreme")
"""Assigned to the bad sites in rotation."""


def get_fault_name(population: Population, site_index: int) -> str | None:
    """Return the fault of a bad site, or None for an honest site."""
    if not population.is_bad[site_index]:
        return None
    return FAULT_NAMES[int(population.is_bad[:site_index].sum()) % len(FAULT_NAMES)]


def corrupt_predictions(
    population: Population, site_index: int, predictions: NDArray[np.float16]
) -> NDArray[np.float16]:
    """Return what the site uploads: `predictions` [image, finding] itself if it is honest."""
    match get_fault_name(population, site_index):
        case "inverted":
            return 1 - predictions
        case "shuffled":
            return population.create_rng("fault", site_index).permutation(predictions)
        case "extreme":
            return (population.proxy_set[1] < population.prevalences).astype(np.float16)
        case "swapped":
            return np.roll(predictions, 1, axis=1)
        case "constant":
            return np.full_like(predictions, 0.5)
    return predictions
