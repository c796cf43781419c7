import dataclasses
import errno
import math
import os
import re
import stat

import msgspec
import numpy as np
import pytest
import safetensors.numpy
import typer
from cryptography import x509
from typer.testing import CliRunner

from hubfleet.cli.disk_forecast import print_round_forecast
from hubfleet.cli.init import init_fleet
from hubfleet.cli.option_groups import SettingOptions
from hubfleet.cli.roster_warnings import iterate_warnings
from hubfleet.errors import ConfigurationError
from hubfleet.ledger.genesis import UNUSED_MARKER
from hubfleet.ledger.record import EncodedRecord
from hubfleet.ledger.roster import Member, Precision, Roster, Settings
from hubfleet.model.header import extract_header
from hubfleet.model.layout import Layout
from hubfleet.provisioning.fleet import STAGING_NAME, build_roster, create_fleet
from hubfleet.provisioning.inventory import InventoryRow
from hubfleet.provisioning.link_bound import compute_link_bound
from hubfleet.provisioning.peer_directory import PeerDirectory
from hubfleet.provisioning.roster_edit import RosterEdit

MODEL = safetensors.numpy.save({"weight": np.zeros(250_000, np.float32)})
ROWS = [
    InventoryRow("a", 'Yard "1"', "127.0.0.1:20000"),
    InventoryRow("b", 'Yard "1"', "box-b.example:20002", uplink_mbit=10, downlink_mbit=20),
    InventoryRow("c", "yard2", "[fd00::1]:7400", "127.0.0.1:20001", listen_address="[::]:7401"),
]


@pytest.fixture
def peers(tmp_path):
    create_fleet(ROWS, MODEL, Settings(round_period=0), tmp_path / "fleet")
    return [PeerDirectory(tmp_path / "fleet/peers" / row.name) for row in ROWS]


def test_peer_directories_are_self_contained(peers):
    assert [(peer.config.peer_id, peer.config.name, peer.config.site) for peer in peers] == [
        (index, row.name, row.site) for index, row in enumerate(ROWS)
    ]
    genesis = peers[0].read_genesis()
    record = EncodedRecord.decode(genesis.record).body
    assert record.roster_digest == genesis.roster.digest
    assert record.model.matches(peers[2].read_initial_model())
    assert [member.uplink_mbit for member in genesis.roster.members] == [10, 10, None]
    assert os.listdir(peers[0].data_path) == [UNUSED_MARKER]
    assert peers[0].config.trainer_settings == {}
    assert peers[0].initial_model_path.samefile(peers[1].initial_model_path)
    assert peers[0].genesis_path.samefile(peers[1].genesis_path)


def test_default_addresses_avoid_the_ports_of_the_inventory(peers):
    assert [peer.config.api_address for peer in peers] == [
        f"127.0.0.1:{port}" for port in (20003, 20004, 20001)
    ]
    assert [peer.config.listen_address for peer in peers] == ["127.0.0.1:20000", "*:20002", "[::]:7401"]


def test_secrets_are_private_and_distinct(peers, tmp_path):
    secrets = [tmp_path / "fleet/admin/ca.key"]
    secrets += [path for peer in peers for path in (peer.key_path, peer.token_path)]
    assert {stat.S_IMODE(path.stat().st_mode) for path in secrets} == {0o600}
    assert len({path.read_bytes() for path in secrets}) == len(secrets)
    assert list(tmp_path.rglob("ca.key")) == secrets[:1]


def test_certificates_are_valid_at_any_clock_reading(peers):
    for path in (peers[0].ca_path, peers[0].certificate_path):
        certificate = x509.load_pem_x509_certificate(path.read_bytes())
        assert certificate.not_valid_before_utc.year < 1970 and certificate.not_valid_after_utc.year == 9999


def test_existing_fleet_is_never_overwritten(peers, tmp_path):
    before = {path: path.is_file() and path.read_bytes() for path in tmp_path.rglob("*")}
    with pytest.raises(ConfigurationError, match="never overwrites"):
        create_fleet(ROWS, MODEL, Settings(), tmp_path / "fleet")
    assert {path: path.is_file() and path.read_bytes() for path in tmp_path.rglob("*")} == before


def test_concurrent_init_is_refused(tmp_path):
    (tmp_path / STAGING_NAME).mkdir()
    with pytest.raises(ConfigurationError, match="another init"):
        create_fleet(ROWS, MODEL, Settings(), tmp_path)
    assert os.listdir(tmp_path) == [STAGING_NAME]


@pytest.mark.parametrize("function_name", ["link", "rename"])
@pytest.mark.parametrize("error", [OSError(errno.ENOSPC, "No space left"), KeyboardInterrupt()])
def test_failure_leaves_nothing(tmp_path, monkeypatch, function_name, error):
    original = getattr(os, function_name)

    def fail_second_call(*arguments):
        if calls:
            raise error
        calls.append(original(*arguments))

    calls = []
    monkeypatch.setattr(os, function_name, fail_second_call)
    with pytest.raises(ConfigurationError if isinstance(error, OSError) else KeyboardInterrupt):
        create_fleet(ROWS, MODEL, Settings(), tmp_path / "fleet")
    assert os.listdir(tmp_path) == []


def test_invalid_input_is_refused_before_writing(tmp_path):
    with pytest.raises(ConfigurationError, match="safetensors"):
        create_fleet(ROWS, b"not a model", Settings(), tmp_path / "fleet")
    with pytest.raises(ConfigurationError, match="row 1, column name"):
        create_fleet(
            [dataclasses.replace(ROWS[0], name="../a"), *ROWS[1:]], MODEL, Settings(), tmp_path / "f"
        )
    assert os.listdir(tmp_path) == []


@pytest.mark.parametrize(
    ("name", "value"),
    [
        *[("round_period", value) for value in (-1, math.nan, math.inf)],
        *[("collect_timeout", value) for value in (0, math.nan, math.inf)],
        *[("heartbeat_interval", value) for value in (0, 0.001, math.nan, 20)],
        *[("hub_count", value) for value in (0, 4)],
        *[("max_staleness", value) for value in (-1, 2**64)],
    ],
)
def test_invalid_setting_names_the_option(name, value):
    with pytest.raises(ConfigurationError, match="--" + name.replace("_", "-")):
        build_roster(ROWS, Settings(**{name: value}))


@pytest.mark.parametrize("round_period", [0, 0.5])
def test_collect_timeout_may_exceed_the_period(round_period):
    settings = Settings(round_period=round_period, collect_timeout=180)
    assert build_roster(ROWS, settings).settings == settings


def test_lock_is_exclusive_until_released(peers):
    with peers[0].lock(), pytest.raises(ConfigurationError, match="already in use"), peers[0].lock():
        pass
    with peers[0].lock(), peers[1].lock():
        pass


def test_copy_of_a_peer_directory_with_the_same_data_volume_is_locked(peers, tmp_path):
    (tmp_path / "copy").mkdir()
    copy = PeerDirectory(tmp_path / "copy")
    with peers[0].lock():
        with copy.lock():
            copy.data_path.symlink_to(peers[0].data_path)
        with pytest.raises(ConfigurationError, match="data is already in use"), copy.lock():
            pass


def test_invalid_peer_directory_names_the_file(peers, tmp_path):
    with pytest.raises(ConfigurationError, match=r"peer\.toml does not exist"):
        _ = PeerDirectory(tmp_path).config
    peers[0].config_path.write_text("api_adress = 'x'\n" + peers[0].config_path.read_text())
    with pytest.raises(ConfigurationError, match=r"peer\.toml is invalid.*api_adress"):
        _ = peers[0].config
    peers[0].token_path.write_text("\n")
    with pytest.raises(ConfigurationError, match="is empty"):
        peers[0].read_token()
    peers[0].genesis_path.unlink()
    peers[0].genesis_path.write_bytes(msgspec.msgpack.encode([1]))
    with pytest.raises(ConfigurationError, match=r"genesis\.msgpack is invalid"):
        peers[0].read_genesis()


def build_site_roster(rates, **settings):
    rows = [
        InventoryRow(f"p{index}", f"s{index}", f"h:{index + 1}", None, *rate)
        for index, rate in enumerate(rates)
    ]
    return build_roster(rows, Settings(**settings))


def create_layout(*value_counts):
    tensors = {f"weight{index}": np.zeros(count, np.float32) for index, count in enumerate(value_counts)}
    return Layout(extract_header(safetensors.numpy.save(tensors)))


def read_forecast(capsys, roster, layout):
    """Return the seconds, the WAN GB and the written GB of each precision, and whether compact is recommended."""
    print_round_forecast(roster, layout)
    output = capsys.readouterr().out.replace(",", "")
    rows = re.findall(r"^(\w+) +([\d.]+) s +([\d.]+) GB +([\d.]+) GB$", output, re.MULTILINE)
    return {name: tuple(map(float, values)) for name, *values in rows}, "compact is recommended" in output


def test_forecast_matches_the_main_benchmark(capsys):
    roster = build_site_roster([(10, 30), (15, 100), *[(500, 500)] * 22])

    rows, is_recommended = read_forecast(capsys, roster, create_layout(20 * 10**6))

    assert rows["exact"] == pytest.approx((92, 1500, 105), rel=0.1)
    assert rows["compact"] == pytest.approx((12, 130, 41), rel=0.1)
    assert is_recommended


@pytest.mark.parametrize(
    ("rate", "value_counts", "precision"),
    [
        (1000, [20 * 10**6], Precision.EXACT),
        (1, [4096] * 500, Precision.EXACT),
        (10, [20 * 10**6], Precision.COMPACT),
    ],
    ids=["fast links", "no tensor to round", "compact already"],
)
def test_compact_is_recommended_only_where_it_helps(capsys, rate, value_counts, precision):
    roster = build_site_roster([(rate, rate)] * 3, precision=precision)

    assert not read_forecast(capsys, roster, create_layout(*value_counts))[1]


@pytest.mark.parametrize("precision", list(Precision))
def test_site_that_is_too_slow_for_exact_rounds_is_fast_enough_for_compact_ones(precision):
    roster = build_site_roster([(2, 30), (100, 100), (100, 100)], precision=precision)

    warnings = list(iterate_warnings(roster, create_layout(20 * 10**6)))

    assert any("s0 is too slow for the round" in item for item in warnings) == (precision is Precision.EXACT)


def test_link_bound_takes_the_larger_term_of_each_direction():
    sizes = 10**6, 10**6  # 8 Mbit
    assert compute_link_bound(build_site_roster([(1, 2), (80, 80), (80, 80)]), *sizes) == pytest.approx(8 + 4)
    hub_limited = build_site_roster([(8, 8)] * 9 + [(8, 16)], hub_count=1)
    assert compute_link_bound(hub_limited, *sizes) == pytest.approx(10 * 8 / 16 + 1)
    uplink_limited = build_site_roster([(1, 800)] * 4)
    assert compute_link_bound(uplink_limited, *sizes) == pytest.approx(8 + 3 * 8 / 4)


def test_slow_sites_are_classified():
    roster = build_site_roster([(10, 30), (3, 30), (100, 10), (4, 4)])
    warnings = iterate_warnings(roster, create_layout(20 * 10**6))
    assert re.findall(r"site (s\d) is too slow (for the round|to catch up)", "\n".join(warnings)) == [
        ("s3", "for the round"),
        ("s3", "to catch up"),
        ("s1", "for the round"),
        ("s2", "to catch up"),
    ]


@pytest.mark.parametrize(
    ("site_size", "uplink_mbit", "is_late"), [(3, 15, True), (3, 16, False), (2, 15, False)]
)
def test_majority_site_must_upload_the_model_in_time(site_size, uplink_mbit, is_late):
    rates = [("large", uplink_mbit)] * site_size + [("a", 100), ("b", 100)]
    rows = [
        InventoryRow(f"p{index}", site, f"h:{index + 1}", uplink_mbit=rate, downlink_mbit=100)
        for index, (site, rate) in enumerate(rates)
    ]

    warnings = iterate_warnings(build_roster(rows, Settings()), create_layout(20 * 10**6))

    assert any("site large has a majority" in item for item in warnings) == is_late


def test_roster_edit_leaves_a_member_with_8_bit_batches_unchanged():
    roster = build_roster(ROWS, Settings())
    members = tuple(msgspec.structs.replace(member, batch_bits=8) for member in roster.members)
    assert RosterEdit(Roster(members, roster.settings)).build_members() == ()


def test_init_command_applies_options_and_reports_slow_sites(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    synced_directories = []  # A real sync would wait for the other tests' writes.
    monkeypatch.setattr("hubfleet.cli.init.sync_file_system", synced_directories.append)
    (tmp_path / "initial.safetensors").write_bytes(MODEL)
    (tmp_path / "peers.csv").write_text(
        "name,site,address,uplink_mbit,downlink_mbit\na,slow,h:1,0.1,0.1\nb,fast,h:2,100,100\nc,fast,h:3,,\n"
    )
    app = typer.Typer()
    app.command()(init_fleet)
    result = CliRunner().invoke(
        app,
        "--inventory peers.csv --model initial.safetensors --output-directory fleet --round-period 0.5 "
        "--collect-timeout 30 --hub-count 1 --max-staleness 5 --heartbeat-interval 0.2",
        catch_exceptions=False,
    )
    assert "Link bound: 160.00 s per round" in result.output
    assert "--precision compact is recommended" in result.output
    assert "site slow is too slow for the round" in result.output
    assert "site slow is too slow to catch up" in result.output
    assert "--collect-timeout 30 exceeds --round-period 0.5" in result.output
    assert "site fast" not in result.output
    assert list(map(str, synced_directories)) == ["fleet"]
    assert PeerDirectory(tmp_path / "fleet/peers/c").read_genesis().roster.settings == Settings(
        0.5, 30, 1, 5, 0.2
    )


@pytest.mark.parametrize(("heartbeat_interval", "late_site_count"), [(2.0, 0), (10.0, 1), (12.4, 3)])
def test_heartbeat_that_endangers_the_catch_up_gets_a_warning(heartbeat_interval, late_site_count):
    rows = [
        InventoryRow(f"p{rate}", f"s{rate}", f"h:{rate}", uplink_mbit=rate, downlink_mbit=rate)
        for rate in (30, 100, 500)
    ]
    roster = build_roster(rows, Settings(heartbeat_interval=heartbeat_interval))
    warnings = [item for item in iterate_warnings(roster, create_layout(20 * 10**6)) if "(P4)" in item]
    assert len(warnings) == bool(late_site_count)
    assert all(f"{late_site_count} of 3 sites may not catch up" in item for item in warnings)


@pytest.mark.parametrize(
    ("download_seconds", "round_period", "precision", "expected_lag"),
    [
        (27.9, 300.0, Precision.EXACT, None),
        (32.0, 300.0, Precision.EXACT, 48.0),
        (40.0, 300.0, Precision.COMPACT, None),
        (20.0, 3.0, Precision.EXACT, None),
        (25.0, 3.0, Precision.EXACT, 50.0),
        (25.0, 0.0, Precision.COMPACT, 50.0),
        (32.0, 20.0, Precision.COMPACT, None),
    ],
)
def test_commit_during_a_download_counts_towards_the_catch_up(
    download_seconds, round_period, precision, expected_lag
):
    rows = [
        InventoryRow(f"p{index}", f"s{index}", f"h:{index + 1}", uplink_mbit=100, downlink_mbit=rate)
        for index, rate in enumerate((640 / download_seconds, 100, 100))
    ]
    roster = build_roster(rows, Settings(round_period=round_period, precision=precision))
    warnings = [item for item in iterate_warnings(roster, create_layout(20 * 10**6)) if "(P4)" in item]
    assert len(warnings) == bool(expected_lag)
    assert all("site s0" in item and f"{expected_lag:.1f} s on its link" in item for item in warnings)


@pytest.mark.parametrize(
    ("uplink_mbit", "round_period", "expected"),
    [(0.128, 300.0, None), (0.1, 300.0, "below 0.128 Mbit/s"), (1.0, 420.0, None)],
)
def test_warnings_name_the_limits_of_the_promises(uplink_mbit, round_period, expected):
    members = tuple(
        Member(index, f"p{index}", "yard", f"p{index}:1", uplink_mbit, 10.0) for index in range(3)
    )
    warnings = list(iterate_warnings(Roster(members, Settings(round_period)), create_layout(250)))
    assert [expected in warning for warning in warnings] == ([True] if expected else [])


@pytest.mark.parametrize(("round_period", "has_warning"), [(460.0, False), (480.0, True)])
def test_link_bound_counts_towards_the_commit_interval(round_period, has_warning):
    """A round takes 64 s on the uplinks, and 6.4 s on the downlinks."""
    rates = (10, 100, 100, 100, 100)
    members = tuple(
        Member(index, f"p{index}", f"s{index}", f"p{index}:1", rate, 100.0)
        for index, rate in enumerate(rates)
    )
    warnings = list(iterate_warnings(Roster(members, Settings(round_period)), create_layout(20 * 10**6)))
    assert ["over 600 s apart" in warning for warning in warnings] == [True] * has_warning


@pytest.mark.parametrize(
    ("sites", "expected_seconds"),
    [
        (((2, 5), (2, 5), (3, 100)), 64.0),
        (((2, 8), (2, 8), (3, 100)), None),
        (((2, 5), (1, 5), (3, 100)), None),
        (((4, 10), (3, 100)), 64.0),
        (((1, 5), (1, 5), (1, 5)), None),
    ],
    ids=["two slow sites", "fast enough together", "no quorum", "one slow site", "no site can be absent"],
)
def test_slowest_uplinks_of_a_quorum_count_towards_the_catch_up(sites, expected_seconds):
    links = [(f"s{index}", rate) for index, (size, rate) in enumerate(sites) for _ in range(size)]
    members = tuple(
        Member(index, f"p{index}", site, f"p{index}:1", rate, 100.0)
        for index, (site, rate) in enumerate(links)
    )
    warnings = iterate_warnings(Roster(members, Settings()), create_layout(20 * 10**6))
    matches = [f"needs {expected_seconds} s to upload" in item for item in warnings if "(P4)" in item]
    assert matches == [True] * bool(expected_seconds)


@pytest.mark.parametrize("error", [OSError(errno.EIO, "Input/output error"), KeyboardInterrupt()])
def test_init_leaves_no_fleet_if_its_sync_fails(tmp_path, monkeypatch, error):
    def fail_sync(directory):
        raise error

    monkeypatch.setattr("hubfleet.cli.init.sync_file_system", fail_sync)
    (model := tmp_path / "initial.safetensors").write_bytes(MODEL)
    (inventory := tmp_path / "peers.csv").write_text("name,site,address\na,s,h:1\nb,s,h:2\nc,s,h:3\n")
    with pytest.raises(ConfigurationError if isinstance(error, OSError) else KeyboardInterrupt):
        init_fleet.__wrapped__(inventory, model, tmp_path / "fleet", SettingOptions())
    assert not (tmp_path / "fleet").exists()
