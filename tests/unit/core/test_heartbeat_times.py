"""The times in a heartbeat fit its integers."""

from tests.unit.core.round_script import RoundScript, create_ledger


def test_heartbeat_times_fit_64_bits_with_huge_settings():
    heartbeat = RoundScript(create_ledger(collect_timeout=1e20), open_time=1e20).heartbeat
    assert -(2**63) < heartbeat.open_milliseconds < 0 < heartbeat.left_milliseconds < 2**63
