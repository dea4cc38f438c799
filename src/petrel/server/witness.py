"""The *witness*: copies of the latest manifest and signing key, outside every machine's snapshot.

Invariant: a node replaces a copy only after it has presented it to the cluster as a site would,
and only if it is still that copy. An outage of the store delays one publication after a start,
and a close that applies a proxy-set update, by at most FIRST_CHECK_SECONDS.
"""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress

import msgspec
import structlog

from petrel.etcd.store import MetadataStore
from petrel.etcd.transaction import Transaction
from petrel.metadata.cluster.task_views import list_task_names
from petrel.metadata.records import FORK, KEYS
from petrel.metadata.recovery.fork_evidence import record_evidence
from petrel.metadata.recovery.forks import declare_fork, record_lost_document
from petrel.metadata.recovery.high_water_marks import get_clock_number, get_last_lost_round
from petrel.metadata.teachers.publication import get_latest_teacher, get_latest_version
from petrel.protocol.errors import ApiError, ErrorCode, InvalidInputError
from petrel.protocol.messages import Manifest
from petrel.protocol.recovery.forks import Fork
from petrel.protocol.signing_keys import SeenKey, SigningKey
from petrel.protocol.tasks import DEFAULT_TASK
from petrel.server.config import NodeDirectory, find_issued_certificate
from petrel.server.http.seen_versions import SeenVersionHandlers
from petrel.server.witness_bucket import WitnessBucket
from petrel.storage.buckets import Bucket, BucketError, WriteConflictError

REPORTER = "the witness"
FIRST_CHECK_SECONDS = 15
TASK_SUFFIX = ".task.json"

_Replacement = Callable[[Bucket], object]

logger = structlog.get_logger()


class TaskRecord(msgspec.Struct, frozen=True):
    """A further task existed while the default task had this `last_lost_round`.

    Every recovery raises that number. So a cluster without the task has given it up if its number
    is higher, and has lost it otherwise.
    """

    last_lost_round: int


class Witness:
    """Without `config.witness_url` it does nothing."""

    def __init__(
        self,
        directory: NodeDirectory,
        store: MetadataStore,
        bucket: WitnessBucket,
        handlers: SeenVersionHandlers,
    ) -> None:
        self._bucket, self._node_path = bucket, directory.path
        self._prefix = f"{directory.config.cluster_id}/"
        self._name = f"{self._prefix}{store.task}"
        self._needs_task_check = True
        self._store, self._handlers = store, handlers
        self._first_check = asyncio.Event()
        self.has_failed = False

    async def wait_for_first_check(self) -> None:
        if self._bucket.url is not None:
            with suppress(TimeoutError):
                await asyncio.wait_for(self._first_check.wait(), FIRST_CHECK_SECONDS)
            self._first_check.set()

    async def update_witness(self) -> None:
        """Record a fork if the cluster has lost a stored copy, and else store its latest."""
        if self._bucket.url is None:
            return
        try:
            # Comparisons come first, so a store that refuses writes still reveals a loss.
            replacements, listing_error = await self._compare_copies(), None
            if self._needs_task_check and self._store.task == DEFAULT_TASK:
                try:
                    await self._check_lost_tasks()
                except BucketError as error:
                    listing_error = error  # No write depends on the listing.
            for replacement in filter(None, replacements):
                await self._bucket.run_request(replacement)
            if listing_error is not None:
                raise listing_error
            self._needs_task_check = False
            self.has_failed = False
            self._bucket.errors.pop(self._store.task, None)
        except BucketError as error:
            self.has_failed = True  # After a conflict too: the other node's version may be older.
            if not isinstance(error, WriteConflictError):
                self._bucket.errors[self._store.task] = str(error)
                logger.warning("witness not updated", reason=str(error))
        self._first_check.set()

    async def _compare_copies(self) -> list[_Replacement | None]:
        """Return the writes in their order: no manifest is stored before its task and its key."""
        name, is_default = self._name, self._store.task == DEFAULT_TASK
        copies = [
            (f"{name}{TASK_SUFFIX}", self._check_task, self._encode_task),
            # A cluster that has lost the key can verify the manifest only with it.
            (f"{name}.key.json", self._check_key, self._encode_key),
            (f"{name}.json", self._check_manifest, self._get_manifest),
        ]
        first_index = 0 if self._needs_task_check and not is_default else 1
        return [await self._compare_copy(*copy) for copy in copies[first_index:]]

    async def _read_object(self, name: str) -> tuple[bytes, str]:
        return await self._bucket.run_request(lambda bucket: bucket.read_object(name))

    async def _check_lost_tasks(self) -> None:
        """Record a fork if a task that the cluster lacks has existed since the last recovery."""
        names = await self._bucket.run_request(lambda bucket: bucket.list_objects(self._prefix))
        snapshot = await self._store.read_snapshot()
        tasks = {name.removeprefix(self._prefix).partition(".")[0] for name in names}
        for task in sorted(tasks.difference(list_task_names(snapshot))):
            record = await self._read_task_record(task)
            if record and record.last_lost_round >= get_last_lost_round(snapshot):
                logger.error("task lost", lost_task=task)
                now = await self._handlers.fetch_fork_time()
                fork = Fork(None, REPORTER, now, lost_task=task)
                await self._store.run_transaction(record_evidence, fork)

    async def _read_task_record(self, task: str) -> TaskRecord | None:
        with suppress(FileNotFoundError, msgspec.DecodeError):
            content, _ = await self._read_object(f"{self._prefix}{task}{TASK_SUFFIX}")
            return msgspec.json.decode(content, type=TaskRecord)
        # Release 0.5.0 stored only the manifest. Every recovery skips to the clock's number.
        with suppress(FileNotFoundError, msgspec.DecodeError):
            content, _ = await self._read_object(f"{self._prefix}{task}.json")
            published_at = msgspec.json.decode(content, type=Manifest).published_at
            return TaskRecord(get_clock_number(published_at) - 1)
        return None

    async def _compare_copy(
        self,
        name: str,
        check_copy: Callable[[bytes], Awaitable[bool]],
        get_latest: Callable[[], bytes | None],
    ) -> _Replacement | None:
        """`check_copy` returns whether it must stay. Raises BucketError and ApiError."""
        content, etag = None, None
        try:
            content, etag = await self._read_object(name)
            if await check_copy(content):
                return None
        except FileNotFoundError:
            pass
        except (InvalidInputError, msgspec.DecodeError) as error:
            logger.warning("witness not readable", name=name, reason=str(error))
        except ApiError as error:
            if error.code is ErrorCode.HISTORY_FORKED:
                return None
            raise
        if (latest := get_latest()) and latest != content:
            return lambda bucket: bucket.replace_object(name, latest, etag)
        return None

    def _get_task_record(self) -> TaskRecord:
        return TaskRecord(get_last_lost_round(self._store.snapshot.select_task(DEFAULT_TASK)))

    def _encode_task(self) -> bytes:
        return msgspec.json.encode(self._get_task_record())

    async def _check_task(self, content: bytes) -> bool:
        stored = msgspec.json.decode(content, type=TaskRecord)
        return stored.last_lost_round >= self._get_task_record().last_lost_round

    def _encode_key(self) -> bytes | None:
        """The first generation has no endorsement, and no cluster can lose it."""
        successors = (self._store.snapshot.get(KEYS) or [])[1:]
        return msgspec.json.encode(successors[-1].signing_key) if successors else None

    def _get_manifest(self) -> bytes | None:
        latest = get_latest_teacher(self._store.snapshot)
        return bytes(latest.manifest_json) if latest else None

    async def _check_key(self, content: bytes) -> bool:
        key = msgspec.json.decode(content, type=SigningKey)
        authority = find_issued_certificate(self._node_path) or b""
        await self._store.read_snapshot()
        try:
            await self._handlers.present_key(SeenKey(key, authority.decode()), REPORTER)
        except ApiError as error:
            if error.code is not ErrorCode.INVALID_SIGNATURE:
                raise
            raise InvalidInputError(str(error)) from error
        return False

    async def _check_manifest(self, content: bytes) -> bool:
        """A lost version stays until a later one exists, as evidence for a second rollback."""
        try:
            seen = await self._handlers.present_manifest(
                content, REPORTER, REPORTER, is_from_witness=True
            )
        except ApiError as error:
            if error.code is not ErrorCode.INVALID_SIGNATURE:
                raise
            manifest = msgspec.json.decode(content, type=Manifest)
            evidence = Fork(manifest, REPORTER, await self._handlers.fetch_fork_time())
            await self._store.run_transaction(self._record_unverified_copy, evidence)
            fork = self._store.snapshot.get(FORK)
            return fork is not None and fork.seen_version > 0
        return seen.is_lost and seen.version > get_latest_version(self._store.snapshot)

    def _record_unverified_copy(self, transaction: Transaction, evidence: Fork) -> None:
        """Record a manifest that no known key has signed. Idempotent.

        It is proof if keys were lost, since the witness has only the newest of them. Otherwise the
        operator decides whether the fork is real.
        """
        if (recorded := transaction.get(FORK)) and recorded.lost_key:
            generations = transaction.get(KEYS)
            record_lost_document(transaction, evidence, generations, self._handlers.rule, [])
        else:
            declare_fork(transaction, REPORTER, evidence.detected_at)
