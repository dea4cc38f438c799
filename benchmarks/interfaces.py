"""Time commands, SDK calls and curl requests on three local nodes, at a small and the full size.

    python benchmarks/interfaces.py [--repeats 3] [--size small --size full] [--group NAME ...]
        [--site-python PATH]

Prints a Markdown table of median and slowest seconds, and the CPU seconds of each command. All
sites are enrolled, but only two upload: benchmarks/round.py measures loaded rounds.
"""

import gzip
import itertools
import os
import resource
import statistics
import subprocess
import sys
import tempfile
import time
import tomllib
import uuid
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

import click
import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet

from petrel import Client, PetrelError
from petrel.provisioning.cluster_directory import read_authorities
from petrel.provisioning.node_processes import stop_node_processes
from petrel.simulation.local_cluster import LocalCluster

T = TypeVar("T")

START_TIMEOUT_SECONDS = 180

SETTINGS = {
    "round.period_seconds": 0,
    "round.window_seconds": 3600,
    "round.min_uploads": 2,
    "aggregation.max_faulty_fraction": 0,
    "aggregation.min_contributors": 2,
    "aggregation.quorum_margin": 2,
    "aggregation.noise_sigma_logits": 1,
}


@dataclass(frozen=True)
class Size:
    site_count: int
    image_count: int
    finding_count: int


PREDICTION_FILES = {
    "float16 npy": "p.npy",
    "float32 npy": "float32.npy",
    "compressed npz with IDs": "p.npz",
    "parquet": "p.parquet",
    "csv": "p.csv",
    "shuffled csv": "shuffled.csv",
    "csv.gz": "p.csv.gz",
}
SIZES = {"small": Size(10, 1000, 4), "full": Size(600, 1_000_000, 20)}
GROUPS = ("files", "sdk", "curl", "agent", "operator", "lifecycle")

CONSTANT_LEARNER_SOURCE = """
import numpy as np

class Learner:
    def predict(self, proxy_set): return np.load("p.npy")
    def distill(self, teacher): teacher.labels
    def evaluate(self): return 0.5
    def save(self, directory): (directory / "model").touch()
    def load(self, directory): pass
"""


class Session:
    """The measurements of one size."""

    def __init__(
        self, directory: Path, size: Size, cluster: LocalCluster, site_python: str
    ) -> None:
        self.cpu_seconds: dict[str, list[float]] = defaultdict(list)
        self.seconds: dict[str, list[float]] = defaultdict(list)
        self._directory = directory
        self._size = size
        self._cluster = cluster
        self._site_python = site_python
        self._counter = itertools.count()

    @contextmanager
    def time_block(self, label: str) -> Iterator[None]:
        started_at = time.perf_counter()
        yield
        self.seconds[label].append(time.perf_counter() - started_at)

    def time_call(self, label: str, function: Callable[..., T], *arguments: Any) -> T:
        with self.time_block(label):
            return function(*arguments)

    def time_command(self, label: str, arguments: str = "", site: str | None = None) -> None:
        """Run the words of `label` before any comma, then `arguments`."""
        command = label.split(",")[0]
        environment = {
            **os.environ,
            "PETREL_CREDENTIALS": (
                f"sites/{site}.toml" if site else str(self._cluster.admin_credentials_path)
            ),
            "PETREL_STATE_DIRECTORY": f"state/{site}",
        }
        row_label = f"`petrel {command}`{label.removeprefix(command)}"
        python = self._site_python if site else sys.executable
        previous_cpu_seconds = get_child_cpu_seconds()
        with self.time_block(row_label):
            result = subprocess.run(
                [python, "-m", "petrel", *command.split(), *arguments.split()],
                cwd=self._directory,
                env=environment,
                capture_output=True,
            )
        self.cpu_seconds[row_label].append(get_child_cpu_seconds() - previous_cpu_seconds)
        if result.returncode:
            raise click.ClickException(
                f"{label} failed: {(result.stderr + result.stdout).decode()}"
            )

    def format_cell(self, label: str) -> str:
        seconds, cpu_seconds = self.seconds[label], self.cpu_seconds[label]
        cpu_text = f", CPU {statistics.median(cpu_seconds):.2f}" if cpu_seconds else ""
        return f"{statistics.median(seconds):.3f} ({max(seconds):.3f}){cpu_text}"

    def create_client(self, site: str) -> Client:
        return Client.from_credentials(
            self._directory / "sites" / f"{site}.toml",
            state_directory=self._directory / "state" / site,
        )

    def prepare_files(self) -> None:
        names = " ".join(f"site-{index}" for index in range(self._size.site_count))
        self.time_command("site add, every site", f"{names} --output-directory sites")
        proxy_set = self.create_client("site-0").get_proxy_set()
        logits = np.random.default_rng(0).normal(-3, 2, proxy_set.shape).astype(np.float32)
        self._predictions = 1 / (1 + np.exp(-logits))
        columns = [proxy_set.image_ids, *self._predictions.T]
        self._table = pa.table(columns, ["image_id", *proxy_set.findings])
        np.save(self._directory / "p.npy", self._predictions.astype(np.float16))
        pyarrow.csv.write_csv(self._table, self._directory / "p.csv")
        np.save(self._directory / "float32.npy", self._predictions)
        image_ids = np.array(proxy_set.image_ids)
        np.savez_compressed(self._directory / "p.npz", p=self._predictions, image_ids=image_ids)
        content = gzip.compress((self._directory / "p.csv").read_bytes(), compresslevel=1)
        (self._directory / "p.csv.gz").write_bytes(content)
        order = np.random.default_rng(0).permutation(proxy_set.image_count)
        pyarrow.csv.write_csv(self._table.take(order), self._directory / "shuffled.csv")
        pyarrow.parquet.write_table(self._table, self._directory / "p.parquet")
        with self.create_client("site-0") as client:
            receipt = client.upload_predictions(self._predictions)
            self.create_client("site-1").upload_predictions(self._predictions)
            self._cluster.operator.close_round(receipt.round)
            client.wait_for_teacher(receipt.round, 600)

    def time_file_commands(self, new_site: str) -> None:
        self.time_command("--help")
        self.time_command("check, first run", site=new_site)
        self.time_command("proxy-set export", "--output template.csv", new_site)
        self.time_command("download, first run", "--output t.npy", new_site)
        for suffix in ("npy", "csv", "parquet"):
            self.time_command(f"download, cached, to {suffix}", f"--output t.{suffix}", new_site)
        for label, name in PREDICTION_FILES.items():
            self.time_command(f"validate, {label}", name, new_site)
            self.time_command(f"upload, {label}", name, new_site)
            self._cluster.operator.abandon_round(self._cluster.operator.get_current_round().round)

    def time_site_calls(self, new_site: str) -> None:
        client = self.time_call("`Client.from_credentials`", self.create_client, "site-0")
        proxy_set = self.time_call("`get_proxy_set`", client.get_proxy_set)
        self.time_call("`get_site`", client.get_site)
        self.time_call("`get_current_round`", client.get_current_round)
        self.time_call("`get_latest_teacher`, cached", client.get_latest_teacher)
        for kind, source in {"array": self._predictions, "table": self._table}.items():
            self.create_client(new_site).upload_predictions(self._predictions)
            label = f"`upload_predictions`, {kind}"
            receipt = self.time_call(label, client.upload_predictions, source)
            self.time_command("round close")
            self.create_client("site-1").wait_for_teacher(receipt.round, 600)
            self.time_command("download, by patch", "--output t.npy", new_site)
            label = "`wait_for_teacher`, published, by patch"
            teacher = self.time_call(label, client.wait_for_teacher, receipt.round)
        self.time_call("`get_receipt`", client.get_receipt, receipt.round)
        self.time_call(
            "`validate_predictions`, array", client.validate_predictions, self._predictions
        )
        self.time_call("`teacher.labels`", getattr, teacher, "labels")
        batch = proxy_set.image_ids[:: proxy_set.image_count // 256][:256]
        self.time_call("`teacher.get_batch`, first call", teacher.get_batch, batch)
        self.time_call("`teacher.get_batch`, 256 images", teacher.get_batch, batch)
        self.time_call("`teacher.save`, npy", teacher.save, self._directory / "t.npy")

    def time_curl_requests(self, site: str) -> None:
        credentials = tomllib.loads((self._directory / "sites" / f"{site}.toml").read_text())
        (self._directory / "ca.pem").write_text(credentials["ca_certificate"])
        header = f"Authorization: Bearer {credentials['token']}"
        (self._directory / "authorization").write_text(header)

        def time_request(label: str, path: str, *arguments: str) -> None:
            options = "--silent --show-error --fail --cacert ca.pem --header @authorization"
            url = f"{self._cluster.addresses[0].endpoint}/v1/{path}"
            command = ["curl", *options.split(), "--output", "response", *arguments, url]
            with self.time_block(f"curl, {label}"):
                subprocess.run(command, cwd=self._directory, check=True)

        time_request("current round", "rounds/current")
        time_request("image IDs", "proxy-set/image-ids")
        client = self.create_client("site-1")
        round_number = client.upload_predictions(self._predictions).round
        time_request(
            "upload, float16 npy",
            f"rounds/{round_number}/upload",
            *("--upload-file", "p.npy"),
            *("--header", f"Idempotency-Key: {uuid.uuid4().hex}"),
            *("--header", f"Petrel-Proxy-Set: {client.get_proxy_set().id}"),
        )
        self._cluster.operator.close_round(round_number)
        version = client.wait_for_teacher(round_number, 600).version
        time_request("latest manifest", "teachers/latest")
        for label in ("first request", "second request"):
            time_request(f"`labels.npy`, {label}", f"teachers/{version}/labels.npy")

    def time_agent_round(self, site: str) -> None:
        """The time includes the publication, which starts at the agent's receipt."""
        (self._directory / "constant.py").write_text(CONSTANT_LEARNER_SOURCE)
        client, operator = self.create_client("site-1"), self._cluster.operator
        round_number = client.upload_predictions(self._predictions).round
        with ThreadPoolExecutor(1) as executor, self.create_client(site) as site_client:
            arguments = "constant:Learner --rounds 1"
            agent = executor.submit(self.time_command, "agent, one round", arguments, site)
            while not agent.done() and site_client.get_receipt(round_number) is None:
                time.sleep(0.05)
            operator.close_round(round_number)
            agent.result()
        client.wait_for_teacher(round_number, 600)

    def time_operator_commands(self) -> None:
        self.time_command(
            "proxy-set export, by an enrolled site", "--output template.csv", "site-0"
        )
        name = f"extra-{next(self._counter)}"
        size = self._size
        dimensions = f"--images {size.image_count} --findings {size.finding_count}"
        round_number = self._cluster.operator.get_current_round().round
        for label, arguments in {
            "cluster init, synthetic": f"{name}-a --nodes 3 {dimensions}",
            "cluster init, from CSV": f"{name}-b --nodes 3 --proxy-set template.csv",
            "cluster renew-certificates": f"{name}-a",
            "status": "",
            "round show": "",
            "round abandon": str(round_number),
            "site add, one site": f"{name} --output-directory sites",
            "site list": "",
            "site categories": "",
            "site approve": f"{name} --finding finding-00",
            "site schedule": f"{name} --last-round 1000",
            "site rotate": f"{name} --output-directory rotated",
            "site revoke": name,
            "config get": "",
            "config set": "round.window_seconds=3000",
            "operator add": f"{name} --output-directory operators",
            "operator list": "",
            "operator revoke": name,
            "audit export": "",
            "privacy report": "",
            "teacher list": "",
            "teacher prune": "--keep 3",
        }.items():
            self.time_command(label, arguments)

    def time_cluster_lifecycle(self) -> None:
        """Start, use, stop and recover a new cluster."""
        size = self._size
        directory = self._directory / f"lifecycle-{next(self._counter)}"
        settings = SETTINGS | {"round.window_seconds": 0.1}
        cluster = LocalCluster(directory, 3, size.image_count, size.finding_count, settings)
        authority = read_authorities(directory).public
        issued = authority.issue_certificate("node", ["127.0.0.1"], 30, is_client=False)
        (self._directory / "chain.pem").write_bytes(issued.certificate)
        (self._directory / "key.pem").write_bytes(issued.private_key)
        arguments = f"{directory.name} --node 0 --certificate chain.pem --key key.pem"
        self.time_command("cluster install-certificate", arguments)

        with ExitStack() as cleanup:
            cleanup.callback(cluster.stop)
            for start in ("first start", "restart"):
                with self.time_block(f"`petrel cluster up`, {start}, until ready"):
                    command = [sys.executable, "-m", "petrel", "cluster", "up", directory]
                    output = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
                    process = subprocess.Popen(command, **output)
                    cleanup.callback(stop_node_processes, [process])
                    for node_index in range(3):
                        wait_for_readiness(cluster, node_index)
                if start == "first start":
                    sites = f"--credentials {directory.name}/admin.toml --sites {size.site_count}"
                    self.time_command("simulate, enrolment", f"{sites} --enrol-only")
                    arguments = f"{sites} --range 0-1 --rounds 1"
                    self.time_command("simulate, two sites, one round", arguments)
                self.time_call("`petrel cluster up`, stop", stop_node_processes, [process])

            for node_index in (0, 1):
                cluster.start_node(node_index)
            wait_for_readiness(cluster, 0, expected_detail="[2] do not answer and may")
            with self.time_block("`petrel node declare-lost`, until ready"):
                self.time_command("node declare-lost", f"{directory.name}/node-0 2")
                cluster.wait_until_ready([0, 1])
            for start in ("after its declared loss", "restart"):
                with self.time_block(f"`petrel node run`, {start}, until ready"):
                    cluster.start_node(2)
                    cluster.wait_until_ready([2])
                cluster.kill_node(2)


def get_child_cpu_seconds() -> float:
    """Only children that have exited count, so the running nodes do not."""
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def wait_for_readiness(cluster: LocalCluster, node_index: int, expected_detail: str = "") -> None:
    """Return once `/readyz` succeeds, or fails with `expected_detail`."""
    transport = cluster.operator.transport
    url = cluster.addresses[node_index].endpoint
    [endpoint] = [endpoint for endpoint in transport.endpoints if endpoint.url == url]
    deadline = time.monotonic() + START_TIMEOUT_SECONDS
    while True:
        try:
            transport.send_once(endpoint, "GET", "/readyz")
            return
        except PetrelError as error:
            if expected_detail and expected_detail in str(error):
                return
            if time.monotonic() > deadline:
                raise
        time.sleep(0.05)


def measure_size(
    size: Size, repeat_count: int, groups: tuple[str, ...], site_python: str
) -> Session:
    with tempfile.TemporaryDirectory(prefix="petrel-interfaces-") as name:
        directory = Path(name)
        cluster = LocalCluster(
            directory / "cluster", 3, size.image_count, size.finding_count, SETTINGS
        )
        with cluster:
            session = Session(directory, size, cluster, site_python)
            session.prepare_files()
            for repeat_index in range(repeat_count):
                site = f"site-{2 + repeat_index}"
                for group, time_group in {
                    "files": session.time_file_commands,
                    "sdk": session.time_site_calls,
                    "curl": session.time_curl_requests,
                    "agent": session.time_agent_round,
                }.items():
                    if group in groups:
                        time_group(site)
                if "operator" in groups:
                    session.time_operator_commands()
        for _ in range(repeat_count if "lifecycle" in groups else 0):
            session.time_cluster_lifecycle()
        return session


@click.command(help=__doc__)
@click.option("--repeats", "repeat_count", type=click.IntRange(1, 8), default=3)
@click.option("--size", "size_names", type=click.Choice(SIZES), multiple=True, default=list(SIZES))
@click.option("--group", "groups", type=click.Choice(GROUPS), multiple=True, default=GROUPS)
@click.option(
    "--site-python",
    type=click.Path(exists=True, dir_okay=False),
    default=sys.executable,
    help="Runs the site's commands, such as from an installation of client/.",
)
def main(
    repeat_count: int, size_names: tuple[str, ...], groups: tuple[str, ...], site_python: str
) -> None:
    site_python = str(Path(site_python).absolute())
    sessions = [measure_size(SIZES[name], repeat_count, groups, site_python) for name in size_names]
    click.echo(f"| Call | {' | '.join(f'{name}: median (slowest), s' for name in size_names)} |")
    click.echo("|---" * (len(size_names) + 1) + "|")
    for label in sessions[0].seconds:
        cells = [session.format_cell(label) for session in sessions]
        click.echo(f"| {label} | {' | '.join(cells)} |")


if __name__ == "__main__":
    main()
