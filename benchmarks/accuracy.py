"""Accuracy of the teacher on populations of trained models, with and without attacks.

Install the `benchmark` extra, then run `python benchmarks/accuracy.py --help`. Each command prints
Markdown and saves its measurements. docs/combining.md explains the figures.
"""

import os

os.environ["OPENBLAS_NUM_THREADS"] = "1"

import json
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass
from fnmatch import fnmatch
from itertools import product
from pathlib import Path

import click
import numpy as np
from accuracy_suite import goals
from accuracy_suite.closed_loop import run_closed_loop
from accuracy_suite.full_size import measure_full_size
from accuracy_suite.real_models import measure_ecg_models
from accuracy_suite.steady_state import Run
from accuracy_suite.tables import format_table
from accuracy_suite.trials import Scenario

from petrel.simulation.attacks import ATTACKS
from petrel.simulation.populations import DESIGNS

STEPS = ("screening", "collusion_filter", "calibration", "audit")
ALL_OFF = {f"enable_{step}": False for step in STEPS}
VARIANTS = {
    "trim only": ALL_OFF,
    **{f"trim and {step}": ALL_OFF | {f"enable_{step}": True} for step in STEPS},
    "default": {},
    **{f"without {step}": {f"enable_{step}": False} for step in STEPS},
    "quorum_margin 20": {"quorum_margin": 20},
    "smoothing_factor 0.25": {"smoothing_factor": 0.25},
    "without noise": {"noise_sigma_logits": 0.001},
}


@dataclass
class Options:
    scenarios: list[Scenario]
    attack_names: list[str]
    round_count: int
    output_directory: Path
    pool: ProcessPoolExecutor

    def prepare_runs(self, **arguments) -> list[Run]:
        """Return one run per scenario, after training the populations that are not cached."""
        cache_directory = self.output_directory / "cache"
        runs = [
            Run(s, "none", cache_directory, self.round_count, **arguments) for s in self.scenarios
        ]
        list(self.pool.map(train_population, runs))
        return runs

    def measure_attacks(self, runs: list[Run]) -> list[dict]:
        """Overlap the scenarios, so that the process pool stays busy."""
        with ThreadPoolExecutor(4) as threads:
            arguments = (self.attack_names, self.pool.map)
            return list(threads.map(lambda run: goals.measure_attacks(run, *arguments), runs))

    def save(self, name: str, measurements: list[dict]) -> None:
        text = json.dumps(measurements, default=np.ndarray.tolist)
        (self.output_directory / f"{name}.json").write_text(text)


def train_population(run: Run) -> None:
    run.load_trial()


@click.group(context_settings={"show_default": True})
@click.option(
    "--population", "names", type=click.Choice(list(DESIGNS)), multiple=True, default=list(DESIGNS)
)
@click.option("--seed", "seeds", type=click.IntRange(0), multiple=True, default=[202])
@click.option("--attack", "patterns", multiple=True, default=["*"], help="A name or a glob.")
@click.option("--sites", "site_count", type=click.IntRange(10), default=600)
@click.option("--images", "image_count", type=click.IntRange(1000), default=20_000)
@click.option("--min-known-fraction", type=click.FloatRange(0, 1), default=0.1)
@click.option("--rounds", "round_count", type=click.IntRange(1), default=24)
@click.option("--processes", "process_count", type=click.IntRange(1), default=os.cpu_count())
@click.option("--output-directory", type=click.Path(path_type=Path), default="build/accuracy")
@click.pass_context
def main(context, names, seeds, patterns, round_count, process_count, output_directory, **sizes):
    """Measure the teacher's accuracy."""
    for pattern in patterns:
        if not any(fnmatch(name, pattern) for name in ATTACKS):
            raise click.BadParameter(f"no attack matches {pattern!r}; known: {', '.join(ATTACKS)}")
    attack_names = [name for name in ATTACKS if any(fnmatch(name, p) for p in ("none", *patterns))]
    scenarios = [Scenario(name, seed, **sizes) for name, seed in product(names, seeds)]
    output_directory.mkdir(parents=True, exist_ok=True)
    pool = context.with_resource(ProcessPoolExecutor(process_count))
    context.obj = Options(scenarios, attack_names, round_count, output_directory, pool)


@main.command("goals")
@click.option("--rosters/--no-rosters", "has_rosters", default=True)
@click.option("--name", default="goals", help="Name of the measurement file.")
@click.option("--set", "overrides", multiple=True, help="Override a setting: KEY=VALUE.")
@click.pass_obj
def report_goals(
    options: Options, has_rosters: bool, name: str, overrides: tuple[str, ...]
) -> None:
    """Run the attacks and report every goal."""
    settings = dict(override.partition("=")[::2] for override in overrides)
    runs = options.prepare_runs(has_rosters=has_rosters, settings=settings)
    measurements = options.measure_attacks(runs)
    options.save(name, measurements)
    click.echo(goals.format_goals(measurements))


@main.command("ablations")
@click.pass_obj
def report_ablations(options: Options) -> None:
    """Run the attacks with each step alone, and without each step."""
    measurements = [
        measurement | {"variant": variant}
        for variant, settings in VARIANTS.items()
        for measurement in options.measure_attacks(options.prepare_runs(settings=settings))
    ]
    options.save("ablations", measurements)
    click.echo(goals.format_ablations(measurements))


@main.command("closed-loop")
@click.pass_obj
def report_closed_loop(options: Options) -> None:
    """Let every site distill in every round, from the oracle, the median and Petrel."""
    cases = [("oracle", "none"), ("median", options.attack_names[-1])]
    cases += [("petrel", name) for name in options.attack_names]
    jobs = [
        (Run(run.scenario, attack_name, run.cache_directory, run.round_count), rule)
        for run in options.prepare_runs()
        for rule, attack_name in cases
    ]
    histories = options.pool.map(run_closed_loop, *zip(*jobs, strict=True))
    measurements = [
        {
            "population": run.scenario.population_name,
            "rule": rule,
            "attack": run.attack_name,
            "rounds": history,
        }
        for (run, rule), history in zip(jobs, histories, strict=True)
    ]
    options.save("closed-loop", measurements)
    metrics = ["auroc", "error", "student_gain", "bad_removed", "honest_removed"]
    rows = [
        [m["population"], m["rule"], m["attack"]]
        + [" / ".join(f"{m['rounds'][i].get(key, 0):.3f}" for i in (0, -1)) for key in metrics]
        for m in measurements
    ]
    click.echo(format_table(["Population", "Rule", "Attack (first / last round)", *metrics], rows))


@main.command("full-size")
@click.pass_obj
def report_full_size(options: Options) -> None:
    """Attack 3,000 of 1,000,000 images of one finding of `tabular`."""
    scenario = Scenario("tabular", options.scenarios[0].seed, image_count=1_000_000)
    names = [name for name in options.attack_names if name.startswith("concentrated/")]
    header = ["Attack", "Images", "Median's shift", "Before the audit", "After the audit"]
    header += ["Bad excluded", "Honest excluded", "Audit CPU seconds"]
    click.echo(format_table(header, measure_full_size(scenario, names, options.pool.map)))


@main.command("ecg")
@click.argument("directory", type=click.Path(exists=True, file_okay=False, path_type=Path))
@click.pass_obj
def report_ecg(options: Options, directory: Path) -> None:
    """Combine the real ECG models in DIRECTORY."""
    click.echo(measure_ecg_models(directory, options.round_count))


@main.command("plots")
@click.argument("image_directory", type=click.Path(file_okay=False, path_type=Path))
@click.pass_obj
def draw_plots(options: Options, image_directory: Path) -> None:
    """Draw the saved measurements of `goals` and `closed-loop` into IMAGE_DIRECTORY."""
    from accuracy_suite import plots  # Only this command needs Matplotlib.

    image_directory.mkdir(parents=True, exist_ok=True)
    for name, draw in {"goals": plots.draw_attacks, "closed-loop": plots.draw_closed_loop}.items():
        measurements = json.loads((options.output_directory / f"{name}.json").read_text())
        draw(measurements).savefig(image_directory / f"accuracy-{name}.png", dpi=110)


if __name__ == "__main__":
    main()
