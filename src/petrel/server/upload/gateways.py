"""The gateways of all tasks, as byte workers and peers see them: by attempt ID."""

from collections.abc import Callable

from petrel.protocol.errors import ErrorCode
from petrel.server.upload.gateway import Gateway
from petrel.server.upload.writer import AttemptWriter


class Gateways:
    def __init__(self) -> None:
        self._gateways: list[Gateway] = []
        self._queue_estimators: list[Callable[[], float]] = []

    def add_gateway(self, gateway: Gateway) -> None:
        self._gateways.append(gateway)

    def add_queue(self, estimate_seconds: Callable[[], float]) -> None:
        self._queue_estimators.append(estimate_seconds)

    def estimate_queue_seconds(self) -> float:
        return max((estimate_seconds() for estimate_seconds in self._queue_estimators), default=0)

    def count_waiting_uploads(self) -> int:
        """Each gateway's count includes the other tasks' uploads at the same workers."""
        return max(gateway.count_waiting_uploads() for gateway in self._gateways)

    def has_attempts(self) -> bool:
        return any(gateway.has_attempts() for gateway in self._gateways)

    def get_writer(self, attempt_id: str) -> AttemptWriter:
        return self._get_gateway(attempt_id).get_writer(attempt_id)

    async def save_upload(self, attempt_id: str, sha256: str) -> tuple[bytes, bool]:
        return await self._get_gateway(attempt_id).save_upload(attempt_id, sha256)

    async def read_recoverable_slices(
        self, attempt_id: str, stored_row_count: int | None, shards: range
    ) -> list[memoryview]:
        gateway = self._get_gateway(attempt_id)
        return await gateway.read_recoverable_slices(attempt_id, stored_row_count, shards)

    async def record_end(self, attempt_id: str, cause: ErrorCode | None) -> None:
        await self._get_gateway(attempt_id).record_end(attempt_id, cause)

    async def suspend_holder(self, node_index: int) -> None:
        await self._gateways[0].suspend_holder(node_index)

    def _get_gateway(self, attempt_id: str) -> Gateway:
        """Any gateway gives the answer for an attempt that none has."""
        return next((g for g in self._gateways if g.has_attempt(attempt_id)), self._gateways[0])
