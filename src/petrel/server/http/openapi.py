"""Assembly of an OpenAPI 3.1 document from descriptions of operations."""

import re
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from importlib.metadata import version
from typing import Any

import msgspec

from petrel.protocol.errors import PROBLEM_MEDIA_TYPE, ErrorCode, Problem
from petrel.protocol.tasks import get_task_route

JSON_MEDIA_TYPE = "application/json"
BINARY_MEDIA_TYPE = "application/octet-stream"
REFERENCE_TEMPLATE = "#/components/schemas/{name}"
BINARY_SCHEMA = {"type": "string", "format": "binary"}


@dataclass(frozen=True)
class Parameter:
    """`location` is `path`, `query` or `header`; `type` is anything that msgspec describes."""

    name: str
    location: str
    type: Any
    description: str
    is_required: bool = True


@dataclass(frozen=True)
class Content:
    """A body: `type` in a JSON media type, and bytes in any other of `media_types`."""

    description: str
    type: Any = None
    media_types: Sequence[str] = (JSON_MEDIA_TYPE,)


@dataclass(frozen=True)
class Operation:
    """`tag` names the caller: `public` needs no token."""

    method: str
    path: str
    name: str
    tag: str
    summary: str
    responses: Mapping[int, Content]
    parameters: Sequence[Parameter] = field(default=())
    request: Content | None = None


def create_document(operations: Sequence[Operation]) -> dict[str, Any]:
    types = [Problem]
    for operation in operations:
        parts = [*operation.parameters, operation.request, *operation.responses.values()]
        types += [part.type for part in parts if part and part.type]
    type_schemas, components = msgspec.json.schema_components(
        types, ref_template=REFERENCE_TEMPLATE
    )
    schemas = dict(zip(types, type_schemas, strict=True))
    components["Problem"]["properties"]["code"]["enum"] = [code.value for code in ErrorCode]
    paths: dict[str, dict[str, Any]] = {}
    for operation in operations:
        path_item = paths.setdefault(operation.path, {})
        path_item[operation.method.lower()] = _describe_operation(operation, schemas)
    return {
        "openapi": "3.1.0",
        "info": {"title": "Petrel", "version": version("petrel-distill")},
        "security": [{"bearer": []}],
        "paths": paths,
        "components": {
            "schemas": components,
            "securitySchemes": {"bearer": {"type": "http", "scheme": "bearer"}},
        },
    }


def encode_document(document: Mapping[str, Any], task: str) -> bytes:
    paths = {get_task_route(task, path): item for path, item in document["paths"].items()}
    return msgspec.json.encode({**document, "paths": paths})


def _describe_operation(operation: Operation, schemas: Mapping[Any, Any]) -> dict[str, Any]:
    def describe_content(content: Content) -> dict[str, Any]:
        is_json = {name: content.type and name.endswith("json") for name in content.media_types}
        media_types = {
            name: {"schema": schemas[content.type] if is_json[name] else BINARY_SCHEMA}
            for name in content.media_types
        }
        return {"description": content.description, "content": media_types}

    problem = Content("A refusal. Its `code` is stable.", Problem, [PROBLEM_MEDIA_TYPE])
    responses = {str(status): content for status, content in operation.responses.items()}
    responses |= {"4XX": problem, "5XX": problem}
    description: dict[str, Any] = {
        "operationId": operation.name,
        "tags": [operation.tag],
        "summary": re.sub(r"\s+", " ", operation.summary),
        "parameters": [
            {
                "name": parameter.name,
                "in": parameter.location,
                "description": parameter.description,
                "required": parameter.is_required,
                "schema": schemas[parameter.type],
            }
            for parameter in operation.parameters
        ],
        "responses": {status: describe_content(body) for status, body in responses.items()},
    }
    if operation.request:
        description["requestBody"] = describe_content(operation.request) | {"required": True}
    if operation.tag == "public":
        description["security"] = []
    return description
