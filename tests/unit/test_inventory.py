import re

import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

from hubfleet.errors import ConfigurationError
from hubfleet.provisioning.inventory import InventoryRow, read_inventory

INVENTORY = """name,site,address,api_address,uplink_mbit,downlink_mbit
007,Malmö,10.0.0.1:7400,,12.5,100
b,Malmö,box-b.example:7400,127.0.0.1:8000,,
c,NA,[fd00::1]:7400,,,
"""
EXPECTED_ROWS = [
    InventoryRow("007", "Malmö", "10.0.0.1:7400", None, 12.5, 100),
    InventoryRow("b", "Malmö", "box-b.example:7400", "127.0.0.1:8000"),
    InventoryRow("c", "NA", "[fd00::1]:7400"),
]


def read_text(tmp_path, text, encoding="utf-8"):
    path = tmp_path / "peers.csv"
    path.write_bytes(text.encode(encoding))
    return read_inventory(path)


@pytest.mark.parametrize(
    "text",
    [
        INVENTORY,
        "\ufeff" + INVENTORY.replace("\n", "\r\n"),
        INVENTORY.replace("\n", "\r"),
        "sep=;\n" + INVENTORY.replace(",", ";").replace("12.5", "12,5"),
        INVENTORY.replace(",", "\t"),
        INVENTORY.replace(",", " , "),
        "Yard boxes,,\n\n" + INVENTORY.replace("\n", ",,\n,,,\n"),
        INVENTORY.replace("name", "Name").replace("uplink_mbit", "Uplink (Mbit)"),
        INVENTORY.replace("downlink_mbit", "downlink_mbit,notes").replace("100\n", '100,"two\nlines"\n'),
        INVENTORY.replace("7400,,,", "7400"),
        INVENTORY + INVENTORY.splitlines()[0],
    ],
    ids=range(11),
)
def test_spreadsheet_forms_give_the_same_rows(tmp_path, text):
    assert read_text(tmp_path, text) == EXPECTED_ROWS


@pytest.mark.parametrize(
    ("row", "expected_message"),
    [
        ("B,s,h:1", "column name: 'B' duplicates 'b' in row 3"),
        ("../d,s,h:1", "column name: '../d' is unsafe"),
        ("..,s,h:1", "column name: '..' is unsafe"),
        ("-d,s,h:1", "column name: '-d' is unsafe"),
        ("d" * 64 + ",s,h:1", "column name: the value is longer than 63"),
        ("d,,h:1", "column site: the cell is empty"),
        ("d,malmö,h:1", "column site: 'malmö' is spelled 'Malmö' in row 2"),
        ("d,s,BOX-B.example:7400", "column address: 'BOX-B.example:7400' duplicates"),
        ("d,s,[fd00:0::1]:7400", "column address: '[fd00:0::1]:7400' duplicates"),
        ("d,s,fd00::2:7400", "column address: 'fd00::2:7400' is not HOST:PORT or [IPV6]:PORT"),
        ("d,s,h:65536", "column address: the port"),
        ("d,s,10.0.0.256:1", "column address: Octet 256"),
        ("d,s,a b:1", "column address: 'a b' is neither"),
        ("d,s,0.0.0.0:1", "column address: other peers cannot dial"),
        ("d,s,h:1,h:1", "column api_address: the peer protocol already uses port 1"),
        ("d,Malmö,h:1,,20", "column uplink_mbit: 20 conflicts with 12.5 in row 2"),
        ("d,s,h:1,,0", "column uplink_mbit: 0 is not between"),
        ("d,s,h:1,,1e999", "column uplink_mbit: inf is not between"),
        ("d,s,h:1,,nan", "column uplink_mbit: 'nan' is not a number"),
        ('d,s,h:1,,,"1,000"', "column downlink_mbit: '1,000' is ambiguous"),
    ],
)
def test_error_names_the_row_and_column(tmp_path, row, expected_message):
    with pytest.raises(ConfigurationError, match=re.escape(f"peers.csv: row 6, {expected_message}")):
        read_text(tmp_path, f"{INVENTORY}\n{row}\n")


@pytest.mark.parametrize(
    ("text", "expected_message"),
    [
        ("", "no header"),
        (INVENTORY.replace("site", "yard"), "row 1, column site: the header lacks"),
        (INVENTORY.replace("uplink_mbit", "uplink_mbps"), "rename it to uplink_mbit"),
        (INVENTORY.replace("api_address", "site"), "has this column twice"),
        (INVENTORY.replace("12.5", "12,5"), "row 2 has 7 cells, but the header has 6"),
        (INVENTORY.replace(",100", ',"100'), "row 2 "),
        (INVENTORY.rsplit("c,", 1)[0], "at least 3 peers"),
    ],
    ids=range(7),
)
def test_malformed_file_names_the_cause(tmp_path, text, expected_message):
    with pytest.raises(ConfigurationError, match=expected_message):
        read_text(tmp_path, text)


def test_unreadable_file_names_the_cause(tmp_path):
    with pytest.raises(ConfigurationError, match="No such file"):
        read_inventory(tmp_path / "missing.csv")
    with pytest.raises(ConfigurationError, match="line 2 is not UTF-8"):
        read_text(tmp_path, INVENTORY, "cp1252")


@settings(derandomize=True, database=None, deadline=None, suppress_health_check=list(HealthCheck))
@given(st.integers(0, len(INVENTORY)), st.text(',;"\n\r\0[]:.-/a1 ', max_size=6))
def test_corrupted_inventory_is_refused_or_keeps_every_row(tmp_path, offset, insertion):
    try:
        rows = read_text(tmp_path, f"{INVENTORY[:offset]}{insertion}{INVENTORY[offset:]}d,s,h:1\n")
    except ConfigurationError as error:
        assert "peers.csv: " in str(error)
    else:
        assert len(rows) == 4


def test_batch_bits_column_of_an_earlier_release_is_ignored(tmp_path):
    lines = [f"p{index};a;h:{index + 1}" for index in range(3)]
    expected = read_text(tmp_path, "\n".join(["name;site;address", *lines]))
    assert read_text(tmp_path, "name;site;address;batch_bits\n" + ";8\n".join(lines)) == expected


@pytest.mark.parametrize("address", ["10.0.0.3:7400", '"10.0.0.3:7400"', "10.0.0.3:74O0"])
@pytest.mark.parametrize("line_end", ["\n", "\r"])
def test_unclosed_quote_of_a_note_is_refused(tmp_path, address, line_end):
    text = f'{INVENTORY.splitlines()[0]},Notes\na,north,10.0.0.1:7400,,,,"Shed 2\nb,north,{address}\n'

    with pytest.raises(ConfigurationError, match="row 2 has an unclosed quote"):
        read_text(tmp_path, text.replace("\n", line_end))


def test_note_with_a_line_break_is_ignored(tmp_path):
    note = "Contact: Bob, ext. 4\nShed 2, north gate"
    lines = [f"n{index},north,10.0.0.{index + 1}:7400," for index in range(3)]
    text = "\n".join(["name,site,address,Notes", *lines])

    assert read_text(tmp_path, f'{text}"{note}"\n') == read_text(tmp_path, text)
