"""The scenarios that the product fails on some or all seeds. pytest marks them as expected to fail."""

KNOWN_FAILURES: frozenset[str] = frozenset(
    {
        "capacity/sweep-100-percent",
        "capacity/sweep-100-percent-client-loops",
        "failover/H3-hubs-receive-only-heartbeats",
    }
)
