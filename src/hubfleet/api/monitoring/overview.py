"""Derives the dashboard's data from one observation and the round log. No I/O."""

from collections.abc import Iterable

from hubfleet.api.monitoring.diagnosis import Observation, diagnose_fleet
from hubfleet.api.monitoring.round_log import MAX_SAMPLED_ROUND_COUNT, RoundLog
from hubfleet.api.monitoring.site_comparison import compare_sites
from hubfleet.api.monitoring.site_states import list_sites
from hubfleet.api.monitoring.statistics import MAX_ISSUE_COUNT
from hubfleet.api.monitoring.views import (
    DEFAULT_SITE_ROUND_COUNT,
    HubView,
    Overview,
    UpdateIssue,
)
from hubfleet.consensus.messages import Condition
from hubfleet.ledger.record import UpdateKey
from hubfleet.ledger.replacement import REPLACED_REASON


def build_overview(observation: Observation, round_log: RoundLog, held_keys: Iterable[UpdateKey]) -> Overview:
    """held_keys are the unsettled updates on this peer's disk, whose owners may be unreachable."""
    ledger, status = observation.ledger, observation.status
    sites_by_name = {member.name: member.site for member in ledger.roster.members}
    deferred_keys = _list_deferred_keys(observation, held_keys)
    recent_rounds, entries = observation.recent_rounds, round_log.list_entries(DEFAULT_SITE_ROUND_COUNT + 1)
    reasons = []
    for entry in reversed(recent_rounds):
        reasons += [(item.update.key, item.reason) for item in entry.rejections]
        reasons += [(key, REPLACED_REASON) for key in round_log.list_replaced_keys(entry)]
    rejections = [
        UpdateIssue("rejected", member.name, member.site, base_round, reason)
        for (peer_id, base_round), reason in reasons[:MAX_ISSUE_COUNT]
        if (member := ledger.roster.all_by_id.get(peer_id))
    ]
    sites = list_sites(
        observation,
        round_log.summarize_sites(ledger.roster, entries, DEFAULT_SITE_ROUND_COUNT, observation.span_owners),
    )
    is_liveness_known = all(site.state != "unknown" for site in sites)
    pins = ((site, ledger.roster.find_pinned_round(site)) for site in ledger.roster.by_site)
    return Overview(
        health=diagnose_fleet(observation),
        committed_round=ledger.round,
        commit_age_seconds=round_log.get_commit_age(),
        rounds=round_log.list_summaries(),
        hubs=[HubView(name, sites_by_name.get(name, ""), name == status.coordinator) for name in status.hubs],
        sites=sites,
        site_comparison=compare_sites(sites),
        reachable_site_count=sum(bool(site.heard_peer_count) for site in sites)
        if is_liveness_known
        else None,
        pinned_rounds={site: round_number for site, round_number in pins if round_number is not None},
        replacement_rounds=list(ledger.roster.replacement_rounds[-MAX_SAMPLED_ROUND_COUNT:]),
        update_issues=_describe_deferrals(observation, deferred_keys[:MAX_ISSUE_COUNT]) + rejections,
        deferred_update_count=len(deferred_keys),
        rejected_update_count=sum(map(round_log.count_rejections, recent_rounds)),
    )


def _list_deferred_keys(observation: Observation, held_keys: Iterable[UpdateKey]) -> list[UpdateKey]:
    """Return the open keys that have missed a round, or whose round has no quorum, the oldest first."""
    ledger, fleet_status = observation.ledger, observation.fleet_status
    is_stalled, trained_round = observation.is_isolated, observation.trained_round
    keys = {key for key in held_keys if key[1] < trained_round or is_stalled}
    for peer_id, condition, base_round in fleet_status.notices if fleet_status else ():
        if condition == Condition.DEFERRED_UPDATE and base_round < trained_round:
            keys.add((peer_id, base_round))
    open_keys = (key for key in keys if ledger.roster.is_owner(*key) and ledger.settled.is_open(key))
    return sorted(open_keys, key=lambda key: key[::-1])


def _describe_deferrals(observation: Observation, keys: Iterable[UpdateKey]) -> list[UpdateIssue]:
    ledger, issues = observation.ledger, []
    for peer_id, base_round in keys:
        if observation.is_isolated:
            reason = "no quorum can commit it"
        elif observation.is_liveness_known and peer_id not in observation.live_peers:
            reason = "its peer is unreachable, and this peer holds a copy"
        elif peer_id in observation.contributors:
            reason = f"missed round {base_round + 1:,}; its peer has since delivered an update to the hubs"
        else:
            reason = f"missed round {base_round + 1:,}, and has not reached the hubs"
        member = ledger.roster.all_by_id[peer_id]
        issues.append(UpdateIssue("deferred", member.name, member.site, base_round, reason))
    return issues
