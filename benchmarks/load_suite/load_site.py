"""One site's requests, made by the SDK's own transport, uploader, poller and download.

It leaves out what a real site does on its own machine: encoding the predictions, recording the
upload on disk, and decoding and caching the teacher.
"""

import hashlib
import math
import re
import time
from collections import Counter
from collections.abc import Callable
from contextlib import closing, suppress

from load_suite.bodies import PooledBody
from load_suite.messages import RoundPlan
from petrel.client.errors import ProblemError, TransportError
from petrel.client.network.download import stream_file
from petrel.client.network.endpoint import Endpoint
from petrel.client.network.transport import UPLOAD_PROBE_FACTOR, Transport
from petrel.client.site_report import list_lasting_problems
from petrel.client.state import StateDirectory
from petrel.client.teachers.history import RECENT_RECEIPT_SECONDS
from petrel.client.teachers.wait import ManifestWaiter, ServedManifest
from petrel.client.uploads.transfer import UploadRecord, UploadTransfer
from petrel.client.uploads.upload import Uploader
from petrel.protocol.credentials import Credentials
from petrel.protocol.errors import ErrorCode, VerificationError
from petrel.protocol.messages import IDEMPOTENCY_KEY_HEADER, PROXY_SET_HEADER, Receipt, SiteStatus


def describe_request(method: str, path: str) -> str:
    """Return the request line without its numbers, IDs and query values."""
    return f"{method} {re.sub(r'(?<=/)[0-9a-f-]+(?=[/?]|$)|(?<==)[^&]*', '*', path)}"


class CountingTransport(Transport):
    """Counts the failed requests by cause. It retries until a node refuses for good."""

    def __init__(
        self, credentials: Credentials, state: StateDirectory, failure_counts: Counter[str]
    ) -> None:
        super().__init__(credentials, retry_seconds=math.inf, state=state)
        self._failure_counts = failure_counts

    def record_failure(self, endpoint: Endpoint, error: ProblemError | TransportError) -> None:
        if isinstance(error, ProblemError):
            cause = error.code.value
        else:
            cause = "timeout" if "timed out" in str(error) else "connection"
        self._failure_counts[cause] += 1
        super().record_failure(endpoint, error)


class LoadSite:
    def __init__(
        self, plan: RoundPlan, transport: Transport, body: PooledBody, last_receipt: Receipt | None
    ) -> None:
        self.last_receipt = last_receipt
        self.transport = transport
        self.body = body
        self._plan = plan
        self._received_at = -math.inf
        hasher = hashlib.sha256()
        for piece in body.iterate_range(0, body.size):
            hasher.update(piece)
        idempotency_key = f"load-{plan.round_number}"
        self._record = UploadRecord(idempotency_key, plan.proxy_set_id, hasher.hexdigest())

    def upload_body(self) -> Receipt | None:
        """Return the verified receipt, or None if the round closed first."""
        try:
            receipt = self._send_chunks() if self._plan.upload_method == "sdk" else self._put_body()
        except ProblemError as error:
            if error.code is not ErrorCode.ROUND_CLOSED:
                raise
            return None
        if (receipt.sha256, receipt.round) != (self._record.sha256, self._plan.round_number):
            raise VerificationError(f"{receipt} is not for the upload {self._record}")
        self.last_receipt, self._received_at = receipt, time.monotonic()
        return receipt

    def wait_for_manifest(self) -> ServedManifest:
        has_parent = self._plan.teacher_file == "patch"
        waiter = ManifestWaiter(
            self.transport,
            self._plan.round_number,
            lambda _: True,
            lambda _: has_parent,
            self._present_receipt,
        )
        return waiter.wait_for_manifest(math.inf)

    def download_teacher(
        self, served: ServedManifest, consume_chunk: Callable[[int, bytes, int], None]
    ) -> int:
        """Return the file's size."""
        manifest, file_name = served.manifest, self._plan.teacher_file
        query = f"?base={manifest.parent_version}" if file_name == "patch" else ""
        path = f"/v1/teachers/{manifest.version}/{file_name}{query}"
        with closing(served):
            if file_name == "codes":
                with suppress(ProblemError):
                    first_path = f"/v1/teachers/{manifest.version}/patch?base=0"
                    return stream_file(self.transport, first_path, consume_chunk)
            return stream_file(self.transport, path, consume_chunk, served.patch)

    def _present_receipt(self) -> None:
        is_recent = time.monotonic() < self._received_at + RECENT_RECEIPT_SECONDS
        if (receipt := self.last_receipt) is not None and not is_recent:
            with suppress(ProblemError, TransportError):
                self.transport.send_request(
                    "POST", "/v1/receipts/seen", json=receipt, retry_seconds=0
                )

    def _send_chunks(self) -> Receipt:
        transport = self.transport
        site = transport.send_request("GET", "/v1/site").decode(SiteStatus)
        if self.last_receipt and self.last_receipt.signature != site.receipt_signature:
            self._present_receipt()
        if site.may_have_problems:
            list_lasting_problems(transport)
        transfer = UploadTransfer(transport, self.body, self._record, _ignore_call, _ignore_call)
        return Uploader(transport, transfer, site).obtain_receipt(self._plan.round_number, 0)

    def _put_body(self) -> Receipt:
        transport, body = self.transport, self.body
        headers = {
            IDEMPOTENCY_KEY_HEADER: self._record.idempotency_key,
            PROXY_SET_HEADER: self._record.proxy_set,
            "Content-Type": body.media_type,
            "Content-Length": str(body.size),
        }
        response = transport.call_with_retries(
            lambda endpoint: transport.send_once(
                endpoint,
                "PUT",
                f"/v1/rounds/{self._plan.round_number}/upload",
                headers=headers,
                body=body.iterate_range(0, body.size),
                probe_factor=UPLOAD_PROBE_FACTOR,
            )
        )
        return transport.verifier.verify_document(response.body, Receipt)


def _ignore_call(*arguments: object) -> None:
    pass
