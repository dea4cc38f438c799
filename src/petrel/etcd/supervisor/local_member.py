"""The node's own member. Every start passes through here, under one lock and the start gate."""

import asyncio
import time
from dataclasses import replace
from pathlib import Path

import structlog

from petrel.etcd.supervisor import branches, log_gaps, timelines, wal
from petrel.etcd.supervisor.absence_rules import AbsenceRecord, Admission
from petrel.etcd.supervisor.election_timeout import compute_election_timeout_ms
from petrel.etcd.supervisor.etcd_process import COPY_ARGUMENTS, EtcdOptions, EtcdProcess
from petrel.etcd.supervisor.generation_counter import GenerationCounter
from petrel.etcd.supervisor.member_directory import MemberDirectory, RecoveryTimeout, VoterMarker
from petrel.etcd.supervisor.messages import ConfirmRecovery, CopyRole, RecoveryReport, StartMember
from petrel.etcd.supervisor.start_rules import StartGate, has_current_voters
from petrel.etcd.supervisor.states import MemberStatus
from petrel.etcd.supervisor.timelines import History, LogEnd

logger = structlog.get_logger()


class LocalMember:
    """Methods that touch the disk raise OSError when it is full or failing."""

    def __init__(
        self,
        options: EtcdOptions,
        directory: MemberDirectory,
        generation_counter: GenerationCounter,
        binary: Path,
        lock_descriptor: int,
    ) -> None:
        self.directory = directory
        self.generation_counter = generation_counter
        self.process: EtcdProcess | None = None
        self.gate = StartGate()
        # Why the data is unusable. It is deleted only after the other members commit a barrier.
        self.corruption_reason: str | None = None
        # Why the last read of the log failed. Unlike damage, that says nothing about its content.
        self.read_error: str | None = None
        # The data may be intact, and so still counts in a recovery, but a barrier replaces it.
        self.needs_replacement = False
        # Why the log holds commits that the cluster lacks. It is then never started or deleted.
        self.divergence = directory.read_divergence()
        # The log is a branch, and the cluster has gone on without it. The node then restarts.
        self.has_branch = False
        # The process only sends or receives a copy of the log, and never serves.
        self.copy_role: CopyRole | None = None
        self.history = directory.read_history()
        self.absences = directory.read_absences()
        self.recovery_timeout = directory.read_recovery_timeout()
        # The member has committed since the node started, and its log has lost nothing since.
        self.is_witness = False
        self.observed_commit_index = 0
        self.last_report_time = float("-inf")
        # The successive recoveries that named this member, and after which it did not keep running.
        self.failed_start_count = 0
        # The recoveries that named it since its last commit. It may run, but reach no other member.
        self.uncommitted_start_count = 0
        self.recovery_count = 0
        self.is_coordinating = False
        self.lost_nodes: set[int] = set()
        self.refusal: MemberStatus | None = None
        self._declaration_generation: int | None = None
        self._options = options
        self._binary = binary
        self._lock_descriptor = lock_descriptor
        self._lock = asyncio.Lock()
        self._is_closed = False

    @property
    def is_running(self) -> bool:
        return self.process is not None and not self.process.has_exited

    @property
    def is_excluded(self) -> bool:
        """Whether the log must be neither started nor deleted."""
        return self.divergence is not None or self.has_branch

    def has_usable_log(self) -> bool:
        is_intact = self.corruption_reason is None and not self.is_excluded
        return is_intact and self.directory.has_voter_log()

    def has_outdated_log(self) -> bool:
        """Return whether the log is known to be from a copy of the data directory."""
        is_committed = self.has_usable_log() and not self.directory.can_bootstrap()
        return self.generation_counter.is_outdated and is_committed

    def get_timeline(self) -> tuple[int, str]:
        """Return the number and the recovery ID of the newest known timeline."""
        number = max(self.history, default=0)
        return number, self.history[number].recovery_id if number else ""

    def record_damage(self, cause: str) -> None:
        logger.warning("etcd data unusable", cause=cause)
        self.corruption_reason, self.is_witness = cause, False

    def record_declaration(self, node_indices: set[int]) -> None:
        self.lost_nodes |= node_indices
        self._declaration_generation = self.gate.generation

    def has_new_declaration(self) -> bool:
        """Return whether nodes were declared lost after the member's last start or recovery."""
        return bool(self.lost_nodes) and self._declaration_generation == self.gate.generation

    def end_outage(self) -> None:
        self.recovery_count = self.failed_start_count = self.uncommitted_start_count = 0
        self.lost_nodes.clear()
        self.refusal = None

    async def close(self) -> None:
        self._is_closed = True
        async with self._lock:
            if self.process is not None:
                await self.process.terminate()

    async def check_log(self) -> None:
        """Raise OSError if the stopped member could not report its log in a recovery."""
        async with self._lock:
            if not self.is_running:
                await self._read_usable_tail()
            self.read_error = None

    async def adopt_history(self, generation: int, history: History, barrier_term: int) -> bool:
        """Return whether the barrier is still valid, and the log is part of `history`."""
        async with self._lock:
            if not self._is_barrier_valid(generation):
                return False
            await self._compare_log(history, barrier_term)
            if not self.is_excluded:
                await self._store_history(history)
            return not self.is_excluded

    async def needs_admission(self) -> bool:
        """Return whether the stopped member may be absent in the adopted history."""
        async with self._lock:
            tail = None if self.is_running else await self._read_usable_tail()
        last_term = tail.state.last_term if tail else 0
        return timelines.was_left_out(self._options.node_index, last_term, self.history)

    async def restart_after_barrier(self, generation: int, min_term: int, cluster_id: int) -> None:
        async with self._lock:
            if not self._is_barrier_valid(generation):
                return
            tail = await self._read_usable_tail()
            node_list = self._options.registry.node_list
            if tail is None or not has_current_voters(tail.commit_index, node_list):
                self.needs_replacement = True
                return
            # The term of a recovery that the cluster lacks must not spread to its members.
            if timelines.get_timeline_number(tail.state.current_term) > self.get_timeline()[0]:
                self.needs_replacement = True
                return
            await self._start_from_log(tail, min_term, cluster_id)

    async def discard_after_barrier(self, generation: int) -> bool:
        async with self._lock:
            if not self._is_barrier_valid(generation):
                return False
            await self._discard_member()
            self.corruption_reason, self.needs_replacement = None, False
            return True

    async def start_learner(
        self, generation: int, cluster_id: int, member_id: int
    ) -> EtcdProcess | None:
        """Without a log, etcd would ask any peer for its ID, and a lagging one has the old ID."""
        async with self._lock:
            if not self._is_barrier_valid(generation):
                return None
            await asyncio.to_thread(self.directory.create_member, cluster_id, member_id)
            await self._start_process()
            return self.process

    async def record_commit(
        self, process: EtcdProcess, member_id: int, is_learner: bool = False
    ) -> None:
        """Record that `process` has applied a commit as the member `member_id`."""
        async with self._lock:
            if process is self.process and not process.has_exited:
                self.failed_start_count = self.uncommitted_start_count = 0
                await asyncio.to_thread(self.generation_counter.mark_current)
                await asyncio.to_thread(self.directory.record_first_commit, member_id, is_learner)

    async def record_absences(
        self, process: EtcdProcess, node_list_version: int, admissions: list[Admission]
    ) -> None:
        """`process` must have committed as a voter; see `AbsenceRecord.record_commit`."""
        async with self._lock:
            if process is self.process and not process.has_exited:
                record = self.absences.record_commit(self.history, node_list_version, admissions)
                await self._store_absences(record)
                self.is_witness = True

    async def store_admission(self, admission: Admission) -> bool:
        """Return False unless the member runs in that timeline, and so is in no recovery."""
        async with self._lock:
            if not self.is_running or self.get_timeline()[0] != admission.timeline_number:
                return False
            await self._store_absences(self.absences.add_admissions([admission]))
            return True

    async def store_recovery_timeout(self, timeout: RecoveryTimeout) -> None:
        if timeout != self.recovery_timeout:
            await asyncio.to_thread(self.directory.write_recovery_timeout, timeout)
            self.recovery_timeout = timeout

    async def join_recovery(self, recovery_id: str, dead_nodes: set[int]) -> RecoveryReport:
        async with self._lock:
            if self.is_running:
                self.failed_start_count = 0
            if self.process is not None:
                await self.process.kill()
            self.gate = self.gate.join_recovery(recovery_id)
            tail = await self._read_usable_tail()
            self.last_report_time = time.monotonic()
            if tail is None or tail.state.last_index < self.observed_commit_index:
                self.is_witness = False
            missing_log = branches.BLANK_LOG if self.directory.may_start_blank() else None
            # On a full disk, etcd can commit before it exits, which resets both counts.
            is_full = tail is not None and not self.directory.has_space_to_start()
            marker = self.directory.read_marker() if tail else None
            return RecoveryReport(
                tail.state if tail else missing_log,
                self.directory.can_bootstrap(),
                self.history,
                tail.commit_index if tail else 0,
                tail.cluster_id if tail else 0,
                self.has_outdated_log(),
                self.generation_counter.reference_position,
                self.failed_start_count + self.uncommitted_start_count + is_full,
                self.absences,
                dead_nodes if self.is_witness else set(),
                marker is not None and marker.is_learner,
            )

    async def confirm_recovery(self, request: ConfirmRecovery) -> bool:
        async with self._lock:
            gate = self.gate.confirm_recovery(request.recovery_id)
            node_list = self._options.registry.node_list
            if gate is None or node_list.version != request.node_list_version:
                return False
            self.gate = gate
            self.recovery_count += 1
            self.refusal = None
            await self._store_absences(self.absences.add_admissions(request.admissions))
            if not self.has_usable_log():
                return True
            await self._compare_log(request.history, request.last_term)
            return self.divergence is None

    async def start_in_recovery(self, request: StartMember) -> bool:
        async with self._lock:
            if not self.gate.is_in_recovery(request.recovery_id):
                return False
            tail = await self._read_usable_tail()
            is_blank = request.log == branches.BLANK_LOG
            log_index = self._options.registry.node_list.log_index
            if is_blank and tail and tail.state.last_index < log_index:
                tail = None
            expected_log = None if is_blank else request.log
            if (tail.state if tail else None) != expected_log or self.is_excluded:
                return False
            self.failed_start_count += 1
            self.uncommitted_start_count += 1
            if is_blank and request.member_id is None:
                return False
            await self._store_history(request.history)
            if tail is not None:
                tail = replace(tail, commit_index=max(tail.commit_index, request.commit_index))
                await self._start_from_log(
                    tail, request.term, request.cluster_id, request.copy_role
                )
                return True
            await self._discard_member()
            cluster_id, member_id = request.cluster_id, request.member_id
            if cluster_id is not None and member_id is not None:
                # Without the voter's marker, a partial copy of the log counts in no recovery.
                await asyncio.to_thread(self.directory.mark_blank)
                await asyncio.to_thread(self.directory.create_member, cluster_id, member_id)
            else:
                await asyncio.to_thread(self.directory.write_marker, VoterMarker(None))
            self.corruption_reason = None
            await self._start_process(request.copy_role, is_new_cluster=request.log is None)
            return True

    async def _start_from_log(
        self,
        tail: wal.LogTail,
        min_term: int,
        cluster_id: int | None,
        copy_role: CopyRole | None = None,
    ) -> None:
        try:
            if cluster_id is not None:
                await asyncio.to_thread(self.directory.write_cluster_id, cluster_id)
        except wal.CorruptLogError as error:
            self.record_damage(str(error))
            return
        if tail.state.current_term < min_term:
            await asyncio.to_thread(wal.raise_term, tail, min_term)
        if await self._close_log_gap(tail):
            await self._start_process(copy_role)

    async def _close_log_gap(self, tail: wal.LogTail) -> bool:
        """Take a snapshot if the log needs one. Return False if etcd has failed to."""
        path = self.directory.path / "member"
        if len(self._options.registry.node_list.voters) > 1 or not await asyncio.to_thread(
            log_gaps.needs_snapshot, path, tail.state.last_index
        ):
            return True
        logger.warning("etcd log incomplete", last_index=tail.state.last_index)
        process = await self._spawn_process(log_gaps.SNAPSHOT_ARGUMENTS)
        try:
            has_snapshot = await log_gaps.wait_for_snapshot(path, process)
        finally:
            await process.kill()
        if not has_snapshot:
            self.process = process  # The supervisor reports and classifies its exit.
        return has_snapshot

    def _is_barrier_valid(self, generation: int) -> bool:
        is_startable = not self.is_running and not self.is_excluded
        return is_startable and self.gate.is_barrier_valid(generation)

    async def _compare_log(self, history: History, cluster_term: int) -> None:
        """Record a branch or a divergence, also of a readable log whose database is damaged."""
        tail = await self._read_log_tail()
        if tail is None:
            return
        node_index, node_list = self._options.node_index, self._options.registry.node_list
        if branches.is_branched_log(tail.state, self.history, node_list):
            await asyncio.to_thread(self.directory.mark_branch)
            self.has_branch = True
            return
        last_term, last_index, _ = tail.state
        # etcd writes its commit index only with the next entry, so the counter's can be higher.
        counter_term, counter_index = self.generation_counter.position
        known_index = min(counter_index, last_index) if counter_term == last_term else 0
        log = LogEnd(last_term, last_index, max(tail.commit_index, known_index), tail.last_write)
        may_be_branch = branches.has_unknown_origin(tail.state, self.history, node_list)
        if may_be_branch or timelines.was_left_out(node_index, last_term, history):
            self.needs_replacement = True
        if reason := timelines.find_divergence(
            node_index, log, self.history, history, cluster_term
        ):
            logger.error("etcd history diverged", reason=reason)
            self.divergence = reason
            await asyncio.to_thread(self.directory.write_divergence, reason)

    async def _store_history(self, history: History) -> None:
        if history != await asyncio.to_thread(self.directory.read_history):
            await asyncio.to_thread(self.directory.write_history, history)
        self.history = history

    async def _store_absences(self, record: AbsenceRecord) -> None:
        if record != await asyncio.to_thread(self.directory.read_absences):
            await asyncio.to_thread(self.directory.write_absences, record)
        self.absences = record

    async def _discard_member(self) -> None:
        self.is_witness, self.observed_commit_index = False, 0
        await asyncio.to_thread(self.directory.discard_member)

    async def _read_usable_tail(self) -> wal.LogTail | None:
        return await self._read_log_tail() if self.has_usable_log() else None

    async def _read_log_tail(self) -> wal.LogTail | None:
        tail = None
        try:
            tail = await asyncio.to_thread(self.directory.read_log_tail)
        except wal.CorruptLogError as error:
            self.record_damage(str(error))
        except OSError as error:
            self.read_error = str(error)
            raise
        self.read_error = None
        return tail

    async def _start_process(
        self, copy_role: CopyRole | None = None, is_new_cluster: bool = False
    ) -> None:
        assert not self.is_running
        if self._is_closed:
            return
        self.copy_role = copy_role
        extra_arguments = COPY_ARGUMENTS[copy_role] if copy_role else []
        self.process = await self._spawn_process(extra_arguments, is_new_cluster)
        self.gate = self.gate.record_start()
        logger.info("etcd started", process_id=self.process.process_id)

    async def _spawn_process(
        self, extra_arguments: list[str], is_new_cluster: bool = False
    ) -> EtcdProcess:
        node_list = self._options.registry.node_list
        founders = sorted(node_list.voters) if is_new_cluster else []
        peer_urls = [node_list.addresses[index].etcd_peer_url for index in founders]
        timeout_ms = compute_election_timeout_ms(self._options.get_round_trip_seconds().values())
        arguments = await asyncio.to_thread(
            self._options.format_arguments,
            self.directory.path,
            peer_urls,
            is_new_cluster,
            timeout_ms,
        )
        return await EtcdProcess.start(
            self._binary, arguments + extra_arguments, self._lock_descriptor, len(node_list.voters)
        )
