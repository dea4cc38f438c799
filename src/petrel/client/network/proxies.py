"""The forward proxy that the environment names."""

import ipaddress
import ssl
from contextlib import suppress
from urllib.parse import unquote
from urllib.request import getproxies, proxy_bypass

import urllib3
from urllib3.util import Url

from petrel.protocol.credentials import CredentialsError


def get_proxy_url(url: Url) -> Url | None:
    """Return the proxy that HTTPS_PROXY or HTTP_PROXY, and NO_PROXY, select for `url`."""
    proxies = getproxies()
    scheme = url.scheme or "https"
    proxy, variable = proxies.get(scheme), f"{scheme.upper()}_PROXY"
    exceptions = proxies.get("no", "").replace(",", " ").split()
    if not proxy or proxy_bypass(url.netloc or "") or any(_matches(url, e) for e in exceptions):
        return None
    if "\\" in proxy:
        # The parser ends the host at a backslash, so DOMAIN\user would select the host DOMAIN.
        raise CredentialsError(f"{variable} contains a backslash; write it as %5C")
    if set(proxy.split("://", 1)[-1].rpartition("@")[0]) & set("#/?"):
        raise CredentialsError(
            f"{variable} has #, / or ? in its user name or password; write it as %23, %2F or %3F"
        )
    try:
        proxy_url = urllib3.util.parse_url(proxy if "://" in proxy else f"http://{proxy}")
    except urllib3.exceptions.LocationParseError:
        raise CredentialsError(f"{variable} is not a valid URL") from None
    if proxy_url.scheme not in ("http", "https"):
        raise CredentialsError(f"{variable} has scheme {proxy_url.scheme}; expected http or https")
    return proxy_url


def _matches(url: Url, exception: str) -> bool:
    """Match the forms of NO_PROXY that `proxy_bypass` lacks.

    They are `*.domain`, address ranges, a port that the URL omits, and lists with spaces.
    """
    host = (url.host or "").strip("[]")
    pattern = exception.lower().lstrip(".")
    port = url.port or (80 if url.scheme == "http" else 443)
    for name in (host, f"{host}:{port}"):
        if name == pattern or name.endswith(pattern[1:] if pattern[:1] == "*" else f".{pattern}"):
            return True
    with suppress(ValueError):
        return ipaddress.ip_address(host) in ipaddress.ip_network(exception, strict=False)
    return False


def build_proxy_headers(proxy_url: Url) -> dict[str, str]:
    # urllib3 encodes the text as Latin-1, so this sends the bytes that the URL spells.
    basic_auth = unquote(proxy_url.auth or "", encoding="latin-1")
    return urllib3.make_headers(proxy_basic_auth=basic_auth or None)


def create_proxy_context(tls_context: ssl.SSLContext) -> ssl.SSLContext:
    """Trust the system's roots too. They never apply to a node, whose CA the credentials pin."""
    # From Python 3.13 on, create_default_context refuses many inspecting proxies' certificates.
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.verify_flags = tls_context.verify_flags
    context.load_default_certs()
    if certificates := tls_context.get_ca_certs(binary_form=True):
        context.load_verify_locations(cadata=b"".join(certificates))
    return context
