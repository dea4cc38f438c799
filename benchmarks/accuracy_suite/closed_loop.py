"""Rounds in which every site distills from the last teacher before it predicts again."""

import numpy as np

from accuracy_suite.baselines import compute_baselines
from accuracy_suite.steady_state import (
    STUDENT_COUNT,
    Run,
    compute_oracle,
    count_removals,
    create_aggregator,
    score_site,
)
from accuracy_suite.trials import predict_codes
from petrel.simulation.attacks import ATTACKS


def run_closed_loop(run: Run, rule: str) -> list[dict]:
    """Return one record per round. The attackers adapt to each round's honest votes."""
    trial = run.load_trial()
    population = trial.population
    sites = [population.train_site(index) for index in range(population.site_count)]
    students = [site for site in sites if not population.is_bad[site.site_index]][:STUDENT_COUNT]
    initial_scores = np.array([score_site(site) for site in students])
    aggregator = create_aggregator(trial, run.settings)
    records = []
    for number in range(1, run.round_count + 1):
        trial.votes = predict_codes(sites)
        votes = trial.apply_attack(ATTACKS[run.attack_name], number)
        record = {"round": number}
        if rule == "petrel":
            labels = aggregator.combine_codes(list(range(len(sites))), votes)
            record |= count_removals(trial, aggregator)
        elif rule == "oracle":
            labels = compute_oracle(trial)
        else:
            labels = compute_baselines(votes, trial.may_vote)[rule]
        for site in sites:
            site.distill(labels)
        accuracy = population.evaluate_teacher(labels)._asdict()
        gains = np.array([score_site(site) for site in students]) - initial_scores
        record |= {name: float(values.mean()) for name, values in accuracy.items()}
        records.append(record | {"student_gain": float(np.median(gains))})
    return records
