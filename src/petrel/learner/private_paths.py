"""Finding the files that a label table names, also in the spellings that tools give their paths."""

import os
import re
from collections import defaultdict
from collections.abc import Sequence
from contextlib import suppress
from functools import cache
from pathlib import Path

from petrel.client.images.files import IMAGE_SUFFIXES
from petrel.protocol.names import fold_name
from petrel.tables.image_index import expand_exponent
from petrel.tables.options import TableError

PADDED_NUMBER = re.compile(r"^0*(\d+)([.,]0+)?(\.[a-z]+)?$")
FRACTION = re.compile(r"^0*(\d+)[.,](\d*[1-9])(0*)(\.[a-z]+)?$")
SAVED_NUMBER = re.compile(r"(0|[1-9]\d*)([.,](0+|\d*[1-9]))?(e\+\d+)?")
"""As a spreadsheet or a data frame writes it, so it may have lost zeros."""
ROUNDED_NUMBER = re.compile(r"(?i)[1-9]([.,]\d+)?e\+\d+")


def join_paths(directory: Path, cells: Sequence[str]) -> list[str]:
    """A table that was written on Windows has backslashes."""
    return [os.fspath(directory / cell.replace("\\", "/")) for cell in cells]


def resolve_paths(directory: Path, cells: Sequence[str]) -> list[str]:
    """Return each cell's file, or its path if it has no candidate. Raises TableError.

    A cell's candidates are the files that no other cell names exactly, and that differ from it only
    in letter case, Unicode composition, the extension or a number's format. It needs exactly one,
    unless it names a file exactly and is no SAVED_NUMBER.
    """
    paths = join_paths(directory, cells)
    exact_files = [path if _is_file(path) else _add_image_suffix(path) for path in paths]
    named_files, list_directory = set(exact_files), cache(_index_directory)

    @cache
    def find_entries(path: str) -> list[str]:
        parent, name = os.path.split(path)
        if not name:
            return [path]
        parents = [parent] if os.path.isdir(parent or ".") else find_entries(parent)  # noqa: PTH112
        keys = dict.fromkeys(map(_fold_entry_name, [name, expand_exponent(name)]))
        return [e for each in parents for key in keys for e in list_directory(each).get(key, [])]

    def resolve_path(cell: str, path: str, exact_file: str | None) -> str:
        parent, name = os.path.split(path)
        if exact_file and not SAVED_NUMBER.fullmatch(cell if exact_file == path else name):
            return exact_file
        files = [each for each in find_entries(path) if each not in named_files and _is_file(each)]
        if exact_file:
            files = [exact_file, *(each for each in files if not Path(each).samefile(exact_file))]
        if len(files) > 1:
            raise TableError(
                f"both {files[0]!r} and {files[1]!r} fit {path!r}; write each path exactly, with "
                "its extension, or with './' before a number that has none"
            )
        if not files and ROUNDED_NUMBER.fullmatch(expand_exponent(name)):
            raise TableError(
                f"{path!r} is a number that has lost digits; save the column of paths as text"
            )
        # No spreadsheet reformats a directory's number, so it may be another patient's.
        if files and fold_name(os.path.split(files[0])[0]) != fold_name(parent):
            raise TableError(
                f"{path!r} is absent, and the directory of {files[0]!r} has other digits; write "
                "each directory exactly, or delete the row"
            )
        return files[0] if files else path

    return list(map(resolve_path, cells, paths, exact_files))


def _is_file(path: str) -> bool:
    return os.path.isfile(path)  # noqa: PTH113


def _fold_entry_name(name: str) -> str:
    """A fraction keeps its trailing zeros, because the cell 3.10 does not stand for 3.1."""
    return FRACTION.sub(r"\1.\2\3\4", PADDED_NUMBER.sub(r"\1\3", fold_name(name)))


def _index_directory(directory: str) -> dict[str, list[str]]:
    """Return the entries' paths by each folded name that a table may have for them."""
    entries = defaultdict(list)
    with suppress(OSError, ValueError):
        for name in sorted(os.listdir(directory or ".")):  # noqa: PTH208
            keys = {_fold_entry_name(name)}
            if name.lower().endswith(IMAGE_SUFFIXES):
                keys.add(_fold_entry_name(name.rpartition(".")[0]))
            for key in keys | {FRACTION.sub(r"\1.\2\4", each) for each in keys}:
                entries[key].append(os.path.join(directory, name))  # noqa: PTH118
    return entries


def _add_image_suffix(path: str) -> str | None:
    suffixes = (*IMAGE_SUFFIXES, *map(str.upper, IMAGE_SUFFIXES))
    paths = [path + suffix for suffix in suffixes if _is_file(path + suffix)]
    # On a file system that ignores letter case, two of them are one file.
    if others := [each for each in paths[1:] if not Path(each).samefile(paths[0])]:
        raise TableError(f"both {paths[0]!r} and {others[0]!r} exist; add each path's extension")
    return paths[0] if paths else None
