"""Commands that read the committed history through a peer: rounds, updates and export."""

import hashlib
import itertools
import os
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from enum import StrEnum
from pathlib import Path
from typing import Annotated, NamedTuple, TypeAlias, get_args

import msgspec
import typer

from hubfleet.api.admin_client import AdminClient
from hubfleet.api.client.client import Client, ResultT
from hubfleet.api.client.probing_client import ProbingClient
from hubfleet.api.monitoring.views import RoundTimes
from hubfleet.cli.changes import SURVEY_TIMEOUT_SECONDS
from hubfleet.cli.common import (
    JsonOption,
    PeerDirectoryOption,
    escape_text,
    format_metrics,
    print_diagnostic,
    print_json,
    print_table,
)
from hubfleet.cli.status import format_time
from hubfleet.errors import (
    ApiConnectionError,
    ConfigurationError,
    NotFoundError,
    PrunedError,
    UnavailableError,
)
from hubfleet.ledger.record import parse_update_key
from hubfleet.ledger.replacement import REPLACED_REASON
from hubfleet.ledger.round_report import RoundPhase
from hubfleet.provisioning.files import replace_path
from hubfleet.runtime.text import format_list
from hubfleet.views import IncludedUpdate, RoundView

DEFAULT_ROUND_COUNT = 20
FOLLOW_RETRY_SECONDS = 0.5
PHASES = get_args(RoundPhase)
ROUND_COLUMNS = {
    "ROUND": 6,
    "MODEL": 12,
    **{name: len(name) for name in ("UPDATES", "CAPPED", "CLIPPED", "REJECTED")},
    "TIME": 19,
    **{name.upper(): len(name) for name in ("seconds", *PHASES)},
    "WAITED FOR": 24,
    "HUBS": 28,
    "CHANGE": 30,
    "EVALUATED": 9,
    "METRICS": 0,
}
"""With their widths under --follow."""
ROUND_ATTRIBUTE = "user.hubfleet.round"
"""The extended attribute by which a later export finds the round that an exported file has."""

FirstRoundOption: TypeAlias = Annotated[
    int | None, typer.Option(min=0, help=f"[default: the last {DEFAULT_ROUND_COUNT} rounds]")
]
LastRoundOption: TypeAlias = Annotated[int | None, typer.Option(min=0, help="[default: the latest round]")]


class UpdateState(StrEnum):
    COMMITTED = "committed"
    REJECTED = "rejected"
    DEFERRED = "deferred"
    UNKNOWN = "unknown"
    """The rounds that could have included the update were pruned before its holder returned."""


class UpdateOutcome(NamedTuple):
    state: UpdateState
    round: int | None = None
    reason: str | None = None


class UpdateRow(msgspec.Struct, frozen=True):
    update_id: str
    peer: str
    site: str
    base_round: int
    state: str
    round: int | None
    sample_count: int | None
    capped_sample_count: int | None
    clip_factor: float | None
    reason: str | None


def list_rounds(
    peer_directory: PeerDirectoryOption = Path(),
    first_round: FirstRoundOption = None,
    last_round: LastRoundOption = None,
    follows: Annotated[
        bool, typer.Option("--follow", help="Wait for further rounds, up to --last-round.")
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """List committed rounds with their times, hubs and metrics. Evaluation metrics describe the rounds in EVALUATED."""
    client = ProbingClient.from_peer_directory(peer_directory)
    missing_rounds: list[int] = []

    def fetch_round(number: int) -> tuple[RoundView, RoundTimes]:
        return client.get_round(number), client.get_round_times(number)

    iterate_rounds = _follow_rounds if follows else _fetch_rounds
    rounds = iterate_rounds(client, fetch_round, first_round, last_round, missing_rounds)
    rows = itertools.chain([tuple(ROUND_COLUMNS)], itertools.starmap(_format_round, rounds))
    if as_json:
        for view, times in rounds:
            print_json(msgspec.structs.asdict(view) | msgspec.structs.asdict(times))
    elif follows:
        for row in rows:
            cells = (escape_text(str("-" if cell is None else cell)) for cell in row)
            print(*map(str.ljust, cells, ROUND_COLUMNS.values()), sep="  ", flush=True)
    else:
        print_table(rows)
    _check_listing_complete(missing_rounds)


def _follow_rounds(
    client: Client,
    fetch: Callable[[int], ResultT],
    first_round: int | None,
    last_round: int | None,
    missing_rounds: list[int],
) -> Iterator[ResultT]:
    """Like _fetch_rounds, and also wait for each later round, across restarts of the peer."""
    if first_round is None:
        first_round = max(0, (client.get_status().round or 0) - DEFAULT_ROUND_COUNT + 1)
    while last_round is None or first_round <= last_round:
        status = client.wait_for_round(first_round)
        first_round = max(first_round, status.oldest_round)
        try:
            yield fetch(first_round)
        except (ApiConnectionError, NotFoundError):
            time.sleep(FOLLOW_RETRY_SECONDS)
            continue
        except (PrunedError, UnavailableError) as error:
            print_diagnostic(f"note: skipping round {first_round}: {escape_text(str(error))}")
            missing_rounds.append(first_round)
        first_round += 1


def _format_round(view: RoundView, times: RoundTimes) -> tuple[object, ...]:
    """Return the cells of ROUND_COLUMNS."""
    seconds = times.phase_seconds
    causes = [f"{format_list(times.waited_for, 3)} in {times.slowest_phase}"] if times.waited_for else []
    if times.failed_sites and times.slowest_phase != "failover":
        causes.append(f"{format_list(times.failed_sites, 3)} in failover")
    durations = times.duration_seconds, *map(seconds.get, PHASES)
    return (
        view.round,
        view.model_hash[:12],
        len(view.updates),
        sum(update.capped_sample_count < update.sample_count for update in view.updates),
        sum(update.clip_factor < 1 for update in view.updates),
        len(view.rejected) + times.replaced_update_count,
        times.time and format_time(times.time),
        *(None if value is None else f"{value:.1f}" for value in durations),
        "; ".join(causes) or None,
        format_list(view.hubs, 2) or None,
        times.change,
        _format_evaluated_rounds(view) if view.metrics else None,
        format_metrics(view.metrics) or None,
    )


def _format_evaluated_rounds(view: RoundView) -> str | None:
    if view.evaluated_round is not None:
        return str(view.evaluated_round)
    base_rounds = [update.base_round for update in view.updates]
    return f"{min(base_rounds)}-{max(base_rounds)}" if base_rounds else None


def list_updates(
    peer_directory: PeerDirectoryOption = Path(),
    state: Annotated[UpdateState | None, typer.Option(help="Only updates in this state.")] = None,
    peer: Annotated[str | None, typer.Option(metavar="NAME", help="Only this peer's updates.")] = None,
    site: Annotated[str | None, typer.Option(metavar="NAME", help="Only this site's updates.")] = None,
    first_round: FirstRoundOption = None,
    last_round: LastRoundOption = None,
    as_json: JsonOption = False,
) -> None:
    """List the updates that rounds included or rejected, the expired ones, and the deferred ones held here."""
    client = AdminClient.from_peer_directory(peer_directory, SURVEY_TIMEOUT_SECONDS)
    members = client.get_ledger().roster.all_by_id
    if peer is not None and all(member.name != peer for member in members.values()):
        raise NotFoundError(f"the fleet has no peer {peer!r}")
    if site is not None and all(member.site != site for member in members.values()):
        raise NotFoundError(f"the fleet has no site {site!r}")
    rows = []
    missing_rounds: list[int] = []
    for update_id, view, included in _fetch_updates(client, state, first_round, last_round, missing_rounds):
        key = parse_update_key(update_id)
        assert key is not None
        if key[0] not in members:  # It has joined since this command started.
            members = client.get_ledger().roster.all_by_id
        member = members[key[0]]
        if state in (None, view.state) and peer in (None, member.name) and site in (None, member.site):
            rows.append(
                UpdateRow(
                    update_id,
                    member.name,
                    member.site,
                    key[1],
                    view.state,
                    view.round,
                    included.sample_count if included else None,
                    included.capped_sample_count if included else None,
                    included.clip_factor if included else None,
                    view.reason,
                )
            )
    if as_json:
        for row in rows:
            print_json(row)
    else:
        print_table(
            [[name.upper() for name in UpdateRow.__struct_fields__], *map(msgspec.structs.astuple, rows)]
        )
    _check_listing_complete(missing_rounds)


def _check_listing_complete(missing_rounds: list[int]) -> None:
    if missing_rounds:
        raise UnavailableError(f"the listing omits the unavailable rounds: {format_list(missing_rounds)}")


def export_model(
    peer_directory: PeerDirectoryOption = Path(),
    round_number: Annotated[
        int | None, typer.Option("--round", min=0, help="[default: the latest round]")
    ] = None,
    output: Annotated[
        Path | None, typer.Option("--output", "-o", metavar="FILE", help="[default: round-ROUND.safetensors]")
    ] = None,
    overwrite: Annotated[
        bool, typer.Option("--overwrite", help="Replace FILE even if no round has its content.")
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Write a round's verified model as a safetensors file."""
    client = ProbingClient.from_peer_directory(peer_directory)
    view = client.get_round(_get_latest_round(client) if round_number is None else round_number)
    output = output or Path(f"round-{view.round}.safetensors")
    if (output.exists() and not output.is_file()) or not output.parent.is_dir():
        raise ConfigurationError(f"--output must be a regular file in an existing directory, got {output}")
    model_file = client.get_model_file(view.round, view.model_hash)
    if output.exists() and not overwrite:
        _check_replaceable(AdminClient.from_peer_directory(peer_directory), output, view, len(model_file))
    replace_path(output, model_file, (ROUND_ATTRIBUTE, b"%d" % view.round))
    if as_json:
        print_json({"round": view.round, "model_hash": view.model_hash, "path": str(output)})
    else:
        print(f"Wrote round {view.round} to {output} (SHA-256 {view.model_hash})")


def _check_replaceable(client: AdminClient, path: Path, view: RoundView, model_size: int) -> None:
    """Raise ConfigurationError unless path is empty, or has the model of a round that the fleet still stores.

    Raises UnavailableError unless a quorum confirms that the peer knows of every pruning.
    """
    with path.open("rb") as file:
        file_hash = hashlib.file_digest(file, "sha256").hexdigest()
    if file_hash == view.model_hash or not path.stat().st_size:
        return
    status = client.get_status()
    rounds: list[int] = []
    # Only a replacement changes the size of the model.
    if path.stat().st_size == model_size or client.get_ledger().roster.replacement_rounds:
        rounds += range(_get_latest_round(client), status.oldest_round - 1, -1)
    with suppress(OSError, ValueError):
        rounds.insert(0, int(os.getxattr(path, ROUND_ATTRIBUTE)))
    for round_number in rounds:
        with suppress(NotFoundError, PrunedError):
            if client.get_round(round_number).model_hash == file_hash and client.get_holders(round_number):
                try:
                    client.confirm_roster(status.roster_version)
                except UnavailableError as error:
                    raise UnavailableError(
                        f"{path} has round {round_number}, which may have been pruned ({error}); "
                        "choose another --output, or add --overwrite"
                    ) from error
                # Rounds expire without a roster change, and the peer may have caught up only just now.
                if not client.get_ledger().is_pruned(round_number):
                    return
    raise ConfigurationError(
        f"replacing {path} would lose its content (SHA-256 {file_hash}), which is not known to be a stored "
        "round; choose another --output, or add --overwrite"
    )


def _get_latest_round(client: Client) -> int:
    status = client.get_status()
    if status.round is None:
        raise UnavailableError(
            f"peer {status.peer} is {status.state} and reports no round yet; see `hubfleet status`"
        )
    return status.round


def _fetch_rounds(
    client: Client,
    fetch: Callable[[int], ResultT],
    first_round: int | None,
    last_round: int | None,
    missing_rounds: list[int],
) -> Iterator[ResultT]:
    """Yield the rounds whose record the peer can obtain, and append the others to missing_rounds."""
    latest_round, oldest_round = _get_latest_round(client), client.get_status().oldest_round
    last_round = latest_round if last_round is None else min(last_round, latest_round)
    if first_round is None:
        first_round = min(last_round, max(oldest_round, last_round - DEFAULT_ROUND_COUNT + 1))
    elif first_round < oldest_round <= last_round:
        print_diagnostic(f"note: the rounds before {oldest_round} were pruned")
        first_round = oldest_round
    if first_round > last_round:
        raise ConfigurationError(f"--first-round {first_round} is after the last round, {last_round}")
    for round_number in range(first_round, last_round + 1):
        try:
            yield fetch(round_number)
        except ApiConnectionError:
            raise
        except UnavailableError as error:
            print_diagnostic(f"note: skipping round {round_number}: {escape_text(str(error))}")
            missing_rounds.append(round_number)


def _fetch_replaced_updates(client: AdminClient, round_number: int) -> list[str]:
    replaced = client.list_replaced_updates(round_number)
    if replaced.unreachable:
        print_diagnostic(
            f"note: round {round_number} has also rejected any update that only these members held, "
            f"which did not answer: {escape_text(format_list(replaced.unreachable))}"
        )
    return replaced.update_ids


def _fetch_updates(
    client: AdminClient,
    state: UpdateState | None,
    first_round: int | None,
    last_round: int | None,
    missing_rounds: list[int],
) -> Iterator[tuple[str, UpdateOutcome, IncludedUpdate | None]]:
    """Yield the id, the state and the entry in its round, if any, of at least the updates in state."""
    # These come first, so that an update which is settled meanwhile is in a round that is read afterwards.
    deferred_ids = {
        update_id: None
        for update_id in (client.list_held_updates() if state in (None, UpdateState.DEFERRED) else ())
        if client.get_update_status(update_id).state == "deferred"
    }
    rejected_ids = set()
    if state != UpdateState.DEFERRED:
        for view in _fetch_rounds(client, client.get_round, first_round, last_round, missing_rounds):
            for update in view.updates:
                deferred_ids.pop(update.update_id, None)
                yield update.update_id, UpdateOutcome(UpdateState.COMMITTED, view.round), update
            for rejection in view.rejected:
                deferred_ids.pop(rejection.update_id, None)
                rejected_ids.add(rejection.update_id)
                yield (
                    rejection.update_id,
                    UpdateOutcome(UpdateState.REJECTED, view.round, rejection.reason),
                    None,
                )
            if view.is_replaced and state in (None, UpdateState.REJECTED):
                for update_id in _fetch_replaced_updates(client, view.round):
                    deferred_ids.pop(update_id, None)
                    yield update_id, UpdateOutcome(UpdateState.REJECTED, view.round, REPLACED_REASON), None
    if state in (None, UpdateState.REJECTED, UpdateState.UNKNOWN):
        for expiry in client.list_expired_updates():
            expiry_round = expiry.report_round  # It can be old, so only an explicit range leaves it out.
            is_in_range = (first_round or 0) <= expiry_round and (
                last_round is None or expiry_round <= last_round
            )
            if is_in_range and expiry.update_id not in rejected_ids:  # A record lists a lost update too.
                deferred_ids.pop(expiry.update_id, None)
                yield (
                    expiry.update_id,
                    UpdateOutcome(UpdateState.REJECTED, expiry_round, expiry.reason)
                    if expiry.is_certain
                    else UpdateOutcome(UpdateState.UNKNOWN, None, expiry.reason),
                    None,
                )
    for update_id in deferred_ids:
        yield update_id, UpdateOutcome(UpdateState.DEFERRED), None
