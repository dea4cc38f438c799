"""The peer methods on a node's own state."""

from datetime import datetime

from msgspec import Struct

from petrel.metadata.records import AwaitedRetries
from petrel.protocol.operator.status import NodeReport
from petrel.rpc.methods import Empty, Method


class ScheduleReport(Struct, frozen=True):
    """`unix_time` is the node's wall clock. The durations are monotonic, and end at that time."""

    unix_time: float
    serving_seconds: float | None
    """Since the node's last outage, which lasted `outage_seconds`; None during one."""
    outage_seconds: float
    upload_delay_seconds: float
    oldest_body_seconds: float | None
    fault_age_seconds: float | None = None
    """Since the node last held requests for so long that their sites may have left it."""
    has_uploads: bool = False
    awaited_retries: AwaitedRetries | None = None
    """The receiver checks these for receipts, because the sender's mirror can be stale."""


class DownloadBacklog(Struct, frozen=True):
    seconds: float | None
    """None if the node has not measured any recently."""


GET_SCHEDULE_REPORT = Method(45, Empty, ScheduleReport, 2)
REPORT_STALL = Method(91, Empty, Empty, 2)
"""etcd has not answered the sender."""
PROBE_DISK = Method(140, Empty, Empty, 5)
"""Replies once a sync and a read of the node's data disk have ended."""
HAS_KEY_GENERATION = Method(61, str, bool, 5)
"""By fingerprint."""
DESCRIBE_NODE = Method(30, str, NodeReport, 2)
"""Takes the task whose `latest_version` the report has."""
DECLARE_LOST = Method(31, list[int], str, 10)
"""Sent by an operator's command. Replies with the state of the etcd member."""
GET_INSTALLED_RELEASE = Method(32, datetime, str, 60)
"""Takes the time of the operator's command."""
RESTART_NODE = Method(33, Empty, Empty, 5)
GET_DOWNLOAD_BACKLOG = Method(150, Empty, DownloadBacklog, 2)
