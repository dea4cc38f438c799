"""The records that point to the histories' files, and the teacher's alerts."""

from msgspec import Struct

from petrel.etcd.transaction import Table
from petrel.protocol.operator.history import TeacherAlert, VersionSummary


class HistoryFile(Struct, frozen=True):
    """A blob named after `round_number`. It covers the rounds or versions up to `last_number`."""

    round_number: int
    sha256: str
    last_number: int


class TeacherQuality(Struct, frozen=True):
    """The last recorded version. `alerts` can still list retracted versions."""

    latest: VersionSummary
    alerts: list[TeacherAlert]
    accepted_version: int = 0


HISTORY_FILES = Table("history-files", HistoryFile, "task")
"""By the names above, and one for each page of versions."""
TEACHER_QUALITY = Table("teacher-quality", TeacherQuality, "task")
