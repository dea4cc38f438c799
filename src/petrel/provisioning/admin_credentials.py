"""Replacing lost operator tokens, with nothing but the cluster directory."""

from contextlib import suppress
from pathlib import Path

import msgspec

from petrel.client.errors import ProblemError
from petrel.client.network.endpoint_list import EndpointStore
from petrel.client.operator import OperatorClient
from petrel.client.state import StateDirectory
from petrel.files.atomic_writes import replace_private_file
from petrel.metadata.cluster.bootstrap import FIRST_OPERATOR_NAME
from petrel.protocol.credentials import (
    Credentials,
    CredentialsError,
    generate_token,
    read_credentials,
)
from petrel.protocol.errors import ErrorCode
from petrel.protocol.operator.cluster_key import find_cluster_key
from petrel.protocol.tasks import DEFAULT_TASK
from petrel.provisioning import cluster_directory
from petrel.provisioning.certificate_files import read_certificates
from petrel.server.config import NodeDirectory


def replace_operator_tokens(
    cluster_path: Path, ca_certificate_path: Path | None, keep_other_tokens: bool
) -> tuple[Path, list[str]]:
    """Return the new credentials file and the names of the revoked operators.

    Repeat it after an interruption.
    """
    path = cluster_path / cluster_directory.ADMIN_CREDENTIALS_FILE
    nodes = [NodeDirectory(path) for path in cluster_directory.list_node_paths(cluster_path)]
    authority = cluster_directory.read_authorities(cluster_path).public
    ca_certificate = authority.certified_key.certificate.decode()
    if ca_certificate_path:
        ca_certificate += read_certificates(ca_certificate_path)
    else:
        with suppress(CredentialsError):
            ca_certificate = read_credentials(path).ca_certificate
    credentials = Credentials(
        endpoints=list(dict.fromkeys(n.config.nodes[n.config.node_index].endpoint for n in nodes)),
        token=generate_token(),
        ca_certificate=ca_certificate,
        signing_public_keys=[nodes[0].secrets.public_key],
        name=FIRST_OPERATOR_NAME,
    )
    reviewed_urls = EndpointStore(credentials, StateDirectory()).adopt_rollback_review()
    urls = list(dict.fromkeys([*credentials.endpoints, *reviewed_urls]))
    credentials = msgspec.structs.replace(credentials, endpoints=urls)
    with OperatorClient(
        credentials, cluster_key=find_cluster_key(path, cluster_path), task=DEFAULT_TASK
    ) as client:
        try:
            revoked_names = client.recover_operator(keep_other_tokens=keep_other_tokens)
        except ProblemError as error:
            if error.code is not ErrorCode.STALE_NODE:
                raise
            raise CredentialsError(
                f"{error}. If the cluster was rolled back, first run `petrel teacher "
                "acknowledge-fork --dry-run` on this machine, even with an invalid token"
            ) from error
        if reviewed_urls:
            credentials = client.create_credentials(FIRST_OPERATOR_NAME, credentials.token)
        try:
            replace_private_file(path, msgspec.toml.encode(credentials))
        except OSError as error:
            raise CredentialsError(f"cannot write {path}: {error}; repeat the command") from error
        return path, revoked_names
