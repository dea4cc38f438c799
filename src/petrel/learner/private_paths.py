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
ROUNDED_NUMBER = re.compile(r"(?i)[1-9]([.,]\d+)?e\+\d+")


def resolve_paths(listed_paths: Sequence[str]) -> list[str]:
    """Return each path's file, or the path itself if no file fits. Raises TableError.

    A name may differ in letter case, Unicode composition or leading zeros, or lack its extension.
    A number may have an exponent, as R writes it. A file that one row names exactly is not another
    row's respelling. No number has lost zeros if another row names a shorter number of that
    directory exactly.
    """
    paths = [path if _is_file(path) else _add_image_suffix(path) for path in listed_paths]
    exact_paths, list_directory = set(filter(None, paths)), cache(_index_directory)
    get_min_widths = cache(lambda: _measure_min_widths(exact_paths))

    @cache
    def find_entries(path: str, allows_any_width: bool = False) -> list[str]:
        parent, name = os.path.split(path)
        if not name:
            return [path]
        parents = [parent] if os.path.isdir(parent or ".") else find_entries(parent)  # noqa: PTH112
        return [
            entry
            for each in parents
            for spelling in dict.fromkeys([name, expand_exponent(name)])
            for entry in list_directory(each).get(_fold_entry_name(spelling), [])
            if (width := _count_digits(entry)) <= _count_digits(spelling)
            or allows_any_width
            or width <= get_min_widths().get(each, width)
        ]

    def find_respelled_file(path: str, extended_path: str | None) -> str:
        entries = find_entries(path, allows_any_width=extended_path is not None)
        files = [each for each in entries if each not in exact_paths and _is_file(each)]
        if extended_path:
            files = [extended_path, *(e for e in files if not Path(e).samefile(extended_path))]
        if len(files) > 1:
            raise TableError(
                f"both {files[0]!r} and {files[1]!r} fit {path!r}; write each path exactly"
            )
        if not files and ROUNDED_NUMBER.fullmatch(expand_exponent(Path(path).name)):
            raise TableError(
                f"{path!r} is a number that has lost digits; save the column of paths as text"
            )
        return files[0] if files else path

    return [
        listed_path if path == listed_path else find_respelled_file(listed_path, path)
        for path, listed_path in zip(paths, listed_paths, strict=True)
    ]


def _count_digits(path: str) -> int:
    """Return 0 unless the name is a number, apart from its extension."""
    stem = os.path.basename(path).partition(".")[0]  # noqa: PTH119
    return len(stem) if stem.isdecimal() else 0


def _measure_min_widths(paths: set[str]) -> dict[str, int]:
    """Return, by directory, the digits of the shortest number in `paths` and their parents."""
    widths: dict[str, int] = {}
    for path in paths:
        parent, name = os.path.split(path)
        while name:
            if width := _count_digits(name):
                widths[parent] = min(width, widths.get(parent, width))
            parent, name = os.path.split(parent)
    return widths


def _is_file(path: str) -> bool:
    return os.path.isfile(path)  # noqa: PTH113


def _fold_entry_name(name: str) -> str:
    return PADDED_NUMBER.sub(r"\1\3", fold_name(name))


def _index_directory(directory: str) -> dict[str, list[str]]:
    """Return the entries' paths by folded name, and those of images also by folded stem."""
    entries = defaultdict(list)
    with suppress(OSError, ValueError):
        for name in sorted(os.listdir(directory or ".")):  # noqa: PTH208
            path = os.path.join(directory, name)  # noqa: PTH118
            entries[_fold_entry_name(name)].append(path)
            if name.lower().endswith(IMAGE_SUFFIXES):
                entries[_fold_entry_name(name.rpartition(".")[0])].append(path)
    return entries


def _add_image_suffix(path: str) -> str | None:
    suffixes = (*IMAGE_SUFFIXES, *map(str.upper, IMAGE_SUFFIXES))
    paths = [path + suffix for suffix in suffixes if _is_file(path + suffix)]
    # On a file system that ignores letter case, two of them are one file.
    if others := [each for each in paths[1:] if not Path(each).samefile(paths[0])]:
        raise TableError(f"both {paths[0]!r} and {others[0]!r} exist; add each path's extension")
    return paths[0] if paths else None
