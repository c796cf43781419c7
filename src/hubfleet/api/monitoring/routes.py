"""The routes of the diagnosis and the dashboard."""

import asyncio
from importlib.resources import files

from aiohttp import web

from hubfleet.api.monitoring.access import ASSET_PATH, OVERVIEW_PATH, PAGE_PATH, REDIRECTS
from hubfleet.api.monitoring.monitor import FleetMonitor
from hubfleet.api.monitoring.views import DEFAULT_SITE_ROUND_COUNT, MAX_SITE_ROUND_COUNT
from hubfleet.api.routes.bodies import create_json_response
from hubfleet.api.routes.parameters import MAX_ROUND_NUMBER, parse_integer, read_query
from hubfleet.api.schema import BadRequestError
from hubfleet.errors import NotFoundError

_CONTENT_TYPES = {
    "index.html": "text/html",
    "style.css": "text/css",
    "icon.svg": "image/svg+xml",
    **dict.fromkeys(("main.js", "dom.js", "charts.js", "panels.js", "tables.js"), "text/javascript"),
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

    async def get_times(request: web.Request) -> web.Response:
        round_number = parse_integer("round", request.match_info["round"], 0, MAX_ROUND_NUMBER, NotFoundError)
        return create_json_response(await monitor.fetch_times(round_number))

    async def list_sites(request: web.Request) -> web.Response:
        text = read_query(request, ("last",)).get("last", str(DEFAULT_SITE_ROUND_COUNT))
        round_count = parse_integer("last", text, 1, MAX_SITE_ROUND_COUNT, BadRequestError)
        return create_json_response(await monitor.fetch_sites(round_count))

    async def list_expired_updates(request: web.Request) -> web.Response:
        return create_json_response(await monitor.fetch_expired_updates())

    async def list_replaced_updates(request: web.Request) -> web.Response:
        round_number = parse_integer("round", request.match_info["round"], 0, MAX_ROUND_NUMBER, NotFoundError)
        return create_json_response(await monitor.fetch_replaced_updates(round_number))

    return [
        web.get("/v1/health", get_health),
        web.get("/v1/rounds/{round}/times", get_times),
        web.get("/v1/rounds/{round}/replaced-updates", list_replaced_updates),
        web.get("/v1/sites", list_sites),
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
