"""The etcd releases that a node accepts, and the defects that it works around.

journal/etcd-versions.md has the evidence for each range.
"""

import re

Version = tuple[int, ...]
VersionRange = tuple[Version, Version]

ACCEPTED_RANGES: list[VersionRange] = [((3, 4, 16), (3, 4, 23)), ((3, 5, 24), (3, 5, 37))]
"""Inclusive. A node writes to etcd's private log format, so no other release is assumed to work.
3.5.30 is the last that the tests have run on; the later ones have the same log code. Before
3.5.20, 3.5 omits a learner's promotion from its database, and 3.5.24 is the first to repair that.
"""

STALLING_STREAM_RANGES: list[VersionRange] = [((3, 5, 24), (3, 5, 36))]
"""These never time out a stream from a peer; see supervisor/stream_resets.py."""

SAFE_READ_INDEX_RANGES: list[VersionRange] = [
    ((3, 4, 16), (3, 4, 16)),
    ((3, 5, 28), (3, 5, 37)),
]
"""Other releases resend a slow ReadIndex request under the same ID. A delayed acknowledgement of
the first can then make a deposed leader answer a later read (etcd-io/etcd#20418)."""


def parse_version(text: str) -> Version | None:
    """Return the first `MAJOR.MINOR.PATCH` in `text`."""
    match = re.search(r"(\d+)\.(\d+)\.(\d+)", text)
    return tuple(map(int, match.groups())) if match else None


def is_in_ranges(version: Version | None, ranges: list[VersionRange]) -> bool:
    return version is not None and any(first <= version <= last for first, last in ranges)


def format_version(version: Version) -> str:
    return ".".join(map(str, version))


def format_accepted_ranges() -> str:
    return " or ".join(" to ".join(map(format_version, bounds)) for bounds in ACCEPTED_RANGES)
