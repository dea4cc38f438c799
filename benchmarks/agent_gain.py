"""How many sites gain from `petrel agent` with examples/image_learner.py, and how much any loses.

    python benchmarks/agent_gain.py DIRECTORY [--sites 40] [--rounds 6] [--seed 0] [--control]

Each site runs the agent in a thread, against a real node with the settings of `--sites`. The images
are the scans of accuracy_suite/scans.py, as PNG files. A site has one scanner, its own size and its
own prevalences, and may never see a finding. It is tested on other photographs than any model or
validation set has, from its scanner and weighted to its prevalences. `--control` trains as long as
the agent does, with the same choice of checkpoint, but without a teacher.
"""

import argparse
import csv
import hashlib
import json
import logging
import sys
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import cache
from pathlib import Path

import numpy as np
import torch
from accuracy_suite import scans
from accuracy_suite.cache import load_or_compute
from PIL import Image

from petrel import Client
from petrel.aggregation.network_size import choose_network_settings
from petrel.client.agent.directory import AgentDirectory
from petrel.client.agent.loop import Agent
from petrel.simulation.local_cluster import LocalCluster

sys.path.insert(0, str(Path(__file__).parents[1] / "examples"))
import image_learner
from image_learner import ImageLearner, embed_images

FINDINGS = ["top", "sneaker", "coat", "bag", "dress", "boot"]
"""The most common ones. The others have too few test cases for one scanner."""
PROXY_IMAGE_COUNT = 10_000
MEDIAN_SITE_SIZE = 500
VALIDATION_SHARE = 0.25
UNSEEN_FINDING_SHARE = 0.1
TRAINING_LOCK = threading.Lock()
"""The small steps of training hold the GIL, so threads would only slow each other."""

LABELS, SCANNER_INDICES = scans.generate_labels()
LABELS = LABELS[:, : len(FINDINGS)]
SPLITS = {name: np.arange(split.start, split.stop) for name, split in scans.SPLITS.items()}


@dataclass(frozen=True)
class Site:
    directory: Path
    scanner_index: int
    prevalences: np.ndarray

    def weigh_scans(self, split: str) -> tuple[np.ndarray, np.ndarray]:
        """Return the split's scans from the site's scanner, and weights that give its case mix."""
        rows = SPLITS[split][SCANNER_INDICES[SPLITS[split]] == self.scanner_index]
        shares = LABELS[rows].mean(axis=0)
        ratios = self.prevalences / shares, (1 - self.prevalences) / (1 - shares)
        return rows, np.where(LABELS[rows], *ratios).prod(axis=1)


@cache
def embed_with_cache(paths: tuple[Path, ...]) -> torch.Tensor:
    key = repr([image_learner.BACKBONE, image_learner.IMAGE_PIXELS, [p.name for p in paths]])
    name = f"agent/{hashlib.sha256(key.encode()).hexdigest()}.npy"
    return torch.tensor(load_or_compute(name, lambda: embed_images(paths).numpy()))


class LimitedLearner(ImageLearner):
    def train_heads(self, *arguments):
        with TRAINING_LOCK:
            super().train_heads(*arguments)

    def embed_proxy_images(self, image_ids):
        """All sites read one copy of the images, so the backbone sees them once."""
        return embed_with_cache(tuple(self.directory.parent / "scans" / name for name in image_ids))


def write_scans(directory: Path) -> None:
    if not (directory / f"{len(LABELS) - 1}.png").exists():
        directory.mkdir(parents=True, exist_ok=True)
        for index, scan in enumerate(scans.compose_scans()):
            Image.fromarray((255 * scan).astype(np.uint8)).save(directory / f"{index}.png")


def create_sites(directory: Path, site_count: int, seed: int) -> list[Site]:
    """No two sites share a scan."""
    generator, is_free, sites = np.random.default_rng(seed), np.ones(len(LABELS), bool), []
    for index in range(site_count):
        odds = scans.PREVALENCES[: len(FINDINGS)] * generator.lognormal(0, 0.8, len(FINDINGS))
        odds *= generator.random(len(FINDINGS)) > UNSEEN_FINDING_SHARE
        site = Site(
            directory / f"site-{seed}-{index}", index % len(scans.SCANNERS), odds / (1 + odds)
        )
        rows, weights = site.weigh_scans("private")
        weights *= is_free[rows]
        size = int(np.clip(MEDIAN_SITE_SIZE * generator.lognormal(0, 0.8), 150, 2000))
        rows = generator.permutation(generator.choice(rows, size, False, weights / weights.sum()))
        is_free[rows] = False
        site.directory.mkdir(exist_ok=True)
        parts = np.split(rows, [int(VALIDATION_SHARE * size)])
        for name, part in zip(["validation.csv", "train.csv"], parts, strict=True):
            with (site.directory / name).open("w", newline="") as file:
                lines = [[f"../scans/{row}.png", *LABELS[row].astype(int)] for row in part]
                csv.writer(file).writerows([["path", *FINDINGS], *lines])
        sites.append(site)
    return sites


def score_on_test_set(site: Site, learner: ImageLearner) -> float:
    """Return the weighted AUROC, averaged over the findings that the site's patients have."""
    rows, weights = site.weigh_scans("test")
    features = learner.embed_proxy_images([f"{row}.png" for row in rows])
    aurocs = []
    for index in np.flatnonzero(site.prevalences):
        scores = learner.compute_logits(features, FINDINGS[index]).numpy()
        is_positive = LABELS[rows, index]
        wins = (np.sign(scores[is_positive, None] - scores[~is_positive]) + 1) / 2
        aurocs.append(
            np.average(wins, weights=np.outer(weights[is_positive], weights[~is_positive]))
        )
    return float(np.mean(aurocs))


def run_control(site: Site, learner: ImageLearner, round_count: int) -> dict:
    results = [(learner.evaluate(), score_on_test_set(site, learner))]
    for _ in range(round_count):
        learner.train_heads(FINDINGS)
        results.append((learner.evaluate(), score_on_test_set(site, learner)))
    best = max(results, key=lambda result: result[0])
    return {"initial": results[0][1], "latest": results[-1][1], "best": best[1]}


def run_agent(site, learner, credentials, state_directory: Path, round_count: int) -> dict:
    scores = {"initial": score_on_test_set(site, learner)}
    directory = AgentDirectory(state_directory / "agent")
    with Client(credentials, state_directory=state_directory) as client, directory.lock_agent():
        Agent(client, learner, directory).run_rounds(round_count)
    scores["latest"] = score_on_test_set(site, learner)
    learner.load(directory.best_path)
    return scores | {"best": score_on_test_set(site, learner), "size": len(learner.features)}


def measure_gains(
    directory: Path, site_count: int, round_count: int, seed: int, is_control: bool
) -> list[dict]:
    write_scans(directory / "scans")
    sites = create_sites(directory, site_count, seed)
    learners = [LimitedLearner(site.directory) for site in sites]
    image_ids = [f"{row}.png" for row in SPLITS["proxy"][:PROXY_IMAGE_COUNT]]
    learners[0].embed_proxy_images(image_ids)
    if is_control:
        return list(map(run_control, sites, learners, [round_count] * site_count))
    settings = {f"aggregation.{k}": v for k, v in choose_network_settings(site_count).items()}
    settings |= {"round.period_seconds": 0, "round.window_seconds": 3600}
    with tempfile.TemporaryDirectory() as name:
        table = Path(name, "proxy-set.csv")
        table.write_text("\n".join([",".join(["image_id", *FINDINGS]), *image_ids]))
        with LocalCluster(
            Path(name, "cluster"), 1, settings=settings, proxy_set_path=table
        ) as node:
            credentials = node.add_sites([site.directory.name for site in sites])
            states = [Path(name, site.directory.name) for site in sites]
            arguments = sites, learners, credentials, states, [round_count] * site_count
            with ThreadPoolExecutor(site_count) as pool:
                results = list(pool.map(run_agent, *arguments))
            print("Coverage:", node.operator.get_status().latest_teacher.coverage)
    return results


def print_summary(results: list[dict]) -> None:
    initial = np.array([result["initial"] for result in results])
    print(f"Initial AUROC: mean {initial.mean():.4f}, worst {initial.min():.4f}")
    for name in ("best", "latest"):
        gains = np.array([result[name] for result in results]) - initial
        print(
            f"{name:8} {(gains > 0).sum()} of {len(gains)} sites gain, {(gains < 0).sum()} lose; "
            f"mean {gains.mean():+.4f}, median {np.median(gains):+.4f}, worst {gains.min():+.4f}"
        )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("directory", type=Path, help="Keeps the image files between runs.")
    parser.add_argument("--sites", dest="site_count", type=int, default=40)
    parser.add_argument("--rounds", dest="round_count", type=int, default=6)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--control", dest="is_control", action="store_true")
    options = parser.parse_args()
    torch.set_num_threads(1)
    image_learner.embed_images = embed_with_cache
    logging.getLogger("petrel.client").setLevel(logging.ERROR)
    site_results = measure_gains(**vars(options))
    run_name = "control" if options.is_control else "agent"
    (options.directory / f"{run_name}-{options.seed}.json").write_text(json.dumps(site_results))
    print_summary(site_results)
