"""Scenario files, and the choices that faults make."""

import random
from pathlib import Path

import pytest

from hubfleet.errors import ConfigurationError
from hubfleet.provisioning.validation import validate_settings
from testbed.measurements import compute_link_bound
from testbed.processes import REPOSITORY_ROOT
from testbed.runner import build_inventory_sites
from testbed.scenario import build_sites, read_scenario
from testbed.targets import build_blocked_pairs, select_sites

SCENARIO_DIRECTORY = REPOSITORY_ROOT / "testbed" / "scenarios"


@pytest.mark.parametrize("path", sorted(SCENARIO_DIRECTORY.glob("*.toml")), ids=lambda path: path.stem)
def test_shipped_scenario_is_valid(path: Path) -> None:
    scenario = read_scenario(path)
    peer_count = sum(site.peer_count for site in build_sites(scenario.fleet))

    validate_settings(scenario.settings, peer_count)
    assert peer_count >= 3


def test_overrides_apply_on_top_of_the_extended_file() -> None:
    overrides = ["faults.0.action=pause", "fleet.rate_scale=0.5", "fleet.inventory_rates=none"]

    scenario = read_scenario(SCENARIO_DIRECTORY / "f1.toml", overrides)

    assert (scenario.faults[0].action, scenario.fleet.inventory_rates) == ("pause", "none")
    assert build_sites(scenario.fleet)[0].uplink_mbit == 25


@pytest.mark.parametrize(
    ("override", "message"),
    [
        ("fleet.peer_cont=5", "peer_cont"),
        ("settings.hubs=5", "hubs"),
        ("fleet.peer_count=2", "peer_count"),
        ("faults.3.action=kill", "no table"),
        ("faults.0.time=1", "exactly one of round and time"),
        ("faults.0.file_pattern=../*", "inside the data directory"),
        ("network.provider=loopback", "partition"),
        ("seed", "KEY=VALUE"),
    ],
)
def test_bad_override_names_its_cause(override: str, message: str) -> None:
    with pytest.raises(ConfigurationError, match=message):
        read_scenario(SCENARIO_DIRECTORY / "f2.toml", [override])


def test_link_bound_and_wrong_rates_of_the_200_peer_fleet() -> None:
    scenario = read_scenario(SCENARIO_DIRECTORY / "sites-200.toml", ["fleet.inventory_rates=wrong"])
    sites = build_sites(scenario.fleet)

    assert compute_link_bound(scenario, sites, 80_000_000) == pytest.approx(64 + 640 / 30)
    told = {site.name: site.uplink_mbit for site in build_inventory_sites(scenario, sites)}
    assert all(told[site.name] == 500 for site in sites if site.uplink_mbit == 10)


@pytest.mark.parametrize("seed", range(5))
def test_whole_sites_make_up_the_share(seed: int) -> None:
    sites = build_sites(read_scenario(SCENARIO_DIRECTORY / "sites-1000.toml").fleet)
    site_by_peer = {f"{site.name}-{index}": site.name for site in sites for index in range(site.peer_count)}

    selected = select_sites(
        site_by_peer, 0.3, random.Random(seed), required=["yard000"], excluded=["yard001"]
    )

    assert 295 <= sum(site in selected for site in site_by_peer.values()) <= 300
    assert "yard000" in selected and "yard001" not in selected


@pytest.mark.parametrize(
    ("shape", "expected"),
    [
        ("sides", ["ab ac ba ca"]),
        ("one_way", ["ab ac"]),
        ("three_way", ["ab ac ba bc ca cb"]),
        ("two_sites", ["ab ba", "ac ca"]),
    ],
)
def test_partition_shapes(shape: str, expected: list[str]) -> None:
    pairs = build_blocked_pairs(shape, {"a"}, "abc", random.Random(0))

    assert " ".join(sorted(map("".join, pairs))) in expected
