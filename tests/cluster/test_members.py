"""The members commands and routes on real processes: what they refuse, and that a refusal changes nothing."""

import json
import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress

import msgspec
import pytest
from typer.testing import CliRunner

from hubfleet.api.admin_client import AdminClient
from hubfleet.api.routes.bodies import MAX_MSGPACK_BYTES
from hubfleet.api.schema import BadRequestError, BodyTooLargeError, UnauthorizedError
from hubfleet.cli.main import create_application
from hubfleet.errors import HubfleetError, InvalidUpdateError, UnavailableError
from hubfleet.ledger.change import SIGNATURE_PURPOSE, Change, SignedChange, sign_change
from hubfleet.ledger.errors import ChangeRefusedError, InvalidSignatureError
from hubfleet.ledger.roster import Settings, Timeline
from hubfleet.model.files import encode_weights
from hubfleet.provisioning.admin import AdminDirectory
from hubfleet.provisioning.peer_directory import PeerDirectory
from tests.cluster.operated_fleet import OperatedFleet
from tests.cluster.workload import TIMEOUT_SECONDS, create_tensors, wait_until

SETTINGS = Settings(round_period=300.0, collect_timeout=180.0, heartbeat_interval=0.5)
"""No round is due during a test, so each commit shows that a change does not wait for one."""


def start_fleet(directory):
    """south-2 is enrolled, and never runs."""
    with closing(OperatedFleet(directory, {"north": 3, "south": 2}, SETTINGS)) as fleet:
        fleet.provision(fleet.names, encode_weights(create_tensors(0)))
        fleet.start(*fleet.names[:-1])
        for name in fleet.names[:-1]:
            wait_until(fleet.clients[name].get_status, f"the API of {name} answers")
        fleet.run_script("hubfleet start")
        fleet.wait_until_voting(*fleet.names[:-1])
        yield fleet


@pytest.fixture(scope="module")
def fleet(tmp_path_factory):
    """Its tests leave the members as they are."""
    yield from start_fleet(tmp_path_factory.mktemp("members"))


@pytest.fixture
def own_fleet(tmp_path):
    yield from start_fleet(tmp_path)


def run_members(fleet, *arguments, **environment):
    arguments = ["members", *map(str, arguments)]
    return CliRunner().invoke(
        create_application(), arguments, env=fleet.environment | environment, catch_exceptions=False
    )


def sign(fleet, **fields):
    ledger, admin = fleet.clients["north-1"].get_ledger(), AdminDirectory(fleet.directory / "fleet" / "admin")
    return sign_change(ledger.roster, ledger.round, admin.sign, **fields)


def wait_for_commit(client, signed):
    return wait_until(lambda: client.submit_change(signed, 5.0).round, "the change commits")


def describe_fleet(fleet):
    view = fleet.clients["north-1"].get_members()
    return view.roster_version, sorted(path.name for path in (fleet.directory / "fleet" / "peers").iterdir())


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ("remove north-9", "no member is named 'north-9'; did you mean"),
        ("remove --site nort", "no site is named 'nort'; did you mean 'north'"),
        ("remove --site north", "would leave 2 members, and a fleet needs at least 3"),
        ("remove north-2 north-3", "no live majority: 2 of its 3 members can vote now, and it needs 3"),
        ("remove", "give a NAME"),
        ("add north-2 --site south --address 127.0.0.1:1", "'north-2' is already a member"),
        ("add NORTH-2 --site north --address 127.0.0.1:1", "duplicates 'north-2'"),
        ("add ../x --site north --address 127.0.0.1:1", "unsafe as a directory name"),
        ("add x --site North --address 127.0.0.1:1", "is spelled 'north'"),
        ("add x --site north --address 127.0.0.1", "peer 'x', column address"),
        ("add x --site north --address {address}", "in peer 'north-3'"),
        ("add x --site north", "give either NAME with --site and --address"),
        ("replace north-2", "stop its peer, or choose another --output-directory"),
        ("update north-2 --address {address}", "column address"),
        ("update north-2", "give a value to change"),
        ("update --uplink-mbit 5", "needs NAME or --site"),
        ("update --site north --uplink-mbit -5", "column uplink_mbit"),
        ("update --collect-timeout 0", "--collect-timeout must be finite and greater than 0"),
        ("update --round-period nan", "--round-period must be finite"),
        ("update --heartbeat-interval 30", "contradicts catching up"),
        ("update --hub-count 6", "--hub-count must be between 1 and the number of peers"),
        ("update --max-staleness 7 --timeout 0", "--timeout must be greater than 0"),
    ],
)
def test_refusal_names_its_cause_and_changes_nothing(fleet, arguments, message):
    before = describe_fleet(fleet)
    with pytest.raises(HubfleetError, match=message):
        run_members(fleet, *arguments.format(address=fleet.addresses["north-3"][0]).split())
    assert describe_fleet(fleet) == before


def test_too_many_new_members_are_refused_and_leave_no_credentials(fleet, tmp_path):
    rows = [f"new-{index},east,127.0.0.1:{index + 1}" for index in range(3)]
    (tmp_path / "new.csv").write_text("\n".join(["name,site,address", *rows]))
    before = describe_fleet(fleet)
    with pytest.raises(ChangeRefusedError, match=r"4 of its 8 members .* add at most 2 at once"):
        run_members(fleet, "add", "--inventory", tmp_path / "new.csv")
    assert describe_fleet(fleet) == before


def test_most_addresses_cannot_change_at_once(fleet, tmp_path):
    rows = [f"north-{number},north,127.0.0.1:{number}" for number in (1, 2, 3)]
    (tmp_path / "moved.csv").write_text("\n".join(["name,site,address", *rows]))
    with pytest.raises(HubfleetError, match="gives 3 of 5 members a new address"):
        run_members(fleet, "update", "--inventory", tmp_path / "moved.csv")


def test_only_the_admin_key_of_this_fleet_changes_the_roster(fleet, tmp_path):
    client, before = fleet.clients["north-1"], describe_fleet(fleet)
    signed = sign(fleet, removed=(4,))
    member_signature = (
        PeerDirectory(fleet.get_peer_directory("north-1")).read_keyring().sign(SIGNATURE_PURPOSE, signed.data)
    )
    for forged in (
        SignedChange(signed.data, member_signature.value),
        SignedChange(signed.data, b""),
        SignedChange(sign(fleet, removed=(3,)).data, signed.signature),
    ):
        with pytest.raises(InvalidSignatureError):
            client.submit_change(forged)
    with pytest.raises(UnauthorizedError):
        AdminClient(client.address).submit_change(signed)

    with pytest.raises(HubfleetError, match=r"ca\.key does not exist"):
        run_members(fleet, "remove", "south-2", "--admin-directory", fleet.get_peer_directory("north-1"))
    with closing(OperatedFleet(tmp_path, {"north": 3}, SETTINGS)) as other:
        other.provision(other.names, encode_weights(create_tensors(0)))
    other_admin = tmp_path / "fleet" / "admin"
    with pytest.raises(HubfleetError, match="belongs to another fleet"):
        run_members(fleet, "remove", "south-2", "--admin-directory", other_admin)
    (other_admin / "genesis.msgpack").unlink()
    shutil.copy(fleet.get_peer_directory("north-1") / "genesis.msgpack", other_admin)
    with pytest.raises(InvalidSignatureError):
        run_members(fleet, "remove", "south-2", "--admin-directory", other_admin)
    assert describe_fleet(fleet) == before


def test_peer_refuses_settings_and_members_that_no_command_would_sign(fleet):
    client, before = fleet.clients["north-1"], describe_fleet(fleet)
    member = client.get_ledger().roster.members[4]
    for fields, message in (
        ({"settings": msgspec.structs.replace(SETTINGS, round_period=1e9)}, "--round-period must be below"),
        ({"settings": msgspec.structs.replace(SETTINGS, keep_rounds=-1)}, "--keep-rounds must be from 0"),
        ({"members": (msgspec.structs.replace(member, site="a\x1b"),)}, "unprintable character"),
    ):
        with pytest.raises(ChangeRefusedError, match=message):
            wait_for_commit(client, sign(fleet, **fields))
    assert describe_fleet(fleet) == before


def test_malformed_expired_and_recovery_changes_are_refused(fleet):
    client, admin = fleet.clients["north-1"], AdminDirectory(fleet.directory / "fleet" / "admin")
    roster = client.get_ledger().roster
    for change, message in (
        ([1], "malformed"),
        (Change(roster.version, roster.digest, 0, removed=(4,)), "expired with round 0"),
        (Change(roster.version, bytes(16), 99, removed=(4,)), "not the current roster"),
        (Change(roster.version, roster.digest, 99, removed=(2, 3, 4)), "needs at least 3"),
        (Change(roster.version, roster.digest, 99, timeline=Timeline(b"x", 1)), "only a recovery"),
    ):
        data = msgspec.msgpack.encode(change)
        with pytest.raises(ChangeRefusedError, match=message):
            client.submit_change(SignedChange(data, admin.sign(SIGNATURE_PURPOSE, data)))
    with pytest.raises(BadRequestError, match="not a valid SignedChange"):
        client._send_request("POST", "/v1/changes", b"\xc1")
    client._headers["Content-Length"] = str(MAX_MSGPACK_BYTES + 1)
    try:
        with pytest.raises(BodyTooLargeError):
            client._send_request("POST", "/v1/changes")
    finally:
        del client._headers["Content-Length"]


def test_one_of_two_concurrent_changes_wins_and_none_can_be_replayed(fleet):
    changes = [
        sign(fleet, settings=msgspec.structs.replace(SETTINGS, max_staleness=value)) for value in (11, 12)
    ]
    clients = [fleet.clients["north-2"], fleet.clients["south-1"]]
    with ThreadPoolExecutor(2) as pool:
        futures = [pool.submit(wait_for_commit, *pair) for pair in zip(clients, changes, strict=True)]
    winner, loser = sorted((0, 1), key=lambda index: futures[index].exception() is not None)
    round_number = futures[winner].result()
    with pytest.raises(
        ChangeRefusedError, match=f"another change replaced that version in round {round_number}"
    ):
        futures[loser].result()

    client = fleet.clients["north-1"]
    client.wait_for_round(round_number, TIMEOUT_SECONDS)
    assert client.get_members().settings.max_staleness == (11, 12)[winner]
    run_members(fleet, "update", "--max-staleness", SETTINGS.max_staleness)
    before = describe_fleet(fleet)
    assert client.submit_change(changes[winner]).round == round_number
    with pytest.raises(ChangeRefusedError):
        client.submit_change(changes[loser])
    assert (describe_fleet(fleet), client.get_members().settings) == (before, SETTINGS)


def test_update_changes_a_whole_site_and_repeats_without_effect(fleet):
    results = [
        json.loads(run_members(fleet, "update", "--site", "south", "--uplink-mbit", 20, "--json").stdout)
        for _ in range(2)
    ]
    assert [result["updated"] for result in results] == [["south-1", "south-2"], []]
    assert results[1]["round"] is None
    members = [json.loads(line) for line in run_members(fleet, "--json").stdout.splitlines()]
    assert [(item["uplink_mbit"], item["is_present"]) for item in members[2:]] == [
        (None, True),
        (20, True),
        (20, False),
    ]
    result = run_members(fleet, "add", "--inventory", fleet.directory / "peers.csv")
    assert "Nothing changed" in result.stdout


def test_replaced_box_is_locked_out_and_its_successor_survives_a_wipe(own_fleet):
    fleet, client = own_fleet, own_fleet.clients["north-1"]
    old_directory = fleet.get_peer_directory("south-1")
    fleet.stop("south-1")
    run_members(fleet, "remove", "south-2", "--accept-update-loss", "south-2")
    result = run_members(fleet, "replace", "south-1", "--accept-update-loss", "south-1", "--json")
    round_number = json.loads(result.stdout)["round"]

    new_directory = old_directory.rename(old_directory.with_name("new"))
    (old_directory.parent / ".retired" / "south-1-3").rename(old_directory)
    fleet.start("south-1")
    old_client = fleet.clients["south-1"]
    assert "removed" in wait_until(lambda: old_client.get_status().denial_reason, "the old box is denied")
    assert old_client.get_status().roster_version == 0
    fleet.stop("south-1")

    shutil.rmtree(old_directory)
    new_directory.rename(old_directory)
    fleet.start("south-1")
    fleet.wait_until_voting("south-1")
    with pytest.raises(InvalidUpdateError, match="belongs to the box that was removed"):
        fleet.clients["south-1"].submit_update(create_tensors(1), base_round=round_number - 1, sample_count=1)
    fleet.kill("south-1")
    shutil.rmtree(old_directory / "data")
    fleet.start("south-1")
    assert fleet.clients["south-1"].wait_for_round(round_number, TIMEOUT_SECONDS).fence_reason
    assert client.get_members().roster_version == 2


def test_change_without_a_quorum_says_what_it_waits_for(own_fleet):
    own_fleet.stop("north-2")
    own_fleet.stop("north-3")
    wait_until(lambda: own_fleet.clients["north-1"].get_status().state == "isolated", "north-1 is isolated")
    with pytest.raises(UnavailableError, match="waiting for a coordinator with a quorum of 3 peers"):
        run_members(own_fleet, "remove", "south-2", "--timeout", 1.5)
    own_fleet.start("north-2")
    with suppress(ChangeRefusedError):  # The first change may still be offered, and win.
        run_members(own_fleet, "remove", "south-2", "--accept-update-loss", "south-2")
    assert len(own_fleet.clients["north-1"].get_members().members) == 4


def test_peer_without_a_quorum_does_not_confirm_that_the_roster_has_the_values(own_fleet):
    own_fleet.stop("north-2")
    own_fleet.stop("north-3")
    with pytest.raises(UnavailableError, match="no quorum confirms"):
        run_members(own_fleet, "update", "--max-staleness", 288)
