"""The symbols of an expired model free their space, although moving those of its record needs a write."""

import errno

import msgspec
import pytest

from hubfleet.archive.symbol_transfer import SymbolTransfer
from simulator import store
from tests.simulation import test_membership
from tests.simulation.test_membership import commit_change, run_rounds
from tests.simulation.test_record_symbols import SEGMENT_PATH, count_record_symbols
from tests.simulation.test_symbols import SETTINGS, count_symbols


def test_disk_that_takes_no_write_deletes_the_symbols_of_expired_models():
    with test_membership.run_fleet(*[1] * 11, settings=SETTINGS) as simulation:
        run_rounds(simulation, 4)
        via, host = simulation.hosts[0], simulation.hosts[-1]
        assert count_symbols(host)
        host.set_disk_full(True)

        commit_change(simulation, via, settings=msgspec.structs.replace(SETTINGS, keep_rounds=2))

        simulation.run_until(lambda: not count_symbols(host), 120, "the deletion")
        host.set_disk_full(False)
        simulation.run_until(lambda: count_record_symbols(host), 600, "the refresh")


def test_full_disk_keeps_the_symbols_of_the_records_once_a_deletion_has_made_space(monkeypatch):
    monkeypatch.setattr(SymbolTransfer, "fetch_file", lambda *arguments: pytest.fail("a transfer"))
    with test_membership.run_fleet(*[1] * 11, settings=SETTINGS, is_audited=False) as simulation:
        run_rounds(simulation, 4)
        via, host = simulation.hosts[0], simulation.hosts[-1]
        write, host.has_lacked_space = host.disk.write, True

        def write_unless_segment_lacks_space(path, *arguments):
            if path.startswith(SEGMENT_PATH) and count_symbols(host):
                raise OSError(errno.ENOSPC, "No space left on device")
            write(path, *arguments)

        host.disk.write = write_unless_segment_lacks_space

        commit_change(simulation, via, settings=msgspec.structs.replace(SETTINGS, keep_rounds=2))

        simulation.run_until(lambda: not count_symbols(host, 2), 120, "the deletion")
        assert store.count_record_symbols(host.disk.files).keys() >= {0, 1, 2}
