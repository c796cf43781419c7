"""The last holder of an acknowledged update makes a second copy, and only one."""

import time

import pytest

from tests.cluster.workload import NO_COLLECT_TIMEOUT, WorkloadFactory, wait_until


@pytest.mark.parametrize("owner", ["site000-000", "site002-000"], ids=["site of 3", "site of 2"])
def test_update_survives_the_loss_of_one_holder_after_another(
    create_workload: WorkloadFactory, owner: str
) -> None:
    workload = create_workload(8, 3, collect_timeout=NO_COLLECT_TIMEOUT)
    fleet = workload.fleet
    update_id = workload.submit_update(owner, 0)

    def list_stored_copies() -> set[str]:
        return {name for name in fleet.list_running() if update_id in fleet.stores[name].list_update_ids()}

    def are_two_copies_reported() -> bool:
        observer = next(name for name in fleet.list_running() if name not in list_stored_copies())
        holders = set(fleet.clients[observer].get_update_status(update_id).holders)
        return len(holders) == 2 and holders == list_stored_copies()

    failing_holder = owner
    for _ in range(3):
        [survivor] = list_stored_copies() - {failing_holder}
        fleet.kill(failing_holder)
        wait_until(are_two_copies_reported, f"{survivor} has made a second copy")
        failing_holder = survivor

    holders = list_stored_copies()
    fleet.kill(*holders)
    fleet.start(*holders)
    workload.wait_until_voting(*holders)
    time.sleep(3 * fleet.settings.failure_timeout)  # Several checks of each holder.
    assert list_stored_copies() == holders
    workload.verify_history()
