"""A queueing model of the collection of sites-4000.csv. See journal/last-percent.md and journal/hand-in-timing.md.

Usage: python experiments/close_model.py timed|back-to-back [OPTIONS]. Each row adds one rule to the row above.
The phase times are those of journal/release-on-4000-peers.md, times --work-factor. The hubs have no queue.
"""

import csv
import math
import statistics
from dataclasses import dataclass, replace
from pathlib import Path
from typing import NamedTuple

import numpy as np
import typer

from hubfleet.ledger.roster import Settings
from hubfleet.peer.training_schedule import TrainingSchedule

SITES = list(csv.DictReader(Path("benchmarks/fleets/sites-4000.csv").read_text().splitlines()))
PEER_COUNTS = [int(site["peer_count"]) for site in SITES]
SITE_INDEXES = np.repeat(np.arange(len(SITES)), PEER_COUNTS)
PEER_COUNT = len(SITE_INDEXES)
UPLINK_SECONDS = np.array([44 / float(site["uplink_mbit"]) for site in SITES])
DOWNLINK_SECONDS = np.array([60 / float(site["downlink_mbit"]) for site in SITES])[SITE_INDEXES]
HEARTBEAT_SECONDS = 2.0
HUNG_SECONDS = 1e4
app = typer.Typer()


@dataclass(frozen=True)
class Rules:
    has_break_even: bool = False
    has_early_flush: bool = False
    awaits_late_peers: bool = False
    has_new_estimate: bool = False
    awaits_finishing_peers: bool = False
    max_site_delay: float = 0.0
    """How much of its upload a site does not lead by."""


class Batch(NamedTuple):
    arrival_time: float
    hand_in_time: float
    peer_ids: list[int]


def relay_batches(inputs, flush_time, early_time, encoding_seconds, link_seconds, is_root):
    """Return the batches of one relay. early_time is infinite on a slow link."""
    inputs, outputs, free_time = sorted(inputs), [], -math.inf
    counts = np.cumsum([len(item.peer_ids) for item in inputs])
    early_time = max(early_time, inputs[np.searchsorted(counts, counts[-1] / 2)].arrival_time)
    while inputs:
        time = max(min(flush_time, early_time), inputs[0].arrival_time)
        time = max(time, *(item.arrival_time for item in inputs if item.hand_in_time <= time))
        time = min(time, max(early_time + (1.0 + is_root) * (not outputs), inputs[0].arrival_time))
        time = max(min(time, inputs[-1].arrival_time), free_time)
        taken = [item for item in inputs if item.arrival_time <= time]
        free_time = time + encoding_seconds * (is_root or len(taken) > 1) + link_seconds
        peer_ids = [peer_id for item in taken for peer_id in item.peer_ids]
        outputs.append(Batch(free_time, min(item.hand_in_time for item in taken), peer_ids))
        inputs = inputs[len(taken) :]
    return outputs


def run_round(
    rng,
    rules,
    hand_in_times,
    encoding_seconds,
    slowdowns,
    late_peers,
    settings,
    work_factor,
    overdue_times=None,
):
    """Return the close, each peer's arrival at the coordinator, and the batch count. The round opens at time 0."""
    copy_times, tolerance = hand_in_times + encoding_seconds, settings.tolerance_seconds
    active = np.isfinite(hand_in_times)  # Without a period, a late peer sits out.
    phase = rng.uniform(0, HEARTBEAT_SECONDS) if settings.round_period else 0.6
    time = np.sort((hand_in_times + encoding_seconds / 2)[active])[-1 - PEER_COUNT // 20]
    known_time = phase + HEARTBEAT_SECONDS * math.ceil((time - phase) / HEARTBEAT_SECONDS) + 0.5
    flush_time = max(1.25 * known_time + HEARTBEAT_SECONDS, tolerance)
    arrival_times, batch_count = np.full(PEER_COUNT, math.inf), 0
    for index, link_seconds in enumerate(UPLINK_SECONDS):
        order = rng.permutation(np.flatnonzero((index == SITE_INDEXES) & np.isfinite(hand_in_times)))
        is_early = rules.has_early_flush and link_seconds < 1
        early_time = known_time + 0.3 if is_early else math.inf
        site_time = flush_time
        if settings.round_period and link_seconds > 1:
            site_time = min(flush_time, tolerance - max(0.0, link_seconds - rules.max_site_delay))
            if rules.awaits_finishing_peers:
                site_time = min(flush_time, max(site_time, *np.minimum(hand_in_times, overdue_times)[order]))
        inputs = [[] for _ in order]
        for position, peer_id in reversed(list(enumerate(order))):
            parent = max(0, position - 1) // 8
            inputs[parent].append(Batch(copy_times[peer_id], hand_in_times[peer_id], [peer_id]))
            seconds = 0.45 * slowdowns[peer_id] * work_factor
            if position and inputs[position]:
                inputs[parent] += relay_batches(
                    inputs[position], site_time, early_time, seconds, seconds, False
                )
            elif not position:
                upload_seconds = link_seconds + 0.7 * work_factor
                for batch in relay_batches(inputs[0], site_time, early_time, seconds, upload_seconds, True):
                    arrival_times[batch.peer_ids] = batch.arrival_time
                    batch_count += 1
    close_time = max_time = break_even_time = math.inf
    for time in np.unique(arrival_times[np.isfinite(arrival_times)]):
        if time > close_time:
            break
        awaited = active & (arrival_times > time)
        is_in_transit = awaited & (copy_times < max(time, flush_time))
        close_time = max(flush_time + 10.5, time) if is_in_transit.any() else max(time, flush_time)
        if is_in_transit.any():
            close_time = max(close_time, flush_time + 1.5 * (time - flush_time))
        if not awaited.any():
            close_time = time
        elif awaited.sum() <= PEER_COUNT // 100:
            max_time = min(max_time, time * (2 if rules.has_break_even else 1.25) + tolerance)
            round_seconds = max(settings.round_period, time)
            break_even_time = min(break_even_time, time + awaited.sum() / PEER_COUNT * round_seconds)
            upload_time = known_time + UPLINK_SECONDS[SITE_INDEXES[awaited]].max() * (
                not settings.round_period
            )
            is_prompt = rules.has_break_even and not (
                rules.awaits_late_peers and (awaited & late_peers).any()
            )
            close_time = min(
                close_time, max(time, break_even_time, upload_time, tolerance) if is_prompt else max_time
            )
    return close_time, arrival_times, batch_count


def draw_slowdowns(rng):
    count = PEER_COUNT // 32
    slowdowns = np.where(rng.random(count) < 0.08, 1.5 + 1.5 * rng.random(count) ** 2, 0.0)
    return np.maximum(slowdowns, rng.lognormal(-0.03, 0.15, count))


def estimate_lead_seconds(rules, durations, settings):
    if rules.has_new_estimate:
        schedule = TrainingSchedule()
        schedule.durations.extend(durations)
        return schedule.estimate_lead_seconds(settings)
    durations = sorted(durations)
    if count := min(2, len(durations) // 6):
        durations = durations[count:-count]
    elif len(durations) > 1 and durations[-1] > 3 * durations[-2]:
        durations.pop()
    mean = statistics.fmean(durations)
    return max(mean, 2 * durations[-1] - mean - settings.tolerance_seconds)


def draw_durations(rng, trainers, count):
    """Return count durations of each peer, and whether each is a straggler's."""
    shape, means = (PEER_COUNT, count), rng.uniform(6, 66, (PEER_COUNT, 1))
    uniform, normal = (
        means * (1 + 0.1 * item) for item in (rng.uniform(-1, 1, shape), rng.normal(size=shape))
    )
    is_slow = (rng.random(shape) < 0.005) & (trainers == "stragglers")
    durations = {
        "uniform": uniform,
        "normal": normal,
        "stragglers": uniform * np.where(is_slow, 5, 1),
        "wide": rng.uniform(6, 66, shape),
        "two-valued": np.where(rng.random(shape) < 0.3, 60.0, 10.0),
        "few-normal": np.where(rng.random((PEER_COUNT, 1)) < 0.02, normal, means),
    }[trainers]
    if trainers == "stragglers":
        is_slow[::200, -2:], durations[::200, -2:] = True, HUNG_SECONDS
    return durations, is_slow


def measure_timed_round(rng, rules, trainers, history_length, settings, work_factor):
    """Return each ordinary update's latency and duration in the second of two rounds."""
    durations, is_slow = draw_durations(rng, trainers, history_length + 2)
    slowdowns, late_peers = draw_slowdowns(rng).repeat(32), np.zeros(PEER_COUNT, bool)
    site_seconds = np.maximum(0.0, UPLINK_SECONDS + 0.7 * work_factor - rules.max_site_delay)[SITE_INDEXES]
    for column in (history_length, history_length + 1):
        histories = durations[:, column - history_length : column]
        leads = [
            estimate_lead_seconds(rules, row[row < HUNG_SECONDS].tolist() or [9], settings)
            for row in histories
        ]
        encoding_seconds = 0.9 * slowdowns * work_factor
        times = (
            durations[:, column]
            - np.minimum(leads, settings.round_period - 20)
            - site_seconds
            - encoding_seconds
        )
        overdue_times = np.where(times < HUNG_SECONDS / 2, 0.25 * np.array(leads) - site_seconds, -math.inf)
        close_time, arrival_times, _ = run_round(
            rng, rules, times, encoding_seconds, slowdowns, late_peers, settings, work_factor, overdue_times
        )
        late_peers = (arrival_times > close_time) & (times < HUNG_SECONDS / 2)
    latencies = close_time + 2.4 * work_factor + DOWNLINK_SECONDS - times + settings.round_period * late_peers
    return np.array([latencies, durations[:, -1], late_peers])[:, ~is_slow[:, -1]]


def list_rules(**steps):
    rules = Rules()
    yield "before", rules
    for name, value in steps.items():
        yield name, (rules := replace(rules, **{name: value}))


@app.command("timed")
def print_timed_rounds(
    period: float = 130.0,
    trainers: str = "uniform",
    work_factor: float = 0.6,
    histories: str = "1,2,3,5,7,10,20",
    run_count: int = 6,
    only_ends: bool = False,
) -> None:
    """Each cell has the latency's p99, the same from the start of training, and the late share."""
    settings = Settings(round_period=period)
    steps = {
        "has_new_estimate": True,
        "has_break_even": True,
        "awaits_late_peers": True,
        "has_early_flush": True,
    }
    rows = list(list_rules(**steps, max_site_delay=HEARTBEAT_SECONDS, awaits_finishing_peers=True))
    for name, rules in [rows[0], rows[-1]] if only_ends else rows:
        cells = []
        for length in map(int, histories.split(",")):
            runs = (
                measure_timed_round(
                    np.random.default_rng(seed), rules, trainers, length, settings, work_factor
                )
                for seed in range(run_count)
            )
            latencies, durations, late = np.hstack(list(runs))
            quantiles = np.percentile([latencies, latencies + durations], 99, axis=1)
            cells.append(f"{quantiles[0]:.1f}, {quantiles[1]:.0f}, {late.mean():.2%}")
        print(f"| {name} |", " | ".join(cells), "|", flush=True)


@app.command("back-to-back")
def print_rounds(work_factor: float = 1.0, run_count: int = 8, round_count: int = 12) -> None:
    """Print the median and mean close, the share in time, the lowest site's updates per round, and the batches."""
    for name, rules in list_rules(has_break_even=True, has_early_flush=True, awaits_late_peers=True):
        rows, site_shares = [], []
        for seed in range(run_count):
            rng = np.random.default_rng(seed)
            machines, update_counts = draw_slowdowns(rng), np.zeros(PEER_COUNT)
            idle_peers = late_peers = np.zeros(PEER_COUNT, bool)
            for _ in range(round_count):
                slowdowns = (machines * rng.lognormal(0, 0.15, len(machines))).repeat(32)
                times, seconds = (
                    median * work_factor * slowdowns * rng.lognormal(0, 0.12, PEER_COUNT)
                    for median in (1.1, 1.6)
                )
                times += DOWNLINK_SECONDS / 2 + (rng.random(PEER_COUNT) < 0.001) * rng.exponential(
                    3, PEER_COUNT
                )
                times[idle_peers] = math.inf
                close_time, arrival_times, batch_count = run_round(
                    rng, rules, times, seconds, slowdowns, late_peers, Settings(round_period=0.0), work_factor
                )
                update_counts += ~idle_peers
                late_peers, idle_peers = idle_peers, (arrival_times > close_time) & ~idle_peers
                percentile = np.percentile(np.unique(arrival_times[np.isfinite(arrival_times)]), 90)
                rows.append((close_time, 1 - idle_peers.sum() / (~late_peers).sum(), batch_count, percentile))
            site_shares.append(min(np.bincount(SITE_INDEXES, update_counts) / PEER_COUNTS) / round_count)
        closes, shares, counts, percentiles = np.array(rows).T
        print(
            f"| {name} | {np.median(percentiles):.1f} | {np.median(closes):.1f} | {closes.mean():.1f} "
            f"| {shares.mean():.2%} | {np.mean(site_shares):.2f} | {counts.mean():.0f} |"
        )


if __name__ == "__main__":
    app()
