"""Run sites that train real models on many machines, and check every teacher from their votes.

One machine runs `control`, and each of the others `run`. Afterwards, copy every machine's record
directory into that of the first, and run `check` there. docs/performance.md has the method.
"""

import logging
import tempfile
import time
from dataclasses import dataclass
from functools import lru_cache, partial
from pathlib import Path

import click
import msgspec
import numpy as np
from load_suite.check import hash_slices, run_check, save_round_report, select_checked_images
from msgspec.structs import replace

from petrel.cli.simulate import parse_range
from petrel.client.operator import OperatorClient
from petrel.protocol import votes
from petrel.protocol.aggregation_settings import AggregationSettings
from petrel.protocol.operator.rounds import RoundReport
from petrel.protocol.vote_formats import FOUR_BIT_FORMAT
from petrel.provisioning.cluster_directory import get_node_path
from petrel.server.config import NodeDirectory
from petrel.simulation.populations import Population, compute_min_known_fraction
from petrel.simulation.results import RoundResult, build_report
from petrel.simulation.sites import SiteSimulation, enrol_population

POLL_SECONDS = 1
TIMEOUT_SECONDS = 900


@dataclass(frozen=True)
class Run:
    """The options that every machine shares. The cluster must be new, with default settings."""

    credentials: Path
    record_directory: Path
    sites: int
    rounds: int
    start_at: float
    period_seconds: float

    @property
    def node_path(self) -> Path:
        return get_node_path(self.credentials.parent, 0)

    def get_start_time(self, round_number: int) -> float:
        return self.start_at + (round_number - 1) * self.period_seconds

    def connect_operator(self) -> OperatorClient:
        return OperatorClient.from_credentials(self.credentials, retry_seconds=60)


@lru_cache(maxsize=1)
def build_population(run: Run) -> Population:
    proxy_set = NodeDirectory(run.node_path).config.proxy_set
    shape = proxy_set.image_count, len(proxy_set.findings)
    min_known_fraction = compute_min_known_fraction(run.sites)
    return Population("tabular", run.sites, *shape, min_known_fraction=min_known_fraction)


@lru_cache(maxsize=1)
def read_secret(run: Run) -> bytes:
    return bytes.fromhex(NodeDirectory(run.node_path).secrets.cluster_secret)


@lru_cache(maxsize=1)
def list_checked_images(run: Run) -> np.ndarray:
    image_count = build_population(run).image_count
    return select_checked_images(read_secret(run), image_count, AggregationSettings())


@dataclass(frozen=True)
class RecordedUploads:
    """Each site records its votes on the checked images, and the digest of all of its votes."""

    run: Run
    image_count: int
    finding_count: int
    round_number: int

    def save_upload(self, site_index: int, upload: np.ndarray) -> None:
        shape, phase = upload.shape, votes.get_rounding_phase(site_index)
        block_size = votes.get_block_image_count(*shape)
        shard_size = FOUR_BIT_FORMAT.get_shard_image_count(*shape, AggregationSettings())
        assert shard_size == block_size, f"a shard has {shard_size} of {block_size} images"
        blocks = [
            FOUR_BIT_FORMAT.encode_block(upload[start : start + block_size].T, phase)
            for start in range(0, len(upload), block_size)
        ]
        offsets = self.split_by_block(list_checked_images(self.run) % block_size)
        np.savez_compressed(
            self._get_path(site_index),
            votes=np.hstack(list(map(FOUR_BIT_FORMAT.extract_votes, blocks, offsets))),
            digest=hash_slices(read_secret(self.run), blocks),
        )

    def is_bad(self, site_index):
        return bool(build_population(self.run).is_bad[site_index])

    def get_roster(self, site_index):
        return build_population(self.run).rosters[site_index]

    def select_votes(self, site_index, image_indices):
        columns, part_ends = _locate_votes(self, image_indices.tobytes())
        return np.split(_read_votes(self._get_path(site_index))[:, columns], part_ends[:-1], axis=1)

    def get_vote_digest(self, secret, settings, site_index):
        with np.load(self._get_path(site_index)) as record:
            return str(record["digest"])

    def _get_path(self, site_index: int) -> Path:
        return self.run.record_directory / f"votes-{self.round_number}-{site_index}.npz"

    def split_by_block(self, values: np.ndarray) -> list[np.ndarray]:
        """Split one value per checked image by the block of that image."""
        step = votes.get_block_image_count(self.image_count, self.finding_count)
        block_starts = range(step, self.image_count, step)
        return np.split(values, list_checked_images(self.run).searchsorted(block_starts))


@lru_cache(maxsize=1)
def _locate_votes(uploads: RecordedUploads, index_bytes: bytes) -> tuple[np.ndarray, np.ndarray]:
    """Return a record's columns with the ranges and votes of some images, and each block's end."""
    is_selected = np.isin(list_checked_images(uploads.run), np.frombuffer(index_bytes, np.int64))
    is_range = np.ones(votes.RANGE_SIZE, np.bool_)
    masks = [np.append(is_range, mask) for mask in uploads.split_by_block(is_selected)]
    return np.flatnonzero(np.concatenate(masks)), np.cumsum([mask.sum() for mask in masks])


@lru_cache(maxsize=1024)
def _read_votes(path: Path) -> np.ndarray:
    with np.load(path) as record:
        return record["votes"]


class UnattendedSimulation(SiteSimulation):
    """Records Unix times as teacher waits, because 1,000 machines would exceed the limits of the
    one operator token if each asked for the close time. `check` subtracts it."""

    def get_close_time(self, round_number: int) -> float:
        return 0


@click.group(help=__doc__, context_settings={"show_default": True})
@click.option("--credentials", required=True, type=Path, help="admin.toml, beside node-0.")
@click.option("--record-directory", required=True, type=Path)
@click.option("--sites", default=991, type=click.IntRange(1))
@click.option("--rounds", default=4, type=click.IntRange(1))
@click.option("--start-at", default=0.0, help="Unix time of the first uploads.")
@click.option("--period-seconds", default=0.0, help="From one round's uploads to the next's.")
@click.pass_context
def main(context, **options):
    context.obj = Run(**options)
    context.obj.record_directory.mkdir(parents=True, exist_ok=True)


@main.command("control")
@click.option("--close-after-seconds", default=600.0, help="Close a round that still lacks sites.")
@click.pass_obj
def control_rounds(run: Run, close_after_seconds: float):
    """Enrol the sites, and save each round's report before it is archived."""
    with run.connect_operator() as operator:
        enrol_population(operator, build_population(run))
        click.echo(f"Enrolled {run.sites} sites")
        for number in range(1, run.rounds + 1):
            close_time = max(run.get_start_time(number), time.time()) + close_after_seconds
            while (report := operator.get_round(number)).state != "published":
                if report.state == "open" and time.time() > close_time:
                    operator.close_round(number)
                time.sleep(POLL_SECONDS)
            save_round_report(operator.transport, run.record_directory, number)
            seconds = (report.published_at - report.closed_at).total_seconds()
            click.echo(f"Round {number}: {report.upload_count} uploads, published in {seconds} s")


@main.command("run")
@click.option("--range", "range_text", required=True, metavar="FIRST[-LAST]")
@click.pass_obj
def run_sites(run: Run, range_text: str):
    """Train, upload, download and distill, and record each round as soon as it ends."""
    logging.getLogger("petrel.client").setLevel(logging.ERROR)
    population, indices = build_population(run), parse_range(range_text, run.sites)
    with (
        run.connect_operator() as operator,
        tempfile.TemporaryDirectory(prefix="petrel-sites-") as directory,
        UnattendedSimulation(
            operator, population, indices, Path(directory), TIMEOUT_SECONDS
        ) as sites,
    ):
        for number in range(1, run.rounds + 1):
            result = sites.run_round(number, run.get_start_time(number))
            for site_index, upload in zip(indices, sites.last_uploads, strict=True):
                RecordedUploads(run, *upload.shape, number).save_upload(site_index, upload)
            path = run.record_directory / f"result-{number}-{indices.start}.json"
            path.write_bytes(msgspec.json.encode(result))


def read_result(path: Path) -> RoundResult:
    result = msgspec.json.decode(path.read_bytes(), type=RoundResult)
    report_bytes = path.with_name(f"round-{result.round}.json").read_bytes()
    close_time = msgspec.json.decode(report_bytes, type=RoundReport).closed_at.timestamp()
    sites = [
        replace(site, teacher_wait_seconds=site.teacher_wait_seconds - close_time)
        for site in result.sites
    ]
    return replace(result, sites=sites)


@main.command("check")
@click.pass_obj
def check_rounds(run: Run):
    """Print each round's summary, and compare sampled cells of its teacher with the reference."""
    report = build_report(map(read_result, run.record_directory.glob("result-*.json")))
    click.echo(msgspec.json.Encoder().encode_lines(report.summaries), nl=False)
    run_check(run.credentials, run.node_path, run.record_directory, partial(RecordedUploads, run))


if __name__ == "__main__":
    main()
