"""Bearer tokens and the credentials file of a site or an operator."""

import hashlib
import os
import secrets
from pathlib import Path
from typing import Annotated

import msgspec

from petrel.files.directories import sync_directory
from petrel.protocol.errors import PetrelError


class CredentialsError(PetrelError):
    """The credentials file is missing or malformed."""


class Credentials(msgspec.Struct, frozen=True, omit_defaults=True):
    endpoints: Annotated[list[str], msgspec.Meta(min_length=1)]
    token: str
    ca_certificate: str
    signing_public_keys: list[str]
    name: str = ""
    preferred_endpoint_index: int | None = None


def generate_token() -> str:
    return f"petrel_{secrets.token_urlsafe(32)}"


def hash_token(token: str) -> str:
    return hashlib.sha256(token.encode(errors="replace")).hexdigest()


def read_credentials(path: Path) -> Credentials:
    try:
        return msgspec.toml.decode(path.read_text(encoding="utf-8-sig"), type=Credentials)
    except (OSError, UnicodeError, msgspec.DecodeError) as error:
        raise CredentialsError(f"cannot read the credentials file {path}: {error}") from error


def write_credentials(path: Path, credentials: Credentials) -> None:
    write_private_file(path, msgspec.toml.encode(credentials))


def write_private_file(path: Path, content: bytes) -> None:
    """Create and sync `path` with mode 0600; raise FileExistsError if it exists."""
    with os.fdopen(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "wb") as file:
        file.write(content)
        file.flush()
        os.fsync(file.fileno())


def replace_private_file(path: Path, content: bytes) -> None:
    """Like `write_private_file`, but replace an existing file atomically and durably."""
    staged_path = path.with_name(f"{path.name}.new")
    staged_path.unlink(missing_ok=True)
    write_private_file(staged_path, content)
    staged_path.replace(path)
    sync_directory(path.parent)
