"""A Replacement of the model in the coordinator's state machine."""

import msgspec
import pytest

from hubfleet.aggregation.reduction import RoundInputs
from hubfleet.coordinator.round import Phase
from hubfleet.ledger.record import ModelManifest
from hubfleet.ledger.roster import COMMIT_INTERVAL_SECONDS
from hubfleet.overlay.plan import CandidateResult
from hubfleet.transport.channel import RefusedError
from tests.unit.core.round_script import RESULT, USUAL_FLAGS, RoundScript

MANIFEST = ModelManifest.from_model(b"r" * 64)
REPLACED = CandidateResult(MANIFEST, has_same_statistics=False)


def test_reports_of_a_dropped_replacement_do_not_count_for_an_earlier_candidate_delta():
    first = RoundScript(ballot=(1, 0, 1, 0))
    first.submit()
    first.return_shards()
    template = first.round.build_template(first.now)
    inputs, *_ = msgspec.msgpack.decode(template, type=tuple[RoundInputs, object, object])
    script = RoundScript(previous=first.heartbeat, ballot=(2, 0, 0, 0))
    script.propose_replacement(MANIFEST, source=5)
    script.report_candidate({REPLACED: [5]})
    del script.flags[5]
    for peer_ids in ([3, 4], [6]):  # They complete a quorum only after peer 5 has timed out.
        script.run_for(0.6 * script.settings.failure_timeout)
        script.report_candidate({REPLACED: peer_ids})
    script.candidate_progress = None
    script.run_until(lambda: script.phase == Phase.COLLECT)

    script.round.on_earlier_candidate(first.heartbeat.candidate, inputs, script.now)
    script.flags[5] = USUAL_FLAGS
    script.respond()
    assert script.record is None
    script.report_candidate({RESULT: [0, 1, 2, 3]})
    assert (script.record.body.model, len(script.record.body.batches)) == (RESULT.model, 7)


def test_replacement_that_spreads_slowly_is_dropped_within_the_commit_interval():
    script = RoundScript()
    script.propose_replacement(MANIFEST, source=5)
    script.report_candidate({REPLACED: [5]}, is_advancing=True)
    script.run_for(COMMIT_INTERVAL_SECONDS, until=lambda: script.heartbeat.candidate is None)
    assert COMMIT_INTERVAL_SECONDS - 30 < script.now < COMMIT_INTERVAL_SECONDS


def test_round_drops_the_replacement_of_a_lost_source_and_accepts_no_other():
    script = RoundScript()
    script.propose_replacement(MANIFEST, source=5)
    del script.flags[5]
    script.run_until(lambda: script.phase == Phase.COLLECT)
    assert script.now < 2 * script.settings.failure_timeout
    with pytest.raises(RefusedError, match="has not reached a quorum"):
        script.propose_replacement(ModelManifest.from_model(b"s" * 64), source=4)
