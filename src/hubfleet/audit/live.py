"""Fetches what a live fleet reports, and applies the checks to it. Sends only GET requests."""

from collections.abc import Collection, Iterable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from http import HTTPStatus

import msgspec

from hubfleet.api.admin_client import AdminClient
from hubfleet.api.client import Client
from hubfleet.audit.checks import (
    RoundClaim,
    Violation,
    check_agreement,
    check_holders,
    check_ledger,
)
from hubfleet.errors import HubfleetError, NotFoundError, PrunedError, UnavailableError
from hubfleet.ledger.bitmap import list_bits
from hubfleet.ledger.ledger import Ledger
from hubfleet.peer.views import RoundView

MAX_CONCURRENT_REQUESTS = 16


class AuditReport(msgspec.Struct):
    source_peer: str
    """The peer with the highest round, from which the history was read."""
    first_round: int
    last_round: int
    record_count: int
    model_count: int
    compared_peer_count: int
    skipped_peers: dict[str, str]
    """Why each peer that could not be compared reported no round."""
    violations: list[Violation]


def fetch_rounds(client: Client, round_numbers: Iterable[int]) -> tuple[list[RoundView], list[Violation]]:
    """Return the records of committed rounds, and a violation for each that cannot be fetched."""
    rounds: list[RoundView] = []
    violations: list[Violation] = []
    for round_number in round_numbers:
        try:
            rounds.append(client.get_round(round_number))
        except HubfleetError as error:
            violations += _report_fetch_error(f"the record of round {round_number}", error)
    return rounds, violations


def fetch_model(client: Client, view: RoundView) -> tuple[bytes | None, list[Violation]]:
    """Return the model of view if it can be fetched and has its hash, and the violations of its storage."""
    try:
        model = client.get_model_file(view.round, view.model_hash)
        if view.round == 0:  # It is provisioned on every peer.
            return model, []
        return model, list(check_holders(view.round, client.get_holders(view.round)))
    except HubfleetError as error:
        return None, list(_report_fetch_error(f"the model of round {view.round}", error))


def _report_fetch_error(subject: str, error: HubfleetError) -> Iterator[Violation]:
    if error.http_status == HTTPStatus.UNAUTHORIZED:
        raise error
    if error.http_status != HTTPStatus.GONE:  # An operator may prune a round.
        yield Violation("P2", "fetch", f"{subject} cannot be fetched and verified: {error}")


def fetch_claims(clients: Mapping[str, Client]) -> tuple[list[RoundClaim], dict[str, str]]:
    """Return what each peer's status and record say of its latest round, and why the others say nothing."""
    claims: list[RoundClaim] = []
    skipped_peers: dict[str, str] = {}

    def ask_peer(name: str) -> None:
        try:
            status = clients[name].get_status()
            if status.membership == "removed" or status.denial_reason:
                raise UnavailableError("it is locked out of the fleet, and reaches no holder")
            if status.round is None or status.model_hash is None:
                raise UnavailableError(f"its state is {status.state}")
            claims.append(RoundClaim(name, status.round, status.model_hash))
            view = clients[name].get_round(status.round)
            claims.append(RoundClaim(name, status.round, view.model_hash, view.record_hash))
        except (UnavailableError, NotFoundError, PrunedError) as error:
            skipped_peers[name] = str(error)

    with ThreadPoolExecutor(MAX_CONCURRENT_REQUESTS) as pool:
        list(pool.map(ask_peer, clients))
    return sorted(claims, key=lambda claim: claim.peer), skipped_peers


def check_against_roster(rounds: Collection[RoundView], ledger: Ledger) -> Iterator[Violation]:
    """Run check_ledger with what the roster log says of each round, instead of what the round's view says."""
    roster = ledger.roster
    recovery_rounds = {entry.round for entry in ledger.changes if entry.signed.decode().lineage}

    def list_electorate(round_number: int) -> list[str]:
        return list(map(roster.get_name, list_bits(roster.get_electorate(round_number))))

    views = [
        msgspec.structs.replace(
            view,
            peer_count=None,
            max_staleness=roster.get_epoch(view.round).max_staleness,
            # A recovery adopts its own record, and may adopt that record's parent.
            is_recovered=view.is_recovered and not recovery_rounds.isdisjoint((view.round, view.round + 1)),
        )
        for view in rounds
    ]
    return check_ledger(views, list_electorate, roster.settings.max_staleness)


def run_audit(
    clients: Mapping[str, AdminClient],
    record_count: int | None = None,
    model_count: int | None = None,
) -> AuditReport:
    """Check the newest record_count records and model_count models (None: all unpruned), and compare the peers.

    Raises UnavailableError if no peer reports a round.
    """
    claims, skipped_peers = fetch_claims(clients)
    if not claims:
        name, reason = min(skipped_peers.items())
        raise UnavailableError(f"no peer reports a round; {name}: {reason}")
    source = max(claims, key=lambda claim: claim.round)
    client = clients[source.peer]
    ledger = client.get_ledger()  # After the claims, so that it has the roster of each of their rounds.
    first_round = ledger.roster.pruned_round_count
    if record_count is not None:
        first_round = max(first_round, source.round + 1 - record_count)
    # A peer that is behind the window is still compared, at its own round.
    round_numbers = {claim.round for claim in claims}.union(range(first_round, source.round + 1))
    rounds, violations = fetch_rounds(client, sorted(round_numbers))
    claims += [RoundClaim(source.peer, view.round, view.model_hash, view.record_hash) for view in rounds]
    violations += check_agreement(claims)
    violations += check_against_roster(rounds, ledger)
    model_views = rounds[::-1][:model_count]
    for view in model_views:
        violations += fetch_model(client, view)[1]
    return AuditReport(
        source_peer=source.peer,
        first_round=first_round,
        last_round=source.round,
        record_count=len(rounds),
        model_count=len(model_views),
        compared_peer_count=len(clients) - len(skipped_peers),
        skipped_peers=skipped_peers,
        violations=violations,
    )
