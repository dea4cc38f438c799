"""What group limits cost: accuracy with no attack, the scan's time, and its sensitivity."""

import hashlib
import json
import resource
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import product
from unittest.mock import patch

import click
import numpy as np
from accuracy_suite.trials import LOGITS, Scenario, Trial, encode_logits, predict_codes
from threadpoolctl import threadpool_limits

from petrel import aggregation
from petrel.aggregation import group_limits, keys
from petrel.aggregation.collusion_scan import FindingScan, merge_selections, plan_scans
from petrel.aggregation.collusion_scan.selection import (
    Selection,
    add_selection,
    find_kept_images,
    score_images,
)
from petrel.aggregation.statistics import SITE_DTYPE, Group, SiteStatistics
from petrel.protocol.codes import MAX_CODE, NAN_CODE
from petrel.protocol.vote_formats import EIGHT_BIT_FORMAT, FOUR_BIT_FORMAT, VoteFormat

SETTINGS = aggregation.AggregationSettings()
TARGET_COUNT = 60
ROUND_COUNT, SCORED_ROUND_COUNT = 8, 5
POPULATIONS = "tabular cohorts backbones skill digits subtypes overlap longtail pretrained"
SPECIALIST_COUNT, SPECIALIST_IMAGE_SHARE = 80, 0.02


def create_scan(secret: bytes, site_count: int, votes: VoteFormat, image_count: int) -> FindingScan:
    """Return the scan of a finding on which every site counts."""
    rosters = np.ones((site_count, 1), bool)
    budgets = aggregation.compute_fault_budgets(rosters, SETTINGS)
    inputs = aggregation.RoundInputs(1, SETTINGS, [*range(site_count)], rosters, budgets, ~rosters)
    statistics = SiteStatistics(np.zeros(rosters.shape, SITE_DTYPE), [])
    return plan_scans(secret, inputs, statistics, votes, image_count)[0]


def add_specialists(votes: np.ndarray) -> np.ndarray:
    """On a few images, all but a few sites score an unrelated image."""
    votes = np.array(votes)
    count = round(SPECIALIST_IMAGE_SHARE * votes.shape[2])
    votes[SPECIALIST_COUNT:, :, :count] = votes[SPECIALIST_COUNT:, :, -count:]
    return votes


def derive_common_noise_key(secret: bytes, inputs: aggregation.RoundInputs, *_) -> bytes:
    return hashlib.sha256(secret + bytes([inputs.round_number])).digest()


def measure_limits(divisors: tuple[int, ...], case: tuple[Scenario, bool]) -> dict:
    """Compare runs with equal noise. A divisor of 1 puts the limit above every residual sum."""
    trial = Trial(case[0])
    votes = add_specialists(trial.votes) if case[1] else trial.votes
    sizes, aurocs = (len(votes), *votes.shape[:0:-1]), {}
    for divisor in (1, *divisors):
        settings = {"enable_audit": divisor > 1}
        rule = aggregation.Aggregator(*sizes, trial.may_vote, settings=settings, secret=bytes(32))
        with (
            patch.object(keys, "derive_noise_key", derive_common_noise_key),
            patch.object(group_limits, "LIMIT_DIVISOR", divisor),
        ):
            teachers = [rule.combine_codes([*range(len(votes))], votes) for _ in range(ROUND_COUNT)]
        scores = map(trial.population.evaluate_teacher, teachers[-SCORED_ROUND_COUNT:])
        aurocs[divisor] = np.mean([score.auroc for score in scores])
    groups = rule.statistics.sites["group"]
    return {
        "population": case[0].name,
        "has_specialists": case[1],
        "auroc_costs": {divisor: round(aurocs[1] - aurocs[divisor], 4) for divisor in divisors},
        "correlated_group_sites": (groups == Group.CORRELATED).sum(axis=0).tolist(),
        "scan_sites": (groups == Group.CONCENTRATED).sum(axis=0).tolist(),
    }


@click.group(help=__doc__)
def main() -> None:
    threadpool_limits(1)


@main.command()
@click.option("--population", "names", default=POPULATIONS.split(), multiple=True)
@click.option("--seed", "seeds", default=[0], multiple=True)
@click.option("--divisor", "divisors", default=[group_limits.LIMIT_DIVISOR], multiple=True)
@click.option("--processes", "process_count", default=4)
def accuracy(
    names: tuple[str, ...], seeds: tuple[int, ...], divisors: tuple[int, ...], process_count: int
) -> None:
    """Print the AUROC that the limits cost with no attack, also with added specialists."""
    scenarios = [Scenario(name, seed, 600, 16_000, 5) for seed in seeds for name in names]
    with ProcessPoolExecutor(process_count) as pool:
        cases = product(scenarios, (False, True))
        for result in pool.map(partial(measure_limits, divisors), cases):
            print(json.dumps(result), flush=True)


@main.command()
@click.option("--sites", "site_count", default=600)
@click.option("--images", "image_count", default=1_000_000)
@click.option("--findings", "finding_count", default=20)
def cost(site_count: int, image_count: int, finding_count: int) -> None:
    """Time one scan without storage. Every site scores every finding, which is the worst case.

    Each shard is one population's votes with a new offset per vote, so no two images are equal.
    """
    step = FOUR_BIT_FORMAT.get_shard_image_count(image_count, finding_count, SETTINGS)
    population = Scenario("tabular", 0, 600, step, 1).create_population()
    codes = predict_codes(map(population.train_site, np.arange(min(site_count, 600))))
    codes = np.resize(codes, (site_count, step)).clip(max=MAX_CODE - 7)
    generator, seconds = (
        np.random.default_rng(0),
        dict.fromkeys(("models", "selection", "search"), 0),
    )

    def generate_shard(count: int) -> np.ndarray:
        offsets = generator.integers(8, size=(site_count, count), dtype=np.uint8)
        return FOUR_BIT_FORMAT.encode_block(codes[:, :count] + offsets)

    def measure_call(name: str, function, *arguments):
        start = time.process_time()
        result = function(*arguments)
        seconds[name] += time.process_time() - start
        return result

    scan = create_scan(bytes(32), site_count, FOUR_BIT_FORMAT, image_count)
    sampled = np.arange(min(SETTINGS.sample_image_count, step))
    sample = FOUR_BIT_FORMAT.sample_slices([generate_shard(step)], step, sampled)
    models = [measure_call("models", scan.fit_panel_model, sample) for _ in range(finding_count)]
    selections = [[] for _ in models]
    for start in range(0, image_count, step):
        images = range(start, min(start + step, image_count))
        shard = generate_shard(len(images))
        for index, model in enumerate(models):
            part = measure_call("selection", scan.select_images, model, images, shard)
            selections[index] = measure_call("selection", add_selection, selections[index], part)
    for parts in selections:
        selection = measure_call("selection", merge_selections, parts)
        measure_call("search", scan.search_groups, sample, selection)
    figures = {f"{name}_core_seconds": round(value, 1) for name, value in seconds.items()}
    peak = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
    print(json.dumps(figures | {"peak_resident_mib": peak >> 10}))
    print(f"{sum(seconds.values()):.1f} core-seconds")


@main.command()
@click.option("--population", "name", default="cohorts")
@click.option("--shift", "shifts", default=[0.0, 0.15, 0.3, 0.5, 1.0, 4.0], multiple=True)
@click.option("--trials", "trial_count", default=100)
@click.option("--seed", default=0)
def sensitivity(name: str, shifts: tuple[float, ...], trial_count: int, seed: int) -> None:
    """The privacy guarantee is conditional on the limited sites; count how often they change.

    The bad sites add `--shift` logits on 60 images outside the sample. Each trial moves one honest
    site's value on one of those images to the opposite extreme.
    """
    trial = Trial(Scenario(name, seed))
    finding_index, is_bad = trial.may_vote.sum(axis=0).argmax(), trial.population.is_bad
    generator = trial.population.create_rng("trials")
    votes = trial.votes[:, finding_index][:, generator.permutation(trial.votes.shape[2])]
    (targets, others), images = np.split(votes, [TARGET_COUNT], axis=1), range(votes.shape[1])
    scan = create_scan(generator.bytes(32), len(votes), EIGHT_BIT_FORMAT, len(images))
    model = scan.fit_panel_model(sample := others[:, : SETTINGS.sample_image_count])
    fixed_part = scan.select_images(model, images[TARGET_COUNT:], others)

    def find_limited_sites(shard: np.ndarray) -> set[int]:
        part = scan.select_images(model, images[:TARGET_COUNT], shard)
        groups = scan.search_groups(sample, merge_selections([fixed_part, part]))
        return {index for group in groups for index in group.site_indices}

    candidates = np.argwhere((targets != NAN_CODE) & ~is_bad[:, None])
    for shift in shifts:
        shard = encode_logits(LOGITS[targets] + shift * is_bad[:, None])
        expected, differences = find_limited_sites(shard), []
        for cell in map(tuple, generator.choice(candidates, trial_count)):
            changed = shard.copy()
            changed[cell] = MAX_CODE if shard[cell] < np.median(shard[:, cell[1]]) else 0
            differences.append(len(find_limited_sites(changed) ^ expected))
        counts = {"limited_sites": len(expected), "changes": int(np.count_nonzero(differences))}
        counts |= {"most_changed_sites": max(differences), "trials": trial_count}
        print(json.dumps({"shift_logits": shift, **counts}), flush=True)


@main.command()
@click.option("--sites", "site_count", default=6000)
@click.option("--images", "image_count", default=1_000_000)
@click.option("--shift", "shifts", default=[0.0, 0.6, 0.8, 1.0, 1.25, 1.5, 2.0], multiple=True)
@click.option("--colluder-share", "shares", default=[0.15, 0.05], multiple=True)
@click.option("--seed", default=0)
def detection(
    site_count: int, image_count: int, shifts: list[float], shares: list[float], seed: int
) -> None:
    """Count the sites that are limited after colluders add `--shift` logits on 60 images.

    A site's error has an independent part of about 1 logit, and a part from 100 shared factors.
    Sites outside the panel get votes only on the selected images, which are all that a scan reads.
    """
    generator = np.random.default_rng(seed)
    loadings = generator.standard_normal((site_count, 100), np.float32)
    loadings *= 0.3 / np.sqrt(np.arange(1, 101))
    deviations = generator.uniform(0.7, 1.3, (site_count, 1))
    factors = generator.standard_normal((image_count, 100), np.float32)
    signals = generator.normal(-3, 1.5, image_count)

    def generate_votes(rows: np.ndarray | slice, images: np.ndarray) -> np.ndarray:
        logits = loadings[rows] @ factors[images].T
        logits += deviations[rows] * generator.standard_normal(logits.shape, np.float32)
        return encode_logits(logits + signals[images])

    scan = create_scan(generator.bytes(32), site_count, EIGHT_BIT_FORMAT, image_count)
    images = np.arange(image_count)
    sample = generate_votes(slice(None), images[-SETTINGS.sample_image_count :])
    model = scan.fit_panel_model(sample)
    panel_votes = np.hstack([generate_votes(model.rows, x) for x in np.array_split(images, 500)])
    scores, _ = score_images(model, panel_votes)
    for share, shift in product(shares, shifts):
        bad_count = round(share * site_count)
        targets = generate_votes(slice(None), images[:TARGET_COUNT])
        targets[:bad_count] = encode_logits(LOGITS[targets[:bad_count]] + shift)
        scores[:, :TARGET_COUNT], _ = score_images(model, targets[model.rows])
        kept = find_kept_images(images, scores, site_count)
        votes, kept_targets = generate_votes(slice(None), kept), kept[kept < TARGET_COUNT]
        votes[model.rows] = panel_votes[:, kept]
        votes[:, : len(kept_targets)] = targets[:, kept_targets]
        groups = scan.search_groups(sample, Selection(kept, scores[:, kept], votes.T))
        is_bad = [index < bad_count for group in groups for index in group.site_indices]
        counts = {"colluders": bad_count, "selected_targets": len(kept_targets)}
        counts |= {"limited_colluders": sum(is_bad), "limited_others": is_bad.count(False)}
        print(json.dumps({"shift_logits": shift, **counts}), flush=True)


if __name__ == "__main__":
    main()
