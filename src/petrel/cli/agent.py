"""`petrel agent`."""

import logging
import math
from pathlib import Path
from urllib.parse import quote

import click

from petrel.cli.client_support import pass_client
from petrel.cli.options import print_json
from petrel.client.agent.directory import AgentDirectory
from petrel.client.agent.learner import LearnerError, create_learner
from petrel.client.agent.lineage import DEFAULT_CHECKPOINT_COUNT, MIN_CHECKPOINT_COUNT
from petrel.client.agent.loop import Agent
from petrel.client.site import Client

logger = logging.getLogger("petrel.client.agent")


@click.command()
@click.argument("learner_name", metavar="MODULE:CLASS")
@click.option(
    "--rounds",
    "round_count",
    type=click.IntRange(min=1),
    help="Stop after this many published rounds.  [default: never]",
)
@click.option(
    "--agent-directory",
    type=click.Path(file_okay=False, path_type=Path),
    help="Holds the checkpoints, best/, report.json and health.json.  [default: agent/SITE in the "
    "state directory]",
)
@click.option(
    "--max-checkpoints",
    "max_checkpoint_count",
    type=click.IntRange(min=MIN_CHECKPOINT_COUNT),
    default=DEFAULT_CHECKPOINT_COUNT,
    show_default=True,
    help="They always include the initial one, the best and the latest.",
)
@pass_client()
def agent(
    client: Client,
    learner_name: str,
    round_count: int | None,
    agent_directory: Path | None,
    max_checkpoint_count: int,
    as_json: bool,
) -> None:
    """Take part in every round with a petrel.Learner: predict, upload, wait, distill, evaluate.

    MODULE may be in the working directory. A restarted agent continues where it stopped. After a
    retraction, it returns to the last checkpoint that was not trained on a retracted version.

    Exit status with --rounds: 0, or 1 if the learner or the disk kept failing, or the token is
    refused.
    """
    logging.basicConfig(format="%(asctime)s %(levelname)s %(message)s")
    logger.setLevel(logging.INFO)
    site_name = quote(client.transport.credentials.name or "site", safe=" ")
    directory = AgentDirectory(agent_directory or client.state.root.parent / "agent" / site_name)
    with directory.lock_agent():
        if agent_directory is None:
            directory.inherit_group_access(client.state.root.parent)
        logger.info("The agent's directory is %s.", directory.path)
        try:
            learner = create_learner(learner_name)
        except LearnerError as error:
            if error.__cause__:
                logger.error("The learner cannot start.", exc_info=error.__cause__)
            raise
        runner = Agent(client, learner, directory, max_checkpoint_count)
        runner.run_rounds(round_count or math.inf)
    if problem := runner.storage_error or runner.repair_error:
        raise click.ClickException(problem)
    report = directory.build_report(runner.state.lineage)
    if as_json:
        print_json(report)
    else:
        click.echo(
            f"The best checkpoint is in {directory.best_path}. It scores {report['best_score']:.4f}"
            f", a gain of {report['gain']:+.4f} over the initial model."
        )
    if runner.skipped_teacher_count:
        raise click.ClickException(f"the learner failed on {runner.skipped_teacher_count} teachers")
