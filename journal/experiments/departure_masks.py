"""Other secret weights against long windows, in a linear model of the rule; see ../privacy.md.

PYTHONPATH=benchmarks python journal/experiments/departure_masks.py
"""

import numpy as np
from leak_suite import readers
from leak_suite.models import SITE_COUNT, Models
from leak_suite.separation_reader import DECAY_FACTOR, score_separation_reader
from leak_suite.trials import Observation

from petrel.aggregation.secret_weights import draw_secret_factors

MODELS = Models("cohorts", 1_000_000, 1)
MEMBER_COUNT, WINDOW, TRIAL_COUNT, FIRST_ROUND = 40, 256, 16, 1000
NOISE_PER_DEVIATION = 5
"""The noise on a weighted sum at 40 sites, over the share of the votes that the window passes."""
DEADBAND_ERROR_CODES = 1


def draw_equal(secret, round_number, sites):
    return np.ones(len(sites))


def draw_graded(secret, round_number, sites):
    """Average several two-valued draws, which leaves no two-valued mask to decode."""
    draws = [draw_secret_factors(secret + bytes([i]), round_number, sites) for i in range(3)]
    return np.mean(draws, axis=0)


def draw_by_uploads(secret, round_number, sites):
    """Redraw only when the set of uploads changes."""
    return draw_secret_factors(secret + bytes(sites), 0, sites)


def draw_by_changing_uploads(secret, round_number, sites):
    """The same, if one site changes a bit of its upload in every round."""
    return draw_secret_factors(secret + round_number.to_bytes(4), 0, sites)


def draw_with_decoys(secret, round_number, sites):
    """Each set of sites also has 10 that never count, so a departure removes several directions."""
    factors = draw_secret_factors(secret, round_number, sites)
    factors[np.random.default_rng([*secret, *sites]).permutation(len(sites))[:10]] = 0
    return factors


def draw_with_decoys_and_absences(secret, round_number, sites):
    """The same, if one other site is absent in each round."""
    absent_index = np.random.default_rng([*secret, round_number]).integers(len(sites))
    factors = draw_with_decoys(secret, round_number, np.delete(sites, absent_index).tolist())
    return np.insert(factors, absent_index, 0)


def draw_for_a_quarter(secret, round_number, sites):
    """Three quarters of the sites never count."""
    return draw_secret_factors(secret, round_number, sites) * (np.array(sites) % 4 == 0)


def run_trial(draw_factors, trial_index):
    generator = np.random.default_rng(trial_index)
    members, secret = generator.permutation(SITE_COUNT)[:MEMBER_COUNT], generator.bytes(32)
    deviations, everyone = MODELS.deviations[members, :-1], list(range(MEMBER_COUNT))
    noise = NOISE_PER_DEVIATION * np.linalg.norm(deviations, axis=1).mean()
    noise /= MODELS.image_count**0.5

    def run_rounds(center, first_round, sites):
        centers = []
        for number in range(first_round, first_round + WINDOW):
            weights = draw_factors(secret, number, sites)
            total = weights @ deviations[sites] + generator.normal(0, noise, len(center))
            center = DECAY_FACTOR * center + (1 - DECAY_FACTOR) * total / max(weights.sum(), 1)
            centers.append(center)
        return centers + generator.normal(0, DEADBAND_ERROR_CODES, np.shape(centers)), center

    _, center = run_rounds(deviations.mean(axis=0), FIRST_ROUND - WINDOW, everyone)
    before, center = run_rounds(center, FIRST_ROUND, everyone)
    row = trial_index % MEMBER_COUNT
    after, control = (
        run_rounds(center, FIRST_ROUND + WINDOW, sites)[0]
        for sites in ([site for site in everyone if site != row], everyone)
    )
    return Observation("departure", trial_index, members[row], 0, before, after, control)


def print_unmasked_shares():
    """The share of a site's deviation that no weighted sum of the other sites' contains."""
    models = Models("cohorts", 100_000, 0)
    deviations = np.array([models.compute_deviation(index) for index in range(600)], np.float32)
    gram = (deviations @ deviations.T).astype(np.float64)
    for count in (40, 200, 600):
        blocks = [gram[i : i + count, i : i + count] for i in range(0, 600, count)]
        shares = [1 / (np.linalg.inv(block).diagonal() * block.diagonal()) for block in blocks]
        print(f"{count} sites: {np.mean(shares):.2f} outside the span of the others")


if __name__ == "__main__":
    print_unmasked_shares()
    for design in (
        *(draw_secret_factors, draw_equal, draw_graded, draw_by_uploads),
        *(draw_by_changing_uploads, draw_with_decoys, draw_with_decoys_and_absences),
        draw_for_a_quarter,
    ):
        observations = [run_trial(design, index) for index in range(TRIAL_COUNT)]
        scores = {
            "filter": readers.score_filter_reader(MODELS, observations, WINDOW),
            "span": readers.score_span_reader(MODELS, observations, MEMBER_COUNT),
            "separation": score_separation_reader(MODELS, observations, MEMBER_COUNT),
        }
        texts = (
            f"{name} {s.above_chance:.2f} ± {s.standard_error:.2f}" for name, s in scores.items()
        )
        print(design.__name__, *texts, sep="; ", flush=True)
