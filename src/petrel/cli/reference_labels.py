"""`petrel reference-labels`."""

from pathlib import Path

import click
import numpy as np

from petrel.cli.column_options import pass_column_options
from petrel.cli.operator_support import Output, format_table, pass_operator_client
from petrel.cli.paths import LocalPath
from petrel.client.operator import OperatorClient
from petrel.client.predictions.labels import read_reference_labels
from petrel.protocol.reference_labels import ReferenceLabelsReport
from petrel.tables.options import ColumnOptions


@click.group()
def reference_labels() -> None:
    """Set, count or remove trusted labels for a few proxy images."""


@reference_labels.command("set")
@click.argument("path", metavar="FILE", type=LocalPath(exists=True, dir_okay=False))
@pass_column_options
@pass_operator_client
def set_labels(client: OperatorClient, path: Path, column_options: ColumnOptions) -> Output:
    """Replace the labels from the next round. They stay secret from sites.

    FILE is a table with the columns image_id,FINDING,... and the values 0, 1 or empty. A task with
    classes also reads image_id,label with the names of the classes.
    """
    proxy_set = client.download_proxy_set()
    labels = read_reference_labels(path, proxy_set, column_options)
    if np.isnan(labels).all():
        raise click.ClickException(f"{path} has no label; `reference-labels clear` removes them")
    return _format_report(client.set_reference_labels(labels, proxy_set.id))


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
