"""Fetches what a live fleet reports, and applies the checks to it. Sends only GET requests."""

import itertools
from collections.abc import Iterable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from http import HTTPStatus

import msgspec

from hubfleet.api.admin_client import AdminClient
from hubfleet.api.client.client import Client
from hubfleet.api.schema import UnauthorizedError
from hubfleet.audit.checks import (
    LedgerChecker,
    RoundClaim,
    Violation,
    check_agreement,
    check_holders,
)
from hubfleet.errors import ApiConnectionError, HubfleetError, NotFoundError, PrunedError, UnavailableError
from hubfleet.ledger.bitmap import list_bits
from hubfleet.ledger.change import RoundRange
from hubfleet.ledger.head import LedgerHead
from hubfleet.views import ForkView, RoundView

MAX_CONCURRENT_REQUESTS = 16
MAX_VIOLATION_COUNT = 1000


class AuditReport(msgspec.Struct):
    source_peer: str
    """The peer from which the history was read. Empty if a fork has stopped them all."""
    first_round: int
    last_round: int
    record_count: int
    model_count: int
    compared_peer_count: int
    skipped_peers: dict[str, str]
    """Why each peer that could not be compared reported no round."""
    violations: list[Violation]
    omitted_violation_count: int = 0
    symbol_margin: int | None = None
    """The lowest SymbolMargin.margin of all rounds, if it was measured."""
    rounds_without_margin: list[RoundRange] = []

    def add_violations(self, violations: Iterable[Violation]) -> None:
        self.violations += violations
        self.omitted_violation_count += len(self.violations[MAX_VIOLATION_COUNT:])
        del self.violations[MAX_VIOLATION_COUNT:]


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


def _check_record_holders(client: AdminClient, round_number: int) -> list[Violation]:
    try:
        return list(check_holders(round_number, client.get_record_holders(round_number)))
    except HubfleetError as error:
        return list(_report_fetch_error(f"the record of round {round_number}", error))


def _report_fetch_error(subject: str, error: HubfleetError) -> Iterator[Violation]:
    if isinstance(error, ApiConnectionError) or error.http_status == HTTPStatus.UNAUTHORIZED:
        raise error
    if error.http_status != HTTPStatus.GONE:  # An operator may prune a round.
        yield Violation("P2", "fetch", f"{subject} cannot be fetched and verified: {error}")


def fetch_claims(clients: Mapping[str, Client]) -> tuple[list[RoundClaim], dict[str, str]]:
    """Return what each peer's status and record say of its latest round, and why the others say nothing."""
    return _ask_peers(clients, {})[:2]


def _ask_peers(
    clients: Mapping[str, Client], peer_names: Mapping[str, str]
) -> tuple[list[RoundClaim], dict[str, str], dict[str, ForkView]]:
    """Return the result of fetch_claims, and the fork that each peer knows of."""
    claims: list[RoundClaim] = []
    skipped_peers: dict[str, str] = {}
    forks: dict[str, ForkView] = {}

    def ask_peer(name: str) -> None:
        peer_claims: list[RoundClaim] = []
        try:
            status = clients[name].get_status()
            # A later member may have the address of a removed one.
            if status.peer != peer_names.get(name, name):
                raise UnavailableError(f"peer {status.peer} answers at its address")
            if status.fork:
                forks[name] = status.fork
            if status.membership == "removed" or status.denial_reason:
                raise UnavailableError("it is locked out of the fleet, and reaches no holder")
            if status.round is None or status.model_hash is None:
                raise UnavailableError(f"its state is {status.state}, and `hubfleet status` says why")
            peer_claims.append(RoundClaim(name, status.round, status.model_hash))
            view = clients[name].get_round(status.round)
            peer_claims.append(RoundClaim(name, status.round, view.model_hash, view.record_hash))
        except (UnavailableError, NotFoundError, PrunedError) as error:
            skipped_peers[name] = str(error)
        except (
            UnauthorizedError
        ) as error:  # The status is public, and may be that of another peer with this name.
            skipped_peers[name] = f"its directory may have been replaced: {error}"
            peer_claims.clear()
        claims.extend(peer_claims)

    with ThreadPoolExecutor(MAX_CONCURRENT_REQUESTS) as pool:
        list(pool.map(ask_peer, clients))
    return sorted(claims, key=lambda claim: claim.peer), skipped_peers, forks


def _check_against_roster(checker: LedgerChecker, view: RoundView, ledger: LedgerHead) -> list[Violation]:
    """Check view with what the roster log says of its round, instead of what the view says."""
    roster = ledger.roster
    # A recovery adopts its own record, and may adopt that record's parent.
    is_recovered = any(entry.round - view.round in (0, 1) for entry in ledger.recoveries.values())
    view = msgspec.structs.replace(view, peer_count=None, is_recovered=view.is_recovered and is_recovered)
    return checker.check_round(view, set(map(roster.get_name, list_bits(roster.get_electorate(view.round)))))


def _report_forks(forks: Mapping[str, ForkView]) -> list[Violation]:
    """Return one violation for each forked round, as the first peer that knows of it describes it."""
    messages = {
        fork.round: f"{name} reports: {fork.summary}" for name, fork in sorted(forks.items(), reverse=True)
    }
    return [Violation("P1", "fork", message) for message in messages.values()]


def run_audit(
    clients: Mapping[str, AdminClient],
    record_count: int | None = None,
    model_count: int | None = None,
    peer_names: Mapping[str, str] | None = None,
) -> AuditReport:
    """Check the newest record_count records and model_count models (None: all unpruned), and compare the peers.

    peer_names has the name of the peer behind each key of clients, which by default is that key.
    Each record and model is fetched once and dropped after its checks, so memory does not grow with the history.
    Raises UnavailableError if no peer reports a round or a fork, or if the last source is lost.
    """
    claims, skipped_peers, forks = _ask_peers(clients, peer_names or {})
    report = AuditReport(
        "", 0, 0, 0, 0, len(clients) - len(skipped_peers), skipped_peers, _report_forks(forks)
    )
    # A peer that a fork has stopped reaches too few holders to be the source.
    sources = [claim for claim in claims if not (claim.peer in forks and forks[claim.peer].is_stopped)]
    if sources:
        fork_report = report
        for source in _iterate_sources(clients, sources):
            report = msgspec.structs.replace(fork_report, violations=list(fork_report.violations))
            client = clients[source.peer]
            try:
                source_claims = _check_history(report, client, source, claims, record_count, model_count)
            except UnavailableError as error:
                failure = f"peer {source.peer} stopped answering during the audit: {error}"
                continue
            failure = ""
            if all(item.promise != "P2" for item in report.violations) or _is_active(client):
                break
        if failure:
            raise UnavailableError(failure)
        claims += source_claims + _compare_later_peers(report, clients, claims)
    elif not forks:
        name, reason = min(skipped_peers.items())
        raise UnavailableError(f"no peer reports a round; {name}: {reason}")
    report.add_violations(check_agreement(claims))
    return report


def _compare_later_peers(
    report: AuditReport, clients: Mapping[str, AdminClient], claims: list[RoundClaim]
) -> list[RoundClaim]:
    """Return what the peers that are ahead of the source say of its last round, and skip those that cannot."""
    number, later_claims = report.last_round, []

    def ask_peer(name: str) -> None:
        try:
            later_claims.append(_fetch_claim(clients[name], name, number))
        except HubfleetError as error:
            report.skipped_peers[name] = (
                f"it is ahead of {report.source_peer}, and lacks round {number}: {error}"
            )

    with ThreadPoolExecutor(MAX_CONCURRENT_REQUESTS) as pool:
        list(pool.map(ask_peer, {claim.peer for claim in claims if claim.round > number}))
    report.compared_peer_count = len(clients) - len(report.skipped_peers)
    return sorted(later_claims, key=lambda claim: claim.peer)


def _fetch_claim(client: AdminClient, name: str, round_number: int) -> RoundClaim:
    """A peer that is cut off may reach no holder of the record, whose hash is also in its ledger."""
    try:
        view = client.get_round(round_number)
    except (UnavailableError, NotFoundError, PrunedError):
        if record_hash := client.get_ledger(round_number).find_record_hash(round_number):
            return RoundClaim(name, round_number, None, record_hash.hex())
        raise
    return RoundClaim(name, round_number, view.model_hash, view.record_hash)


def _is_active(client: Client) -> bool:
    try:
        return client.get_status().state == "active"
    except UnavailableError:
        return False


def _iterate_sources(clients: Mapping[str, Client], claims: list[RoundClaim]) -> Iterator[RoundClaim]:
    """Yield the claims of the peers that hear a quorum, the highest round first, or else the highest claim.

    A peer that is cut off reaches too few holders, which says nothing about the fleet's copies.
    """
    ranked = sorted({claim.peer: claim for claim in claims}.values(), key=lambda claim: -claim.round)
    active = (claim for claim in ranked if _is_active(clients[claim.peer]))
    yield next(active, ranked[0])
    yield from active


def _check_history(
    report: AuditReport,
    client: AdminClient,
    source: RoundClaim,
    claims: list[RoundClaim],
    record_count: int | None,
    model_count: int | None,
) -> list[RoundClaim]:
    """Add the checks of source's history to report, and return what source says of the rounds in claims."""
    # After the claims, so that it has the roster of each of their rounds.
    ledger = client.get_ledger(min(claim.round for claim in (source, *claims)))
    first_round = ledger.roster.pruned_round_count
    if record_count is not None:
        first_round = max(first_round, source.round + 1 - record_count)
    report.source_peer, report.first_round, report.last_round = source.peer, first_round, source.round
    claimed_rounds, source_claims = {claim.round for claim in claims}, []
    # A peer that is behind the window is still compared, at its own round.
    earlier_rounds = sorted(number for number in claimed_rounds if number < first_round)
    checker = LedgerChecker()
    for round_number in itertools.chain(earlier_rounds, range(first_round, source.round + 1)):
        views, violations = fetch_rounds(client, [round_number])
        if (
            not views
            and round_number in claimed_rounds
            and (record_hash := ledger.find_record_hash(round_number))
        ):
            source_claims.append(RoundClaim(source.peer, round_number, None, record_hash.hex()))
        for view in views:
            report.record_count += 1
            violations += _check_against_roster(checker, view, ledger)
            if round_number in claimed_rounds:
                source_claims.append(RoundClaim(source.peer, view.round, view.model_hash, view.record_hash))
            if model_count is None or round_number > source.round - model_count:
                model, model_violations = fetch_model(client, view)
                report.model_count += model is not None
                violations += model_violations
                has_expired = model is None and not model_violations
                if has_expired and round_number:  # Round 0 is provisioned on every peer.
                    violations += _check_record_holders(client, round_number)
        report.add_violations(violations)
    return source_claims
