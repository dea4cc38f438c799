"""One round of the sites of one process: upload, wait for the teacher, download it."""

import asyncio
import hashlib
import time
from collections import Counter
from collections.abc import AsyncIterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Literal

import uvloop

from load_suite.bodies import Body, BodyFormat, RoundPredictions
from load_suite.site_client import SiteClient
from load_suite.traffic import BUSY_REPEAT_COUNT, SiteSchedule
from petrel.client.endpoint import create_tls_context
from petrel.client.errors import ProblemError
from petrel.protocol.credentials import Credentials
from petrel.protocol.errors import ErrorCode, PetrelError, VerificationError
from petrel.protocol.messages import Manifest, ProxySetInfo, Receipt

TeacherFile = Literal["patch", "codes", "labels.npy", "sdk"]

PACING_SECONDS = 0.05
HASHED_BODY_COUNT = 2


@dataclass(frozen=True)
class RoundPlan:
    proxy_set: ProxySetInfo
    round_number: int
    parent_version: int
    body_format: BodyFormat
    teacher_file: TeacherFile
    timeout_at: float
    is_distilling: bool
    round_trip_seconds: float
    state_directory: Path

    def create_predictions(self) -> RoundPredictions:
        shape = self.proxy_set.image_count, len(self.proxy_set.findings)
        return RoundPredictions(*shape, self.round_number, self.is_distilling)


@dataclass(frozen=True)
class SiteTimes:
    """Unix times. `receipt_at` is None if the round closed before the upload was saved."""

    schedule: SiteSchedule
    started_at: float
    receipt_at: float | None
    manifest_at: float
    downloaded_at: float


@dataclass
class GroupResult:
    """`teacher_content` is the file that every site of the group received, not yet verified."""

    site_times: list[SiteTimes] = field(default_factory=list)
    manifests: list[Manifest] = field(default_factory=list)
    teacher_content: bytearray = field(default_factory=bytearray)
    teacher_byte_count: int = 0
    verify_seconds: list[float] = field(default_factory=list)
    """SDK sites verify the teacher themselves, and report these two instead of its content."""
    failure_counts: Counter[str] = field(default_factory=Counter)
    upload_cpu_seconds: float = 0
    download_cpu_seconds: float = 0


def run_site_group(
    plan: RoundPlan, schedules: list[SiteSchedule], credentials: list[Credentials]
) -> GroupResult:
    """Run until every site that does not stall holds the teacher file. Raises PetrelError."""
    try:
        return uvloop.run(SiteGroup(plan).run(schedules, credentials))
    except ProblemError as error:  # It cannot be unpickled in the parent process.
        raise PetrelError(f"round {plan.round_number}: a node refused a request: {error}") from None


class SiteGroup:
    def __init__(self, plan: RoundPlan) -> None:
        self._plan = plan
        self._result = GroupResult()
        self._receipts: dict[int, Receipt] = {}
        self._file_sizes: set[int] = set()
        self._download_start_cpu_seconds: float | None = None

    async def run(
        self, schedules: list[SiteSchedule], credentials: list[Credentials]
    ) -> GroupResult:
        plan, result = self._plan, self._result
        asyncio.get_running_loop().set_exception_handler(_log_loop_error)
        predictions = plan.create_predictions()
        bodies = {
            schedule.site_index: predictions.build_body(schedule.site_index, plan.body_format)
            for schedule in schedules
        }
        tls_context = create_tls_context(credentials[0].ca_certificate, None)
        clients = [SiteClient(site, tls_context, result.failure_counts) for site in credentials]
        start_cpu_seconds = time.process_time()
        tasks = {
            schedule: asyncio.create_task(
                self._run_site(client, schedule, bodies[schedule.site_index])
            )
            for client, schedule in zip(clients, schedules, strict=True)
        }
        try:
            async with asyncio.timeout(plan.timeout_at - time.time()):
                result.site_times = await asyncio.gather(
                    *(task for schedule, task in tasks.items() if not schedule.is_stalled)
                )
        except TimeoutError:
            raise PetrelError(
                f"round {plan.round_number} timed out: of this process's {len(tasks)} sites, "
                f"{len(self._receipts)} have a receipt and {len(result.manifests)} a manifest; "
                f"failed requests: {dict(result.failure_counts)}"
            ) from None
        finally:
            for task in tasks.values():
                task.cancel()
            await asyncio.gather(*tasks.values(), return_exceptions=True)
            await asyncio.gather(*(client.close() for client in clients))
        download_start_cpu_seconds = self._download_start_cpu_seconds or time.process_time()
        result.upload_cpu_seconds = download_start_cpu_seconds - start_cpu_seconds
        result.download_cpu_seconds = time.process_time() - download_start_cpu_seconds
        if len(self._file_sizes) > 1:
            raise VerificationError(f"teacher downloads differ in size: {self._file_sizes}")
        for site_index, receipt in list(self._receipts.items())[:HASHED_BODY_COUNT]:
            digest = hashlib.sha256(b"".join(bodies[site_index].chunks)).hexdigest()
            if (receipt.sha256, receipt.round) != (digest, plan.round_number):
                raise VerificationError(f"{receipt} is not for the body with SHA-256 {digest}")
        return result

    async def _run_site(self, client: SiteClient, schedule: SiteSchedule, body: Body) -> SiteTimes:
        await asyncio.sleep(schedule.start_time - time.time())
        started_at = time.time()
        receipt = await self._upload_body(client, schedule, body)
        receipt_at = time.time() if receipt else None
        if receipt:
            self._receipts[schedule.site_index] = receipt
        repetition = asyncio.create_task(self._repeat_upload(client, schedule, body, receipt))
        try:
            manifest = await client.wait_for_manifest(self._plan.parent_version)
            self._download_start_cpu_seconds = (
                self._download_start_cpu_seconds or time.process_time()
            )
            manifest_at = time.time()
            self._result.manifests.append(manifest)
            path = f"/v1/teachers/{manifest.version}/{self._plan.teacher_file}"
            self._file_sizes.add(await client.download_file(path, self._compare_chunk))
            downloaded_at = time.time()
            for _ in range(BUSY_REPEAT_COUNT * schedule.is_busy):
                self._file_sizes.add(await client.download_file(path, self._compare_chunk))
            await repetition
        finally:
            repetition.cancel()
        return SiteTimes(schedule, started_at, receipt_at, manifest_at, downloaded_at)

    async def _upload_body(
        self, client: SiteClient, schedule: SiteSchedule, body: Body
    ) -> Receipt | None:
        plan = self._plan
        try:
            return await client.upload_body(
                plan.round_number,
                plan.proxy_set.id,
                f"load-{plan.round_number}",
                body,
                lambda: _stream_body(body, schedule),
            )
        except ProblemError as error:
            if error.code is not ErrorCode.ROUND_CLOSED:
                raise
            return None

    async def _repeat_upload(
        self, client: SiteClient, schedule: SiteSchedule, body: Body, receipt: Receipt | None
    ) -> None:
        if receipt is None or not schedule.is_busy:
            return
        for _ in range(BUSY_REPEAT_COUNT):
            repeated_receipt = await self._upload_body(client, schedule, body)
            if repeated_receipt is None or repeated_receipt.signature != receipt.signature:
                raise VerificationError(f"a retry of {receipt} returned {repeated_receipt}")

    def _compare_chunk(self, offset: int, chunk: bytes) -> None:
        """Compare with the bytes that other sites received; the first to receive one stores it."""
        content = self._result.teacher_content
        known_size = min(len(chunk), len(content) - offset)
        if not content.startswith(memoryview(chunk)[:known_size], offset):
            raise VerificationError(f"two sites' teacher downloads differ after byte {offset}")
        content += memoryview(chunk)[known_size:]


def _log_loop_error(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    """uvloop reports TLS records that arrive for a cancelled request as a fatal error."""
    if not str(context.get("exception")).endswith("the handler is closed"):
        loop.default_exception_handler(context)


async def _stream_body(body: Body, schedule: SiteSchedule) -> AsyncIterator[memoryview]:
    """Yield `body` at the site's uplink rate. Time lost to backpressure is not made up."""
    piece_size = int(min(schedule.bytes_per_second * PACING_SECONDS, body.size))
    unsent_size = body.size // 2 if schedule.is_stalled else body.size
    send_at = time.monotonic()
    for chunk in body.chunks:
        for offset in range(0, len(chunk), piece_size):
            piece = chunk[offset : offset + min(piece_size, unsent_size)]
            if not piece:
                await asyncio.Event().wait()
            now = time.monotonic()
            send_at = max(send_at, now - PACING_SECONDS) + len(piece) / schedule.bytes_per_second
            await asyncio.sleep(max(0, send_at - now))
            unsent_size -= len(piece)
            yield piece
