"""Bearer tokens and the credentials file of a site or an operator."""

import hashlib
import secrets
from pathlib import Path
from typing import Annotated

import msgspec

from petrel.files.atomic_writes import write_private_file
from petrel.protocol.errors import PetrelError
from petrel.protocol.signing_keys import SigningKey
from petrel.protocol.tasks import DEFAULT_TASK


class CredentialsError(PetrelError):
    """The credentials file is missing or malformed."""


class Credentials(msgspec.Struct, frozen=True, omit_defaults=True):
    endpoints: Annotated[list[str], msgspec.Meta(min_length=1)]
    token: str
    ca_certificate: str
    signing_public_keys: list[str]
    name: str = ""
    preferred_endpoint_index: int | None = None
    successor_keys: list[SigningKey] = []
    """The rotations before the file was issued, which no impersonator can then withhold."""
    earlier_tasks: list[str] = []
    """With `successor_keys`: the tasks of that time, other than the default one."""

    def list_first_keys(self, task: str) -> list[str]:
        """A task that is added after a rotation never signs with `signing_public_keys`."""
        is_later = self.successor_keys and task not in (DEFAULT_TASK, *self.earlier_tasks)
        return [] if is_later else self.signing_public_keys

    def __rich_repr__(self) -> list[tuple[str, object]]:
        """Omit `token`, which would otherwise reach logs and tracebacks."""
        return [("name", self.name), ("endpoints", self.endpoints)]

    def __repr__(self) -> str:
        return f"Credentials(name={self.name!r}, endpoints={self.endpoints!r})"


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
