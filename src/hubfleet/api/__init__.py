"""The HTTP API of a peer, and its client."""
