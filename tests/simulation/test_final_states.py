"""An update's final state stays final across a crash."""

import pytest

from hubfleet.errors import UnavailableError
from tests.simulation.test_archive_repair import run_fleet


def test_update_of_a_chosen_round_is_not_called_deferred_after_a_restart_of_the_fleet(monkeypatch):
    """Any peer may have seen the votes, and answered `committed` before it wrote the record."""
    with run_fleet(*[1] * 5) as simulation:
        hosts = simulation.hosts
        monkeypatch.setattr(type(hosts[0].peer.components.records), "commit", lambda *arguments: None)
        simulation.run_until(
            lambda: all(host.peer.components.state.saved.acceptor.vote for host in hosts), 60, "the votes"
        )
        record = hosts[0].peer.components.state.acceptor.decode_voted_record()
        update_id = next(record.body.batches[0].iterate_updates()).id
        for host in hosts:
            host.kill()
        simulation.start_all()
        simulation.run_until(lambda: hosts[0].get_status().state == "active", 60, "the quorum read")

        with pytest.raises(UnavailableError, match=f"round {record.round} may have committed"):
            simulation.call_peer(hosts[0], lambda peer: peer.get_update(update_id))

        monkeypatch.undo()
        for host in hosts:
            host.kill()
        simulation.start_all()
        simulation.wait_for_round(record.round, hosts)
        assert simulation.call_peer(hosts[0], lambda peer: peer.get_update(update_id)).round == record.round
