"""The prune command, which removes saved rounds once."""

from typing import Annotated

import typer

from hubfleet.cli.changes import ChangeCommand
from hubfleet.cli.common import print_json
from hubfleet.cli.option_groups import expand_option_groups
from hubfleet.errors import ConfigurationError
from hubfleet.ledger.controls import check_prune, select_pins
from hubfleet.ledger.head import LedgerHead


@expand_option_groups
def prune_rounds(
    command: ChangeCommand,
    before_round: Annotated[
        int | None, typer.Option("--before", min=0, metavar="ROUND", help="Remove the rounds below this one.")
    ] = None,
    keep_count: Annotated[
        int | None, typer.Option("--keep", min=1, metavar="COUNT", help="Remove all but the newest rounds.")
    ] = None,
    is_confirmed: Annotated[
        bool, typer.Option("--yes", help="Remove them. Without it, the command only says what it would do.")
    ] = False,
) -> None:
    """Remove old rounds from every peer, for good."""
    if (before_round is None) == (keep_count is None):
        raise ConfigurationError("give either --before or --keep")
    ledger = command.ledger
    first_round = ledger.roster.pruned_round_count
    oldest_round = choose_oldest_round(ledger, before_round, keep_count)
    round_count, committed_round = oldest_round - first_round, None
    if round_count and is_confirmed:
        committed_round = command.commit_change(pruned_round_count=oldest_round)
    elif not round_count:
        command.client.confirm_roster(ledger.roster.version)
    subject = f"rounds {first_round} to {oldest_round - 1}"
    model_bytes = round_count * ledger.record.body.model.size
    if command.as_json:
        print_json({"round": committed_round, "oldest_round": oldest_round, "round_count": round_count})
    elif not round_count:
        print(f"Nothing to prune: the oldest round is {first_round}.")
    elif committed_round is None:
        print(
            f"This would remove {subject} (up to {model_bytes / 1e6:,.1f} MB per copy) for good. Add --yes to do it."
        )
    else:
        print(
            f"Round {committed_round} pruned {subject}. A peer that is off deletes its copies when it returns."
        )


def choose_oldest_round(ledger: LedgerHead, before_round: int | None, keep_count: int | None) -> int:
    """Return the oldest round after pruning. Raises ConfigurationError for the latest or a pinned round."""
    oldest_round = ledger.round + 1 - keep_count if keep_count is not None else before_round or 0
    if oldest_round > ledger.round:
        raise ConfigurationError(
            f"the latest round cannot be pruned: --before must be at most {ledger.round}, not {oldest_round}"
        )
    roster = ledger.roster
    try:
        check_prune(select_pins(roster.pins, roster.by_site), oldest_round)
    except ValueError as error:
        raise ConfigurationError(str(error)) from None
    return max(oldest_round, ledger.roster.pruned_round_count)
