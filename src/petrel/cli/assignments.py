"""Parsing of KEY=VALUE arguments."""

from collections.abc import Iterable

import click


def parse_assignments(assignments: Iterable[str]) -> dict[str, str]:
    values = {}
    for assignment in assignments:
        name, separator, value = assignment.partition("=")
        if not separator:
            raise click.UsageError(f"{assignment!r} is not of the form KEY=VALUE")
        values[name.strip()] = value.strip()
    return values
