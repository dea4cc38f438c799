"""The dashboard's static files, and what it shows without a quorum. Neither needs a token."""

from dataclasses import dataclass
from importlib.resources import files
from pathlib import PurePath

from aiohttp import web

from petrel.protocol.errors import NotFoundError
from petrel.protocol.operator.problems import Reachability
from petrel.rpc.peers import Peers
from petrel.server.health import NodeHealth
from petrel.server.http.access import PUBLIC
from petrel.server.http.openapi import Content
from petrel.server.http.routes import route

MEDIA_TYPES = {".html": "text/html", ".css": "text/css", ".js": "text/javascript"}
FILE_BODIES = {path.name: path.read_bytes() for path in (files(__package__) / "static").iterdir()}
HEADERS = {
    "Content-Security-Policy": (
        "default-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; "
        "frame-ancestors 'none'"
    ),
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "no-cache",
}
PAGE = Content("The page.", media_types=["text/html"])


@dataclass(frozen=True)
class DashboardHandlers:
    health: NodeHealth
    peers: Peers

    @route("GET", "/", PUBLIC, responses={200: PAGE})
    async def get_root_page(self) -> web.Response:
        """The same as /dashboard."""
        return await self.get_dashboard()

    @route("GET", "/dashboard/", PUBLIC, responses={200: PAGE})
    async def get_directory_page(self) -> web.Response:
        """The same as /dashboard."""
        return await self.get_dashboard()

    @route("GET", "/dashboard", PUBLIC, responses={200: PAGE})
    async def get_dashboard(self) -> web.Response:
        """The dashboard, which asks for an operator token."""
        return await self.get_dashboard_file("index.html")

    @route("GET", "/dashboard/reachability", PUBLIC)
    async def get_reachability(self) -> Reachability:
        """The nodes that this one cannot reach. It needs no quorum, unlike a token's check."""
        node_ids, own_index = self.health.get_membership().node_ids, self.peers.node_index
        unreachable_nodes = sorted(set(node_ids) - {own_index, *self.peers.statuses})
        reason = self.health.get_unready_reason()
        return Reachability(own_index, len(node_ids), unreachable_nodes, reason)

    @route(
        "GET",
        "/dashboard/{file}",
        PUBLIC,
        responses={200: Content("The file.", media_types=sorted(MEDIA_TYPES.values()))},
    )
    async def get_dashboard_file(self, file: str) -> web.Response:
        """A script or style sheet of the dashboard."""
        if file not in FILE_BODIES:
            raise NotFoundError("the dashboard has no such file")
        media_type = MEDIA_TYPES[PurePath(file).suffix]
        return web.Response(
            body=FILE_BODIES[file], content_type=media_type, charset="utf-8", headers=HEADERS
        )
