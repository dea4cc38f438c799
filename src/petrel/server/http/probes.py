"""The routes for load balancers and tools. They need no token."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Annotated

from aiohttp import web
from msgspec import Meta

from petrel.protocol.errors import UnavailableError
from petrel.protocol.tasks import DEFAULT_TASK, TASK_NAME_PATTERN
from petrel.server.health import NodeHealth
from petrel.server.http.access import PUBLIC
from petrel.server.http.openapi import JSON_MEDIA_TYPE, Content
from petrel.server.http.routes import route

TaskName = Annotated[str, Meta(pattern=f"^{TASK_NAME_PATTERN.pattern}$"), "Any task's name."]


@dataclass(frozen=True)
class ProbeHandlers:
    health: NodeHealth

    @route("GET", "/healthz", PUBLIC)
    async def get_liveness(self) -> dict[str, str]:
        """Succeeds while the process answers."""
        return {"status": "alive"}

    @route("GET", "/readyz", PUBLIC)
    async def get_readiness(self) -> dict[str, str]:
        """Succeeds while the node has a quorum and the latest version; else 503 with the reason."""
        if reason := self.health.get_unready_reason():
            raise UnavailableError(reason)
        return {"status": "ready"}


@dataclass(frozen=True)
class DocumentHandlers:
    encode_document: Callable[[str], bytes]
    """It takes the name of a task."""

    @route("GET", "/openapi.json", PUBLIC, responses={200: Content("OpenAPI 3.1.", dict)})
    async def get_openapi_document(self, task: TaskName = DEFAULT_TASK) -> web.Response:
        """This document, with the paths of `task`."""
        return web.Response(body=self.encode_document(task), content_type=JSON_MEDIA_TYPE)
