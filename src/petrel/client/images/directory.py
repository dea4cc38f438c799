"""A site's directory of proxy images.

    <image ID>                  the image, as a plain file
    .petrel/index.json          the index of the last fetch
    .petrel/tasks/<task>.json   the signed statement and the mirror of that task's last fetch
    .petrel/tasks/<task>.index  that task's index, once another task's fetch has replaced it

A statement does not name its task, so none applies to another task than the one that stored it.
Release 0.5.0 stored it without the task, as `.petrel/signed-index.json`, which is not read.

Nothing in it is trusted: the statement, the index and each image are verified when they are read.
"""

import hashlib
import logging
import os
from collections.abc import Iterable, Iterator
from contextlib import closing, suppress
from pathlib import Path

import msgspec

from petrel.client.errors import ProblemError, TransportError
from petrel.client.images.files import ESCAPING_PATH, ImageError, ImageFile
from petrel.client.images.index import INDEX_FILE_NAME, decode_index, is_signed_content
from petrel.client.images.static_server import StaticServer
from petrel.client.network.transport import Transport
from petrel.client.site import Client
from petrel.files.atomic_writes import replace_atomically
from petrel.protocol.errors import ErrorCode, VerificationError
from petrel.protocol.proxy_images import SignedIndex, has_valid_signature

logger = logging.getLogger(__name__)


class FetchRecord(msgspec.Struct, frozen=True):
    signed_index: SignedIndex
    mirror_url: str | None = None


def fetch_signed_index(transport: Transport) -> SignedIndex | None:
    """Return the cluster's statement, if it has one. Raises VerificationError."""
    try:
        signed = transport.send_request("GET", "/v1/proxy-set/images").decode(SignedIndex)
    except ProblemError as error:
        if error.code is not ErrorCode.NOT_FOUND:
            raise
        return None
    if not has_valid_signature(signed, transport.credentials.ca_certificate):
        raise VerificationError("the image index is not signed by the authority in ca_certificate")
    return signed


def get_cache_directory(client: Client) -> Path:
    """Return the part of the state directory that belongs to this cluster's images."""
    digest = hashlib.sha256(client.transport.credentials.ca_certificate.encode()).hexdigest()
    return client.state.root / "proxy-images" / digest[:32]


def record_image_directory(client: Client, path: Path) -> None:
    client.state.write_cache(get_cache_directory(client) / "directory", os.fsencode(path))


def find_image_directory(client: Client) -> Path | None:
    """Return the directory of the last `petrel proxy-set fetch`."""
    content = client.state.read_cache(get_cache_directory(client) / "directory")
    return Path(os.fsdecode(content)) if content and b"\0" not in content else None


class ProxyImages:
    """A fetched directory, or one that the site has filled by other means."""

    def __init__(self, path: Path) -> None:
        self.path = path.absolute()
        self.records_path = self.path / ".petrel"
        self.index_path = self.records_path / INDEX_FILE_NAME
        self.signed_index: SignedIndex | None = None
        self.warning: str | None = None
        """Set while `signed_index` is an earlier one, because the newest cannot be downloaded."""
        self._tasks_path = self.records_path / "tasks"
        self._digests: dict[str, bytes] = {}

    @property
    def index_sha256(self) -> str | None:
        return self.signed_index.index_sha256 if self.signed_index else None

    def list_files(self, image_ids: Iterable[str]) -> Iterator[ImageFile]:
        """Yield one file per ID, with the digests of the last `refresh_index`. It does no I/O."""
        directory = str(self.path)
        for image_id in image_ids:
            digest, refusal = self._digests.get(image_id), None
            if digest is None and self.signed_index:
                refusal = "is not in the signed index of the proxy images"
            elif digest is None and ESCAPING_PATH.search(image_id):
                refusal = f"is not a path inside {directory}"
            yield ImageFile(image_id, f"{directory}/{image_id}", digest, refusal)

    def refresh_index(self, client: Client) -> None:
        """Load the digests that are signed now, or else the last ones. Raises PetrelError."""
        if (signed := self.find_signed_index(client.transport)) is None:
            if os.path.exists(self.index_path):  # noqa: PTH110
                raise ImageError(
                    f"{self.path} was fetched with a signed index, and the task {client.task} has "
                    "none, so these may be another task's images. Its operator must run `petrel "
                    f"proxy-set set-images`; to use them unverified, delete {self.records_path}"
                )
            return
        record = self._read_record(client.transport, client.task)
        earlier = self.signed_index or (record.signed_index if record else None)
        has_earlier = earlier is not None and earlier.index_sha256 != signed.index_sha256
        try:
            retry_seconds = 0 if has_earlier else client.transport.retry_seconds
            self._load_digests(client, signed, record, retry_seconds)
            self.warning = None
        except (ImageError, TransportError) as error:
            if earlier is None or not has_earlier:
                raise
            self._load_digests(client, earlier, record, retry_seconds=0)
            self.warning = (
                "Using the earlier index of the proxy images until `petrel proxy-set fetch` has "
                f"the new one: {error}"
            )
            logger.warning("%s", self.warning)

    def find_signed_index(self, transport: Transport) -> SignedIndex | None:
        """Return the task's newest statement. A restore can give the cluster an earlier one."""
        record = self._read_record(transport, transport.task)
        stored = record.signed_index if record else None
        candidates = [fetch_signed_index(transport), self.signed_index, stored]
        return max(filter(None, candidates), key=lambda each: each.signed_at, default=None)

    def write_record(self, task: str, record: FetchRecord) -> None:
        """Raises OSError."""
        self._tasks_path.mkdir(exist_ok=True)
        with replace_atomically(self._tasks_path / f"{task}.json") as file:
            file.write(msgspec.json.encode(record))

    def read_index(self, task: str, signed: SignedIndex) -> bytes | None:
        """Return the stored content of the index that `signed` describes."""
        for path in (self.index_path, self._tasks_path / f"{task}.index"):
            with suppress(OSError):
                if is_signed_content(content := path.read_bytes(), signed):
                    return content
        return None

    def keep_index(self, task: str, content: bytes) -> None:
        """Raises OSError."""
        with replace_atomically(self._tasks_path / f"{task}.index") as file:
            file.write(content)

    def read_statements(self, transport: Transport) -> dict[str, SignedIndex]:
        """Return the stored statement of each task that uses the directory."""
        tasks = sorted(path.stem for path in self._tasks_path.glob("*.json"))
        records = {task: self._read_record(transport, task) for task in tasks}
        return {task: record.signed_index for task, record in records.items() if record}

    def _read_record(self, transport: Transport, task: str) -> FetchRecord | None:
        with suppress(OSError, ValueError, msgspec.DecodeError):
            content = (self._tasks_path / f"{task}.json").read_bytes()
            record = msgspec.json.decode(content, type=FetchRecord)
            if has_valid_signature(record.signed_index, transport.credentials.ca_certificate):
                return record
        return None

    def _load_digests(
        self, client: Client, signed: SignedIndex, record: FetchRecord | None, retry_seconds: float
    ) -> None:
        if signed.index_sha256 != self.index_sha256:
            if (content := self.read_index(client.task, signed)) is None:
                mirror_url = record.mirror_url if record else None
                content = _obtain_index(client, signed, mirror_url, retry_seconds)
            elif record is None:
                with suppress(OSError):
                    self.write_record(client.task, FetchRecord(signed))
            images = decode_index(content).iterate_images()
            self._digests = {image.image_id: bytes.fromhex(image.sha256) for image in images}
        self.signed_index = signed


def _obtain_index(
    client: Client, signed: SignedIndex, mirror_url: str | None, retry_seconds: float
) -> bytes:
    """The images' directory may be read-only, so a download is cached in the state directory."""

    def download_index(url: str) -> bytes:
        with closing(StaticServer(url, client.transport.tls_context, retry_seconds)) as server:
            return server.download_index(signed)

    cache_path = get_cache_directory(client) / INDEX_FILE_NAME
    if (content := client.state.read_cache(cache_path)) and is_signed_content(content, signed):
        return content
    try:
        content = download_index(mirror_url or signed.url)
    except (ImageError, TransportError):
        if mirror_url is None:
            raise
        content = download_index(signed.url)
    client.state.write_cache(cache_path, content)
    return content
