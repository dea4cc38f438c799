"""Every route of a running node, from its OpenAPI document, with acceptable parameters."""

import io
import re
import secrets
from dataclasses import dataclass

import numpy as np

from tests.admin.operator_support import create_predictions
from tests.admin.small_network import SHAPE
from tests.server.raw_http import RawConnection


@dataclass(frozen=True)
class ApiRoute:
    method: str
    path_template: str
    operation: dict

    @property
    def tag(self):
        return self.operation["tags"][0]

    @property
    def has_body(self):
        return "requestBody" in self.operation

    def list_parameters(self, location):
        return [p["name"] for p in self.operation.get("parameters", []) if p["in"] == location]

    def format_path(self, values):
        return re.sub(r"{(\w+)}", lambda match: str(values.get(match[1], 1)), self.path_template)


def list_routes(credentials):
    with RawConnection(credentials) as connection:
        paths = connection.send_request("GET /openapi.json")[2]["paths"]
    return [
        ApiRoute(method.upper(), path, operation)
        for path, operations in paths.items()
        for method, operation in operations.items()
    ]


def prepare_request(operator, credentials, route):
    """Return the path values, headers and body with which the node reads the whole request."""
    values, headers = {"round": operator.get_current_round().round}, {}
    if not route.path_template.startswith("/v1/rounds/{round}/upload"):
        return values, headers, b"{}\n" if route.has_body else b""
    np.save(buffer := io.BytesIO(), create_predictions(SHAPE, 0))
    headers = {
        "Idempotency-Key": secrets.token_hex(8),
        "Petrel-Proxy-Set": operator.get_proxy_set().id,
        "Upload-Length": buffer.tell(),
        "Upload-Offset": 0,
    }
    if "upload_id" in route.list_parameters("path"):
        with RawConnection(credentials) as connection:
            response = connection.send_request(
                f"POST /v1/rounds/{values['round']}/uploads", headers
            )
        values["upload_id"] = response[2]["upload_id"]
    return values, headers, buffer.getvalue() if route.has_body else b""
