"""HTTPS requests to one node, directly or through the proxy that the environment names."""

import re
import socket
import ssl
import sys
import time
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

import msgspec
import urllib3

from petrel.client.errors import ProblemError, TransportError
from petrel.client.network.certificate_errors import (
    VALIDITY_ERROR_CODES,
    describe_certificate_error,
)
from petrel.client.network.connections import POOL_CLASSES
from petrel.client.network.proxies import build_proxy_headers, create_proxy_context, get_proxy_url
from petrel.protocol.credentials import CredentialsError
from petrel.protocol.errors import ErrorCode, Problem
from petrel.protocol.messages import LOST_VERSIONS_HEADER, SLOW_NODE_HEADER
from petrel.protocol.operator.nodes import ENDPOINTS_HEADER, REGION_COUNT_HEADER
from petrel.protocol.tasks import DEFAULT_TASK, get_task_route

T = TypeVar("T")
Body = bytes | Iterable[memoryview] | None

MAX_IDLE_SECONDS = 25
"""Middleboxes drop idle connections without a reset, so older ones are not reused."""
UNKNOWN_ROUTE_DETAILS = ("404: Not Found", "405: Method Not Allowed")
"""What the nodes of every release answer for a path or a method that they lack."""
PERMANENT_TUNNEL_ERROR = re.compile("Tunnel connection failed: 40[^8]")
MAX_PROBLEM_BYTES = 2**20
SLOW_NODE_SECONDS = 300
"""For how long a node that has reported itself slow is avoided: a burst and its publication."""

RECEIVE_BUFFER_BYTES = 2**22
SOCKET_OPTIONS = [(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)]
if sys.platform == "linux":
    # The default receive window grows slowly after a long poll. Raising SO_RCVLOWAT for a moment
    # enlarges the buffer; SO_RCVBUF would be capped near 400 KiB, and end the kernel's own tuning.
    SOCKET_OPTIONS += [
        (socket.SOL_SOCKET, socket.SO_RCVLOWAT, n) for n in (RECEIVE_BUFFER_BYTES, 1)
    ]


@dataclass(frozen=True)
class Response:
    status: int
    headers: Mapping[str, str]
    body: bytes

    def decode(self, response_type: type[T]) -> T:
        try:
            return msgspec.json.decode(self.body, type=response_type)
        except msgspec.DecodeError as error:
            raise TransportError(
                f"the response is not from a Petrel node: {error}", is_permanent=True
            ) from error


def create_tls_context(ca_certificate: str, ca_file: Path | None) -> ssl.SSLContext:
    """Trust `ca_certificate` (the system's roots if it is empty) and `ca_file`."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    # An inspecting proxy's authority is often a subordinate one, whose root the user lacks.
    context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
    try:
        if ca_certificate:
            context.load_verify_locations(cadata=ca_certificate)
        else:
            context.load_default_certs()
    except (ssl.SSLError, TypeError) as error:
        raise CredentialsError(f"ca_certificate is not a PEM certificate: {error}") from error
    if ca_file is not None:
        try:
            context.load_verify_locations(cafile=ca_file)
        except OSError as error:
            raise CredentialsError(f"cannot load the CA file {ca_file}: {error}") from error
    return context


class Endpoint:
    """The connection pool of one node. Transport owns `retry_at` and `failure_count`."""

    def __init__(
        self, url: str, token: str, tls_context: ssl.SSLContext, task: str = DEFAULT_TASK
    ) -> None:
        try:
            self.address = urllib3.util.parse_url(url)
        except urllib3.exceptions.LocationParseError as error:
            raise CredentialsError(f"endpoint {url!r} is not a valid URL") from error
        if self.address.scheme != "https" or not self.address.host:
            raise CredentialsError(f"endpoint {url!r} must have the form https://HOST:PORT")
        if not (token.isascii() and token.isprintable()):
            raise CredentialsError("token has a line break or a character that is not ASCII")
        self.url = url.rstrip("/")
        self.host = self.address.host.strip("[]")
        self.proxy_url = get_proxy_url(self.address)
        self.retry_at = 0.0
        self.failure_count = 0
        self.slow_until = 0.0
        self.rank = 0
        """See `Distances.rank_hosts`."""
        self.list_version = 0
        """The version of the endpoint list that the node last announced."""
        self.has_announced_regions = False
        """Whether the node has announced regions since the last attempt to fetch them from it."""
        self.known_list_version = 0
        """The newest version that the client knows. A node with an older one refuses requests."""
        self._token = token
        self._task = task
        self._last_used_at = 0.0
        self._pool = create_pool(self.proxy_url, tls_context)

    @property
    def is_slow(self) -> bool:
        """Whether the node's last answer asked sites to prefer other nodes. It still serves."""
        return time.monotonic() < self.slow_until

    def close_connections(self) -> None:
        self._pool.clear()

    @contextmanager
    def open_response(
        self,
        method: str,
        path: str,
        *,
        headers: Mapping[str, str] | None = None,
        body: Body = None,
        connect_timeout_seconds: float,
        read_timeout_seconds: float,
    ) -> Iterator[urllib3.BaseHTTPResponse]:
        """Send one request and yield its unread 2xx response.

        Raises ProblemError for a problem document and TransportError for any other failure, also
        while the caller reads the body.
        """
        if time.monotonic() - self._last_used_at > MAX_IDLE_SECONDS:
            self.close_connections()
        self._last_used_at = time.monotonic()
        try:
            response = self._pool.urlopen(
                method,
                self.url + get_task_route(self._task, path),
                headers={
                    "Authorization": f"Bearer {self._token}",
                    "User-Agent": "petrel",
                    LOST_VERSIONS_HEADER: "accepted",
                    ENDPOINTS_HEADER: str(self.known_list_version),
                    **(headers or {}),
                },
                body=body,
                timeout=urllib3.Timeout(connect=connect_timeout_seconds, read=read_timeout_seconds),
                retries=False,
                redirect=False,
                preload_content=False,
            )
            with response:
                if (version := response.headers.get(ENDPOINTS_HEADER, "")).isdecimal():
                    self.list_version = int(version)
                if REGION_COUNT_HEADER in response.headers:
                    self.has_announced_regions = True
                is_slow = SLOW_NODE_HEADER in response.headers
                self.slow_until = time.monotonic() + SLOW_NODE_SECONDS if is_slow else 0.0
                if response.status >= 300:
                    raise self._build_error(response)
                yield response
        except urllib3.exceptions.HTTPError as error:
            raise self._translate_error(error) from error
        finally:
            self._last_used_at = time.monotonic()

    def fetch_response(
        self,
        method: str,
        path: str,
        *,
        headers: Mapping[str, str] | None = None,
        body: Body = None,
        connect_timeout_seconds: float,
        read_timeout_seconds: float,
    ) -> Response:
        """Like `open_response`, but read the whole body."""
        with self.open_response(
            method,
            path,
            headers=headers,
            body=body,
            connect_timeout_seconds=connect_timeout_seconds,
            read_timeout_seconds=read_timeout_seconds,
        ) as response:
            return Response(response.status, response.headers, response.read())

    def probe_liveness(self, timeout_seconds: float) -> Response:
        return self._send_probe("/healthz", timeout_seconds)

    def probe_readiness(self, timeout_seconds: float) -> Response:
        return self._send_probe("/readyz", timeout_seconds)

    def _send_probe(self, path: str, timeout_seconds: float) -> Response:
        return self.fetch_response(
            "GET",
            path,
            connect_timeout_seconds=timeout_seconds,
            read_timeout_seconds=timeout_seconds,
        )

    def _build_error(self, response: urllib3.BaseHTTPResponse) -> ProblemError | TransportError:
        status = response.status
        try:
            problem = msgspec.json.decode(response.read(MAX_PROBLEM_BYTES), type=Problem)
        except msgspec.DecodeError:
            return TransportError(
                f"{self.url}: HTTP {status} {response.reason} without a problem document, "
                "probably from a proxy",
                is_permanent=status < 500 and status not in (408, 429),
                status=status,
            )
        try:
            code = ErrorCode(problem.code)  # type: ignore[call-arg]
        except ValueError:
            code = ErrorCode.INVALID_REQUEST if status < 500 else ErrorCode.INTERNAL_ERROR
        detail = problem.detail
        if detail in UNKNOWN_ROUTE_DETAILS:
            detail = (
                f"the cluster is older than this command: {self.url} does not know the request. "
                "Upgrade the nodes, or use the client of their release"
            )
        return ProblemError(code, detail, status, response.headers)

    def _translate_error(self, error: urllib3.exceptions.HTTPError) -> TransportError:
        cause = find_root_cause(error)
        route = f"{self.url} via proxy {self.proxy_url.netloc}" if self.proxy_url else self.url
        if isinstance(cause, ssl.SSLCertVerificationError):
            proxy = self._pool if isinstance(self._pool, urllib3.ProxyManager) else None
            owner, address = "the", self.address
            if self.proxy_url and isinstance(error, urllib3.exceptions.ProxyError):
                owner, address, proxy = "the proxy's", self.proxy_url, None
            detail = describe_certificate_error(cause, address, proxy)
            # A renewal, or a corrected clock, ends an error of the validity period.
            return TransportError(
                f"{route}: {owner} TLS certificate {detail}",
                is_permanent=cause.verify_code not in VALIDITY_ERROR_CODES,
            )
        is_permanent = PERMANENT_TUNNEL_ERROR.search(str(cause)) is not None
        return TransportError(f"{route}: {cause}", is_permanent=is_permanent)


def find_root_cause(error: BaseException) -> BaseException:
    while (inner := error.__cause__ or _get_wrapped_error(error)) is not None:
        error = inner
    return error


def _get_wrapped_error(error: BaseException) -> BaseException | None:
    return next((value for value in error.args if isinstance(value, BaseException)), None)


def create_pool(
    proxy_url: urllib3.util.Url | None, tls_context: ssl.SSLContext, connection_count: int = 4
) -> urllib3.PoolManager:
    if proxy_url is None:
        pool = urllib3.PoolManager(
            ssl_context=tls_context, maxsize=connection_count, socket_options=SOCKET_OPTIONS
        )
    else:
        is_tls = proxy_url.scheme == "https"
        pool = urllib3.ProxyManager(
            proxy_url._replace(auth=None).url,
            proxy_headers=build_proxy_headers(proxy_url),
            proxy_ssl_context=create_proxy_context(tls_context) if is_tls else None,
            ssl_context=tls_context,
            maxsize=connection_count,
            socket_options=SOCKET_OPTIONS,
        )
    pool.pool_classes_by_scheme = POOL_CLASSES
    return pool
