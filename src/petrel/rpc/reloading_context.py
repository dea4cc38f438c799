"""A TLS context that follows the replacement of its certificate and key files."""

import ssl
import time
from collections.abc import Callable
from datetime import datetime
from pathlib import Path
from typing import Any, Self

import structlog
from cryptography import x509

CHECK_INTERVAL_SECONDS = 1.0

logger = structlog.get_logger()


def get_expiry(certificate_chain: bytes) -> datetime:
    """Return the time at which the first certificate of the chain to expire does so."""
    certificates = x509.load_pem_x509_certificates(certificate_chain)
    return min(certificate.not_valid_after_utc for certificate in certificates)


class ReloadingContext(ssl.SSLContext):
    """Passes each new connection to the newest context that `create_context` has returned.

    Only that context's options apply. Loading into one context instead would keep the previous
    certificate if its key type differs, and would lose it if the new key does not match.
    Files that cannot be loaded, as between the copies of a certificate and its key, change nothing.
    """

    def __new__(cls, *_: object) -> Self:
        return super().__new__(cls, ssl.PROTOCOL_TLS_CLIENT)

    def __init__(
        self, create_context: Callable[[], ssl.SSLContext], certificate_path: Path, key_path: Path
    ) -> None:
        """Raises what `create_context` does, and OSError."""
        self._create_context = create_context
        self._paths = certificate_path, key_path
        self._checked_at = time.monotonic()
        self._logged_error: str | None = None
        self._load_files(self._read_files())

    def wrap_bio(self, *arguments: Any, **options: Any) -> ssl.SSLObject:
        self._reload_if_changed()
        return self._context.wrap_bio(*arguments, **options)

    def wrap_socket(self, *arguments: Any, **options: Any) -> ssl.SSLSocket:
        self._reload_if_changed()
        return self._context.wrap_socket(*arguments, **options)

    def get_expiry(self) -> datetime:
        """Return that of the certificate which a new connection would get."""
        self._reload_if_changed()
        return self._expiry

    def _read_files(self) -> list[bytes]:
        return [path.read_bytes() for path in self._paths]

    def _load_files(self, contents: list[bytes]) -> None:
        self._context, self._expiry = self._create_context(), get_expiry(contents[0])
        self._contents = contents

    def _reload_if_changed(self) -> None:
        if (now := time.monotonic()) < self._checked_at + CHECK_INTERVAL_SECONDS:
            return
        self._checked_at = now
        try:
            if (contents := self._read_files()) != self._contents:
                self._load_files(contents)
        except (OSError, ValueError) as error:
            if str(error) != self._logged_error:
                logger.warning("certificate not loaded", path=str(self._paths[0]), cause=str(error))
            self._logged_error = str(error)
        else:
            self._logged_error = None
