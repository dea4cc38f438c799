"""Making a directory equal to the signed index.

A shard is never parsed as an archive. The signed index gives each image's byte range and path, and
an image gets its name only after its digest has matched. So the files on disk are the only record
of progress, and a repeated call continues an interrupted one.
"""

# ruff: noqa: PTH105, PTH108, PTH123

import hashlib
import os
import shutil
from collections import deque
from collections.abc import Callable, Sequence
from contextlib import closing, suppress
from itertools import pairwise

import urllib3
from msgspec import Struct

from petrel.client.enrolment import check_open_task
from petrel.client.errors import TaskClosedError, TransportError
from petrel.client.images.directory import FetchRecord, ProxyImages, find_image_directory
from petrel.client.images.files import ImageError, format_listing
from petrel.client.images.index import IndexedImage, Shard, decode_index, is_signed_content
from petrel.client.images.parallel import Result, pause_task, record_progress, run_tasks
from petrel.client.images.static_server import RetryTimer, StaticServer
from petrel.client.network.download import ProgressCallback, ignore_progress
from petrel.client.proxy_set import fetch_proxy_set_info, load_proxy_set
from petrel.client.site import Client, create_task_client
from petrel.client.state import delete_old_temporary_files
from petrel.files.atomic_writes import TEMPORARY_SUFFIX, replace_atomically
from petrel.files.locks import LockTimeoutError, lock_file
from petrel.protocol.errors import PetrelError

DEFAULT_CONNECTION_COUNT = 8
MAX_GAP_BYTES = 2**15
"""One request covers two needed images if no more than this lies between them."""
SKIP_BLOCK_BYTES = 2**20
DISK_BLOCK_BYTES = 4096
MISSING_SHARD_STATUSES = (403, 404, 410, 416)
"""An object store answers 403 for a missing file. 416 means that the shard is truncated."""


class FetchReport(Struct, frozen=True):
    """`failures` has the reason for each image of the set that is still absent."""

    image_count: int
    downloaded_count: int
    downloaded_bytes: int
    failures: dict[str, str]


def list_newest_image_ids(client: Client) -> Sequence[str]:
    info = fetch_proxy_set_info(client.transport)
    return load_proxy_set(info, client.transport, client.state).image_ids


def fetch_images(
    client: Client,
    images: ProxyImages,
    mirror_url: str | None = None,
    connection_count: int = DEFAULT_CONNECTION_COUNT,
    on_check: ProgressCallback = ignore_progress,
    on_download: ProgressCallback = ignore_progress,
) -> FetchReport:
    """Download the newest set's images that are absent or differ. Raises PetrelError."""
    transport = client.transport
    if (signed := images.find_signed_index(transport)) is None:
        raise ImageError(
            "the operator has not run `petrel proxy-set set-images`; `petrel proxy-set describe` "
            "may say where the images are"
        )
    image_ids = set(list_newest_image_ids(client))
    server = StaticServer(
        mirror_url or signed.url, transport.tls_context, transport.retry_seconds, connection_count
    )
    try:
        images.records_path.mkdir(parents=True, exist_ok=True)
        with lock_file(images.records_path / "lock", timeout_seconds=1), closing(server):
            fetcher = _Fetcher(images, server, connection_count)
            record = FetchRecord(signed, mirror_url)
            return fetcher.fetch_images(client, record, image_ids, on_check, on_download)
    except (OSError, UnicodeError, LockTimeoutError) as error:
        raise ImageError(f"cannot fetch into {images.path}: {error}") from error


class _Fetcher:
    """The caller holds the directory's lock. Paths are strings, because pathlib is slower."""

    def __init__(self, images: ProxyImages, server: StaticServer, worker_count: int) -> None:
        self._images = images
        self._directory = str(images.path)
        self._server = server
        self._worker_count = worker_count

    def fetch_images(
        self,
        client: Client,
        record: FetchRecord,
        image_ids: set[str],
        on_check: ProgressCallback,
        on_download: ProgressCallback,
    ) -> FetchReport:
        delete_old_temporary_files(self._images.records_path)
        index_path = self._images.index_path
        content = stored_content = index_path.read_bytes() if index_path.exists() else b""
        if not is_signed_content(content, record.signed_index):
            kept = self._images.read_index(client.task, record.signed_index)
            content = kept or self._server.download_index(record.signed_index)
        shards = [
            Shard(shard.name, [image for image in shard.images if image.image_id in image_ids])
            for shard in decode_index(content).shards
        ]
        unlisted_ids = image_ids.difference(image.image_id for image in _list_images(shards))
        reason = "not in the signed index; the operator must run `petrel proxy-set set-images`"
        failures = dict.fromkeys(unlisted_ids, reason)

        shards = self._map_shards(self._select_needed_images, shards, on_check)
        needed = _list_images(shards)
        if content is not stored_content:
            self._refuse_foreign_files(client, needed, stored_content)
        self._prepare_directory(needed)
        if content is not stored_content:
            for task, signed in self._images.read_statements(client.transport).items():
                if task != client.task and is_signed_content(stored_content, signed):
                    self._images.keep_index(task, stored_content)
            with replace_atomically(index_path) as file:
                file.write(content)
        self._images.write_record(client.task, record)

        for shard_failures in self._map_shards(self._download_shard, shards, on_download):
            failures |= shard_failures
        sizes = [image.size for image in needed if image.image_id not in failures]
        failures = dict(sorted(failures.items()))
        return FetchReport(len(image_ids), len(sizes), sum(sizes), failures)

    def _map_shards(
        self,
        function: Callable[[Shard], Result],
        shards: list[Shard],
        on_progress: ProgressCallback,
    ) -> list[Result]:
        shards = [shard for shard in shards if shard.images]
        image_count = sum(len(shard.images) for shard in shards)
        return run_tasks(function, shards, self._worker_count, image_count, on_progress)

    def _get_path(self, image: IndexedImage) -> str:
        return f"{self._directory}/{image.image_id}"

    def _select_needed_images(self, shard: Shard) -> Shard:
        needed = []
        for image in shard.images:
            try:
                with open(self._get_path(image), "rb") as file:
                    content = file.read(image.size + 1)
            except FileNotFoundError:
                content = b""
            if hashlib.sha256(content).hexdigest() != image.sha256:
                needed.append(image)
            record_progress()
        return Shard(shard.name, needed)

    def _refuse_foreign_files(
        self, client: Client, needed: list[IndexedImage], stored_content: bytes
    ) -> None:
        """A file may be replaced only if this task has fetched it, and no other one needs it."""
        digests = {i.image_id: i.sha256 for i in needed if os.path.lexists(self._get_path(i))}
        statements = self._images.read_statements(client.transport)
        if own := statements.pop(client.task, None):
            own_content = self._images.read_index(client.task, own) or b""
        else:  # Release 0.5.0 recorded a task's directory only in the state directory.
            has_fetched = find_image_directory(client) == self._images.path
            own_content = stored_content if has_fetched else b""
        image_ids, origin = set(digests), f"were not fetched for the task {client.task}"
        if digests:
            with suppress(ImageError):
                own_images = decode_index(own_content).iterate_images()
                image_ids.difference_update(image.image_id for image in own_images)
            for task in statements:
                if conflicting_ids := self._list_conflicting_ids(client, task, digests):
                    image_ids, origin = set(conflicting_ids), f"may belong to the task {task}"
                    break
        if image_ids:
            raise ImageError(
                f"{self._directory} has files that differ from the proxy images of the same names, "
                f"and {origin}; use another directory, or move or delete them:"
                f"{format_listing(sorted(image_ids))}"
            )

    def _list_conflicting_ids(
        self, client: Client, task: str, digests: dict[str, str]
    ) -> list[str]:
        """Return the IDs for which `task`, unless it is closed, has signed another digest."""
        images = ProxyImages(self._images.path)
        try:
            with create_task_client(client, task) as task_client:
                check_open_task(task_client.transport)
                images.refresh_index(task_client)
        except TaskClosedError:
            return []
        except PetrelError:
            return list(digests)
        return [
            file.image_id
            for file in images.list_files(digests)
            if file.sha256 and file.sha256.hex() != digests[file.image_id]
        ]

    def _prepare_directory(self, needed: list[IndexedImage]) -> None:
        """Also delete the differing files, which a site's own program might otherwise read."""
        root = self._images.path.resolve()
        for name in {image.image_id.rpartition("/")[0] for image in needed}:
            if not (root / name).resolve().is_relative_to(root):
                raise ImageError(f"{root / name} leads outside {root} through a symbolic link")
            (root / name).mkdir(parents=True, exist_ok=True)
        for image in needed:
            with suppress(FileNotFoundError):
                os.unlink(self._get_path(image))
        needed_bytes = sum(image.size + -image.size % DISK_BLOCK_BYTES for image in needed)
        if needed_bytes > (free_bytes := shutil.disk_usage(root).free):
            raise ImageError(
                f"the images need {needed_bytes:,} more bytes, but {root} has {free_bytes:,} free"
            )

    def _download_shard(self, shard: Shard) -> dict[str, str]:
        """Return the reason for each image that the server cannot supply."""
        failures: dict[str, str] = {}
        pending, timer = deque(shard.images), RetryTimer(self._server.retry_seconds)
        while pending_count := len(pending):
            try:
                self._download_range(shard.name, pending, failures)
            except TransportError as error:
                if error.status in MISSING_SHARD_STATUSES:
                    failures |= {image.image_id: str(error) for image in pending}
                    record_progress(len(pending))
                    break
                if len(pending) < pending_count:
                    timer.record_progress()
                pause_task(timer.compute_delay(error))
            else:
                timer.record_progress()
        return failures

    def _download_range(
        self, name: str, pending: deque[IndexedImage], failures: dict[str, str]
    ) -> None:
        """Remove at least the first image from `pending`, or raise TransportError."""
        ends = (
            a for a, b in pairwise(pending) if not 0 <= b.offset - a.end_offset <= MAX_GAP_BYTES
        )
        position, end_offset = pending[0].offset, next(ends, pending[-1]).end_offset
        with self._server.open_file(name, range(position, end_offset)) as response:
            if response.status == 200:
                position, end_offset = 0, max(end_offset, pending[-1].end_offset)
            while pending and position <= (image := pending[0]).offset < end_offset:
                _skip_bytes(response, image.offset - position)
                content, position = response.read(image.size), image.end_offset
                if len(content) < image.size:
                    response.read(1)  # It raises if the connection has closed early.
                if hashlib.sha256(content).hexdigest() == image.sha256:
                    self._write_image(image, content)
                else:
                    url = self._server.get_file_url(name)
                    failures[image.image_id] = f"changed or truncated in {url}"
                pending.popleft()
                record_progress()

    def _write_image(self, image: IndexedImage, content: bytes) -> None:
        """It is not synced. Every reader verifies it, and the next fetch repairs it."""
        # Linux serializes renames between directories. The next fetch reuses a leftover's name.
        directory = self._get_path(image).rpartition("/")[0]
        name = hashlib.sha256(image.image_id.encode()).hexdigest()[:32]
        temporary_path = f"{directory}/.{name}{TEMPORARY_SUFFIX}"
        with open(temporary_path, "wb") as file:
            file.write(content)
        os.replace(temporary_path, self._get_path(image))


def _list_images(shards: list[Shard]) -> list[IndexedImage]:
    return [image for shard in shards for image in shard.images]


def _skip_bytes(response: urllib3.BaseHTTPResponse, byte_count: int) -> None:
    while byte_count and (block := response.read(min(byte_count, SKIP_BLOCK_BYTES))):
        byte_count -= len(block)
