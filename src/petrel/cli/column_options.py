"""The options of every command that reads a table."""

import functools
from collections.abc import Callable
from typing import Any

import click

from petrel.tables.options import ColumnOptions

finding_names_option = click.option(
    "--finding",
    "finding_names",
    multiple=True,
    metavar="NAME",
    help="A finding of the proxy set. Repeatable.  [default: the table's other columns]",
)
irregular_ids_option = click.option(
    "--allow-irregular-ids",
    is_flag=True,
    help="Every row is an image, although a few IDs differ in form from the others.",
)


def pass_column_options(command: Callable[..., Any]) -> Callable[..., Any]:
    """Add the options; the command receives `column_options`."""

    @click.option(
        "--column",
        "column_assignments",
        multiple=True,
        metavar="SOURCE=FINDING",
        help="Read the table's column SOURCE as FINDING. Repeatable.",
    )
    @click.option(
        "--ignore-column",
        "ignored_columns",
        multiple=True,
        metavar="NAME",
        help="Skip a column; column-3 names the third. Repeatable.",
    )
    @click.option("--id-column", metavar="NAME", help="The column that identifies each row.")
    @functools.wraps(command)
    def run(
        column_assignments: tuple[str, ...],
        ignored_columns: tuple[str, ...],
        id_column: str | None,
        **arguments: Any,
    ) -> Any:
        columns: dict[str, str] = {}
        for assignment in column_assignments:
            source, separator, finding = assignment.rpartition("=")
            if not separator or columns.setdefault(source, finding) != finding:
                raise click.BadParameter(
                    f"{assignment!r}: expected SOURCE=FINDING, once per SOURCE",
                    param_hint="--column",
                )
        options = ColumnOptions(columns, ignored_columns, id_column)
        return command(column_options=options, **arguments)

    return run
