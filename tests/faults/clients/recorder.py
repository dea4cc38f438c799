"""An HTTP client that records every request. It shares no code with the SDK and never retries."""

import asyncio
import json
import ssl
import time
from urllib.parse import urlencode

import aiohttp
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec

from tests.faults.clients.progress import Progress
from tests.faults.deployment import Deployment
from tests.faults.history import History, Operation
from tests.faults.predictions import Upload

OPERATOR = "operator"
ENDPOINTS_HEADER = "Petrel-Endpoints-Version"
PROOF_HEADER = "Petrel-Key-Proof"
MAX_PROOF_COUNT = 100
REQUEST_TIMEOUT_SECONDS = 30
"""Longer than a pause, so that the late responses of a resumed node are recorded."""


class Recorder:
    def __init__(self, deployment: Deployment, history: History):
        self.deployment = deployment
        self.history = history
        self.progress = Progress()
        self.endpoints_version = None
        """The highest one announced, which each request presents. None presents nothing."""
        self.default_headers = {}
        self.ssl_context = ssl.create_default_context(cadata=deployment.ca_certificate)
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=self.ssl_context, limit=0),
            timeout=aiohttp.ClientTimeout(total=REQUEST_TIMEOUT_SECONDS),
            middlewares=[_convert_connection_errors],
        )

    async def close(self):
        await self._session.close()

    async def send_request(self, operation: Operation, headers=None, data=None) -> Operation:
        """Send and record `operation`. A cancelled request is recorded with an unknown outcome."""
        url = self.deployment.endpoints[operation.node_index] + self.deployment.get_route(
            operation.path
        )
        tokens = {OPERATOR: self.deployment.admin_token, **self.deployment.site_tokens}
        headers = {"Authorization": f"Bearer {tokens[operation.site]}", **(headers or {})}
        headers = self.default_headers | headers
        if self.endpoints_version:
            headers[ENDPOINTS_HEADER] = str(self.endpoints_version)
            operation.endpoints_version = self.endpoints_version
        operation.started_at = time.monotonic()
        try:
            self._record_response(operation, *await self._exchange(operation, url, headers, data))
        except (aiohttp.ClientError, OSError) as error:
            operation.response = repr(error)[:100]
        finally:
            operation.finished_at = time.monotonic()
            self.history.append(operation)
        self.progress.observe_operation(operation)
        return operation

    async def _exchange(self, operation, url, headers, data):
        """Return the response and its body. An operator's POST first obtains its challenge."""
        challenge = "none" if (operation.site, operation.method) == (OPERATOR, "POST") else None
        for _ in range(MAX_PROOF_COUNT):
            if challenge is not None:
                target = self.deployment.get_route(operation.path)
                message = f"{PROOF_HEADER}\n{challenge}\n{target}\n".encode()
                algorithm = ec.ECDSA(hashes.SHA256())
                signature = self.deployment.cluster_key.sign(message + (data or b""), algorithm)
                headers = headers | {PROOF_HEADER: f"{challenge}:{signature.hex()}"}
            async with self._session.request(
                operation.method, url, headers=headers, data=data
            ) as response:
                body = await response.read()
            if (challenge := response.headers.get("Petrel-Challenge")) is None:
                return response, body
        raise AssertionError(f"{operation.path} refused {MAX_PROOF_COUNT} proofs as stale")

    def _record_response(self, operation, response, body):
        operation.status = response.status
        if self.endpoints_version is not None:
            announced_version = int(response.headers.get(ENDPOINTS_HEADER, 0))
            self.endpoints_version = max(self.endpoints_version, announced_version)
        operation.round_state = response.headers.get("Petrel-Round-State")
        if operation.kind == "download" and operation.is_successful:
            operation.response = self.history.add_file(body)
        else:
            operation.response = body.decode(errors="replace")
        if response.content_type == "application/problem+json":
            operation.error_code = json.loads(body)["code"]

    async def put_upload(self, node_index, round_number, upload: Upload, chunks=None):
        """Send the whole body, or the prefixes of it that the async iterator `chunks` yields."""
        operation = _describe_upload(node_index, round_number, upload, "PUT", "upload")
        headers = self._get_upload_headers(upload) | {"Content-Length": str(len(upload.body))}
        operation.is_body_complete = chunks is None
        data = upload.body if chunks is None else _track_completion(operation, upload, chunks)
        return await self.send_request(operation, headers, data)

    async def create_upload(self, node_index, round_number, upload: Upload):
        operation = _describe_upload(node_index, round_number, upload, "POST", "uploads")
        headers = self._get_upload_headers(upload) | {"Upload-Length": str(len(upload.body))}
        return await self.send_request(operation, headers)

    async def patch_upload(self, node_index, round_number, upload: Upload, upload_id, start, stop):
        path = f"uploads/{upload_id}"
        operation = _describe_upload(node_index, round_number, upload, "PATCH", path)
        operation.is_body_complete = stop == len(upload.body)
        headers = {"Upload-Offset": str(start)}
        return await self.send_request(operation, headers, upload.body[start:stop])

    def _get_upload_headers(self, upload):
        return {
            "Idempotency-Key": upload.key,
            "Petrel-Proxy-Set": self.deployment.proxy_set_id,
            "Content-Type": upload.media_type,
        }

    async def read_receipt(self, site, node_index, round_number):
        path = f"/v1/rounds/{round_number}/receipt"
        return await self._get("read_receipt", site, node_index, path, round=round_number)

    async def read_receipt_by_key(self, site, node_index, key):
        path = f"/v1/receipt?{urlencode({'idempotency_key': key})}"
        return await self._get("read_receipt", site, node_index, path, key=key)

    async def read_round(self, site, node_index):
        return await self._get("read_round", site, node_index, "/v1/rounds/current")

    async def read_latest(self, site, node_index, after_version=None):
        query = "" if after_version is None else f"?after={after_version}&wait=5"
        return await self._get("read_latest", site, node_index, f"/v1/teachers/latest{query}")

    async def read_manifest(self, site, node_index, version):
        path = f"/v1/teachers/{version}"
        return await self._get("read_manifest", site, node_index, path, version=version)

    async def download_file(self, site, node_index, version, file_name, byte_range=None):
        path = f"/v1/teachers/{version}/{file_name}"
        operation = Operation("download", site, node_index, "GET", path, version=version)
        operation.byte_range = byte_range
        headers = {"Range": f"bytes={byte_range[0]}-{byte_range[1] - 1}"} if byte_range else None
        return await self.send_request(operation, headers)

    async def read_as_operator(self, node_index, path):
        return await self._get("other", OPERATOR, node_index, path)

    async def read_audit_page(self, node_index, page_index):
        path = f"/v1/admin/audit?page={page_index}"
        return await self._get("read_audit_log", OPERATOR, node_index, path)

    async def close_round(self, node_index, round_number):
        path = f"/v1/admin/rounds/{round_number}/close"
        return await self.send_request(Operation("other", OPERATOR, node_index, "POST", path))

    async def abandon_round(self, node_index, round_number):
        path = f"/v1/admin/rounds/{round_number}/abandon"
        operation = Operation("abandon_round", OPERATOR, node_index, "POST", path, round_number)
        return await self.send_request(operation)

    async def _get(self, kind, site, node_index, path, **fields):
        return await self.send_request(Operation(kind, site, node_index, "GET", path, **fields))


async def _convert_connection_errors(request, handler):
    """Prevent aiohttp's own retry of idempotent requests, which would hide an unknown outcome."""
    try:
        return await handler(request)
    except (aiohttp.ClientOSError, aiohttp.ServerDisconnectedError) as error:
        raise aiohttp.ClientConnectionError(type(error).__name__) from error


def _describe_upload(node_index, round_number, upload, method, resource) -> Operation:
    path = f"/v1/rounds/{round_number}/{resource}"
    operation = Operation("upload", upload.site, node_index, method, path, round=round_number)
    operation.key, operation.body_id = upload.key, upload.body_id
    operation.body_sha256 = upload.sha256
    return operation


async def _track_completion(operation, upload, chunks):
    sent_byte_count = 0
    async for chunk in chunks:
        sent_byte_count += len(chunk)
        operation.is_body_complete = sent_byte_count == len(upload.body)
        yield chunk
    if not operation.is_body_complete:
        await asyncio.Future()
