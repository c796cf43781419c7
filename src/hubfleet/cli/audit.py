"""The audit command: check the promises of a live fleet without changing it."""

import os
from collections import Counter
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from hubfleet.api.admin_client import AdminClient
from hubfleet.api.client.client import REQUEST_TIMEOUT_SECONDS
from hubfleet.api.client.probing_client import SILENCE_TIMEOUT_SECONDS
from hubfleet.audit.live import AuditReport, run_audit
from hubfleet.audit.symbol_margins import audit_symbols
from hubfleet.cli.common import PEER_DIRECTORY_VARIABLE
from hubfleet.errors import ConfigurationError
from hubfleet.ledger.round_ranges import format_ranges
from hubfleet.provisioning.peer_directory import PeerDirectory

_MAX_LISTED_PEERS = 10


def audit_fleet(
    peer_directory: Annotated[
        list[Path] | None, typer.Option(help="A peer to ask. Repeat it to compare several peers.")
    ] = None,
    fleet_directory: Annotated[
        Path | None, typer.Option(help="Ask and compare every peer under its peers/ directory.")
    ] = None,
    record_count: Annotated[int, typer.Option(min=1, help="How many of the newest records to check.")] = 288,
    model_count: Annotated[
        int, typer.Option(min=0, help="For how many of these to download the model and count its holders.")
    ] = 3,
    check_all: Annotated[
        bool, typer.Option("--all", help="Check every record and model, and the margin of the symbols.")
    ] = False,
    timeout: Annotated[
        float, typer.Option(min=0.1, max=86400, help="Seconds that a peer may be silent.")
    ] = SILENCE_TIMEOUT_SECONDS,
    as_json: Annotated[bool, typer.Option("--json", help="Print the report as JSON.")] = False,
) -> None:
    """Check for forks, and the hash chain, models, quorums, updates and holders. Exits with 1 on a violation."""
    directories = _label_directories(_list_peer_directories(peer_directory or [], fleet_directory))
    request_timeout = max(timeout, REQUEST_TIMEOUT_SECONDS)
    clients = {
        label: AdminClient.from_peer_directory(directory.path, request_timeout)
        for label, directory in directories.items()
    }
    for client in clients.values():
        client.silence_timeout = timeout
    report = run_audit(
        clients,
        None if check_all else record_count,
        None if check_all else model_count,
        {label: directory.config.name for label, directory in directories.items()},
    )
    if check_all and report.source_peer:
        audit_symbols(report, clients[report.source_peer])
    typer.echo(msgspec.json.encode(report).decode() if as_json else _format_report(report))
    if report.violations:
        raise typer.Exit(1)


def _list_peer_directories(paths: list[Path], fleet_directory: Path | None) -> list[PeerDirectory]:
    if fleet_directory is not None:
        config_paths = sorted(fleet_directory.glob("peers/*/peer.toml"))
        if not config_paths:
            raise ConfigurationError(f"--fleet-directory {fleet_directory} has no peers/NAME/peer.toml")
        paths = [*paths, *(path.parent for path in config_paths)]
    if not paths:
        if not (default_path := os.environ.get(PEER_DIRECTORY_VARIABLE)):
            raise ConfigurationError(
                f"give --peer-directory or --fleet-directory, or set {PEER_DIRECTORY_VARIABLE}"
            )
        paths = [Path(default_path)]
    directories = [PeerDirectory(path) for path in paths]
    ca_certificate = _read_ca_certificate(directories[0])
    for directory in directories:
        if _read_ca_certificate(directory) != ca_certificate:
            raise ConfigurationError(f"{directories[0].path} and {directory.path} are of different fleets")
    return directories


def _label_directories(directories: list[PeerDirectory]) -> dict[str, PeerDirectory]:
    """Return one directory per API and token, by peer name. A replacement or a clone shares it, and adds its path."""
    distinct = {(item.config.name, item.config.api_address, item.read_token()): item for item in directories}
    name_counts = Counter(name for name, _, _ in distinct)
    return {
        name if name_counts[name] == 1 else f"{name} ({item.path})": item
        for (name, _, _), item in distinct.items()
    }


def _read_ca_certificate(directory: PeerDirectory) -> bytes:
    try:
        return directory.ca_path.read_bytes()
    except OSError as error:
        raise ConfigurationError(f"{directory.path} is not a readable peer directory: {error}") from error


def _format_report(report: AuditReport) -> str:
    source = f"Rounds {report.first_round} to {report.last_round}, read from {report.source_peer}."
    lines = [
        f"{source if report.source_peer else 'No rounds were read.'} "
        f"Records: {report.record_count}. Models: {report.model_count}. "
        f"Peers compared: {report.compared_peer_count}. Peers skipped: {len(report.skipped_peers)}."
    ]
    skipped_peers = sorted(report.skipped_peers.items())[:_MAX_LISTED_PEERS]
    lines += [f"Skipped {name}: {reason}" for name, reason in skipped_peers]
    if report.symbol_margin is not None:
        lines.append(f"Symbol margin: {report.symbol_margin} peers beyond a minority.")
    if ranges := format_ranges(report.rounds_without_margin):
        lines.append(
            f"Some peers are off or lack symbols, so a further minority can destroy rounds {ranges}."
        )
    lines += [f"{v.promise} {v.check}: {v.message}" for v in report.violations]
    if report.symbol_margin is not None and any(item.check == "fetch" for item in report.violations):
        lines.append("`hubfleet restore-round` rebuilds a round whose holders are lost.")
    violation_count = len(report.violations) + report.omitted_violation_count
    lines.append(f"Violations: {violation_count}." if violation_count else "No violation.")
    return "\n".join(lines)
