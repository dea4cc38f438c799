"""A TLS reverse proxy in front of one node, with a hook that can fail or alter any exchange."""

import socket
import ssl
import threading
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import msgspec
import urllib3

from petrel.server.config import PUBLIC_CERTIFICATE_FILE, PUBLIC_KEY_FILE

HOP_HEADERS = {"connection", "content-length", "transfer-encoding", "host", "date", "server"}


class Exchange(BaseHTTPRequestHandler):
    """One request. A hook that does not reply closes the connection."""

    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def handle_request(self):
        self.body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.close_connection = True
        self.server.interceptor.requests.append((self.command, self.path, dict(self.headers)))
        self.server.interceptor.hook(self)

    do_GET = do_POST = do_PATCH = handle_request  # noqa: N815

    def forward(self, body=None, path=None):
        interceptor = self.server.interceptor
        return interceptor.pool.request(
            self.command,
            interceptor.upstream + (path or self.path),
            headers={k: v for k, v in self.headers.items() if k.lower() not in HOP_HEADERS},
            body=(self.body if body is None else body) or None,
        )

    def reply(self, status, body, headers=(), sent_size=None):
        """`sent_size` cuts the connection after that many bytes of the body."""
        self.send_response(status)
        for name, value in dict(headers).items():
            if name.lower() not in HOP_HEADERS:
                self.send_header(name, value)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body[:sent_size])
        self.close_connection = sent_size is not None

    def relay(self, sent_size=None):
        response = self.forward()
        self.reply(response.status, response.data, response.headers, sent_size)

    def log_message(self, *arguments):
        pass


class Server(ThreadingHTTPServer):
    def handle_error(self, request, client_address):
        """Clients abandon connections on purpose."""

    def shutdown_request(self, request):
        with suppress(OSError):
            request.shutdown(socket.SHUT_RDWR)
        request.close()


class Interceptor:
    def __init__(self, cluster, node_index=0):
        self.hook = Exchange.relay
        self.requests = []
        self.upstream = cluster.admin_credentials.endpoints[node_index]
        trust = ssl.create_default_context(cadata=cluster.admin_credentials.ca_certificate)
        self.pool = urllib3.PoolManager(ssl_context=trust, retries=False, maxsize=8)
        directory = cluster.get_node_directory(node_index)
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(directory / PUBLIC_CERTIFICATE_FILE, directory / PUBLIC_KEY_FILE)
        self._server = Server(("127.0.0.1", 0), Exchange)
        self._server.interceptor = self
        self._server.socket = context.wrap_socket(
            self._server.socket, server_side=True, do_handshake_on_connect=False
        )
        self.url = f"https://127.0.0.1:{self._server.server_port}"
        threading.Thread(target=self._server.serve_forever, args=(0.02,), daemon=True).start()

    def route(self, credentials, *other_urls):
        """Return `credentials` with this proxy as the preferred endpoint."""
        endpoints = [self.url, *other_urls]
        return msgspec.structs.replace(credentials, endpoints=endpoints, preferred_endpoint_index=0)

    def set_tls_context(self, context):
        """Serve new connections with the certificate of `context`."""

        def select_context(connection, *_):
            connection.context = context

        self._server.socket.context.sni_callback = select_context

    def list_paths(self, method="GET"):
        return [path for command, path, _ in self.requests if command == method]

    def close(self):
        self._server.shutdown()
        self._server.server_close()
