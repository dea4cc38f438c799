"""The records of backups, forks and lost histories."""

from datetime import datetime

from msgspec import Struct

from petrel.etcd.transaction import Table
from petrel.protocol.recovery.forks import Fork, LostHistory


class LostRetraction(Struct, frozen=True):
    """A range of this history's versions.

    `is_confirmed` is False if the evidence has a retired key. With `is_of_kept_round`, the lost
    history had another number for `first_version`.
    """

    first_version: int
    last_version: int
    reporter: str
    is_confirmed: bool
    is_of_kept_round: bool = False

    def format_cause(self) -> str:
        if self.is_of_kept_round:
            return f"The lost history retracted uploads that version {self.first_version} may have"
        return f"The lost history retracted version {self.first_version}"

    def format_command(self) -> str:
        return f"petrel teacher retract {self.first_version} --reason=REASON"


class KeptRound(Struct, frozen=True):
    """A round that may have had receipts in the copy, so the lost history may have published it.

    `version` is 0 until this history publishes it. `may_be_retracted` awaits a confirmation.
    """

    version: int = 0
    may_be_retracted: bool = False


FORK = Table("fork", Fork, "task")
"""Evidence of a lost history. Nothing is published until an operator acknowledges it."""
UNCONFIRMED_FORK = Table("unconfirmed-fork", Fork, "task")
"""Evidence that a retired key signed. Publication continues, with higher version numbers."""
LOST_FILES = Table("lost-files", bool, "task")
"""By blob name: the files that were damaged in the backup from which the cluster was restored."""
LOST_HISTORIES = Table("lost-histories", LostHistory, "task")
"""By range of versions. They are never deleted."""
LOST_TASKS = Table("lost-tasks", float, "cluster")
"""By name: the estimated zCDP loss of each task that a restore or a rollback has lost."""
HISTORY_IDS = Table("history-ids", list[str], "task")
"""The random ID of each recovery since format 5, oldest first."""
LAST_ROLLBACK = Table("last-rollback", str, "cluster")
"""The ID of the last etcd recovery for which a fork was recorded."""
LAST_BACKUP = Table("last-backup", datetime, "cluster")
"""The time of the newest backup that was completed."""
LOST_RETRACTIONS = Table("lost-retractions", LostRetraction, "task")
"""At most one `confirmed` and one `unconfirmed` record, each spanning all reported ranges."""
DECLINED_RETRACTIONS = Table("declined-retractions", LostRetraction, "task")
"""Sites present a manifest again and again, so these are never deleted."""
KEPT_ROUNDS = Table("kept-rounds", KeptRound, "task")
"""By round number. Only the confirmation of a record that `may_be_retracted` deletes it."""
