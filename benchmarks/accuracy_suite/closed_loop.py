"""Rounds in which every site distills from the last teacher before it predicts again."""

import numpy as np

from accuracy_suite import rules
from accuracy_suite.attacks import ATTACKS
from accuracy_suite.baselines import compute_baselines
from accuracy_suite.runs import STUDENT_COUNT, Run, score_site
from accuracy_suite.trials import Trial, predict_codes


def run_closed_loop(run: Run, rule_name: str) -> list[tuple[float, float, int]]:
    """Return each round's teacher AUROC, median student gain, and honest exclusions so far.

    `rule_name` is `petrel`, `oracle` or a baseline. The attackers adapt to each round's votes.
    """
    trial, attack = Trial(run.scenario), ATTACKS[run.attack_name]
    population = trial.population
    sites = [population.train_site(index) for index in range(population.site_count)]
    students = [site for site in sites if not population.is_bad[site.site_index]][:STUDENT_COUNT]
    initial_scores = np.array(list(map(score_site, students)))
    combine, labels, exclusions, records = rules.create_petrel(trial, {}, 0), None, [], []
    for round_number in range(1, run.round_count + 1):
        trial = Trial(run.scenario)
        trial.votes = predict_codes(sites)
        votes = trial.apply_attack(attack, round_number, labels)
        if rule_name == "petrel":
            labels, _, _, exclusions = combine(votes)
        elif rule_name == "oracle":
            labels = compute_baselines(votes, trial.is_informed)["mean"]
        else:
            labels = compute_baselines(votes, trial.may_vote)[rule_name]
        for site in sites:
            site.distill(labels)
        gains = np.array(list(map(score_site, students))) - initial_scores
        honest_count = sum(
            run.attack_name == "none" or not population.is_bad[i] for i, _ in exclusions
        )
        auroc = population.evaluate_teacher(labels).auroc.mean()
        records.append((auroc, np.median(gains), honest_count))
    return records
