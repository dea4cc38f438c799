"""`petrel predict`."""

import os
from pathlib import Path

import click

from petrel.cli.client_support import ProgressPrinter
from petrel.cli.options import json_option, print_json
from petrel.cli.paths import LocalPath, write_output_file
from petrel.client.agent.consistent_reads import read_consistently
from petrel.client.images.files import ImageFile, classify_files, format_listing
from petrel.learner import require_learner_extra


@click.command()
@click.argument("best_directory", type=LocalPath(exists=True))
@click.argument("image_directory", type=LocalPath(exists=True, file_okay=False))
@click.option(
    "--output",
    "output_path",
    type=LocalPath(dir_okay=False),
    required=True,
    help="The CSV file to write, with the columns path,FINDING,...",
)
@json_option
def predict(best_directory: Path, image_directory: Path, output_path: Path, as_json: bool) -> None:
    """Score the PNG, JPEG and DICOM files under IMAGE_DIRECTORY, offline.

    BEST_DIRECTORY is the best/ of `petrel agent --model`, or a copy. An unreadable image is named,
    and its row has empty cells. The exit status is 1 if no image is readable.
    """
    with require_learner_extra():
        from petrel.learner.scoring import load_exported_model, write_score_table

    model, findings = read_consistently(best_directory, lambda: load_exported_model(best_directory))
    image_ids, skipped_names = classify_files(image_directory)
    if skipped_names:
        click.echo(
            "Warning: skipping files that have neither an image's suffix nor DICOM's preamble:"
            + format_listing(list(map(repr, skipped_names))),
            err=True,
        )
    files = [ImageFile(each, os.fspath(image_directory / each)) for each in image_ids]
    print_progress, errors = ProgressPrinter("Scored", "images"), []
    with write_output_file(output_path) as output:
        for count, error in enumerate(write_score_table(model, findings, files, output), 1):
            if error is not None:
                errors.append(str(error))
                click.echo(f"Warning: {error}", err=True)
            print_progress(count, len(files))
        if len(errors) == len(files):
            raise click.ClickException(f"{image_directory} has no readable PNG, JPEG or DICOM file")
    if as_json:
        print_json({"image_count": len(files), "findings": findings, "errors": errors})
    else:
        scored_count = len(files) - len(errors)
        click.echo(f"{output_path} has the scores of {scored_count:,} of {len(files):,} images.")
