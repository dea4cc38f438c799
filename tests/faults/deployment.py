"""The settings of a cluster under test, and what the clients and the checker know about it."""

import subprocess
import sys
from dataclasses import dataclass, field
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ec import EllipticCurvePrivateKey

from petrel.protocol.credentials import read_credentials
from petrel.protocol.operator.cluster_key import find_cluster_key
from petrel.protocol.settings import Settings
from petrel.server.config import NodeDirectory
from tests.faults.testbed.commands import COMMAND_TIMEOUT_SECONDS

IMAGE_COUNT = 1999
FINDING_COUNT = 4
SITE_NAMES = [f"site-{index}" for index in range(10)]
SETTINGS = {
    "round.period_seconds": 0,
    "round.window_seconds": 2,
    # 16 shards, the last one shorter than the others.
    "aggregation.shard_cell_count": 512,
    # A fault budget of 1 and a quorum of 4.
    "aggregation.max_faulty_fraction": 0.1,
    "aggregation.min_contributors": 4,
    "aggregation.quorum_margin": 2,
    # A cell with 4 votes must pass the support test to be trusted. More noise raises the quorum.
    "aggregation.noise_sigma_logits": 2,
    # Every vote is eligible, so the checker can count votes without the product's code.
    # The collusion scan searches no finding at a fault budget of 1.
    "aggregation.enable_screening": "false",
    "aggregation.enable_collusion_filter": "false",
}


@dataclass(frozen=True)
class Deployment:
    """`site_tokens` is in order of enrolment. `endpoints` is by node ID, and grows."""

    endpoints: list[str]
    ca_certificate: str
    signing_public_keys: list[str]
    admin_token: str
    site_tokens: dict[str, str]
    proxy_set_id: str
    shape: tuple[int, int]
    settings: Settings
    cluster_secret: bytes
    removed_nodes: set[int] = field(default_factory=set)
    cluster_key: EllipticCurvePrivateKey | None = None
    task: str = "default"

    def get_route(self, path: str) -> str:
        """Return the task's copy of a path of the default task."""
        prefix = "/v1/" if self.task == "default" else f"/v1/tasks/{self.task}/"
        return path.replace("/v1/", prefix, 1)

    @property
    def site_names(self) -> list[str]:
        return list(self.site_tokens)

    @property
    def node_indices(self) -> list[int]:
        return [index for index in range(len(self.endpoints)) if index not in self.removed_nodes]


def run_petrel(python, *arguments):
    command = [python, "-m", "petrel", *map(str, arguments)]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL, timeout=COMMAND_TIMEOUT_SECONDS)


def initialize_cluster(
    directory: Path,
    hosts: list[str],
    base_port: int,
    overrides: dict,
    python=sys.executable,
    regions=(),
):
    settings = [f"--set={name}={value}" for name, value in (SETTINGS | overrides).items()]
    run_petrel(
        python,
        *("cluster", "init", directory, "--hosts", ",".join(hosts), "--base-port", base_port),
        *("--images", IMAGE_COUNT, "--findings", FINDING_COUNT, *settings),
        *(["--regions", ",".join(regions)] if regions else []),
    )


def enrol_sites(
    admin_path: Path, node_path: Path, output_directory: Path, python=sys.executable
) -> Deployment:
    """Enrol SITE_NAMES in a running cluster that has no other sites."""
    site_directory = output_directory / "sites"
    run_petrel(
        python,
        *("site", "add", *SITE_NAMES, "--output-directory", site_directory),
        *("--credentials", admin_path),
    )
    admin, node = read_credentials(admin_path), NodeDirectory(node_path)
    return Deployment(
        endpoints=admin.endpoints,
        ca_certificate=admin.ca_certificate,
        signing_public_keys=admin.signing_public_keys,
        admin_token=admin.token,
        cluster_key=find_cluster_key(admin_path).private_key,
        site_tokens={
            name: read_credentials(site_directory / f"{name}.toml").token for name in SITE_NAMES
        },
        proxy_set_id=node.config.proxy_set.id,
        shape=(node.config.proxy_set.image_count, len(node.config.proxy_set.findings)),
        settings=node.settings,
        cluster_secret=bytes.fromhex(node.secrets.cluster_secret),
    )
