"""The file `seeds` of a peer directory, on real processes."""

from contextlib import closing

from hubfleet.ledger.roster import Settings
from tests.cluster.operated_fleet import OperatedFleet
from tests.unit.test_provisioning import MODEL


def test_running_peers_connect_through_a_seed_after_every_address_has_changed(tmp_path):
    settings = Settings(round_period=1.0, collect_timeout=2.0, heartbeat_interval=0.5)
    with closing(OperatedFleet(tmp_path, {"a": 2, "b": 2, "c": 2}, settings)) as fleet:
        names = ["a-1", "b-1", "c-1"]
        new_addresses = {name: fleet.addresses[name.replace("1", "2")][0] for name in names}
        fleet.provision(names, MODEL)
        for name in names:
            path = fleet.get_peer_directory(name) / "peer.toml"
            path.write_text(path.read_text().replace(fleet.addresses[name][0], new_addresses[name]))
        fleet.start(*names)

        for name in names[1:]:
            (fleet.get_peer_directory(name) / "seeds").write_text(new_addresses["a-1"])

        fleet.wait_until_voting(*names)
        fleet.run_script(
            f"hubfleet members update a-1 --address {new_addresses['a-1']}",
            HUBFLEET_PEER_DIRECTORY=str(fleet.get_peer_directory("b-1")),
        )
        assert f"peer a-1 answers at {new_addresses['a-1']}" in (tmp_path / "b-1.log").read_text()
