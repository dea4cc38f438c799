"""The options by which `cluster init` and `task add` define a task."""

import functools
from collections.abc import Callable
from pathlib import Path
from typing import Any, get_args

import click
from msgspec.structs import replace

from petrel.aggregation.network_size import (
    MIN_CONTRIBUTORS,
    check_noise_level,
    choose_network_settings,
    compute_default_min_uploads,
)
from petrel.aggregation.partial_rounds import check_image_fraction
from petrel.cli.assignments import parse_assignments
from petrel.cli.column_options import (
    finding_names_option,
    irregular_ids_option,
    pass_column_options,
)
from petrel.cli.paths import LocalPath
from petrel.metadata.access.enrolment import MAX_SITE_COUNT
from petrel.protocol.label_types import MULTILABEL, LabelType, apply_label_type, get_label_type
from petrel.protocol.proxy_set import MAX_FINDING_COUNT, MAX_IMAGE_COUNT
from petrel.protocol.settings import Settings, apply_new_values
from petrel.provisioning import (
    proxy_sets,
)
from petrel.tables.options import ColumnOptions

DEFAULT_IMAGE_COUNT = 10_000
DEFAULT_FINDING_COUNT = 20


def describe_classes(proxy_set: proxy_sets.ProxySetSource, settings: Settings) -> str:
    """Let the operator check what cannot change later."""
    label_type = get_label_type(settings.aggregation)
    names = (" < " if label_type == "ordinal" else ", ").join(proxy_set.findings)
    return f"The label type is {label_type}. Its classes cannot change later: {names}"


def pass_task_definition(command: Callable[..., None]) -> Callable[..., None]:
    """The command receives `proxy_set`, `proxy_set_path`, `settings` and `site_count`."""

    @click.option(
        "--images",
        "image_count",
        type=click.IntRange(1, MAX_IMAGE_COUNT),
        help=f"Images of a synthetic proxy set.  [default: {DEFAULT_IMAGE_COUNT}]",
    )
    @click.option(
        "--findings",
        "finding_count",
        type=click.IntRange(1, MAX_FINDING_COUNT),
        help=f"Findings of a synthetic proxy set.  [default: {DEFAULT_FINDING_COUNT}]",
    )
    @click.option(
        "--proxy-set",
        "proxy_set_path",
        type=LocalPath(exists=True, dir_okay=False),
        help="A table with the columns image_id,FINDING,... and one row per image.",
    )
    @click.option(
        "--label-type",
        type=click.Choice(get_args(LabelType)),
        default=MULTILABEL,
        show_default=True,
        help="The columns are independent findings, exclusive classes, or classes in ascending "
        "order. It cannot change later.",
    )
    @finding_names_option
    @irregular_ids_option
    @pass_column_options
    @click.option(
        "--sites",
        "site_count",
        type=click.IntRange(MIN_CONTRIBUTORS, MAX_SITE_COUNT),
        help="Expected number of sites. Below 100, this lowers the noise and the minimum of "
        "contributors. Prints the resulting privacy.",
    )
    @click.option(
        "--set", "assignments", metavar="KEY=VALUE", multiple=True, help="Override a setting."
    )
    @functools.wraps(command)
    def run_command(
        image_count: int | None,
        finding_count: int | None,
        proxy_set_path: Path | None,
        label_type: LabelType,
        finding_names: tuple[str, ...],
        allow_irregular_ids: bool,
        column_options: ColumnOptions,
        site_count: int | None,
        assignments: tuple[str, ...],
        **arguments: Any,
    ) -> None:
        if proxy_set_path and (image_count or finding_count):
            raise click.UsageError("--proxy-set cannot be combined with --images or --findings")
        if not proxy_set_path and (finding_names or column_options != ColumnOptions()):
            raise click.UsageError("--finding and the column options need --proxy-set")
        chosen = choose_network_settings(site_count) if site_count else {}
        overrides = {f"aggregation.{name}": value for name, value in chosen.items()}
        settings = apply_new_values(Settings(), overrides | parse_assignments(assignments))
        check_noise_level(site_count or 0, settings.aggregation)
        if site_count:
            quorum = compute_default_min_uploads(site_count, settings.aggregation)
            if (min_uploads := settings.round.min_uploads or quorum) > site_count:
                raise click.UsageError(
                    f"--sites is {site_count}, but with these settings no round closes with fewer "
                    f"than {min_uploads} uploads"
                )
        if proxy_set_path:
            proxy_set = proxy_sets.read_proxy_set(
                proxy_set_path, column_options, finding_names, allow_irregular_ids
            )
        else:
            proxy_set = proxy_sets.create_synthetic_proxy_set(
                image_count or DEFAULT_IMAGE_COUNT, finding_count or DEFAULT_FINDING_COUNT
            )
        aggregation = apply_label_type(settings.aggregation, label_type, len(proxy_set.findings))
        check_image_fraction(proxy_set.image_count, settings)
        command(
            proxy_set=proxy_set,
            proxy_set_path=proxy_set_path,
            settings=replace(settings, aggregation=aggregation),
            site_count=site_count,
            **arguments,
        )

    return run_command
