"""Measuring the local member's database, which has no quota and is never defragmented.

A quota applies to the file, which only a defragmentation shrinks, and in accepted releases that can
overwrite a snapshot from the leader. Compaction bounds the file instead (journal/etcd-defects.md).
"""

from contextlib import suppress

import structlog

from petrel.etcd.client import EtcdClient, EtcdError

logger = structlog.get_logger()


class DatabaseMonitor:
    def __init__(self, client: EtcdClient) -> None:
        self.size_bytes: int | None = None
        """None until the first check has succeeded."""
        self._client = client

    async def check_database(self) -> None:
        # The member may be stopped, which its supervisor reports.
        with suppress(EtcdError):
            status = await self._client.call("maintenance/status", {}, requires_leader=False)
            if any("NOSPACE" in error for error in status.get("errors", [])):
                await self._clear_space_alarms()
            self.size_bytes = int(status["dbSize"])

    async def _clear_space_alarms(self) -> None:
        """Data from before release 0.5.0 can have a quota's alarm, which refuses all writes."""
        response = await self._client.call("maintenance/alarm", {"action": "GET"})
        for alarm in response.get("alarms", []):
            if alarm["alarm"] == "NOSPACE":
                await self._client.call("maintenance/alarm", {"action": "DEACTIVATE", **alarm})
        logger.info("etcd space alarm cleared")
