"""The number of hubs, and the sites that are fast enough for one, follow from the roster's link rates."""

import pytest

from hubfleet.ledger.roster import MAX_DERIVED_HUB_COUNT
from tests.unit.core.builders import create_roster
from tests.unit.core.election_overlay import load_roster


def create_rated_roster(*rates, **settings):
    return create_roster(*[1] * len(rates), site_mbit=dict(enumerate(rates)), **settings)


def get_fast_rates(roster):
    return {roster.by_id[peer_id].uplink_mbit for peer_id in roster.well_connected}


@pytest.mark.parametrize(("peer_count", "expected"), [(3, 2), (20, 2), (1000, 10), (4000, 20)])
@pytest.mark.parametrize("site_count", [1, 3])
def test_fleet_without_rates_has_the_default_count_and_no_slow_site(peer_count, site_count, expected):
    roster = create_roster(*[peer_count // site_count] * site_count)
    assert roster.hub_count == expected
    assert roster.well_connected == set(roster.by_id)


@pytest.mark.parametrize(
    ("roster", "expected_count", "expected_rates"),
    [
        (load_roster("sites-4000"), 37, {500}),
        (load_roster("sites-1000"), 10, {500}),
        (load_roster("sites-200"), 4, {100, 500}),
        (create_rated_roster(*[100] * 70, *[10] * 131), 40, {100}),
        (create_rated_roster(*[100] * 15, *[10] * 86), 15, {100}),
        (create_rated_roster(*[10] * 8), 8, {10}),
        (create_rated_roster(500, *[10] * 5), 1, {500}),
        (create_roster(*[100] * 40, site_mbit=dict.fromkeys(range(40), 10) | {0: 999, 1: 999}), 2, {999}),
    ],
)
def test_no_fast_site_needs_longer_as_a_hub_than_the_slowest_uplink(roster, expected_count, expected_rates):
    assert (roster.hub_count, get_fast_rates(roster)) == (expected_count, expected_rates)
    received_model_count = (len(roster.by_site) - 1) / roster.hub_count
    for peer_id in roster.well_connected:
        seconds = received_model_count / roster.by_id[peer_id].hub_bytes_per_second
        assert seconds <= 1 / roster.slowest_uplink_bytes_per_second


@pytest.mark.parametrize(
    ("site_count", "expected"), [(127, 5), (128, 16), (300, 37), (1000, MAX_DERIVED_HUB_COUNT)]
)
def test_fleet_of_many_sites_has_one_hub_per_8_sites(site_count, expected):
    assert create_roster(*[2] * site_count).hub_count == expected


def test_derived_count_is_bounded():
    assert create_rated_roster(*[100] * 300).hub_count == MAX_DERIVED_HUB_COUNT


def test_configured_count_overrides_the_rates_and_decides_which_sites_are_fast():
    assert get_fast_rates(load_roster("sites-4000", hub_count=2)) == {500}
    roster = load_roster("sites-4000", hub_count=100)
    assert (roster.hub_count, get_fast_rates(roster)) == (100, {100, 500})


def test_site_that_is_too_slow_for_a_hub_is_a_slow_source():
    roster = create_rated_roster(500, 500, 10, 10)
    assert [roster.is_slow_source(peer_id) for peer_id in (0, 2, 99)] == [False, True, False]
