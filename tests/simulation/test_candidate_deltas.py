"""How peers treat the candidate delta in a heartbeat."""

import pytest
from msgspec.structs import replace

from hubfleet.codec.checksum import Checksum
from hubfleet.coordinator.round_content import RoundContent
from hubfleet.ledger.record import ModelManifest
from hubfleet.overlay.plan import CandidateDelta
from simulator import Simulation, create_sites
from tests.simulation.fleets import create_config, run_to_round

CONFIG = create_config(create_sites(3, 2, 2), training_time=3.0)
MUTATIONS = {
    "negative size": lambda candidate: replace(candidate, delta=replace(candidate.delta, size=-1)),
    "no digests": lambda candidate: replace(
        candidate, delta=replace(candidate.delta, chunk_digests=(), size=8)
    ),
    "short checksum": lambda candidate: replace(candidate, checksum=Checksum(bytes(8))),
    "unknown hub": lambda candidate: replace(candidate, hubs=(*candidate.hubs[:-1], 999)),
}


@pytest.mark.parametrize("mutation", MUTATIONS)
def test_malformed_candidate_ends_no_peer_and_the_round_commits(mutation, monkeypatch):
    """The simulator fails the run if an exception escapes a peer."""
    build_candidate, mutations = RoundContent.build_candidate, [MUTATIONS[mutation]]

    def build_malformed_candidate_once(content):
        candidate = build_candidate(content)
        return mutations.pop()(candidate) if mutations else candidate

    monkeypatch.setattr(RoundContent, "build_candidate", build_malformed_candidate_once)
    with Simulation(CONFIG, 0) as simulation:
        assert len(run_to_round(simulation, 1).updates) == len(simulation.hosts)
        assert not mutations
        simulation.finish()


def wait_for_candidate(simulation):
    """Return the followers, once each has the candidate delta of round 2."""
    run_to_round(simulation, 1)
    followers = [host.peer.components.follower for host in simulation.hosts]
    for host in simulation.hosts:
        host.disk.min_latency = 1.0  # No model is stored before the candidate delta has reached every peer.
    simulation.run_until(
        lambda: all(item.heartbeat and item.heartbeat.candidate for item in followers), 120, "the draft"
    )
    for host in simulation.hosts:
        host.disk.min_latency = 0.0
    return followers


def test_loss_of_quorum_after_the_candidate_does_not_count_as_dissemination_time():
    with Simulation(CONFIG, 0) as simulation:
        followers = wait_for_candidate(simulation)
        cut_id = simulation.partition(*([host] for host in simulation.hosts))
        simulation.run_for(100.0)
        assert simulation.history.latest_round == 1
        simulation.heal_partition(cut_id)

        assert run_to_round(simulation, 2).updates
        assert max(item.dissemination_seconds for item in followers) < simulation.settings.failure_timeout


def test_proposal_without_a_delta_is_not_compared_with_the_result_of_an_empty_candidate(monkeypatch):
    """The pending vote of a 0.2.4 peer has a new model and no delta."""
    with Simulation(create_config(create_sites(1, 1, 1), training_time=5000.0), 0) as simulation:
        simulation.start_all()
        simulation.run_for(10.0)
        host, faults = simulation.hosts[0], []
        disseminator = host.peer.components.disseminator
        monkeypatch.setattr(host.peer.components.context.faults, "report_own_fault", faults.append)

        async def set_empty_candidate(peer):
            disseminator.set_candidate(CandidateDelta(1, (0,), None, None), ballot=None)

        async def set_proposal(peer):
            disseminator.set_proposal(host.ledger.build_record(ModelManifest.from_model(b"new model")))

        simulation.call_peer(host, set_empty_candidate)
        simulation.run_until(lambda: disseminator._candidate.result, 10, "the draft's result")
        simulation.call_peer(host, set_proposal)

        assert faults == []
