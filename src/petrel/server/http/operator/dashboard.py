"""The dashboard's static files. They hold no data, so they need no token."""

from importlib.resources import files

from aiohttp import web

from petrel.protocol.errors import NotFoundError
from petrel.server.http.access import PUBLIC
from petrel.server.http.openapi import Content
from petrel.server.http.routes import route

MEDIA_TYPES = {
    "index.html": "text/html",
    "dashboard.css": "text/css",
    "dashboard.js": "text/javascript",
    "views.js": "text/javascript",
}
HEADERS = {
    "Content-Security-Policy": (
        "default-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; "
        "frame-ancestors 'none'"
    ),
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "no-cache",
}


class DashboardHandlers:
    @route(
        "GET",
        "/dashboard",
        PUBLIC,
        responses={200: Content("The page.", media_types=["text/html"])},
    )
    async def get_dashboard(self) -> web.Response:
        """The dashboard, which asks for an operator token."""
        return await self.get_dashboard_file("index.html")

    @route(
        "GET",
        "/dashboard/{file}",
        PUBLIC,
        responses={200: Content("The file.", media_types=sorted(set(MEDIA_TYPES.values())))},
    )
    async def get_dashboard_file(self, file: str) -> web.Response:
        """A script or style sheet of the dashboard."""
        if file not in MEDIA_TYPES:
            raise NotFoundError("the dashboard has no such file")
        body = (files(__package__) / "static" / file).read_bytes()
        return web.Response(
            body=body, content_type=MEDIA_TYPES[file], charset="utf-8", headers=HEADERS
        )
