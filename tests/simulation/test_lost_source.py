"""A download does not wait for a source that was cut off in mid-request."""

import pytest

from hubfleet.transport.pacer import Pacer
from simulator import FleetConfig, Simulation, create_sites


@pytest.mark.parametrize("seed", range(3))
def test_chunks_are_requested_again_once_the_link_to_their_source_fails(seed, monkeypatch):
    # One small and slow reply is enough for such an estimate: 450 kB in flight at the minimum rate.
    monkeypatch.setattr(Pacer, "get_extra_timeout", lambda pacer: 56.0)
    config = FleetConfig(create_sites(*[1] * 7), irregular_update_probability=0.0)
    with Simulation(config, seed) as simulation:
        simulation.start_all()
        simulation.wait_for_round(2, simulation.hosts)

        def list_requests():
            """Return each downloading host with a source that it waits for."""
            downloads = ((host, host.peer.components.disseminator._download) for host in simulation.hosts)
            return [
                (host, simulation.hosts[source])
                for host, download in downloads
                if download
                for source, count in download._request_counts.items()
                if count
            ]

        simulation.run_until(list_requests, 60, "a request for chunks")
        host, source = list_requests()[0]
        simulation.partition([host], [source])

        timeout = 2 * config.settings.failure_timeout
        simulation.run_until(lambda: host.get_status().round >= 3, timeout, f"round 3 on {host}")
