"""Measure how much of a site's model a reader recovers from the teachers around an event.

An event is one missed upload, a miss in every eighth round, a departure or a new model. The reader
knows its round, has the images' features and has trained 128 sites of the same population. The
score is the share of the variance (R²) of the site's deviation from the consensus that the reader
recovers; its score in the same run without the event is the chance level. No other site changes its
votes, and the collusion scan is off, so nothing but the rule masks the event.

Run it with an interpreter that has commit 039d992 installed to measure version 2 of the rule.
"""

import os

os.environ["OPENBLAS_NUM_THREADS"] = "1"

import json
from concurrent.futures import ProcessPoolExecutor

import click
from leak_suite import readers
from leak_suite.models import Models
from leak_suite.separation_reader import score_separation_reader
from leak_suite.trials import EVENTS, LASTING_EVENTS, Experiment, Observation

from petrel.simulation.populations import DESIGNS

RULE_NAMES = ("petrel", "median", "trimmed mean")
MIN_SPAN_WINDOW = 32


def print_scores(experiment: Experiment, observations: list[Observation]) -> None:
    models, longest = experiment.models, experiment.window
    windows = sorted({window for window in (1, 8, 64) if window < longest} | {longest})
    for event in experiment.events:
        selected = [observation for observation in observations if observation.event == event]
        scores = {
            ("filter", window): readers.score_filter_reader(models, selected, window)
            for window in windows
        }
        if event in LASTING_EVENTS and longest >= MIN_SPAN_WINDOW:
            score = readers.score_span_reader(models, selected, experiment.site_count)
            scores["span", longest] = score
        scores["separation", longest] = score_separation_reader(
            models, selected, experiment.site_count
        )
        for (reader, window), score in scores.items():
            values = score._asdict()
            row = {"event": event, "reader": reader, "window": window}
            print(json.dumps(row | {name: round(float(each), 3) for name, each in values.items()}))


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--population", "name", type=click.Choice(list(DESIGNS)), default="tabular")
@click.option("--rule", "rule_name", type=click.Choice(RULE_NAMES), default="petrel")
@click.option("--sites", "site_count", type=click.IntRange(3, 600), default=40)
@click.option("--images", "image_count", type=click.IntRange(2000), default=1_000_000)
@click.option("--window", type=click.IntRange(1), default=24, help="Versions on each side.")
@click.option("--event", "events", type=click.Choice(EVENTS), default=EVENTS, multiple=True)
@click.option("--trials", "trial_count", type=click.IntRange(2), default=12, help="Networks.")
@click.option("--branches", "branch_count", default=2, help="Events of each kind per network.")
@click.option("--set", "assignments", multiple=True, help="Override a setting: KEY=JSON.")
@click.option("--seed", default=0)
@click.option("--processes", "process_count", type=click.IntRange(1), default=4)
def main(name, image_count, seed, assignments, trial_count, process_count, **options) -> None:
    models = Models(name, image_count, seed)
    pairs = (assignment.partition("=") for assignment in assignments)
    overrides = {key: json.loads(value) for key, _, value in pairs}
    experiment = Experiment(models, overrides=overrides, **options)
    with ProcessPoolExecutor(process_count) as pool:
        trials = list(pool.map(experiment.run_trial, range(trial_count)))
    print_scores(experiment, [observation for trial in trials for observation in trial])


if __name__ == "__main__":
    main()
