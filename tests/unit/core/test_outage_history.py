"""Which peers count as unstable. round_script.PEERS describes the fleet."""

from types import SimpleNamespace

from hubfleet.ledger.bitmap import list_bits, make_bitmap
from hubfleet.overlay.outage_history import HISTORY_ROUND_COUNT, OutageHistory
from tests.unit.core.round_script import PEERS, create_ledger


def add_commit(history, round_number, absent_peers=(), **options):
    ledger, live_peers = create_ledger(**options), make_bitmap(set(PEERS).difference(absent_peers))
    record = SimpleNamespace(live_peers=live_peers, body=ledger.record.body)
    ledger = SimpleNamespace(
        round=round_number, roster=ledger.roster, record=record, expected_peers=live_peers
    )
    history.add_commit(ledger)
    return ledger


def test_one_long_outage_is_no_instability():
    history = OutageHistory()
    ledger = add_commit(history, 1)
    history.add_plan(ledger, hubs=0b101, excluded_peers=0b10)
    history.add_plan(ledger, hubs=0b101, excluded_peers=0b10)
    for number in range(2, 6):
        add_commit(history, number, [1])
    add_commit(history, 6)
    assert history.unstable_peers == 0


def test_second_outage_makes_a_peer_unstable_until_the_first_is_old():
    history = OutageHistory()
    add_commit(history, 1)
    add_commit(history, 2, [1, 2])
    history.add_plan(add_commit(history, 3), hubs=0b101, excluded_peers=0b10)
    assert list_bits(history.unstable_peers) == [1]
    add_commit(history, 2 + HISTORY_ROUND_COUNT)
    assert history.unstable_peers == 0


def test_no_peer_is_unstable_if_the_other_links_are_too_slow_for_hubs():
    results = []
    for last_mbit in (1000.0, 1.0):
        history = OutageHistory()
        for number in range(1, 6):
            absent_peers = () if number % 2 else PEERS[:-3]
            add_commit(history, number, absent_peers, model_size=80_000_000, last_mbit=last_mbit)
        results.append(list_bits(history.unstable_peers))
    assert results == [list(PEERS[:-3]), []]
