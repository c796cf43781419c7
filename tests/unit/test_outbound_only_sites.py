"""The inventory column outbound_only, from the CSV file to the committed roster."""

import pytest

from hubfleet.cli.roster_warnings import iterate_nat_warnings
from hubfleet.errors import ConfigurationError
from hubfleet.ledger.change import CommittedChange, apply_changes, sign_change
from hubfleet.ledger.roster import Settings
from hubfleet.provisioning.fleet import build_roster
from hubfleet.provisioning.inventory import InventoryRow, read_inventory
from hubfleet.provisioning.roster_edit import RosterEdit

INVENTORY = """name,site,address,Outbound only
a,fibre,a.example:7400,
b,lte1,192.168.1.2:7400,TRUE
c,lte1,192.168.1.3:7400,
d,lte2,192.168.1.2:7400,yes
"""


def read_roster(tmp_path, text=INVENTORY):
    (tmp_path / "peers.csv").write_text(text)
    return build_roster(read_inventory(tmp_path / "peers.csv"), Settings())


@pytest.mark.parametrize("cell", ["TRUE", "true", "Yes", "y", "1", "1.0", "x"])
def test_spellings_of_true_apply_to_the_whole_site(tmp_path, cell):
    roster = read_roster(tmp_path, INVENTORY.replace("TRUE", cell))
    assert [roster.is_outbound_only(peer_id) for peer_id in roster.by_id] == [False, True, True, True]
    assert roster.well_connected == {0}


@pytest.mark.parametrize("cell", ["FALSE", "no", "N", "0", ""])
def test_spellings_of_false_leave_the_encoding_unchanged(tmp_path, cell):
    rows = [f"p{index},s{index},host{index}:7400,{cell}\n" for index in range(3)]
    roster = read_roster(tmp_path, "name,site,address,outbound_only\n" + "".join(rows))
    assert b"outbound" not in roster.encoded


@pytest.mark.parametrize(
    ("row", "expected_message"),
    [
        ("e,lte1,h:1,maybe", "row 6, column outbound_only: 'maybe' is not true, false"),
        ("e,lte1,h:1,no", "row 6, column outbound_only: false conflicts with true in row 3"),
        ("e,lte2,192.168.1.2:7400,", "row 6, column address: '192.168.1.2:7400' duplicates .* in row 5"),
        ("e,fibre,192.168.1.3:7400,", "row 6, column address: .* duplicates .* in row 4"),
        ("e,lte2,a.example:7400,", "row 6, column address: .* duplicates .* in row 2"),
        ("e,fibre,h:1,1", "all 3 sites would be outbound_only"),
    ],
)
def test_invalid_inventory_is_refused(tmp_path, row, expected_message):
    with pytest.raises(ConfigurationError, match=expected_message):
        read_roster(tmp_path, INVENTORY + row)


def test_change_replaces_the_sites_and_a_removal_drops_an_empty_one(tmp_path):
    edit = RosterEdit(roster := read_roster(tmp_path))
    assert edit.find_changed_outbound_only_sites() is None
    edit.remove_member("d")
    edit.update_site("lte1", outbound_only=False)
    edit.add_member(InventoryRow("e", "satellite", "10.0.0.2:7400", outbound_only=True))
    sites = edit.find_changed_outbound_only_sites()
    signed = sign_change(
        roster, 1, lambda *_: b"", members=edit.build_members(), removed=(3,), outbound_only_sites=sites
    )
    assert apply_changes(roster, [CommittedChange(2, signed)]).outbound_only_sites == ("satellite",)


def test_change_that_cannot_work_is_refused(tmp_path):
    roster = read_roster(tmp_path)
    with pytest.raises(
        ConfigurationError, match="outbound_only false of 'e' conflicts with true of site 'lte1'"
    ):
        RosterEdit(roster).add_member(InventoryRow("e", "lte1", "h:1", outbound_only=False))
    removal, collision, swap = (RosterEdit(roster) for _ in range(3))
    removal.remove_member("a")
    collision.update_site("lte2", outbound_only=False)
    swap.update_member(InventoryRow("d", "lte2", "d.example:7400", outbound_only=False))
    swap.update_site("fibre", outbound_only=True)
    for edit, expected_message in ((removal, "all 2 sites"), (collision, "duplicates"), (swap, "keep one")):
        with pytest.raises(ConfigurationError, match=expected_message):
            edit.build_roster()


def test_too_few_dialable_sites_give_a_warning(tmp_path):
    (warning,) = iterate_nat_warnings(read_roster(tmp_path, INVENTORY + "e,dsl,e:1,\n"))
    assert warning.startswith("only 2 of 4 sites can be dialled")
    assert not list(iterate_nat_warnings(read_roster(tmp_path, INVENTORY + "e,dsl,e:1,\nf,cable,f:1,\n")))
