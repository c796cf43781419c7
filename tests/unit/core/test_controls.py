"""Pins and config in the ledger: their limits, their history, and the admin's changes beside a signing key's."""

import math
import random

import msgspec
import pytest

from hubfleet.ledger.change import MIN_VALID_ROUND_COUNT, Change, CommittedChange, SignedChange, apply_changes
from hubfleet.ledger.controls import MAX_CONFIG_BYTES
from hubfleet.ledger.record import Commit
from hubfleet.ledger.roster import ALL_SITES
from tests.unit.core.builders import build_next_record, commit_round, create_ledger, create_roster
from tests.unit.core.test_change import commit_change, sign

KEY = b"public key"


def create_keyed_ledger():
    return commit_change(create_ledger(create_roster(3, 1)), signing_keys={"job": KEY})


def commit_key_change(ledger):
    return commit_change(ledger, signer=KEY, config_patch={ALL_SITES: {"step": ledger.round}})


def commit_signed(ledger, signed):
    return ledger.advance(Commit(build_next_record(ledger, change=signed), 0))


def encode_unchecked(roster, **fields):
    return SignedChange(msgspec.msgpack.encode(Change(roster.version, roster.digest, 99, **fields)), b"")


@pytest.mark.parametrize("earlier_count", [0, 3])
def test_change_of_the_admin_outlasts_those_of_a_key_and_commits_once(earlier_count):
    first = ledger = create_keyed_ledger()
    for _ in range(earlier_count):
        ledger = commit_key_change(ledger)
    signed = sign(ledger, pins={ALL_SITES: 0})
    for _ in range(3 * MIN_VALID_ROUND_COUNT):
        ledger = commit_key_change(ledger)
    assert not ledger.is_decided(signed.decode())

    ledger = commit_signed(ledger, signed)

    assert (ledger.roster.pins, ledger.roster.config) == (
        {ALL_SITES: 0},
        {ALL_SITES: {"step": ledger.round - 2}},
    )
    assert first.skip_to(ledger.to_snapshot(), ledger.changes[1:]) == ledger
    for later in (ledger, commit_key_change(ledger)):
        assert later.is_decided(signed.decode())
        with pytest.raises(ValueError, match="not the current roster"):
            later.build_roster(signed)


def test_removal_outlasts_pins_of_the_admin_key_which_commit_once():
    ledger = commit_key_change(create_keyed_ledger())
    removal, pin, rival_pin = (
        sign(ledger, **fields) for fields in ({"removed": (3,)}, {"pins": {"s0": 0}}, {"pins": {"s0": 1}})
    )
    ledger = commit_key_change(commit_signed(commit_key_change(ledger), pin))
    late_pin = sign(ledger, pins={"s0": 2})
    assert [ledger.is_decided(item.decode()) for item in (removal, pin, rival_pin)] == [False, True, True]
    removed = commit_signed(ledger, removal)
    for later, signed in ((ledger, pin), (ledger, rival_pin), (removed, removal), (removed, late_pin)):
        with pytest.raises(ValueError, match="not the current roster"):
            later.build_roster(signed)


@pytest.mark.parametrize("fields", [{"signer": KEY, "pins": {ALL_SITES: 0}}, {"config": {}}])
def test_change_of_a_key_or_of_the_whole_config_needs_its_own_version(fields):
    ledger = create_keyed_ledger()
    signed, later = encode_unchecked(ledger.roster, **fields), commit_key_change(ledger)
    assert later.is_decided(signed.decode())
    with pytest.raises(ValueError, match="not the current roster"):
        later.build_roster(signed)


def test_change_of_the_admin_expires_by_the_other_rounds_and_fits_no_other_branch():
    ledger = create_keyed_ledger()
    signed = sign(ledger, is_paused=True)
    other_branch = commit_change(create_ledger(create_roster(3, 1)), signing_keys={"other": KEY})
    with pytest.raises(ValueError, match="not the current roster"):
        commit_key_change(other_branch).build_roster(signed)
    for _ in range(MIN_VALID_ROUND_COUNT):
        assert not ledger.is_decided(signed.decode())
        ledger = commit_round(commit_key_change(ledger))
    assert ledger.is_decided(signed.decode())
    with pytest.raises(ValueError, match="expired"):
        ledger.build_roster(signed)


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"config": {ALL_SITES: {"key": "x" * MAX_CONFIG_BYTES}}}, "config of all sites has"),
        ({"config_patch": {ALL_SITES: {"a": "x" * 3000}, "s1": {"b": "x" * 3000}}}, "config of s1 has"),
        ({"config_patch": {ALL_SITES: {"rate": math.nan}}}, "must be finite"),
        ({"config_patch": {ALL_SITES: {"a\nb": 1}}}, "must be printable"),
        ({"config_patch": {"s0": {"": 1}}}, "must be printable"),
        ({"pins": {"absent": 0}}, "no site is named 'absent'"),
    ],
)
def test_limits_hold_for_a_change_that_no_command_has_checked(fields, message):
    ledger = create_keyed_ledger()
    with pytest.raises(ValueError, match=message):
        ledger.build_roster(encode_unchecked(ledger.roster, signer=KEY, **fields))
    with pytest.raises(ValueError, match=message):
        sign(ledger, signer=KEY, **fields)


def test_patches_cannot_grow_the_config_without_bound():
    def build_patch(start):
        return {f"site-{index}": {"key": "x" * 4000} for index in range(start, start + 300)}

    ledger = commit_change(create_keyed_ledger(), config_patch=build_patch(0))
    with pytest.raises(ValueError, match="all sites together"):
        sign(ledger, config_patch=build_patch(300))


def test_oversized_config_of_an_earlier_release_replays_and_may_shrink():
    ledger = create_ledger(create_roster(3))
    signed = encode_unchecked(ledger.roster, config={ALL_SITES: dict.fromkeys("ab", "x" * 70_000)})
    roster = apply_changes(ledger.roster, [CommittedChange(1, signed)])
    ledger = commit_change(create_ledger(roster), config_patch={ALL_SITES: {"a": None}})
    assert list(ledger.roster.config[ALL_SITES]) == ["b"]


@pytest.mark.parametrize("seed", range(10))
def test_config_of_each_round_follows_from_patches_and_whole_configs(seed):
    rng, ledger, expected = random.Random(seed), create_ledger(create_roster(3, 1)), [{}]
    for number in range(30):
        site, key, value = (
            rng.choice([ALL_SITES, "s0", "s1"]),
            rng.choice("ab"),
            rng.choice([None, number, False]),
        )
        values = {item: old for item, old in expected[-1].items() if item != (site, key)}
        if rng.random() < 0.1:
            config, values = {site: {key: number}}, {(site, key): number}
            signed = rng.choice([sign(ledger, config=config), encode_unchecked(ledger.roster, config=config)])
            ledger = commit_signed(ledger, signed)
        else:
            ledger = commit_change(ledger, config_patch={site: {key: value}})
            values |= {} if value is None else {(site, key): value}
        expected.append(values)
    for number, values in enumerate(expected):
        merged = {
            key: value
            for scope in (ALL_SITES, "s1")
            for (site, key), value in values.items()
            if site == scope
        }
        assert ledger.find_config(number, "s1") == merged


def test_whole_config_is_signed_as_its_differences():
    ledger = commit_change(create_keyed_ledger(), config={"s0": {"a": 1, "b": 2, "c": 3}, "s1": {"a": 1}})
    change = sign(ledger, config={"s0": {"a": True, "b": 2}, "s1": {"a": 1}}).decode()
    assert (change.config, change.config_patch) == (None, {"s0": {"a": True, "c": None}})


def test_pin_ends_with_the_last_member_of_its_site():
    ledger = commit_change(create_keyed_ledger(), pins={"s0": 1, "s1": 0})
    with pytest.raises(ValueError, match="round 0 is pinned for s1"):
        sign(ledger, pruned_round_count=1)
    moved = msgspec.structs.replace(ledger.roster.by_id[3], site="s0")
    for fields in ({"removed": (3,)}, {"members": (moved,)}):
        assert commit_change(ledger, **fields).roster.pins == {"s0": 1}


def test_pin_that_an_earlier_release_left_behind_ends_with_the_next_change():
    ledger = commit_change(create_ledger(create_roster(3, 1)), pins={"s1": 0}, ends_legacy_rules=False)
    ledger = commit_change(ledger, removed=(3,), ends_legacy_rules=False)
    assert ledger.roster.pins == {"s1": 0}
    assert commit_change(ledger, pruned_round_count=1).roster.pins == {}


def test_deeply_nested_change_is_malformed():
    with pytest.raises(ValueError, match="nested"):
        SignedChange(b"\x81\xa8settings\x81\xa1x" + b"\x91" * 500_000 + b"\x00", b"").decode()
