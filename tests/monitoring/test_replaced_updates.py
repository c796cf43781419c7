"""`sites`, `rounds` and the dashboard count the updates that `model set` has rejected."""

import contextlib

import pytest

from hubfleet.api.monitoring import replaced_updates
from hubfleet.errors import UnavailableError
from hubfleet.ledger.record import parse_update_key
from hubfleet.updates.expiry_log import ExpiryLog
from tests.monitoring.test_diagnosis import SETTLE_SECONDS, run_fleet
from tests.monitoring.test_round_reports import fetch_sites, fetch_times
from tests.simulation.test_membership import commit_change, retire_hosts
from tests.simulation.test_model_replacement import choose_model, set_model


@contextlib.contextmanager
def run_replacement():
    """Yield a fleet, its first host, and the round of a rollback that has rejected the updates of the site s2."""
    with run_fleet(3, 3, 2) as fleet:
        simulation, host, site_hosts = fleet.simulation, fleet.hosts[0], fleet.list_site_hosts("s2")
        cut_id = simulation.partition(site_hosts, simulation.list_other_hosts(site_hosts))
        simulation.run_for(SETTLE_SECONDS)
        round_number = set_model(simulation, host, *choose_model(simulation, "rollback"))
        simulation.heal_partition(cut_id)
        simulation.wait_for_round(round_number + 3, fleet.hosts)
        yield fleet, host, round_number


def list_replaced_keys(fleet, host, round_number):
    monitor = fleet.monitors[host]
    replaced = fleet.simulation.call_peer(host, lambda _: monitor.fetch_replaced_updates(round_number))
    assert replaced.update_ids
    return list(map(parse_update_key, replaced.update_ids))


def fetch_overview(fleet, host):
    return fleet.simulation.call_peer(host, lambda _: fleet.monitors[host].fetch_overview())


def test_sites_counts_the_updates_that_a_new_model_has_rejected():
    with run_replacement() as (fleet, host, _):
        assert 0 < fetch_sites(fleet, host, 20)["s2"].rejected_share < 1
        assert fetch_sites(fleet, host, 2)["s2"].rejected_share == 0


@pytest.mark.parametrize("has_paused_member", [False, True])
def test_rounds_counts_them_without_waiting_for_a_silent_member(has_paused_member):
    with run_replacement() as (fleet, host, round_number):
        simulation, keys = fleet.simulation, list_replaced_keys(fleet, host, round_number)
        if has_paused_member:
            fleet.hosts[-1].pause()  # The other box of its site has a copy of each update.
        start_time = simulation.now
        assert fetch_times(fleet, host, round_number).replaced_update_count == len(keys)
        assert simulation.now - start_time < 1.1 * simulation.settings.request_timeout
        assert fetch_times(fleet, host, round_number + 1).replaced_update_count == 0
        if has_paused_member:
            fleet.hosts[-1].resume()


def test_dashboard_counts_and_lists_them_with_few_surveys(monkeypatch):
    with run_replacement() as (fleet, host, round_number):
        keys, surveys = list_replaced_keys(fleet, host, round_number), []
        fetch = ExpiryLog.fetch_replaced_updates
        monkeypatch.setattr(
            ExpiryLog, "fetch_replaced_updates", lambda *args: surveys.append(args) or fetch(*args)
        )
        monkeypatch.setattr(replaced_updates, "MIN_SURVEY_INTERVAL_SECONDS", 2.5)
        for _ in range(20):
            overview = fetch_overview(fleet, host)
            fleet.simulation.run_for(1.0)

    counts = {item.round: item.rejected_update_count for item in overview.rounds}
    assert counts[round_number] == overview.rejected_update_count == len(keys)
    assert [item.reason for item in overview.update_issues if item.state == "rejected"] == [
        "model_replaced"
    ] * len(keys)
    assert len(surveys) == 4  # After 0, 3, 6 and 12 or 13 s.


def submit_late_update(fleet, owner, round_number):
    """Return the id of an update for the replaced model, which no peer has had a file of."""
    vector = bytes(owner.peer.layout.vector_size)
    return fleet.simulation.call_peer(owner, lambda peer: peer.submit_update(round_number - 1, 7, vector))


def test_late_update_is_listed_after_a_wipe_of_its_owner():
    with run_replacement() as (fleet, host, round_number):
        owner = fleet.list_site_hosts("s2")[0]
        submit_late_update(fleet, owner, round_number)
        keys = list_replaced_keys(fleet, host, round_number)
        assert (owner.id, round_number - 1) in keys
        owner.wipe_disk()
        for other in fleet.simulation.list_other_hosts([host]):
            other.lose_power()
            other.start()
        fleet.simulation.wait_for_round(fleet.simulation.history.latest_round + 3, fleet.hosts)

        assert list_replaced_keys(fleet, host, round_number) == keys


def test_late_update_is_not_acknowledged_without_a_second_disk():
    with run_replacement() as (fleet, _, round_number):
        simulation, owner = fleet.simulation, fleet.list_site_hosts("s2")[0]
        cut_id = simulation.partition([owner], simulation.list_other_hosts([owner]))
        with pytest.raises(UnavailableError, match="two peers have not stored"):
            submit_late_update(fleet, owner, round_number)
        simulation.heal_partition(cut_id)


def test_removed_site_hands_over_its_replaced_updates():
    with run_replacement() as (fleet, host, round_number):
        keys, site_hosts = list_replaced_keys(fleet, host, round_number), fleet.list_site_hosts("s2")
        assert {peer_id for peer_id, _ in keys} >= {item.id for item in site_hosts}

        commit_change(fleet.simulation, host, removed=site_hosts)
        retire_hosts(site_hosts)

        assert list_replaced_keys(fleet, host, round_number) == keys
