"""The roles of a large fleet, in 18 sites: five hubs count as a large plan, and form two groups."""

import asyncio
import io
from collections import defaultdict

import msgspec
import pytest

from hubfleet.aggregation import spec, submission
from hubfleet.aggregation.admission import SubmitVerified
from hubfleet.aggregation.cross_check import CrossChecker
from hubfleet.aggregation.reduction import ShardReducer
from hubfleet.codec.checksum import combine_checksums
from hubfleet.ledger.roster import Settings
from hubfleet.overlay import plan
from hubfleet.overlay.election import Status
from hubfleet.transport.channel import Envelope, RefusedError
from simulator import Simulation, create_sites
from tests.simulation.fleets import assert_round_includes_every_peer, create_config, run_to_round
from tests.simulation.test_faulty_machines import list_accused
from tests.simulation.test_faulty_weights import corrupt_result

SITE_COUNT = 18
CONFIG = create_config(
    create_sites(*[2] * SITE_COUNT), settings=Settings(round_period=0.0, hub_count=5), training_time=3.0
)


@pytest.fixture(autouse=True)
def lower_large_hub_count(monkeypatch):
    monkeypatch.setattr(plan, "MIN_LARGE_HUB_COUNT", CONFIG.settings.hub_count)


def wait_for_plan(simulation, round_number):
    run_to_round(simulation, round_number - 1)
    current_plan = simulation.hosts[0].peer.components.current_plan
    simulation.run_until(lambda: current_plan.plan and current_plan.plan.round == round_number, 5, "a plan")
    return current_plan.plan


def record_senders(simulation):
    """Return the sites that have sent each type of request to each peer of another site."""
    senders = defaultdict(lambda: defaultdict(set))

    def record_frame(source_id, destination_id, header, payload):
        if (site := simulation.hosts[source_id].site) != simulation.hosts[destination_id].site:
            senders[msgspec.msgpack.decode(header, type=Envelope).type_name][destination_id].add(site)

    simulation.network.taps.append(record_frame)
    return senders


def test_hub_serves_only_its_group_and_the_coordinator_only_the_hubs():
    with Simulation(CONFIG) as simulation:
        hubs, senders = wait_for_plan(simulation, 3).hubs, record_senders(simulation)
        assert_round_includes_every_peer(simulation, 3)
        assert senders["WriteBlocks"].keys() == senders["Submit"].keys() == set(hubs[1:])
        assert max(map(len, senders["WriteBlocks"].values())) <= SITE_COUNT / 2
        assert max(map(len, senders["Submit"].values())) <= 5
        assert senders["SubmitVerified"] == {hubs[0]: {simulation.hosts[hub].site for hub in hubs[1:]}}
        simulation.finish()


@pytest.mark.parametrize("action", ["kill", "pause"])
@pytest.mark.parametrize("hub_index", [0, 2], ids=["coordinator", "hub"])
def test_round_survives_the_loss_of_a_hub_and_repeats_no_verification(hub_index, action, monkeypatch):
    with Simulation(CONFIG, hub_index) as simulation:
        lost = simulation.hosts[wait_for_plan(simulation, 3).hubs[hub_index]]
        verified, verify_signatures = [], submission.verify_signatures

        def record_verification(keyring, manifest):
            verified.append((keyring, manifest.id))
            verify_signatures(keyring, manifest)

        monkeypatch.setattr(submission, "verify_signatures", record_verification)
        simulation.run_until(lambda: len(verified) >= SITE_COUNT / 2, 20, "half of the submissions")
        getattr(lost, action)()
        simulation.run_until(lambda: 3 in simulation.history.views, 60, "round 3")
        included = {update.peer for update in simulation.history.views[3].updates}
        assert included >= {host.name for host in simulation.hosts if host.site != lost.site}
        assert len(set(verified)) == len(verified)
        simulation.finish()


def test_coordinator_refuses_unsigned_batches_from_a_peer_that_is_no_hub():
    with Simulation(CONFIG) as simulation:
        hubs, errors = wait_for_plan(simulation, 2).hubs, []
        sender = next(host for host in simulation.hosts if host.id not in hubs)

        async def send_request():
            with pytest.raises(RefusedError, match="does not verify signatures") as error:
                await sender.peer.components.context.messenger.call(hubs[0], SubmitVerified(()), list)
            errors.append(error)

        sender.loop.spawn_task(send_request(), "unsigned batches")
        simulation.run_until(lambda: errors, 2, "the refusal")


def test_coordinator_whose_event_loop_stalls_is_not_elected_first_again():
    with Simulation(CONFIG) as simulation:
        coordinator = simulation.hosts[wait_for_plan(simulation, 3).coordinator]
        for _ in range(10):
            coordinator.pause()
            simulation.run_for(0.3)
            coordinator.resume()
            simulation.run_for(0.01)
        run_to_round(simulation, 4)
        statuses = [
            host.peer.components.elevator.current.build_cache().sender.status for host in simulation.hosts
        ]
        assert [index for index, item in enumerate(statuses) if item == Status.OVERLOADED] == [coordinator.id]


def test_hubs_compute_their_shards_once_and_during_the_cross_check(monkeypatch):
    with Simulation(CONFIG) as simulation:
        hubs, events = wait_for_plan(simulation, 2).hubs, []
        check_round, reduce_shard = CrossChecker.check_round, ShardReducer._reduce_shard

        async def check_slowly(*arguments):
            await asyncio.sleep(0.4)
            events.append("check")
            return await check_round(*arguments)

        def record_reduction(*arguments):
            events.append("shard")
            return reduce_shard(*arguments)

        monkeypatch.setattr(CrossChecker, "check_round", check_slowly)
        monkeypatch.setattr(ShardReducer, "_reduce_shard", record_reduction)
        assert_round_includes_every_peer(simulation, 2)
        assert events == ["shard"] * len(hubs[1:]) + ["check"]


def test_wrong_checksum_of_the_coordinator_is_no_fault_of_its_hubs(monkeypatch):
    timeline = io.StringIO()
    with Simulation(CONFIG, 0, timeline, True) as simulation:
        coordinator = simulation.hosts[wait_for_plan(simulation, 2).coordinator]
        corrupt_result(
            coordinator, monkeypatch, spec, "combine_checksums", lambda item: combine_checksums([(2.0, item)])
        )
        assert_round_includes_every_peer(simulation, 2)
        assert list_accused(timeline) == [coordinator.name]
