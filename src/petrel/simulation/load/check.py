"""Recompute sampled cells of every teacher version, and compare them with the published ones.

The site statistics and the noise come from `petrel.aggregation`, and the rest from `reference`.
The benchmark runs this module with the nodes' interpreter, so that both use the same rule:

    python -m petrel.simulation.load.check CREDENTIALS NODE_DIRECTORY CHECK_DIRECTORY

CHECK_DIRECTORY holds each round's report, and the sampled cells' state between runs.
"""

import hashlib
import multiprocessing
import os
import sys
from concurrent.futures import Executor, ProcessPoolExecutor
from functools import lru_cache, partial
from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray
from threadpoolctl import threadpool_limits

from petrel import aggregation
from petrel.aggregation.noise import sample_noise
from petrel.client.operator import OperatorClient
from petrel.client.transport import Transport
from petrel.protocol.admin_messages import RoundInputsReport, RoundReport
from petrel.protocol.aggregation_settings import AggregationSettings
from petrel.protocol.codes import NAN_CODE, Codes
from petrel.protocol.errors import PetrelError, VerificationError
from petrel.protocol.messages import Manifest
from petrel.protocol.signatures import decode_signed
from petrel.server.config import NodeDirectory
from petrel.simulation.enrolment import parse_site_index
from petrel.simulation.load.bodies import RoundPredictions, is_bad_site
from petrel.simulation.load.reference import ReferenceCell

SAMPLED_IMAGE_COUNT = 500
MAX_PROCESS_COUNT = 8
SITES_PER_TASK = 10
STATE_FILE = "cells.json"


class CheckState(msgspec.Struct):
    version: int
    cells: list[list[ReferenceCell]]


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


def check_teachers(
    operator: OperatorClient, node: NodeDirectory, check_directory: Path, executor: Executor
) -> list[CheckResult]:
    """Check the versions that no earlier call checked. Raises VerificationError if one differs."""
    transport, proxy_set = operator.transport, node.config.proxy_set
    site_names = {site.index: site.name for site in operator.list_sites()}
    # Evenly spaced images include the first and the last, and reach every shard of a large set.
    image_indices = np.unique(
        np.linspace(0, proxy_set.image_count - 1, SAMPLED_IMAGE_COUNT).round().astype(np.int64)
    )
    state_path = check_directory / STATE_FILE
    state = CheckState(0, [[ReferenceCell() for _ in proxy_set.findings] for _ in image_indices])
    if state_path.exists():
        state = msgspec.json.decode(state_path.read_bytes(), type=CheckState)
    results = []
    for version in range(state.version + 1, _fetch_manifest(transport, "latest").version + 1):
        manifest = _fetch_manifest(transport, version)
        report_path = save_round_report(transport, check_directory, manifest.round)
        recorded = msgspec.json.decode(report_path.read_bytes(), type=RoundReport).inputs
        if recorded is None:
            raise PetrelError(
                f"version {version} cannot be checked: round {manifest.round} is archived, and "
                f"{check_directory} had no copy of its inputs; use a new cluster"
            )
        replay = RoundReplay(
            bytes.fromhex(node.secrets.cluster_secret),
            recorded,
            [parse_site_index(site_names[index]) for index in recorded.site_indices],
            RoundPredictions(proxy_set.image_count, len(proxy_set.findings), manifest.round),
            executor,
        )
        expected = replay.release_cells(image_indices, state.cells)
        actual = _fetch_codes(transport, manifest)[image_indices]
        if len(differences := np.argwhere(actual != expected)):
            row, finding_index = differences[0]
            raise VerificationError(
                f"version {version} differs from the reference in {len(differences)} of "
                f"{expected.size} sampled cells; image {image_indices[row]}, finding "
                f"{finding_index} has code {actual[row, finding_index]}, expected "
                f"{expected[row, finding_index]}"
            )
        state.version = version
        state_path.write_bytes(msgspec.json.encode(state))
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
    """One round's statistics and noise key, derived from the predictions that the sites sent."""

    def __init__(
        self,
        secret: bytes,
        recorded: RoundInputsReport,
        load_indices: list[int],
        predictions: RoundPredictions,
        executor: Executor,
    ) -> None:
        """`load_indices` gives each uploader's index in `predictions`."""
        self._secret = secret
        self._predictions = predictions
        self._load_indices = load_indices
        findings = range(predictions.finding_count)
        exclusions = set(recorded.exclusions)
        may_vote = [
            [(site_index, finding_index) not in exclusions for finding_index in findings]
            for site_index in recorded.site_indices
        ]
        self._inputs = inputs = aggregation.RoundInputs(
            round_number=predictions.round_number,
            settings=recorded.settings,
            site_indices=recorded.site_indices,
            may_vote=np.array(may_vote),
            fault_budgets=recorded.fault_budgets,
        )
        sample = self._select_votes(
            aggregation.select_sample_indices(
                secret, predictions.round_number, predictions.image_count, recorded.settings
            )
        )
        analyses = executor.map(partial(_analyze_finding, inputs), findings, sample.swapaxes(0, 1))
        shape = (predictions.image_count, predictions.finding_count)
        vote_digests = executor.map(
            partial(_compute_vote_digest, secret, inputs.settings, shape, inputs.round_number),
            load_indices,
            chunksize=SITES_PER_TASK,
        )
        self._statistics = aggregation.merge_analyses(inputs, list(analyses))
        self._noise_key = aggregation.derive_noise_key(
            secret, inputs, self._statistics, list(vote_digests), recorded.parent_state_sha256
        )

    def release_cells(
        self, image_indices: NDArray[np.int64], cells: list[list[ReferenceCell]]
    ) -> Codes:
        """Advance `cells` [image, finding] by this round, and return their codes."""
        votes = np.take_along_axis(self._statistics.tables, self._select_votes(image_indices), 2)
        finding_count = self._predictions.finding_count
        codes = np.empty((len(image_indices), finding_count), np.uint8)
        for row, finding_index in np.ndindex(codes.shape):
            weak_votes = votes[self._statistics.is_weak[:, finding_index], finding_index, row]
            codes[row, finding_index] = cells[row][finding_index].release_code(
                votes[self._statistics.is_eligible[:, finding_index], finding_index, row],
                self._inputs.fault_budgets[finding_index],
                self._inputs.settings,
                partial(
                    self._sample_noise, int(image_indices[row]) * finding_count + finding_index
                ),
                int((weak_votes != NAN_CODE).sum()),
            )
        return codes

    def get_eligible_fraction(self, is_bad: bool) -> float:
        rows = self._statistics.is_eligible[
            [is_bad_site(index) == is_bad for index in self._load_indices]
        ]
        return round(float(rows.sum()) / max(1, rows.size), 3)

    def _sample_noise(self, cell_index: int, kept_count: int) -> int:
        kept_counts = np.array([kept_count], np.int32)
        return int(sample_noise(self._noise_key, cell_index, kept_counts, self._inputs.settings)[0])

    def _select_votes(self, image_indices: NDArray[np.int64]) -> Codes:
        return np.stack(
            [self._predictions.select_votes(index, image_indices) for index in self._load_indices]
        )


def _analyze_finding(inputs: aggregation.RoundInputs, finding_index: int, sample: Codes) -> bytes:
    with threadpool_limits(1):
        return aggregation.analyze_finding(inputs, finding_index, np.ascontiguousarray(sample))


_get_predictions = lru_cache(maxsize=1)(RoundPredictions)


def _compute_vote_digest(
    secret: bytes,
    settings: AggregationSettings,
    shape: tuple[int, int],
    round_number: int,
    load_index: int,
) -> str:
    step = aggregation.get_shard_image_count(shape[1], settings)
    hasher = aggregation.create_vote_hasher(secret)
    for votes in _get_predictions(*shape, round_number).iterate_shards(load_index, step):
        hasher.update(votes.ravel().data)
    return hasher.hexdigest()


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


def main() -> None:
    credentials_path, node_path, check_directory = map(Path, sys.argv[1:])
    process_count = min(len(os.sched_getaffinity(0)), MAX_PROCESS_COUNT)
    try:
        # Threads would contend for the GIL at every shard, and be slower than one process.
        with (
            ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn")) as executor,
            OperatorClient.from_credentials(credentials_path, retry_seconds=60) as operator,
        ):
            node = NodeDirectory(node_path)
            for result in check_teachers(operator, node, check_directory, executor):
                print(msgspec.json.encode(result).decode())
    except PetrelError as error:
        sys.exit(str(error))


if __name__ == "__main__":
    main()
