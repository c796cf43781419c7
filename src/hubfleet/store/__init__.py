"""The records and models on this peer's disk."""
