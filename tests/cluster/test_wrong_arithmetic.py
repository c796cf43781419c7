"""A real coordinator or hub computes wrongly. The round commits the right model, and `status` names the peer."""

import hashlib
from contextlib import closing
from pathlib import Path

import pytest

from hubfleet.ledger.roster import Settings
from hubfleet.model.files import encode_weights
from testbed.fleet import Fleet
from testbed.network.loopback import LoopbackNetwork
from testbed.scenario import FleetTable, build_sites
from tests.cluster.workload import NO_COLLECT_TIMEOUT, Workload, create_tensors, wait_until


@pytest.mark.parametrize(
    ("role", "fault", "peer_count"),
    [
        ("coordinator", "sha256", 5),
        ("coordinator", "chunk digest", 5),
        ("coordinator", "applied twice", 4),
        ("coordinator", "coefficients", 3),
        ("coordinator", "coefficients", 5),
        ("hub", "zeros", 4),
    ],
)
def test_wrong_result_is_not_committed(tmp_path: Path, role: str, fault: str, peer_count: int) -> None:
    sites = build_sites(FleetTable(peer_count, peer_count))
    settings = Settings(round_period=0.0, collect_timeout=NO_COLLECT_TIMEOUT, heartbeat_interval=0.4)
    entry = {"entry_point": "tests.cluster.faulty_peer:run_faulty_peer", "fault_directory": str(tmp_path)}
    model = encode_weights(create_tensors(0))
    with (
        closing(LoopbackNetwork(sites)) as network,
        closing(Fleet(tmp_path, sites, network, model, settings, entry)) as fleet,
    ):
        workload = Workload(fleet)
        fleet.start(*fleet.names)
        workload.wait_until_voting(*fleet.names)
        base_round, client = workload.run_rounds(), fleet.clients[fleet.names[0]]
        wait_until(lambda: client.get_health().phase == "waiting_for_updates", "the next round is open")
        status = client.get_status()
        faulty = next(hub for hub in status.hubs if (hub == status.coordinator) == (role == "coordinator"))
        (tmp_path / faulty).write_text(fault)

        for name in fleet.names:
            workload.submit_update(name, base_round)
        client = fleet.clients[next(name for name in fleet.names if name != faulty)]
        client.wait_for_round(base_round + 1, 60)

        view = client.get_round(base_round + 1)
        assert hashlib.sha256(client.get_model_file(view.round)).hexdigest() == view.model_hash
        (tmp_path / faulty).unlink()
        workload.verify_history()
        assert len(view.updates) == peer_count
        # A wrong model is outvoted, and its peer's shard of the delta is correct.
        assert role == "coordinator" or faulty not in view.hubs
        problem = f"wrong results or failed reads: {faulty}"
        wait_until(lambda: problem in client.get_health().problems, "the status names the faulty peer")
        assert faulty not in client.get_round(workload.run_rounds()).hubs
        logs = "".join(path.read_text() for path in (tmp_path / "logs").iterdir())
        assert {name for name in fleet.names if f"peer {name} is faulty" in logs} == {faulty}
