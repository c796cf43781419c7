"""The count of recent expiries has every expired update of the last hour, and no other."""

from hubfleet.ledger.roster import Settings
from tests.simulation.test_membership import run_fleet, run_rounds

SETTINGS = Settings(round_period=30.0, collect_timeout=15.0, max_staleness=4)


def restart_host(simulation, host):
    host.kill()
    host.start()
    run_rounds(simulation, 1)


def test_expiry_counts_for_an_hour_across_restarts():
    with run_fleet(3, 2, settings=SETTINGS) as simulation:
        host = simulation.hosts[0]

        async def report_expiry(peer):
            peer.components.expiry_log.report_expiry(f"0-0-{'0' * 32}")

        simulation.call_peer(host, report_expiry)
        simulation.run_for(3000)
        restart_host(simulation, host)
        assert host.get_status().expired_update_count == 1
        simulation.run_for(800)
        assert host.get_status().expired_update_count == 0
        restart_host(simulation, host)
        assert host.get_status().expired_update_count == 0
