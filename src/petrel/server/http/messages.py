"""Reading parameters from requests, and writing JSON responses."""

from collections.abc import Mapping
from typing import Any

import msgspec
from aiohttp import web

from petrel.protocol.errors import PROBLEM_MEDIA_TYPE, RETRYABLE_STATUSES, ApiError, ErrorCode
from petrel.server.services import Services

CONTEXT = web.AppKey("context", Services)
MAX_DIGIT_COUNT = 15


def create_json_response(document: Any, status: int = 200) -> web.Response:
    body, headers = msgspec.json.encode(document), {"Cache-Control": "no-store"}
    return web.Response(body=body, status=status, content_type="application/json", headers=headers)


def create_problem_response(error: ApiError) -> web.Response:
    problem = error.to_problem()
    # A detail may quote a header whose bytes are not UTF-8.
    detail = problem.detail.encode(errors="replace").decode()
    response = create_json_response(msgspec.structs.replace(problem, detail=detail), problem.status)
    response.content_type = PROBLEM_MEDIA_TYPE
    if problem.status in RETRYABLE_STATUSES:
        response.headers["Retry-After"] = "1"
    if error.code is ErrorCode.INVALID_TOKEN:
        response.headers["WWW-Authenticate"] = "Bearer"
    return response


def get_required(values: Mapping[str, str], name: str) -> str:
    """Return a header, or a path or query parameter; raise INVALID_REQUEST if it is absent."""
    if not values.get(name):
        raise ApiError(ErrorCode.INVALID_REQUEST, f"{name} is required")
    return values[name]


def get_integer(values: Mapping[str, str], name: str, minimum: int = 0) -> int:
    text = get_required(values, name)
    if (
        not (text.isascii() and text.isdigit() and len(text) <= MAX_DIGIT_COUNT)
        or int(text) < minimum
    ):
        raise ApiError(
            ErrorCode.INVALID_REQUEST,
            f"{name} is {text[:40]!r}; expected an integer from {minimum}",
        )
    return int(text)
