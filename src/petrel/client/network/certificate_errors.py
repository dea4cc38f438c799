"""Explaining a refused TLS certificate. OpenSSL's error has neither its names nor its dates."""

import ssl
from contextlib import closing
from datetime import UTC, datetime
from http.client import HTTPException

import urllib3
from urllib3.connection import HTTPSConnection
from urllib3.util import Url

TIMEOUT_SECONDS = 5
VALIDITY_ERROR_CODES = (9, 10)
"""OpenSSL's X509_V_ERR_CERT_NOT_YET_VALID and X509_V_ERR_CERT_HAS_EXPIRED."""
NAME_ERROR_CODES = (62, 64)
"""X509_V_ERR_HOSTNAME_MISMATCH and X509_V_ERR_IP_ADDRESS_MISMATCH."""


def describe_certificate_error(
    error: ssl.SSLCertVerificationError, address: Url, proxy: urllib3.ProxyManager | None
) -> str:
    """`address` presented the certificate, through `proxy` if there is one."""
    if error.verify_code not in VALIDITY_ERROR_CODES + NAME_ERROR_CODES:
        return (
            f"is not trusted ({error.verify_message}); if a proxy inspects TLS, pass its CA with "
            "--ca-file or PETREL_CA_FILE"
        )
    from cryptography import x509  # Slow to import.

    try:
        certificate = x509.load_der_x509_certificate(_fetch_certificate(address, proxy))
        if error.verify_code in NAME_ERROR_CODES:
            names = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName)
            return (
                f"is for {', '.join(str(name.value) for name in names.value)!r}, not for the host "
                f"name {address.host!r}; connect by one of its names, or ask the server's operator "
                "for a certificate with this one"
            )
    except (
        OSError,
        ValueError,
        HTTPException,
        urllib3.exceptions.HTTPError,
        x509.ExtensionNotFound,
    ):
        return f"is refused: {error.verify_message}"
    return (
        f"is refused ({error.verify_message}): it is valid from "
        f"{certificate.not_valid_before_utc:%Y-%m-%d %H:%M} to "
        f"{certificate.not_valid_after_utc:%Y-%m-%d %H:%M} UTC, and this machine's clock shows "
        f"{datetime.now(UTC):%Y-%m-%d %H:%M}; correct the clock, or ask the server's operator to "
        "renew it and its CA"
    )


def _fetch_certificate(address: Url, proxy: urllib3.ProxyManager | None) -> bytes:
    """Complete a handshake without verification. No request is sent, and so no token."""
    first_hop = proxy.proxy if proxy and proxy.proxy else address
    connection = HTTPSConnection(
        (first_hop.host or "").strip("[]"),
        first_hop.port,
        timeout=TIMEOUT_SECONDS,
        cert_reqs=ssl.CERT_NONE,
        proxy=proxy.proxy if proxy else None,
        proxy_config=proxy.proxy_config if proxy else None,
    )
    if proxy:
        tunnel_scheme = first_hop.scheme or "http"
        connection.set_tunnel(
            address.host or "", address.port or 443, proxy.proxy_headers, tunnel_scheme
        )
    with closing(connection):
        connection.connect()
        return connection.sock.getpeercert(binary_form=True) or b""  # type: ignore[union-attr]
