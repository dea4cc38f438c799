"""The rows of a CSV file that an operator wrote: a proxy set or a list of sites."""

import csv
import itertools
import re
from collections.abc import Iterator
from pathlib import Path

from petrel.protocol.errors import PetrelError
from petrel.protocol.names import is_unnamed, normalize_name


class TableError(PetrelError):
    """A CSV file is unreadable or its content is invalid."""


def read_csv_rows(path: Path, *key_names: str) -> Iterator[tuple[int, list[str]]]:
    """Yield the line number and the cells of the header and of each non-empty row after it.

    The header is the first line with a column of `key_names`, and the character next to that name
    is the delimiter. The key column moves to the front. Unnamed columns before it, such as a saved
    DataFrame index, and repeats of the header are dropped. Raises TableError.
    """
    key_pattern = "|".join(key_names).replace("_", "[ _-]")
    header_pattern = re.compile(rf'(^|[,;\t])\s*?"?(?:{key_pattern})"? *([,;\t]|$)', re.IGNORECASE)
    try:
        with path.open(encoding="utf-8-sig", newline="") as file:
            for skipped_count, line in enumerate(file):
                if not (match := header_pattern.search(line.rstrip("\r\n"))):
                    continue
                lines = itertools.chain([line], file)
                reader = csv.reader(lines, delimiter=match[2] or match[1] or ",", strict=True)
                header = next(reader)
                order = _order_columns(header, key_names, f"{path}, line {skipped_count + 1}")
                rows = (cells for cells in reader if cells != header and any(map(str.strip, cells)))
                for cells in itertools.chain([header], rows):
                    if order[0]:
                        cells = cells + [""] * (order[0] + 1 - len(cells))
                        cells = [cells[index] for index in order] + cells[order[0] + 1 :]
                    yield skipped_count + reader.line_num, cells
                return
    except (OSError, UnicodeError, csv.Error) as error:
        raise TableError(f"cannot read {path} as a UTF-8 CSV file: {error}") from error
    raise TableError(f"{path} has no header line with the column {key_names[0]}")


def _order_columns(header: list[str], key_names: tuple[str, ...], location: str) -> list[int]:
    """Return the index of the key column, then those of the named columns before it."""
    for key_index, name in enumerate(header):
        if normalize_name(name.strip(' "')) in key_names:
            return [key_index, *(i for i in range(key_index) if not is_unnamed(header[i]))]
    raise TableError(f"{location}: expected a header with the column {key_names[0]}")
