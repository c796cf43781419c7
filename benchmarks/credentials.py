"""What signatures cost the coordinator, and how long a renewal of real peers takes under load.

python -m benchmarks.credentials [--updates 4000] [--peers 20]
"""

import argparse
import json
import subprocess
import sys
import time

from hubfleet import Client
from hubfleet.aggregation.authorship import sign_update, verify_signatures
from hubfleet.aggregation.manifest import Manifest
from hubfleet.cluster.local_fleet import open_local_fleet
from hubfleet.cluster.processes import ProcessGroup
from hubfleet.ledger.record import Batch, Update
from hubfleet.provisioning.credentials import CertificateAuthority
from hubfleet.transport.credentials import CertificateKeyring

TIMEOUT_SECONDS = 300.0


def measure_signatures(update_count: int) -> None:
    authority = CertificateAuthority.create(bytes(16))
    keyrings = [
        CertificateKeyring(authority.certificate, authority.issue_credentials(peer_id))
        for peer_id in range(update_count)
    ]
    updates = [Update(peer_id, 0, 1, bytes(16)) for peer_id in range(update_count)]
    manifests = [Manifest(Batch((update,)), {}) for update in updates]
    start_time = time.process_time()
    signatures = tuple(map(sign_update, keyrings, manifests))
    print(f"signing {update_count} updates: {time.process_time() - start_time:.2f} s of CPU")
    for keyring in keyrings[:3]:
        start_time = time.process_time()
        verify_signatures(keyring, Manifest(Batch(tuple(updates)), {}, signatures=signatures))
        print(f"verifying them with no cached certificate: {time.process_time() - start_time:.2f} s of CPU")


def measure_renewal(peer_count: int) -> None:
    options = {"peers": peer_count, "parameters": 10_000, "round_period": 1.0}
    with (
        open_local_fleet(None, options) as fleet,
        ProcessGroup(fleet.peer_directories, "noop", fleet.log_directory) as group,
    ):
        group.start_all()
        path = next(iter(fleet.peer_directories.values()))
        client = Client.from_peer_directory(path)
        command = [sys.executable, "-m", "hubfleet", "certificates", "renew", "--json", "--older-than", "0"]
        command += ["--peer-directory", str(path), "--admin-directory", str(fleet.directory / "admin")]
        for _ in range(3):
            first_round = client.wait_for_round(0, TIMEOUT_SECONDS).round + 3
            client.wait_for_round(first_round, TIMEOUT_SECONDS)
            start_time = time.monotonic()
            report = json.loads(subprocess.run(command, capture_output=True, check=True).stdout)
            command_seconds = time.monotonic() - start_time
            last_round = client.wait_for_round(report["round"] + 5, TIMEOUT_SECONDS).round
            rounds = range(first_round + 1, last_round + 1)
            counts = [len(client.get_round(number).updates) for number in rounds]
            print(
                f"renewed {len(report['renewed'])} of {peer_count} in {command_seconds:.1f} s; "
                f"{len(rounds)} rounds in {time.monotonic() - start_time:.1f} s with updates {counts}"
            )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--updates", type=int, default=4000)
    parser.add_argument("--peers", type=int, default=20)
    arguments = parser.parse_args()
    measure_signatures(arguments.updates)
    measure_renewal(arguments.peers)
