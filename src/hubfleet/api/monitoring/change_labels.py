"""Names what a committed change has done, for the listings of rounds. No I/O."""

from collections import defaultdict

from hubfleet.ledger.change import Change
from hubfleet.ledger.roster import ALL_SITES
from hubfleet.runtime.text import format_list


def describe_change(change: Change) -> str:
    if change.timeline:
        return "recovery"
    labels = []
    if replacement := change.replacement:
        source_round = replacement.source_round
        labels.append("new model" if source_round is None else f"rollback to round {source_round:,}")
    sites_by_round = defaultdict[int | None, list[str]](list)
    for site, round_number in change.pins.items():
        sites_by_round[round_number].append("all sites" if site == ALL_SITES else site)
    for round_number, sites in sites_by_round.items():
        action = "unpin" if round_number is None else f"pin of round {round_number:,}"
        labels.append(f"{action} for {format_list(sites, 3)}")
    if change.is_paused is not None:
        labels.append("pause" if change.is_paused else "resume")
    labels += [
        label
        for label, is_changed in (
            ("config", change.config is not None or change.config_patch),
            ("members", change.members or change.removed or change.outbound_only_sites is not None),
            ("settings", change.settings),
            ("certificates", change.key_generations),
            ("signing keys", change.signing_keys is not None),
            ("prune", change.pruned_round_count is not None),
            ("upgrade", change.upgrade),
        )
        if is_changed
    ]
    return "; ".join(labels) or "change"
