"""A refusal is final, and an accepted setting can be changed again."""

from hubfleet.ledger.roster import Settings
from tests.simulation.test_membership import PERIODIC, commit_change, run_fleet, run_rounds
from tests.simulation.test_removal_checks import get_refusal


def test_restarted_peer_refuses_no_change_that_the_open_round_has():
    with run_fleet(*[1] * 9, settings=PERIODIC, is_audited=False) as simulation:
        simulation.run_for(20.0)
        via, *leaving = simulation.list_other_hosts(simulation.find_hosts_with_role("hub"))[:3]
        signed = simulation.operator.sign_change(via, removed=leaving)

        def submit_change(*flags):
            return simulation.call_peer(via, lambda peer: peer.changes.submit(signed, 0.1, *flags))

        while not submit_change().waiting_for.startswith("round"):
            pass
        (coordinator,) = simulation.find_hosts_with_role("coordinator")
        coordinator.peer.driver.coordinator.round._propose_reported_model = lambda *arguments: None
        for host in (via, *leaving):
            host.kill()
        via.start()
        deadline = simulation.now + 15.0
        while simulation.now < deadline:
            assert submit_change(False, True).state == "pending"
        del coordinator.peer.driver.coordinator.round._propose_reported_model

        simulation.run_until(lambda: submit_change(False, True).round, 60, "the commit")


def test_heartbeat_interval_below_the_round_trip_time_is_refused():
    with run_fleet(*[1] * 5, wan_latency=0.3) as simulation:
        settings = Settings(0.0, 15.0, heartbeat_interval=0.1)
        assert "below the round-trip time" in get_refusal(simulation, simulation.hosts[0], settings=settings)


def test_huge_stored_timeout_can_be_corrected():
    with run_fleet(3, 2, is_audited=False) as simulation:
        commit_change(simulation, simulation.hosts[0], settings=Settings(0.0, 1e20))
        run_rounds(simulation, 1)
        commit_change(simulation, simulation.hosts[0], settings=Settings(0.0, 15.0))


def test_heartbeat_interval_is_lowered_while_a_member_is_off_and_rounds_are_short():
    with run_fleet(2, 2, 2, training_time=0.01, wan_latency=0.005, is_audited=False) as simulation:
        simulation.hosts[-1].lose_power()
        run_rounds(simulation, 10)

        commit_change(simulation, simulation.hosts[0], settings=Settings(0.0, 15.0, heartbeat_interval=1.0))
