"""The tensors command."""

from pathlib import Path

from hubfleet.cli.common import JsonOption, PeerDirectoryOption, print_json, print_table
from hubfleet.model.header import parse_header
from hubfleet.model.layout import Layout
from hubfleet.provisioning.peer_directory import PeerDirectory


def list_tensors(peer_directory: PeerDirectoryOption = Path(), as_json: JsonOption = False) -> None:
    """List the model's tensors, and which of them are statistics or tied. The peer need not be running."""
    genesis = PeerDirectory(peer_directory).read_genesis()
    statistics = Layout(genesis.model_header, genesis.statistics).statistics
    first_names = {view.name: tie[0].name for tie in genesis.ties for view in tie[1:]}
    rows = [
        {
            "name": tensor.name,
            "dtype": tensor.dtype.name,
            "shape": list(tensor.shape),
            "kind": "statistic" if tensor.name in statistics else "parameter",
            "tied_to": first_names.get(tensor.name),
        }
        for tensor in parse_header(genesis.model_header).tensors
    ]
    if as_json:
        for row in rows:
            print_json(row)
    else:
        print_table([[key.upper() for key in rows[0]], *(list(row.values()) for row in rows)])
