"""`petrel backup`."""

from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import click

from petrel.cli.client_support import ProgressPrinter
from petrel.cli.operator_support import (
    Output,
    format_time,
    needs_confirmation,
    pass_operator_client,
    yes_option,
)
from petrel.cli.options import json_option, print_json
from petrel.client.backup_directory import BackupDirectory
from petrel.client.operator import OperatorClient
from petrel.metadata import records
from petrel.metadata.administration import get_operators
from petrel.protocol.backups import BackupIndex
from petrel.protocol.privacy_events import SPENDING_SETTINGS
from petrel.provisioning.directory_lock import lock_cluster_directory
from petrel.provisioning.restore import Restore, prepare_restore

EXISTING_DIRECTORY = click.Path(exists=True, file_okay=False, path_type=Path)
MAX_LISTED_LOSS_COUNT = 50


@click.group()
def backup() -> None:
    """Create, verify or restore a backup."""


@backup.command("create")
@click.argument("directory", type=click.Path(file_okay=False, path_type=Path))
@click.option("--repair", is_flag=True, help="Hash every file, not only a share of them.")
@pass_operator_client
def create_backup(client: OperatorClient, directory: Path, repair: bool) -> Output:
    """Create a backup in DIRECTORY, or extend and repair it. A read-only token suffices."""
    update = BackupDirectory(directory).update_backup(
        client.transport, repair, ProgressPrinter("Copied", "files")
    )
    byte_count, repaired_names = update.copied_byte_count, update.repaired_names
    document, text = _describe_index(update.index)
    document |= {"copied_bytes": byte_count, "repaired_files": repaired_names}
    text += f" Copied {byte_count:,} bytes."
    if repaired_names:
        text += (
            f"\nReplaced {len(repaired_names):,} missing or damaged files, such as "
            f"{repaired_names[0]}. Check the backup's disk."
        )
    for error in update.deletion_errors[:MAX_LISTED_LOSS_COUNT]:
        click.echo(f"Cannot delete a superseded file: {error}", err=True)
    return document, text


@backup.command("verify")
@click.argument("directory", type=EXISTING_DIRECTORY)
@json_option
def verify_backup(directory: Path, as_json: bool) -> None:
    """Check every byte of a backup. It needs no cluster and no key."""
    index = BackupDirectory(directory).verify_files(ProgressPrinter("Checked", "files"))
    document, text = _describe_index(index)
    if as_json:
        print_json(document)
    else:
        click.echo(f"{text} All are intact.")


@backup.command("restore")
@click.argument("backup_path", metavar="BACKUP", type=EXISTING_DIRECTORY)
@click.argument("directory", type=EXISTING_DIRECTORY)
@click.option(
    "--max-lost-rounds",
    "lost_round_count",
    type=click.IntRange(1, 10**8),
    help="The most rounds that were published after the backup.  [default: one per period]",
)
@click.option(
    "--lost-setting",
    "lost_settings",
    type=(click.Choice(SPENDING_SETTINGS), float),
    multiple=True,
    metavar="KEY VALUE",
    help="A value from after the backup, for the privacy loss, if DIRECTORY is an older copy.",
)
@yes_option
@json_option
def restore_backup(
    backup_path: Path,
    directory: Path,
    lost_round_count: int | None,
    lost_settings: tuple[tuple[str, float], ...],
    as_json: bool,
) -> None:
    """Prepare the empty nodes of the cluster directory to start, paused, from BACKUP."""
    click.get_current_context().with_resource(lock_cluster_directory(directory))
    now, on_progress = datetime.now(UTC), ProgressPrinter("Checked", "files")
    restore = prepare_restore(
        backup_path, directory, lost_round_count, dict(lost_settings), now, on_progress
    )
    document, text = _describe_restore(restore)
    if not as_json:
        click.echo(text)
    if needs_confirmation():
        click.confirm("Is the old cluster stopped for good, and should it be restored?", abort=True)
    restore.write_nodes(ProgressPrinter("Restored", "files"))
    if as_json:
        print_json(document)
    else:
        click.echo(
            f"Restored. Nodes on other machines need their whole directory from {directory}, with "
            "data/. Start all nodes, repeat the changes above, and run "
            "`petrel round resume --confirm-repeated`."
        )


def _describe_index(index: BackupIndex) -> tuple[dict[str, Any], str]:
    document = {
        "cluster_id": index.cluster_id,
        "created_at": index.created_at,
        "latest_version": index.latest_version,
        "file_count": len(index.files),
    }
    versions = f"versions up to {index.latest_version}" if index.latest_version else "no version"
    time = format_time(index.created_at)
    return document, f"The backup of {time} has {versions}, in {len(index.files):,} files."


def _describe_restore(restore: Restore) -> tuple[dict[str, Any], str]:
    lost, created_at = restore.plan.lost, restore.plan.backup_created_at
    aggregation = restore.bound.aggregation
    holders = get_operators(restore.snapshot).items()
    operators = sorted(
        each.name for digest, each in holders if digest not in restore.deleted_tokens
    )
    tokens = restore.snapshot.get_all(records.TOKENS)
    invalid_names = sorted(tokens[digest].name for digest in restore.deleted_tokens)
    sites = restore.snapshot.get_all(records.SITES)
    valid_digests = tokens.keys() - restore.deleted_tokens
    site_names = sorted(name for name, site in sites.items() if site.token_sha256 in valid_digests)
    document = {
        "backup_created_at": created_at,
        "next_round": lost.last_round + 1,
        "next_version": lost.last_version + 1,
        "nodes": restore.node_indices,
        "lost_history": lost,
        "lost_files": restore.salvage.losses,
        "valid_operator_tokens": operators,
        "valid_site_tokens": site_names,
        "invalid_tokens": invalid_names,
    }
    return document, _describe_losses(restore.salvage.losses) + (
        f"The first start needs all of the nodes {', '.join(map(str, restore.node_indices))}.\n"
        f"The cluster continues with round {lost.last_round + 1} and version "
        f"{lost.last_version + 1}. Up to {restore.lost_round_count:,} lost rounds add "
        f"{lost.rho:,.1f} to the privacy loss (rho), with noise_sigma_logits "
        f"{aggregation.noise_sigma_logits:g} and clip_radius_logits "
        f"{aggregation.clip_radius_logits:g}.\n"
        f"Whatever was done after {format_time(created_at)} is undone:\n"
        f"  - The tokens of that time work again: those of {len(site_names):,} sites, and of "
        f"{', '.join(operators) or 'no operator, so run `petrel operator recover`'}.\n"
        f"    The cluster directory keeps these invalid: {', '.join(invalid_names) or 'none'}.\n"
        "    Repeat every revocation and rotation since. Newer tokens do not work;\n"
        "    `petrel site add --reuse-credentials` enrols a newer site again with its token.\n"
        "  - Enrolments, rosters, suspensions, settings, reference labels and the proxy set are\n"
        "    as they were. Later retractions are undone: retract again what is still there.\n"
        "  - Later versions are gone, and so are the uploads of every unpublished round."
    )


def _describe_losses(losses: dict[str, str]) -> str:
    if not losses:
        return ""
    lines = [f"  - {loss} ({name})" for name, loss in losses.items()][:MAX_LISTED_LOSS_COUNT]
    if len(losses) > len(lines):
        lines.append(f"  - and {len(losses) - len(lines):,} more, which --json lists")
    heading = (
        f"WARNING: {len(losses):,} files of the backup are missing or damaged. Unless another "
        "backup has files of these names, the restored cluster lacks:"
    )
    return "\n".join([heading, *lines, ""])
