"""The public port's socket, TLS and HTTP server."""

import ssl

from aiohttp import web

from petrel.server.api.application import create_application
from petrel.server.config import PUBLIC_CERTIFICATE_FILE, PUBLIC_KEY_FILE
from petrel.server.context import NodeContext

LISTEN_BACKLOG = 2048
# Below the size of one TLS read, so that a waiting upload buffers one chunk instead of three.
READ_BUFFER_BYTES = 2**16
KEEPALIVE_TIMEOUT_SECONDS = 75


class PublicListener:
    def __init__(self, context: NodeContext) -> None:
        self._directory = context.directory
        self._runner = web.AppRunner(
            create_application(context),
            access_log=None,
            handler_cancellation=True,
            auto_decompress=False,
            read_bufsize=READ_BUFFER_BYTES,
            keepalive_timeout=KEEPALIVE_TIMEOUT_SECONDS,
            shutdown_timeout=0.5,
        )

    async def start(self) -> None:
        """Raises OSError if the certificate cannot be read or the port cannot be bound."""
        path, config = self._directory.path, self._directory.config
        tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls_context.load_cert_chain(path / PUBLIC_CERTIFICATE_FILE, path / PUBLIC_KEY_FILE)
        await self._runner.setup()
        await web.TCPSite(
            self._runner,
            config.bind_host,
            config.nodes[config.node_index].public_port,
            ssl_context=tls_context,
            backlog=LISTEN_BACKLOG,
        ).start()

    async def stop(self) -> None:
        await self._runner.cleanup()
