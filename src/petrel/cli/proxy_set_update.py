"""The operator's commands of `petrel proxy-set`, which the site distribution does not have."""

from pathlib import Path

import click
import msgspec

from petrel.aggregation.inputs import MIN_IMAGE_SHARE
from petrel.cli.column_options import (
    finding_names_option,
    irregular_ids_option,
    pass_column_options,
)
from petrel.cli.operator_support import (
    Output,
    needs_confirmation,
    pass_operator_client,
    yes_option,
)
from petrel.cli.paths import LocalPath
from petrel.client.operator import OperatorClient
from petrel.protocol.operator.proxy_set_updates import ProxySetChange
from petrel.protocol.proxy_set_description import ProxySetDescription
from petrel.protocol.sparse_votes import (
    SAFE_VOTE_SHARE,
)
from petrel.provisioning.proxy_sets import read_proxy_set
from petrel.tables.options import ColumnOptions


@click.command()
@click.argument("path", metavar="FILE", type=LocalPath(exists=True, dir_okay=False))
@finding_names_option
@irregular_ids_option
@pass_column_options
@click.option("--dry-run", "is_dry_run", is_flag=True, help="Only print what would change.")
@yes_option
@pass_operator_client
def update(
    client: OperatorClient,
    path: Path,
    finding_names: tuple[str, ...],
    allow_irregular_ids: bool,
    column_options: ColumnOptions,
    is_dry_run: bool,
) -> Output:
    """Replace the proxy set from the next round. For operators.

    FILE is the whole new set, as for `petrel cluster init --proxy-set`. An image that it lacks is
    withdrawn for ever. Until the next round opens, an update with the previous FILE undoes this
    one. This needs the cluster key.
    """
    click.echo(f"Reading {path}.", err=True)
    successor = read_proxy_set(path, column_options, finding_names, allow_irregular_ids)
    click.echo(f"Sending {successor.image_count:,} image IDs.", err=True)
    request = client.prepare_proxy_set_update(successor.image_id_file, successor.findings)
    if is_dry_run or needs_confirmation():
        click.echo("Comparing them with the earlier sets.", err=True)
        preview = client.update_proxy_set(request, is_preview=True)
        if is_dry_run:
            return preview, _describe_change(preview, "would apply")
        if preview.id != preview.predecessor:
            click.confirm(f"{_describe_change(preview, 'would apply')}\nContinue?", abort=True)
    click.echo("Storing the set on a majority of the nodes.", err=True)
    change = client.update_proxy_set(request)
    return change, _describe_change(change, "applies")


@click.command("set-description")
@click.argument("path", metavar="FILE", type=LocalPath(exists=True, dir_okay=False))
@pass_operator_client
def set_description(client: OperatorClient, path: Path) -> Output:
    """Replace the text that sites read with `petrel proxy-set describe`. For operators.

    FILE is TOML, with the strings `images` and `preparation`, and a table `findings` with one
    string for each finding. This needs the cluster key.
    """
    try:
        description = msgspec.toml.decode(path.read_text("utf-8-sig"), type=ProxySetDescription)
    except (msgspec.DecodeError, UnicodeError, OSError) as error:
        raise click.ClickException(f"{path}: {error}") from error
    description = client.set_proxy_set_description(description)
    return (
        description,
        f"Saved the description, which defines {len(description.findings)} findings.",
    )


def _describe_change(change: ProxySetChange, verb: str) -> str:
    if change.id == change.predecessor:
        return f"No change: the cluster has proxy set {change.id}, with its image IDs."
    order = "; the columns are reordered" if change.has_moved_findings else ""
    if change.removed_findings:
        order += f"; removed again: {', '.join(change.removed_findings)}"
    lines = [
        f"Proxy set {change.id} {verb} from round {change.first_round}.",
        f"  Images: {change.image_count:,}, with {change.added_image_count:,} added and "
        f"{change.moved_image_count:,} in another row",
        f"  Withdrawn for ever: {change.withdrawn_image_count:,} images, of which "
        f"{change.withdrawn_reference_image_count:,} have reference labels",
        f"  Added findings: {', '.join(change.added_findings) or 'none'}{order}",
        "Noise does not fully protect these scores:",
        f"  Range images: {change.new_range_image_count:,} kept images become one, so that "
        f"{change.range_image_count / change.image_count:.1%} of the set is or was one",
        f"  Secret pool: {change.pool_image_count:,} images. It keeps its members where it can, "
        "and replaces withdrawn ones",
        "Each site abstains on what is new until it uploads on the new set.",
        "From now on, sites that use arrays must name their set with --proxy-set-id.",
    ]
    if change.moved_image_count > change.withdrawn_image_count and change.new_range_image_count:
        lines.append(
            "To expose fewer range images, keep each image in its row of the earlier set. An "
            "update with the earlier table undoes this one until the next round opens."
        )
    if change.added_findings:
        lines.append(
            f"An added finding needs scores on at least {SAFE_VOTE_SHARE:.0%} of all images."
        )
    kept_count = change.image_count - change.added_image_count
    if kept_count < MIN_IMAGE_SHARE * (kept_count + change.withdrawn_image_count):
        lines.append(
            f"Uploads on this set can cover too little of round {change.first_round - 1} to count. "
            "Before sites score it, close that round, or run "
            f"`petrel round abandon {change.first_round - 1}`."
        )
    return "\n".join(lines)
