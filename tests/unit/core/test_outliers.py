import random

import msgspec
import pytest

from hubfleet.aggregation.collector import Collector
from hubfleet.aggregation.manifest import MAX_METRIC_COUNT, Manifest, merge_metrics
from hubfleet.aggregation.outliers import select_ordinary
from hubfleet.aggregation.scale_change import GENERATION_ROUND_COUNT
from hubfleet.ledger.record import Commit, Update
from tests.unit.core.builders import build_next_record, create_ledger, create_roster

VALUE_COUNT = 100


class Rounds:
    """Commits the verdict of a collector in each round."""

    def __init__(self, peer_count=8, **settings):
        self.ledger = create_ledger(create_roster(peer_count, **settings))

    def create_manifest(self, peer, norm, integer_norm=0.0, count=100, base_round=None, metrics=None):
        base_round = self.ledger.round if base_round is None else base_round
        update = Update(peer, base_round, count, bytes(16))
        return Manifest.from_update(update, metrics or {}, (float(norm), float(integer_norm)))

    def commit(self, *manifests):
        """Return the reason for each rejected peer, or "deferred"."""
        collector = Collector(self.ledger, VALUE_COUNT)
        assert not any(map(collector.add, manifests))
        verdict = collector.judge_updates()
        record = build_next_record(
            self.ledger, *collector.list_included(), rejections=verdict.rejections, scales=verdict.scales
        )
        self.ledger = self.ledger.advance(Commit(record, 0))
        reasons = {item.update.peer: item.reason for item in verdict.rejections}
        return {peer: reasons.get(peer, "deferred") for peer, _ in verdict.excluded}

    def commit_norms(self, *norms):
        return self.commit(*(self.create_manifest(peer, norm) for peer, norm in enumerate(norms)))


@pytest.mark.parametrize("peer_count", [2, 3, 8])
@pytest.mark.parametrize("factor", [1000, 3e38])
def test_absurd_update_is_rejected_in_every_round_from_the_first(peer_count, factor):
    rounds = Rounds()
    for norm in (1.0, 0.1, 0.001):
        assert rounds.commit_norms(factor * norm, *[norm] * (peer_count - 1)).keys() == {0}


def test_reason_names_the_measure_the_value_and_the_limit():
    assert Rounds().commit_norms(1, 1, 1000) == {2: "outlier: norm 1e+03 exceeds the limit of 200"}


def test_several_absurd_updates_do_not_hide_each_other():
    assert Rounds().commit_norms(1, 2, 1, 3, 2, 2000, 3000, 1e30).keys() == {5, 6, 7}


def test_sample_count_and_integer_tensors_are_measured_separately():
    rounds = Rounds()
    reasons = rounds.commit(
        *(rounds.create_manifest(peer, 0.001, 500) for peer in range(4)),
        rounds.create_manifest(4, 0.001, 500, count=2**40),
        rounds.create_manifest(5, 0.001, 2**60),
        rounds.create_manifest(6, 1.0, 500),
    )
    assert {peer: reason.split()[1] for peer, reason in reasons.items()} == {
        4: "sample_count",
        5: "integer",
        6: "norm",
    }


@pytest.mark.parametrize("norms", [(1, 1, 100), (0, 0, 0, 5), (0, 0), [2.0**index for index in range(30)]])
def test_uneven_honest_norms_are_included(norms):
    assert Rounds(30).commit_norms(*norms) == {}


def test_large_heterogeneous_fleet_loses_nothing_but_the_absurd_update():
    rounds, rng = Rounds(4000), random.Random(1)
    for _ in range(3):
        honest = [
            rounds.create_manifest(peer, rng.lognormvariate(0, 1.2), count=1 + int(rng.lognormvariate(5, 2)))
            for peer in range(1, 4000)
        ]
        assert rounds.commit(rounds.create_manifest(0, 1000), *honest).keys() == {0}
    bitmap_bytes = 2 * 2 * 4000 // 8  # Two generations, for the norm and for the sample count.
    assert len(msgspec.msgpack.encode(rounds.ledger.record.body.scales)) < 300 + bitmap_bytes


def test_long_tail_of_a_converged_fleet_is_included():
    assert Rounds(100).commit_norms(*[0.001] * 94, 0.05, 0.15, 0.4, 0.9, 1.2, 50).keys() == {99}


def test_limit_follows_a_spread_that_two_peers_reach():
    rounds = Rounds()
    for _ in range(3):
        assert rounds.commit_norms(150, 1, 1, 1, 1) == {}
        assert rounds.commit_norms(1000, 1, 1, 1, 1).keys() == {0}
    assert rounds.commit_norms(1, 150, 1, 1, 1) == {}
    assert rounds.commit_norms(1, 1, 1000, 1, 1) == {}
    assert rounds.commit_norms(1, 1, 1, 1e4, 1).keys() == {3}


def test_tiny_update_does_not_displace_the_only_other_one():
    rounds = Rounds()
    rounds.commit_norms(1, 1, 1)
    for _ in range(5):
        assert rounds.commit_norms(1e-20, 1) == {}


def test_absurd_update_among_zero_updates_is_rejected():
    assert Rounds().commit_norms(0, 0, 3e38).keys() == {2}


@pytest.mark.parametrize(("history", "norm"), [((), 3e38), ((1, 1, 1), 1000), ((0, 1), 1000)])
def test_only_update_of_a_round_is_deferred_once_and_then_rejected(history, norm):
    rounds = Rounds()
    rounds.commit_norms(*history)
    for _ in range(4):
        manifest = rounds.create_manifest(0, norm)
        assert rounds.commit(manifest) == {0: "deferred"}
        assert rounds.commit(manifest)[0].startswith("outlier")


def test_only_update_is_rejected_in_its_last_round():
    rounds = Rounds(max_staleness=0)
    assert rounds.commit_norms(3e38)[0].startswith("outlier")


def test_one_peer_cannot_raise_the_limit_step_by_step():
    rounds = Rounds()
    rounds.commit_norms(1, 1, 1)
    assert rounds.commit_norms(150) == {}
    assert rounds.commit_norms(150 * 150).keys() == {0}


@pytest.mark.parametrize("peer_count", [2, 8])
def test_fleet_wide_change_of_scale_rejects_nothing(peer_count):
    rounds = Rounds()
    for norm in (1, 1e6, 1e-6, 1e20, 1):
        assert rounds.commit_norms(*[norm] * peer_count) == {}


def test_change_of_scale_whose_updates_arrive_one_per_round_rejects_nothing():
    rounds = Rounds()
    rounds.commit_norms(*[1] * 8)
    pending = []
    for peer in range(4):
        pending.append(rounds.create_manifest(peer, 1e6))
        assert rounds.commit(*pending) == dict.fromkeys(range(peer + 1), "deferred")
    assert rounds.commit(*pending, rounds.create_manifest(4, 1e6)) == {}
    for peer in range(5, 8):
        assert rounds.commit(rounds.create_manifest(peer, 1e6)) == {}


def test_change_of_scale_is_included_once_the_other_peers_have_stopped_contributing():
    rounds = Rounds()
    rounds.commit_norms(*[1] * 8)
    pending = [rounds.create_manifest(peer, 1e6) for peer in range(2)]
    for _ in range(2 * GENERATION_ROUND_COUNT):
        assert rounds.commit(*pending) == {0: "deferred", 1: "deferred"}
    assert rounds.commit(*pending) == {}


def test_peers_that_send_zeros_do_not_outvote_a_change_of_scale():
    rounds = Rounds()
    for norm in (1, 1e6):
        assert rounds.commit_norms(norm, norm, *[0] * 6) == {}


def test_earlier_zeros_do_not_outvote_a_change_of_scale():
    rounds = Rounds(9)
    for norm in (1, 1, 1e6, 1e6):
        trained = [rounds.create_manifest(peer, norm) for peer in range(6, 9)]
        rounds.commit_norms(*[0] * 6)
        assert rounds.commit(*trained) == {}


@pytest.mark.parametrize(
    ("history", "other_norms"),
    [
        ([[1] * 9, [1, 1, *[0] * 7]], []),
        ([[1] * 9, [0] * 9], [1]),
        ([[1] * 9], [0] * 7),
        ([], [0] * 7),
    ],
    ids=["after zeros", "after a round of only zeros", "among zeros", "first round"],
)
def test_recent_zeros_do_not_let_two_faulty_peers_change_the_scale(history, other_norms):
    rounds = Rounds(9)
    for norms in history:
        rounds.commit_norms(*norms)
    manifests = [rounds.create_manifest(*item) for item in enumerate([1e30, 1e30, *other_norms])]
    assert rounds.commit(*manifests) == {0: "deferred", 1: "deferred"}
    reasons = rounds.commit(*manifests[:2], *(rounds.create_manifest(peer, 1) for peer in range(2, 9)))
    assert {peer: reason.split(":")[0] for peer, reason in reasons.items()} == {0: "outlier", 1: "outlier"}


def test_change_of_scale_is_only_deferred_when_most_peers_begin_to_send_zeros():
    rounds = Rounds()
    rounds.commit_norms(*[1] * 8)
    pending = [rounds.create_manifest(peer, 1e6) for peer in range(2)]
    for expected in [{0: "deferred", 1: "deferred"}] * 2 * GENERATION_ROUND_COUNT + [{}]:
        assert rounds.commit(*pending, *(rounds.create_manifest(peer, 0) for peer in range(2, 8))) == expected


def test_rejected_updates_do_not_outvote_a_change_of_scale():
    rounds = Rounds(max_staleness=0)
    rounds.commit_norms(*[1] * 8)
    assert len(rounds.commit_norms(*[1e6] * 4)) == 4
    assert rounds.commit(*(rounds.create_manifest(peer, 1e6) for peer in range(4, 8))) == {}


def test_faulty_site_that_sends_the_first_updates_is_deferred_and_then_rejected():
    rounds = Rounds(9)
    manifests = [rounds.create_manifest(peer, 1e30 if peer < 3 else 1) for peer in range(9)]
    assert rounds.commit(*manifests[:3]) == dict.fromkeys(range(3), "deferred")
    assert [reason.split(":")[0] for reason in rounds.commit(*manifests).values()] == ["outlier"] * 3


def test_site_with_tiny_updates_does_not_make_outliers_of_the_other_sites():
    rounds = Rounds(9, max_staleness=0)
    rounds.commit_norms(*[1] * 9)
    for first_peer, norm in [(0, 1e-6), (3, 1), (6, 1)] * 8:
        assert rounds.commit(*(rounds.create_manifest(first_peer + index, norm) for index in range(3))) == {}


def test_empty_rounds_do_not_end_the_votes_for_the_present_scale():
    rounds = Rounds(9)
    rounds.commit_norms(*[1] * 9)
    for _ in range(3 * GENERATION_ROUND_COUNT):
        rounds.commit()
    assert rounds.commit_norms(1e30, 1e30) == {0: "deferred", 1: "deferred"}


def test_faulty_minority_that_is_most_of_a_round_is_deferred_and_then_rejected():
    rounds = Rounds(9)
    rounds.commit_norms(*[1] * 9)
    faulty = [rounds.create_manifest(peer, 1e30) for peer in range(3)]
    punctual, *late = (rounds.create_manifest(peer, 1) for peer in range(3, 9))
    assert rounds.commit(*faulty, punctual) == dict.fromkeys(range(3), "deferred")
    reason = "outlier: norm 1e+30 exceeds the limit of 200"
    assert rounds.commit(*faulty, *late) == dict.fromkeys(range(3), reason)


@pytest.mark.parametrize("staleness", [1, 20])
def test_faulty_site_that_is_alone_in_its_stale_base_round_is_rejected(staleness):
    rounds = Rounds(9)
    rounds.commit_norms(*[1] * 9)
    faulty = [rounds.create_manifest(peer, 1e30) for peer in range(6, 9)]
    for _ in range(staleness):
        rounds.commit_norms(*[1] * 6)
    assert [reason.split(":")[0] for reason in rounds.commit(*faulty).values()] == ["outlier"] * 3


def test_faulty_site_that_is_alone_in_its_last_round_is_rejected():
    rounds = Rounds(max_staleness=0)
    rounds.commit_norms(*[1] * 8)
    assert [reason.split(":")[0] for reason in rounds.commit_norms(*[1e30] * 3).values()] == ["outlier"] * 3
    assert rounds.commit_norms(*[1] * 7, 1e20).keys() == {7}


def test_stale_update_is_judged_by_the_norms_of_its_time():
    rounds = Rounds()
    for index in range(200):
        rounds.commit_norms(*[0.9**index] * 4)
    fresh = [rounds.create_manifest(peer, 0.9**200) for peer in range(4)]
    stale = [
        rounds.create_manifest(4, 1.0, base_round=0),
        rounds.create_manifest(5, 0.9**100, base_round=100),
        rounds.create_manifest(6, 1000 * 0.9**50, base_round=50),
    ]
    assert rounds.commit(*fresh, *stale).keys() == {6}


def test_majority_of_small_stale_updates_does_not_displace_fresh_ones():
    rounds = Rounds()
    rounds.commit_norms(1, 1, 1)
    rounds.commit_norms(1e6, 1e6, 1e6)
    stale = [rounds.create_manifest(peer, 1, base_round=0) for peer in range(3, 8)]
    assert rounds.commit(rounds.create_manifest(0, 1e6), *stale) == {}


def test_announced_update_counts_as_contributed_only_while_it_is_an_outlier():
    rounds = Rounds()
    collector = Collector(rounds.ledger, VALUE_COUNT)
    collector.add(rounds.create_manifest(0, 1))
    assert collector.announce(rounds.create_manifest(1, 1000)) == []
    assert collector.contributors == 0b11
    collector.add(rounds.create_manifest(2, 1000))
    assert collector.contributors == 0b101
    assert not collector.judge_updates().rejections


def test_batch_with_an_outlier_is_left_out_and_only_the_outlier_is_rejected():
    rounds = Rounds()
    mixed = Manifest.combine([rounds.create_manifest(0, 1), rounds.create_manifest(1, 1000)])
    assert rounds.commit(mixed, rounds.create_manifest(2, 1)).keys() == {1}
    assert [update.peer for update in rounds.ledger.record.updates] == [2]
    assert rounds.ledger.settled.is_open((0, 0))


def test_relay_separates_only_what_is_far_from_both_its_site_and_the_last_round():
    rounds = Rounds()

    def select_norms(*norms):
        manifests = [rounds.create_manifest(peer, norm) for peer, norm in enumerate(norms)]
        return [manifest.norms[0][0] for manifest in select_ordinary(rounds.ledger, manifests)]

    assert select_norms(1, 1000, 1000, 20) == [1, 20]
    rounds.commit_norms(1, 1, 1)
    assert select_norms(0, 1e-20, 20, 1000) == [0, 1e-20, 20]
    assert select_norms(1e6, 2e6) == [1e6, 2e6]


def test_metrics_of_one_peer_do_not_displace_those_of_the_others():
    rounds = Rounds()
    junk = {f"junk_{index}": 1.7e308 for index in range(MAX_METRIC_COUNT)}
    metrics = [junk, {"loss": 1.0}, {"loss": 3.0}, {"loss": float("nan")}]
    merged = merge_metrics(
        [rounds.create_manifest(peer, 1, metrics=item) for peer, item in enumerate(metrics)]
    )
    assert len(merged) == MAX_METRIC_COUNT
    assert merged["loss"] == (2.0, 200)


@pytest.mark.parametrize(
    ("losses", "expected"),
    [
        ([1.0, 3.0, 1e30], 2.0),
        ([-1e9, 1.0, 2.0, 3.0], 2.0),
        ([0.0, 0.0, 9000.0], 3000.0),
        ([1e12, 2e12, 6e12], 3e12),
        ([0.0, 1e9], 5e8),
    ],
)
def test_absurd_metric_of_a_minority_is_left_out_of_the_mean(losses, expected):
    rounds = Rounds()
    manifests = [rounds.create_manifest(peer, 1, metrics={"loss": loss}) for peer, loss in enumerate(losses)]
    assert merge_metrics(manifests)["loss"][0] == pytest.approx(expected)
