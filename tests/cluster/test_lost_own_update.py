"""A round closes once every peer has contributed, also if one has lost the own copy of its update."""

import time

import pytest

from tests.cluster.workload import WorkloadFactory


@pytest.mark.parametrize("is_wiped", [False, True])
def test_peer_that_returns_without_its_update_does_not_delay_the_round(
    create_workload: WorkloadFactory, is_wiped: bool
) -> None:
    workload = create_workload(7, 2, collect_timeout=180.0)
    fleet, (owner, *others) = workload.fleet, workload.fleet.names
    base_round = workload.run_rounds(3)
    time.sleep(2)
    workload.submit_update(owner, base_round)
    fleet.stop(owner)
    if is_wiped:
        fleet.stores[owner].wipe()
    time.sleep(4)
    fleet.start(owner)
    workload.wait_for_round(base_round, owner)
    time.sleep(5)

    for name in others:
        workload.submit_update(name, base_round)

    deadline = time.monotonic() + 30
    while workload.get_status(others[-1]).round == base_round:
        assert time.monotonic() < deadline, "no commit within 30 s of the last update"
        time.sleep(0.1)
