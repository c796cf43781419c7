from collections.abc import Iterator
from contextlib import ExitStack, closing, suppress
from pathlib import Path

import pytest

from hubfleet.errors import UnavailableError
from hubfleet.ledger.roster import Settings
from hubfleet.model.files import encode_weights
from testbed.fleet import Fleet
from testbed.network.loopback import LoopbackNetwork
from testbed.scenario import FleetTable, build_sites
from tests.cluster.workload import Workload, WorkloadFactory, create_tensors


def print_statuses(fleet: Fleet) -> None:
    """pytest shows this output if the test has failed."""
    for name in fleet.list_running():
        client = fleet.create_client(name, request_timeout=1)
        with suppress(UnavailableError):
            print(client.get_status(), client.get_overlay().links)


@pytest.fixture
def create_workload(tmp_path: Path) -> Iterator[WorkloadFactory]:
    """Provision one fleet on loopback, with back-to-back rounds. Keyword arguments are Settings fields."""
    with ExitStack() as stack:

        def create(peer_count: int = 5, site_count: int = 3, start: bool = True, **fields: float) -> Workload:
            sites = build_sites(FleetTable(peer_count, site_count))
            network = stack.enter_context(closing(LoopbackNetwork(sites)))
            defaults = {"round_period": 0.0, "collect_timeout": 4.0, "heartbeat_interval": 0.4}
            model = encode_weights(create_tensors(0))
            fleet = Fleet(tmp_path, sites, network, model, Settings(**defaults | fields))
            workload = Workload(stack.enter_context(closing(fleet)))
            stack.callback(print_statuses, fleet)
            if start:
                fleet.start(*fleet.names)
                workload.wait_until_voting(*fleet.names)
            return workload

        yield create
