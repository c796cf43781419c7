"""The source of a move is recognized by its location, also inside a container."""

import subprocess
import sys

import pytest

UNSHARE_COMMAND = ["unshare", "--map-root-user", "--mount"]
SCRIPT = """
import pathlib, sys
from hubfleet.storage.local_disk import LocalDisk
print(LocalDisk(pathlib.Path(sys.argv[1])).get_location())
"""


def read_mounted_location(directory, mount_point):
    mount_point.mkdir(exist_ok=True)
    mount_command = [
        *UNSHARE_COMMAND,
        "sh",
        "-c",
        'mount --bind "$0" "$1" && shift && exec "$@"',
        directory,
        mount_point,
    ]
    if subprocess.run([*mount_command, "true"], capture_output=True).returncode:
        pytest.skip("this process cannot create a bind mount")
    return subprocess.check_output([*mount_command, sys.executable, "-c", SCRIPT, mount_point / "data"])


@pytest.fixture
def directory(tmp_path):
    (tmp_path / "peer a" / "data").mkdir(parents=True)
    return tmp_path / "peer a"


def test_location_does_not_depend_on_the_mount_point(directory, tmp_path):
    expected_location = subprocess.check_output([sys.executable, "-c", SCRIPT, directory / "data"])

    assert read_mounted_location(directory, tmp_path / "mount point") == expected_location


def test_renamed_directory_has_another_location_at_the_same_mount_point(directory, tmp_path):
    source_location = read_mounted_location(directory, tmp_path / "mount point")

    destination = directory.rename(tmp_path / "peer b")

    assert read_mounted_location(destination, tmp_path / "mount point") != source_location
