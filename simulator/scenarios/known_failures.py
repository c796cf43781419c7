"""The scenarios that the product fails with their test_seed. pytest requires each of them to fail."""

KNOWN_FAILURES: frozenset[str] = frozenset({})
