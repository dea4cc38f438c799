"""Phrases that messages share."""

from collections.abc import Sequence
from datetime import timedelta

MAX_LISTED_NAMES = 5
DURATION_UNITS = (("day", 86400), ("hour", 3600), ("minute", 60))


def format_count(count: int, noun: str) -> str:
    return f"{count:,} {noun}{'' if count == 1 else 's'}"


def format_duration(duration: timedelta) -> str:
    seconds = max(0, int(duration.total_seconds()))
    unit, size = next((item for item in DURATION_UNITS if seconds >= 2 * item[1]), ("second", 1))
    return format_count(seconds // size, unit)


def format_names(names: Sequence[str]) -> str:
    other_count = len(names) - MAX_LISTED_NAMES
    suffix = f" and {other_count:,} more" if other_count > 0 else ""
    return ", ".join(names[:MAX_LISTED_NAMES]) + suffix
