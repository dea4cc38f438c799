"""The options of `petrel agent --model`, and the built-in learner that they describe."""

import functools
from contextlib import suppress
from dataclasses import dataclass, field, fields
from pathlib import Path
from typing import Any

import click

from petrel.cli.client_support import Command
from petrel.cli.column_options import pass_column_options
from petrel.cli.paths import LocalPath
from petrel.client.agent.directory import AgentDirectory
from petrel.client.agent.steps import AgentMode
from petrel.client.errors import ProblemError, TransportError
from petrel.client.images.directory import ProxyImages
from petrel.client.site import Client
from petrel.learner import require_learner_extra
from petrel.tables.options import ColumnOptions, TableError


@dataclass(frozen=True)
class ModelOptions:
    model_name: str | None = None
    proxy_directory: Path | None = None
    labels_path: Path | None = None
    min_class_count: int = 1
    cache_directory: Path | None = None
    output_names: tuple[str, ...] = ()
    activation: Any = None
    column_options: ColumnOptions = field(default_factory=ColumnOptions)

    def select_mode(self, predict_only: bool, download_only: bool) -> AgentMode:
        """Raises UsageError if an option would have no effect, or a required one is missing."""
        if predict_only and download_only:
            raise click.UsageError("--predict-only and --download-only exclude each other")
        mode = AgentMode.PREDICT_ONLY if predict_only else AgentMode.TRAIN
        mode = AgentMode.DOWNLOAD_ONLY if download_only else mode
        if self.model_name is None:
            if self != ModelOptions():
                raise click.UsageError("the built-in learner's options need --model")
            return mode
        if self.proxy_directory is None:
            raise click.UsageError("--model needs --proxy-images DIRECTORY")
        is_classifier = predict_only and self.labels_path is None
        if (self.output_names or self.activation) and not is_classifier:
            raise click.UsageError(
                "--finding and --activation need --predict-only, and no --labels"
            )
        return mode if is_classifier or self.labels_path else AgentMode.DOWNLOAD_ONLY


def pass_model_options(command: Command) -> Command:
    """Add the options; the command receives `model_options`."""

    @click.option(
        "--model",
        "model_name",
        metavar="MODEL",
        help="Use the built-in learner on this backbone: a Hugging Face name such as "
        "facebook/dinov2-small, a directory or an ONNX file.",
    )
    @click.option(
        "--proxy-images",
        "proxy_directory",
        type=LocalPath(exists=True, file_okay=False),
        help="The directory of `petrel proxy-set fetch`, or one with a file for each image ID.",
    )
    @click.option(
        "--labels",
        "labels_path",
        type=LocalPath(exists=True, dir_okay=False),
        help="The private images: a table path,FINDING,... with 1, 0, -1 or empty cells, and "
        "optionally patient_id. A task with classes also reads path,label with their names. "
        "Without it, the site distills but does not vote.",
    )
    @pass_column_options
    @click.option(
        "--min-class-count",
        type=click.IntRange(min=0),
        default=ModelOptions.min_class_count,
        show_default=True,
        help="Abstain on a finding with fewer positive or fewer negative training images.",
    )
    @click.option(
        "--cache-directory",
        type=LocalPath(file_okay=False),
        help="Holds the converted model and the embeddings.  [default: models in the state "
        "directory]",
    )
    @click.option(
        "--finding",
        "output_names",
        multiple=True,
        metavar="NAME",
        help="With --predict-only: the name of each output, in order.  [default: id2label or "
        "label_names in the model's config.json]",
    )
    @click.option(
        "--activation",
        type=click.Choice(["none", "sigmoid", "softmax"]),
        help="With --predict-only: converts the outputs to probabilities.  [default: none for "
        "ONNX, else by problem_type in the model's config.json]",
    )
    @functools.wraps(command)
    def run(**arguments: Any) -> None:
        values = {each.name: arguments.pop(each.name) for each in fields(ModelOptions)}
        command(model_options=ModelOptions(**values), **arguments)

    return run


def create_builtin_learner(
    options: ModelOptions,
    mode: AgentMode,
    client: Client,
    images: ProxyImages,
    directory: AgentDirectory,
) -> Any:
    """If the cluster answers, check the inputs against the findings before the long embedding.

    Only a new agent refuses an unmapped column: an update of the findings can leave one.
    """
    with require_learner_extra():
        from petrel.learner.classifier import FinishedClassifier
        from petrel.learner.head_learner import HeadLearner
        from petrel.learner.labels import LabelTable, read_label_table
        from petrel.learner.processor_check import check_preprocessing
        from petrel.learner.sources import find_model

        source = find_model(str(options.model_name))
    state = directory.read_state()
    cache_directory = options.cache_directory or client.state.root.parent / "models"
    if mode is AgentMode.PREDICT_ONLY and options.labels_path is None:
        classifier = FinishedClassifier(
            source, cache_directory, images, options.output_names, options.activation
        )
        with suppress(TransportError, ProblemError):
            classifier.match_outputs(client.get_proxy_set())
        return classifier
    if state.lineage.checkpoints:
        source = source.keep_trained_preprocessing(state.lineage.latest.model_description)
    else:
        check_preprocessing(source)

    def read_labels(findings: list[str], has_classes: bool) -> LabelTable:
        table = read_label_table(options.labels_path, findings, options.column_options, has_classes)
        if table.unmapped_column_problem and directory.read_state().site is None:
            raise TableError(f"{options.labels_path}: {table.unmapped_column_problem}")
        return table

    with suppress(TransportError, ProblemError):
        proxy_set = client.get_proxy_set()
        read_labels(proxy_set.findings, proxy_set.has_classes)
    arguments = images, read_labels, client.get_proxy_set, options.min_class_count
    return HeadLearner(source, cache_directory, *arguments, directory.split_path)
