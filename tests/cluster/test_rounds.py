"""Rounds without faults."""

import itertools

from tests.cluster.workload import NO_COLLECT_TIMEOUT, WorkloadFactory


def test_weights_follow_the_formula_with_stale_updates(create_workload: WorkloadFactory) -> None:
    workload = create_workload(peer_count=6, collect_timeout=2.0)
    *punctual, late = workload.fleet.names
    round_number = workload.run_rounds(3, punctual)
    workload.wait_for_round(round_number, late)
    stale_ids = [workload.submit_update(late, base_round) for base_round in (0, 2)]
    workload.run_rounds(2)

    rounds = workload.verify_history()

    staleness = {u.update_id: view.round - 1 - u.base_round for view in rounds for u in view.updates}
    assert staleness[stale_ids[0]] >= 3
    assert staleness[stale_ids[1]] >= 1
    assert any(len({update.base_round for update in view.updates}) > 1 for view in rounds)


def test_round_without_updates_keeps_the_model_bytes(create_workload: WorkloadFactory) -> None:
    workload = create_workload(peer_count=3, collect_timeout=0.5)
    name = workload.fleet.names[0]
    client = workload.fleet.clients[name]

    workload.wait_for_round(2, name)

    assert client.get_round(2).updates == []
    assert client.get_round(2).record_hash != client.get_round(1).record_hash
    assert client.get_model_file(2) == (workload.fleet.directory / "initial.safetensors").read_bytes()


def test_hubs_rotate_and_are_in_different_sites(create_workload: WorkloadFactory) -> None:
    workload = create_workload(peer_count=12, site_count=6, collect_timeout=NO_COLLECT_TIMEOUT)
    workload.run_rounds(8)

    hub_sets = [set(view.hubs) for view in workload.verify_history()[1:]]

    assert all(len({workload.fleet.site_by_peer[hub] for hub in hubs}) == 2 for hubs in hub_sets)
    assert all(earlier.isdisjoint(later) for earlier, later in itertools.pairwise(hub_sets))
    assert len(set.union(*hub_sets)) > 4, "two sets of hubs alternate"


def test_peers_may_start_in_any_order(create_workload: WorkloadFactory) -> None:
    workload = create_workload(start=False)
    for name in reversed(workload.fleet.names[2:]):
        workload.fleet.start(name)
        workload.get_status(name)
    workload.fleet.bootstrap_fleet(name)
    workload.run_rounds(2)

    workload.fleet.start(*workload.fleet.names[:2])

    workload.run_rounds_until(lambda: all(map(workload.is_voting, workload.fleet.names)), "all peers vote")
    workload.run_rounds()
    workload.verify_history()
