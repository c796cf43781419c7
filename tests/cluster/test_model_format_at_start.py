"""A peer starts with the model format and the site of its store, not with the provisioned ones."""

import asyncio
import json
from contextlib import closing

import numpy as np
import pytest
from aiohttp import web
from aiohttp.test_utils import TestClient, TestServer
from prometheus_client import CollectorRegistry

from hubfleet.api.routes.core import Routes
from hubfleet.errors import UnavailableError
from hubfleet.ledger.roster import Settings
from hubfleet.model.files import encode_weights
from hubfleet.model.header import extract_header
from hubfleet.provisioning.peer_directory import PeerDirectory
from hubfleet.service import process
from hubfleet.storage.local_disk import LocalDisk
from tests.cluster.operated_fleet import OperatedFleet
from tests.cluster.workload import wait_until

OLD_MODEL, NEW_MODEL = (encode_weights({"weight": np.ones(size, np.float32)}) for size in (64, 80))
TRAINER = """
import json
from hubfleet import FitResult

class Trainer:
    def __init__(self, name, site, settings):
        self.site = site

    def fit(self, weights, context):
        with open(path_prefix + context.peer, "a") as file:
            print(json.dumps([self.site, context.site]), file=file)
        return FitResult(weights, 1)
"""


@pytest.fixture
def fleet(tmp_path):
    with closing(
        OperatedFleet(tmp_path, {"a": 2, "b": 1}, Settings(0.5, 1.0, heartbeat_interval=0.4))
    ) as fleet:
        fleet.provision(fleet.names, OLD_MODEL)
        yield fleet


def test_new_process_has_the_stored_format_and_refuses_no_update_before_its_store_is_open(fleet, monkeypatch):
    fleet.start(*fleet.names)
    fleet.wait_until_voting(*fleet.names)
    (fleet.directory / "new.safetensors").write_bytes(NEW_MODEL)
    round_number = json.loads(fleet.run_script("hubfleet model set --file new.safetensors --json"))["round"]
    fleet.clients["a-1"].wait_for_round(round_number, 60)
    fleet.stop("a-1")
    directory = PeerDirectory(fleet.get_peer_directory("a-1"))

    async def create_peer(disk, timeout):
        monkeypatch.setattr(process, "STORE_READ_TIMEOUT_SECONDS", timeout)
        return (await process._create_peer(directory, disk, directory.read_keyring(), None))[0]

    @web.middleware
    async def report_retry(request, handler):
        try:
            return await handler(request)
        except UnavailableError:
            return web.Response(status=503)

    async def run_scenario(disk):
        assert (await create_peer(disk, 60.0)).layout.header == extract_header(NEW_MODEL)

        peer = await create_peer(disk, 0.0)  # As on a slow disk.
        await peer.components.state.load()
        assert (peer.layout.header, peer.components.context.ledger.round >= round_number) == (
            extract_header(OLD_MODEL),
            True,
        )
        application = web.Application(middlewares=[report_retry])
        application.add_routes(Routes(peer, CollectorRegistry()).list_definitions())
        async with TestClient(TestServer(application)) as client:
            response = await client.post(
                f"/v1/updates?base_round={round_number}&sample_count=1", data=NEW_MODEL
            )
            assert response.status == 503

    with closing(LocalDisk(directory.data_path)) as disk:
        asyncio.run(run_scenario(disk))


def test_trainer_gets_the_new_site_at_once_and_after_a_restart(fleet):
    (fleet.directory / "recorder.py").write_text(f"path_prefix = {f'{fleet.directory}/sites-'!r}\n{TRAINER}")
    path = fleet.directory / "sites-a-2"

    def list_sites():
        lines = path.read_text().split("\n")[:-1] if path.exists() else []
        return [json.loads(line) for line in lines]

    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PYTHONPATH", str(fleet.directory))
        fleet.start(*fleet.names, trainer="recorder:Trainer")
        assert wait_until(list_sites, "a training")[0] == ["a", "a"]
        fleet.run_script("hubfleet members update a-2 --site b")
        wait_until(lambda: list_sites()[-1] == ["b", "b"], "a training for the new site")

        fleet.stop("a-2")
        path.unlink()
        fleet.start("a-2", trainer="recorder:Trainer")
        assert wait_until(list_sites, "a training")[0] == ["b", "b"]
