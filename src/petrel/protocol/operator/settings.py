"""JSON documents that read and change the settings."""

from typing import Annotated, Any

from msgspec import Meta, Struct

from petrel.protocol.operator.fields import (
    Request,
)


class SettingsChange(Request, frozen=True):
    """Values by dotted name, such as `round.period_seconds`."""

    values: Annotated[dict[str, bool | int | float | str | None], Meta(min_length=1)]


class SettingsReport(Struct, frozen=True):
    """`values` apply from `next_round`; the round before it has `current_values`."""

    next_round: int
    values: dict[str, Any]
    current_values: dict[str, Any]
