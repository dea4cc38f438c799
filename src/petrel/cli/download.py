"""`petrel download`."""

from contextlib import suppress
from pathlib import Path

import click

from petrel.cli.client_support import ProgressPrinter, Seconds, pass_client
from petrel.cli.options import print_json
from petrel.client.output_file import OutputChangedError, observe_file
from petrel.client.site import Client
from petrel.client.teacher import Teacher


@click.command()
@click.option(
    "--output",
    "output_path",
    type=click.Path(dir_okay=False, path_type=Path),
    required=True,
    help="A .csv or .parquet file, with image IDs; any other name gets the .npy format.",
)
@click.option(
    "--wait-for-round",
    "round_number",
    type=click.IntRange(min=1),
    help="Wait for the teacher of this round or a later one.",
)
@click.option("--timeout", type=Seconds(), default=3600, show_default=True, help="Of that wait.")
@pass_client()
def download(
    client: Client, output_path: Path, round_number: int | None, timeout: float, as_json: bool
) -> None:
    """Download the latest teacher, verify it, and write it atomically.

    Jobs that overlap never replace the file with an older version.
    """
    if not output_path.parent.is_dir():
        raise click.ClickException(f"the directory of --output {output_path} does not exist")
    while True:
        with suppress(OutputChangedError), observe_file(output_path) as rename_guard:
            teacher = _obtain_teacher(client, round_number, timeout)
            teacher.save(output_path, rename_guard)
            break
        round_number = None  # The latest version is now of that round or a later one.
    if as_json:
        print_json(teacher.manifest)
        return
    coverage = sum(teacher.manifest.coverage) / len(teacher.findings)
    click.echo(
        f"Wrote version {teacher.version} (round {teacher.round}) to {output_path}: "
        f"{teacher.manifest.image_count} images x {len(teacher.findings)} findings, "
        f"{coverage:.1%} of the labels published."
    )


def _obtain_teacher(client: Client, round_number: int | None, timeout: float) -> Teacher:
    progress = ProgressPrinter("Downloaded")
    if round_number is not None:
        click.echo(
            f"Waiting up to {timeout:g} s for the teacher of round {round_number}.", err=True
        )
        return client.wait_for_teacher(round_number, timeout, on_progress=progress)
    if (teacher := client.get_latest_teacher(on_progress=progress)) is None:
        raise click.ClickException(
            "no teacher version is published yet; wait for one with --wait-for-round"
        )
    return teacher
