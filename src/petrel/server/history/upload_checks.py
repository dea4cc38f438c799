"""Compares each upload of a published round with its teacher, before the uploads are deleted.

The coordinator spreads batches of uploads over the nodes, and records the results.
"""

import asyncio
from contextlib import suppress
from dataclasses import dataclass
from itertools import chain
from math import ceil

import msgspec
import numpy as np
import structlog
from numpy.typing import NDArray

from petrel.etcd.store import MetadataStore
from petrel.etcd.transaction import Snapshot
from petrel.metadata import records
from petrel.metadata.teachers import history
from petrel.metadata.teachers.history import CHECKS_FILE
from petrel.protocol.codes import decode_codes
from petrel.protocol.errors import ApiError, ConflictError
from petrel.protocol.site_report import ProblemKind, UploadProblem
from petrel.protocol.vote_formats import VoteFormat
from petrel.protocol.votes import Probabilities, Rows
from petrel.rpc.peers import Peers
from petrel.rpc.tasks import translate_defects
from petrel.server.blobs.archive import Archive
from petrel.server.blobs.teacher_codes import TeacherCodes
from petrel.server.concurrency import run_on_cpu
from petrel.server.fragments.tiles import UploadSet
from petrel.server.history import feedback
from petrel.server.history.feedback import Streaks
from petrel.server.history.files import HistoryFiles
from petrel.server.history.teacher_rows import read_teacher_rows
from petrel.server.methods.publishing import DIAGNOSE_UPLOADS, UploadCheckRequest
from petrel.server.publishing.job_scheduler import dispatch_jobs
from petrel.server.publishing.workspace import Workspaces
from petrel.server.stage_timer import StageTimer
from petrel.storage.encryption import Keyring

TIMEOUT_SECONDS = 60
MAX_ATTEMPT_COUNT = 3
RETRY_DELAY_SECONDS = 0.5
BATCH_UPLOAD_COUNT = 128
PURPOSE = "upload-checks"

Diagnosis = dict[str, ProblemKind | None]
EncodedStreaks = dict[int, msgspec.Raw]
"""By site index. Decoding the Streaks of all sites at once would hold the GIL."""

logger = structlog.get_logger()


@dataclass(frozen=True)
class UploadChecker:
    store: MetadataStore
    archive: Archive
    codes: TeacherCodes
    files: HistoryFiles
    workspaces: Workspaces
    peers: Peers
    keyring: Keyring

    async def list_problems(self, snapshot: Snapshot, site_name: str) -> list[UploadProblem]:
        """Raises ApiError."""
        site_index = snapshot.get_all(records.SITES)[site_name].index
        return feedback.list_problems(
            _decode_streaks(await self._read_streaks(snapshot), site_index)
        )

    async def check_round(self, number: int) -> None:
        """Skip a round that keeps failing, because the next publication waits for it."""
        reason = f"no result in {TIMEOUT_SECONDS} s"
        with suppress(TimeoutError):
            async with asyncio.timeout(TIMEOUT_SECONDS):
                for attempt_index in range(MAX_ATTEMPT_COUNT):
                    await asyncio.sleep(attempt_index * RETRY_DELAY_SECONDS)
                    try:
                        with translate_defects("the upload check"):
                            await self._check_uploads(number)
                        return
                    except ApiError as error:
                        reason = error.detail
        logger.warning("upload check skipped", round=number, reason=reason)

    async def diagnose_uploads(self, request: UploadCheckRequest) -> bytes:
        """Return the encrypted Diagnosis of each upload of the batch. Raises ApiError."""
        number = request.round_number
        workspace = await self.workspaces.open_workspace(number, "published")
        closed, geometry = workspace.closed, workspace.plan.geometry
        if (closure := self.store.snapshot.get(records.CLOSURES, number)) is None:
            raise ConflictError(f"round {number} is archived")
        saved = closed.uploads[request.batch_index * BATCH_UPLOAD_COUNT :][:BATCH_UPLOAD_COUNT]
        stored = [workspace.planner.describe_upload(closed.round, upload) for upload in saved]
        uploads = UploadSet(stored, workspace.plan.placement)
        shards, vote_format, tiles = [], geometry.vote_format, workspace.tiles
        for index, offsets in feedback.select_checked_shards(geometry, number):
            parts = await tiles.run_on_tile(
                uploads, index, _extract_votes, (vote_format, offsets), is_urgent=False
            )
            shards.append(np.concatenate(parts, axis=1))
        roster_masks = [int(closure.roster_masks[upload.site_index], 16) for upload in saved]
        diagnoses = await tiles.pool.run_job(
            _diagnose_votes, vote_format, shards, roster_masks, request
        )
        return self.keyring.seal(PURPOSE, msgspec.msgpack.encode(diagnoses))

    async def _check_uploads(self, number: int) -> None:
        if number <= history.get_last_number(self.store.snapshot, CHECKS_FILE):
            return
        timer, workspace = StageTimer(), await self.workspaces.open_workspace(number, "published")
        closed, geometry, snapshot = workspace.closed, workspace.plan.geometry, self.store.snapshot
        manifest = await self.archive.find_manifest(snapshot, closed.round.teacher_version or 0)
        if manifest is None:
            return
        shards = feedback.select_checked_shards(geometry, number)
        images = np.concatenate([geometry.get_image_range(i).start + each for i, each in shards])
        rows = workspace.plan.get_set_rows(images)
        teacher_codes = (await read_teacher_rows(self.codes, manifest, rows)).tobytes()
        previous = await self._read_streaks(snapshot)

        async def check_batch(node_index: int, batch_index: int) -> bytes:
            request = UploadCheckRequest(number, batch_index, manifest.findings, teacher_codes)
            sealed = await self.peers.call(node_index, DIAGNOSE_UPLOADS, request)
            return self.keyring.unseal(PURPOSE, sealed)

        batches = range(ceil(len(closed.uploads) / BATCH_UPLOAD_COUNT))
        results = await dispatch_jobs(
            batches,
            self.peers.list_operational_nodes(),
            workspace.plan.placement,
            workspace.budget.core_count,
            check_batch,
        )
        site_indices = [upload.site_index for upload in closed.uploads]
        contents = [results[index] for index in batches]
        streaks = await run_on_cpu(_add_diagnoses, previous, site_indices, contents, number)
        change = await self.files.write_file(snapshot, CHECKS_FILE, streaks, number)
        await self.store.run_transaction(history.replace_files, {CHECKS_FILE: change})
        logger.info("uploads checked", round=number, **timer.get_log_fields())

    async def _read_streaks(self, snapshot: Snapshot) -> EncodedStreaks:
        return await self.files.read_file(snapshot, CHECKS_FILE, EncodedStreaks) or {}


def _decode_streaks(streaks: EncodedStreaks, site_index: int) -> Streaks:
    encoded = streaks.get(site_index)
    return {} if encoded is None else msgspec.msgpack.decode(encoded, type=Streaks)


def _add_diagnoses(
    previous: EncodedStreaks, site_indices: list[int], batches: list[bytes], round_number: int
) -> EncodedStreaks:
    """Together, `batches` encode one Diagnosis for each of `site_indices`."""
    decoded = (msgspec.msgpack.decode(batch, type=list[Diagnosis]) for batch in batches)
    streaks = dict(previous)
    for index, kinds in zip(site_indices, chain.from_iterable(decoded), strict=True):
        extended = feedback.extend_streaks(_decode_streaks(previous, index), kinds, round_number)
        streaks[index] = msgspec.Raw(msgspec.msgpack.encode(extended))
    return streaks


def _diagnose_votes(
    vote_format: VoteFormat,
    shards: list[Rows],
    roster_masks: list[int],
    request: UploadCheckRequest,
) -> list[Diagnosis]:
    """`shards` has the checked votes [site, finding, byte] of each."""
    findings, diagnoses = request.findings, []
    teacher_codes = np.frombuffer(request.teacher_codes, np.uint8).reshape(-1, len(findings))
    for row, roster_mask in enumerate(roster_masks):
        values = _decode_votes(vote_format, [votes[row] for votes in shards])
        values[[not roster_mask >> bit & 1 for bit in range(len(values))]] = np.nan
        diagnoses.append(feedback.diagnose_upload(values, teacher_codes, findings))
    return diagnoses


def _extract_votes(
    tile: Rows, _: range, vote_format: VoteFormat, image_offsets: NDArray[np.int64]
) -> Rows:
    return vote_format.extract_votes(tile, image_offsets)


def _decode_votes(vote_format: VoteFormat, parts: list[Rows]) -> Probabilities:
    codes, levels = vote_format.read_sample(vote_format.build_sample(parts))
    if levels is None:
        return decode_codes(codes)
    logits = np.take_along_axis(levels, codes, axis=1)
    return np.asarray(1 / (1 + np.exp(-logits)), np.float16)
