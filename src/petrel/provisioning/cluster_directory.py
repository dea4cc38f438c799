"""A cluster directory, as `petrel cluster init` writes it.

admin.toml          the first operator's credentials
authorities/        the site-facing and the peer certificate authority; no node needs their keys
                    (peer.key is also the cluster key of petrel.protocol.operator.cluster_key)
image-ids.txt       the first proxy set's image IDs, if they are too large for a node directory
node-0/, ...        the node directories of petrel.server.config
node-I/removed      marks the directory of a node that `petrel node remove` has removed
node-addresses.json the address of every node ID that `petrel node add` has seen, for a restore
"""

import secrets
import tempfile
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

import msgspec

from petrel.files.atomic_writes import replace_private_file, write_private_file
from petrel.files.directories import create_directory, sync_directory
from petrel.protocol.credentials import (
    Credentials,
    generate_token,
    hash_token,
    write_credentials,
)
from petrel.protocol.operator.cluster_key import AUTHORITY_DIRECTORY, KEY_FILE
from petrel.protocol.proxy_set import compute_proxy_set_id
from petrel.protocol.settings import Settings
from petrel.provisioning.certificates import DEFAULT_VALIDITY_DAYS, Authority, CertifiedKey
from petrel.provisioning.node_addresses import (
    LOOPBACK_HOST,
    get_default_bind_host,
    get_endpoint_host,
)
from petrel.provisioning.proxy_sets import ProxySetSource
from petrel.rpc.addresses import NodeAddress
from petrel.server import config
from petrel.server.config import ConfigError, NodeConfig, NodeDirectory, NodeSecrets, ProxySetConfig

ADMIN_CREDENTIALS_FILE = "admin.toml"
MAX_NODE_IMAGE_ID_BYTES = 2**19
"""Keeps a node directory under 1 MiB, the limit of a Kubernetes secret."""
REMOVED_FILE = "removed"


@dataclass(frozen=True)
class ClusterAuthorities:
    """Sites trust only `public`, and nodes and etcd trust only `peer`."""

    public: Authority
    peer: Authority

    def issue_node_files(
        self, node_index: int, address: NodeAddress, validity_days: int = DEFAULT_VALIDITY_DAYS
    ) -> dict[str, bytes]:
        """Return a node's certificates and keys by file name."""
        name = f"node-{node_index}"
        hosts = [address.host, LOOPBACK_HOST, "localhost"]
        public_hosts = [get_endpoint_host(address), *hosts]
        public = self.public.issue_certificate(name, public_hosts, validity_days, is_client=False)
        peer = self.peer.issue_certificate(name, hosts, validity_days, is_client=True)
        return {
            config.PUBLIC_CERTIFICATE_FILE: public.certificate,
            config.PUBLIC_KEY_FILE: public.private_key,
            config.PUBLIC_AUTHORITY_FILE: self.public.certified_key.certificate,
            config.PEER_CERTIFICATE_FILE: peer.certificate,
            config.PEER_KEY_FILE: peer.private_key,
            config.PEER_AUTHORITY_FILE: self.peer.certified_key.certificate,
        }


def get_node_path(cluster_path: Path, node_index: int) -> Path:
    return cluster_path / f"node-{node_index}"


def list_node_paths(cluster_path: Path) -> list[Path]:
    """Return the current nodes' directories in index order; raise ConfigError if there is none."""
    paths = [path.parent for path in cluster_path.glob(f"node-*/{config.CONFIG_FILE}")]
    paths = [path for path in paths if not (path / REMOVED_FILE).exists()]
    if not paths:
        raise ConfigError(f"{cluster_path} has no node directory; run `petrel cluster init` first")
    return sorted(paths, key=lambda path: (len(path.name), path.name))


def read_authorities(cluster_path: Path) -> ClusterAuthorities:
    def read_authority(name: str) -> Authority:
        path = cluster_path / AUTHORITY_DIRECTORY / name
        certificate = path.with_suffix(".crt").read_bytes()
        return Authority(CertifiedKey(certificate, path.with_suffix(".key").read_bytes()))

    try:
        return ClusterAuthorities(read_authority("public"), read_authority("peer"))
    except (OSError, ValueError) as error:
        raise ConfigError(f"cannot read the authorities of {cluster_path}: {error}") from error


def replace_peer_authority(cluster_path: Path) -> None:
    """Issue every node a certificate that no earlier node trusts. Raises OSError or ConfigError.

    This also replaces the cluster key. Repeat it after an interruption.
    """
    nodes = [NodeDirectory(path) for path in list_node_paths(cluster_path)]
    peer = Authority.create(f"Petrel {nodes[0].config.cluster_id} peer authority")
    authorities = ClusterAuthorities(read_authorities(cluster_path).public, peer)
    peer_files = (config.PEER_CERTIFICATE_FILE, config.PEER_KEY_FILE, config.PEER_AUTHORITY_FILE)
    for node in nodes:
        index = node.config.node_index
        files = authorities.issue_node_files(index, node.config.nodes[index])
        for name in peer_files:
            replace_private_file(node.path / name, files[name])
    replace_private_file(cluster_path / KEY_FILE, peer.certified_key.private_key)
    certificate_path = (cluster_path / KEY_FILE).with_suffix(".crt")
    replace_private_file(certificate_path, peer.certified_key.certificate)


def create_cluster_directory(
    path: Path,
    addresses: Sequence[NodeAddress],
    proxy_set: ProxySetSource,
    settings: Settings,
    *,
    bind_host: str | None = None,
    etcd_binary: str | None = None,
    extra_ca_certificate: str = "",
) -> Credentials:
    """Create a cluster's files under `path` and return the first operator's credentials.

    Credentials also trust the PEM text `extra_ca_certificate`. Raises ConfigError, having written
    nothing, if `path` holds any part of a cluster.
    """
    for pattern in (
        ADMIN_CREDENTIALS_FILE,
        AUTHORITY_DIRECTORY,
        config.IMAGE_IDS_FILE,
        "node-[0-9]*",
    ):
        for existing_path in path.glob(pattern):
            raise ConfigError(f"{existing_path} already exists; refusing to overwrite a cluster")
    cluster_id = secrets.token_hex(8)
    node_secrets = NodeSecrets.generate()
    authorities = ClusterAuthorities(
        Authority.create(f"Petrel {cluster_id} public authority"),
        Authority.create(f"Petrel {cluster_id} peer authority"),
    )
    credentials = Credentials(
        endpoints=list(dict.fromkeys(address.endpoint for address in addresses)),
        token=generate_token(),
        ca_certificate=authorities.public.certified_key.certificate.decode() + extra_ca_certificate,
        signing_public_keys=[node_secrets.public_key],
        name="admin",
    )
    proxy_set_id = compute_proxy_set_id(proxy_set.image_id_file, proxy_set.findings)
    common_files = {
        config.SECRETS_FILE: msgspec.toml.encode(node_secrets),
        config.SETTINGS_FILE: msgspec.json.format(msgspec.json.encode(settings)) + b"\n",
        config.BOOTSTRAP_TOKEN_FILE: secrets.token_hex(32).encode(),
    }
    if len(proxy_set.image_id_file) <= MAX_NODE_IMAGE_ID_BYTES:
        common_files[config.IMAGE_IDS_FILE] = proxy_set.image_id_file
    try:
        create_directory(path, mode=0o777)
        with tempfile.TemporaryDirectory(prefix=".init-", dir=path) as staging_directory:
            staging_path = Path(staging_directory)
            for node_index, address in enumerate(addresses):
                node_config = NodeConfig(
                    format_version=1,
                    cluster_id=cluster_id,
                    node_index=node_index,
                    bind_host=bind_host or get_default_bind_host(address.host),
                    admin_token_sha256=hash_token(credentials.token),
                    proxy_set=ProxySetConfig(
                        proxy_set_id, proxy_set.image_count, proxy_set.findings
                    ),
                    nodes=list(addresses),
                    etcd_binary=etcd_binary,
                )
                files = common_files | authorities.issue_node_files(node_index, address)
                files[config.CONFIG_FILE] = msgspec.toml.encode(node_config)
                write_directory(get_node_path(staging_path, node_index), files)
            if config.IMAGE_IDS_FILE not in common_files:
                write_private_file(staging_path / config.IMAGE_IDS_FILE, proxy_set.image_id_file)
            _write_authorities(staging_path / AUTHORITY_DIRECTORY, authorities)
            write_credentials(staging_path / ADMIN_CREDENTIALS_FILE, credentials)
            for staged_path in sorted(staging_path.iterdir()):
                staged_path.rename(path / staged_path.name)
        sync_directory(path)
    except OSError as error:
        raise ConfigError(f"cannot create the cluster directory {path}: {error}") from error
    return credentials


def _write_authorities(path: Path, authorities: ClusterAuthorities) -> None:
    files = {}
    for name, authority in (("public", authorities.public), ("peer", authorities.peer)):
        files[f"{name}.crt"] = authority.certified_key.certificate
        files[f"{name}.key"] = authority.certified_key.private_key
    write_directory(path, files)


def write_directory(path: Path, files: dict[str, bytes]) -> None:
    path.mkdir(mode=0o700)
    for name, content in files.items():
        write_private_file(path / name, content)
    sync_directory(path)
