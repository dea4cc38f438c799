"""Bounds on the parts of a request head that the node's main process parses.

The node charges each request a constant CPU time, but aiohttp's router and header parsers take
linear or quadratic time. A byte worker therefore refuses a larger head before forwarding it.
"""

from aiohttp import web

from petrel.protocol.errors import InvalidInputError

MAX_PATH_LENGTH = 256
MAX_PATH_SEGMENT_COUNT = 16
MAX_QUERY_LENGTH = 1024
MAX_QUERY_PARAMETER_COUNT = 16
MAX_PARSED_HEADER_LENGTH = 512
PARSED_HEADER_PREFIXES = ("content-", "idempotency-key", "if-", "petrel-", "range", "repr-digest")
"""Other headers, such as a proxy's cookies, are only copied or hashed."""


def check_head_limits(request: web.BaseRequest) -> None:
    """Raises InvalidInputError. The path and the query are measured while percent-encoded."""
    path, query = request.rel_url.raw_path, request.rel_url.raw_query_string
    _check_size("the path", len(path), MAX_PATH_LENGTH, "characters")
    _check_size("the path", path.count("/"), MAX_PATH_SEGMENT_COUNT, "segments")
    _check_size("the query", len(query), MAX_QUERY_LENGTH, "characters")
    _check_size("the query", query.count("&") + 1, MAX_QUERY_PARAMETER_COUNT, "parameters")
    for name, value in request.headers.items():
        if name.lower().startswith(PARSED_HEADER_PREFIXES):
            _check_size(name[:40], len(value), MAX_PARSED_HEADER_LENGTH, "characters")


def _check_size(part_name: str, size: int, max_size: int, unit: str) -> None:
    if size > max_size:
        raise InvalidInputError(f"{part_name} has {size} {unit}; expected at most {max_size}")
