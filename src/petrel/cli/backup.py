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
from petrel.cli.paths import LocalPath
from petrel.client.operator import OperatorClient
from petrel.client.operator.backup_directory import BackupDirectory
from petrel.client.operator.backup_storage import BackupStorage, DirectoryStorage
from petrel.metadata import records
from petrel.metadata.access.administration import get_operators
from petrel.protocol.recovery.backups import BackupIndex, join_file_name
from petrel.protocol.recovery.privacy_events import SPENDING_SETTINGS
from petrel.protocol.tasks import DEFAULT_TASK
from petrel.provisioning.backup_bucket import BucketStorage
from petrel.provisioning.directory_lock import lock_cluster_directory
from petrel.provisioning.restore import Restore, prepare_restore
from petrel.storage.buckets import URL_SCHEME, BucketError

EXISTING_DIRECTORY = LocalPath(exists=True, file_okay=False)
MAX_LISTED_LOSS_COUNT = 50


class BackupLocation(LocalPath):
    """A directory or `s3://BUCKET/PREFIX`. It returns a `BackupStorage`."""

    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> Any:
        if not str(value).startswith(URL_SCHEME):
            return DirectoryStorage(super().convert(value, param, ctx))
        try:
            return BucketStorage(value)
        except BucketError as error:
            self.fail(str(error), param, ctx)


EXISTING_BACKUP = BackupLocation(exists=True, file_okay=False)


@click.group()
def backup() -> None:
    """Create, verify or restore a backup."""


@backup.command("create")
@click.argument("storage", metavar="BACKUP", type=BackupLocation(file_okay=False))
@click.option("--repair", is_flag=True, help="Hash every file, not only a share of them.")
@pass_operator_client
def create_backup(client: OperatorClient, storage: BackupStorage, repair: bool) -> Output:
    """Create, or extend and repair, a backup. A read-only token suffices.

    BACKUP is a directory, or s3://BUCKET/PREFIX with the usual AWS_* variables.
    """
    with client.connect_to_task(DEFAULT_TASK) as cluster_client:  # A backup has every task.
        update = BackupDirectory(storage).update_backup(
            cluster_client.transport, repair, ProgressPrinter("Copied", "files")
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
@click.argument("storage", metavar="BACKUP", type=EXISTING_BACKUP)
@json_option
def verify_backup(storage: BackupStorage, as_json: bool) -> None:
    """Check every byte of a backup. It needs no cluster and no key."""
    index = BackupDirectory(storage).verify_files(ProgressPrinter("Checked", "files"))
    document, text = _describe_index(index)
    if as_json:
        print_json(document)
    else:
        click.echo(f"{text} All are intact.")


@backup.command("restore")
@click.argument("storage", metavar="BACKUP", type=EXISTING_BACKUP)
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
    storage: BackupStorage,
    directory: Path,
    lost_round_count: int | None,
    lost_settings: tuple[tuple[str, float], ...],
    as_json: bool,
) -> None:
    """Prepare the empty nodes of the cluster directory to start, paused, from BACKUP."""
    click.get_current_context().with_resource(lock_cluster_directory(directory))
    now, on_progress = datetime.now(UTC), ProgressPrinter("Checked", "files")
    restore = prepare_restore(
        storage, directory, lost_round_count, dict(lost_settings), now, on_progress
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
    default = restore.tasks[DEFAULT_TASK]
    lost_files = {
        join_file_name(task, name): loss
        for task, each in restore.tasks.items()
        for name, loss in each.salvage.losses.items()
    }
    aggregation = default.bound.aggregation
    holders = get_operators(default.snapshot).items()
    operators = sorted(
        each.name for digest, each in holders if digest not in restore.deleted_tokens
    )
    tokens = default.snapshot.get_all(records.TOKENS)
    invalid_names = sorted(tokens[digest].name for digest in restore.deleted_tokens)
    valid_digests = tokens.keys() - restore.deleted_tokens
    site_names = sorted(tokens[d].name for d in valid_digests if tokens[d].role == "site")
    document = {
        "backup_created_at": created_at,
        "next_round": lost.last_round + 1,
        "next_version": lost.last_version + 1,
        "nodes": restore.node_indices,
        "lost_history": lost,
        "task_lost_histories": restore.plan.task_losses,
        "lost_tasks": restore.lost_tasks,
        "lost_files": lost_files,
        "valid_operator_tokens": operators,
        "valid_site_tokens": site_names,
        "invalid_tokens": invalid_names,
    }
    task_lines = "".join(
        f"The task {name} continues with round {each.last_round + 1} and version "
        f"{each.last_version + 1}, and its privacy loss grows by {each.rho:,.1f}. Resume it with "
        f"--task {name}.\n"
        for name, each in restore.plan.task_losses.items()
    )
    task_lines += "".join(
        f"The task {name} is newer than the backup, and is lost. Its privacy loss still counts.\n"
        for name in restore.lost_tasks
    )
    return document, _describe_losses(lost_files) + (
        f"The first start needs all of the nodes {', '.join(map(str, restore.node_indices))}.\n"
        f"The cluster continues with round {lost.last_round + 1} and version "
        f"{lost.last_version + 1}. Up to {default.lost_round_count:,} lost rounds add "
        f"{lost.rho:,.1f} to the privacy loss (rho), with noise_sigma_logits "
        f"{aggregation.noise_sigma_logits:g} and clip_radius_logits "
        f"{aggregation.clip_radius_logits:g}.\n"
        f"{task_lines}Whatever was done after {format_time(created_at)} is undone:\n"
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
