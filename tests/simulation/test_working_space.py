"""The space that the archive leaves free is enough for a hub, and updates leave a part of it to voting (rule S9)."""

from hubfleet.distribution import archive_space
from hubfleet.ledger.roster import Settings
from hubfleet.storage.spare_files import MIN_FREE_BYTES
from simulator import FleetConfig, Simulation, create_sites
from tests.simulation.internals import list_site_tree
from tests.simulation.test_membership import PERIODIC


def test_hub_of_many_one_peer_sites_stays_within_the_working_space():
    settings = Settings(round_period=0.0, collect_timeout=15.0, hub_count=1)
    with Simulation(FleetConfig(create_sites(*[1] * 24), settings, training_time=0.3)) as simulation:
        simulation.start_all()
        peak_bytes = 0
        while simulation.history.latest_round < 2:
            simulation.run_for(0.02)
            peak_bytes = max(peak_bytes, *(host.disk.files.count_used_bytes() for host in simulation.hosts))

        working_count = archive_space.count_working_rounds(simulation.hosts[0].ledger.roster)
        assert archive_space.WORKING_ROUND_COUNT < peak_bytes / len(simulation.initial_model) <= working_count


def test_bare_quorum_commits_although_its_updates_exceed_the_space_of_their_holder():
    config = FleetConfig(
        create_sites(20), PERIODIC, irregular_update_probability=0.0, coordinates_per_peer=1024
    )
    with Simulation(config) as simulation:
        tree = list_site_tree(simulation, "s0", base_round=2)
        quorum = tree[-simulation.roster.quorum_size :]
        holder = quorum[0]  # Without the peers before it, all others fall back to this one.
        holder.set_disk_capacity(MIN_FREE_BYTES)  # It then keeps no spare files.
        simulation.start_all()
        simulation.wait_for_round(2, simulation.hosts)

        holder.set_disk_capacity(12 * len(simulation.initial_model))
        for host in simulation.list_other_hosts(quorum):
            host.kill()
        simulation.run_until(lambda: holder.peer.components.state.storage_error, 30, "a refused vector")
        simulation.run_until(lambda: holder.ledger.round == 3, 90, "round 3")

        view = simulation.call_peer(holder, lambda peer: peer.get_round(3))
        assert {update.peer for update in view.updates} == {host.name for host in quorum}
        simulation.finish()
