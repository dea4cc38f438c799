"""The rows of a CSV file that an operator wrote: a proxy set or a list of sites."""

import csv
import itertools
import re
from collections.abc import Iterator
from pathlib import Path

from petrel.protocol.errors import PetrelError


class TableError(PetrelError):
    """A CSV file is unreadable or its content is invalid."""


def read_csv_rows(path: Path, *first_columns: str) -> Iterator[tuple[int, list[str]]]:
    """Yield the line number and the cells of the header and of each non-empty row after it.

    The header is the first line that starts with one of `first_columns`, in any letter case.
    The character after that name is the delimiter. Raises TableError.
    """
    header_pattern = re.compile(rf'\s*"?(?:{"|".join(first_columns)})"? *([,;\t]|$)', re.IGNORECASE)
    try:
        with path.open(encoding="utf-8-sig", newline="") as file:
            for skipped_count, line in enumerate(file):
                if match := header_pattern.match(line.rstrip("\r\n")):
                    lines = itertools.chain([line], file)
                    reader = csv.reader(lines, delimiter=match[1] or ",", strict=True)
                    for cells in reader:
                        if any(map(str.strip, cells)):
                            yield skipped_count + reader.line_num, cells
                    return
    except (OSError, UnicodeError, csv.Error) as error:
        raise TableError(f"cannot read {path} as a UTF-8 CSV file: {error}") from error
    raise TableError(f"{path} has no header line whose first column is {first_columns[0]}")
