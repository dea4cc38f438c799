"""Finding the files that a label table names, also in the spellings that tools give their paths."""

import os
import re
from collections import defaultdict
from collections.abc import Iterator, Sequence
from contextlib import suppress
from functools import cache
from pathlib import Path

from petrel.client.images.files import IMAGE_SUFFIXES
from petrel.protocol.names import fold_name
from petrel.tables.image_index import expand_exponent
from petrel.tables.options import TableError

PADDED_NUMBER = re.compile(r"^0*(\d+)([.,]0+)?(\.[a-z]+)?$")
NUMBER = re.compile(r"0*(\d+)(?:[.,](?=\d)(\d*[1-9])?0*)?")
SAVED_NUMBER = re.compile(r"(0|[1-9]\d*)([.,](0+|\d*[1-9]))?(e\+\d+)?")
"""As a spreadsheet or a data frame writes it, so it may have lost zeros."""
ROUNDED_NUMBER = re.compile(r"(?i)[1-9]([.,]\d+)?e\+\d+")


def join_paths(directory: Path, cells: Sequence[str]) -> list[str]:
    """A table that was written on Windows has backslashes."""
    return [os.fspath(directory / cell.replace("\\", "/")) for cell in cells]


def resolve_paths(directory: Path, cells: Sequence[str]) -> list[str]:
    """Return each cell's file, or its path if it has no candidate. Raises TableError.

    A cell that names no file may differ from one in letter case, Unicode composition or the
    extension. Only a SAVED_NUMBER may differ in its zeros, unless another cell has kept its own.
    It needs exactly one candidate, among the files that no other cell names exactly.
    """
    paths = join_paths(directory, cells)
    exact_files = [path if _is_file(path) else _add_image_suffix(path) for path in paths]
    named_files, list_directory = set(exact_files), cache(_index_directory)
    numbers = _select_saved_numbers(cells)
    number_index = _index_numbers(directory) if numbers else {}
    unpadded_lengths = {
        len(number)
        for number in numbers.values()
        if any(len(stem) == len(number) for stem, _ in number_index.get(number, []))
    }

    @cache
    def find_entries(path: str) -> list[str]:
        parent, name = os.path.split(path)
        if not name:
            return [path]
        parents = [parent] if os.path.isdir(parent or ".") else find_entries(parent)  # noqa: PTH112
        return [e for each in parents for e in list_directory(each).get(fold_name(name), [])]

    def resolve_path(cell: str, path: str, exact_file: str | None) -> str:
        entries = [] if exact_file else find_entries(path)
        if number := numbers.get(cell):
            matches = number_index.get(number, [])
            is_padded = not exact_file and all(len(stem) > len(number) for stem, _ in matches)
            # If the cell 101 has the file 101, then 0100 is no file of the cell 100.
            if not (is_padded and len(number) in unpadded_lengths):
                entries = [*entries, *(each for stem, each in matches if stem not in numbers)]
        files = [each for each in entries if each not in named_files and _is_file(each)]
        if exact_file:
            files = [exact_file, *(each for each in files if not Path(each).samefile(exact_file))]
        if len(files) > 1:
            raise TableError(
                f"both {files[0]!r} and {files[1]!r} fit {path!r}; write each path exactly, with "
                "its extension, or with './' before a number that has none"
            )
        if not files and ROUNDED_NUMBER.fullmatch(expand_exponent(cell)):
            raise TableError(
                f"{path!r} is a number that has lost digits; save the column of paths as text"
            )
        return files[0] if files else path

    return list(map(resolve_path, cells, paths, exact_files))


def _is_file(path: str) -> bool:
    return os.path.isfile(path)  # noqa: PTH113


def _normalize_number(text: str) -> str | None:
    """Return `text` without leading zeros and a fraction's trailing ones, if it is a NUMBER."""
    match = NUMBER.fullmatch(text)
    return ".".join(filter(None, match.groups())) if match else None


def _select_saved_numbers(cells: Sequence[str]) -> dict[str, str]:
    """Return the normalized number of each cell that may have been reformatted."""
    numbers = {cell: n for cell in cells if (n := _normalize_number(expand_exponent(cell)))}
    return numbers if all(map(SAVED_NUMBER.fullmatch, numbers)) else {}


def _list_entries(directory: str) -> Iterator[tuple[str, str]]:
    """Yield each entry's name and path, and an image's stem and path too."""
    with suppress(OSError, ValueError):
        for name in sorted(os.listdir(directory or ".")):  # noqa: PTH208
            yield name, (path := os.path.join(directory, name))  # noqa: PTH118
            if name.lower().endswith(IMAGE_SUFFIXES):
                yield name.rpartition(".")[0], path


def _index_directory(directory: str) -> dict[str, list[str]]:
    entries = defaultdict(list)
    for name, path in _list_entries(directory):
        entries[fold_name(name)].append(path)
    return entries


def _index_numbers(directory: Path) -> dict[str, list[tuple[str, str]]]:
    """Return the entries' stems and paths by normalized number. Paths are as of `join_paths`."""
    entries = defaultdict(list)
    for stem, path in _list_entries(os.fspath(directory)):
        if number := _normalize_number(stem):
            entries[number].append((stem, os.fspath(Path(path))))
    return entries


def _add_image_suffix(path: str) -> str | None:
    suffixes = (*IMAGE_SUFFIXES, *map(str.upper, IMAGE_SUFFIXES))
    paths = [path + suffix for suffix in suffixes if _is_file(path + suffix)]
    # On a file system that ignores letter case, two of them are one file.
    if others := [each for each in paths[1:] if not Path(each).samefile(paths[0])]:
        raise TableError(f"both {paths[0]!r} and {others[0]!r} exist; add each path's extension")
    return paths[0] if paths else None
