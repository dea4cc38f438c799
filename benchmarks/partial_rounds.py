"""Partial rounds against whole ones: the students' AUROC, and a round's bytes and server CPU."""

import os

os.environ["OPENBLAS_NUM_THREADS"] = "1"

import statistics
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import click
import numpy as np
import psutil
from scipy.special import expit, logit

from petrel import Client
from petrel.aggregation import Aggregator
from petrel.aggregation.network_size import choose_network_settings
from petrel.protocol.parts import Part
from petrel.simulation.local_cluster import LocalCluster
from petrel.simulation.populations import Population

PUSH_LOGITS = {"none": 0, "push": 1.5, "extreme": 6}
"""How far the bad sites move each score against the truth."""


@click.group(context_settings={"show_default": True})
def main() -> None:
    """Compare a fraction of 1 / PARTS with a fraction of 1 (`--parts 1`)."""


@main.command("accuracy")
@click.option("--parts", "part_count", default=20)
@click.option("--cycles", "cycle_count", default=10)
@click.option("--sites", "site_count", default=100)
@click.option("--population", "name", default="tabular")
@click.option("--attack", type=click.Choice(list(PUSH_LOGITS)), default="none")
@click.option("--distillations", "distillation_count", default=1, help="Per cycle.")
@click.option("--seed", default=0)
def measure_accuracy(
    part_count: int,
    cycle_count: int,
    site_count: int,
    name: str,
    attack: str,
    distillation_count: int,
    seed: int,
) -> None:
    """Run a closed loop on 20,000 images, with the pool of 1,000,000."""
    population = Population(name, site_count, 20_000, 6, seed, min_known_fraction=0.8)
    settings = choose_network_settings(site_count) | {"pool_fraction": 0.5}
    truth = population.proxy_set[1]
    aggregator = Aggregator(
        site_count, *truth.shape, population.rosters, settings=settings, secret=bytes([seed] * 32)
    )
    pushes = PUSH_LOGITS[attack] * np.sign(population.prevalences - truth)
    sites = list(map(population.train_site, range(site_count)))
    students = [site for site in sites if not population.is_bad[site.site_index]]

    def predict_scores() -> dict[int, np.ndarray]:
        scores = {site.site_index: site.predict() for site in sites}
        for index in np.flatnonzero(population.is_bad):
            scores[index] = expit(logit(scores[index].astype(np.float32)) + pushes)
        return scores

    uploads = predict_scores()
    for number in range(1, cycle_count * part_count + 1):
        labels = aggregator.combine_round(uploads, part=Part((number - 1) % part_count, part_count))
        if number % (part_count // distillation_count) == 0:
            for site in sites:
                site.distill(labels)
            uploads = predict_scores()
        if number in (part_count, cycle_count * part_count):
            auroc = np.mean([site.evaluate().auroc for site in students])
            teacher = population.evaluate_teacher(labels)
            click.echo(
                f"cycle {number // part_count}: students {auroc:.4f}, teacher "
                f"{teacher.auroc.mean():.4f}, coverage {teacher.coverage.round(3).tolist()}"
            )


def measure_cpu_seconds(cluster: LocalCluster) -> float:
    nodes = [psutil.Process(cluster.get_process_id(i)) for i in range(cluster.node_count)]
    processes = [each for node in nodes for each in [node, *node.children(recursive=True)]]
    return sum(sum(process.cpu_times()[:4]) for process in processes)


@main.command("cost")
@click.option("--parts", "part_count", default=20)
@click.option("--rounds", "round_count", default=4)
@click.option("--sites", "site_count", default=100)
@click.option("--images", "image_count", default=1_000_000)
def measure_cost(part_count: int, round_count: int, site_count: int, image_count: int) -> None:
    """Run rounds on three nodes, each up to the deletion of its uploads."""
    rng = np.random.default_rng(0)
    signal = rng.normal(-2, 1.5, (image_count, 20)).astype(np.float32)
    errors = rng.normal(0, 0.6, (image_count + 97 * site_count, 20)).astype(np.float32)
    settings = {"round.period_seconds": 0, "round.window_seconds": 3600}
    settings["round.image_fraction"] = 1 / part_count
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(Path(directory, "cluster"), 3, *signal.shape, settings) as cluster,
        ThreadPoolExecutor(4) as pool,
    ):
        sites = cluster.add_sites([f"site-{index}" for index in range(site_count)])

        def upload_scores(proxy_set_id: str, rows: np.ndarray, index: int) -> int:
            sizes = []
            with Client(sites[index], state_directory=directory) as client:
                client.upload_predictions(
                    expit(signal[rows] + errors[rows + 97 * index]),
                    proxy_set_id=proxy_set_id,
                    should_validate=False,
                    on_progress=lambda _, size: sizes.append(size),
                )
            return sizes[-1]

        for number in range(1, round_count + 1):
            with Client(sites[0], state_directory=directory) as client:
                images = client.get_round_proxy_set()
                rows = images.whole_set_rows if images.whole_set else np.arange(image_count)
                cpu_seconds, started_at = measure_cpu_seconds(cluster), time.monotonic()
                sizes = list(pool.map(partial(upload_scores, images.id, rows), range(site_count)))
                upload_cpu_seconds = measure_cpu_seconds(cluster) - cpu_seconds
                coverage = client.wait_for_teacher(number, 1200).manifest.coverage
            paths = [cluster.get_data_directory(i) / f"fragments/{number}" for i in range(3)]
            while any(path.exists() for path in paths):
                time.sleep(0.1)
            click.echo(
                f"round {number}: {sum(sizes) / 1e6:.1f} MB, server CPU "
                f"{measure_cpu_seconds(cluster) - cpu_seconds:.1f} s ({upload_cpu_seconds:.1f} s "
                f"until the last receipt) in {time.monotonic() - started_at:.0f} s, coverage "
                f"{statistics.fmean(coverage):.4f}"
            )


if __name__ == "__main__":
    main()
