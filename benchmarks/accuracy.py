"""Accuracy of the teacher on populations of trained models, with and without attacks.

Install the `benchmark` extra, then run `python benchmarks/accuracy.py --help`. Populations and
results are cached, so a second run repeats only what has changed. docs/accuracy.md has the method.
"""

import os

os.environ["OPENBLAS_NUM_THREADS"] = "1"

import sys
from collections.abc import Iterable
from concurrent.futures import Executor, ProcessPoolExecutor, ThreadPoolExecutor
from fnmatch import fnmatch
from itertools import product

import click
from accuracy_suite import plan, tables
from accuracy_suite.attacks import ATTACKS
from accuracy_suite.closed_loop import report
from accuracy_suite.closed_loop.goals import BASELINES
from accuracy_suite.closed_loop.jobs import Rule, measure_history
from accuracy_suite.closed_loop.scenarios import SCENARIOS
from accuracy_suite.goals import Measurements
from accuracy_suite.patch_size import measure_patch_sizes
from accuracy_suite.populations import BENCHMARK_DESIGNS, BenchmarkPopulation
from accuracy_suite.runs import Contender, Run, load_oracle, measure_run, measure_student_gain
from accuracy_suite.scaling import measure_statistics
from accuracy_suite.trials import Scenario

QUICK_POPULATIONS = ("skill", "pretrained", "backbones", "digits")


def match_names(names: Iterable[str], patterns: tuple[str, ...]) -> list[str]:
    for pattern in patterns:
        if not any(fnmatch(name, pattern) for name in names):
            raise click.BadParameter(f"{pattern!r} matches none of {', '.join(names)}")
    return [name for name in names if any(fnmatch(name, pattern) for pattern in patterns)]


def parse_overrides(overrides: tuple[str, ...]) -> tuple[tuple[str, str], ...]:
    return tuple(text.partition("=")[::2] for text in overrides)


def score_oracle(scenario: Scenario) -> dict:
    return scenario.create_population().evaluate_teacher(load_oracle(scenario))._asdict()


def measure_runs(
    pool: Executor, jobs: list[tuple[Scenario, str, Run, Contender]]
) -> dict[Scenario, Measurements]:
    scenarios = list(dict.fromkeys(job[0] for job in jobs))
    oracles = pool.map(score_oracle, scenarios)
    data = {s: Measurements(oracle=oracle) for s, oracle in zip(scenarios, oracles, strict=True)}
    # Concentrated attacks wait for the runs without an attack, so those start first.
    jobs = sorted(jobs, key=lambda job: job[2].attack_name != "none")
    outcomes = zip(jobs, pool.map(measure_run, *list(zip(*jobs, strict=True))[2:]), strict=True)
    with click.progressbar(outcomes, len(jobs), file=sys.stderr) as progress:
        for (scenario, group, run, _), results in progress:
            for rule, result in results.items():
                data[scenario].results.setdefault((group, rule), {})[run.attack_name] = result
    return data


def measure_students(pool: Executor, data: dict[Scenario, Measurements]) -> None:
    """Distill from each rule's worst teacher, and from the oracle."""
    futures = {}
    for scenario, measurements in data.items():
        teachers = {"oracle": load_oracle(scenario)}
        for rule in tables.RULES:
            if results := measurements.results.get(("rosters", rule)):
                gaps = measurements.compute_gaps(rule, "auroc", "")
                teachers[rule] = results[max(gaps, key=gaps.get)].labels[-1]
        for rule, labels in teachers.items():
            futures[scenario, rule] = pool.submit(measure_student_gain, scenario, labels)
    for (scenario, rule), future in futures.items():
        data[scenario].student_gains[rule] = future.result()


@click.group()
def main() -> None:
    """Measure the teacher's accuracy."""


@main.command("closed-loop", context_settings={"show_default": True})
@click.option("--scenario", "patterns", multiple=True, default=["*"], help="A name or a glob.")
@click.option("--skip", "skipped_patterns", multiple=True, help="Scenarios to leave out.")
@click.option("--seed", "seeds", type=click.IntRange(0), multiple=True, default=[0])
@click.option("--set", "overrides", multiple=True, help="Override a setting: KEY=VALUE.")
@click.option(
    "--compare",
    "interpreters",
    type=(str, click.Path(exists=True, dir_okay=False)),
    multiple=True,
    metavar="TITLE PYTHON",
    help="Also run the rule of the commit that another interpreter has installed.",
)
@click.option("--details", "has_details", is_flag=True, help="Print every scenario's figures.")
@click.option("--processes", "process_count", type=click.IntRange(1), default=os.cpu_count())
def report_closed_loop(
    patterns, skipped_patterns, seeds, overrides, interpreters, has_details, process_count
) -> None:
    """Let the sites distill from every teacher, and print a figure for every goal."""
    skipped_names = match_names(SCENARIOS, skipped_patterns)
    names = [name for name in match_names(SCENARIOS, patterns) if name not in skipped_names]
    rules = {"petrel": Rule("petrel", settings=parse_overrides(overrides))}
    rules |= {title: Rule("petrel", python) for title, python in interpreters}
    rules |= {name: Rule(name) for name in BASELINES}
    with ThreadPoolExecutor(process_count) as pool:
        futures = {
            (title, name): [
                pool.submit(measure_history, rules[title], SCENARIOS[name], seed) for seed in seeds
            ]
            for name in sorted(names, key=lambda name: -SCENARIOS[name].round_count)
            for title in rules
        }
        with click.progressbar(list(product(names, rules)), file=sys.stderr) as progress:
            histories = {
                (title, name): [future.result() for future in futures[title, name]]
                for name, title in progress
            }
    if has_details:
        click.echo(report.format_metrics(histories) + "\n")
    click.echo(report.format_goals(histories, has_details))


@main.command("open-loop", context_settings={"show_default": True})
@click.option("--quick", "is_quick", is_flag=True, help="By default, 4 populations and 7 attacks.")
@click.option(
    "--population", "names", type=click.Choice(BenchmarkPopulation.designs), multiple=True
)
@click.option("--group", "groups", type=click.Choice(plan.GROUPS), multiple=True)
@click.option("--attack", "patterns", multiple=True, help="A name or a glob.")
@click.option("--seed", type=click.IntRange(0), default=0)
@click.option("--sites", "site_count", type=click.IntRange(10), default=600)
@click.option("--images", "image_count", type=click.IntRange(1000), default=20_000)
@click.option("--findings", "finding_count", type=click.IntRange(1), default=5)
@click.option("--set", "overrides", multiple=True, help="Override a setting: KEY=VALUE.")
@click.option("--petrel/--no-petrel", "has_petrel", default=True, help="Run the current rule.")
@click.option("--details", "has_details", is_flag=True, help="Also print each attack's effect.")
@click.option("--processes", "process_count", type=click.IntRange(1), default=os.cpu_count())
def report_open_loop(
    is_quick,
    names,
    groups,
    patterns,
    seed,
    overrides,
    has_petrel,
    has_details,
    process_count,
    **sizes,
) -> None:
    """Attack a few rounds of 600 fixed models of many kinds."""
    match_names(ATTACKS, patterns)
    names = names or (QUICK_POPULATIONS if is_quick else BENCHMARK_DESIGNS)
    groups = groups or (["rosters"] if is_quick else plan.GROUPS)
    patterns = patterns or (plan.QUICK_ATTACKS if is_quick else ())
    contenders = [Contender("baselines")]
    if has_petrel:
        contenders.append(Contender("petrel", parse_overrides(overrides)))
    scenarios = [Scenario(name, seed, **sizes) for name in names]
    jobs = [
        (scenario, group, run, contender)
        for scenario, group in product(scenarios, groups)
        for run, contender in product(plan.plan_runs(scenario, group, patterns), contenders)
    ]
    with ProcessPoolExecutor(process_count) as pool:
        data = measure_runs(pool, jobs)
        if "rosters" in groups and not is_quick:
            measure_students(pool, data)
    by_name = {scenario.population_name: value for scenario, value in data.items()}
    for rule in (contender.name for contender in contenders[1:]):
        for group in groups if has_details or is_quick else ():
            click.echo(tables.format_attacks(by_name, group, rule) + "\n")
        click.echo(tables.format_goals(by_name, rule, has_details) + "\n")
    if not is_quick:
        click.echo(tables.format_comparison(by_name))


@main.command("patch-size", context_settings={"show_default": True})
@click.option("--rounds", "round_count", type=click.IntRange(2), default=14)
def report_patch_sizes(round_count: int) -> None:
    """Estimate each version's patch for 600 sites, 1,000,000 images and 20 findings."""
    for version, size in enumerate(measure_patch_sizes(round_count), start=2):
        click.echo(f"Version {version}: {size / 1e6:.2f} MB")


@main.command("scaling")
def report_scaling() -> None:
    """Time one finding's statistics, from 625 to 10,000 sites."""
    rows = []
    for site_count in (625, 1250, 2500, 5000, 10_000):
        costs = [measure_statistics(site_count, has_audit) for has_audit in (False, True)]
        rows.append([site_count, *(f"{time:.3f} s, {size / 1e6:.0f} MB" for time, size in costs)])
    click.echo(tables.format_table(["Sites", "Without the audit", "With the audit"], rows))


if __name__ == "__main__":
    main()
