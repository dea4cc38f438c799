"""A node directory, as `petrel cluster init` writes it.

node.toml           NodeConfig
secrets.toml        NodeSecrets
settings.json       the settings of the first round
image-ids.txt       the proxy set's image IDs
public.crt, .key    the certificate chain that sites see
peer.crt, .key      the server and client certificate for peers and etcd
peer-ca.crt         the authority of the peer certificates
bootstrap-token     permits the first start; deleted afterwards
data/               all state, unless --data-directory names another path
"""

from pathlib import Path
from typing import Annotated, Literal

import msgspec

from petrel.placement.membership import Membership, create_first_membership
from petrel.protocol.errors import PetrelError
from petrel.protocol.settings import Settings
from petrel.rpc.addresses import NodeAddress, PeerCertificates

CONFIG_FILE = "node.toml"
SECRETS_FILE = "secrets.toml"
SETTINGS_FILE = "settings.json"
IMAGE_IDS_FILE = "image-ids.txt"
PUBLIC_CERTIFICATE_FILE = "public.crt"
PUBLIC_KEY_FILE = "public.key"
PEER_CERTIFICATE_FILE = "peer.crt"
PEER_KEY_FILE = "peer.key"
PEER_AUTHORITY_FILE = "peer-ca.crt"
BOOTSTRAP_TOKEN_FILE = "bootstrap-token"


class ConfigError(PetrelError):
    """A node directory is incomplete or malformed."""


class ProxySetConfig(msgspec.Struct, frozen=True):
    id: str
    image_count: int
    findings: list[str]


class NodeConfig(msgspec.Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    format_version: Literal[1]
    cluster_id: str
    node_index: int
    bind_host: str
    admin_token_sha256: str
    proxy_set: ProxySetConfig
    nodes: list[NodeAddress]
    etcd_binary: str | None = None
    tls_group: str = "prime256v1"
    """The public port's key exchange. An empty name leaves the choice to the system and the client,
    which can then make a handshake at least six times as expensive (journal/public-port.md)."""
    cache_mib: Annotated[int, msgspec.Meta(ge=0)] | None = None
    """None selects half of the memory above 1 GiB."""

    @property
    def first_membership(self) -> Membership:
        return create_first_membership(len(self.nodes))


class NodeSecrets(msgspec.Struct, frozen=True):
    """Two 32-byte values in hexadecimal; `signing_key` is an Ed25519 seed."""

    cluster_secret: str
    signing_key: str


class NodeDirectory:
    """The parsed content of a node directory. Raises ConfigError."""

    def __init__(self, path: Path) -> None:
        self.path = path
        try:
            self.config = msgspec.toml.decode((path / CONFIG_FILE).read_bytes(), type=NodeConfig)
            self.secrets = msgspec.toml.decode((path / SECRETS_FILE).read_bytes(), type=NodeSecrets)
            self.settings = msgspec.json.decode((path / SETTINGS_FILE).read_bytes(), type=Settings)
        except (OSError, msgspec.DecodeError) as error:
            raise ConfigError(f"{path} is not a valid node directory: {error}") from error
        self.peer_certificates = PeerCertificates(
            path / PEER_AUTHORITY_FILE, path / PEER_CERTIFICATE_FILE, path / PEER_KEY_FILE
        )
