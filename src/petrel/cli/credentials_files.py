"""Writing new credentials so that no interruption loses a token that the cluster accepted.

A token is saved in NAME.toml.pending before its hash is sent, and a repeated command sends the
same token again, unless it was revoked. NAME.toml appears only after the cluster has confirmed it.
"""

from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

from petrel.client.errors import ProblemError
from petrel.client.operator import OperatorClient
from petrel.files.atomic_writes import replace_private_file
from petrel.files.directories import create_directory
from petrel.protocol.credentials import (
    Credentials,
    CredentialsError,
    read_credentials,
)
from petrel.protocol.operator.fields import check_name

CONCURRENT_SYNC_COUNT = 16


def get_credentials_path(directory: Path, name: str) -> Path:
    check_name(name)
    return directory / f"{name.replace('/', '_')}.toml"


def read_own_token(client: OperatorClient, path: Path, name: str) -> str | None:
    """Return the token in `path`, if it exists; raise CredentialsError if it is not `name`'s."""
    if not path.exists():
        return None
    credentials = read_credentials(path)
    is_same_cluster = credentials.signing_public_keys == client.credentials.signing_public_keys
    if not is_same_cluster or credentials.name != name:
        raise CredentialsError(f"{path} holds other credentials; refusing to overwrite it")
    if credentials.token == client.credentials.token:
        raise CredentialsError(f"{path} holds this operator's token; refusing to overwrite it")
    return credentials.token


def issue_credentials(
    client: OperatorClient,
    directory: Path,
    names: Sequence[str],
    register_tokens: Callable[[list[str]], list[Credentials]],
    *,
    is_rotation: bool = False,
) -> None:
    """Call `register_tokens` with one token per name, and write the credentials that it returns."""
    paths = [get_credentials_path(directory, name) for name in names]
    pending_paths = [path.with_name(f"{path.name}.pending") for path in paths]
    created_paths = []

    def stage_token(name: str, path: Path, pending_path: Path) -> str:
        token = read_own_token(client, path, name)
        if token is None or is_rotation:
            confirmed_token, token = token, read_own_token(client, pending_path, name)
            if token and (token == confirmed_token or client.is_token_revoked(token)):
                token = None
        if token is None:
            credentials = client.create_credentials(name)
            replace_private_file(pending_path, msgspec.toml.encode(credentials))
            created_paths.append(pending_path)
            token = credentials.token
        return token

    def confirm_credentials(credentials: Credentials, path: Path, pending_path: Path) -> None:
        replace_private_file(path, msgspec.toml.encode(credentials))
        pending_path.unlink(missing_ok=True)

    try:
        create_directory(directory)
        with ThreadPoolExecutor(CONCURRENT_SYNC_COUNT) as pool:
            tokens = list(pool.map(stage_token, names, paths, pending_paths))
            try:
                confirmed = register_tokens(tokens)
            except ProblemError as error:
                for path in [] if error.is_retryable else created_paths:
                    path.unlink()
                raise
            list(pool.map(confirm_credentials, confirmed, paths, pending_paths))
    except OSError as error:
        raise CredentialsError(f"cannot write credentials to {directory}: {error}") from error
