"""HTTP requests as bytes on a TLS socket, for what client libraries refuse to send."""

import base64
import hashlib
import http.client
import json
import socket
import ssl
from urllib.parse import urlsplit


def format_digest(body):
    return f"sha-256=:{base64.b64encode(hashlib.sha256(body).digest()).decode()}:"


class RawConnection:
    def __init__(self, credentials, endpoint_index=0):
        url = urlsplit(credentials.endpoints[endpoint_index])
        context = ssl.create_default_context(cadata=credentials.ca_certificate)
        connection = socket.create_connection((url.hostname, url.port), timeout=60)
        self.socket = context.wrap_socket(connection, server_hostname=url.hostname)
        self._reader = self.socket.makefile("rb")
        self._authorization = f"Bearer {credentials.token}"

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self._reader.close()
        self.socket.close()

    def encode_request(self, request_line, headers=None, body=b""):
        """A header whose value is None is left out."""
        defaults = {"Authorization": self._authorization, "Content-Length": len(body)}
        headers = {"Host": "node", **defaults, **(headers or {})}
        lines = "".join(f"{k}: {value}\r\n" for k, value in headers.items() if value is not None)
        return f"{request_line} HTTP/1.1\r\n{lines}\r\n".encode() + body

    def read_response(self, has_body=True):
        """Return the status, the headers and the body, which is decoded if it is JSON."""
        status = int(self._reader.readline().split()[1])
        headers = http.client.parse_headers(self._reader)
        body = self._reader.read(int(headers.get("Content-Length", 0))) if has_body else b""
        is_json = body and headers.get_content_type().endswith("json")
        return status, headers, json.loads(body) if is_json else body

    def send_request(self, request_line, headers=None, body=b""):
        self.socket.sendall(self.encode_request(request_line, headers, body))
        return self.read_response(has_body=not request_line.startswith("HEAD"))
