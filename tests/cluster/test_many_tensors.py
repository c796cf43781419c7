"""The memory of a peer whose model has many small tensors."""

from contextlib import closing

import numpy as np
import pytest

from hubfleet.ledger.roster import Precision, Settings
from hubfleet.model.files import encode_weights
from hubfleet.runtime.memory_limit import PEER_BUFFER_COUNT
from testbed.fleet import Fleet
from testbed.network.loopback import LoopbackNetwork
from testbed.scenario import FleetTable, build_sites

DOCUMENTED_BASE_BYTES = 135e6
TIMEOUT_SECONDS = 600


@pytest.mark.parametrize(
    ("tensor_count", "precision"), [(100_000, Precision.EXACT), (150_000, Precision.COMPACT)]
)
def test_peer_with_many_tensors_stays_within_the_documented_memory(tmp_path, tensor_count, precision):
    weights = {f"layer{index}.weight": np.zeros(16, np.float32) for index in range(tensor_count)}
    model, sites = encode_weights(weights), build_sites(FleetTable(3, 1))
    settings = Settings(round_period=0.0, precision=precision)
    with (
        closing(LoopbackNetwork(sites)) as network,
        closing(Fleet(tmp_path, sites, network, model, settings)) as fleet,
    ):
        fleet.start_all()
        delta = {name: tensor + 1 for name, tensor in weights.items()}
        for client in fleet.clients.values():
            client.wait_for_round(0, TIMEOUT_SECONDS)
        for client in fleet.clients.values():
            client.submit_update(delta, base_round=0, sample_count=1)
        for client in fleet.clients.values():
            client.wait_for_round(1, TIMEOUT_SECONDS)
        peak_bytes = max(usage.peak_rss_bytes for usage in fleet.read_usages(*fleet.names).values())

    assert peak_bytes <= DOCUMENTED_BASE_BYTES + PEER_BUFFER_COUNT * len(model)
