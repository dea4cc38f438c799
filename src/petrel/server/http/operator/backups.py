"""The operator API from which a backup is copied. It serves no upload."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from importlib.metadata import version
from itertools import chain, zip_longest

from aiohttp import web

from petrel.etcd.store import MetadataStore
from petrel.etcd.transaction import Snapshot
from petrel.metadata import records
from petrel.metadata.cluster.task_views import list_task_snapshots
from petrel.metadata.recovery import backups
from petrel.metadata.recovery.restoration import BACKUP_PURPOSE, export_metadata
from petrel.metadata.rounds.queries import get_limits
from petrel.metadata.teachers.publication import get_latest_teacher
from petrel.protocol.errors import InvalidInputError, NotFoundError, UnavailableError
from petrel.protocol.recovery.backups import (
    BackupCompletion,
    BackupIndex,
    FileName,
    SignedVersion,
    join_file_name,
    split_file_name,
)
from petrel.server.blobs.reconciler import BlobReconciler
from petrel.server.blobs.replicated_blobs import ReplicatedBlobs
from petrel.server.concurrency import run_on_cpu
from petrel.server.http.access import OBSERVERS, Caller
from petrel.server.http.files import RANGE_HEADER, describe_file_responses, send_file
from petrel.server.http.openapi import BINARY_MEDIA_TYPE
from petrel.server.http.operator.actions import OperatorActions
from petrel.server.http.routes import route
from petrel.storage.blob_store import parse_blob_name
from petrel.storage.encryption import Keyring


@dataclass(frozen=True)
class BackupHandlers:
    store: MetadataStore
    get_blobs: Callable[[str], ReplicatedBlobs]
    get_reconciler: Callable[[str], BlobReconciler]
    keyring: Keyring
    actions: OperatorActions

    @route("POST", "/v1/backup", OBSERVERS)
    async def get_backup_index(self, caller: Caller) -> BackupIndex:
        """The encrypted metadata, and the files that it refers to. Only the audit log changes."""
        await self.actions.run_action(caller, backups.record_start)
        now, snapshot = self.actions.get_time(), await self.store.read_snapshot()
        views = list_task_snapshots(snapshot)
        # Newest first: the next rounds supersede some of those, so a copy must start with them.
        task_names = [await self._list_files(view) for view in views]
        names = list(dict.fromkeys(filter(None, chain(*zip_longest(*task_names)))))
        metadata = await run_on_cpu(export_metadata, snapshot, names, now)
        cluster, latest = snapshot.get(records.CLUSTER), get_latest_teacher(snapshot)
        assert cluster is not None
        return BackupIndex(
            format_version=1,
            release=version("petrel-distill"),
            cluster_id=cluster.cluster_id,
            created_at=now,
            latest_version=latest.manifest.version if latest else None,
            latest_signature=latest.manifest.signature if latest else None,
            files=names,
            sealed_metadata=self.keyring.seal(BACKUP_PURPOSE, metadata),
            lost_files=sorted(
                join_file_name(view.task, name)
                for view in views
                for name in view.get_all(records.LOST_FILES)
            ),
            task_versions={
                view.task: SignedVersion(teacher.manifest.version, teacher.manifest.signature)
                for view in views[1:]
                if (teacher := get_latest_teacher(view))
            },
        )

    async def _list_files(self, snapshot: Snapshot) -> list[str]:
        blobs = await self.get_reconciler(snapshot.task).list_referenced_blobs(snapshot)
        return [join_file_name(snapshot.task, str(blob)) for blob in blobs]

    @route("POST", "/v1/backup/completion", OBSERVERS)
    async def record_completion(self, body: BackupCompletion) -> BackupCompletion:
        """Report a finished backup. The status warns if the last one is old."""
        if body.created_at.year < 1970:
            raise InvalidInputError(f"created_at is {body.created_at}; expected that of an index")
        now = self.actions.get_time()
        await self.store.run_transaction(backups.record_completion, body.created_at, now)
        return body

    @route(
        "GET",
        "/v1/backup/files/{name}",
        OBSERVERS,
        responses=describe_file_responses("The immutable file.", BINARY_MEDIA_TYPE),
        raw_headers=[RANGE_HEADER],
    )
    async def get_backup_file(self, request: web.Request, name: FileName) -> web.StreamResponse:
        """One of those files. Its name has its SHA-256, so only a committed file can be named."""
        task, blob_name = split_file_name(name)
        if (blob := parse_blob_name(blob_name)) is None:
            raise NotFoundError(f"no file is named {name}")
        try:
            size = await self.get_blobs(task).ensure_blob(blob)
        except UnavailableError:
            # A client that retried would fall further behind the rounds with each index.
            snapshot = await self.store.read_snapshot()
            if name in await self._list_files(snapshot.select_task(task)):
                raise
            raise NotFoundError(f"{name} is not in the current backup index") from None
        read_block = partial(self.get_blobs(task).read_block, blob)
        timeout_seconds = get_limits(self.store.snapshot).idle_timeout_seconds
        return await send_file(request, size, blob.sha256, read_block, timeout_seconds)
