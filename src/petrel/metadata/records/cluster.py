"""The records of the cluster as a whole, and of its nodes."""

from datetime import datetime

from msgspec import Struct

from petrel.etcd.transaction import Table
from petrel.placement.membership import Membership
from petrel.protocol.settings import Settings

FORMAT_VERSION = 6


class Cluster(Struct, frozen=True):
    """`proxy_set` and `finding_count` are those of the first proxy set."""

    format_version: int
    cluster_id: str
    proxy_set: str
    finding_count: int


class MembershipChange(Struct, frozen=True):
    """`fault_tolerance` is the least of all memberships since the last complete one."""

    fault_tolerance: int


class BlobConfirmation(Struct, frozen=True):
    membership_version: int
    epoch: int


CLUSTER = Table("cluster", Cluster, "cluster")
SETTINGS = Table("settings", Settings, "task")
MEMBERSHIP = Table("membership", Membership, "cluster")
"""The nodes of the next round, which also store the blobs that outlive rounds."""
MEMBERSHIP_CHANGE = Table("membership-change", MembershipChange, "cluster")
"""Present until all data survives any minority of MEMBERSHIP."""
BLOB_CONFIRMATIONS = Table("blob-confirmations", BlobConfirmation, "cluster")
"""By node index, during a change: the node had every blob in that storage epoch."""
EPOCHS = Table("epochs", int, "cluster")
"""By node index: its storage epoch."""
FIRST_START = Table("first-start", datetime, "task")
"""When the task was created, or migrated from a format without LAST_BACKUP."""
