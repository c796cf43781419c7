"""One host computes wrongly, or cannot read what it has written. finish() audits every update in the weights."""

import asyncio
import errno
import io
import math
import re

import numpy as np
import pytest

from hubfleet.ledger.roster import Settings
from hubfleet.runtime.tasks import get_time
from simulator import FleetConfig, Simulation, create_sites
from tests.simulation.fleets import create_config, find_host_with_role, predict_relay_ids, run_to_round

DATA_PATH_PREFIXES = ("scratch/", "updates/")


def corrupt_sums(host, monkeypatch, error):
    host.has_had_hardware_fault = True
    sum_weighted = host.peer.layout.sum_weighted

    def sum_wrongly(offset, terms):
        terms = [(coefficient, bytes(data)) for coefficient, data in terms]
        terms = {"dropped term": terms[1:] or [(0.0, terms[0][1])], "doubled term": terms + terms[:1]}.get(
            error, terms
        )
        result = sum_weighted(offset, terms)
        values = np.frombuffer(result, np.float32)
        values *= {"zeros": 0, "scale": 0.99}.get(error, 1)
        values[0] += np.abs(values).max() / 10 * (error == "one value")
        values.view(np.uint32)[np.abs(values).argmax()] ^= error == "lowest bit"
        return result

    monkeypatch.setattr(host.peer.layout, "sum_weighted", sum_wrongly)


def corrupt_reads(host, monkeypatch, error):
    host.has_had_hardware_fault = True
    read = host.disk.read

    def read_wrongly(path, offset=0, size=None):
        data = read(path, offset, size)
        if not data or not path.startswith(DATA_PATH_PREFIXES):
            return data
        if error == "flipped bit":
            return bytes([data[0] ^ 1]) + data[1:]
        raise OSError(getattr(errno, error), error)

    monkeypatch.setattr(host.disk, "read", read_wrongly)


def list_accused(timeline):
    return sorted(set(re.findall(r"peer (\w+) is faulty", timeline.getvalue())))


@pytest.mark.parametrize(
    "error", ["zeros", "scale", "dropped term", "doubled term", "one value", "lowest bit"]
)
@pytest.mark.parametrize("role", ["relay", "hub", "coordinator"])
def test_wrong_sum_is_not_committed_and_only_its_peer_is_named(role, error, monkeypatch):
    timeline, config = io.StringIO(), create_config(create_sites(3, 3, 3, 3))
    relay_ids = predict_relay_ids(config, 1, base_round=1)
    with Simulation(config, 1, timeline, True) as simulation:
        run_to_round(simulation, 1)
        simulation.run_for(1.0)
        host = find_host_with_role(simulation, role, relay_ids)
        corrupt_sums(host, monkeypatch, error)

        views = [run_to_round(simulation, number) for number in range(2, 5)]

        monkeypatch.undo()
        simulation.finish()
    assert [len(view.updates) for view in views] == [12] * 3
    assert not any(host.name in view.hubs for view in views)
    assert list_accused(timeline) == [host.name]


def test_parent_that_changes_in_the_memory_of_the_coordinator_is_not_built_on():
    """The round is short, since an idle peer releases its cached model."""
    timeline = io.StringIO()
    with Simulation(
        create_config(create_sites(3, 3, 3, 3), training_time=8.0), 1, timeline, True
    ) as simulation:
        run_to_round(simulation, 1)
        simulation.run_for(1.0)
        host = find_host_with_role(simulation, "coordinator")
        host.has_had_hardware_fault = True
        cached_model = simulation.call_peer(host, lambda peer: peer.get_model(1)).obj
        np.frombuffer(cached_model, np.uint8)[-1] ^= 0x20

        view = run_to_round(simulation, 2)

        simulation.finish()
    assert (len(view.updates), list_accused(timeline)) == (12, [host.name])


def measure_round_with_faulty_hub(seed, role, inject_fault):
    """Return the duration of the round, and the other peers whose updates it must include and does not.

    With or without a fault, a fleet of 20 may close without one peer that still trains at the flush time.
    """
    sites, settings = create_sites(*[2] * 10), Settings(round_period=60.0, collect_timeout=60.0, hub_count=6)
    with Simulation(FleetConfig(sites, settings, 20.0, 0.0), seed) as simulation:
        simulation.start_all()
        simulation.wait_for_round(1, simulation.hosts)
        simulation.run_for(3.0)
        host = find_host_with_role(simulation, role)
        inject_fault(host)
        others, flush_times = simulation.list_other_hosts([host]), []
        plans = others[0].peer.components.current_plan

        def record_flush():
            if plans.plan and plans.plan.round == 2:
                flush_times.append(simulation.now + plans.flush_time - get_time())

        plans.published.subscribe(record_flush)
        seconds = simulation.wait_for_round(2, others)
        view = simulation.call_peer(others[0], lambda peer: peer.get_round(2))
        missing_names = sorted({item.name for item in others} - {update.peer for update in view.updates})
        if len(missing_names) == 1:
            submissions = simulation.history.submissions.get((missing_names[0], 1), ())
            if flush_times[-1] < math.inf and all(item.submit_time > flush_times[-1] for item in submissions):
                return seconds, []
        return seconds, missing_names


@pytest.mark.parametrize("error", ["EIO", "ENOMEM", "flipped bit"])
@pytest.mark.parametrize("role", ["hub", "coordinator"])
def test_hub_whose_reads_fail_costs_no_more_than_a_dead_hub(role, error, monkeypatch):
    dead_seconds, _ = measure_round_with_faulty_hub(0, role, lambda host: host.lose_power())

    seconds, dropped_names = measure_round_with_faulty_hub(
        0, role, lambda host: corrupt_reads(host, monkeypatch, error)
    )

    assert dropped_names == []
    assert seconds <= dead_seconds + 1


@pytest.mark.parametrize("role", ["hub", "coordinator"])
def test_hub_whose_reads_fail_only_when_it_sums_is_replaced_in_the_same_round(role, monkeypatch):
    def fail_reads_in_sums(host):
        sum_weighted = host.peer.layout.sum_weighted

        def sum_with_failing_reads(offset, terms):
            with monkeypatch.context() as patches:
                corrupt_reads(host, patches, "ENOMEM")
                return sum_weighted(offset, terms)

        monkeypatch.setattr(host.peer.layout, "sum_weighted", sum_with_failing_reads)

    usual_seconds, _ = measure_round_with_faulty_hub(0, role, lambda host: None)

    seconds, dropped_names = measure_round_with_faulty_hub(0, role, fail_reads_in_sums)

    assert dropped_names == []
    assert seconds < usual_seconds + Settings().failure_timeout, "a dead hub would be replaced sooner"


def test_hub_whose_reads_fail_is_replaced_although_most_peers_are_named_for_earlier_faults(monkeypatch):
    settings = Settings(round_period=0.0, collect_timeout=30.0)
    with Simulation(FleetConfig(create_sites(3, 3, 3, 3), settings, 10.0, 0.0), 1) as simulation:
        run_to_round(simulation, 1)
        simulation.run_for(1.0)
        host, coordinator = (find_host_with_role(simulation, role) for role in ("hub", "coordinator"))
        for named in simulation.list_other_hosts([host, coordinator])[:7]:
            named.has_had_hardware_fault = True
            coordinator.peer.components.context.faults.report_fault(named.id, "an earlier fault")
        corrupt_reads(host, monkeypatch, "ENOMEM")

        view = run_to_round(simulation, 2)

        assert host.name not in view.hubs
        assert sum(update.peer != host.name for update in view.updates) == 11


def block_relaying(host, monkeypatch):
    """The host confirms what it holds, and none of its own requests is ever sent. It sees no error."""

    async def wait_forever(*arguments, **options):
        await asyncio.Event().wait()

    messenger = host.peer.components.context.messenger
    call = messenger.call

    def block_payloads(peer_id, request, response_type, payload=b"", **options):
        return (wait_forever if len(payload) else call)(peer_id, request, response_type, payload, **options)

    monkeypatch.setattr(messenger, "call", block_payloads)


@pytest.mark.parametrize("max_staleness", [0, 1, 4])
@pytest.mark.parametrize("error", ["EIO", "ENOMEM", "flipped bit", "blocked"])
def test_owners_leave_a_replica_that_makes_no_progress(error, max_staleness, monkeypatch):
    settings = Settings(round_period=10.0, collect_timeout=15.0, max_staleness=max_staleness)
    config = FleetConfig(create_sites(3, 3, 3, 3), settings, irregular_update_probability=0.0)
    relay_ids = predict_relay_ids(config, max_staleness, base_round=3)
    with Simulation(config, max_staleness) as simulation:
        simulation.start_all()
        simulation.wait_for_round(2, simulation.hosts)
        faulty = simulation.hosts[relay_ids[0]]
        if error == "blocked":
            block_relaying(faulty, monkeypatch)
        else:
            corrupt_reads(faulty, monkeypatch, error)

        simulation.wait_for_round(10)
        acknowledgements = simulation.monitor.exactly_once.acknowledgements
        update_ids = [
            item for item, value in acknowledgements.items() if value.submission.peer != faulty.name
        ]
        simulation.wait_for_round(11 + max_staleness)

        observer = simulation.hosts[-1]
        states = {
            item: simulation.call_peer(observer, lambda p, i=item: p.get_update(i)) for item in update_ids
        }
        assert {item: view for item, view in states.items() if view.state != "committed"} == {}
