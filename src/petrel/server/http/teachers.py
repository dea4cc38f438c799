"""The routes of manifests and teacher files. A file is served only through a committed manifest."""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable
from contextlib import AbstractContextManager, suppress
from datetime import datetime
from functools import partial
from typing import Annotated

from aiohttp import web
from msgspec import Meta

from petrel.etcd.store import MetadataStore
from petrel.etcd.transaction import Snapshot
from petrel.metadata import records
from petrel.metadata.cluster.task_views import is_task_closed
from petrel.metadata.recovery.high_water_marks import is_in_lost_page
from petrel.metadata.recovery.lost_changes import may_lack_versions
from petrel.metadata.rounds.queries import get_limits, get_newest_round
from petrel.metadata.teachers.publication import (
    get_first_kept_version,
    get_latest_teacher,
    get_latest_version,
)
from petrel.protocol.errors import ApiError, ErrorCode, UnavailableError
from petrel.protocol.messages import (
    LOST_VERSIONS_HEADER,
    MANIFEST_LENGTH_HEADER,
    ROUND_STATE_HEADER,
    ROUND_WAIT_HEADER,
    Manifest,
)
from petrel.server.blobs.archive import Archive
from petrel.server.http.access import ALL_ROLES
from petrel.server.http.download_log import DownloadLog
from petrel.server.http.exchange import EXCHANGE, DeferredAnswerError, OpenFile
from petrel.server.http.files import (
    RANGE_HEADER,
    describe_file_responses,
    prepend_bytes,
    send_file,
    stream_range,
)
from petrel.server.http.frontend.messages import ExcludedTokens, FileRange
from petrel.server.http.openapi import BINARY_MEDIA_TYPE, Content
from petrel.server.http.responses import create_json_response, create_problem_response
from petrel.server.http.round_delays import describe_round
from petrel.server.http.routes import route
from petrel.server.http.teacher_polls import MAX_READ_AGE_SECONDS, TeacherPolls
from petrel.server.http.teacher_reader import TeacherFile, TeacherReader
from petrel.server.http.uploads import RoundNumber
from petrel.storage.blob_store import BlobKind

MANIFEST_RESPONSES = {200: Content("The signed manifest.", Manifest)}
LATEST_RESPONSES = {
    200: Content("The signed manifest.", Manifest, ["application/json", BINARY_MEDIA_TYPE])
}

Version = Annotated[int, Meta(ge=0), "The teacher version, from 1."]
file_route = partial(
    route,
    "GET",
    roles=ALL_ROLES,
    responses=describe_file_responses("The immutable file.", BINARY_MEDIA_TYPE),
    raw_headers=[RANGE_HEADER],
)


def _describe_abandonment(cause: str) -> dict[str, str]:
    """Return the headers that end a wait for a round which will never have a teacher."""
    return {ROUND_STATE_HEADER: "abandoned", ROUND_WAIT_HEADER: cause}


class TeacherHandlers:
    def __init__(
        self,
        store: MetadataStore,
        archive: Archive,
        reader: TeacherReader,
        get_time: Callable[[], datetime],
    ) -> None:
        self._get_time = get_time
        self._store = store
        self._archive = archive
        self._reader = reader
        self._polls = TeacherPolls(store)
        self._downloads = DownloadLog()
        self._open_locks = defaultdict[str, asyncio.Lock](asyncio.Lock)
        """By token. Opening an old version joins a queue, in which each token gets one entry."""

    @route(
        "GET",
        "/v1/teachers/latest",
        ALL_ROLES,
        responses=LATEST_RESPONSES,
        max_read_age_seconds=MAX_READ_AGE_SECONDS,
    )
    async def get_latest_manifest(
        self,
        request: web.Request,
        after: Annotated[Version | None, "Wait for a version above this one."] = None,
        wait: Annotated[float, Meta(ge=0), "Seconds, up to 60."] = 0,
        include_patch: Annotated[
            bool,
            f"If `after` is the parent version, the answer may be binary: {MANIFEST_LENGTH_HEADER} "
            "bytes of manifest, and then the patch.",
        ] = False,
        round: Annotated[
            RoundNumber | None,
            "While this round has no teacher, the answer has the headers "
            f"{ROUND_STATE_HEADER} and {ROUND_WAIT_HEADER}.",
        ] = None,
    ) -> web.StreamResponse:
        """The latest version, never older than one that any node has reported."""
        snapshot = await self._polls.read_snapshot(request[EXCHANGE], after, wait)
        latest = get_latest_teacher(snapshot)
        # The SDK compares the answer with the newest version that it has stored. A proxy may
        # replace the User-Agent, which alone identifies SDK 0.5.0.
        is_sdk = "petrel" in request.headers.get("User-Agent", "").split()
        is_uncertain = may_lack_versions(snapshot)
        is_withheld = is_uncertain and not (is_sdk or LOST_VERSIONS_HEADER in request.headers)
        if (
            latest
            and not is_uncertain
            and include_patch
            and latest.manifest.parent_version == after
        ):
            with suppress(ApiError):
                return await self._send_with_patch(request, latest)
        if is_withheld:
            response = create_problem_response(_create_lost_version_error(snapshot))
        elif latest is None:
            error = ApiError(ErrorCode.NO_TEACHER, "no teacher version is published yet")
            response = create_problem_response(error)
        else:
            response = create_json_response(latest.manifest_json)
            if is_uncertain:
                response.headers[LOST_VERSIONS_HEADER] = "true"
        if round is not None and (latest is None or latest.manifest.round < round):
            found = await self._archive.find_round(snapshot, round)
            round_ = found[0] if found else None
            response.headers.update(describe_round(snapshot, round, round_, self._get_time()))
            is_skipped = round_ is None and round < get_newest_round(snapshot).number
            # Until a fork is acknowledged, its operator can bring the missing rounds back.
            if is_skipped and snapshot.get(records.FORK) is None:
                response.headers.update(_describe_abandonment("a restore or a fork has lost it"))
            elif round >= get_newest_round(snapshot).number and is_task_closed(snapshot):
                response.headers.update(_describe_abandonment("the task is closed"))
        return response

    @route("GET", "/v1/teachers/{version}", ALL_ROLES, responses=MANIFEST_RESPONSES)
    async def get_manifest(self, version: Version) -> web.Response:
        """One version's manifest."""
        return create_json_response((await self._find_version(version)).manifest_json)

    @file_route("/v1/teachers/{version}/codes")
    async def get_teacher_codes(self, request: web.Request, version: Version) -> web.StreamResponse:
        """The trusted labels as 8-bit codes [image, finding]."""
        return await self._send_stored_file(request, version, "codes")

    @file_route("/v1/teachers/{version}/patch")
    async def get_teacher_patch(
        self,
        request: web.Request,
        version: Version,
        base: Annotated[
            Version | None, "The version to start from; by default the parent. 0 has no labels."
        ] = None,
    ) -> web.StreamResponse:
        """The cells in which the codes differ from those of another version."""
        if base is None:
            return await self._send_stored_file(request, version, "patch")
        manifest = await self._find_kept_manifest(version)
        base_manifest = await self._find_kept_manifest(base) if base else None
        open_file = partial(self._reader.open_patch, manifest, base_manifest)
        return await self._send_file(request, manifest, min(version, base), open_file)

    @file_route("/v1/teachers/{version}/provisional")
    async def get_provisional_labels(
        self, request: web.Request, version: Version
    ) -> web.StreamResponse:
        """The patch that adds the provisional labels to the codes."""
        return await self._send_stored_file(request, version, "provisional")

    @file_route("/v1/teachers/{version}/labels.npy")
    async def get_teacher_labels(
        self, request: web.Request, version: Version
    ) -> web.StreamResponse:
        """float16 probabilities, decoded from the codes; NaN is a withheld label."""
        manifest = await self._find_kept_manifest(version)
        open_file = partial(self._reader.open_labels, manifest)
        return await self._send_file(request, manifest, version, open_file)

    async def _send_with_patch(
        self, request: web.Request, version: records.Version
    ) -> web.StreamResponse:
        document = bytes(version.manifest_json)
        patch = await self._reader.open_stored_file(version.manifest, "patch")
        response = web.StreamResponse(headers={MANIFEST_LENGTH_HEADER: str(len(document))})
        response.content_type = BINARY_MEDIA_TYPE
        file = OpenFile(len(document) + patch.size, prepend_bytes(document, patch.read_block))
        part = FileRange(f"patch/{version.manifest.signature}", 0, file.size, len(document))
        with self._record_downloads(request, version.manifest, file.size):
            return await stream_range(request, response, file, part, self._get_idle_timeout())

    def _record_downloads(
        self, request: web.Request, manifest: Manifest, size: int
    ) -> AbstractContextManager[None]:
        site_count = len(request[EXCHANGE].head.shared_tokens) or 1
        return self._downloads.record_downloads(manifest, site_count, size)

    async def _send_stored_file(
        self, request: web.Request, version: int, kind: BlobKind
    ) -> web.StreamResponse:
        manifest = await self._find_kept_manifest(version)
        return await self._send_file(
            request, manifest, version, partial(self._reader.open_stored_file, manifest, kind)
        )

    async def _send_file(
        self,
        request: web.Request,
        manifest: Manifest,
        oldest_version: int,
        open_file: Callable[[], Awaitable[TeacherFile]],
    ) -> web.StreamResponse:
        exchange = request[EXCHANGE]
        if not exchange.head.shared_tokens:
            async with self._open_locks[exchange.client]:
                file = await open_file()
        elif oldest_version >= get_latest_version(self._store.snapshot) - 1:
            file = await open_file()
        else:
            raise DeferredAnswerError(ExcludedTokens(list(exchange.head.shared_tokens)))
        timeout_seconds = self._get_idle_timeout()
        with self._record_downloads(request, manifest, file.size):
            return await send_file(request, file.size, file.etag, file.read_block, timeout_seconds)

    def _get_idle_timeout(self) -> float:
        return get_limits(self._store.snapshot).idle_timeout_seconds

    async def _find_version(self, number: int) -> records.Version:
        if (version := await self._archive.find_version(self._store.snapshot, number)) is None:
            raise ApiError(ErrorCode.NO_TEACHER, f"version {number} is not published")
        return version

    async def _find_kept_manifest(self, number: int) -> Manifest:
        if is_in_lost_page(self._store.snapshot, number):
            raise ApiError(ErrorCode.TEACHER_PRUNED, f"a restore has lost version {number}")
        version = await self._find_version(number)
        if number < get_first_kept_version(self._store.snapshot):
            raise ApiError(ErrorCode.TEACHER_PRUNED, f"version {number} was pruned")
        return version.manifest


def _create_lost_version_error(snapshot: Snapshot) -> ApiError:
    version = get_latest_version(snapshot)
    return UnavailableError(
        "a restore or a rollback may have lost the latest version, so there is none until the next "
        "publication" + (f"; the newest version that was kept is {version}" if version else "")
    )
