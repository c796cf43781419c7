"""The restore-round command: rebuild rounds without a holder from the erasure-code symbols of the fleet."""

import itertools
import math
import time
from typing import Annotated

import typer

from hubfleet.api.admin_client import AdminClient
from hubfleet.archive.placement import MIN_COPY_COUNT
from hubfleet.cli.common import JsonOption, PeerDirectoryOption, print_diagnostic, print_json
from hubfleet.errors import ApiConnectionError, ConfigurationError, PrunedError, UnavailableError
from hubfleet.ledger.round_ranges import build_ranges, format_ranges, parse_ranges

POLL_SECONDS = 1.0


def _get_holders(client: AdminClient, round_number: int) -> list[str]:
    """Return the holders of what the fleet retains of round_number. Raises PrunedError if that is nothing."""
    try:
        return client.get_holders(round_number)
    except PrunedError:
        return client.get_record_holders(round_number)


def restore_rounds(
    rounds: Annotated[str, typer.Argument(metavar="ROUND", help="A round, or ranges such as 1-3,7.")],
    peer_directory: PeerDirectoryOption,
    timeout: Annotated[float, typer.Option(min=0, help="Seconds to wait without progress.")] = 600.0,
    as_json: JsonOption = False,
) -> None:
    """Decode and verify each round that has no holder, and wait until 3 peers hold it again.

    Of a round whose model has expired, the record is restored. Rounds that a prune has deleted are skipped.
    """
    try:
        ranges = parse_ranges(rounds)
    except ValueError as error:
        raise ConfigurationError(f"ROUND: {error}") from None
    client = AdminClient.from_peer_directory(peer_directory, math.inf)
    # Refuses a future round before any work, and also ranges that a prune has deleted entirely.
    client.get_record_holders(max(last for _, last in ranges))
    restored_rounds, failed_rounds, pruned_rounds = {}, [], []
    for number in itertools.chain.from_iterable(range(first, last + 1) for first, last in ranges):
        try:
            restored_rounds[number] = client.restore_round(number)
        except PrunedError:
            pruned_rounds.append(number)
        except ApiConnectionError:
            raise
        except UnavailableError as error:
            print_diagnostic(f"Round {number} is not restored: {error}")
            failed_rounds.append(number)
    deadline = time.monotonic() + timeout
    for number, is_restored in restored_rounds.items():
        try:
            while (
                len(holders := _get_holders(client, number)) < MIN_COPY_COUNT and time.monotonic() < deadline
            ):
                time.sleep(POLL_SECONDS)
        except PrunedError:
            pruned_rounds.append(number)
            continue
        if len(holders) < MIN_COPY_COUNT:
            failed_rounds.append(number)
        elif time.monotonic() < deadline:
            deadline = time.monotonic() + timeout
        if as_json:
            print_json({"round": number, "is_restored": is_restored, "holders": holders})
        else:
            print(
                f"Round {number} {'is restored' if is_restored else 'was not lost'}. Holders: {len(holders)}."
            )
    if pruned_rounds:
        print_diagnostic(f"Skipped the pruned rounds {format_ranges(build_ranges(pruned_rounds))}.")
    if failed_rounds:
        raise UnavailableError(
            f"these rounds have fewer than {MIN_COPY_COUNT} holders: {format_ranges(build_ranges(failed_rounds))}. "
            "Peers copy a round only while a quorum of the members runs"
        )
