"""JSON responses and problem documents."""

from collections.abc import Iterable
from typing import Any, TypeVar, cast

import msgspec
from aiohttp import web

from petrel.protocol.errors import PROBLEM_MEDIA_TYPE, RETRYABLE_STATUSES, ApiError, ErrorCode
from petrel.protocol.tasks import DEFAULT_TASK, add_task_option
from petrel.server.concurrency import run_on_cpu

Item = TypeVar("Item")


async def encode_items(items: Iterable[Item]) -> list[Item]:
    """Consume `items` in a thread, and return their JSON, which only a response can contain.

    A single call of msgspec would hold the GIL for the whole list.
    """
    encoded = await run_on_cpu(lambda: [msgspec.Raw(msgspec.json.encode(each)) for each in items])
    return cast(list[Item], encoded)


def create_json_response(document: Any, status: int = 200) -> web.Response:
    body, headers = msgspec.json.encode(document), {"Cache-Control": "no-store"}
    return web.Response(body=body, status=status, content_type="application/json", headers=headers)


def create_problem_response(error: ApiError, task: str = DEFAULT_TASK) -> web.Response:
    problem = error.to_problem()
    # A detail may quote a header whose bytes are not UTF-8.
    detail = add_task_option(problem.detail, task).encode(errors="replace").decode()
    response = create_json_response(msgspec.structs.replace(problem, detail=detail), problem.status)
    response.content_type = PROBLEM_MEDIA_TYPE
    if problem.status in RETRYABLE_STATUSES:
        response.headers["Retry-After"] = "1"
    if error.code is ErrorCode.INVALID_TOKEN:
        response.headers["WWW-Authenticate"] = "Bearer"
    response.headers.update(error.response_headers)
    return response


def create_internal_error_response() -> web.Response:
    error = ApiError(ErrorCode.INTERNAL_ERROR, "unexpected error; see the node's log")
    response = create_problem_response(error)
    response.force_close()
    return response
