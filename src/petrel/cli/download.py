"""`petrel download`."""

from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from pathlib import Path

import click
import numpy as np

from petrel.cli.client_support import ProgressPrinter, Seconds, pass_client
from petrel.cli.options import print_json
from petrel.cli.paths import LocalPath, write_output_file
from petrel.client.errors import ProblemError, TransportError
from petrel.client.paths import resolve_output_path
from petrel.client.site import Client
from petrel.client.teachers.output_file import OutputChangedError, observe_file
from petrel.client.teachers.teacher import TABLE_SUFFIXES, Teacher
from petrel.protocol.codes import NAN_CODE
from petrel.protocol.messages import Manifest
from petrel.tables.files import require_table_support


@click.command()
@click.option(
    "--output",
    "output_path",
    type=LocalPath(dir_okay=False),
    required=True,
    help="A .csv or .parquet file, with image IDs; any other name gets the .npy format.",
)
@click.option(
    "--wait-for-round",
    "round_number",
    type=click.IntRange(min=1),
    help="Wait for the teacher of this round or a later one.",
)
@click.option(
    "--version",
    type=click.IntRange(1, 2**31),
    help="Write exactly this version, also an old or retracted one, by default on its own set.",
)
@click.option("--timeout", type=Seconds(), default=3600, show_default=True, help="Of that wait.")
@click.option(
    "--include-provisional",
    is_flag=True,
    help="Add the labels of cells with so few voters that most of them could be faulty.",
)
@click.option(
    "--provisional-mask",
    "mask_path",
    type=LocalPath(dir_okay=False),
    help="Also write a boolean .npy file [image, finding] that marks the provisional labels.",
)
@click.option(
    "--cached",
    "is_cached",
    is_flag=True,
    help="Write the last downloaded version without asking the cluster, as during an outage.",
)
@pass_client()
def download(
    client: Client,
    output_path: Path,
    round_number: int | None,
    version: int | None,
    timeout: float,
    include_provisional: bool,
    mask_path: Path | None,
    is_cached: bool,
    as_json: bool,
) -> None:
    """Download the latest teacher, verify it, and write it atomically.

    Jobs that overlap never replace the file with an older version, except with --version.
    """
    for option, path in [("--output", output_path), ("--provisional-mask", mask_path)]:
        if path is not None and not path.parent.is_dir():
            raise click.ClickException(f"the directory of {option} {path} does not exist")
    if mask_path is not None and not include_provisional:
        raise click.UsageError("--provisional-mask needs --include-provisional")
    if mask_path is not None and mask_path.resolve() == output_path.resolve():
        raise click.UsageError(f"--provisional-mask and --output both name {output_path}")
    if sum(map(bool, [is_cached, round_number, version])) > 1:
        raise click.UsageError("expected at most one of --cached, --wait-for-round and --version")
    if output_path.suffix.lower() in TABLE_SUFFIXES:
        require_table_support()
    target_path = resolve_output_path(output_path)
    while True:
        with suppress(OutputChangedError), observe_file(target_path) as rename_guard:
            teacher = (
                _read_cached_teacher(client, include_provisional)
                if is_cached
                else _obtain_teacher(client, round_number, version, timeout, include_provisional)
            )
            if output_path.suffix.lower() in TABLE_SUFFIXES:
                teacher = teacher.confirm_order()  # The mask has the order of the table's rows.
            guard = _write_mask(teacher, mask_path, rename_guard) if mask_path else rename_guard
            teacher.save(output_path, guard)
            break
        round_number = None  # The latest version is now of that round or a later one.
    if as_json:
        print_json(teacher.manifest)
        return
    shares, provisional_share = _measure_coverage(teacher)
    coverage = sum(shares) / len(shares)
    click.echo(
        f"Wrote version {teacher.version} (round {teacher.round}) to {output_path}: "
        f"{teacher.proxy_set.image_count} images x {len(teacher.findings)} findings, "
        f"{coverage:.1%} of the labels published."
    )
    if version is not None:
        click.echo(f"`petrel proxy-set export --id {teacher.proxy_set.id}` lists its rows.")
    withheld: dict[str, list[str]] = {}
    for name, share in zip(teacher.findings, shares, strict=True):
        if not share:
            withheld.setdefault(_explain_missing_labels(teacher.manifest, name), []).append(name)
    for cause, names in withheld.items():
        click.echo(f"No trusted labels for {', '.join(names)}: {cause}.")
    if provisional_share:
        action = "the file has them" if include_provisional else "--include-provisional adds them"
        click.echo(f"Another {provisional_share:.1%} are provisional; {action}.")


def _explain_missing_labels(manifest: Manifest, finding: str) -> str:
    if finding not in manifest.findings:
        return "not in the proxy set of this version"
    if manifest.coverage[manifest.findings.index(finding)]:
        return "only images outside the file's proxy set have them"
    if retraction := manifest.find_retraction(manifest.parent_version or 0):
        return (
            f"this version replaces the retracted versions {retraction.first_version} to "
            f"{retraction.last_version}, and had no earlier labels to restore"
        )
    return (
        "too few sites' votes count, or the finding is disputed; the operator's `petrel status` "
        "has the remedy"
    )


def _measure_coverage(teacher: Teacher) -> tuple[list[float], float]:
    """Return each finding's trusted share of the file's cells, and the provisional share of all."""
    manifest = teacher.manifest
    if teacher.proxy_set.id == manifest.proxy_set:
        return manifest.coverage, sum(manifest.provisional_coverage) / len(manifest.findings)
    trusted_codes = teacher.codes if teacher.trusted_codes is None else teacher.trusted_codes
    provisional_share = float(np.not_equal(teacher.codes, trusted_codes).mean())
    return (trusted_codes != NAN_CODE).mean(axis=0).tolist(), provisional_share


@contextmanager
def _write_mask(
    teacher: Teacher, path: Path, rename_guard: AbstractContextManager[None]
) -> Iterator[None]:
    """Write it inside the output's guard, so that overlapping jobs leave files of one version."""
    with rename_guard:
        with write_output_file(path) as file:
            np.save(file, teacher.is_provisional)
        yield


def _read_cached_teacher(client: Client, include_provisional: bool) -> Teacher:
    if (teacher := client.get_cached_teacher(include_provisional=include_provisional)) is None:
        raise click.ClickException(
            "the state directory has no teacher, or only a retracted or lost one; download "
            "without --cached"
        )
    return teacher


def _obtain_teacher(
    client: Client,
    round_number: int | None,
    version: int | None,
    timeout: float,
    include_provisional: bool,
) -> Teacher:
    progress = ProgressPrinter("Downloaded")
    if version is not None:
        return client.get_teacher(
            version, include_provisional=include_provisional, on_progress=progress
        )
    if round_number is not None:
        click.echo(
            f"Waiting up to {timeout:g} s for the teacher of round {round_number}.", err=True
        )
        return client.wait_for_teacher(
            round_number, timeout, include_provisional=include_provisional, on_progress=progress
        )
    try:
        teacher = client.get_latest_teacher(
            include_provisional=include_provisional, on_progress=progress
        )
    except (ProblemError, TransportError) as error:
        if (cached := client.get_cached_teacher()) is None:
            raise
        raise click.ClickException(
            f"{error}. --cached writes version {cached.version} from the state directory"
        ) from error
    if teacher is None:
        raise click.ClickException(
            "no teacher version is published yet; wait for one with --wait-for-round"
        )
    return teacher
