"""Keeps a switch to the compact precision from rounding undeclared tied tensors apart."""

from collections import defaultdict
from collections.abc import Hashable

import numpy as np

from hubfleet.cli.roster_operation import RosterCommand
from hubfleet.codec.chunks import MAX_EXACT_VALUE_COUNT
from hubfleet.errors import ConfigurationError
from hubfleet.model.layout import Layout
from hubfleet.runtime.buffers import Buffer, compute_digest
from hubfleet.runtime.text import format_list


def find_undeclared_ties(layout: Layout, model: Buffer) -> list[list[str]]:
    """Return the groups of rounded tensors that have the same values, in any order, and are not one declared tie.

    Constant tensors are ignored, since untrained ones are equal without a tie.
    """
    weights, groups = layout.decode_weights(model), defaultdict[Hashable, list[str]](list)
    first_names = {view.name: tie[0].name for tie in layout.ties for view in tie}
    for name in layout.list_parameters(MAX_EXACT_VALUE_COUNT + 1):
        bits = np.sort(weights[name].view(f"u{weights[name].itemsize}"), axis=None)
        if bits[0] != bits[-1]:
            groups[weights[name].dtype, compute_digest(bits.data.cast("B"))].append(name)
    return [names for names in groups.values() if len({first_names.get(name, name) for name in names}) > 1]


def check_ties_before_compact(command: RosterCommand) -> None:
    """Raise ConfigurationError if the edit of command turns the compact precision on for such a model."""
    ledger = command.ledger
    if ledger.roster.settings.is_compact or not command.edit.settings.is_compact:
        return
    layout = ledger.find_model_format(command.admin.read_genesis()).create_layout()
    if len(layout.list_parameters(MAX_EXACT_VALUE_COUNT + 1)) < 2:
        return
    model = command.client.get_model_file(ledger.round, ledger.record.body.model.sha256.hex())
    if groups := find_undeclared_ties(layout, model):
        raise ConfigurationError(
            "--precision compact would round equal tensors apart, since they are not declared as tied: "
            f"{format_list([' = '.join(map(repr, names)) for names in groups])}; declare the ties in a model file "
            "and pass it to `hubfleet model set --file`, or add --allow-untied if the tensors are separate"
        )
