"""Derives the state of each site from one observation. No I/O."""

import bisect
from collections.abc import Iterable

import msgspec

from hubfleet.api.monitoring.diagnosis import CONDITION_LABELS, Observation
from hubfleet.api.monitoring.views import SiteState, SiteStatistics, SiteView
from hubfleet.ledger.bitmap import decode_bitmap, list_bits, make_bitmap
from hubfleet.ledger.ledger import Ledger
from hubfleet.ledger.record import index_keys


def list_sites(observation: Observation, statistics: Iterable[SiteStatistics]) -> list[SiteView]:
    ledger, lags, sites = observation.ledger, _compute_site_lags(observation), []
    for site in statistics:
        peer_ids = ledger.roster.by_site[site.name]
        live_peers, lag = observation.live_peers.intersection(peer_ids), lags.get(site.name)
        groups = {"unreachable": set(peer_ids) - live_peers if live_peers else set()} | {
            label: observation.peers_by_condition[condition] & live_peers
            for condition, label in CONDITION_LABELS.items()
        }
        for label, group in (
            observation.peers_by_other_release | observation.peers_by_update_problem
        ).items():
            groups[label] = group.intersection(peer_ids)
        problems = observation.describe_groups(groups)
        if live_peers and len(observation.live_peers) < ledger.roster.quorum_size:
            problems.append("no quorum")
        is_current = lag == 0 if ledger.round else not observation.contributors.isdisjoint(peer_ids)
        state: SiteState = "healthy" if is_current or observation.follows_pause else "lagging"
        if not observation.is_liveness_known:
            state, live_peers, problems = "unknown", set(), []
        elif not live_peers:
            state = "unreachable"
        elif problems:
            state = "degraded"
        names = observation.list_names(peer_ids)
        sites.append(
            SiteView(
                **msgspec.structs.asdict(site),
                state=state,
                heard_peer_count=len(live_peers),
                lag=lag,
                problems=problems,
                peers=names,
                down_since=_select_names(observation.outages.down_since, names),
                last_heard=_select_names(observation.outages.last_heard, names),
            )
        )
    return sites


def _select_names(times: dict[str, float], names: Iterable[str]) -> dict[str, float]:
    return {name: times[name] for name in names if name in times}


def _compute_site_lags(observation: Observation) -> dict[str, int]:
    """Return the lag of each site that has a settled update in the staleness window or the latest trained round."""
    ledger = observation.ledger
    owners = {base_round: decode_bitmap(bitmap) for base_round, bitmap in ledger.settled.bitmaps.items()}
    for record in observation.training_records:  # Their base rounds may be below the window.
        if record.updates and ledger.settled.oldest_base_round:
            for base_round, peers in index_keys(record.updates).items():
                owners[base_round] = owners.get(base_round, 0) | peers
    base_rounds: dict[str, int] = {}
    spans = list(observation.span_owners.items())
    unseen = ledger.roster.bitmap
    for base_round, peers in sorted(owners.items(), reverse=True):
        for peer_id in list_bits(peers & unseen):
            base_rounds.setdefault(ledger.roster.by_id[peer_id].site, base_round)
        unseen &= ~peers
    due_rounds = _list_due_rounds(ledger, min(base_rounds.values(), default=ledger.round) + 1)
    lags = {}
    for site, base_round in base_rounds.items():
        lags[site] = max(0, len(due_rounds) - bisect.bisect_right(due_rounds, base_round) - 1)
        site_peers = make_bitmap(ledger.roster.by_site[site])
        for last_round, peers in reversed(spans):
            if last_round <= base_round or peers & site_peers:
                break
            lags[site] += 1
    return lags


def _list_due_rounds(ledger: Ledger, first_round: int) -> list[int]:
    """Return the rounds from first_round on, except those of a change and the empty ones before a resume."""
    roster, rounds = ledger.roster, range(first_round, ledger.round + 1)
    rounds_without_change = [
        item for item in rounds if roster.get_version(item) == roster.get_version(item + 1)
    ]
    empty_rounds = [item for item in rounds_without_change if item in ledger.unchanged_rounds]
    if not roster.is_paused:
        del empty_rounds[
            bisect.bisect(empty_rounds, False, key=lambda item: not ledger.is_resumed_after(item)) :
        ]
    return sorted(set(rounds_without_change).difference(empty_rounds))
