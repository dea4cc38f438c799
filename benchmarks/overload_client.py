"""An honest site of overload.py: one PUT on asyncio, under the SDK's retry loop."""

import asyncio
import math
import ssl
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable
from concurrent.futures import FIRST_COMPLETED, Future, wait
from functools import partial
from types import SimpleNamespace
from typing import TypeVar

import aiohttp
import msgspec

from petrel.client.errors import ProblemError, TransportError
from petrel.client.network.background import run_in_background
from petrel.client.network.endpoint import Endpoint
from petrel.client.network.transport import UPLOAD_PROBE_FACTOR, Transport
from petrel.protocol.credentials import Credentials
from petrel.protocol.errors import ErrorCode, Problem
from petrel.protocol.messages import IDEMPOTENCY_KEY_HEADER, PROXY_SET_HEADER, Receipt
from petrel.protocol.signatures import decode_signed

T = TypeVar("T")


class SiteClient:
    """Retries until it is cancelled or a node refuses for good; counts failures by cause."""

    def __init__(
        self, credentials: Credentials, tls_context: ssl.SSLContext, failure_counts: Counter[str]
    ) -> None:
        self._public_keys = credentials.signing_public_keys
        self._transport = Transport(credentials, retry_seconds=math.inf)
        self._failure_counts = failure_counts
        self._progress_count = 0
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=tls_context),
            headers={"Authorization": f"Bearer {credentials.token}"},
            timeout=aiohttp.ClientTimeout(),
        )

    async def close(self) -> None:
        await self._session.close()

    async def upload_body(
        self,
        round_number: int,
        proxy_set_id: str,
        idempotency_key: str,
        body: SimpleNamespace,
        open_stream: Callable[[], AsyncIterator[memoryview]],
    ) -> Receipt:
        """Send the chunks of `open_stream()`; before each retry, ask for the receipt."""
        headers = {
            IDEMPOTENCY_KEY_HEADER: idempotency_key,
            PROXY_SET_HEADER: proxy_set_id,
            "Content-Type": body.media_type,
            "Content-Length": str(body.size),
        }
        is_retry = False

        async def report_progress() -> AsyncIterator[memoryview]:
            async for chunk in open_stream():
                yield chunk
                self._progress_count += 1

        async def send_body(url: str) -> bytes:
            nonlocal is_retry
            if is_retry:
                query = {"idempotency_key": idempotency_key}
                async with self._session.get(f"{url}/v1/receipt", params=query) as response:
                    if response.status != 404:
                        return await _read_body(response)
            is_retry = True
            async with self._session.put(
                f"{url}/v1/rounds/{round_number}/upload", data=report_progress(), headers=headers
            ) as response:
                return await _read_body(response)

        reply = await self._call_with_retries(
            partial(self._call_with_probes, send_body), self._transport
        )
        return decode_signed(reply, Receipt, self._public_keys)

    async def _call_with_retries(
        self, operation: Callable[[str], Awaitable[T]], transport: Transport
    ) -> T:
        """Run the SDK's retry loop in a thread, and each attempt of `operation` in this task."""
        attempts = asyncio.Queue[tuple[str, Future[T]]]()
        loop, cancellation = asyncio.get_running_loop(), Future[T]()

        def request_attempt(endpoint: Endpoint) -> T:
            outcome = Future[T]()
            loop.call_soon_threadsafe(attempts.put_nowait, (endpoint.url, outcome))
            wait([outcome, cancellation], return_when=FIRST_COMPLETED)
            return (outcome if outcome.done() else cancellation).result()

        run_in_background(partial(transport.call_with_retries, request_attempt))
        try:
            while True:
                url, outcome = await attempts.get()
                try:
                    outcome.set_result(await operation(url))
                    return outcome.result()
                except ProblemError as error:
                    if not error.is_retryable:
                        raise
                    self._failure_counts[error.code.value] += 1
                    outcome.set_exception(error)
                except (aiohttp.ClientError, OSError) as error:
                    is_timeout = isinstance(error, TimeoutError)
                    self._failure_counts["timeout" if is_timeout else "connection_error"] += 1
                    outcome.set_exception(TransportError(f"{url}: {error!r}"))
        finally:
            cancellation.set_exception(asyncio.CancelledError())

    async def _call_with_probes(self, operation: Callable[[str], Awaitable[T]], url: str) -> T:
        """Raise TimeoutError if the request stalls and the node ignores a liveness probe."""
        request = asyncio.ensure_future(operation(url))
        monitor = asyncio.ensure_future(self._monitor_liveness(url))
        try:
            await asyncio.wait([request, monitor], return_when=asyncio.FIRST_COMPLETED)
            if not request.done():
                monitor.result()
            return request.result()
        finally:
            request.cancel()
            monitor.cancel()
            await asyncio.gather(request, monitor, return_exceptions=True)

    async def _monitor_liveness(self, url: str) -> None:
        while True:
            progress_count = self._progress_count
            await asyncio.sleep(self._transport.stall_seconds)
            if self._progress_count > progress_count:
                continue
            try:
                async with (
                    asyncio.timeout(UPLOAD_PROBE_FACTOR * self._transport.stall_seconds),
                    self._session.get(f"{url}/healthz") as response,
                ):
                    await response.read()
            except TimeoutError:
                if self._progress_count == progress_count:
                    raise


async def _check_status(response: aiohttp.ClientResponse) -> None:
    if not response.ok:
        problem = msgspec.json.decode(await response.read(), type=Problem)
        code = msgspec.convert(problem.code, ErrorCode)
        raise ProblemError(code, problem.detail, response.status, dict(response.headers))


async def _read_body(response: aiohttp.ClientResponse) -> bytes:
    await _check_status(response)
    return await response.read()
