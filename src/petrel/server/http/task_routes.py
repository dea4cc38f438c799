"""The copies of the default task's routes under /v1/tasks/{task}."""

from collections.abc import Awaitable, Callable
from functools import partial
from typing import cast

from aiohttp import web
from aiohttp.typedefs import Handler

from petrel.etcd.store import MetadataStore
from petrel.protocol.errors import ApiError
from petrel.protocol.tasks import get_task_route
from petrel.server.http.access import confirm_token
from petrel.server.http.admission import TOKEN_SHA256
from petrel.server.http.exchange import EXCHANGE, DeferredAnswerError
from petrel.server.http.frontend.messages import ExcludedTokens
from petrel.server.http.responses import create_problem_response
from petrel.server.logs import bind_task_name


class TaskRoutes:
    def __init__(
        self, store: MetadataStore, load_routes: Callable[[str], Awaitable[list[web.RouteDef]]]
    ) -> None:
        """`load_routes` returns a task's routes, with the default task's paths."""
        self._store = store
        self._load_routes = load_routes
        self._handlers: dict[str, dict[tuple[str, str], Handler]] = {}

    def define_routes(self, default_routes: list[web.RouteDef]) -> list[web.RouteDef]:
        return [
            web.route(each.method, path, partial(self._dispatch_request, (each.method, each.path)))
            for each in default_routes
            if (path := get_task_route("{task}", each.path)) != each.path
        ]

    async def _dispatch_request(
        self, route_key: tuple[str, str], request: web.Request
    ) -> web.StreamResponse:
        if (task := request.match_info["task"]) not in self._handlers:
            # A shared request has no token of its own, so its sites must be answered singly.
            if shared_digests := request[EXCHANGE].head.shared_tokens:
                raise DeferredAnswerError(ExcludedTokens(list(shared_digests)))
            # Only the holder of a token learns which tasks exist.
            await confirm_token(self._store, request.get(TOKEN_SHA256, ""))
            routes = await self._load_routes(task)
            self._handlers[task] = {(r.method, r.path): cast(Handler, r.handler) for r in routes}
        try:
            with bind_task_name(task):
                return await self._handlers[task][route_key](request)
        except ApiError as error:
            return create_problem_response(error, task)
