"""A batch with a capped count, from a site whose upload outlasts a round."""

import msgspec
import pytest

from hubfleet.aggregation.admission import BatchAdmission, Submit
from hubfleet.aggregation.manifest import Manifest, encode_shard_map
from hubfleet.coordinator.round import Phase
from hubfleet.ledger.record import Commit, EncodedRecord, Update
from tests.unit.core.builders import build_next_record
from tests.unit.core.round_script import CALCULATOR, CHUNK_LAYOUT, PEERS, RoundScript, create_ledger
from tests.unit.core.test_limits import LAYOUT, Fleet


def close_round(fleet, batch, usual_count, is_slow):
    """Commit a round with batch and an update of each other peer. Return its admission, and the keys to split."""
    admission = BatchAdmission(fleet.ledger, LAYOUT)
    others = [fleet.create_manifest(peer, 1, usual_count) for peer in range(2, 7)]
    assert not any(map(admission.add, [batch, *others]))
    limits = admission.compute_limits()
    split_keys = admission.return_mixed_batches(limits, lambda manifest: is_slow)
    record = build_next_record(fleet.ledger, *admission.accepted, size_history=limits.build_history())
    fleet.ledger = fleet.ledger.advance(Commit(EncodedRecord.decode(record.data), 0))
    return admission, split_keys


def create_fleet_and_batch(count):
    """The last record has the limit 10,000."""
    fleet = Fleet(7)
    fleet.commit_norms([1] * 7)
    return fleet, Manifest.combine([fleet.create_manifest(0, 1, 10), fleet.create_manifest(1, 1, count)])


@pytest.mark.parametrize("next_count", [100, 50])
def test_slow_batch_that_only_one_median_caps_stays_whole_for_one_round(next_count):
    fleet, batch = create_fleet_and_batch(6000)

    admission, split_keys = close_round(fleet, batch, 50, is_slow=True)
    assert (split_keys, admission.separated_peers) == ([], 0)
    assert batch not in admission.accepted

    admission, split_keys = close_round(fleet, batch, next_count, is_slow=True)
    is_capped = next_count == 50
    assert (batch in admission.accepted) != is_capped
    assert (split_keys, admission.separated_peers) == (([(0, 1), (1, 1)], 0b10) if is_capped else ([], 0))


@pytest.mark.parametrize(("count", "is_slow"), [(6000, False), (20_000, True)])
def test_batch_is_split_at_once_if_its_site_is_fast_or_the_last_record_caps_it_too(count, is_slow):
    fleet, batch = create_fleet_and_batch(count)
    admission, split_keys = close_round(fleet, batch, 50, is_slow)
    assert (split_keys, admission.separated_peers) == ([(0, 1), (1, 1)], 0b10)


@pytest.mark.parametrize(("last_mbit", "is_awaited"), [(100.0, True), (0.4, False)])
def test_round_outlasts_its_timeout_only_for_parts_that_can_arrive(last_mbit, is_awaited):
    script = RoundScript(create_ledger(2**21, last_mbit, collect_timeout=15.0))
    checksum = CALCULATOR.compute_checksum(bytes(CHUNK_LAYOUT.vector_size))
    script.submit(PEERS[:5])
    script.run_for(10.0)
    parts = [
        Manifest.from_update(Update(peer, 0, count, bytes(16)), {}, (norm, 0.0), checksum)
        for peer, count, norm in ((6, 10, 1e3), (5, 10, 1.0))
    ]
    batch = msgspec.structs.replace(Manifest.combine(parts), checksum=checksum)
    first_owner = batch.updates[0].peer
    assert first_owner == 6, "the site of the first update uploads the batch"
    request = Submit(script.heartbeat.plan_id, batch, encode_shard_map([0] * len(CHUNK_LAYOUT.chunks)))
    assert script.round.on_submit(request, script.now) == []
    script.advance()
    assert script.round.admission.returned_updates

    assert script.round.on_submit(request, script.now) == [(6, 0)]
    script.run_until(lambda: script.phase == Phase.REDUCE)

    assert (script.now > 15.0) == is_awaited
