"""Requests to the untrusted server of the shards. This module never sees the site's token."""

import re
import ssl
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import Any
from urllib.parse import urljoin

import urllib3

from petrel.client.errors import TransportError
from petrel.client.images.files import ImageError
from petrel.client.images.index import INDEX_FILE_NAME, is_signed_content
from petrel.client.network.endpoint import (
    PERMANENT_TUNNEL_ERROR,
    create_pool,
    create_tls_context,
    find_root_cause,
)
from petrel.client.network.proxies import create_proxy_context, get_proxy_url
from petrel.protocol.proxy_images import MAX_URL_LENGTH, URL_PATTERN, SignedIndex

TIMEOUT = urllib3.Timeout(connect=10, read=30)
MAX_REDIRECT_COUNT = 5
MAX_REDIRECT_BYTES = 2**16
MIN_RETRY_DELAY_SECONDS = 0.1
MAX_RETRY_DELAY_SECONDS = 5.0


def parse_directory_url(url: str) -> urllib3.util.Url:
    """Raises ImageError."""
    if len(url) <= MAX_URL_LENGTH and re.fullmatch(URL_PATTERN, url):
        with suppress(urllib3.exceptions.LocationParseError):
            return urllib3.util.parse_url(url)
    raise ImageError(
        "--url is invalid; expected https://HOST/PATH or http://HOST/PATH, percent-encoded, "
        f"without a password or a fragment, and at most {MAX_URL_LENGTH} characters"
    )


class RetryTimer:
    """Allows further attempts until `retry_seconds` after the first failure since any progress."""

    def __init__(self, retry_seconds: float) -> None:
        self._retry_seconds = retry_seconds
        self._failed_at: float | None = None

    def record_progress(self) -> None:
        self._failed_at = None

    def compute_delay(self, error: TransportError) -> float:
        """Return the seconds until the next attempt, or raise `error`."""
        self._failed_at = self._failed_at or time.monotonic()
        elapsed_seconds = time.monotonic() - self._failed_at
        if error.is_permanent or elapsed_seconds >= self._retry_seconds:
            raise error
        return min(max(elapsed_seconds, MIN_RETRY_DELAY_SECONDS), MAX_RETRY_DELAY_SECONDS)


class StaticServer:
    """It trusts the system's roots and the authorities of `tls_context`. Threads may share it."""

    def __init__(
        self, url: str, tls_context: ssl.SSLContext, retry_seconds: float, connection_count: int = 1
    ) -> None:
        self.retry_seconds = retry_seconds
        self._authorities = "".join(map(ssl.DER_cert_to_PEM_cert, tls_context.get_ca_certs(True)))
        self._url = parse_directory_url(url)
        self._context = create_proxy_context(tls_context)
        self._connection_count = connection_count
        self._pools: dict[urllib3.util.Url | None, urllib3.PoolManager] = {}
        """By proxy. A redirect can lead to a host for which the environment selects another."""

    def __reduce__(self) -> tuple[Any, ...]:
        return _rebuild_server, (self._url.url, self._authorities, self.retry_seconds)

    def close(self) -> None:
        for pool in self._pools.values():
            pool.clear()

    def get_file_url(self, name: str) -> str:
        return self._url._replace(path=f"{(self._url.path or '').rstrip('/')}/{name}").url

    @contextmanager
    def open_file(
        self, name: str, byte_range: range | None = None
    ) -> Iterator[urllib3.BaseHTTPResponse]:
        """Yield the unread response: status 206 for `byte_range`, or 200 for the whole file.

        Raises TransportError, also while the caller reads the body.
        """
        url, headers = self.get_file_url(name), {"User-Agent": "petrel"}
        if byte_range:
            headers["Range"] = f"bytes={byte_range.start}-{byte_range.stop - 1}"
        else:  # Unlike a shard, the index changes under its name.
            headers["Cache-Control"] = "no-cache"
        route = url
        try:
            for _ in range(MAX_REDIRECT_COUNT + 1):
                proxy_url = get_proxy_url(address := urllib3.util.parse_url(url))
                # The query of a redirect's target may be a signature.
                route = url if route == url else address._replace(auth=None, query=None).url
                route += f" via proxy {proxy_url.netloc}" if proxy_url else ""
                with self._send_request(url, proxy_url, headers) as response:
                    if location := response.get_redirect_location():
                        response.read(MAX_REDIRECT_BYTES)  # The connection is then reused.
                        url = _join_urls(url, location)
                        continue
                    if (status := response.status) not in (200, 206):
                        is_permanent = status < 500 and status not in (408, 429)
                        message = f"{route}: HTTP {status}"
                        raise TransportError(message, is_permanent=is_permanent, status=status)
                    yield response
                    return
            raise TransportError(f"{route}: more than {MAX_REDIRECT_COUNT} redirects")
        except urllib3.exceptions.HTTPError as error:
            cause = find_root_cause(error)
            if isinstance(cause, ssl.SSLCertVerificationError):
                message = f"{route}: {cause.verify_message}; --ca-file adds a trusted authority"
                raise TransportError(message, is_permanent=True) from error
            is_permanent = PERMANENT_TUNNEL_ERROR.search(str(cause)) is not None
            raise TransportError(f"{route}: {cause}", is_permanent=is_permanent) from error

    def _send_request(
        self, url: str, proxy_url: urllib3.util.Url | None, headers: dict[str, str]
    ) -> urllib3.BaseHTTPResponse:
        if proxy_url not in self._pools:
            pool = create_pool(proxy_url, self._context, self._connection_count)
            self._pools.setdefault(proxy_url, pool)
        return self._pools[proxy_url].urlopen(
            "GET",
            url,
            headers=headers,
            timeout=TIMEOUT,
            retries=False,
            redirect=False,
            preload_content=False,
        )

    def download_index(self, signed: SignedIndex) -> bytes:
        """Raises TransportError, or ImageError unless the content is the signed one."""
        timer = RetryTimer(self.retry_seconds)
        while True:
            try:
                with self.open_file(INDEX_FILE_NAME) as response:
                    # Only a further read reports a connection that closed early.
                    content = response.read(signed.index_size) + response.read(1)
                break
            except TransportError as error:
                time.sleep(timer.compute_delay(error))
        if not is_signed_content(content, signed):
            raise ImageError(
                f"{self.get_file_url(INDEX_FILE_NAME)} differs from the signed index; the operator "
                "must publish the directory and run `petrel proxy-set set-images` for it"
            )
        return content


def _join_urls(url: str, location: str) -> str:
    try:
        return urljoin(url, location)
    except ValueError as error:
        raise TransportError(f"a redirect's URL is invalid: {error}", is_permanent=True) from error


def _rebuild_server(url: str, authorities: str, retry_seconds: float) -> StaticServer:
    return StaticServer(url, create_tls_context(authorities, None), retry_seconds)
