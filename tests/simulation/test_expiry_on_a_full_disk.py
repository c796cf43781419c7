"""The symbols of an expired model free their space, although moving those of its record needs a write."""

import msgspec
import pytest

from hubfleet.archive.symbol_store import SymbolStore
from hubfleet.archive.symbol_transfer import SymbolTransfer
from simulator import store
from simulator.violation import Violation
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
        write = host.disk.write

        def write_unless_segment_lacks_space(path, *arguments):
            if path.startswith(SEGMENT_PATH) and count_symbols(host):
                raise host.disk.create_space_error(path)
            write(path, *arguments)

        host.disk.write = write_unless_segment_lacks_space

        commit_change(simulation, via, settings=msgspec.structs.replace(SETTINGS, keep_rounds=2))

        simulation.run_until(lambda: not count_symbols(host, 2), 120, "the deletion")
        assert store.count_record_symbols(host.disk.files).keys() >= {0, 1, 2}


@pytest.mark.parametrize("is_full", [False, True], ids=["space has returned", "one failure"])
def test_checker_allows_one_deletion_for_each_segment_that_found_no_space(monkeypatch, is_full):
    move_to_segment = SymbolStore._move_to_segment

    async def remove_all_files(self, segment, counts):
        if self._disk is not host.disk:
            return await move_to_segment(self, segment, counts)
        if is_full:
            host.disk.create_space_error(SEGMENT_PATH)
        await self._remove_files(counts)

    with (
        pytest.raises(Violation, match=rf"removes symbols/0+{is_full:d}-.*no symbols of that record"),
        test_membership.run_fleet(*[1] * 11, settings=SETTINGS) as simulation,
    ):
        run_rounds(simulation, 4)
        via, host = simulation.hosts[0], simulation.hosts[-1]
        host.set_disk_full(True)
        host.set_disk_full(False)
        monkeypatch.setattr(SymbolStore, "_move_to_segment", remove_all_files)
        commit_change(simulation, via, settings=msgspec.structs.replace(SETTINGS, keep_rounds=2))
        simulation.run_for(120)
