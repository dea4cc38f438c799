"""Time whole rounds against a local or a remote cluster, and check every teacher.

docs/performance.md defines the figures.
"""

import os
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

import click
import msgspec
from load_suite.resources import MetricsMonitor, ProcessMonitor
from load_suite.summary import format_table, parse_records, summarize_records
from load_suite.traffic import Traffic
from load_suite.worker import RoundHooks, Worker, Workload

from petrel.client.operator import OperatorClient
from petrel.protocol.errors import PetrelError
from petrel.provisioning.cluster_directory import get_node_path
from petrel.simulation.local_cluster import LocalCluster

POSITIVE = click.IntRange(1)
FRACTION = click.FloatRange(0, 0.5)
SECONDS = click.FloatRange(0)
TEACHER_FILES = {"patch": "patch", "codes": "codes", "plain": "labels.npy"}

WORKLOAD_OPTIONS = [
    click.option("--sites", default=600, type=POSITIVE),
    click.option("--rounds", default=3, type=POSITIVE),
    click.option(
        "--body",
        "bodies",
        multiple=True,
        default=["float16"],
        type=click.Choice(["float16", "codes", "votes"]),
        help="The upload format. Repeat the option to alternate between rounds.",
    ),
    click.option(
        "--download",
        "downloads",
        multiple=True,
        default=["patch", "patch", "plain"],
        type=click.Choice(list(TEACHER_FILES)),
        help="The teacher file, repeatable likewise. Version 1 has no patch and uses codes.",
    ),
    click.option("--sdk", is_flag=True, help="Sites run the SDK; replaces --body and --download."),
    click.option("--distilling", is_flag=True, help="Predictions change as distilling sites' do."),
    click.option("--round-trip-ms", default=0.0, type=SECONDS, help="Emulated; needs --sdk."),
    click.option("--limit-downlinks", is_flag=True, help="From 4 Mbit/s to 1 Gbit/s; needs --sdk."),
    click.option(
        "--realistic",
        is_flag=True,
        help="--sdk --distilling --spread-seconds 200, and with `local` --round-trip-ms 60.",
    ),
    click.option("--spread-seconds", default=0.0, type=SECONDS, help="Spread the arrivals."),
    click.option("--burst-rounds", default=0, help="Spread no arrivals up to this round."),
    click.option(
        "--rush-seconds",
        default=0.0,
        type=SECONDS,
        help="End all uploads in this period, 5 s before the deadline, which closes the round.",
    ),
    click.option("--limit-uplinks", is_flag=True, help="Uplinks from 4 Mbit/s to 1 Gbit/s."),
    click.option("--stalled-fraction", default=0.0, type=FRACTION, help="Sites that stop halfway."),
    click.option("--busy-fraction", default=0.0, type=FRACTION, help="Sites with 11x the traffic."),
    click.option("--processes", default=min(4, os.cpu_count()), type=POSITIVE, help="For sites."),
    click.option("--timeout-seconds", default=1800.0, type=SECONDS, help="Per round."),
    click.option("--json", "as_json", is_flag=True, help="Print records for `summarize`."),
]


def add_workload_options(command):
    for option in reversed(WORKLOAD_OPTIONS):
        command = option(command)
    return command


def build_workload(options: dict, **timing) -> Workload:
    if options["realistic"]:
        spread_seconds = options["spread_seconds"] or 200
        options = options | {"sdk": True, "distilling": True, "spread_seconds": spread_seconds}
    if options["sdk"]:
        options = options | {"bodies": ["sdk"], "downloads": ["sdk"]}
    elif options["round_trip_ms"] or options["limit_downlinks"]:
        raise click.UsageError("--round-trip-ms and --limit-downlinks need --sdk")
    traffic = Traffic(**{name: options[name] for name in Traffic.__dataclass_fields__})
    return Workload(
        options["sites"],
        options["rounds"],
        list(options["bodies"]),
        [TEACHER_FILES.get(name, name) for name in options["downloads"]],
        traffic,
        timeout_seconds=options["timeout_seconds"],
        **timing,
    )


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

    def start_node(self, node_index: int) -> None:
        core_count = len(self.cores) // self.node_count
        own_cores = self.cores[node_index * core_count :][:core_count]
        with set_affinity(set(own_cores or self.cores)):
            super().start_node(node_index)


@dataclass(frozen=True)
class TeacherCheck:
    python: str
    credentials_path: Path
    node_directory: Path
    directory: Path

    def run_subprocess(self) -> list[str]:
        paths = [self.credentials_path, self.node_directory, self.directory]
        command = [self.python, "-m", "load_suite.check", *map(Path.absolute, paths)]
        result = subprocess.run(
            command, stdout=subprocess.PIPE, text=True, cwd=Path(__file__).parent
        )
        if result.returncode:
            raise PetrelError("the teacher check failed")
        return result.stdout.splitlines()


def print_results(reports, check: TeacherCheck | None, as_json: bool) -> None:
    lines = []

    def add_line(line: str) -> None:
        lines.append(line)
        if as_json:
            click.echo(line)

    for report in reports:
        add_line(msgspec.json.encode(report).decode())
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
@click.option("--node-python", default=sys.executable, help="The installation that nodes run.")
@click.option(
    "--kill-at",
    type=click.Choice(["close", "burst"]),
    help="Kill a node in each round, at the close or after half the receipts; then restart it.",
)
@click.option("--kill-node", default=0, type=click.IntRange(0))
def run_local(
    nodes,
    images,
    findings,
    overrides,
    directory,
    node_cores,
    load_cores,
    node_python,
    kill_at,
    kill_node,
    **options,
):
    """Start a cluster on this machine, and run rounds against it."""
    if kill_at and not kill_node < nodes >= 3:
        raise click.UsageError("--kill-at needs at least 3 nodes, and --kill-node among them")
    if options["realistic"]:
        options["round_trip_ms"] = options["round_trip_ms"] or 60
    settings = {"round.period_seconds": 0}
    if not options["rush_seconds"]:
        settings["round.window_seconds"] = 86400
    settings |= dict(override.partition("=")[::2] for override in overrides)
    with tempfile.TemporaryDirectory(prefix="petrel-benchmark-", dir=directory) as path:
        cluster = PinnedCluster(
            Path(path, "cluster"), nodes, images, findings, settings, python=node_python
        )
        check = TeacherCheck(
            node_python,
            cluster.admin_credentials_path,
            cluster.get_node_directory(0),
            Path(path, "check"),
        )
        all_cores = os.sched_getaffinity(0)
        cluster.cores = tuple(sorted(node_cores or ()))
        hook_name = {"close": "on_closed", "burst": "on_half_uploaded"}.get(kill_at)
        hooks = RoundHooks(**{hook_name: lambda: cluster.kill_node(kill_node)} if kill_at else {})

        def run_rounds(worker: Worker):
            for report in worker.run_rounds(hooks):
                yield report
                if kill_at:
                    with set_affinity(all_cores):
                        cluster.start_node(kill_node)
                    cluster.wait_until_ready()

        with (
            cluster,
            set_affinity(load_cores),
            OperatorClient.from_credentials(
                cluster.admin_credentials_path, retry_seconds=60
            ) as operator,
        ):
            worker = Worker(
                operator,
                build_workload(options),
                0,
                options["processes"],
                ProcessMonitor(cluster),
                check.directory,
            )
            print_results(run_rounds(worker), check, options["as_json"])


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
@click.option("--node-python", default=sys.executable, help="The installation that nodes run.")
@click.option("--worker-index", default=0, type=click.IntRange(0), help="This load machine.")
@click.option("--worker-count", default=1, type=POSITIVE, help="More than 1 implies --json.")
@click.option("--start-at", type=float, help="Unix time of the first burst.")
@click.option("--pause-seconds", default=25.0, type=SECONDS, help="From publication to next burst.")
@click.option("--period-seconds", type=SECONDS, help="From burst to burst, instead of a pause.")
@click.option("--close-after-seconds", type=SECONDS, help="From each burst's start to the close.")
def run_remote(
    credentials_path,
    node_directory,
    node_python,
    worker_index,
    worker_count,
    start_at,
    pause_seconds,
    period_seconds,
    close_after_seconds,
    **options,
):
    """Run rounds against a running cluster, from one or several machines."""
    if not worker_index < worker_count <= options["sites"]:
        raise click.UsageError("expected --worker-index < --worker-count <= --sites")
    if worker_count > 1 and start_at is None:
        raise click.UsageError("several workers need the same --start-at")
    workload = build_workload(
        options,
        worker_count=worker_count,
        start_time=start_at,
        pause_seconds=pause_seconds,
        period_seconds=period_seconds,
        close_after_seconds=close_after_seconds,
    )
    with OperatorClient.from_credentials(credentials_path, retry_seconds=60) as operator:
        check = TeacherCheck(
            node_python,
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


@main.command("summarize")
@click.argument("files", nargs=-1, required=True, type=click.File())
@click.option("--json", "as_json", is_flag=True, help="Print one JSON line per round.")
def print_summary(files, as_json):
    """Merge the records of all load machines."""
    summaries = summarize_records(parse_records(line for file in files for line in file))
    if as_json:
        click.echo(msgspec.json.Encoder().encode_lines(summaries), nl=False)
    else:
        click.echo(format_table(summaries))


if __name__ == "__main__":
    try:
        main()
    except PetrelError as error:
        sys.exit(f"Error: {error}")
