"""The breakdown of a round, on constructed records whose answers are known."""

import pytest

from hubfleet.runtime.milestones import Milestone
from testbed.history import FaultEvent, History
from testbed.machines.breakdown import Phase, summarize_phase
from testbed.machines.limits import Limits, compute_limits
from testbed.machines.merge import MachineRecord
from testbed.machines.record import (
    Collection,
    CoreSeconds,
    MachineSampled,
    Observation,
    PeerCounters,
    Reached,
    SpeedMeasured,
)
from testbed.machines.timelines import Timelines, TimeSplit
from testbed.network.provider import ByteCount, Site

SITES = [Site(f"site{index}", 1, 8, 80) for index in range(10)]
SITE_BY_PEER = {f"peer{index}": site.name for index, site in enumerate(SITES)}
PHASE = Phase("download", Milestone.DOWNLOADED, (Observation.DELTA_ANNOUNCED,), "")


def create_record(index, start=1.0, cpu=1.0, queue=0.0, sync=0.0, link=0.0, wait=1.0, stolen=0.0, pid=1):
    """Return a machine with one peer, whose PHASE of round 1 consists of these seconds."""
    peer, site, end = f"peer{index}", f"site{index}", start + cpu + queue + sync + link + wait
    events = [
        SpeedMeasured(core_bytes_per_second=1e8, disk_bytes_per_second=1e7),
        MachineSampled(CoreSeconds(0, 0, 0), {site: ByteCount(0, 0)}, time=start),
        Reached(peer, Milestone.BATCH_UPLOADED, 1, PeerCounters(1, 0, 0, 0, 0), 10**6 + index, time=0.5),
        Reached(peer, Observation.DELTA_ANNOUNCED, 1, PeerCounters(1, 0, 0, 0, 0), time=start),
        Reached(peer, Milestone.DOWNLOADED, 1, PeerCounters(pid, cpu, queue, sync, 0), 5 * 10**6, time=end),
        MachineSampled(CoreSeconds(1, 1, stolen), {site: ByteCount(0, round(link * 1e7))}, time=end),
    ]
    return MachineRecord(f"host{index}", [peer], events, Collection(1, 0))


def summarize_with_last_peer(faults=(), **seconds):
    timelines = Timelines([*map(create_record, range(9)), create_record(9, **seconds)], SITE_BY_PEER, SITES)
    history = History(SITE_BY_PEER, 1, faults=list(faults), first_report_times={0: 0.0})
    return summarize_phase(timelines, history, PHASE, {1: timelines.compute_slowdowns(0, 10)})


@pytest.mark.parametrize(
    ("cause", "options"),
    [
        ("late start", {"start": 6}),
        ("more work", {"cpu": 6}),
        ("slower machine", {"cpu": 6, "stolen": 1}),
        ("busy machine", {"queue": 5}),
        ("disk", {"sync": 5}),
        ("link", {"link": 5}),
        ("waiting", {"wait": 6}),
        ("fault", {"wait": 6, "faults": [FaultEvent("pause", "hub", ["peer9"], 1, 2.0, 7.0)]}),
        ("waiting", {"wait": 6, "faults": [FaultEvent("pause", "hub", ["peer9"], 2, 9.0, 12.0)]}),
    ],
)
def test_last_peer_is_explained_and_left_out_of_the_split(cause, options):
    summary = summarize_with_last_peer(**options)

    assert summary.end_seconds == pytest.approx((3, 3.5, 8))
    assert summary.mean_split == TimeSplit(computing=1, run_queue=0, disk=0, link=0, waiting=1)
    assert (summary.tail_causes, summary.tail_hosts) == ({cause: 1}, {"host9": 1})


def test_peer_that_restarted_within_a_phase_is_left_out():
    assert summarize_with_last_peer(pid=2).count_per_round == 9


def test_overlapping_threads_do_not_exceed_the_interval():
    record = create_record(0, cpu=1.5, queue=2, sync=1, wait=-2.5)
    timelines = Timelines([record], {"peer0": "site0"}, SITES)

    assert timelines.split_interval(*record.events[3:5]) == TimeSplit(1.5, 0.5, 0, 0, 0)


def test_limits_follow_from_the_encoded_sizes_and_the_measured_speeds():
    timelines = Timelines(list(map(create_record, range(10))), SITE_BY_PEER, SITES)
    core_counts = {f"host{index}": 8 for index in range(10)}

    limits = compute_limits(timelines, 1, ["peer0", "peer1"], 8 * 10**7, core_counts)

    assert limits == pytest.approx(Limits(1.000009, 0.5, 0.8, 0.8, 1.5))
    assert limits.overlapped_seconds == pytest.approx(1.500009)
