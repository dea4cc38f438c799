"""Matching column names to findings."""

import re
from collections.abc import Sequence

from petrel.client.errors import PredictionError
from petrel.client.predictions.options import ReadOptions
from petrel.protocol.names import find_name, normalize_name

ID_COLUMN_NAMES = ("image_id", "image_ids", "imageid", "image_index", "image_name", "image", "id")
"""Normalized names, in order of preference."""
PROBABILITY_PREFIX = re.compile(r"^(prob|proba|probability)_")


def find_column(name: str, column_names: Sequence[str], option: str) -> int:
    if (index := find_name(name, column_names)) is None:
        raise PredictionError(
            f"{option} names the column {name!r}; expected one of {format_names(column_names)}"
        )
    return index


def format_names(names: Sequence[str], max_count: int = 30) -> str:
    text = ", ".join(repr(name[:60]) for name in names[:max_count])
    return f"{text} and {len(names) - max_count} more" if len(names) > max_count else text


def map_columns(
    column_names: Sequence[str], findings: Sequence[str], options: ReadOptions
) -> tuple[dict[int, int], list[int]]:
    """Return column index -> finding index, and the columns that are neither that nor ignored."""
    excluded = {
        find_column(name, column_names, "--ignore-column") for name in options.ignored_columns
    }
    if options.id_column is not None:
        excluded.add(find_column(options.id_column, column_names, "--id-column"))
    finding_indices = {}
    for source, finding in options.columns.items():
        if (finding_index := find_name(finding, findings)) is None:
            raise PredictionError(
                f"--column names the finding {finding!r}; expected one of {format_names(findings)}"
            )
        finding_indices[find_column(source, column_names, "--column")] = finding_index
    other_columns = []
    for column_index, name in enumerate(column_names):
        if column_index in excluded or column_index in finding_indices:
            continue
        finding_index = find_name(name, findings)
        if finding_index is None:
            finding_index = find_name(PROBABILITY_PREFIX.sub("", normalize_name(name)), findings)
        if finding_index is None:
            other_columns.append(column_index)
        else:
            finding_indices[column_index] = finding_index
    sources: dict[int, int] = {}
    for column_index, finding_index in finding_indices.items():
        if (first_index := sources.setdefault(finding_index, column_index)) != column_index:
            raise PredictionError(
                f"columns {column_names[first_index]!r} and {column_names[column_index]!r} both "
                f"hold the finding {findings[finding_index]!r}; remove one, or pass --ignore-column"
            )
    return finding_indices, other_columns
