"""The dashboard's static files. They hold no data, so they need no token."""

from importlib.resources import files

from aiohttp import web

from petrel.protocol.errors import ApiError, ErrorCode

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


async def get_dashboard_file(request: web.Request) -> web.Response:
    name = request.match_info.get("file", "index.html")
    if name not in MEDIA_TYPES:
        raise ApiError(ErrorCode.NOT_FOUND, "the dashboard has no such file")
    body = (files(__package__) / "static" / name).read_bytes()
    return web.Response(body=body, content_type=MEDIA_TYPES[name], charset="utf-8", headers=HEADERS)
