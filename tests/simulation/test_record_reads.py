"""Peers that read the same old record spread over its replicas."""

from collections import Counter

from hubfleet.archive.history import History
from simulator import Simulation, create_sites
from tests.simulation.fleets import create_config, run_to_round


def test_returning_peers_do_not_all_ask_the_first_replica(monkeypatch):
    serve_commit, counts = History._serve_commit, Counter()

    def count_request(history, *arguments):
        counts[history._context.peer_id] += 1
        return serve_commit(history, *arguments)

    monkeypatch.setattr(History, "_serve_commit", count_request)
    with Simulation(create_config(create_sites(5, *[1] * 6), training_time=1.0)) as simulation:
        site, others = simulation.hosts[:5], simulation.hosts[5:]
        run_to_round(simulation, 1)
        for host in site:
            host.lose_power()
        simulation.wait_for_round(6, others)
        for host in site:
            host.start()
        simulation.wait_for_round(6, site)
        simulation.workload.is_submitting = False
        simulation.run_for(5.0)
        counts.clear()

        for host in site:
            simulation.call_peer(host, lambda peer: peer.components.history._fetch_remote_commit(4, ()))

        assert sum(count > 0 for count in counts.values()) >= 4
