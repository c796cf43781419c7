"""How long a pin of an archived round takes to reach every box, in a simulated fleet, and what a log of pins costs.

python -m benchmarks.pins spread [--peers N] [--max-site-size N]
python -m benchmarks.pins log [--pins N]
"""

import dataclasses
import json
import math
import time
from collections import Counter

import msgspec
import numpy as np
import typer

from benchmarks.scale.results import Parameters
from benchmarks.scale.run import build_config
from hubfleet.ledger.change import SIGNATURE_PURPOSE, CommittedChange, apply_changes, sign_change
from hubfleet.ledger.roster import ALL_SITES, Settings
from hubfleet.provisioning.credentials import CertificateAuthority
from hubfleet.storage.durable import encode_with_checksum
from hubfleet.transport.credentials import CertificateKeyring
from simulator import store
from simulator.large_fleet import LargeSimulation
from simulator.traffic import record_transfers

app = typer.Typer(add_completion=False, pretty_exceptions_enable=False)


@app.command("spread")
def measure_spread(peers: int | None = None, max_site_size: int | None = None, seed: int = 0) -> None:
    """Pin round 0 between two rounds of the 300 s period, once only its replicas have it."""
    config = build_config(Parameters(peer_count=peers, max_site_size=max_site_size, training_time=1.0))
    settings = msgspec.structs.replace(config.settings, round_period=0.0, collect_timeout=10.0)
    with LargeSimulation(dataclasses.replace(config, settings=settings), seed) as simulation:
        hosts, history, operator = simulation.hosts, simulation.history, simulation.operator
        via, initial_hash = hosts[0], store.hash_model(simulation.initial_model)
        simulation.workload.fixed_training_times = dict.fromkeys(hosts[1:], math.inf)
        simulation.start_all()
        simulation.run_until(lambda: any(view.updates for view in history.views.values()), 900, "an update")
        simulation.workload.is_submitting = False

        def count_holders() -> int:
            return sum(host.peer.has_model(0) for host in hosts)

        while count_holders() > 5:
            simulation.run_for(5.0)
        settings = msgspec.structs.replace(
            settings, round_period=Settings().round_period, collect_timeout=Settings().collect_timeout
        )
        request = operator.submit(via, operator.sign_change(via, settings=settings))
        simulation.run_until(lambda: request.round, 600, "the period of 300 s")
        simulation.wait_for_round(request.round, hosts)
        holder_sites = [
            simulation.config.sites[int(host.site[1:])] for host in hosts if host.peer.has_model(0)
        ]

        transfers, start_time, delays = record_transfers(simulation), simulation.now, {}

        def note_publication(host, path) -> None:
            if (
                path == store.STABLE_PATH
                and store.hash_model(host.disk.files.get_file(path).data) == initial_hash
            ):
                delays.setdefault(host, simulation.now - start_time)

        simulation.rename_callbacks.append(note_publication)
        operator.submit(via, operator.sign_change(via, pins={ALL_SITES: 0}))
        simulation.run_until(lambda: len(delays) == len(hosts), 600, "every box to serve round 0")
        imports = Counter()
        for transfer in transfers:
            imports[transfer.destination.site] += transfer.size * transfer.is_wan
        result = {
            "peers": len(hosts),
            "holder_uplinks_mbit": [site.uplink_mbit for site in holder_sites],
            "seconds_p50_p99_max": np.percentile(list(delays.values()), (50, 99, 100)).round(1).tolist(),
            "imports_per_site_mean_max": [
                round(imports.total() / len(imports), 2),
                round(max(imports.values()), 2),
            ],
            "violations": simulation.violation_counts,
        }
        print(json.dumps(result))


@app.command("log")
def measure_log(pins: int = 10_000) -> None:
    """The size of the log, and the CPU time in which a wiped box verifies and replays it."""
    authority = CertificateAuthority.create(bytes(16))
    keyring = CertificateKeyring(authority.certificate, authority.issue_credentials(0, 0))
    first = roster = build_config(Parameters(peer_count=20)).create_roster()
    entries = []
    for number in range(pins):
        entries.append(
            CommittedChange(number + 1, sign_change(roster, number, authority.sign, pins={ALL_SITES: number}))
        )
        roster = apply_changes(roster, entries[-1:])
    start_time = time.process_time()
    assert all(
        keyring.verify_admin(SIGNATURE_PURPOSE, item.signed.data, item.signed.signature) for item in entries
    )
    verify_time = time.process_time()
    assert apply_changes(first, entries).digest == roster.digest
    seconds = {
        "verify_seconds": verify_time - start_time,
        "replay_seconds": time.process_time() - verify_time,
    }
    print(json.dumps({"pins": pins, "log_bytes": len(encode_with_checksum(entries))} | seconds))


if __name__ == "__main__":
    app()
