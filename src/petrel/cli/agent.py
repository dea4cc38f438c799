"""`petrel agent`."""

import logging
import math
from contextlib import suppress
from pathlib import Path
from urllib.parse import quote

import click

from petrel.cli.client_support import pass_client
from petrel.cli.model_options import ModelOptions, create_builtin_learner, pass_model_options
from petrel.cli.options import print_json
from petrel.cli.paths import LocalPath
from petrel.client.agent.directory import AgentDirectory
from petrel.client.agent.learner import LearnerError, create_learner
from petrel.client.agent.lineage import DEFAULT_CHECKPOINT_COUNT, MIN_CHECKPOINT_COUNT
from petrel.client.agent.loop import Agent
from petrel.client.agent.set_selection import ProxySetSelector
from petrel.client.agent.steps import AgentMode
from petrel.client.images.directory import ProxyImages
from petrel.client.site import Client
from petrel.protocol.errors import PetrelError
from petrel.protocol.tasks import get_task_directory

logger = logging.getLogger("petrel.client.agent")


@click.command()
@click.argument("learner_name", metavar="[MODULE:CLASS]", required=False)
@pass_model_options
@click.option("--predict-only", is_flag=True, help="Vote with a finished model; never distill.")
@click.option("--download-only", is_flag=True, help="Distill each teacher; never vote.")
@click.option(
    "--rounds",
    "round_count",
    type=click.IntRange(min=1),
    help="Stop after this many published rounds.  [default: never]",
)
@click.option(
    "--agent-directory",
    type=LocalPath(file_okay=False),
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
    learner_name: str | None,
    model_options: ModelOptions,
    predict_only: bool,
    download_only: bool,
    round_count: int | None,
    agent_directory: Path | None,
    max_checkpoint_count: int,
    as_json: bool,
) -> None:
    """Take part in every round: predict, upload, wait, distill, evaluate.

    The model is the built-in learner (--model), or a petrel.Learner, whose MODULE may be in the
    working directory. A restarted agent continues where it stopped. After a retraction, it returns
    to the last checkpoint that was not trained on a retracted version.

    Exit status with --rounds: 0, or 1 if the learner or the disk kept failing, the token is
    refused, the site has departed, or its task is closed.
    """
    if (learner_name is None) == (model_options.model_name is None):
        raise click.UsageError("expected either --model MODEL or MODULE:CLASS")
    mode = model_options.select_mode(predict_only, download_only)
    logging.basicConfig(format="%(asctime)s %(levelname)s %(message)s")
    logger.setLevel(logging.INFO)
    logging.getLogger("petrel.learner").setLevel(logging.INFO)
    images = ProxyImages(model_options.proxy_directory) if model_options.proxy_directory else None
    site_name = quote(client.transport.credentials.name or "site", safe=" ")
    task_directory = get_task_directory(client.state.shared_root.parent, client.task)
    directory = AgentDirectory(agent_directory or task_directory / "agent" / site_name)
    with directory.lock_agent():
        if agent_directory is None:
            directory.inherit_group_access(client.state.shared_root.parent)
        logger.info("The agent's directory is %s.", directory.path)
        selector = ProxySetSelector(client, images, directory.read_state().proxy_set_id)
        try:
            if images is None:
                learner = create_learner(str(learner_name), mode)
            else:
                with suppress(PetrelError), client.transport.override_retry_seconds(0):
                    selector.select_proxy_set()  # The agent repeats it, and reports a failure.
                learner = create_builtin_learner(model_options, mode, client, images, directory)
        except LearnerError as error:
            if error.__cause__:
                logger.error("The learner cannot start.", exc_info=error.__cause__)
            raise
        runner = Agent(client, learner, directory, selector, max_checkpoint_count, mode, images)
        runner.run_rounds(round_count or math.inf)
    if problem := runner.storage_error or runner.repair_error:
        raise click.ClickException(problem)
    if mode is AgentMode.PREDICT_ONLY:
        if as_json:
            print_json({"last_round": runner.state.last_round})
        return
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
