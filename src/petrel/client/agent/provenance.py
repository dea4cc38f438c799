"""`provenance.json`, which links a model's files to its signed teachers and images.

The cluster signs the teachers and the images. The rest is the site's own unsigned record.
"""

import hashlib
from contextlib import suppress
from pathlib import Path
from typing import Any, Literal

import msgspec
from msgspec import Raw, Struct

from petrel.protocol.errors import VerificationError
from petrel.protocol.messages import Manifest
from petrel.protocol.proxy_images import SignedIndex, has_valid_signature
from petrel.protocol.signatures import decode_document, find_signing_round
from petrel.protocol.signing_keys import SigningKey, is_endorsed
from petrel.protocol.tasks import DEFAULT_TASK

FILE_NAMES = ("provenance.json", "petrel-provenance.json")
"""The second is used if the learner saves a file under the first."""
HEADER = b'{\n  "petrel_provenance_version"'
NUMBER_FILE_NAME = ".petrel-checkpoint"
"""It has the number twice, so that damage gives no other number. Before 0.4.0, it had it once."""
UNKNOWN_MANIFEST = Raw(b"null")


class TrustedKeys(Struct, frozen=True):
    """As in a credentials file."""

    ca_certificate: str = ""
    signing_public_keys: list[str] = []

    def compute_fingerprint(self) -> str:
        return hashlib.sha256(msgspec.json.encode(self)).hexdigest()


class Origin(Struct, frozen=True):
    site: str | None = None
    cluster_id: str | None = None
    keys: TrustedKeys = TrustedKeys()
    successor_keys: list[SigningKey] = []
    task: str = DEFAULT_TASK


class TeacherRecord(Struct, frozen=True):
    """`manifest` is the signed document. `proxy_images` is what the learner's images matched."""

    version: int
    manifest: Raw = UNKNOWN_MANIFEST
    proxy_images: SignedIndex | None = None

    @property
    def has_manifest(self) -> bool:
        return self.manifest != UNKNOWN_MANIFEST


class Provenance(Struct, frozen=True):
    """`files` has each file's SHA-256. `model` is the result of the learner's `describe_model`."""

    petrel_provenance_version: Literal[1]
    checkpoint: int
    score: float
    model: dict[str, Any] | None
    files: dict[str, str]
    origin: Origin
    teachers: list[TeacherRecord]


def find_provenance_path(directory: Path) -> Path | None:
    """Return the agent's file, and never one that the learner saved."""
    for name in FILE_NAMES:
        with suppress(OSError), (directory / name).open("rb") as file:
            if file.read(len(HEADER)) == HEADER:
                return directory / name
    return None


def list_model_files(directory: Path) -> list[str]:
    """Return the relative paths of the files that the agent has not added."""
    own_paths = directory / NUMBER_FILE_NAME, find_provenance_path(directory)
    paths = (path for path in directory.rglob("*") if path not in own_paths and path.is_file())
    return sorted(path.relative_to(directory).as_posix() for path in paths)


def compute_file_digests(directory: Path) -> dict[str, str]:
    return {_encode_name(n): _hash_file(directory / n) for n in list_model_files(directory)}


def find_damaged_file(directory: Path, expected_digests: dict[str, str]) -> str | None:
    """Return a file that is missing or changed. Added files are not read. Raises OSError."""
    names = {_encode_name(name): name for name in list_model_files(directory)}
    for name, digest in expected_digests.items():
        with suppress(FileNotFoundError, IsADirectoryError, NotADirectoryError):
            if _hash_file(directory / names.get(name, name)) == digest:
                continue
        return name
    return None


def drop_linked_files(directory: Path, digests: dict[str, str]) -> dict[str, str]:
    """The target of a symbolic link belongs to the site, which may change it."""
    root = directory.resolve()
    return {name: each for name, each in digests.items() if (root / name).resolve() == root / name}


def _hash_file(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()


def _encode_name(name: str) -> str:
    return name.encode(errors="backslashreplace").decode()


def verify_provenance(
    directory: Path, trusted_keys: TrustedKeys | None
) -> tuple[Provenance, list[str]]:
    """Return the record, and the files that it does not list. Raises VerificationError.

    Without `trusted_keys`, the signatures are checked against the record's own keys.
    """
    path = find_provenance_path(directory) or directory / FILE_NAMES[0]
    try:
        provenance = msgspec.json.decode(path.read_bytes(), type=Provenance)
        digests = compute_file_digests(directory)
        _verify_teachers(provenance, trusted_keys or provenance.origin.keys)
    except (OSError, ValueError, RecursionError, msgspec.DecodeError) as error:
        raise VerificationError(f"cannot verify {path}: {error}") from error
    for name, digest in provenance.files.items():
        if digests.get(name) != digest:
            problem = "has another SHA-256 than" if name in digests else "is missing, but listed"
            raise VerificationError(f"the model's file {name!r} {problem} in {path}")
    return provenance, sorted(digests.keys() - provenance.files.keys() - {path.name})


def _verify_teachers(provenance: Provenance, keys: TrustedKeys) -> None:
    origin = provenance.origin
    successors = [
        key
        for key in origin.successor_keys
        if key.task == origin.task and is_endorsed(key, keys.ca_certificate)
    ]
    for teacher in provenance.teachers:
        subject = f"teacher version {teacher.version}"
        images = teacher.proxy_images
        if images and not has_valid_signature(images, keys.ca_certificate):
            raise VerificationError(f"the image index of {subject} has no trusted signature")
        if not teacher.has_manifest:
            continue
        manifest = decode_document(body := bytes(teacher.manifest), Manifest)
        if find_signing_round(body, manifest, keys.signing_public_keys, successors) is None:
            raise VerificationError(f"the manifest of {subject} has no trusted signature")
        if (manifest.cluster_id, manifest.version) != (origin.cluster_id, teacher.version):
            raise VerificationError(f"{subject} has the manifest of another version or cluster")
        if manifest.task != origin.task:
            raise VerificationError(f"{subject} is of the task {manifest.task}, not {origin.task}")
