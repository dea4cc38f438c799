"""The operator API from which a backup is copied. It serves no upload."""

from dataclasses import dataclass
from functools import partial

from aiohttp import web

from petrel.etcd.store import MetadataStore
from petrel.metadata import backups, records
from petrel.metadata.publication import get_latest_teacher
from petrel.metadata.restoration import BACKUP_PURPOSE, export_metadata
from petrel.metadata.rounds import get_limits
from petrel.protocol.backups import BackupCompletion, BackupIndex, FileName
from petrel.protocol.errors import InvalidInputError, NotFoundError, UnavailableError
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
    blobs: ReplicatedBlobs
    reconciler: BlobReconciler
    keyring: Keyring
    actions: OperatorActions

    @route("POST", "/v1/backup", OBSERVERS)
    async def get_backup_index(self, caller: Caller) -> BackupIndex:
        """The encrypted metadata, and the files that it refers to. Only the audit log changes."""
        await self.actions.run_action(caller, backups.record_start)
        now, snapshot = self.actions.get_time(), await self.store.read_snapshot()
        # Newest first: the next rounds supersede some of those, so a copy must start with them.
        names = list(dict.fromkeys(map(str, await self.reconciler.list_referenced_blobs(snapshot))))
        metadata = await run_on_cpu(export_metadata, snapshot, names, now)
        cluster, latest = snapshot.get(records.CLUSTER), get_latest_teacher(snapshot)
        assert cluster is not None
        return BackupIndex(
            format_version=1,
            cluster_id=cluster.cluster_id,
            created_at=now,
            latest_version=latest.manifest.version if latest else None,
            latest_signature=latest.manifest.signature if latest else None,
            files=names,
            sealed_metadata=self.keyring.seal(BACKUP_PURPOSE, metadata),
            lost_files=sorted(snapshot.get_all(records.LOST_FILES)),
        )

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
        if (blob := parse_blob_name(name)) is None:
            raise NotFoundError(f"no file is named {name}")
        try:
            size = await self.blobs.ensure_blob(blob)
        except UnavailableError:
            # A client that retried would fall further behind the rounds with each index.
            snapshot = await self.store.read_snapshot()
            if blob in await self.reconciler.list_referenced_blobs(snapshot):
                raise
            raise NotFoundError(f"{name} is not in the current backup index") from None
        read_block = partial(self.blobs.read_block, blob)
        timeout_seconds = get_limits(self.store.snapshot).idle_timeout_seconds
        return await send_file(request, size, blob.sha256, read_block, timeout_seconds)
