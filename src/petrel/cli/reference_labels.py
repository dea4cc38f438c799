"""`petrel reference-labels`."""

from pathlib import Path

import click
import numpy as np

from petrel.cli.assignments import parse_assignments
from petrel.cli.operator_support import Output, format_table, pass_operator_client
from petrel.client.operator import OperatorClient
from petrel.client.predictions import ReadOptions, load_predictions
from petrel.protocol.reference_labels import ReferenceLabelsReport


@click.group()
def reference_labels() -> None:
    """Set, count or remove trusted labels for a few proxy images."""


@reference_labels.command("set")
@click.argument(
    "path", metavar="FILE", type=click.Path(exists=True, dir_okay=False, path_type=Path)
)
@click.option("--column", "columns", metavar="SOURCE=FINDING", multiple=True, help="Repeatable.")
@click.option(
    "--ignore-column", "ignored_columns", metavar="NAME", multiple=True, help="Repeatable."
)
@click.option("--id-column", metavar="NAME", help="The column of image IDs.")
@pass_operator_client
def set_labels(
    client: OperatorClient,
    path: Path,
    columns: tuple[str, ...],
    ignored_columns: tuple[str, ...],
    id_column: str | None,
) -> Output:
    """Replace the labels from the next round. They stay secret from sites.

    FILE is a table with the columns image_id,FINDING,... and the values 0, 1 or empty.
    """
    proxy_set = client.download_proxy_set()
    options = ReadOptions(
        parse_assignments(columns), ignored_columns, id_column, allow_partial=True, is_binary=True
    )
    labels = load_predictions(path, proxy_set, options).probabilities.T
    if np.isnan(labels).all():
        raise click.ClickException(f"{path} has no label; `reference-labels clear` removes them")
    return _format_report(client.set_reference_labels(labels))


@reference_labels.command("show")
@pass_operator_client
def show_labels(client: OperatorClient) -> Output:
    """Count the labels of the next round. No command prints them."""
    return _format_report(client.count_reference_labels())


@reference_labels.command("clear")
@pass_operator_client
def clear_labels(client: OperatorClient) -> Output:
    """Remove the labels from the next round."""
    return _format_report(client.set_reference_labels(None))


def _format_report(report: ReferenceLabelsReport) -> Output:
    if not report.image_count:
        return report, f"No reference labels from round {report.next_round}."
    rows = [
        (name, count, report.negative_counts[name])
        for name, count in report.positive_counts.items()
    ]
    summary = (
        f"Reference labels for {report.image_count} images apply from round {report.next_round}."
    )
    return report, f"{summary}\n\n{format_table(['Finding', 'Positives', 'Negatives'], rows)}"
