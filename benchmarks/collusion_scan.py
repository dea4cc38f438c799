"""The collusion scan's cost, and how often one changed value changes its result."""

import json
import resource
import time

import click
import numpy as np
from accuracy_suite.trials import Scenario, Trial, predict_codes
from threadpoolctl import threadpool_limits

from petrel import aggregation
from petrel.aggregation.collusion_scan import ImageSelector, RoundScan
from petrel.aggregation.inputs import get_shard_image_count
from petrel.protocol.codes import CODES_PER_LOGIT, MAX_CODE, NAN_CODE

SETTINGS = aggregation.AggregationSettings()
TARGET_COUNT = 60


def create_scan(secret: bytes, sample: np.ndarray) -> RoundScan:
    """Return the scan of a round in which every site of `sample` [site, finding, image] counts."""
    rosters = np.ones(sample.shape[:2], bool)
    budgets = aggregation.compute_fault_budgets(rosters, SETTINGS)
    inputs = aggregation.RoundInputs(1, SETTINGS, [*range(len(sample))], rosters, budgets, ~rosters)
    return RoundScan(secret, inputs, rosters, sample)


@click.group(help=__doc__)
def main() -> None:
    threadpool_limits(1)


@main.command()
@click.option("--sites", "site_count", default=600)
@click.option("--images", "image_count", default=1_000_000)
@click.option("--findings", "finding_count", default=20)
def cost(site_count: int, image_count: int, finding_count: int) -> None:
    """Time one scan without storage. Every site scores every finding, which is the worst case.

    Each tile is one population's votes with a new offset per vote, so no two images are equal.
    """
    step = get_shard_image_count(finding_count, SETTINGS)
    population = Scenario("tabular", 0, 600, step, 1).create_population()
    codes = predict_codes(map(population.train_site, np.arange(min(site_count, 600))))
    codes = np.resize(codes, (site_count, 1, step)).clip(max=MAX_CODE - 7)
    generator = np.random.default_rng(0)

    def generate_tile(count: int) -> np.ndarray:
        votes = codes[..., :count] + generator.integers(8, size=(site_count, 1, count), dtype="u1")
        return np.repeat(votes, finding_count, axis=1)

    seconds = dict.fromkeys(("models", "selection", "search"), 0.0)

    def measure_call(name: str, function, *arguments):
        start = time.process_time()
        result = function(*arguments)
        seconds[name] += time.process_time() - start
        return result

    scan = create_scan(bytes(32), generate_tile(SETTINGS.sample_image_count))
    selector = measure_call("models", ImageSelector, scan)
    for start in range(0, image_count, step):
        measure_call("selection", selector.add_tile, generate_tile(min(step, image_count - start)))
    for finding_index, selection in selector.selections.items():
        measure_call("search", scan.select_exclusions, finding_index, selection)
    figures = {f"{name}_core_seconds": round(value, 1) for name, value in seconds.items()}
    size = sum(len(selection.to_bytes()) for selection in selector.selections.values())
    peak = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
    print(json.dumps(figures | {"selection_mb": size // 10**6, "peak_resident_mib": peak >> 10}))


@main.command()
@click.option("--population", "name", default="cohorts")
@click.option("--shift", "shifts", default=[0.0, 0.15, 0.3, 0.5, 1.0, 4.0], multiple=True)
@click.option("--trials", "trial_count", default=100)
@click.option("--seed", default=0)
def sensitivity(name: str, shifts: tuple[float, ...], trial_count: int, seed: int) -> None:
    """The privacy guarantee is conditional on the exclusions; count how often they change.

    The bad sites add `--shift` logits on 60 images outside the sample. Each trial moves one honest
    site's value on one of those images to the opposite extreme.
    """
    trial = Trial(Scenario(name, seed))
    finding_index, is_bad = trial.may_vote.sum(axis=0).argmax(), trial.population.is_bad
    generator = trial.population.create_rng("trials")
    votes = trial.votes[:, finding_index, None][..., generator.permutation(trial.votes.shape[2])]
    targets, others = np.split(votes, [TARGET_COUNT], axis=2)
    scan = create_scan(generator.bytes(32), others[..., : SETTINGS.sample_image_count])
    selector = ImageSelector(scan)
    selector.add_tile(others)
    fixed_selections = selector.selections

    def find_exclusions(tile: np.ndarray) -> set[int]:
        selector.selections = dict(fixed_selections)
        selector.add_tile(tile)
        return set(scan.select_exclusions(0, selector.selections[0]))

    has_voted = targets != NAN_CODE
    for shift in shifts:
        shifted = (targets + np.int16(shift * CODES_PER_LOGIT)).clip(max=MAX_CODE)
        tile = np.where(is_bad[:, None, None] & has_voted, shifted, targets).astype(np.uint8)
        expected, differences = find_exclusions(tile), []
        candidates = np.argwhere(has_voted & ~is_bad[:, None, None])
        for cell in map(tuple, generator.choice(candidates, trial_count)):
            changed = tile.copy()
            changed[cell] = MAX_CODE if tile[cell] < np.median(tile[:, 0, cell[2]]) else 0
            differences.append(len(find_exclusions(changed) ^ expected))
        counts = {"excluded_sites": len(expected), "changes": int(np.count_nonzero(differences))}
        counts |= {"most_changed_sites": max(differences), "trials": trial_count}
        print(json.dumps({"shift_logits": shift, **counts}), flush=True)


if __name__ == "__main__":
    main()
