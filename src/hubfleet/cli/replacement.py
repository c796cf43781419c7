"""The model set command."""

import hashlib
import time
from collections.abc import Iterable
from pathlib import Path
from typing import Annotated

import typer

from hubfleet.api.admin_client import AdminClient
from hubfleet.cli.changes import POLL_SECONDS, ChangeCommand
from hubfleet.cli.common import escape_text, print_json, print_warning
from hubfleet.cli.init import StatisticsOption, print_kinds, read_model_file
from hubfleet.cli.option_groups import expand_option_groups
from hubfleet.cli.roster_warnings import iterate_warnings
from hubfleet.errors import ConfigurationError, UnavailableError
from hubfleet.ledger.replacement import ModelFormat, Replacement
from hubfleet.model.files import decode_file, validate_model
from hubfleet.model.header import extract_header, is_float_dtype, parse_header
from hubfleet.model.kinds import (
    DECLARATION_KEY,
    TensorKinds,
    match_statistics,
    read_declaration,
    resolve_kinds,
    select_intact_ties,
)
from hubfleet.model.ties import merge_ties
from hubfleet.runtime.text import format_list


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
    allow_untied: Annotated[
        bool,
        typer.Option("--allow-untied", help="Keep only the ties of that round, or that the file declares."),
    ] = False,
) -> None:
    """Make an earlier round or a file the next round's model. Updates for the current model are rejected."""
    if (source_round is None) == (path is None):
        raise ConfigurationError("give either --round or --file")
    client, genesis = command.client, command.admin.read_genesis()
    model = read_model_file(path) if path else client.get_model_file(source_round or 0)
    ledger = command.ledger
    current = ledger.find_model_format(genesis)
    rounds = (0, *ledger.roster.replacement_rounds)[::-1]
    formats = {number: ledger.find_model_format(genesis, number) for number in rounds}
    if source_round is None:
        validate_model(model)
        header = extract_header(model)
        same_header = {number: item for number, item in formats.items() if item.header == header}
        format_round, earlier = next(iter(same_header.items()), (None, None))
        model_format = _resolve_format(model, statistics or [], current, same_header.values())
        latest_format = _resolve_format(model, statistics or [], current, [earlier] if earlier else [])
        if inherited := _get_statistics(model_format) - _get_statistics(latest_format):
            print_warning(
                "these tensors become statistics, as in an earlier round with the same header: "
                f"{escape_text(format_list(sorted(inherited)))}; to prevent that, change the file's metadata"
            )
    else:
        format_round, earlier = source_round, ledger.find_model_format(genesis, source_round)
        model_format = (
            _add_statistics(earlier, match_statistics(model, statistics)) if statistics else earlier
        )
    if not (allow_untied or (path and _has_declaration(model))):
        model_format = _add_ties(model, model_format, formats.values())
    elif earlier and not allow_untied:  # The header of an export lacks the ties that a rollback has added.
        declared_format, model_format = model_format, _add_ties(model, model_format, [earlier])
        if model_format != declared_format:
            print_warning(
                f"the model keeps the ties of round {format_round}, which has the same header, although its "
                "declaration omits them; to untie them, repeat the command with --allow-untied"
            )
    layout, sha256 = model_format.create_layout(), hashlib.sha256(model).digest()
    stored_format = format_round if format_round is not None and model_format == earlier else model_format
    replacement = Replacement(sha256, len(model), stored_format, source_round)
    if dropped := _list_dropped_statistics(model, current, model_format):
        print_warning(
            f"these tensors were statistics, and become parameters: {escape_text(format_list(dropped))}; "
            "to keep them, repeat the command with --statistics"
        )
    round_number = command.commit_change(
        model=model, restarts_peers=model_format != current, replacement=replacement
    )
    if model_format != current:
        _wait_for_restart(client, command.timeout)
        known_warnings = set(iterate_warnings(ledger.roster, current.create_layout()))
        for warning in iterate_warnings(ledger.roster, layout):
            if warning not in known_warnings:
                print_warning(warning)
    if command.as_json:
        print_json({"round": round_number, "model_hash": sha256.hex(), "source_round": source_round})
        return
    print(
        f"Round {round_number} has the model of {path or f'round {source_round}'} (SHA-256 {sha256.hex()})."
    )
    if path or model_format != current:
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


def _has_declaration(header: bytes) -> bool:
    return DECLARATION_KEY in parse_header(header).metadata


def _add_ties(model: bytes, model_format: ModelFormat, formats: Iterable[ModelFormat]) -> ModelFormat:
    """Keep each tie of formats that the values of model have, unless a later declaration about its tensors omits it.

    model may be from before the tie, and untied copies would be rounded apart. formats begins with the latest.
    """
    ties, declared_names = model_format.ties, list[set[str]]()
    for item in dict.fromkeys(formats):
        valid_ties = [
            tie
            for tie in item.ties
            if not any(names.issuperset(view.name for view in tie) for names in declared_names)
        ]
        if valid_ties:
            ties = merge_ties(ties, select_intact_ties(valid_ties, model))
        if item.ties or _has_declaration(item.header):
            declared_names.append({tensor.name for tensor in parse_header(item.header).tensors})
    if ties == model_format.ties:
        return model_format
    return _add_statistics(ModelFormat(model_format.header, (), ties), _get_statistics(model_format))


def _get_statistics(model_format: ModelFormat) -> frozenset[str]:
    return model_format.create_layout().statistics


def _add_statistics(model_format: ModelFormat, names: Iterable[str]) -> ModelFormat:
    kinds = TensorKinds(ties=model_format.ties).extend_statistics(_get_statistics(model_format).union(names))
    return ModelFormat(model_format.header, kinds.statistics, kinds.ties)


def _select_float_tensors(model: bytes, names: frozenset[str]) -> set[str]:
    return {
        name for name, tensor in decode_file(model).items() if name in names and is_float_dtype(tensor.dtype)
    }


def _list_dropped_statistics(model: bytes, current: ModelFormat, new: ModelFormat) -> list[str]:
    return sorted(_select_float_tensors(model, _get_statistics(current) - _get_statistics(new)))


def _resolve_format(
    model: bytes, patterns: list[str], current: ModelFormat, same_header: Iterable[ModelFormat]
) -> ModelFormat:
    """A file that declares no statistics keeps those of current, since its tensors may be an edited export.

    same_header has the formats with the header of model, which lacks what --statistics has added to any of them.
    """
    kinds = resolve_kinds(model, patterns)
    for item in set(same_header):
        kinds = kinds.extend_statistics(_get_statistics(item))
    if read_declaration(model).statistics is None:
        kinds = kinds.extend_statistics(_select_float_tensors(model, _get_statistics(current)))
    return ModelFormat(extract_header(model), kinds.statistics, kinds.ties)
