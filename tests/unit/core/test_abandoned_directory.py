"""data/abandoned/ as an operator fills it."""

from contextlib import closing

import pytest

from hubfleet.errors import ConfigurationError
from hubfleet.peer.rejoin import find_last_abandoned_round
from hubfleet.storage.local_disk import LocalDisk


def test_file_with_the_name_of_the_directory_is_named_in_the_error(tmp_path):
    (tmp_path / "abandoned").write_bytes(b"state")
    with closing(LocalDisk(tmp_path)) as disk, pytest.raises(ConfigurationError, match="abandoned is a file"):
        find_last_abandoned_round(disk)
