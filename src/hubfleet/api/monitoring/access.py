"""How a browser gets in: a page without data, and a token that opens only the dashboard's one route."""

import hmac

PAGE_PATH = "/dashboard"
ASSET_PATH = "/dashboard/{name}"
OVERVIEW_PATH = "/v1/overview"
REDIRECTS = {"/": "dashboard", "/dashboard/": "../dashboard"}
"""Relative locations of PAGE_PATH, like the page's own URLs."""
STATIC_PATHS = frozenset({PAGE_PATH, ASSET_PATH, *REDIRECTS})


def derive_dashboard_token(api_token: str) -> str:
    """Return the token for OVERVIEW_PATH. api_token, which can submit updates, cannot be computed from it."""
    return hmac.digest(api_token.encode(), b"hubfleet dashboard", "sha256").hex()[:32]


def build_dashboard_url(api_address: str, api_token: str) -> str:
    """The token is in the fragment, which a browser sends to no server."""
    return f"http://{api_address}{PAGE_PATH}#token={derive_dashboard_token(api_token)}"
