"""`petrel task`."""

from pathlib import Path

import click

from petrel.cli.operator_support import (
    Output,
    format_table,
    needs_confirmation,
    pass_operator_client,
    yes_option,
)
from petrel.cli.privacy import describe_expected_privacy
from petrel.cli.task_definition import describe_classes, pass_task_definition
from petrel.client.operator import OperatorClient
from petrel.protocol.operator.tasks import TaskDetails
from petrel.protocol.settings import Settings
from petrel.provisioning import tasks
from petrel.provisioning.proxy_sets import ProxySetSource


@click.group("task")
def task_group() -> None:
    """Add, list and close tasks, and enrol sites in them."""


@task_group.command("add")
@click.argument("name")
@pass_task_definition
@pass_operator_client
def add_task(
    client: OperatorClient,
    name: str,
    proxy_set: ProxySetSource,
    proxy_set_path: Path | None,
    settings: Settings,
    site_count: int | None,
) -> Output:
    """Add a task with its own proxy set, settings, sites, rounds and versions."""
    task = tasks.add_task(client, name, proxy_set, settings)
    text = (
        f"Added the task {name}, with {proxy_set.image_count:,} images and "
        f"{len(proxy_set.findings)} findings from {proxy_set_path or 'a synthetic set'}. "
        f"`petrel task enrol {name}` adds sites."
    )
    if settings.aggregation.has_classes:
        text += f"\n{describe_classes(proxy_set, settings)}"
    if site_count:
        text += f"\n\n{describe_expected_privacy(settings.aggregation, site_count)}"
    return task, text


@task_group.command("list")
@pass_operator_client
def list_tasks(client: OperatorClient) -> Output:
    """Show each task's open round and latest version."""
    details = client.list_tasks()
    return details, format_tasks(details)


def format_tasks(details: list[TaskDetails]) -> str:
    rows = [
        (
            task.name,
            task.describe_state(),
            task.round,
            f"{task.upload_count} of {task.site_count}",
            task.latest_version,
            "newest" if task.has_newest_keys else "retired",
        )
        for task in details
    ]
    return format_table(["Task", "State", "Round", "Uploads", "Version", "Keys"], rows)


@task_group.command("enrol")
@click.argument("name")
@click.argument("site_names", metavar="[SITE]...", nargs=-1)
@click.option("--all-sites", is_flag=True, help="The active and download-only sites of --task.")
@click.option("--finding", "findings", multiple=True, help="Approve only this. Can be repeated.")
@pass_operator_client
def enrol_sites(
    client: OperatorClient,
    name: str,
    site_names: tuple[str, ...],
    all_sites: bool,
    findings: tuple[str, ...],
) -> Output:
    """Let existing sites take part in the task NAME, with the credentials that they have."""
    if all_sites == bool(site_names):
        raise click.UsageError("expected either SITE names or --all-sites")
    if all_sites:
        sites = client.list_sites()
        site_names = tuple(s.name for s in sites if s.state in ("active", "download-only"))
    with client.connect_to_task(name) as task_client:
        sites = task_client.enrol_existing_sites(site_names, list(findings) or None)
    return sites, f"Enrolled {len(sites):,} sites in the task {name}."


@task_group.command("close")
@click.argument("name")
@yes_option
@pass_operator_client
def close_task(client: OperatorClient, name: str) -> Output:
    """End a task for good, and discard the uploads of its open round. Its versions stay."""
    if needs_confirmation():
        click.confirm(f"Close {name} for good, and discard its open round's uploads?", abort=True)
    return client.close_task(name), f"Closed the task {name}."
