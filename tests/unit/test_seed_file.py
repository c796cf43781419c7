"""The optional file of seed addresses in a peer directory."""

import asyncio
from contextlib import closing

import pytest

from hubfleet.provisioning.peer_directory import PeerDirectory
from hubfleet.service.seeds import SeedFile
from hubfleet.storage.local_disk import LocalDisk


@pytest.mark.parametrize("content", [b"no-port\n", b"\xff:1\n"])
def test_seed_file_is_read_again_and_an_invalid_one_is_logged_once(content, tmp_path, caplog):
    directory = PeerDirectory(tmp_path)

    async def read_versions():
        with closing(LocalDisk(directory.data_path)) as disk:
            seed_file = SeedFile(directory, disk)
            assert await seed_file.read_addresses() == []
            directory.seeds_path.write_text("# north\n\n 10.0.0.1:7400 # moved\r\n[::1]:7400")
            assert await seed_file.read_addresses() == ["10.0.0.1:7400", "[::1]:7400"]
            directory.seeds_path.write_bytes(content)
            assert await seed_file.read_addresses() == await seed_file.read_addresses() == []

    asyncio.run(read_versions())

    (record,) = caplog.records
    assert "seeds is invalid" in record.getMessage()
