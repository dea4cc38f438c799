"""A node's watch-fed mirror of etcd, with linearizable reads and transactions on top of it."""

import asyncio
import math
import random
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import aclosing, contextmanager, suppress
from itertools import groupby
from typing import Any, Concatenate, ParamSpec, Protocol, TypeVar

import structlog

from petrel.etcd.checksums import is_damaged
from petrel.etcd.client import EtcdClient, KeyChange
from petrel.etcd.commit_queue import MAX_BATCHED_KEY_COUNT, create_commit_queue, is_batchable
from petrel.etcd.committer import Committer
from petrel.etcd.conditions import MisjudgedRevisionError, verify_outcomes
from petrel.etcd.errors import EtcdError
from petrel.etcd.transaction import (
    ANY_TASK,
    TASKS_PATH,
    Snapshot,
    Table,
    Transaction,
    get_table_path,
)
from petrel.protocol.errors import ApiError, OutcomeUnconfirmedError, UnavailableError
from petrel.protocol.tasks import DEFAULT_TASK

# Both timeouts outlast an etcd election.
READ_TIMEOUT_SECONDS = 5.0
TRANSACTION_TIMEOUT_SECONDS = 15.0
RETRY_DELAY_SECONDS = 0.05
DAMAGE_RETRY_SECONDS = 1.0
QUORUM_CHECK_INTERVAL_SECONDS = 15.0
MAX_OPTIMISTIC_AGE_SECONDS = 1.0
# A watch that delivers nothing for this long, while etcd is known to be ahead, has lost events.
WATCH_STALL_SECONDS = 2.5
# The mirror covers every key, so every revision of etcd has a change for it.
MIRRORED_PREFIX = "/"

Arguments = ParamSpec("Arguments")
Result = TypeVar("Result")

logger = structlog.get_logger()


class SupervisedMember(Protocol):
    """The etcd member that a store's client talks to."""

    @property
    def is_serving(self) -> bool: ...

    def describe_outage(self) -> str: ...

    async def confirm_data(self) -> None:
        """Return if enough other members have the same keys; raise EtcdError."""


class MetadataStore:
    """`snapshot` is the newest that the mirror has, and may be stale; `read_snapshot` is not."""

    task = DEFAULT_TASK
    """A TaskStore is the view of another one."""

    def __init__(
        self, client: EtcdClient, member: SupervisedMember, committer: Committer | None = None
    ) -> None:
        self.snapshot = Snapshot()
        self.started_read_count = 0
        self.confirmed_read_count = 0
        self._client = client
        self._commits = create_commit_queue(client)
        self._member = member
        self._committer = committer
        self._outcomes: dict[int, bool | None] = {}
        """By the ID of each pending transaction: whether it committed, once the watch shows it."""
        self._confirmed_at = float("-inf")
        self._changed = asyncio.Event()
        self._subscribers = defaultdict[str, set[asyncio.Event]](set)
        """By the path of a table."""
        self._read_requested = asyncio.Event()
        self._next_read: asyncio.Future[int] = asyncio.Future()
        self._watch_timeout: asyncio.Timeout | None = None
        self._expected_revision = 0
        self._read_started_at = self._commit_progress_at = math.inf
        self._pending_commit_count = 0
        self._write_guards: dict[asyncio.Task[Any] | None, Callable[[Transaction], None]] = {}

    async def run(self) -> None:
        await asyncio.gather(self._mirror_changes(), self._serve_reads())

    @property
    def read_age_seconds(self) -> float:
        """Since the last linearizable read began; infinite after a failed read or watch."""
        return asyncio.get_running_loop().time() - self._confirmed_at

    @property
    def stall_seconds(self) -> float:
        """For how long a read has been unanswered, or commits have waited and none has ended."""
        stalled_at = min(self._read_started_at, self._commit_progress_at)
        return max(0.0, asyncio.get_running_loop().time() - stalled_at)

    @property
    def is_quorum_check_due(self) -> bool:
        return self.read_age_seconds > QUORUM_CHECK_INTERVAL_SECONDS

    async def read_snapshot(self) -> Snapshot:
        """Return a snapshot with every write committed before this call; raise UnavailableError."""
        if not self._member.is_serving:
            raise UnavailableError(self._member.describe_outage())
        requested_at = asyncio.get_running_loop().time()
        try:
            async with asyncio.timeout(READ_TIMEOUT_SECONDS):
                self._read_requested.set()
                read_number = self.started_read_count + 1
                await self._wait_for_revision(await asyncio.shield(self._next_read))
        except TimeoutError:
            raise UnavailableError("this node cannot reach a metadata quorum") from None
        self._confirmed_at = max(self._confirmed_at, requested_at)
        self.confirmed_read_count = max(self.confirmed_read_count, read_number)
        return self.snapshot

    async def read_snapshot_after(self, read_count: int) -> Snapshot:
        """Like `read_snapshot` at the time when `started_read_count` was `read_count`."""
        has_failed = self.read_age_seconds == math.inf or not self._member.is_serving
        if has_failed or self.confirmed_read_count <= read_count:
            return await self.read_snapshot()
        return self.snapshot

    @contextmanager
    def subscribe(self, tables: Collection[Table[Any]], event: asyncio.Event) -> Iterator[None]:
        """Set `event` after each change of one of `tables`, in any round."""
        for table in tables:
            self._subscribers[table.path].add(event)
        try:
            yield
        finally:
            for table in tables:
                self._subscribers[table.path].discard(event)

    async def wait_until(
        self,
        tables: Collection[Table[Any]],
        condition: Callable[[Snapshot], object],
        timeout_seconds: float | None = None,
    ) -> None:
        """Test `condition` after each change of `tables`; also return at the timeout."""
        has_changed = asyncio.Event()
        with self.subscribe(tables, has_changed), suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                while not condition(self.snapshot):
                    await has_changed.wait()
                    has_changed.clear()

    @contextmanager
    def guard_writes(self, check_writes: Callable[[Transaction], None]) -> Iterator[None]:
        """Call `check_writes` after each decision of the current task that has writes.

        It may add conditions or raise ApiError. Tasks that the current one starts are not guarded,
        because they do shared work or clean up.
        """
        self._write_guards[task := asyncio.current_task()] = check_writes
        try:
            yield
        finally:
            del self._write_guards[task]

    async def run_transaction(
        self,
        decide: Callable[Concatenate[Transaction, Arguments], Result],
        *args: Arguments.args,
        **kwargs: Arguments.kwargs,
    ) -> Result:
        """Commit the writes of `decide` atomically, and return its result.

        `decide` runs again after a conflict or a lost reply, so it must be deterministic and
        recognize its own committed writes. An error that it raises then is final: what it read
        has changed, so the earlier request cannot commit any more.

        Raises UnavailableError if nothing was written, and OUTCOME_UNKNOWN otherwise.
        """
        return await self._run_decision(lambda t: decide(t, *args, **kwargs), is_optimistic=False)

    async def run_optimistic_transaction(
        self,
        decide: Callable[Concatenate[Transaction, Arguments], Result],
        *args: Arguments.args,
        **kwargs: Arguments.kwargs,
    ) -> Result:
        """Like `run_transaction`, but first try the mirror, which saves a round of the quorum.

        The conditions of `decide` alone must justify its writes, however old its snapshot is.
        An error, or a result without writes, is still confirmed after a linearizable read.
        """
        return await self._run_decision(lambda t: decide(t, *args, **kwargs), is_optimistic=True)

    async def _run_decision(
        self, decide: Callable[[Transaction], Result], is_optimistic: bool
    ) -> Result:
        is_outcome_unknown = False
        decision = self._decide_on_mirror(decide) if is_optimistic else None
        with suppress(UnavailableError, TimeoutError):
            async with asyncio.timeout(TRANSACTION_TIMEOUT_SECONDS):
                while True:
                    if decision is None:
                        transaction = Transaction(await self.read_snapshot())
                        decision = transaction, self._decide_with_guard(decide, transaction)
                    (transaction, result), decision = decision, None
                    if not transaction.has_writes:
                        return result
                    was_unknown, is_outcome_unknown = is_outcome_unknown, True
                    with suppress(EtcdError):
                        if await self._commit_transaction(transaction):
                            return result
                        is_outcome_unknown = was_unknown
                    await asyncio.sleep(random.uniform(0, RETRY_DELAY_SECONDS))
        if is_outcome_unknown:
            raise OutcomeUnconfirmedError(
                "the metadata quorum did not confirm the write; repeat the same request"
            )
        raise UnavailableError("this node cannot reach a metadata quorum")

    def _decide_with_guard(
        self, decide: Callable[[Transaction], Result], transaction: Transaction
    ) -> Result:
        result = decide(transaction)
        check_writes = self._write_guards.get(asyncio.current_task())
        if check_writes and transaction.has_writes:
            check_writes(transaction)
        return result

    async def _commit_transaction(self, transaction: Transaction) -> bool:
        """Return whether the conditions held, as the mirror shows; raise EtcdError."""
        self._outcomes[transaction.id] = None
        try:
            await self._wait_for_revision(revision := await self._send_transaction(transaction))
            if (is_committed := self._outcomes.get(transaction.id)) is None:
                raise EtcdError(f"the mirror did not check revision {revision}")
            return is_committed
        finally:
            self._outcomes.pop(transaction.id, None)

    async def _send_transaction(self, transaction: Transaction) -> int:
        """Return a revision that has the outcome; raise EtcdError."""
        get_time = asyncio.get_running_loop().time
        self._pending_commit_count += 1
        self._commit_progress_at = min(self._commit_progress_at, get_time())
        try:
            if self._committer and self._committer.is_active and is_batchable(transaction):
                return await self._committer.forward_transaction(transaction)
            return (await self._commits.submit_item(transaction)).revision
        finally:
            self._pending_commit_count -= 1
            self._commit_progress_at = get_time() if self._pending_commit_count else math.inf

    async def _wait_for_revision(self, revision: int) -> None:
        self._expect_revision(revision)
        while self.snapshot.revision < revision:
            await self._changed.wait()

    def _decide_on_mirror(
        self, decide: Callable[[Transaction], Result]
    ) -> tuple[Transaction, Result] | None:
        """Return None unless a recent read has confirmed the quorum and the watch still runs.

        A node without a quorum would answer "unknown" instead of "not saved", and without the
        watch the mirror may be of a history that a recovery has replaced.
        """
        is_recent = self.read_age_seconds < MAX_OPTIMISTIC_AGE_SECONDS
        if not is_recent or self._watch_timeout is None or not self._member.is_serving:
            return None
        transaction = Transaction(self.snapshot)
        try:
            result = self._decide_with_guard(decide, transaction)
        except ApiError:
            return None
        return (transaction, result) if transaction.has_writes else None

    async def _serve_reads(self) -> None:
        """Answer all waiting readers with one linearizable read that began after they arrived."""
        while True:
            await self._read_requested.wait()
            self._read_requested.clear()
            read, self._next_read = self._next_read, asyncio.Future()
            self.started_read_count += 1
            self._read_started_at = asyncio.get_running_loop().time()
            while not read.done():
                await self._wait_for_member()
                try:
                    read.set_result(await self._read_revision())
                except EtcdError:
                    self._confirmed_at = float("-inf")
                    await asyncio.sleep(RETRY_DELAY_SECONDS)
            self._read_started_at = math.inf

    async def _read_revision(self) -> int:
        """Return a revision that has every write committed before this call; raise EtcdError."""
        if self._committer and self._committer.is_active:
            # A ReadIndex costs a message to every voter. An empty transaction shares a request.
            with suppress(EtcdError, TimeoutError):
                async with asyncio.timeout(WATCH_STALL_SECONDS):
                    await self._commit_transaction(Transaction(self.snapshot))
                return self.snapshot.revision
            await self._wait_for_member()
        return await self._client.get_revision()

    async def _mirror_changes(self) -> None:
        while True:
            await self._wait_for_member()
            with suppress(EtcdError):
                revision = await self._client.get_revision()
                entries = await self._client.read_prefix(MIRRORED_PREFIX, revision)
                # Only the other members can tell whether the revisions of `entries` are intact.
                await self._member.confirm_data()
                await _verify_checksums(entries)
                self._expected_revision = revision
                self._outcomes.clear()  # The skipped revisions may have any of them.
                self.snapshot = Snapshot(revision).apply_changes(entries)
                self._notify_waiters(self._subscribers)
                await self._follow_watch()
            self._confirmed_at = float("-inf")
            await asyncio.sleep(RETRY_DELAY_SECONDS)

    async def _follow_watch(self) -> None:
        """Apply changes until the watch fails or loses some, as in etcd-io/etcd#17529."""
        watch = self._client.watch_prefix(MIRRORED_PREFIX, self.snapshot.revision)
        with suppress(TimeoutError):
            try:
                async with aclosing(watch), asyncio.timeout(None) as timeout:
                    self._watch_timeout = timeout
                    self._expect_revision(self._expected_revision)
                    async for changes in watch:
                        if timeout.expired() or not _is_contiguous(self.snapshot.revision, changes):
                            break
                        await _verify_checksums(changes)
                        self._record_outcomes(changes)
                        self.snapshot = self.snapshot.apply_changes(changes)
                        self._notify_waiters({get_table_path(change.key) for change in changes})
                        timeout.reschedule(None)
                        self._expect_revision(self._expected_revision)
            finally:
                self._watch_timeout = None
        logger.warning("etcd watch gap", revision=self.snapshot.revision)

    def _record_outcomes(self, changes: list[KeyChange]) -> None:
        """Raise EtcdError for a wrong outcome. The next load then has the member replaced."""
        try:
            outcomes = verify_outcomes(self.snapshot, changes)
        except MisjudgedRevisionError as error:
            logger.error("etcd outcome wrong", revision=error.revision)
            raise
        for conditions, is_committed in outcomes:
            if conditions.transaction_id in self._outcomes:
                # A duplicate of a request that has committed is refused.
                earlier_outcome = self._outcomes[conditions.transaction_id]
                self._outcomes[conditions.transaction_id] = earlier_outcome or is_committed
        if self._committer:
            # Reads have no condition, so they cannot keep the committer active.
            counts = (len(conditions.key_conditions) for conditions, _ in outcomes)
            self._committer.record_commits(sum(0 < n <= MAX_BATCHED_KEY_COUNT for n in counts))

    def _expect_revision(self, revision: int) -> None:
        """Start the watch's timeout if the mirror lacks `revision`, which etcd has."""
        self._expected_revision = max(self._expected_revision, revision)
        timeout = self._watch_timeout
        is_behind = self.snapshot.revision < self._expected_revision
        if timeout and timeout.when() is None and is_behind:
            timeout.reschedule(asyncio.get_running_loop().time() + WATCH_STALL_SECONDS)

    async def _wait_for_member(self) -> None:
        while not self._member.is_serving:
            await asyncio.sleep(RETRY_DELAY_SECONDS)

    def _notify_waiters(self, table_paths: Iterable[str]) -> None:
        paths = list(table_paths)
        paths += [f"{TASKS_PATH}/{ANY_TASK}/{p.rpartition('/')[2]}" for p in paths if "/" in p]
        for path in paths:
            for event in self._subscribers.get(path, ()):
                event.set()
        self._changed.set()
        self._changed = asyncio.Event()


async def _verify_checksums(changes: list[KeyChange]) -> None:
    """Raise EtcdError for a damaged record. The supervisor then replaces the member."""
    for change in changes:
        if change.value is not None and is_damaged(change.key, change.value):
            logger.error("etcd record damaged", revision=change.revision)
            await asyncio.sleep(DAMAGE_RETRY_SECONDS)
            raise EtcdError(f"the record of revision {change.revision} fails its checksum")


def _is_contiguous(revision: int, changes: list[KeyChange]) -> bool:
    """Return whether `changes` cover each revision after `revision`, in order."""
    revisions = [key for key, _ in groupby(change.revision for change in changes)]
    return revisions == list(range(revision + 1, revision + 1 + len(revisions)))
