"""The scenarios that the product fails on some or all seeds. pytest marks them as expected to fail."""

KNOWN_FAILURES: frozenset[str] = frozenset(
    {
        "capacity/sweep-100-percent",
        "capacity/sweep-100-percent-client-loops",
        "compact/coordinator-uplink-1.5-mbit-in-mid-spread",
        "failover/H3-hubs-receive-only-heartbeats",
        "slow-links/slow-site-stated-rate-too-low",
    }
)
