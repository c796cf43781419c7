"""The removal of a round's files, on a real file system."""

from contextlib import closing

import pytest

from hubfleet.storage.local_disk import LocalDisk
from hubfleet.store.files import (
    ARCHIVE_DIRECTORY,
    CHECKPOINT_SUFFIX,
    RECENT_DIRECTORY,
    StoreFiles,
    format_model_name,
)


@pytest.mark.parametrize("is_linked", [False, True], ids=["copy", "hard link"])
def test_prune_deletes_a_round_whose_reads_and_writes_had_failed(tmp_path, is_linked):
    """After EIO from its archive copy, a model is written to rounds/ again, and in a pause as a link to that file."""
    name, checkpoint_name = (
        format_model_name(4, bytes(32)),
        format_model_name(4, bytes(32), CHECKPOINT_SUFFIX),
    )
    archived_path, recent_path = tmp_path / ARCHIVE_DIRECTORY / name, tmp_path / RECENT_DIRECTORY / name
    for path in (archived_path, recent_path):
        path.parent.mkdir()
    archived_path.write_bytes(b"model")
    if is_linked:
        recent_path.hardlink_to(archived_path)
    else:
        recent_path.write_bytes(b"model")

    with closing(LocalDisk(tmp_path)) as disk:
        StoreFiles(disk).remove([name], checkpoint_names=[name])

    assert list(archived_path.parent.iterdir()) == []
    assert {path.name: path.read_bytes() for path in recent_path.parent.iterdir()} == {
        checkpoint_name: b"model"
    }
