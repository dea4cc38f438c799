"""Recompute sampled cells of every teacher version, and compare them with the published ones.

The site statistics and the noise come from `petrel.aggregation`, and the rest from `reference`.
A check directory holds each round's report, and the sampled cells' state between runs.
"""

import hashlib
import multiprocessing
import os
import sys
from collections.abc import Callable, Iterable
from concurrent.futures import Executor, ProcessPoolExecutor
from functools import cache, partial
from pathlib import Path
from typing import Protocol

import msgspec
import numpy as np
from numpy.typing import NDArray
from threadpoolctl import threadpool_limits

from load_suite.reference import ReferenceFinding
from petrel import aggregation
from petrel.aggregation.levels import build_raw_tables
from petrel.aggregation.noise import sample_noise
from petrel.aggregation.statistics import Group
from petrel.client.network.transport import Transport
from petrel.client.operator import OperatorClient
from petrel.protocol.aggregation_settings import AggregationSettings
from petrel.protocol.codes import NAN_CODE, Codes
from petrel.protocol.errors import PetrelError, VerificationError
from petrel.protocol.messages import Manifest
from petrel.protocol.operator.rounds import RoundInputsReport, RoundReport
from petrel.protocol.signatures import decode_signed
from petrel.protocol.vote_formats import FOUR_BIT_FORMAT
from petrel.protocol.votes import RANGE_SIZE, Rows, compute_levels, get_ranges
from petrel.server.config import NodeDirectory
from petrel.simulation.enrolment import parse_site_index

SAMPLED_IMAGE_COUNT = 500
MAX_PROCESS_COUNT = 8
SITES_PER_TASK = 10
IMAGES_PER_TASK = 1000
STATE_FILE = "cells.npz"


class CheckResult(msgspec.Struct, frozen=True, tag="check"):
    """The eligible fractions show whether the rule treats the synthetic sites like real ones."""

    round: int
    checked_cell_count: int
    withheld_cell_count: int
    eligible_honest_fraction: float
    eligible_bad_fraction: float


def save_round_report(transport: Transport, check_directory: Path, round_number: int) -> Path:
    """Copy a published round's report, which loses its inputs when the round is archived."""
    path = check_directory / f"round-{round_number}.json"
    if not path.exists():
        check_directory.mkdir(mode=0o700, exist_ok=True)
        response = transport.send_request("GET", f"/v1/admin/rounds/{round_number}")
        path.write_bytes(response.body)
    return path


def select_checked_images(
    secret: bytes, image_count: int, settings: AggregationSettings
) -> NDArray[np.int64]:
    """Return evenly spaced images, which reach every shard, and the pool, which the rule reads."""
    spaced_indices = np.linspace(0, image_count - 1, SAMPLED_IMAGE_COUNT).round().astype(np.int64)
    return np.union1d(
        spaced_indices, aggregation.select_pool_indices(secret, image_count, settings)
    )


class Uploads(Protocol):
    """What the sites sent in one round, by the index in each site's name. It is picklable."""

    image_count: int
    finding_count: int
    round_number: int

    def is_bad(self, site_index: int) -> bool: ...

    def get_roster(self, site_index: int) -> NDArray[np.bool_]: ...

    def select_votes(self, site_index: int, image_indices: NDArray[np.int64]) -> list[Rows]:
        """Return parts that `VoteFormat.build_sample` accepts."""

    def get_vote_digest(self, secret: bytes, settings: AggregationSettings, site_index: int) -> str:
        """Return the digest of all of the site's votes, which the noise key covers."""


def hash_slices(secret: bytes, slices: Iterable[Rows]) -> str:
    hasher = aggregation.create_vote_hasher(secret)
    for votes in slices:
        hasher.update(votes.ravel().data)
    return hasher.hexdigest()


def check_teachers(
    operator: OperatorClient,
    node: NodeDirectory,
    check_directory: Path,
    executor: Executor,
    get_uploads: Callable[[int, int, int], Uploads],
) -> list[CheckResult]:
    """Check the versions that no earlier call checked. Raises VerificationError if one differs.

    `get_uploads` takes the image count, the finding count and the round number.
    """
    transport, proxy_set = operator.transport, node.config.proxy_set
    site_names = {site.index: site.name for site in operator.list_sites()}
    secret, state_path = bytes.fromhex(node.secrets.cluster_secret), check_directory / STATE_FILE
    checked_version = 0
    if state_path.exists():
        with np.load(state_path) as saved:
            checked_version, image_indices, state = (
                int(saved["version"]),
                saved["images"],
                saved["state"],
            )
    # A large check takes minutes, in which the cluster may stop.
    versions = []
    for version in range(checked_version + 1, _fetch_manifest(transport, "latest").version + 1):
        manifest = _fetch_manifest(transport, version)
        report_path = save_round_report(transport, check_directory, manifest.round)
        versions.append((version, manifest, report_path, _fetch_codes(transport, manifest)))
    results = []
    for version, manifest, report_path, codes in versions:
        recorded = msgspec.json.decode(report_path.read_bytes(), type=RoundReport).inputs
        if recorded is None:
            raise PetrelError(
                f"version {version} cannot be checked: round {manifest.round} is archived, and "
                f"{check_directory} had no copy of its inputs; use a new cluster"
            )
        if version == 1:
            image_indices = select_checked_images(secret, proxy_set.image_count, recorded.settings)
            state = np.zeros((len(image_indices), len(proxy_set.findings)), np.uint32)
        replay = RoundReplay(
            secret,
            recorded,
            [parse_site_index(site_names[index]) for index in recorded.site_indices],
            get_uploads(proxy_set.image_count, len(proxy_set.findings), manifest.round),
            executor,
        )
        state = replay.release_cells(version, image_indices, state)
        expected = aggregation.get_teacher_codes(state)
        actual = codes[image_indices]
        if len(differences := np.argwhere(actual != expected)):
            row, finding_index = differences[0]
            raise VerificationError(
                f"version {version} differs from the reference in {len(differences)} of "
                f"{expected.size} sampled cells; image {image_indices[row]}, finding "
                f"{finding_index} has code {actual[row, finding_index]}, expected "
                f"{expected[row, finding_index]}"
            )
        np.savez(state_path, version=version, images=image_indices, state=state)
        results.append(
            CheckResult(
                manifest.round,
                expected.size,
                int((expected == NAN_CODE).sum()),
                replay.get_eligible_fraction(is_bad=False),
                replay.get_eligible_fraction(is_bad=True),
            )
        )
    return results


class RoundReplay:
    """One round, derived from the predictions that the sites sent."""

    def __init__(
        self,
        secret: bytes,
        recorded: RoundInputsReport,
        load_indices: list[int],
        predictions: Uploads,
        executor: Executor,
    ) -> None:
        """`load_indices` gives each uploader's index in `predictions`."""
        self._secret = secret
        self._recorded = recorded
        self._predictions = predictions
        self._load_indices = load_indices
        self._executor = executor
        exclusions = set(recorded.exclusions)
        is_limited = np.array(
            [
                [(site_index, index) in exclusions for index in range(predictions.finding_count)]
                for site_index in recorded.site_indices
            ]
        )
        self._inputs = aggregation.RoundInputs(
            round_number=predictions.round_number,
            settings=recorded.settings,
            site_indices=recorded.site_indices,
            may_vote=np.array([predictions.get_roster(index) for index in load_indices]),
            fault_budgets=recorded.fault_budgets,
            is_limited=is_limited,
        )

    def release_cells(
        self, version: int, image_indices: NDArray[np.int64], parent_state: NDArray[np.uint32]
    ) -> NDArray[np.uint32]:
        """Return the next state [image, finding] of `image_indices`, which include the pool."""
        self._statistics = self._analyze_sample(version, image_indices, parent_state)
        noise_key = self._derive_noise_key()
        starts = range(0, len(image_indices), IMAGES_PER_TASK)
        parts = [slice(start, start + IMAGES_PER_TASK) for start in starts]
        tasks = [
            self._executor.submit(
                _release_uploads,
                partial(release_images, self._inputs, self._statistics, noise_key),
                partial(_select_votes, self._predictions, self._load_indices),
                image_indices[part],
                parent_state[part],
            )
            for part in parts
        ]
        return np.concatenate([task.result() for task in tasks])

    def get_eligible_fraction(self, is_bad: bool) -> float:
        rows = [self._predictions.is_bad(index) == is_bad for index in self._load_indices]
        eligible_count = float(self._statistics.is_eligible[rows].sum())
        return round(eligible_count / max(1, int(self._inputs.may_vote[rows].sum())), 3)

    def _analyze_sample(
        self, version: int, image_indices: NDArray[np.int64], parent_state: NDArray[np.uint32]
    ) -> aggregation.SiteStatistics:
        inputs = self._inputs
        sample_indices = aggregation.select_sample_indices(
            self._secret, inputs.round_number, self._predictions.image_count, inputs.settings
        )
        site_groups = [
            self._load_indices[start : start + SITES_PER_TASK]
            for start in range(0, len(self._load_indices), SITES_PER_TASK)
        ]
        build_sample = partial(_build_sample, self._predictions, sample_indices)
        sample = np.concatenate(list(self._executor.map(build_sample, site_groups)))
        votes, levels = FOUR_BIT_FORMAT.read_sample(sample.swapaxes(0, 1))
        parent_sample = parent_state[image_indices.searchsorted(sample_indices)].T
        samples = map(aggregation.FindingSample, votes, parent_sample, levels)
        analyses = self._executor.map(
            partial(_analyze_finding, self._secret, inputs, version),
            range(self._predictions.finding_count),
            samples,
        )
        return aggregation.merge_analyses(inputs, list(analyses))

    def _derive_noise_key(self) -> bytes:
        inputs = self._inputs
        vote_digests = self._executor.map(
            partial(self._predictions.get_vote_digest, self._secret, inputs.settings),
            self._load_indices,
            chunksize=SITES_PER_TASK,
        )
        parent_sha256 = self._recorded.parent_state_sha256
        return aggregation.derive_noise_key(
            self._secret, inputs, self._statistics, list(vote_digests), parent_sha256
        )


def _select_votes(
    uploads: Uploads, site_indices: list[int], image_indices: NDArray[np.int64]
) -> list[Rows]:
    """Return the parts of `Uploads.select_votes`, [site, finding, byte]."""
    sites = [uploads.select_votes(site_index, image_indices) for site_index in site_indices]
    return [np.stack(parts) for parts in zip(*sites, strict=True)]


def _build_sample(
    uploads: Uploads, image_indices: NDArray[np.int64], site_indices: list[int]
) -> Rows:
    return FOUR_BIT_FORMAT.build_sample(_select_votes(uploads, site_indices, image_indices))


def _release_uploads(
    release: Callable[..., NDArray[np.uint32]],
    select_votes: Callable[[NDArray[np.int64]], list[Rows]],
    image_indices: NDArray[np.int64],
    parent_state: NDArray[np.uint32],
) -> NDArray[np.uint32]:
    """The task generates its own votes, so that no process holds those of all checked images."""
    return release(image_indices, select_votes(image_indices), parent_state)


def release_images(
    inputs: aggregation.RoundInputs,
    statistics: aggregation.SiteStatistics,
    noise_key: bytes,
    image_indices: NDArray[np.int64],
    parts: list[Rows],
    parent_state: NDArray[np.uint32],
) -> NDArray[np.uint32]:
    """Like `combine_shard`, with the reference implementation and for any `image_indices`."""
    finding_count = parent_state.shape[1]
    levels = [compute_levels(get_ranges(part)) for part in parts]
    tables = list(map(statistics.build_tables, levels))
    raw_tables = list(map(build_raw_tables, levels))

    def decode_votes(part_tables: list[Rows], rows: NDArray[np.intp], index: int) -> Rows:
        return np.hstack(
            [
                np.take_along_axis(table[rows, index], part[rows, index, RANGE_SIZE:], axis=1)
                for table, part in zip(part_tables, parts, strict=True)
            ]
        )

    @cache
    def sample_pass(pass_index: int) -> NDArray[np.int64]:
        first_cells = (image_indices * finding_count).tolist()
        rows = [sample_noise(noise_key, pass_index, cell, finding_count) for cell in first_cells]
        return np.array(rows, np.int64)

    def sample_finding(finding_index: int, pass_index: int) -> NDArray[np.int64]:
        return sample_pass(pass_index)[:, finding_index]

    state = np.empty_like(parent_state)
    for index, parameters in enumerate(statistics.findings):
        rows = np.flatnonzero(statistics.is_eligible[:, index])
        finding = ReferenceFinding(
            decode_votes(tables, rows, index),
            decode_votes(raw_tables, rows, index),
            int(statistics.flat_voter_counts[index]),
            statistics.weights[rows, index].astype(np.int64),
            statistics.sites["prior"][rows, index].astype(np.int64),
            statistics.sites["group"][rows, index] == Group.CONCENTRATED,
            statistics.is_in_limited_correlated_group[rows, index],
            inputs.settings,
            inputs.fault_budgets[index],
            int(inputs.get_cell_quorums(statistics.is_eligible.sum(axis=0).tolist())[index]),
            int(inputs.safe_vote_counts[index]),
            inputs.round_number,
            parameters.window,
            parameters.step,
            parameters.precision,
            parameters.outlier_step,
            parameters.stride,
            parameters.support_width,
            parameters.has_level_correction,
            bool(parameters.has_hard_votes),
            partial(sample_finding, index),
        )
        state[:, index] = finding.release_cells(parent_state[:, index])
    return state


def _analyze_finding(
    secret: bytes,
    inputs: aggregation.RoundInputs,
    version: int,
    finding_index: int,
    sample: aggregation.FindingSample,
) -> bytes:
    with threadpool_limits(1):
        return aggregation.analyze_finding(secret, inputs, version, finding_index, sample)


def _fetch_manifest(transport: Transport, version: int | str) -> Manifest:
    response = transport.send_request("GET", f"/v1/teachers/{version}")
    return decode_signed(response.body, Manifest, transport.credentials.signing_public_keys)


def _fetch_codes(transport: Transport, manifest: Manifest) -> Codes:
    content = transport.send_request("GET", f"/v1/teachers/{manifest.version}/codes").body
    if hashlib.sha256(content).hexdigest() != manifest.codes_sha256:
        raise VerificationError(
            f"the codes of version {manifest.version} do not match its manifest"
        )
    return np.frombuffer(content, np.uint8).reshape(manifest.image_count, -1)


def run_check(
    credentials_path: Path,
    node_path: Path,
    check_directory: Path,
    get_uploads: Callable[[int, int, int], Uploads],
) -> None:
    """Print one JSON line per checked version, or exit with the difference."""
    process_count = min(len(os.sched_getaffinity(0)), MAX_PROCESS_COUNT)
    try:
        # Threads would contend for the GIL at every shard, and be slower than one process.
        with (
            ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn")) as executor,
            OperatorClient.from_credentials(credentials_path, retry_seconds=60) as operator,
        ):
            node = NodeDirectory(node_path)
            for result in check_teachers(operator, node, check_directory, executor, get_uploads):
                print(msgspec.json.encode(result).decode())
    except PetrelError as error:
        sys.exit(str(error))
