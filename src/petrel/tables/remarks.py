"""Finding rows that are totals or notes, in tables whose IDs are not known in advance."""

import re
from collections.abc import Iterable, Sequence

import numpy as np
import pyarrow.compute as pc

from petrel.tables.id_columns import FILE_NAME
from petrel.tables.source import EMPTY_CELLS, LABEL_WORDS, SourceTable

MAX_FOOTER_ROW_COUNT = 10
ID_FEATURES = list(map(re.compile, [r"\d", r"\D", r"\s", r"[:=%(]", r"\.[A-Za-z]\w{1,4}$"]))
"""The form of an ID: whether it has digits, other characters, spaces, signs and an extension."""
NOTE_FEATURES = list(map(re.compile, [r"\s", r"[:=%*@©®]", r"\b\d{4}\b|\d[./]\d"]))
"""What a note has more often than a site's name: several words, signs, and a date."""
MIN_REGULAR_NAME_COUNT = 3
REMARK = re.compile(
    r"""(?ix)
    \#\s.* | \W+
    | ( (grand\s|sub)?totals? | sum | mean | median | average | count | std | min | max | overall
        | summary | prevalence | positives? | notes? | source | legend | end\sof\s\w+ )
      ( \s(of\s)?(images|rows|sites|hospitals) )? ( \s*[:=(].* | \s+\d+ )?
    | ((strictly|company)\s)?confidential | (for\s)?internal\suse(\sonly)? | do\snot\s.*
    | n\s*=.* | page\s\d.* | \(?\d+\s(images|rows?|records|sites|hospitals|clinics)\b.*
    | (last\s)?(exported|generated|printed|updated|created|prepared) (:|\s(on|by|at|from|\d)).*
    """
)
"""The ID cell of a comment, a separator line, a summary row or an export's footer."""


def find_remark_row(ids: Sequence[str]) -> int | None:
    return next((index for index, text in enumerate(ids) if REMARK.fullmatch(text)), None)


def find_irregular_id_row(image_ids: Sequence[str]) -> int | None:
    """Return a row at either end whose ID is no file name, and has a form that no other has."""
    row_count = len(image_ids)
    for count in range(min(MAX_FOOTER_ROW_COUNT, (row_count - 1) // 2), 0, -1):
        for edge in (range(row_count - count, row_count), range(count)):
            forms = {_classify_id(image_ids[row]) for row in edge}
            others = (text for row, text in enumerate(image_ids) if row not in edge)
            rows = [row for row in edge if not FILE_NAME.fullmatch(image_ids[row])]
            if rows and not any(_classify_id(text) in forms for text in others):
                return rows[0]
    return None


def find_inner_note_rows(image_ids: Sequence[str]) -> list[int]:
    """Return the few rows that are no file name among file names, or text among codes."""
    max_count = min(MAX_FOOTER_ROW_COUNT, (len(image_ids) - 1) // 2)
    rows = [row for row, text in enumerate(image_ids) if not FILE_NAME.fullmatch(text)]
    if len(rows) > max_count:
        rows = [row for row in rows if " " in image_ids[row]]
    return rows if len(rows) <= max_count else []


def find_irregular_name_row(names: Sequence[str]) -> int | None:
    """Return the first of the last few rows, if all have a feature of notes and no other has it."""
    rows = []
    for feature in NOTE_FEATURES:
        has_feature = [feature.search(name) is not None for name in names]
        first_row = has_feature.index(True) if any(has_feature) else 0
        is_footer = len(names) - first_row <= min(MAX_FOOTER_ROW_COUNT, first_row - 1)
        if first_row >= MIN_REGULAR_NAME_COUNT and is_footer and all(has_feature[first_row:]):
            rows.append(first_row)
    return min(rows, default=None)


def find_summary_row(table: SourceTable, value_columns: Iterable[int]) -> int | None:
    """Return the last or the first row, if it has a number where no other row has one like it.

    A sum or a share stands out among 0 and 1, and any number stands out among yes and no.
    """
    for column_index in value_columns if table.row_count > 2 else ():
        cells = table.get_text(column_index)
        for row, others in ((table.row_count - 1, cells[:-1]), (0, cells[1:])):
            if (kind := _classify_value(cells[row].as_py())) not in ("number", "label"):
                continue
            other_kinds = set(map(_classify_value, pc.unique(others)[:100].to_pylist()))
            if other_kinds - {"empty"} in ({"label"}, {"word"}) and kind not in other_kinds:
                return row
    return None


def find_detached_row(table: SourceTable, value_columns: Iterable[int]) -> int | None:
    """Return the first of the last few rows, if they follow an empty row and have only an ID."""
    gaps = np.flatnonzero(np.diff(table.row_indices) > 1) + 1
    if not len(gaps) or table.row_count - gaps[-1] > min(MAX_FOOTER_ROW_COUNT, gaps[-1] - 1):
        return None
    has_values = any(not table.find_empty_cells(i)[gaps[-1] :].all() for i in value_columns)
    return None if has_values else int(gaps[-1])


def _classify_id(text: str) -> tuple[bool, ...]:
    return tuple(feature.search(text) is None for feature in ID_FEATURES)


def _classify_value(text: str) -> str:
    if text.lower() in EMPTY_CELLS:
        return "empty"
    if re.fullmatch(r"-?[01]([.,]0+)?", text):
        return "label"
    if text.lower() in LABEL_WORDS:
        return "word"
    return "number" if re.fullmatch(r"[\d.,%\s]+", text) else "text"
