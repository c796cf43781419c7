"""The admin directory's record only increases, whatever the order of the commands."""

import itertools
from concurrent.futures import ThreadPoolExecutor

import pytest

from hubfleet.errors import ConfigurationError
from hubfleet.ledger.epoch import FIRST_EPOCH, Epoch
from hubfleet.provisioning.admin_record import RECORD_FILE_NAME, AdminRecord, read_record, update_record

RECOVERED_EPOCH = Epoch(5, 0, bytes(16))


def test_later_epoch_outranks_a_higher_roster_version_in_any_order(tmp_path_factory):
    observations = (
        AdminRecord(0, (FIRST_EPOCH, 9), FIRST_EPOCH),
        AdminRecord(5, (RECOVERED_EPOCH, 2)),
        AdminRecord(last_generation=7),
    )
    for order in itertools.permutations(observations):
        directory = tmp_path_factory.mktemp("admin")
        for observed in order:
            update_record(directory, observed)

        assert read_record(directory) == AdminRecord(7, (RECOVERED_EPOCH, 2), FIRST_EPOCH)


def test_concurrent_updates_lose_no_value(tmp_path):
    observations = [AdminRecord(number, (FIRST_EPOCH, 40 - number)) for number in range(41)]

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda observed: update_record(tmp_path, observed), observations))

    assert read_record(tmp_path) == AdminRecord(40, (FIRST_EPOCH, 40))


def test_damaged_record_is_named_in_the_error(tmp_path):
    (tmp_path / RECORD_FILE_NAME).write_text("{")

    with pytest.raises(ConfigurationError, match=r"cannot read .*record\.json"):
        read_record(tmp_path)
