"""CPU time of the steps of a round whose cost grows with the fleet, on the production state machines.

python -m experiments.round_costs [PEER_COUNT]...
"""

import random
import statistics
import sys
import time
from collections import defaultdict
from contextlib import contextmanager

import msgspec

from benchmarks.scale.results import Parameters
from benchmarks.scale.run import read_sites
from hubfleet.aggregation.admission import Submit
from hubfleet.aggregation.batching import group_inputs
from hubfleet.aggregation.manifest import Manifest
from hubfleet.consensus.messages import FLAG_BIT_COUNT, HeartbeatResponse, merge_responses
from hubfleet.ledger.record import Commit, EncodedRecord, ModelManifest, Update
from hubfleet.overlay.plan import CandidateResult
from hubfleet.storage.durable import encode_with_checksum
from tests.unit.core.builders import create_ledger, create_roster
from tests.unit.core.round_script import CALCULATOR, CHUNK_LAYOUT, LAYOUT, RoundScript

ROUND_COUNT = 4
RESPONSE_COUNT = 30
"""Merged responses per heartbeat."""
RESPONSE_WAVE_COUNT = 5


def create_batch(peer_ids, base_round, rng):
    checksum = CALCULATOR.compute_checksum(bytes(CHUNK_LAYOUT.vector_size))
    updates = [Update(peer_id, base_round, rng.randint(100, 1000), rng.randbytes(16)) for peer_id in peer_ids]
    metrics = {"loss": rng.random(), "accuracy": rng.random()}
    norms = [(rng.lognormvariate(0, 0.3), 1.0, rng.lognormvariate(0, 0.3)) for _ in updates]
    return [
        Manifest.from_update(update, metrics, norm, checksum)
        for update, norm in zip(updates, norms, strict=True)
    ]


def measure_round(ledger, rng, measure):
    """Return the ledger after the round."""
    roster = ledger.roster
    script = RoundScript(ledger, live_peers=roster.by_id)
    inputs = [create_batch(peer_ids, ledger.round, rng) for peer_ids in roster.by_site.values()]
    with measure("relay: group the inputs"):
        group_inputs(ledger, max(inputs, key=len)[:8], LAYOUT, [False] * 8)
    entries = [peer_id << FLAG_BIT_COUNT | flags for peer_id, flags in script.flags.items()]
    empty = HeartbeatResponse(ledger.round + 1, script.ballot, ())
    parts = [tuple(entries[index::RESPONSE_COUNT]) for index in range(RESPONSE_COUNT)]
    responses = [merge_responses(empty, msgspec.structs.replace(empty, entries=part)) for part in parts]
    with measure("coordinator: responses"):
        for message in list(map(msgspec.msgpack.encode, responses)) * RESPONSE_WAVE_COUNT:
            script.round.on_response(msgspec.msgpack.decode(message, type=HeartbeatResponse), script.now)
            script.advance()
    shard_map = ((0, len(CHUNK_LAYOUT.chunks)),)
    requests = [Submit(script.heartbeat.plan_id, Manifest.combine(items), shard_map) for items in inputs]
    *first_messages, last_message = map(msgspec.msgpack.encode, requests)
    for step, messages in ("submissions", first_messages), ("close", [last_message]):
        with measure(f"coordinator: {step}"):
            for message in messages:
                script.round.on_submit(msgspec.msgpack.decode(message, type=Submit), script.now)
                script.advance()
    with measure("coordinator: shard requests"):
        for request in script.shard_requests.values():
            msgspec.msgpack.encode(request)
    script.return_shards()
    with measure("coordinator: proposal"):
        script.report_candidate({CandidateResult(ModelManifest.from_model(bytes(64))): roster.by_id})
    with measure("voter: decode and check the record"):
        ledger = ledger.advance(Commit(EncodedRecord.decode(script.record.data), roster.bitmap))
    with measure("voter: encode the state file"):
        encode_with_checksum((ledger.to_snapshot(), script.record.data))
    assert len(ledger.record.updates) == len(roster.members)
    return ledger


def measure_fleet(peer_count):
    sites = read_sites(Parameters().sites_file, peer_count)
    roster = create_roster(*(site.peer_count for site in sites), round_period=0.0)
    ledger, rng, seconds = create_ledger(roster), random.Random(0), defaultdict(list)

    @contextmanager
    def measure(step):
        start_time = time.process_time()
        yield
        seconds[step].append(time.process_time() - start_time)

    for _ in range(ROUND_COUNT):
        ledger = measure_round(ledger, rng, measure)
    print(
        f"{peer_count} peers, {len(sites)} sites, {roster.hub_count} hubs, record of {len(ledger.record.data)} bytes"
    )
    for step, values in seconds.items():
        print(f"  {step:40} {1000 * statistics.median(values[1:]):7.1f} ms")


if __name__ == "__main__":
    for argument in sys.argv[1:] or ("4000", "10000"):
        measure_fleet(int(argument))
