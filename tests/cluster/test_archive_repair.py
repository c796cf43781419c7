"""Rule S9 on real peers: what an outage must not copy, and what a return must not hash."""

import time
from collections import Counter
from contextlib import closing
from pathlib import Path

from hubfleet.ledger.roster import Settings
from hubfleet.model.files import encode_weights
from testbed.fleet import Fleet
from testbed.network.loopback import LoopbackNetwork
from testbed.scenario import FleetTable, build_sites
from tests.cluster import slow_disk
from tests.cluster.workload import NO_COLLECT_TIMEOUT, Workload, WorkloadFactory, create_tensors, wait_until

OBSERVED_HEARTBEATS = 20
"""Five repair intervals, and three times the time that shows an outage."""


def list_copies(fleet: Fleet, last_round: int) -> set[tuple[str, int]]:
    """Return the peer and the round of each archived model up to last_round."""
    copies = (
        (name, int(path.name[:10]))
        for name in fleet.names
        for path in fleet.stores[name].path.glob("archive/*.safetensors")
    )
    return {(name, number) for name, number in copies if number <= last_round}


def wait_for_five_copies(fleet: Fleet, last_round: int) -> set[tuple[str, int]]:
    def list_settled_copies() -> set[tuple[str, int]] | None:
        copies = list_copies(fleet, last_round)
        is_settled = Counter(number for _, number in copies) == dict.fromkeys(range(last_round + 1), 5)
        return copies if is_settled else None

    return wait_until(list_settled_copies, f"each round up to {last_round} has 5 archive copies")


def list_site(fleet: Fleet, index: int) -> list[str]:
    site = sorted(set(fleet.site_by_peer.values()))[index]
    return [name for name in fleet.names if fleet.site_by_peer[name] == site]


def test_outage_of_a_site_copies_no_old_round(
    create_workload: WorkloadFactory,
) -> None:
    workload = create_workload(peer_count=15, site_count=5, collect_timeout=NO_COLLECT_TIMEOUT)
    fleet = workload.fleet
    last_round = workload.run_rounds(8) - 2
    copies, observed_seconds = wait_for_five_copies(fleet, last_round), OBSERVED_HEARTBEATS * 0.4

    fleet.kill(*list_site(fleet, 0))
    end_time = time.monotonic() + observed_seconds
    workload.run_rounds(12)
    time.sleep(max(0.0, end_time - time.monotonic()))
    assert list_copies(fleet, last_round) == copies, "the rounds of an absent site were copied"

    fleet.start(*list_site(fleet, 0))
    workload.wait_until_voting(*fleet.names)
    wait_for_five_copies(fleet, workload.run_rounds(2) - 2)


def test_site_without_a_quorum_copies_no_round(create_workload: WorkloadFactory) -> None:
    workload = create_workload(peer_count=20, site_count=5, collect_timeout=NO_COLLECT_TIMEOUT)
    fleet = workload.fleet
    last_round = workload.run_rounds(6) - 2
    copies = wait_for_five_copies(fleet, last_round)
    others = [name for name in fleet.names if name not in list_site(fleet, 0)]

    fleet.pause(*others)  # As silent as behind a dead WAN link.
    time.sleep(OBSERVED_HEARTBEATS * fleet.settings.heartbeat_interval)

    later_copies = list_copies(fleet, last_round)
    fleet.kill(*others)
    assert later_copies == copies


def test_copies_return_to_a_box_although_one_request_cannot_hash_them_all(tmp_path: Path) -> None:
    """The substitutes' copies take several request timeouts to hash."""
    round_count, model = 40, encode_weights(create_tensors(0))
    settings = Settings(round_period=0.0, collect_timeout=NO_COLLECT_TIMEOUT, heartbeat_interval=0.4)
    sites, switch_path = build_sites(FleetTable(6, 6)), tmp_path / "slow"
    disk = {
        "entry_point": f"{slow_disk.__name__}:run_peer_with_slow_disk",
        "switch_path": str(switch_path),
        "bytes_per_second": len(model) * 4 / settings.request_timeout,
    }
    with (
        closing(LoopbackNetwork(sites)) as network,
        closing(Fleet(tmp_path, sites, network, model, settings, disk)) as fleet,
    ):
        workload, absent = Workload(fleet), fleet.names[0]
        fleet.start(*fleet.names)
        workload.wait_until_voting(*fleet.names)
        workload.run_rounds(1)
        fleet.kill(absent)
        last_round = workload.run_rounds(round_count) - 2
        wait_until(lambda: len(list_copies(fleet, last_round)) >= 5 * last_round, "the rounds are archived")

        switch_path.touch()
        fleet.start(absent)

        def count_surplus_copies() -> int:
            return sum(count - 5 for count in Counter(n for _, n in list_copies(fleet, last_round)).values())

        wait_until(lambda: count_surplus_copies() > 0, "the box fetches its rounds")
        wait_for_five_copies(fleet, last_round)
        for name in fleet.names:
            log = (fleet.get_peer_directory(name) / slow_disk.READ_LOG_NAME).read_text()
            assert sum(map(int, log.split())) < 3 * round_count * len(model)
