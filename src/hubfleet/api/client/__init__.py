"""The blocking clients of the HTTP API."""
