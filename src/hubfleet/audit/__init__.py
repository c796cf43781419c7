"""Read-only checks of a live fleet, through the HTTP API."""
