"""Time whole rounds against a local or a remote cluster, and check every teacher.

docs/performance.md defines the figures.
"""

import os
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext
from dataclasses import dataclass
from pathlib import Path

import click
import msgspec
from load_suite.bodies import Population
from load_suite.machines import SAMPLE_INTERVAL_SECONDS, MachineSampler, limit_cpu
from load_suite.resources import MetricsMonitor, ProcessMonitor
from load_suite.summary import (
    ControlReport,
    WorkerReport,
    format_table,
    parse_records,
    summarize_records,
)
from load_suite.time_table import format_time_tables
from load_suite.traffic import Traffic
from load_suite.worker import RoundHooks, Worker, Workload

from petrel.client.operator import OperatorClient, sites
from petrel.protocol.errors import PetrelError
from petrel.provisioning.cluster_directory import get_node_path
from petrel.simulation.local_cluster import LocalCluster

POSITIVE = click.IntRange(1)
FRACTION = click.FloatRange(0, 0.5)
SECONDS = click.FloatRange(0)
TEACHER_FILES = {"patch": "patch", "codes": "codes", "plain": "labels.npy"}

CHECKOUT = Path(__file__).resolve().parents[1]
SDK_DEFAULTS = {"uploads": ["sdk"], "downloads": ["patch"]}
REALISTIC_DEFAULTS = SDK_DEFAULTS | {"distilling": True, "spread_seconds": 200}
NATIONAL_DEFAULTS = SDK_DEFAULTS | {
    "sites": 6000,
    "findings": 45,
    "rosters": True,
    "distilling": True,
    "site_links": True,
    "busy_fraction": 0.02,
    "close_by": "deadline",
}


def create_preset_option(name: str, defaults: dict, description: str):
    """Return a flag that changes the defaults of other options."""

    def apply_defaults(context: click.Context, parameter: click.Parameter, is_set: bool) -> None:
        if is_set:
            context.default_map = {**(context.default_map or {}), **defaults}

    return click.option(
        name,
        is_flag=True,
        is_eager=True,
        expose_value=False,
        callback=apply_defaults,
        help=description,
    )


WORKLOAD_OPTIONS = [
    create_preset_option("--sdk", SDK_DEFAULTS, "--body sdk --download patch."),
    create_preset_option(
        "--realistic", REALISTIC_DEFAULTS, "--sdk --distilling --spread-seconds 200."
    ),
    create_preset_option(
        "--national",
        NATIONAL_DEFAULTS,
        "--sdk --sites 6000 --findings 45 --rosters --distilling --site-links --busy-fraction 0.02 "
        "--close-by deadline. Other options override these.",
    ),
    click.option("--sites", default=600, type=POSITIVE),
    click.option("--rounds", default=3, type=POSITIVE),
    click.option(
        "--body",
        "uploads",
        multiple=True,
        default=["float16"],
        type=click.Choice(["sdk", "float16", "votes"]),
        help="The SDK's resumable upload, or one PUT. Repeat it to alternate between rounds.",
    ),
    click.option(
        "--download",
        "downloads",
        multiple=True,
        default=["patch", "patch", "plain"],
        type=click.Choice(list(TEACHER_FILES)),
        help="The teacher file, repeatable likewise. Version 1 has no patch and uses codes.",
    ),
    click.option(
        "--rosters/--no-rosters",
        help="All sites score 14 of 45 findings, and 90% down to 10% of them each other one.",
    ),
    click.option("--distilling", is_flag=True, help="Predictions change as distilling sites' do."),
    click.option(
        "--site-links/--no-site-links",
        help="10, 25, 100 and 1,000 Mbit/s for 10%, 20%, 55% and 15% of the sites.",
    ),
    click.option("--round-trip-ms", default=0.0, type=SECONDS, help="Emulated at the sites."),
    click.option(
        "--close-by",
        type=click.Choice(["receipts", "command", "deadline"]),
        help="What closes a round.  [default: the first that the other options allow]",
    ),
    click.option("--spread-seconds", default=0.0, type=SECONDS, help="Spread the arrivals."),
    click.option("--burst-rounds", default=0, help="Spread no arrivals up to this round."),
    click.option(
        "--rush-seconds",
        default=0.0,
        type=SECONDS,
        help="End all uploads in this period, 5 s before the deadline, which closes the round.",
    ),
    click.option("--stalled-fraction", default=0.0, type=FRACTION, help="Sites that stop halfway."),
    click.option(
        "--busy-fraction", default=0.0, type=FRACTION, help="Sites with 10x the requests."
    ),
    click.option("--processes", default=min(4, os.cpu_count()), type=POSITIVE, help="For sites."),
    click.option(
        "--pause-seconds",
        default=25.0,
        type=SECONDS,
        help="From a publication to the next uploads. It should cover the collusion scan.",
    ),
    click.option(
        "--node-checkout",
        type=click.Path(exists=True, file_okay=False, resolve_path=True, path_type=Path),
        help="Another commit that the nodes run, after its `make install`.",
    ),
    click.option("--timeout-seconds", default=1800.0, type=SECONDS, help="Per round."),
    click.option("--json", "as_json", is_flag=True, help="Print records for `summarize`."),
]
CPU_FRACTION_OPTION = click.option("--cpu-fraction", default=0.33, type=click.FloatRange(0.05, 1))


def add_workload_options(command):
    for option in reversed(WORKLOAD_OPTIONS):
        command = option(command)
    return command


def select_close(options: dict, needs_open_round: bool) -> str:
    """`needs_open_round`: the round must stay open after the last receipt."""
    choices = ["receipts", "command", "deadline"]
    if options["rush_seconds"]:
        choices = ["deadline"]
    elif needs_open_round or options["stalled_fraction"]:
        choices = ["command", "deadline"]
    if options["close_by"] not in (None, *choices):
        raise click.UsageError(f"the other options need --close-by {' or '.join(choices)}")
    return options["close_by"] or choices[0]


def build_workload(options: dict, shape: tuple[int, int], close_by: str, **timing) -> Workload:
    if options["rosters"] and "float16" in options["uploads"]:
        raise click.UsageError("--rosters needs --body sdk or --body votes")
    return Workload(
        Population(options["sites"], *shape, options["distilling"], options["rosters"]),
        Traffic(**{name: options[name] for name in Traffic.__dataclass_fields__}),
        options["rounds"],
        list(options["uploads"]),
        [TEACHER_FILES[name] for name in options["downloads"]],
        close_by,
        options["pause_seconds"],
        options["timeout_seconds"],
        **timing,
    )


def get_node_python(node_checkout: Path | None) -> str:
    return str(node_checkout / ".venv" / "bin" / "python") if node_checkout else sys.executable


def parse_cores(context, parameter, text: str | None) -> set[int] | None:
    if text is None:
        return None
    try:
        ranges = [[int(bound) for bound in item.split("-")] for item in text.split(",")]
    except ValueError:
        raise click.BadParameter(f"{text!r} is not a list such as 0-3,8") from None
    return {core for bounds in ranges for core in range(bounds[0], bounds[-1] + 1)}


@contextmanager
def set_affinity(cores: set[int] | None) -> Iterator[None]:
    """Processes that start inside the context inherit `cores`."""
    previous_cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores or previous_cores)
    try:
        yield
    finally:
        os.sched_setaffinity(0, previous_cores)


class PinnedCluster(LocalCluster):
    """Each node runs on its own equal part of `cores`, as if it had a machine of that size."""

    cores: tuple[int, ...] = ()

    def get_node_cores(self, node_index: int) -> set[int]:
        core_count = len(self.cores) // self.node_count
        return set(self.cores[node_index * core_count :][:core_count] or self.cores)

    def start_node(self, node_index: int) -> None:
        with set_affinity(self.get_node_cores(node_index)):
            super().start_node(node_index)

    @contextmanager
    def record_activity(self, lines: list[str]) -> Iterator[None]:
        """Add the samples of each node's cores to `lines`, and at the end the nodes' logs."""
        indices, is_finished = range(self.node_count), threading.Event()
        samplers = [
            MachineSampler(index, self.get_node_cores(index) or os.sched_getaffinity(0))
            for index in indices
        ]

        def record_samples() -> None:
            while not is_finished.wait(SAMPLE_INTERVAL_SECONDS):
                lines.extend(msgspec.json.encode(each.read_sample()).decode() for each in samplers)

        (thread := threading.Thread(target=record_samples)).start()
        try:
            yield
        finally:
            is_finished.set()
            thread.join()
        for index in indices:
            lines += self.get_log_path(index).read_text().splitlines()


@dataclass(frozen=True)
class TeacherCheck:
    node_checkout: Path | None
    credentials_path: Path
    node_directory: Path
    directory: Path

    def run_subprocess(self) -> list[str]:
        paths = [self.credentials_path, self.node_directory, self.directory]
        script = CHECKOUT / "benchmarks" / "load_suite" / "check_rounds.py"
        command = [get_node_python(self.node_checkout), script, *map(Path.absolute, paths)]
        variables = os.environ | {
            "PYTHONPATH": str((self.node_checkout or CHECKOUT) / "benchmarks")
        }
        result = subprocess.run(command, stdout=subprocess.PIPE, text=True, env=variables)
        if result.returncode:
            raise PetrelError("the teacher check failed")
        return result.stdout.splitlines()


def print_results(reports, check: TeacherCheck | None, as_json: bool) -> list[str]:
    """Return the records as JSON lines."""
    lines = []

    def add_line(line: str) -> None:
        lines.append(line)
        if as_json:
            click.echo(line)

    for report in reports:
        add_line(msgspec.json.encode(report).decode())
        if not isinstance(report, WorkerReport):
            continue
        burst_seconds = report.last_receipt_at - report.started_at
        wait_seconds = max(report.downloaded_ms) / 1000 + report.verify_seconds
        click.echo(
            f"round {report.round}: burst {burst_seconds:.1f} s, longest teacher wait "
            f"{wait_seconds:.1f} s ({report.teacher_file})",
            err=True,
        )
    for line in check.run_subprocess() if check else []:
        add_line(line)
    if not as_json:
        click.echo(format_table(summarize_records(parse_records(lines))))
    return lines


@click.group(help=__doc__, context_settings={"show_default": True})
def main():
    pass


@main.command("local")
@add_workload_options
@click.option("--nodes", default=3, type=POSITIVE)
@click.option("--images", default=1_000_000, type=POSITIVE)
@click.option("--findings", default=20, type=POSITIVE)
@click.option("--set", "overrides", multiple=True, metavar="KEY=VALUE", help="A cluster setting.")
@click.option("--directory", type=click.Path(exists=True, file_okay=False), help="For node data.")
@click.option(
    "--node-cores", callback=parse_cores, help="Such as 0-5. Each node gets an equal part."
)
@click.option("--load-cores", callback=parse_cores, help="Pin the sites.")
@click.option(
    "--kill-at",
    type=click.Choice(["close", "burst"]),
    help="Kill a node in each round, at the close or after half the receipts; then restart it.",
)
@click.option("--kill-node", default=0, type=click.IntRange(0))
@click.option(
    "--slow-node",
    type=click.IntRange(0),
    help="Leave this node only --cpu-fraction of its --node-cores. It needs root.",
)
@CPU_FRACTION_OPTION
def run_local(
    nodes,
    images,
    findings,
    overrides,
    directory,
    node_cores,
    load_cores,
    kill_at,
    kill_node,
    slow_node,
    cpu_fraction,
    **options,
):
    """Start a cluster on this machine, and run rounds against it."""
    if kill_at and not kill_node < nodes >= 3:
        raise click.UsageError("--kill-at needs at least 3 nodes, and --kill-node among them")
    if slow_node is not None and not slow_node < nodes <= len(node_cores or ()):
        raise click.UsageError("--slow-node needs a node's index, and --node-cores for every node")
    workload = build_workload(
        options, (images, findings), select_close(options, kill_at == "close")
    )
    node_python = get_node_python(options["node_checkout"])
    if options["node_checkout"]:
        sites.MAX_SITES_PER_ENROLMENT = 50  # The limit of 0.4.0. Enrolment is not timed.
    settings = {"round.period_seconds": 0}
    if workload.close_by != "deadline":
        settings["round.window_seconds"] = 86400
    settings |= dict(override.partition("=")[::2] for override in overrides)
    with tempfile.TemporaryDirectory(prefix="petrel-benchmark-", dir=directory) as path:
        cluster = PinnedCluster(
            Path(path, "cluster"), nodes, images, findings, settings, python=node_python
        )
        check = TeacherCheck(
            options["node_checkout"],
            cluster.admin_credentials_path,
            cluster.get_node_directory(0),
            Path(path, "check"),
        )
        all_cores = os.sched_getaffinity(0)
        cluster.cores = tuple(sorted(node_cores or ()))
        hook_name = {"close": "on_closed", "burst": "on_half_uploaded"}.get(kill_at)
        hooks = RoundHooks(**{hook_name: lambda: cluster.kill_node(kill_node)} if kill_at else {})
        slowdown, activity_lines = nullcontext(), []
        if slow_node is not None:
            slowdown = limit_cpu(cluster.get_node_cores(slow_node), cpu_fraction)

        def run_rounds(worker: Worker):
            with slowdown:
                for report in worker.run_rounds(hooks):
                    yield report
                    if kill_at and isinstance(report, ControlReport):
                        with set_affinity(all_cores):
                            cluster.start_node(kill_node)
                        cluster.wait_until_ready()
            os.sched_setaffinity(0, all_cores)  # For the check.

        with (
            cluster,
            cluster.record_activity(activity_lines),
            set_affinity(load_cores),
            OperatorClient.from_credentials(
                cluster.admin_credentials_path, retry_seconds=60
            ) as operator,
        ):
            worker = Worker(
                operator,
                workload,
                0,
                options["processes"],
                ProcessMonitor(cluster),
                check.directory,
            )
            lines = print_results(run_rounds(worker), check, options["as_json"])
    if not options["as_json"]:
        click.echo(format_time_tables(lines + activity_lines))


@main.command("remote")
@add_workload_options
@click.option(
    "--credentials",
    "credentials_path",
    required=True,
    type=click.Path(exists=True, dir_okay=False, path_type=Path),
    help="The admin credentials of a cluster that only this benchmark uses.",
)
@click.option(
    "--node-directory",
    type=click.Path(exists=True, file_okay=False, path_type=Path),
    help="Supplies the cluster secret for the check.  [default: node-0 beside the credentials]",
)
@click.option("--worker-index", default=0, type=click.IntRange(0), help="This load machine.")
@click.option("--worker-count", default=1, type=POSITIVE, help="More than 1 implies --json.")
@click.option("--start-at", type=float, help="Unix time of the first burst.")
@click.option("--period-seconds", type=SECONDS, help="From burst to burst, instead of a pause.")
@click.option(
    "--close-after-seconds", default=0.0, type=SECONDS, help="From each burst's start to the close."
)
def run_remote(
    credentials_path,
    node_directory,
    worker_index,
    worker_count,
    start_at,
    period_seconds,
    close_after_seconds,
    **options,
):
    """Run rounds against a running cluster, from one or several machines."""
    if not worker_index < worker_count <= options["sites"]:
        raise click.UsageError("expected --worker-index < --worker-count <= --sites")
    if worker_count > 1 and start_at is None:
        raise click.UsageError("several workers need the same --start-at")
    with OperatorClient.from_credentials(credentials_path, retry_seconds=60) as operator:
        proxy_set = operator.get_proxy_set()
        workload = build_workload(
            options,
            (proxy_set.image_count, len(proxy_set.findings)),
            select_close(options, close_after_seconds > 0),
            worker_count=worker_count,
            start_time=start_at,
            period_seconds=period_seconds,
            close_after_seconds=close_after_seconds,
        )
        check = TeacherCheck(
            options["node_checkout"],
            credentials_path,
            node_directory or get_node_path(credentials_path.parent, 0),
            credentials_path.parent / f"check-{operator.get_status().cluster_id}",
        )
        monitor = MetricsMonitor(operator.transport)
        worker = Worker(
            operator, workload, worker_index, options["processes"], monitor, check.directory
        )
        print_results(
            worker.run_rounds(RoundHooks()),
            check if worker_index == 0 else None,
            options["as_json"] or worker_count > 1,
        )


@main.command("sample")
@click.option("--node-index", required=True, type=click.IntRange(0))
@click.option("--seconds", required=True, type=SECONDS)
@click.option("--interface", help="The network interface that has the node's traffic.")
@click.option("--tunnel-process", help="The name of a process that carries that traffic.")
def print_samples(node_index, seconds, interface, tunnel_process):
    """Print records of this server machine's activity, for `summarize`."""
    sampler = MachineSampler(node_index, os.sched_getaffinity(0), interface, tunnel_process)
    end_time = time.monotonic() + seconds
    while time.monotonic() < end_time:
        click.echo(msgspec.json.encode(sampler.read_sample()))
        time.sleep(SAMPLE_INTERVAL_SECONDS)


@main.command("slow")
@click.option("--seconds", required=True, type=SECONDS)
@CPU_FRACTION_OPTION
def slow_machine(seconds, cpu_fraction):
    """Leave this server machine only a part of its CPU. It needs root."""
    with limit_cpu(os.sched_getaffinity(0), cpu_fraction):
        time.sleep(seconds)


@main.command("summarize")
@click.argument("files", nargs=-1, required=True, type=click.File())
@click.option("--json", "as_json", is_flag=True, help="Print one JSON line per round.")
def print_summary(files, as_json):
    """Merge the load machines' records; with nodes' logs and samples, show where the time went."""
    lines = [line for file in files for line in file]
    summaries = summarize_records(parse_records(lines))
    if as_json:
        click.echo(msgspec.json.Encoder().encode_lines(summaries), nl=False)
    else:
        click.echo(format_table(summaries))
        click.echo(format_time_tables(lines))


if __name__ == "__main__":
    try:
        main()
    except PetrelError as error:
        sys.exit(f"Error: {error}")
