"""Measure how often one changed value changes the exclusions of the collusion audit.

The privacy guarantee is conditional on those exclusions. The bad sites add `--shift` logits to
their honest predictions on 2% of the images. Each trial moves one honest site's value on one of
those images, outside the sample, to the opposite extreme.
"""

import json

import click
import numpy as np

from petrel import aggregation
from petrel.protocol.codes import CODES_PER_LOGIT, MAX_CODE, NAN_CODE, encode_by_finding
from petrel.simulation.populations import DESIGNS, Population

TARGETED_FRACTION = 0.02
SETTINGS = aggregation.AggregationSettings()


def count_changes(population: Population, honest_votes: np.ndarray, shift: float, trials: int):
    """Return the number of excluded sites, and of the trials that changed the set."""
    generator = population.create_rng("trials")
    secret, (site_count, image_count) = generator.bytes(32), honest_votes.shape
    sample_indices = aggregation.select_sample_indices(secret, 1, image_count, SETTINGS)
    is_targeted = generator.random(image_count) < TARGETED_FRACTION
    shifted = (honest_votes + round(shift * CODES_PER_LOGIT) * np.int16(1)).clip(max=MAX_CODE)
    is_shifted = population.is_bad[:, None] & is_targeted & (honest_votes != NAN_CODE)
    votes = np.where(is_shifted, shifted, honest_votes).astype(np.uint8)

    budgets = aggregation.compute_fault_budgets(population.rosters, SETTINGS)
    inputs = aggregation.RoundInputs(1, SETTINGS, [*range(site_count)], population.rosters, budgets)
    analysis = aggregation.analyze_finding(inputs, 0, votes[:, sample_indices])
    statistics = aggregation.merge_analyses(inputs, [analysis])
    model = aggregation.fit_audit_model(statistics, 0, votes[:, sample_indices])
    is_targeted[sample_indices] = False
    fixed_summary = aggregation.summarize_shard(model, votes[:, ~is_targeted])

    def select_exclusions(targeted_votes: np.ndarray) -> set[int]:
        summaries = [fixed_summary, aggregation.summarize_shard(model, targeted_votes)]
        summary = aggregation.merge_summaries(summaries)
        return set(aggregation.select_exclusions(secret, inputs, statistics, 0, summary))

    expected = select_exclusions(votes[:, is_targeted])
    is_honest_voter = statistics.is_eligible & ~population.is_bad[:, None]
    candidates = np.argwhere(is_honest_voter & (votes[:, is_targeted] != NAN_CODE))
    change_count = 0
    for site_index, image_index in generator.choice(candidates, trials):
        changed = votes[:, is_targeted]
        is_low = changed[site_index, image_index] < np.median(changed[:, image_index])
        changed[site_index, image_index] = MAX_CODE if is_low else 0
        change_count += select_exclusions(changed) != expected
    return len(expected), change_count


@click.command(help=__doc__)
@click.option("--population", "name", type=click.Choice(list(DESIGNS)), default="cohorts")
@click.option(
    "--shift", "shifts", default=[0, 0.1, 0.2, 0.3, 0.5, 1, 4.0], type=float, multiple=True
)
@click.option("--trials", "trial_count", default=100)
@click.option("--seed", default=0)
def main(name: str, shifts: tuple[float, ...], trial_count: int, seed: int) -> None:
    population = Population(name, finding_count=1, seed=seed)
    sites = map(population.train_site, range(population.site_count))
    honest_votes = np.concatenate([encode_by_finding(site.predict()) for site in sites])
    for shift in shifts:
        excluded_count, change_count = count_changes(population, honest_votes, shift, trial_count)
        counts = {"excluded_sites": excluded_count, "changes": change_count, "trials": trial_count}
        print(json.dumps({"shift_logits": shift, **counts}), flush=True)


if __name__ == "__main__":
    main()
