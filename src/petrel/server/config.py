"""A node directory, as `petrel cluster init` writes it.

node.toml           NodeConfig
secrets.toml        NodeSecrets
settings.json       the settings of the first round
image-ids.txt       the first proxy set's image IDs, if they are small
public.crt, .key    the certificate chain that sites see
public-ca.crt       the cluster's site-facing authority, which endorses signing keys
peer.crt, .key      the server and client certificate for peers and etcd
peer-ca.crt         the authority of the peer certificates
bootstrap-token     permits the first start, if the node can delete it afterwards
data/               all state, unless --data-directory names another path
"""

import hmac
import secrets
from contextlib import suppress
from functools import cached_property
from pathlib import Path
from typing import Annotated, Literal, Self

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from petrel.placement.membership import Membership, create_first_membership
from petrel.protocol.errors import PetrelError
from petrel.protocol.operator.access import KeyGeneration
from petrel.protocol.operator.cluster_key import AUTHORITY_DIRECTORY
from petrel.protocol.settings import Settings
from petrel.protocol.signing_keys import AUTHORITY_SUBJECT_PATTERN, SigningKey
from petrel.rpc.addresses import NodeAddress, PeerCertificates
from petrel.rpc.node_list import NodeList, create_node_list
from petrel.server.listener.tls import TlsIdentity

CONFIG_FILE = "node.toml"
SECRETS_FILE = "secrets.toml"
SETTINGS_FILE = "settings.json"
IMAGE_IDS_FILE = "image-ids.txt"
PUBLIC_CERTIFICATE_FILE = "public.crt"
PUBLIC_KEY_FILE = "public.key"
PUBLIC_AUTHORITY_FILE = "public-ca.crt"
PEER_CERTIFICATE_FILE = "peer.crt"
PEER_KEY_FILE = "peer.key"
PEER_AUTHORITY_FILE = "peer-ca.crt"
BOOTSTRAP_TOKEN_FILE = "bootstrap-token"
CLUSTER_AUTHORITY_PATH = f"{AUTHORITY_DIRECTORY}/public.crt"
"""The original of PUBLIC_AUTHORITY_FILE, relative to the cluster directory."""

Hex32 = Annotated[str, msgspec.Meta(pattern="^[0-9a-fA-F]{64}$")]


class ConfigError(PetrelError):
    """A node directory is incomplete or malformed."""


class ProxySetConfig(msgspec.Struct, frozen=True):
    """The first proxy set. etcd has its successors."""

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
    """By ID. The node list in etcd supersedes these and the next two fields."""
    removed_nodes: list[int] = []
    node_list_version: int = 1
    """0 for a node of `petrel node add`, which has yet to join."""
    etcd_binary: str | None = None
    tls_group: str = "prime256v1"
    """The public port's key exchange. An empty name leaves the choice to the system and the client,
    which can then make a handshake at least six times as expensive (journal/public-port.md)."""
    cache_mib: Annotated[int, msgspec.Meta(ge=0)] | None = None
    """None selects half of the memory above 1 GiB."""
    core_count: Annotated[int, msgspec.Meta(ge=1)] | None = None
    """It sets the number of workers. None selects the cores that the node may use."""
    reference_directory: str | None = None
    """None selects the node directory or the user's state directory."""
    witness_url: Annotated[str, msgspec.Meta(pattern="^s3://")] | None = None
    """It reveals snapshots of whole machines. It is off because it needs a bucket; set it where
    the platform can restore such snapshots (journal/object-storage.md)."""
    restore_id: str | None = None
    """The SHA-256 of the RestorePlan from which this history started, if any."""

    @property
    def first_node_list(self) -> NodeList:
        if self.node_list_version:
            return create_node_list(self.nodes, self.removed_nodes, self.node_list_version)
        others = create_node_list(self.nodes[:-1], self.removed_nodes)
        return msgspec.structs.replace(others.add_node(self.nodes[-1]), version=0)

    @property
    def first_membership(self) -> Membership:
        return create_first_membership(len(self.nodes), self.removed_nodes)


class KeyPair(msgspec.Struct, frozen=True, dict=True, omit_defaults=True):
    """Two 32-byte values in hexadecimal; `signing_key` is an Ed25519 seed."""

    cluster_secret: Hex32
    signing_key: Hex32
    replaced_key: Hex32 | None = None
    """The public key of a lost rotation, if this pair was generated to succeed it."""

    @classmethod
    def generate(cls) -> Self:
        return cls(secrets.token_hex(32), secrets.token_hex(32))

    @cached_property
    def private_key(self) -> Ed25519PrivateKey:
        return Ed25519PrivateKey.from_private_bytes(bytes.fromhex(self.signing_key))

    @property
    def public_key(self) -> str:
        return self.private_key.public_key().public_bytes_raw().hex()

    @property
    def fingerprint(self) -> str:
        key = bytes.fromhex(self.cluster_secret + self.signing_key)
        return hmac.digest(key, b"petrel-v1/fingerprint", "sha256").hex()

    def describe_first_generation(self) -> KeyGeneration:
        """Credentials files have the first public key, so it needs no endorsement."""
        return KeyGeneration(self.fingerprint, SigningKey(1, self.public_key, ""))


class NodeSecrets(KeyPair, frozen=True, omit_defaults=True):
    """The first generation, and its successors."""

    rotations: list[KeyPair] = []

    @property
    def pairs(self) -> list[KeyPair]:
        return [self, *self.rotations]


def read_secrets(node_path: Path) -> NodeSecrets:
    try:
        return msgspec.toml.decode((node_path / SECRETS_FILE).read_bytes(), type=NodeSecrets)
    except (OSError, msgspec.DecodeError) as error:
        raise ConfigError(f"cannot read {node_path / SECRETS_FILE}: {error}") from error


def find_issued_certificate(node_path: Path) -> bytes | None:
    """Return a PEM certificate that the cluster's site-facing authority signed.

    Node directories of releases before 0.4.0 lack PUBLIC_AUTHORITY_FILE.
    """
    for path in (
        node_path / PUBLIC_AUTHORITY_FILE,
        node_path / PUBLIC_CERTIFICATE_FILE,
        node_path.absolute().parent / CLUSTER_AUTHORITY_PATH,
    ):
        with suppress(FileNotFoundError, PermissionError, ValueError):
            issuer = x509.load_pem_x509_certificate(content := path.read_bytes()).issuer
            if AUTHORITY_SUBJECT_PATTERN.fullmatch(issuer.rfc4514_string()):
                return content
    return None


class NodeDirectory:
    """The parsed content of a node directory. Raises ConfigError."""

    def __init__(self, path: Path) -> None:
        self.path = path
        try:
            self.config = msgspec.toml.decode((path / CONFIG_FILE).read_bytes(), type=NodeConfig)
        except (OSError, UnicodeError, msgspec.DecodeError) as error:
            raise ConfigError(
                f"{path} is not a valid node directory: {CONFIG_FILE}: {error}"
            ) from error
        try:
            self.secrets = read_secrets(path)
            self.settings = msgspec.json.decode((path / SETTINGS_FILE).read_bytes(), type=Settings)
        except (OSError, msgspec.DecodeError) as error:
            raise ConfigError(f"{path} is not a valid node directory: {error}") from error
        self.peer_certificates = PeerCertificates(
            path / PEER_AUTHORITY_FILE, path / PEER_CERTIFICATE_FILE, path / PEER_KEY_FILE
        )
        self.tls_identity = TlsIdentity(
            path / PUBLIC_CERTIFICATE_FILE, path / PUBLIC_KEY_FILE, self.config.tls_group
        )
