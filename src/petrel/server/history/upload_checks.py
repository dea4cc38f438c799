"""Compares each upload of a published round with its teacher, before the uploads are deleted."""

import asyncio
from contextlib import suppress
from dataclasses import dataclass

import numpy as np
import structlog
from numpy.typing import NDArray

from petrel.etcd.store import MetadataStore
from petrel.etcd.transaction import Snapshot
from petrel.metadata import history, records
from petrel.metadata.history import CHECKS_FILE
from petrel.protocol.codes import Codes, decode_codes
from petrel.protocol.errors import ApiError
from petrel.protocol.site_report import UploadProblem
from petrel.protocol.vote_formats import VoteFormat
from petrel.protocol.votes import Probabilities, Rows
from petrel.server.blobs.archive import Archive
from petrel.server.blobs.teacher_codes import TeacherCodes
from petrel.server.concurrency import run_on_cpu
from petrel.server.history import feedback
from petrel.server.history.feedback import Streaks
from petrel.server.history.files import HistoryFiles
from petrel.server.history.teacher_rows import read_teacher_rows
from petrel.server.publishing.workspace import RoundWorkspace, Workspaces

TIMEOUT_SECONDS = 60
MAX_ATTEMPT_COUNT = 3
RETRY_DELAY_SECONDS = 0.5

logger = structlog.get_logger()


@dataclass(frozen=True)
class UploadChecker:
    store: MetadataStore
    archive: Archive
    codes: TeacherCodes
    files: HistoryFiles
    workspaces: Workspaces

    async def list_problems(self, snapshot: Snapshot, site_name: str) -> list[UploadProblem]:
        """Raises ApiError."""
        site_index = snapshot.get_all(records.SITES)[site_name].index
        return feedback.list_problems((await self._read_streaks(snapshot)).get(site_index, {}))

    async def check_round(self, number: int) -> None:
        """Skip a round that keeps failing, so that its uploads are still deleted promptly."""
        reason = f"no result in {TIMEOUT_SECONDS} s"
        with suppress(TimeoutError):
            async with asyncio.timeout(TIMEOUT_SECONDS):
                for attempt_index in range(MAX_ATTEMPT_COUNT):
                    await asyncio.sleep(attempt_index * RETRY_DELAY_SECONDS)
                    try:
                        await self._check_uploads(number)
                        return
                    except ApiError as error:
                        reason = error.detail
        logger.warning("upload check skipped", round=number, reason=reason)

    async def _check_uploads(self, number: int) -> None:
        if number <= history.get_last_number(self.store.snapshot, CHECKS_FILE):
            return
        workspace = await self.workspaces.open_workspace(number, "published")
        closed, geometry, snapshot = workspace.closed, workspace.plan.geometry, self.store.snapshot
        manifest = await self.archive.find_manifest(snapshot, closed.round.teacher_version or 0)
        closure = snapshot.get(records.CLOSURES, number)
        if manifest is None or closure is None:
            return
        parts, image_indices = await _read_votes(workspace)
        teacher_codes = await read_teacher_rows(self.codes, manifest, image_indices)
        streaks = dict(await self._read_streaks(snapshot))

        def check_upload(row: int, site_index: int) -> None:
            values = _decode_votes(geometry.vote_format, [part[row] for part in parts])
            roster_mask = int(closure.roster_masks[site_index], 16)
            values[[not roster_mask >> bit & 1 for bit in range(len(values))]] = np.nan
            kinds = feedback.diagnose_upload(values, teacher_codes, manifest.findings)
            streaks[site_index] = feedback.extend_streaks(
                streaks.get(site_index, {}), kinds, number
            )

        for row, upload in enumerate(closed.uploads):
            await run_on_cpu(check_upload, row, upload.site_index)
        change = await self.files.write_file(snapshot, CHECKS_FILE, streaks, number)
        await self.store.run_transaction(history.replace_files, {CHECKS_FILE: change})

    async def _read_streaks(self, snapshot: Snapshot) -> dict[int, Streaks]:
        """By site index."""
        return await self.files.read_file(snapshot, CHECKS_FILE, dict[int, Streaks]) or {}


async def _read_votes(workspace: RoundWorkspace) -> tuple[list[Codes], NDArray[np.int64]]:
    """Return the checked votes [site, finding, byte] of each shard, and all their images."""
    geometry, parts, image_indices = workspace.plan.geometry, [], []
    for index, offsets in feedback.select_checked_shards(geometry, workspace.closed.round.number):
        extract_votes = geometry.vote_format.extract_votes
        parts.append(await workspace.run_on_tile(index, extract_votes, offsets))
        image_indices.append(geometry.get_image_range(index).start + offsets)
    return parts, np.concatenate(image_indices)


def _decode_votes(vote_format: VoteFormat, parts: list[Rows]) -> Probabilities:
    codes, levels = vote_format.read_sample(vote_format.build_sample(parts))
    if levels is None:
        return decode_codes(codes)
    logits = np.take_along_axis(levels, codes, axis=1)
    return np.asarray(1 / (1 + np.exp(-logits)), np.float16)
