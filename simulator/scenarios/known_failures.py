"""The scenarios that the product fails with their test_seed. pytest requires each of them to fail."""

KNOWN_FAILURES: frozenset[str] = frozenset(
    {
        "capacity/eight-boxes-at-10-mbit",
        "capacity/reference-stalls-of-2-s",
        "capacity/sweep-140-percent",
        "capacity/sweep-100-percent",
        "capacity/sweep-100-percent-client-loops",
        "capacity/sweep-70-percent",
        "capacity/sweep-50-percent",
        "capacity/sweep-35-percent",
        "capacity/sweep-25-percent",
        "capacity/sweep-25-percent-client-loops",
        "catch-up/fast-neighbour-congested",
        "failover/H2-fastest-sites-cut-others-slow",
        "failover/H3-hubs-receive-only-heartbeats",
        "slow-links/holder-downlink-slow-after-slow-uplink",
        "slow-links/relay-port-slow-after-acknowledgement",
        "slow-links/slow-site-stated-rate-missing",
    }
)
