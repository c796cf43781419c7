"""How peers treat the draft in a heartbeat."""

import pytest
from msgspec.structs import replace

from hubfleet.codec.checksum import Checksum
from hubfleet.coordinator.round_content import RoundContent
from hubfleet.ledger.record import ModelManifest
from hubfleet.overlay.plan import Draft
from simulator import Simulation, create_sites
from tests.simulation.fleets import create_config, run_to_round

CONFIG = create_config(create_sites(3, 2, 2), training_time=3.0)
MUTATIONS = {
    "negative size": lambda draft: replace(draft, delta=replace(draft.delta, size=-1)),
    "no digests": lambda draft: replace(draft, delta=replace(draft.delta, chunk_digests=(), size=8)),
    "short checksum": lambda draft: replace(draft, checksum=Checksum(bytes(8))),
    "unknown hub": lambda draft: replace(draft, hubs=(*draft.hubs[:-1], 999)),
}


@pytest.mark.parametrize("mutation", MUTATIONS)
def test_malformed_draft_ends_no_peer_and_the_round_commits(mutation, monkeypatch):
    """The simulator fails the run if an exception escapes a peer."""
    build_draft, mutations = RoundContent.build_draft, [MUTATIONS[mutation]]

    def build_malformed_draft_once(content):
        draft = build_draft(content)
        return mutations.pop()(draft) if mutations else draft

    monkeypatch.setattr(RoundContent, "build_draft", build_malformed_draft_once)
    with Simulation(CONFIG, 0) as simulation:
        assert len(run_to_round(simulation, 1).updates) == len(simulation.hosts)
        assert not mutations
        simulation.finish()


def wait_for_draft(simulation):
    """Return the followers, once each has the draft of round 2."""
    run_to_round(simulation, 1)
    followers = [host.peer.components.follower for host in simulation.hosts]
    for host in simulation.hosts:
        host.disk.min_latency = 1.0  # No model is stored before the draft has reached every peer.
    simulation.run_until(
        lambda: all(item.heartbeat and item.heartbeat.draft for item in followers), 120, "the draft"
    )
    for host in simulation.hosts:
        host.disk.min_latency = 0.0
    return followers


def test_loss_of_quorum_after_the_draft_does_not_count_as_dissemination_time():
    with Simulation(CONFIG, 0) as simulation:
        followers = wait_for_draft(simulation)
        cut_id = simulation.partition(*([host] for host in simulation.hosts))
        simulation.run_for(100.0)
        assert simulation.history.latest_round == 1
        simulation.heal_partition(cut_id)

        assert run_to_round(simulation, 2).updates
        assert max(item.dissemination_seconds for item in followers) < simulation.settings.failure_timeout


def test_proposal_without_a_delta_is_not_compared_with_the_result_of_an_empty_draft(monkeypatch):
    """The pending vote of a 0.2.4 peer has a new model and no delta."""
    with Simulation(create_config(create_sites(1, 1, 1), training_time=5000.0), 0) as simulation:
        simulation.start_all()
        simulation.run_for(10.0)
        host, faults = simulation.hosts[0], []
        disseminator = host.peer.components.disseminator
        monkeypatch.setattr(host.peer.components.context.faults, "report_own_fault", faults.append)

        async def set_empty_draft(peer):
            disseminator.set_draft(Draft(1, (0,), None, None), ballot=None)

        async def set_candidate(peer):
            disseminator.set_candidate(host.ledger.build_record(ModelManifest.from_model(b"new model")))

        simulation.call_peer(host, set_empty_draft)
        simulation.run_until(lambda: disseminator._draft.result, 10, "the draft's result")
        simulation.call_peer(host, set_candidate)

        assert faults == []
