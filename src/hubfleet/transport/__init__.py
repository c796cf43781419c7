"""Authenticated connections, framing, requests and flow control."""
