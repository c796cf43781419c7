"""An update expires only if its owner has lost its store. Its holder reports that, and its state is found cheaply."""

import random
import re

import numpy as np
import pytest

from hubfleet.api.client.client import Client
from testbed.fleet import Fleet
from tests.cluster.admin_commands import parse_lines, run_as_admin, run_through_peer
from tests.cluster.test_removal_safety import defer_update
from tests.cluster.workload import NO_COLLECT_TIMEOUT, WorkloadFactory, create_tensors, wait_until


def read_metric(client: Client, name: str) -> float:
    return float(re.search(rf"^hubfleet_{re.escape(name)} (\S+)$", client.get_metrics(), re.MULTILINE)[1])


def list_rejections(fleet: Fleet, name: str) -> list[tuple[str, str]]:
    rows = parse_lines(run_through_peer(fleet, name, "updates", "--state", "rejected", "--json"))
    return [(row["update_id"], row["reason"]) for row in rows]


@pytest.mark.parametrize("is_pruned", [False, True])
def test_update_of_a_site_that_was_off_for_many_staleness_windows_is_included(
    create_workload: WorkloadFactory, is_pruned: bool
) -> None:
    workload = create_workload(collect_timeout=NO_COLLECT_TIMEOUT, max_staleness=2)
    fleet = workload.fleet
    owner, holder, via, *_ = fleet.names
    update_id = defer_update(workload, owner, holder, workload.run_rounds())
    workload.run_rounds(30)
    if is_pruned:
        parse_lines(run_as_admin(fleet, via, "prune", "--keep", "2", "--yes", "--json"))
    assert fleet.clients[via].get_update_status(update_id).state == "deferred"

    fleet.start(owner, holder)

    workload.wait_until_voting(owner, holder)
    workload.run_rounds_until(lambda: fleet.clients[via].get_update_status(update_id).round, "it is included")
    assert workload.submit_update(owner, 1) == update_id
    assert parse_lines(run_through_peer(fleet, via, "audit", "--all", "--json"))[0]["violations"] == []
    if not is_pruned:
        workload.verify_history()


def test_holder_that_was_off_reports_the_expired_update_of_a_wiped_owner_and_not_the_included_one(
    create_workload: WorkloadFactory,
) -> None:
    workload = create_workload(collect_timeout=NO_COLLECT_TIMEOUT, max_staleness=2)
    fleet = workload.fleet
    owner, holder, *others = fleet.names
    # A copy of the first update comes back after a round has included it.
    included_id = workload.submit_update(owner, 0)
    path = fleet.stores[holder].path / "updates" / included_id
    content = wait_until(lambda: path.exists() and path.read_bytes(), "the holder has it")
    expired_id = defer_update(workload, owner, holder, workload.run_rounds())
    path.write_bytes(content)  # As if a power loss had undone the removal.
    workload.run_rounds()
    fleet.stores[owner].wipe()
    fleet.start(owner)
    workload.run_rounds(30)
    assert read_metric(fleet.clients[others[0]], "fleet_has_expired_update") == 0

    fleet.start(holder)

    wait_until(lambda: not fleet.stores[holder].list_update_ids(), f"{holder} has deleted it")
    log = (fleet.directory / "logs" / f"{holder}.log").read_text()
    assert f"update {expired_id} is rejected: expired" in log and included_id not in log
    assert read_metric(fleet.clients[holder], 'rejected_updates_total{reason="expired"}') == 1
    observer = fleet.clients[others[0]]
    wait_until(lambda: f"updates expired on: {holder}" in observer.get_health().problems, "it is shown")
    assert list_rejections(fleet, others[0]) == [(expired_id, "expired")]
    for name in others:
        wait_until(lambda: read_metric(fleet.clients[name], "fleet_has_expired_update"), "all export it")  # noqa: B023

    fleet.kill(holder)
    fleet.start(holder)
    workload.wait_until_voting(holder)
    assert list_rejections(fleet, holder) == [(expired_id, "expired")]
    assert read_metric(fleet.clients[holder], "expired_updates") == 1
    assert "1 update expired on this peer" in run_through_peer(fleet, holder, "status").stdout


def test_update_that_is_rejected_as_lost_is_reported_once_like_an_expired_one(
    create_workload: WorkloadFactory,
) -> None:
    workload = create_workload(collect_timeout=NO_COLLECT_TIMEOUT)
    fleet = workload.fleet
    owner, holder, via, *_ = fleet.names
    update_id = defer_update(workload, owner, holder, workload.run_rounds())
    workload.run_rounds()
    fleet.stores[owner].flip_bit(f"updates/{update_id}", random.Random(0))
    fleet.stores[holder].wipe()
    fleet.start(owner, holder)
    workload.wait_until_voting(owner)
    workload.run_rounds(14)

    workload.run_rounds_until(lambda: fleet.clients[via].get_update_status(update_id).reason, "the rejection")

    wait_until(
        lambda: f"updates expired on: {owner}" in fleet.clients[via].get_health().problems, "the report"
    )
    assert f"update {update_id} is rejected: lost" in (fleet.directory / "logs" / f"{owner}.log").read_text()
    assert read_metric(fleet.clients[owner], "expired_updates") == 1
    assert list_rejections(fleet, via) == [(update_id, "lost")]


def test_state_of_an_expired_update_costs_a_fraction_of_the_records_of_its_window(
    create_workload: WorkloadFactory,
) -> None:
    window_size, metrics = 40, {f"{index:064}": 1.0 for index in range(64)}  # They make a record large.
    workload = create_workload(
        8, 8, collect_timeout=NO_COLLECT_TIMEOUT, max_staleness=window_size - 25, heartbeat_interval=1.0
    )
    fleet = workload.fleet
    submitter, *others = fleet.names
    for base_round in range(window_size + 4):
        workload.wait_for_round(base_round, *fleet.names)
        for name in others:
            fleet.clients[name].skip_round(base_round)
        # Only others[0] contributes to round 1, and the submitter's later updates close its key for base round 0.
        fleet.clients[submitter].skip_round(0)
        fleet.clients[submitter if base_round else others[0]].submit_update(
            create_tensors(base_round), base_round=base_round, sample_count=1, metrics=metrics
        )
    workload.wait_for_round(window_size + 4, *fleet.names)
    name = min(others, key=lambda item: len(list(fleet.stores[item].path.glob("*/*.record"))))
    client, stored_count = fleet.clients[name], len(list(fleet.stores[name].path.glob("*/*.record")))
    missing_bytes = (window_size - stored_count) * sum(map(len, metrics))
    assert missing_bytes > 0

    start_bytes = read_metric(client, "received_bytes_total")
    for digest in ("0" * 32, "0" * 32, "1" * 32):
        assert client.get_update_status(f"0-0-{digest}").reason == "expired"

    assert read_metric(client, "received_bytes_total") - start_bytes < missing_bytes / 2


@pytest.mark.parametrize(("round_count", "expected_states"), [(8, []), (30, ["unknown"])])
def test_committed_update_is_not_reported_as_expired_after_a_prune(
    create_workload: WorkloadFactory, round_count: int, expected_states: list[str]
) -> None:
    """The ledger itself shows that a key is settled until 24 later ones have left the window."""
    workload = create_workload(collect_timeout=NO_COLLECT_TIMEOUT, max_staleness=2)
    fleet = workload.fleet
    owner, via = fleet.names[:2]
    update_id = workload.submit_update(owner, 0)
    path = fleet.stores[owner].path / "updates" / update_id
    content = path.read_bytes()
    workload.run_rounds(round_count)
    assert fleet.clients[via].get_update_status(update_id).state == "committed"
    (result,) = parse_lines(run_as_admin(fleet, via, "prune", "--keep", "2", "--yes", "--json"))
    workload.wait_for_round(result["round"], owner)
    fleet.stop(owner)
    path.write_bytes(content)  # As if a power loss had undone the removal.

    fleet.start(owner)

    wait_until(lambda: not path.exists(), "the owner has deleted it")
    workload.wait_for_round(result["round"], owner)
    assert list_rejections(fleet, owner) == []
    assert read_metric(fleet.clients[owner], "expired_updates") == 0
    rows = parse_lines(run_through_peer(fleet, owner, "updates", "--json"))
    assert [row["state"] for row in rows if row["update_id"] == update_id] == expected_states


def test_repeated_submission_of_a_rejected_update_is_counted_once(create_workload: WorkloadFactory) -> None:
    workload = create_workload(collect_timeout=1.0)
    client = workload.fleet.clients[workload.fleet.names[0]]
    base_round = client.get_status().round
    delta = {name: np.full_like(tensor, 1e30) for name, tensor in create_tensors(0).items()}
    for _ in range(3):
        update_id = client.submit_update(delta, base_round=base_round, sample_count=1)
        wait_until(lambda: client.get_update_status(update_id).state == "rejected", "the rejection")  # noqa: B023
        client.wait_for_round(client.get_status().round + 2, 120)

    assert read_metric(client, 'rejected_updates_total{reason="other"}') == 1
