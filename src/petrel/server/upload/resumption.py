"""Routing the requests of a resumable upload to the one process that writes its attempt."""

from petrel.etcd.transaction import Snapshot
from petrel.metadata import records
from petrel.protocol.errors import OutcomeUnconfirmedError, UnavailableError
from petrel.rpc.connection import Payload
from petrel.rpc.peers import Peers
from petrel.server.methods.uploads import RESUME_UPLOAD, ResumeRequest, UploadOutcome
from petrel.server.processes.channel import WorkerLostError
from petrel.server.upload.gateways import Gateways
from petrel.server.upload.session import create_missing_upload_error
from petrel.storage.encryption import Keyring


class ResumeRouter:
    def __init__(self, peers: Peers, gateway: Gateways, keyring: Keyring) -> None:
        self._peers = peers
        self._gateway = gateway
        self._keyring = keyring

    def find_gateway(
        self, snapshot: Snapshot, round_number: int, site_name: str, upload_id: str
    ) -> int:
        """Return the node that writes a live attempt; raise UPLOAD_NOT_FOUND if none responds."""
        for attempt in snapshot.get(records.ATTEMPTS.select_round(round_number), site_name) or []:
            status = self._peers.statuses.get(attempt.gateway_index)
            if attempt.id == upload_id and status and not status.withdrawal_cause:
                return attempt.gateway_index
        raise create_missing_upload_error()

    async def resume_upload(
        self, gateway_index: int, request: ResumeRequest, chunk: bytes = b""
    ) -> UploadOutcome:
        if gateway_index == self._peers.node_index:
            return await self._resume_locally(request, chunk)
        sealed = self._keyring.seal(f"resume/{request.upload_id}", chunk)
        try:
            return await self._peers.call(gateway_index, RESUME_UPLOAD, request, [sealed])
        except UnavailableError as error:
            if request.offset is None:
                raise create_missing_upload_error() from error
            # The gateway may have received the last bytes, and may still commit them.
            raise OutcomeUnconfirmedError(error.detail) from error

    async def handle_resume(
        self, request: ResumeRequest, sealed: memoryview
    ) -> tuple[UploadOutcome, Payload]:
        chunk = self._keyring.unseal(f"resume/{request.upload_id}", sealed)
        return await self._resume_locally(request, chunk), ()

    async def _resume_locally(self, request: ResumeRequest, chunk: bytes) -> UploadOutcome:
        try:
            return await self._gateway.get_writer(request.upload_id).resume_upload(request, chunk)
        except WorkerLostError as error:
            if request.offset is None:
                raise create_missing_upload_error() from error
            # The writer may have received the last bytes, and the commit may have begun.
            raise OutcomeUnconfirmedError(error.detail) from error
