"""The node's own member. Every start passes through here, under one lock and the start gate."""

import asyncio
import time
from pathlib import Path

import structlog

from petrel.metadata.membership import wal
from petrel.metadata.membership.etcd_process import EtcdOptions, EtcdProcess
from petrel.metadata.membership.member_directory import MemberDirectory, VoterMarker
from petrel.metadata.membership.messages import RecoveryReport, StartMember
from petrel.metadata.membership.start_rules import StartGate

logger = structlog.get_logger()


class LocalMember:
    """Methods that touch the disk raise OSError when it is full or failing."""

    def __init__(
        self, options: EtcdOptions, directory: MemberDirectory, binary: Path, lock_descriptor: int
    ) -> None:
        self.directory = directory
        self.process: EtcdProcess | None = None
        self.gate = StartGate()
        # Why the data is unusable. It is deleted only after the other members commit a barrier.
        self.damage: str | None = None
        self.last_report_time = float("-inf")
        self.recovery_count = 0
        self.lost_nodes: set[int] = set()
        self._options = options
        self._binary = binary
        self._lock_descriptor = lock_descriptor
        self._lock = asyncio.Lock()
        self._is_closed = False

    @property
    def is_running(self) -> bool:
        return self.process is not None and not self.process.has_exited

    def has_usable_log(self) -> bool:
        return self.damage is None and self.directory.has_voter_log()

    def record_damage(self, cause: str) -> None:
        logger.warning("etcd_data_unusable", cause=cause)
        self.damage = cause

    def end_outage(self) -> None:
        self.recovery_count = 0
        self.lost_nodes.clear()

    async def close(self) -> None:
        self._is_closed = True
        async with self._lock:
            if self.process is not None:
                await self.process.terminate()

    async def restart_after_barrier(self, generation: int) -> None:
        async with self._lock:
            if self._is_barrier_valid(generation):
                await self._start_process()

    async def discard_after_barrier(self, generation: int) -> bool:
        async with self._lock:
            if not self._is_barrier_valid(generation):
                return False
            await asyncio.to_thread(self.directory.discard_member)
            self.damage = None
            return True

    async def start_learner(self, generation: int, peer_urls: list[str]) -> EtcdProcess | None:
        async with self._lock:
            if not self._is_barrier_valid(generation):
                return None
            await self._start_process(peer_urls)
            return self.process

    async def record_commit(self, process: EtcdProcess, member_id: int) -> None:
        """Record that `process` has applied a commit as the voter `member_id`."""
        async with self._lock:
            if process is self.process and not process.has_exited:
                await asyncio.to_thread(self.directory.record_first_commit, member_id)

    async def join_recovery(self, recovery_id: str) -> RecoveryReport:
        async with self._lock:
            if self.process is not None:
                await self.process.kill()
            self.gate = self.gate.join_recovery(recovery_id)
            tail = await self._read_log_tail()
            self.last_report_time = time.monotonic()
            return RecoveryReport(tail.state if tail else None, self.directory.can_bootstrap())

    async def confirm_recovery(self, recovery_id: str) -> bool:
        async with self._lock:
            gate = self.gate.confirm_recovery(recovery_id)
            if gate is not None:
                self.gate = gate
                self.recovery_count += 1
            return gate is not None

    async def start_in_recovery(self, request: StartMember) -> bool:
        async with self._lock:
            if not self.gate.is_in_recovery(request.recovery_id):
                return False
            tail = await self._read_log_tail()
            if (tail.state if tail else None) != request.log:
                return False
            if tail is not None:
                await asyncio.to_thread(wal.raise_term, tail, request.term)
                await self._start_process()
            else:
                await asyncio.to_thread(self.directory.discard_member)
                await asyncio.to_thread(self.directory.write_marker, VoterMarker(None))
                self.damage = None
                peer_urls = [node.etcd_peer_url for node in self._options.nodes]
                await self._start_process(peer_urls, is_new_cluster=True)
            return True

    def _is_barrier_valid(self, generation: int) -> bool:
        return self.gate.is_barrier_valid(generation) and not self.is_running

    async def _read_log_tail(self) -> wal.LogTail | None:
        if self.damage is not None:
            return None
        try:
            return await asyncio.to_thread(self.directory.read_log_tail)
        except wal.CorruptLogError as error:
            self.record_damage(str(error))
            return None

    async def _start_process(
        self, peer_urls: list[str] | None = None, is_new_cluster: bool = False
    ) -> None:
        assert not self.is_running
        if self._is_closed:
            return
        arguments = await asyncio.to_thread(
            self._options.format_arguments, self.directory.path, peer_urls or [], is_new_cluster
        )
        self.process = await EtcdProcess.start(
            self._binary, arguments, self._lock_descriptor, len(self._options.nodes)
        )
        self.gate = self.gate.record_start()
        logger.info("etcd_started", process_id=self.process.process_id)
