"""TlsNetwork cannot dial before it listens, and the monitor runs while the peer opens its store."""

from hubfleet.api.monitoring.monitor import FleetMonitor
from simulator import FleetConfig, Simulation
from simulator.config import create_sites
from simulator.network import NetworkInterface
from tests.simulation.fleets import run_to_round


def test_monitor_dials_nobody_before_the_peer_has_started(monkeypatch):
    with Simulation(FleetConfig(create_sites(3))) as simulation:
        run_to_round(simulation, 2)
        host, connect, diallers = simulation.hosts[-1], NetworkInterface.connect, set()
        host.kill()
        host.set_extra_disk_latency(5.0)
        host.start()
        host.loop.spawn_task(host.loop.call_now(lambda: FleetMonitor(host.peer, dict)).run(), "monitor")
        monkeypatch.setattr(
            NetworkInterface,
            "connect",
            lambda self, *rest: diallers.add(self.peer_id) or connect(self, *rest),
        )
        messenger = host.peer.components.context.messenger
        simulation.run_until(lambda: host.id in diallers, 600, "a dial")
        assert messenger.is_started
