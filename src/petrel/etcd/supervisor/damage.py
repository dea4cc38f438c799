"""Which failures of etcd show that its data is damaged. After any other, the node keeps the data.

A damaged member reports no log in a recovery, and so counts as one of the f faulty disks.
"""

LOG_DAMAGE_MESSAGES = (
    "crc mismatch",
    "cannot use none as id",
    "wal: file not found",
    "wal: snapshot not found",
    "wal: snapshot mismatch",
    "wal: conflicting metadata",
    "wal: slice bounds out of range",
    "wal: max entry size limit exceeded",
    "unexpected eof",
    "proto: ",
)
DATABASE_DAMAGE_MESSAGES = (
    "checksum error",
    "invalid database",
    "version mismatch",
    "file size too small",
    "freepages: failed to get all reachable pages",
    "assertion failed",
    "invalid page type",
    "already freed",
    "failed to unmarshal",
    "snapshot file doesn't exist",
    "failed to find a bucket",
    "'put' with an unexpected smaller revision",
    "range failed to find revision pair",
    # The database is memory-mapped and has no checksums, so a bad offset is an invalid access.
    "unexpected fault address",
    "panic: runtime error",
)
OLD_DISK_MESSAGES = (
    "is out of range",
    "conflict with committed entry",
    # etcd ends without a message or an error when the others have removed its member.
    "exit status 0",
)
DAMAGE_MESSAGES = LOG_DAMAGE_MESSAGES + DATABASE_DAMAGE_MESSAGES + OLD_DISK_MESSAGES
# After a failed system call, etcd can fail a second time with one of the messages above.
RESOURCE_MESSAGES = ("too many open files", "cannot allocate memory", "out of memory", "no space")


def is_damage_report(output: str) -> bool:
    """`output` has the last lines of an etcd that ended by itself, and its exit cause."""
    text = output.lower()
    has_resource_message = any(message in text for message in RESOURCE_MESSAGES)
    return not has_resource_message and any(message in text for message in DAMAGE_MESSAGES)
