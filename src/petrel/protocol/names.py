"""Comparing the names that users type or that spreadsheets save."""

import re
import unicodedata
from collections.abc import Iterable, Sequence

from petrel.protocol.errors import InvalidInputError

UNNAMED_COLUMN = re.compile(r"|unnamed:_\d+|index_level_\d+")
NEGATIVE_SIGN = re.compile(r"(?<=[^_-])(-(?![^\W_]|-)|[_-]*-$)")
"""A hyphen that ends a word without joining it to another, or the name: `ER-` and `ER_-`."""
SUSPENDED_HYPHEN = re.compile(r"(?<=[^\W\d_]{3})-(?=_(and|or|und|oder)_)")
"""It is no sign, as in `intra- and extrahepatic`."""
FORMULA_START = re.compile(r';[\s"]*[=+@-]')


def has_formula(name: str) -> bool:
    """Whether a spreadsheet could read a formula at the start of `name` or after a semicolon.

    In many locales it splits a CSV line at semicolons, also in a quoted cell that follows a comma.
    """
    return FORMULA_START.search(f";{name}") is not None


def normalize_name(name: str) -> str:
    """Ignore letter case, Unicode composition and the choice of word separator, but not a sign."""
    name = NEGATIVE_SIGN.sub("\N{MINUS SIGN}", SUSPENDED_HYPHEN.sub("", _fold_spelling(name)))
    return re.sub(r"[_-]+", "_", name).strip("_")


def _fold_spelling(name: str) -> str:
    """Like `normalize_name`, but keep each hyphen."""
    return re.sub(r"[\s_]+", "_", unicodedata.normalize("NFKC", name).casefold()).strip("_")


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
    if len(indices) != 1:
        return None
    if any(_has_positive_sign_at_separator(other, key) for other in candidates):
        # Beside `ER + tumour`, the hyphen of `ER - tumour` is a sign.
        is_equal = _fold_spelling(name) == _fold_spelling(candidates[indices[0]])
        return indices[0] if is_equal else None
    return indices[0]


def _has_positive_sign_at_separator(name: str, key: str) -> bool:
    """Whether `name` normalizes to `key` both without one of its `+` and with a hyphen for it."""
    return any(
        all(normalize_name(name[:index] + each + name[index + 1 :]) == key for each in " -")
        for index, character in enumerate(name)
        if character == "+"
    )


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
