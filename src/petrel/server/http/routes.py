"""The `route` decorator. A handler's signature gives both its parsing and its OpenAPI description.

A parameter of a handler is, by the first rule that applies:

- the request or the caller, if its type is `web.Request` or `Caller`;
- the JSON body, if its name is `body`;
- a header, if its annotation contains `Header`;
- a path parameter, if the path contains its name;
- a query parameter.

A handler returns a response, or a message that is sent as JSON with status 200.
"""

import inspect
from collections.abc import Awaitable, Callable, Collection, Mapping, Sequence
from dataclasses import dataclass
from functools import cache
from typing import Any, TypeVar, get_args

import msgspec
from aiohttp import web

from petrel.metadata.records import Role
from petrel.protocol.errors import InvalidInputError
from petrel.server.http.access import Caller
from petrel.server.http.openapi import Content, Operation, Parameter

MAX_DIGIT_COUNT = 15

Handler = TypeVar("Handler", bound=Callable[..., Awaitable[Any]])


@dataclass(frozen=True)
class Header:
    name: str


@dataclass(frozen=True)
class Route:
    operation: Operation
    roles: Collection[Role]
    """Empty if the route needs no token."""
    max_read_age_seconds: float
    checks_proof: bool
    parameters: Mapping[str, Parameter]
    """The handler's path, query and header parameters, by argument name."""
    injected_types: Mapping[str, type]
    """`web.Request` or `Caller`, by argument name."""
    body_type: Any
    """None unless the handler takes a JSON body."""
    answer_without_quorum: Callable[[Any], web.Response] | None
    """A method that answers, with public data only, if the node cannot check the token."""

    def parse_arguments(self, request: web.Request, body: bytes) -> dict[str, Any]:
        """Raises INVALID_REQUEST."""
        arguments = {}
        try:
            for argument_name, parameter in self.parameters.items():
                name = parameter.name
                text = _get_values(request, parameter.location).get(name)
                if not text and parameter.is_required:
                    raise InvalidInputError(f"{name} is required")
                if text is not None:
                    arguments[argument_name] = _convert_text(text, parameter)
            if self.body_type is not None:
                name = "body"
                arguments[name] = msgspec.json.decode(body, type=self.body_type)
        except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
            raise InvalidInputError(f"invalid {name}: {error}") from error
        return arguments


def route(
    method: str,
    path: str,
    roles: Collection[Role],
    *,
    responses: Mapping[int, Content] | None = None,
    raw_headers: Sequence[Parameter] = (),
    raw_body: Content | None = None,
    max_read_age_seconds: float = 0,
    checks_proof: bool = False,
    answer_without_quorum: Callable[[Any], web.Response] | None = None,
) -> Callable[[Handler], Handler]:
    """Attach a Route to a method of a handler class. Its docstring is the route's summary.

    `responses` replaces the return annotation. `raw_headers` and `raw_body` describe what is
    read from the request directly. With `checks_proof`, the router verifies a cluster key's proof.
    `Authorizer.require_role` defines `max_read_age_seconds`.
    """

    def attach_route(handler: Handler) -> Handler:
        signature = inspect.signature(handler)
        _, *arguments = signature.parameters.values()
        injected_types = {
            argument.name: argument.annotation
            for argument in arguments
            if argument.annotation in (web.Request, Caller)
        }
        body = signature.parameters.get("body")
        parameters = {
            argument.name: _describe_argument(argument, path)
            for argument in arguments
            if argument is not body and argument.name not in injected_types
        }
        operation = Operation(
            method,
            path,
            handler.__name__,
            "site" if "site" in roles else "operator" if roles else "public",
            handler.__doc__ or "",
            responses or {200: Content("The result.", signature.return_annotation)},
            [*parameters.values(), *raw_headers],
            Content("The request.", body.annotation) if body else raw_body,
        )
        handler.__dict__["route"] = Route(
            operation,
            roles,
            max_read_age_seconds,
            checks_proof,
            parameters,
            injected_types,
            body.annotation if body else None,
            answer_without_quorum,
        )
        return handler

    return attach_route


def get_routes(handler_class: type) -> dict[str, Route]:
    """Return the routes by method name, in the order of definition."""
    attributes = vars(handler_class).items()
    return {name: value.route for name, value in attributes if hasattr(value, "route")}


def _describe_argument(argument: inspect.Parameter, path: str) -> Parameter:
    name, location = argument.name, "path" if f"{{{argument.name}}}" in path else "query"
    description = ""
    for item in get_args(argument.annotation):
        if isinstance(item, Header):
            name, location = item.name, "header"
        elif isinstance(item, str):
            description = item
    is_required = argument.default is argument.empty
    return Parameter(name, location, argument.annotation, description, is_required)


def _get_values(request: web.Request, location: str) -> Mapping[str, str]:
    if location == "path":
        return request.match_info
    return request.query if location == "query" else request.headers


def _convert_text(text: str, parameter: Parameter) -> Any:
    """Integers are plain digits: msgspec alone would accept `1e3` and refuse `007`."""
    if not _is_integer_type(parameter.type):
        return msgspec.convert(text, parameter.type, strict=False)
    if not (text.isascii() and text.isdigit() and len(text) <= MAX_DIGIT_COUNT):
        raise InvalidInputError(
            f"{parameter.name} is {text[:40]!r}; expected at most {MAX_DIGIT_COUNT} decimal digits"
        )
    return msgspec.convert(int(text), parameter.type)


@cache
def _is_integer_type(annotation: Any) -> bool:
    return annotation is int or any(map(_is_integer_type, get_args(annotation)))
