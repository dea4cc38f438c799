"""Keeping the local etcd member below its quota, and clearing etcd's NOSPACE alarm.

The alarm makes every member refuse writes. It survives restarts, and etcd never clears it.
"""

import time
from contextlib import suppress

import structlog

from petrel.etcd.client import EtcdClient, EtcdError
from petrel.etcd.compaction import compact_all_history

BACKEND_QUOTA_BYTES = 8 * 2**30
MAX_USED_FRACTION = 0.8
DEFRAGMENT_TIMEOUT_SECONDS = 120.0
MAX_BLOCKED_FRACTION = 0.1
"""Of the time: a member answers nothing while it defragments."""

logger = structlog.get_logger()


class QuotaMonitor:
    def __init__(self, client: EtcdClient) -> None:
        self.alarm_reason: str | None = None
        """Why etcd refuses writes, and the remedy; None without an alarm."""
        self.alarm_count = 0
        self._client = client
        self._next_defragmentation_at = 0.0

    async def check_quota(self) -> None:
        """Free space if the database is nearly full, and clear the alarm once there is enough."""
        # The member may be stopped, which its supervisor reports.
        with suppress(EtcdError):
            size_bytes = await self._read_status()
            if size_bytes > MAX_USED_FRACTION * BACKEND_QUOTA_BYTES:
                await compact_all_history(self._client)
                await self._defragment_if_due(size_bytes)
            elif self.alarm_reason:
                await self._clear_alarms()

    async def _defragment_if_due(self, size_bytes: int) -> None:
        """Whether it will free anything is unknown: `dbSizeInUse` can stay high without writes."""
        if (started_at := time.monotonic()) < self._next_defragmentation_at:
            return
        try:
            await self._client.call("maintenance/defragment", {}, DEFRAGMENT_TIMEOUT_SECONDS)
        finally:
            duration_seconds = time.monotonic() - started_at
            self._next_defragmentation_at = started_at + duration_seconds / MAX_BLOCKED_FRACTION
        logger.warning("etcd defragmented", previous_size_bytes=size_bytes)

    async def _read_status(self) -> int:
        """Update the alarm, and return the size of the database file."""
        status = await self._client.call("maintenance/status", {}, requires_leader=False)
        size_bytes = int(status["dbSize"])
        has_alarm = any("NOSPACE" in error for error in status.get("errors", []))
        if has_alarm and not self.alarm_reason:
            self.alarm_count += 1
            logger.error("etcd space alarm", size_bytes=size_bytes)
        self.alarm_reason = None
        if has_alarm:
            self.alarm_reason = (
                f"etcd refuses writes under its NOSPACE alarm, with {size_bytes} of "
                f"{BACKEND_QUOTA_BYTES} bytes used. The node compacts and defragments the "
                "database, which needs free disk space for a copy, and then clears the alarm."
            )
        return size_bytes

    async def _clear_alarms(self) -> None:
        """Also those of other members, which may be down. One that is still full raises it anew."""
        response = await self._client.call("maintenance/alarm", {"action": "GET"})
        for alarm in response.get("alarms", []):
            if alarm["alarm"] == "NOSPACE":
                await self._client.call("maintenance/alarm", {"action": "DEACTIVATE", **alarm})
        logger.info("etcd space alarm cleared")
        await self._read_status()
