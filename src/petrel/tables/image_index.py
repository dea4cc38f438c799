"""Matching image IDs, also in the other spellings that tools give them."""

import re
from bisect import bisect_left
from decimal import Decimal
from functools import partial
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from petrel.tables.id_columns import IMAGE_EXTENSION

UNKNOWN_ROW = -1
AMBIGUOUS_ROW = -2
MAX_COMPARED_DEPTH = 100
EXACT_EXPONENT = re.compile(r"[1-9](\.\d{1,14})?e\+(0\d|1[0-4])", re.ASCII)


class ImageIndex:
    def __init__(self, image_id_file: bytes) -> None:
        lines = pa.array([image_id_file[:-1]], pa.large_string())
        self._image_ids = pc.split_pattern(lines, "\n").flatten()

    def find_exact_rows(self, image_ids: Any) -> NDArray[np.int32]:
        is_complete = len(image_ids) == len(self._image_ids)
        if is_complete and pc.all(pc.equal(image_ids, self._image_ids)).as_py():
            # A table in the template's order needs no hash table of the IDs.
            return np.arange(len(image_ids), dtype=np.int32)
        return _find_indices(image_ids, self._image_ids)

    def find_rows(self, image_ids: Any) -> NDArray[np.int32]:
        """Also accept another spelling of an ID, if only one ID of the proxy set has it.

        Another directory or extension is accepted only for the whole column: in a single row, it
        more probably belongs to a private image.
        """
        row_indices = self.find_exact_rows(image_ids)
        if (is_unknown := row_indices < 0).any():
            row_indices[is_unknown] = _find_unique_indices(
                _canonicalize_ids(expand_exponents(image_ids.filter(is_unknown))),
                _canonicalize_ids(self._image_ids),
            )
        if len(row_indices) and (row_indices == UNKNOWN_ROW).all():
            depth = min(_count_directories(each).max() for each in (image_ids, self._image_ids))
            shorten_paths = partial(_shorten_paths, depth=depth)
            return _find_unique_indices(shorten_paths(image_ids), shorten_paths(self._image_ids))
        return row_indices


def match_respelled_ids(image_ids: Any, candidates: Any) -> NDArray[np.int32]:
    """Return the index of a candidate that a single row would match, or UNKNOWN_ROW, for each ID.

    Unlike `ImageIndex.find_rows`, this is symmetric, and an ambiguous match counts.
    """
    trimmed = map(pc.utf8_trim_whitespace, (image_ids, candidates))
    return _find_indices(*(_canonicalize_ids(expand_exponents(each)) for each in trimmed))


def match_moved_paths(image_ids: Any, candidates: Any) -> NDArray[np.int32]:
    """Like `match_respelled_ids`, for another extension, or added or removed parent directories.

    Without its extension, a file name may also have become a number.
    """
    image_ids, candidates = map(pc.utf8_trim_whitespace, (image_ids, candidates))
    depths, candidate_depths = map(_count_directories, (image_ids, candidates))
    indices = np.full(len(image_ids), UNKNOWN_ROW, np.int32)
    for depth in np.union1d(depths, candidate_depths).tolist():
        # One of two matching paths is a suffix of the other.
        for is_selected, is_candidate in [
            (depths == depth, candidate_depths >= depth),
            (depths > depth, candidate_depths == depth),
        ]:
            rows, candidate_rows = np.flatnonzero(is_selected), np.flatnonzero(is_candidate)
            if len(rows) and len(candidate_rows):
                found = _find_indices(
                    _canonicalize_stems(_shorten_paths(image_ids.take(rows), depth)),
                    _canonicalize_stems(_shorten_paths(candidates.take(candidate_rows), depth)),
                )
                indices[rows[found >= 0]] = candidate_rows[found[found >= 0]]
    return indices


def match_rounded_numbers(image_ids: Any, candidates: Any) -> NDArray[np.int32]:
    """Like `match_respelled_ids`, for a number in exponent form, which may have lost digits."""
    indices = np.full(len(image_ids), UNKNOWN_ROW, np.int32)
    rows, numbers = _find_numbers(image_ids, r"^[1-9]([.,]\d{1,17})?e\+\d{1,3}$")
    if not len(rows):
        return indices
    stems = _shorten_paths(pc.utf8_trim_whitespace(candidates), 0)
    candidate_rows, candidate_numbers = _find_numbers(stems, r"^\d+([.,]\d+)?(e\+?\d{1,3})?$")
    if not len(candidate_rows):
        return indices
    order = sorted(range(len(candidate_numbers)), key=candidate_numbers.__getitem__)
    for row, number in zip(rows, numbers, strict=True):
        max_error = Decimal("0.5").scaleb(number.as_tuple().exponent)  # type: ignore[arg-type]
        index = bisect_left(order, number - max_error, key=candidate_numbers.__getitem__)
        if index < len(order) and candidate_numbers[order[index]] <= number + max_error:
            indices[row] = candidate_rows[order[index]]
    return indices


def _find_numbers(image_ids: Any, pattern: str) -> tuple[NDArray[np.intp], list[Decimal]]:
    cells = pc.utf8_lower(pc.utf8_trim_whitespace(image_ids))
    rows = np.flatnonzero(np.asarray(pc.match_substring_regex(cells, pattern)))
    return rows, [Decimal(cell.replace(",", ".")) for cell in cells.take(rows).to_pylist()]


def _canonicalize_stems(paths: Any) -> Any:
    return pc.replace_substring_regex(paths, r"(^|/)0*(\d+)([.,]0)?$", r"\1\2")


def _fold_case(image_ids: Any) -> Any:
    return pc.utf8_lower(pc.utf8_normalize(image_ids, "NFD"))


def _canonicalize_ids(image_ids: Any) -> Any:
    """Undo what spreadsheets and pandas do to IDs: letter case, leading zeros, a trailing `.0`."""
    return pc.replace_substring_regex(_fold_case(image_ids), r"^0*(\d+)([.,]0)?$", r"\1")


def expand_exponents(image_ids: Any) -> Any:
    """Apply `expand_exponent` to an Arrow array."""
    has_exponent = pc.match_substring_regex(image_ids, f"^{EXACT_EXPONENT.pattern}$")
    if not pc.any(has_exponent).as_py():
        return image_ids
    cells = image_ids.to_pylist()
    for index in np.flatnonzero(np.asarray(has_exponent)):
        cells[index] = expand_exponent(cells[index])
    return pa.array(cells, image_ids.type)


def expand_exponent(name: str) -> str:
    """Undo R's `1e+05`, which is exact below 10^15. Excel's `1.23E+11` has lost digits."""
    expanded = f"{Decimal(name):f}" if EXACT_EXPONENT.fullmatch(name) else name
    # R uses an exponent only if that is shorter, unlike printf's `%g`, which rounds.
    return expanded if len(expanded) > len(name) else name


def _count_directories(paths: Any) -> NDArray[np.int64]:
    return np.asarray(pc.count_substring(pc.replace_substring(paths, "\\", "/"), "/"))


def _shorten_paths(paths: Any, depth: int) -> Any:
    """Keep the last `depth` directories, and the file name without its extension."""
    paths = pc.replace_substring(_fold_case(paths), "\\", "/")
    paths = pc.replace_substring_regex(
        paths, rf"^.*/((?:[^/]*/){{{min(depth, MAX_COMPARED_DEPTH)}}}[^/]*)$", r"\1"
    )
    return pc.replace_substring_regex(paths, IMAGE_EXTENSION, "")


def _find_unique_indices(values: Any, candidates: Any) -> NDArray[np.int32]:
    first_indices = _find_indices(values, candidates)
    last_indices = len(candidates) - 1 - _find_indices(values, candidates[::-1])
    first_indices[(first_indices >= 0) & (first_indices != last_indices)] = AMBIGUOUS_ROW
    return first_indices


def _find_indices(values: Any, candidates: Any) -> NDArray[np.int32]:
    indices = pc.index_in(values.cast(pa.large_string()), candidates)
    return np.asarray(indices.fill_null(UNKNOWN_ROW)).copy()
