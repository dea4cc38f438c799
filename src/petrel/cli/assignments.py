"""Parsing of KEY=VALUE arguments."""

import re
from collections.abc import Iterable
from decimal import Decimal

import click

DECIMAL_NUMBER = re.compile(r"[+-]?(\d+\.?\d*|\.\d+)")


def parse_assignments(assignments: Iterable[str]) -> dict[str, str]:
    """Numbers such as `.15` and `+900` get JSON's spelling, which the settings require."""
    values = {}
    for assignment in assignments:
        name, separator, value = map(str.strip, assignment.partition("="))
        if not separator:
            raise click.UsageError(f"{assignment!r} is not of the form KEY=VALUE")
        values[name] = f"{Decimal(value):f}" if DECIMAL_NUMBER.fullmatch(value) else value
    return values
