"""The routes of the diagnosis and the dashboard."""

import asyncio
from importlib.resources import files

from aiohttp import web

from hubfleet.api.monitoring.access import ASSET_PATH, OVERVIEW_PATH, PAGE_PATH, REDIRECTS
from hubfleet.api.monitoring.monitor import FleetMonitor
from hubfleet.api.routes.bodies import create_json_response
from hubfleet.errors import NotFoundError

_CONTENT_TYPES = {
    "index.html": "text/html",
    "style.css": "text/css",
    "icon.svg": "image/svg+xml",
    **dict.fromkeys(("main.js", "dom.js", "charts.js", "panels.js"), "text/javascript"),
}
_STATIC_HEADERS = {
    # Trusted types make the browser refuse any string that a script passes as HTML.
    "Content-Security-Policy": (
        "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; "
        "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"
    ),
    "X-Content-Type-Options": "nosniff",
    "Referrer-Policy": "no-referrer",
    "Cache-Control": "no-cache",
}


def list_monitoring_routes(monitor: FleetMonitor) -> list[web.RouteDef]:
    async def get_health(request: web.Request) -> web.Response:
        return create_json_response(await monitor.fetch_health())

    async def get_overview(request: web.Request) -> web.Response:
        response = create_json_response(await monitor.fetch_overview())
        response.headers["Cache-Control"] = "no-store"
        response.enable_compression()  # The page may be watched over a site's slow uplink.
        return response

    async def list_expired_updates(request: web.Request) -> web.Response:
        return create_json_response(await monitor.fetch_expired_updates())

    return [
        web.get("/v1/health", get_health),
        web.get("/v1/expired-updates", list_expired_updates),
        web.get(OVERVIEW_PATH, get_overview),
        web.get(PAGE_PATH, _get_static_file),
        web.get(ASSET_PATH, _get_static_file),
        *(web.get(path, _redirect_to_page) for path in REDIRECTS),
    ]


async def _redirect_to_page(request: web.Request) -> web.Response:
    return web.Response(status=302, headers={"Location": REDIRECTS[request.path]})


async def _get_static_file(request: web.Request) -> web.Response:
    name = request.match_info.get("name", "index.html")
    if name not in _CONTENT_TYPES:
        raise NotFoundError(f"the dashboard has no file {name!r}")
    body = await asyncio.to_thread((files(__package__) / "static" / name).read_bytes)
    return web.Response(
        body=body, content_type=_CONTENT_TYPES[name], charset="utf-8", headers=_STATIC_HEADERS
    )
