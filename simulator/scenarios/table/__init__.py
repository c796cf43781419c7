"""Every scenario, by name. Each module has one group."""

from simulator.scenarios.table import (
    aggregation,
    black_holes,
    capacity,
    catch_up,
    commit_gap,
    compact,
    failover,
    slow_links,
)

SCENARIOS = {
    f"{group.__name__.rpartition('.')[2].replace('_', '-')}/{scenario.name}": scenario
    for group in (aggregation, failover, slow_links, commit_gap, catch_up, black_holes, capacity, compact)
    for scenario in group.list_scenarios()
}
