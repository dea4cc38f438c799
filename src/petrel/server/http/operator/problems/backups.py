"""The problem of a missing or old backup."""

from collections.abc import Iterator
from datetime import datetime

from petrel.etcd.transaction import Snapshot
from petrel.metadata import records
from petrel.metadata.recovery import backups
from petrel.protocol.operator.problems import ClusterProblem
from petrel.protocol.wording import format_duration


def find_backup_problems(snapshot: Snapshot, now: datetime) -> Iterator[ClusterProblem]:
    if not backups.is_backup_overdue(snapshot, now):
        return
    age = format_duration(backups.get_backup_age(snapshot, now))
    has_backup = snapshot.get(records.LAST_BACKUP) is not None
    yield ClusterProblem(
        "old_backup",
        "warning",
        f"The last backup is {age} old" if has_backup else f"No backup was made in {age}",
        ["If a majority of the disks is lost, so is everything since then."],
        "Check the backup timer, or install it as in docs/incidents.md. To run without backups, "
        "set storage.max_backup_age_hours to null.",
        ["systemctl status petrel-backup", "petrel backup create DIRECTORY"],
    )
