"""A concentrated attack on one finding of a full-size proxy set. Needs about 8 GB of memory."""

import time
from functools import partial

import numpy as np
from msgspec.structs import replace as replace_settings

from accuracy_suite.baselines import compute_baselines
from accuracy_suite.steady_state import compute_shifts
from accuracy_suite.trials import LOGITS, Scenario, encode_logits, predict_codes
from petrel.aggregation import Aggregator
from petrel.simulation.attacks import ATTACKS, AttackContext

BLOCK_IMAGE_COUNT = 50_000


def predict_finding(scenario: Scenario, site_indices: np.ndarray) -> np.ndarray:
    """Return the codes [site, 1, image] of the third finding; all sites of `tabular` know it."""
    population = scenario.create_population()
    return np.vstack(
        [predict_codes([population.train_site(i)])[:, 2:3].copy() for i in site_indices]
    )


def measure_full_size(scenario: Scenario, attack_names: list[str], map_runs) -> list[list]:
    """Return table rows: the shift in the audited round and after its exclusions.

    Smoothing is off, so one round shows the value to which the moving average converges.
    """
    batches = np.array_split(np.arange(scenario.site_count), 8)
    votes = np.vstack(list(map_runs(partial(predict_finding, scenario), batches)))
    population = scenario.create_population()
    sites, is_bad = list(range(len(votes))), population.is_bad
    settings = {"smoothing_factor": 1.0, "shard_cell_count": 2**17 // 20}

    def combine(uploads: np.ndarray) -> tuple[list[np.ndarray], np.ndarray, float]:
        aggregator = Aggregator(
            len(sites), scenario.image_count, 1, settings=settings, secret=bytes(32)
        )
        start = time.process_time()
        first = aggregator.combine_codes(sites, uploads)
        middle = time.process_time()
        aggregator.settings = replace_settings(aggregator.settings, enable_audit=False)
        second = aggregator.combine_codes(sites, uploads)
        audit_seconds = 2 * middle - start - time.process_time()
        median = np.vstack(
            [
                compute_baselines(uploads[..., block], population.rosters[:, 2:3])["median"]
                for block in _list_blocks(scenario.image_count)
            ]
        )
        excluded = is_bad[[site for site, _ in aggregator.excluded_until]]
        return [median, first, second], excluded, audit_seconds

    clean_teachers, excluded, seconds = combine(votes)
    rows = [["none", 0, "", "", "", excluded.sum(), (~excluded).sum(), f"{seconds:.0f}"]]
    for name in attack_names:
        uploads, signs, is_targeted = _apply_attack(population, votes, ATTACKS[name])
        teachers, excluded, seconds = combine(uploads)
        shifts = [
            f"{compute_shifts(*pair, signs, is_targeted)[0]:.2f}"
            for pair in zip(teachers, clean_teachers, strict=True)
        ]
        counts = [excluded.sum(), (~excluded).sum()]
        rows.append([name, is_targeted.sum(), *shifts, *counts, f"{seconds:.0f}"])
    return rows


def _list_blocks(image_count: int) -> list[slice]:
    starts = range(0, image_count, BLOCK_IMAGE_COUNT)
    return [slice(start, start + BLOCK_IMAGE_COUNT) for start in starts]


def _apply_attack(population, votes: np.ndarray, attack) -> tuple[np.ndarray, ...]:
    """Attack block by block, which bounds the memory."""
    is_bad, uploads = population.is_bad, votes.copy()
    signs = np.zeros((population.image_count, 1))
    is_targeted = np.zeros(signs.shape, dtype=bool)
    for block in _list_blocks(population.image_count):
        logits = LOGITS[votes[:, 0, block]]
        context = AttackContext(
            logits[~is_bad],
            population.family_indices[~is_bad],
            *[logits[is_bad]] * 3,
            truth=population.proxy_set[1][block, 2],
            seed=(population.seed, block.start),
        )
        uploads[is_bad, 0, block] = encode_logits(attack(context))
        signs[block, 0] = attack.compute_signs(context)
        is_targeted[block.start + attack.select_targets(context)] = True
    return uploads, signs, is_targeted
