"""The model set command."""

import hashlib
import time
from pathlib import Path
from typing import Annotated

import typer

from hubfleet.api.admin_client import AdminClient
from hubfleet.cli.changes import POLL_SECONDS, ChangeCommand
from hubfleet.cli.common import print_json, print_warning
from hubfleet.cli.init import StatisticsOption, print_kinds, read_model_file
from hubfleet.cli.option_groups import expand_option_groups
from hubfleet.cli.roster_warnings import iterate_warnings
from hubfleet.errors import ConfigurationError, UnavailableError
from hubfleet.ledger.replacement import ModelFormat, Replacement
from hubfleet.model.files import decode_file, validate_model
from hubfleet.model.header import extract_header, is_float_dtype
from hubfleet.model.kinds import read_declaration, resolve_kinds


@expand_option_groups
def set_model(
    command: ChangeCommand,
    source_round: Annotated[
        int | None, typer.Option("--round", min=0, metavar="ROUND", help="Go back to this round's model.")
    ] = None,
    path: Annotated[
        Path | None, typer.Option("--file", metavar="FILE", help="A safetensors file, with any tensors.")
    ] = None,
    statistics: StatisticsOption = None,
) -> None:
    """Make an earlier round or a file the next round's model. Updates for the current model are rejected."""
    if (source_round is None) == (path is None) or (statistics and not path):
        raise ConfigurationError("give either --round, or --file with any --statistics")
    client, genesis = command.client, command.admin.read_genesis()
    model = read_model_file(path) if path else client.get_model_file(source_round or 0)
    ledger = command.ledger
    current = ledger.find_model_format(genesis)
    if source_round is None:
        model_format = _resolve_format(model, statistics or [], current)
    else:
        model_format = ledger.find_model_format(genesis, source_round)
    layout, sha256 = model_format.create_layout(), hashlib.sha256(model).digest()
    replacement = Replacement(sha256, len(model), model_format, source_round)
    round_number = command.commit_change(model=model, replacement=replacement)
    if model_format != current:
        _wait_for_restart(client, command.timeout)
        for warning in iterate_warnings(ledger.roster, layout):
            print_warning(warning)
    if command.as_json:
        print_json({"round": round_number, "model_hash": sha256.hex(), "source_round": source_round})
        return
    print(
        f"Round {round_number} has the model of {path or f'round {source_round}'} (SHA-256 {sha256.hex()})."
    )
    if path:
        print_kinds(layout.kinds)
    if ledger.roster.pins:
        print("Pinned boxes keep their round until `hubfleet model pin` or `hubfleet model unpin`.")


def _wait_for_restart(client: AdminClient, timeout: float) -> None:
    """Every peer restarts for a new format, and the next command would fail until a quorum has."""
    deadline = time.monotonic() + timeout
    while True:
        try:
            client.get_ledger()
            return
        except UnavailableError as error:
            if time.monotonic() > deadline:
                print_warning(f"the model is committed, but after {timeout:g} s {error}")
                return
            time.sleep(POLL_SECONDS)


def _resolve_format(model: bytes, patterns: list[str], current: ModelFormat) -> ModelFormat:
    """A file that declares no statistics keeps those of current, since its tensors may be an edited export."""
    validate_model(model)
    kinds = resolve_kinds(model, patterns)
    if read_declaration(model).statistics is None:
        float_names = {name for name, tensor in decode_file(model).items() if is_float_dtype(tensor.dtype)}
        kinds = kinds.extend_statistics(current.create_layout().statistics & float_names)
    return ModelFormat(extract_header(model), kinds.statistics, kinds.ties)
