"""A request as the node's handlers see it. Its connection and its body stay in a byte worker."""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from aiohttp import web

from petrel.etcd.transaction import Snapshot
from petrel.rpc.tasks import spawn_task
from petrel.server.http.frontend.messages import ExcludedTokens, Hold, RequestHead, Response
from petrel.server.http.frontend.server import Frontend
from petrel.server.upload.writer import AttemptWriter

RangeReader = Callable[[int], Awaitable[bytes | memoryview]]
"""Returns the bytes from an offset to the end of its block; at least one."""


class DeferredAnswerError(Exception):
    """Ends a handler without a response. The worker gets `instruction`, and asks again."""

    def __init__(self, instruction: Hold | ExcludedTokens) -> None:
        self.instruction = instruction


@dataclass(frozen=True, eq=False)
class OpenFile:
    size: int
    read_block: RangeReader


@dataclass
class Exchange:
    """`frontend` and `writer` are in the worker that has the request's connection."""

    head: RequestHead
    frontend: Frontend
    writer: AttemptWriter
    open_files: dict[str, list[OpenFile]]
    """By key, the files that the worker is sending, with one entry for each request."""
    client: str
    confirm_token: Callable[[int], Awaitable[Snapshot]] | None = None
    """Returns `read_snapshot_after` of a read count, if that still authorizes the request."""

    def assign_client(self, client: str) -> None:
        """Make the connection count against the limits of `client`."""
        if client != self.client:
            self.client = client
            spawn_task(self.frontend.assign_client(self.head.request_id, client))


EXCHANGE = web.RequestKey("exchange", Exchange)


async def describe_response(request: web.Request, response: web.StreamResponse) -> Response:
    """Return what the worker sends for `response`, after the application's hooks."""
    await request.app.on_response_prepare.send(request, response)
    body = response.body if isinstance(response, web.Response) else None
    assert body is None or isinstance(body, bytes)
    headers = [(str(name), value) for name, value in response.headers.items()]
    return Response(response.status, headers, body or b"", response.keep_alive is False)
