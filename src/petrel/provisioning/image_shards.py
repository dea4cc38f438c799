"""Packing a directory of images into tar shards, an index and `proxy-set.csv`.

    proxy-set.csv, index.json   written last
    shard-<digest>.tar          immutable
    .petrel-shards/<key>        a finished shard's part of the index, by its source files' metadata

A hash of the image IDs selects the shards' boundaries, so a change leaves other shards as they are.
"""

import csv
import hashlib
import io
import os
import re
import tarfile
from collections import Counter
from collections.abc import Collection, Iterator, Sequence
from contextlib import suppress
from pathlib import Path

import msgspec
import pydicom
from msgspec import Struct

from petrel.client.images.files import (
    DICOM_MAGIC,
    DICOM_PREAMBLE_BYTES,
    ImageError,
    ImageFile,
    format_listing,
    is_image_file,
    walk_files,
)
from petrel.client.images.index import (
    INDEX_FILE_NAME,
    IRREGULAR_PATH,
    MAX_IMAGE_BYTES,
    SHARD_NAME_PATTERN,
    ImageIndex,
    IndexedImage,
    Shard,
)
from petrel.client.images.parallel import record_progress, run_tasks
from petrel.client.network.download import ProgressCallback, ignore_progress
from petrel.client.proxy_set import ProxySet
from petrel.files.atomic_writes import TEMPORARY_SUFFIX, replace_atomically
from petrel.files.locks import LockTimeoutError, lock_file
from petrel.protocol.proxy_set import MAX_IMAGE_COUNT, compute_proxy_set_id, join_image_ids
from petrel.tables.proxy_sets import NAME_RULE, check_finding_names, is_valid_name

TABLE_FILE_NAME = "proxy-set.csv"
MEAN_SHARD_BYTES = 2**27
MEAN_SHARD_IMAGE_COUNT = 4096
WORKER_COUNT = 8
SIGNATURES = {b"\x89PNG\r\n\x1a\n": "png", b"\xff\xd8\xff": "jpg"}
PLAIN_MEMBER_NAME = re.compile(r"(?!__)((?:.*/)?[^./]*[^./%])\.[a-z]+")


class PackingReport(Struct, frozen=True):
    """`id` is the proxy set's. `skipped_files` are other files, and system directories."""

    id: str
    image_count: int
    byte_count: int
    shard_count: int
    modalities: list[str]
    skipped_files: list[str]


class _SourceFile(Struct, frozen=True, array_like=True, gc=False):
    image_id: str
    size: int
    modified_at_ns: int
    changed_at_ns: int


class _PackedShard(Struct, frozen=True):
    """`modalities` has one image ID for each DICOM modality."""

    shard: Shard
    modalities: dict[str, str]


def pack_images(
    image_directory: Path,
    findings: Sequence[str],
    output_directory: Path,
    allowed_modalities: Collection[str] = (),
    on_progress: ProgressCallback = ignore_progress,
) -> PackingReport:
    """Write or update `output_directory`. Raises PetrelError, and can then be repeated."""
    check_finding_names(findings)
    packer = _Packer(image_directory, output_directory, allowed_modalities)
    try:
        sources, skipped_files = _list_sources(image_directory)
        packer.claim_directory()
        with lock_file(packer.records_path / "lock", timeout_seconds=1):
            previous_ids = _read_previous_ids(output_directory / TABLE_FILE_NAME)
            id_file = join_image_ids(assign_rows([each.image_id for each in sources], previous_ids))
            proxy_set = ProxySet(
                compute_proxy_set_id(id_file, findings), len(sources), list(findings), id_file
            )
            shards = packer.write_directory(sources, proxy_set.build_template(), on_progress)
    except (OSError, LockTimeoutError) as error:
        raise ImageError(f"cannot pack the images: {error}") from error
    byte_count, modalities = sum(source.size for source in sources), sorted(packer.modalities)
    return PackingReport(
        proxy_set.id, len(sources), byte_count, len(shards), modalities, skipped_files
    )


def assign_rows(image_ids: list[str], previous_ids: list[str]) -> list[str]:
    """Order `image_ids` so that few leave their row: a moved image can become a range image.

    The rows of withdrawn images go to added images, and to those beyond the new end.
    """
    unassigned_ids = dict.fromkeys(image_ids, True)
    rows = [
        each if unassigned_ids.pop(each, False) else None for each in previous_ids[: len(image_ids)]
    ]
    remaining_ids = iter(unassigned_ids)
    return [each or next(remaining_ids) for each in rows] + list(remaining_ids)


def _read_previous_ids(path: Path) -> list[str]:
    try:
        with path.open(encoding="utf-8-sig", newline="") as file:
            cells = [row[0] for row in csv.reader(file) if row]
    except FileNotFoundError:
        return []
    except (csv.Error, UnicodeError):
        cells = []
    if cells[:1] != ["image_id"]:
        raise ImageError(
            f"{path} is not the CSV file that this command wrote, so its rows cannot be kept; "
            f"replace it with `petrel proxy-set export --newest --output {path}`, or delete it"
        )
    return cells[1:]


def _list_sources(directory: Path) -> tuple[list[_SourceFile], list[str]]:
    """Return the images in the order of their IDs, and the names of the other files."""
    sources, skipped_files, invalid_names = [], [], []
    for name, entry in walk_files(directory):
        if not is_image_file(entry):
            skipped_files.append(name.encode(errors="backslashreplace").decode())
        elif not is_valid_name(name) or name != name.strip() or IRREGULAR_PATH.search(name):
            invalid_names.append(repr(name))
        else:
            status = entry.stat()
            sources.append(
                _SourceFile(name, status.st_size, status.st_mtime_ns, status.st_ctime_ns)
            )
            if status.st_size > MAX_IMAGE_BYTES:
                raise ImageError(f"{entry.path} exceeds the limit of {MAX_IMAGE_BYTES:,} bytes")
            if len(sources) > MAX_IMAGE_COUNT:
                raise ImageError(f"{directory} exceeds the limit of {MAX_IMAGE_COUNT:,} images")
    if invalid_names:
        raise ImageError(
            f"these paths cannot be image IDs; {NAME_RULE}, and with no backslash or surrounding "
            f"space:{format_listing(sorted(invalid_names))}"
        )
    if not sources:
        raise ImageError(f"{directory} has no PNG, JPEG or DICOM file")
    return sorted(sources, key=lambda source: source.image_id), sorted(skipped_files)


def _split_sources(sources: list[_SourceFile]) -> Iterator[list[_SourceFile]]:
    start = 0
    for end, source in enumerate(sources, 1):
        probability = max(source.size / MEAN_SHARD_BYTES, 1 / MEAN_SHARD_IMAGE_COUNT)
        digest = hashlib.sha256(source.image_id.encode()).digest()
        if int.from_bytes(digest[:4]) < probability * 2**32 or end == len(sources):
            yield sources[start:end]
            start = end


def _choose_member_names(sources: list[_SourceFile]) -> list[str | None]:
    """Return each ID that WebDataset reads back unchanged and as a sample of its own."""
    matches = [PLAIN_MEMBER_NAME.fullmatch(source.image_id) for source in sources]
    key_counts = Counter(match[1] for match in matches if match)
    return [match[0] if match and key_counts[match[1]] == 1 else None for match in matches]


def _escape_member_name(image_id: str, file_format: str) -> str:
    """WebDataset ends a sample's key at the first dot. A final % marks an escaped key."""
    key = re.sub(r"[.%]|^_", lambda match: f"%{ord(match[0]):02X}", image_id)
    return f"{key}%.{file_format}"


def _read_modality(path: str, content: bytes) -> str:
    try:
        dataset = pydicom.dcmread(
            io.BytesIO(content), stop_before_pixels=True, force=True, specific_tags=["Modality"]
        )
        modality = str(dataset.get("Modality") or "").strip().upper()
    except Exception:  # pydicom raises many types for a damaged file.
        modality = ""
    if not re.fullmatch(r"[A-Z0-9_ ]{1,16}", modality):
        if not content.startswith(DICOM_MAGIC, DICOM_PREAMBLE_BYTES):
            raise ImageError(f"{path} is not a PNG, JPEG or DICOM file")
        return "UNKNOWN"
    return modality


class _Packer:
    def __init__(
        self, image_directory: Path, output_directory: Path, allowed_modalities: Collection[str]
    ) -> None:
        self.records_path = output_directory / ".petrel-shards"
        self.modalities: dict[str, str] = {}
        self._image_directory = image_directory
        self._output_directory = output_directory
        self._allowed_modalities = {modality.upper() for modality in allowed_modalities}

    def claim_directory(self) -> None:
        for name in () if self.records_path.exists() else (TABLE_FILE_NAME, INDEX_FILE_NAME):
            if os.path.lexists(path := self._output_directory / name):
                raise ImageError(f"{path} exists, and this command did not write it; move it")
        self.records_path.mkdir(parents=True, exist_ok=True)

    def write_directory(
        self, sources: list[_SourceFile], table: bytes, on_progress: ProgressCallback
    ) -> list[Shard]:
        def add_modalities(packed: _PackedShard) -> None:
            self.modalities = packed.modalities | self.modalities
            self._check_modalities(self.modalities)

        groups = list(_split_sources(sources))
        results = run_tasks(
            self._pack_shard, groups, WORKER_COUNT, len(sources), on_progress, add_modalities
        )
        shards = [packed.shard for packed in results]
        index = msgspec.json.encode(ImageIndex(1, shards))
        for name, content in ((TABLE_FILE_NAME, table), (INDEX_FILE_NAME, index)):
            with replace_atomically(self._output_directory / name) as file:
                file.write(content)
        # An outdated shard would keep a withdrawn image on the static server.
        paths = [
            p for p in self._output_directory.iterdir() if re.match(SHARD_NAME_PATTERN, p.name)
        ]
        used_paths = {self.records_path / "lock", *map(self._get_record_path, groups)}
        used_paths.update(self._output_directory / shard.name for shard in shards)
        for path in {*paths, *self.records_path.iterdir()} - used_paths:
            path.unlink()
        return shards

    def _get_record_path(self, sources: list[_SourceFile]) -> Path:
        return self.records_path / hashlib.sha256(msgspec.json.encode(sources)).hexdigest()

    def _pack_shard(self, sources: list[_SourceFile]) -> _PackedShard:
        record_path = self._get_record_path(sources)
        if packed := self._find_packed_shard(record_path):
            record_progress(len(sources))
        else:
            temporary_path = record_path.with_suffix(TEMPORARY_SUFFIX)
            try:
                packed = self._write_shard(sources, temporary_path)
                temporary_path.replace(self._output_directory / packed.shard.name)
            finally:
                temporary_path.unlink(missing_ok=True)
            record_path.write_bytes(msgspec.json.encode(packed))
        return packed

    def _find_packed_shard(self, record_path: Path) -> _PackedShard | None:
        with suppress(OSError, ValueError, msgspec.DecodeError):
            packed = msgspec.json.decode(record_path.read_bytes(), type=_PackedShard)
            if _compute_shard_name(self._output_directory / packed.shard.name) == packed.shard.name:
                return packed
        return None

    def _write_shard(self, sources: list[_SourceFile], path: Path) -> _PackedShard:
        images, modalities = [], dict[str, str]()
        with path.open("wb", buffering=2**20) as file:
            with tarfile.TarFile(mode="w", fileobj=file, copybufsize=2**20) as archive:
                for source, name in zip(sources, _choose_member_names(sources), strict=True):
                    image_id = source.image_id
                    image = ImageFile(image_id, f"{self._image_directory}/{image_id}")
                    content, digest = image.read_verified()
                    formats = (each for key, each in SIGNATURES.items() if content.startswith(key))
                    if (file_format := next(formats, "dcm")) == "dcm":
                        modalities.setdefault(_read_modality(image.path, content), image_id)
                        self._check_modalities(modalities)
                    member = tarfile.TarInfo(name or _escape_member_name(image_id, file_format))
                    member.size = size = len(content)
                    archive.addfile(member, io.BytesIO(content))
                    offset = archive.offset - size - -size % tarfile.BLOCKSIZE
                    images.append(IndexedImage(image_id, digest.hex(), offset, size))
                    record_progress()
            file.flush()
            os.fsync(file.fileno())
        return _PackedShard(Shard(_compute_shard_name(path), images), modalities)

    def _check_modalities(self, found: dict[str, str]) -> None:
        allowed = self._allowed_modalities
        if found.keys() - allowed and (allowed or len(found) > 1):
            examples = [f"{modality}: {image_id}" for modality, image_id in sorted(found.items())]
            raise ImageError(
                "the images mix DICOM modalities, or have one that --modality does not list. "
                "Models label foreign images confidently, so keep one kind of image. If these are "
                f"one kind, as CR and DX are, name each with --modality:{format_listing(examples)}"
            )


def _compute_shard_name(path: Path) -> str:
    with path.open("rb") as file:
        return f"shard-{hashlib.file_digest(file, 'sha256').hexdigest()[:32]}.tar"
