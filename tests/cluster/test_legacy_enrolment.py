"""A directory that the command of release 0.2.4 has enrolled in a fleet from a later `init`."""

import re
from contextlib import closing

import msgspec
import numpy as np

from hubfleet.ledger.roster import Settings
from hubfleet.model.files import encode_weights
from hubfleet.provisioning.peer_directory import PeerDirectory
from tests.cluster.operated_fleet import OperatedFleet
from tests.cluster.workload import wait_until

FOUNDERS = ("north-1", "north-2", "north-3")


def test_directory_from_an_earlier_command_has_the_statistics_of_its_fleet(tmp_path):
    """`status` on any peer names the box and the command, after which it has them."""
    model = {"0": np.arange(64, dtype=np.float32).reshape(8, 8), "1": np.ones(8, np.float32)}
    with closing(OperatedFleet(tmp_path, {"north": 4}, Settings(heartbeat_interval=0.5))) as fleet:
        fleet.provision(FOUNDERS, encode_weights(model, {"hubfleet": '{"statistics": ["1"]}'}))
        fleet.start(*FOUNDERS)
        fleet.wait_until_voting(*FOUNDERS)
        fleet.run_script(f"hubfleet members add --inventory {fleet.write_inventory('new.csv', ['north-4'])}")
        directory = PeerDirectory(fleet.get_peer_directory("north-4"))
        # Release 0.2.4 does not know this field, and so omits it when it copies the genesis.
        genesis = msgspec.structs.replace(directory.read_genesis(), statistics=None)
        directory.genesis_path.write_bytes(msgspec.msgpack.encode(genesis))
        fleet.start("north-4")
        fleet.wait_until_voting("north-4")

        def has_problem(name):
            status = fleet.run_script(f"hubfleet status --peer-directory {fleet.get_peer_directory(name)}")
            return re.search(r"`hubfleet members replace`\): north-4(;|$)", status, re.MULTILINE)

        wait_until(lambda: all(map(has_problem, fleet.names)), "every peer names north-4")
        fleet.stop("north-4")
        fleet.run_script(
            "mv fleet/peers/north-4 old; hubfleet members replace north-4 --accept-update-loss north-4"
        )
        fleet.start("north-4")
        fleet.wait_until_voting("north-4")
        wait_until(lambda: not any(map(has_problem, fleet.names)), "no peer names north-4")

        founder_kinds, new_kinds = (
            fleet.run_script(f"hubfleet tensors --peer-directory {fleet.get_peer_directory(name)}")
            for name in ("north-1", "north-4")
        )

        assert new_kinds == founder_kinds
