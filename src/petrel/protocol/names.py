"""Comparing the names that users type or that spreadsheets save."""

import re
import unicodedata
from collections.abc import Iterable, Sequence

from petrel.protocol.errors import InvalidInputError

UNNAMED_COLUMN = re.compile(r"|unnamed:_\d+|index_level_\d+")
NEGATIVE_SIGN = re.compile(r"(?<=[^\s_-])(-(?![^\W_]|-)|\s+-\s*$)")
"""A hyphen that ends a word without joining it to another, as in `ER-`."""
FORMULA_START = re.compile(r';[\s"]*[=+@-]')


def has_formula(name: str) -> bool:
    """Whether a spreadsheet could read a formula at the start of `name` or after a semicolon.

    In many locales it splits a CSV line at semicolons, also in a quoted cell that follows a comma.
    """
    return FORMULA_START.search(f";{name}") is not None


def normalize_name(name: str) -> str:
    """Ignore letter case, Unicode composition and the choice of word separator, but not a sign."""
    name = NEGATIVE_SIGN.sub("\N{MINUS SIGN}", unicodedata.normalize("NFKC", name).casefold())
    return re.sub(r"[\s_-]+", "_", name).strip("_")


def compose_name(name: str) -> str:
    return unicodedata.normalize("NFC", name)


def fold_name(name: str) -> str:
    """Return what identifies a site or an operator: no letter case or Unicode composition."""
    return compose_name(compose_name(name).casefold())


def resolve_names(names: Iterable[str], known_names: Sequence[str]) -> tuple[str, ...]:
    """Give each of `names` the Unicode composition that it has in `known_names`, if any."""
    spellings = {compose_name(name): name for name in known_names}
    spellings |= {name: name for name in known_names}
    return tuple(spellings.get(name) or spellings.get(compose_name(name), name) for name in names)


def is_unnamed(name: str) -> bool:
    """Whether `name` is empty, or what pandas substitutes for an empty name."""
    return UNNAMED_COLUMN.fullmatch(normalize_name(name)) is not None


def find_name(name: str, candidates: Sequence[str]) -> int | None:
    """Return the index of `name`, or else of the only candidate that normalizes alike."""
    if name in candidates:
        return candidates.index(name)
    key = normalize_name(name)
    indices = [index for index, other in enumerate(candidates) if normalize_name(other) == key]
    return indices[0] if len(indices) == 1 else None


def match_findings(names: Sequence[str], findings: Sequence[str]) -> list[str]:
    """Return the named findings in the proxy set's order and spelling; raise InvalidInputError."""
    indices = set()
    for name in names:
        if (index := find_name(name, findings)) is None:
            raise InvalidInputError(
                f"unknown finding {name!r}; expected one of {', '.join(findings)}"
            )
        indices.add(index)
    return [findings[index] for index in sorted(indices)]
