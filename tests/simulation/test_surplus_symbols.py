"""A round that a bare quorum has stored survives any minority, until the others have its symbols (rule S9)."""

from contextlib import contextmanager

import pytest

from hubfleet.archive.archive import RECENT_ROUND_COUNT
from hubfleet.archive.symbol_quota import compute_max_lasting_quota
from hubfleet.ledger.bitmap import has_bit
from tests.simulation.test_membership import run_fleet, run_rounds
from tests.simulation.test_stale_confirmations import delay_commits
from tests.simulation.test_symbols import (
    SETTINGS,
    count_symbols,
    destroy_largest_minority,
    measure_margin,
    restore_round,
)

PEER_COUNT = 25
LASTING_QUOTA = compute_max_lasting_quota(PEER_COUNT)


@contextmanager
def run_fleet_with_bare_quorum(cause, is_audited=False):
    """Yield the fleet, the peers that store no symbols, and a round that is on its replicas only."""
    with run_fleet(*[1] * PEER_COUNT, settings=SETTINGS, is_audited=is_audited) as simulation:
        absent = simulation.hosts[simulation.quorum_size :]
        for host in absent:
            host.kill() if cause == "stopped" else host.set_disk_capacity(2**22)
        round_number = simulation.history.latest_round + 2
        run_rounds(simulation, 6)
        assert len(simulation.list_round_replicas(round_number)) == 5
        assert not any(count_symbols(host, round_number) for host in absent)
        yield simulation, absent, round_number


@pytest.mark.parametrize("cause", ["stopped", "low disk"])
def test_round_of_a_bare_quorum_survives_the_destruction_of_all_but_one_of_them(cause):
    with run_fleet_with_bare_quorum(cause) as (simulation, absent, round_number):
        assert measure_margin(simulation, round_number) == 0
        (survivor,) = set(destroy_largest_minority(simulation, round_number)) - set(absent)

        assert restore_round(simulation, survivor, round_number)
        assert simulation.list_round_replicas(round_number) == [survivor]


def test_surplus_stays_until_the_returning_peers_have_their_symbols():
    with run_fleet_with_bare_quorum("low disk", is_audited=True) as (simulation, absent, round_number):
        for host in absent[:6]:
            host.set_disk_capacity(None)
        run_rounds(simulation, 4)
        assert all(count_symbols(host, round_number) > LASTING_QUOTA for host in simulation.hosts[:13])

        for host in absent:
            host.set_disk_capacity(None)
        simulation.run_until(
            lambda: max(count_symbols(host, round_number) for host in simulation.hosts) <= LASTING_QUOTA,
            300,
            "the deletion of the surplus",
        )
        assert measure_margin(simulation, round_number) >= 5
        assert restore_round(simulation, destroy_largest_minority(simulation, round_number)[0], round_number)
        for number in range(simulation.history.latest_round):
            restore_round(simulation, next(host for host in simulation.hosts if host.is_running), number)


def test_low_disk_gives_up_its_surplus():
    with run_fleet_with_bare_quorum("stopped") as (simulation, _, round_number):
        (host := simulation.hosts[0]).set_disk_capacity(2**27)

        simulation.run_until(lambda: count_symbols(host, round_number) == LASTING_QUOTA, 120, "the deletion")


def test_peer_that_skips_the_record_which_counts_it_still_writes_its_surplus():
    """The others have space again, and lack the old rounds, when the peer returns."""
    with run_fleet_with_bare_quorum("low disk") as (simulation, absent, _):
        round_number = simulation.history.latest_round + 1
        simulation.wait_for_round(round_number + RECENT_ROUND_COUNT - 1, simulation.hosts)
        view = simulation.history.views[round_number + RECENT_ROUND_COUNT - 1]
        skipping = next(
            host
            for host in simulation.list_other_hosts(absent)
            if host.name not in view.hubs and not host.get_status().roles
            if round_number in host.peer.components.store.recent_rounds
        )
        delay_commits(skipping)
        simulation.wait_for_round(round_number + RECENT_ROUND_COUNT, simulation.list_other_hosts([skipping]))
        assert has_bit(absent[0].ledger.record.live_peers, skipping.id)
        skipping.kill()
        run_rounds(simulation, 2)
        for host in absent:
            host.set_disk_capacity(None)
            host.peer.components.symbol_keeper.can_fetch = lambda: False
        run_rounds(simulation, 4)
        skipping.start()
        run_rounds(simulation, 3)

        assert not any(count_symbols(host, round_number) for host in absent)
        assert skipping not in simulation.list_round_replicas(round_number)
        assert measure_margin(simulation, round_number) >= 0
