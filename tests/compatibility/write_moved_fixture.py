"""Writes the fixtures of `prepare-move` and of a bare `init`. It needs release 0.3.0, the last with that command.

    PYTHONPATH=RELEASE/src python -m tests.compatibility.write_moved_fixture tests/fixtures

In store-v4-moved, a has been moved and has run at its destination, and sources/a is what that move left behind. b and
c are prepared for a move, and d is not. a and b each have an acknowledged update that no round includes.
store-v4-unused has never run. See also write_fixture.
"""

import argparse
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

import msgspec

from tests.compatibility.stored_fleet import SITE_BY_PEER, StoredFleet, build_command, open_fleet
from tests.compatibility.write_fixture import SETTLE_SECONDS, export_fleet, provision_fleet

MOVE_BASE_ROUND = 3
ROUND_COUNT = 6
PENDING_OWNERS = "a", "b"


def prepare_move(fleet: StoredFleet, name: str) -> None:
    subprocess.run(build_command("prepare-move", fleet.directory / "peers" / name), check=True)


def record_history(fleet: StoredFleet) -> dict[str, object]:
    fleet.start(*SITE_BY_PEER)
    fleet.wait_for_round(0)
    for base_round in range(ROUND_COUNT):
        if base_round == MOVE_BASE_ROUND:
            fleet.stop("a")
            prepare_move(fleet, "a")
            data_path, source_path = (
                fleet.directory / "peers" / "a" / "data",
                fleet.directory / "sources" / "a",
            )
            source_path.parent.mkdir()
            shutil.copytree(data_path.rename(source_path), data_path)
            fleet.start("a")
            fleet.wait_for_round(base_round)
        time.sleep(SETTLE_SECONDS)
        for name in SITE_BY_PEER:
            fleet.submit_update(name, base_round)
        fleet.wait_for_round(base_round + 1)
    time.sleep(SETTLE_SECONDS)
    rounds = [fleet.clients["a"].get_round(number) for number in range(ROUND_COUNT + 1)]
    fleet.stop("c", "d")
    update_ids = [fleet.submit_update(name, ROUND_COUNT) for name in PENDING_OWNERS]
    fleet.stop()
    for name in ("b", "c"):
        prepare_move(fleet, name)
    return {"rounds": msgspec.to_builtins(rounds), "unsettled_update_ids": update_ids}


def write_fixtures(output_directory: Path) -> None:
    with tempfile.TemporaryDirectory() as temporary_directory:
        fleet_directory = provision_fleet(Path(temporary_directory), SITE_BY_PEER)
        export_fleet(fleet_directory, output_directory / "store-v4-unused", {})
        with open_fleet(fleet_directory) as fleet:
            expected = record_history(fleet)
        export_fleet(fleet_directory, output_directory / "store-v4-moved", expected)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("output_directory", type=Path)
    write_fixtures(parser.parse_args().output_directory)
