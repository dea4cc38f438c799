"""The command group. Each command's module is imported on use, so that `--help` starts quickly."""

import importlib
from importlib.util import find_spec
from typing import Any

import click

COMMANDS: dict[str, tuple[str, str]] = {
    "agent": ("agent:agent", "Take part in every round, unattended, with the site's model."),
    "predict": ("predict:predict", "Score local images with the model that the agent trained."),
    "provenance": ("provenance:provenance", "Verify what a model in best/ was trained on."),
    "upload": ("upload:upload", "Upload a site's predictions and print the receipt."),
    "download": ("download:download", "Download and verify the teacher."),
    "validate": ("validate:validate", "Check a prediction file without uploading it."),
    "receipt": ("receipt:receipt", "Verify the signature of a saved receipt."),
    "report": ("report:report", "Show a site's receipts and any lasting problem with its uploads."),
    "check": ("check:check", "Test a site's DNS, proxy, TLS, credentials and proxy set."),
    "proxy-set": ("proxy_set:proxy_set", "Export, describe or change the images and findings."),
    "demo": ("demo:demo", "Run a local cluster with simulated sites, and write a report."),
    "simulate": ("simulate:simulate", "Run simulated sites against a cluster."),
    "cluster": ("cluster:cluster", "Create a cluster's files, or run a cluster on this machine."),
    "node": ("node:node", "Run, add or remove a node, or declare silent nodes lost."),
    "task": ("task:task_group", "Add, list and close tasks, and enrol sites in them."),
    "site": ("site:site", "Enrol, list, schedule, suspend and revoke sites."),
    "reference-labels": (
        "reference_labels:reference_labels",
        "Set trusted labels of a few images.",
    ),
    "round": ("round:round_group", "Show, close or abandon a round, or pause all rounds."),
    "status": ("status:show_status", "Show the nodes, the round and the latest teacher."),
    "config": ("config:config", "Read or change the cluster's settings."),
    "operator": ("operator:operator", "Add, list, revoke and recover operator tokens."),
    "audit": ("audit:audit", "Export the record of operator actions and publications."),
    "teacher": ("teacher:teacher", "Review, retract or delete teacher versions."),
    "backup": ("backup:backup", "Create, verify or restore a backup."),
    "privacy": ("privacy:privacy", "Report the privacy loss of the published versions."),
}
"""Command name -> (`module:attribute` under `petrel.cli`, summary)."""


def is_installed(command_name: str) -> bool:
    """The site distribution has only the modules of a site's commands."""
    return find_spec(f"petrel.cli.{COMMANDS[command_name][0].partition(':')[0]}") is not None


class LazyGroup(click.Group):
    def list_commands(self, ctx: click.Context) -> list[str]:
        return sorted(filter(is_installed, COMMANDS))

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name not in COMMANDS:
            return None
        if not is_installed(cmd_name):
            raise click.ClickException(
                f"`petrel {cmd_name}` needs the distribution petrel-distill; petrel-distill-client "
                "has only a site's commands"
            )
        module_name, attribute = COMMANDS[cmd_name][0].split(":")
        module = importlib.import_module(f"petrel.cli.{module_name}")
        command: click.Command = getattr(module, attribute)
        return command

    def format_commands(self, ctx: click.Context, formatter: click.HelpFormatter) -> None:
        with formatter.section("Commands"):
            formatter.write_dl([(name, COMMANDS[name][1]) for name in self.list_commands(ctx)])

    def invoke(self, ctx: click.Context) -> Any:
        from petrel.protocol.errors import PetrelError
        from petrel.protocol.tasks import DEFAULT_TASK, add_task_option

        try:
            return super().invoke(ctx)
        except click.ClickException as error:
            message = add_task_option(error.message, ctx.meta.get("task", DEFAULT_TASK))
            error.message = message  # type: ignore[misc]  # The subclass sets the exit status.
            raise
        except PetrelError as error:
            message = add_task_option(str(error), ctx.meta.get("task", DEFAULT_TASK))
            raise click.ClickException(message) from error


@click.group(cls=LazyGroup)
@click.version_option(
    package_name="petrel-distill" if is_installed("node") else "petrel-distill-client"
)
@click.option("--task", metavar="NAME", help="The same as a command's own --task.")
def main(task: str | None) -> None:
    """Train shared diagnostic models without moving scans or weights."""
