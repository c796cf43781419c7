"""The tensors command."""

from pathlib import Path

from hubfleet.cli.common import JsonOption, PeerDirectoryOption, print_json, print_table
from hubfleet.consensus.state import CHANGES_PATH, read_changes
from hubfleet.ledger.ledger import Ledger, resolve_model_format
from hubfleet.ledger.replacement import ModelFormat
from hubfleet.model.header import parse_header
from hubfleet.provisioning.peer_directory import PeerDirectory


def _read_model_format(directory: PeerDirectory) -> ModelFormat:
    genesis, data_path = directory.read_genesis(), directory.data_path
    has_log = (data_path / CHANGES_PATH).exists()
    changes = read_changes(lambda path: (data_path / path).read_bytes()) if has_log else ()
    return resolve_model_format(genesis, changes or Ledger.from_genesis(genesis).changes)


def list_tensors(peer_directory: PeerDirectoryOption = Path(), as_json: JsonOption = False) -> None:
    """List the model's tensors, and which of them are statistics or tied. The peer need not be running."""
    layout = _read_model_format(PeerDirectory(peer_directory)).create_layout()
    first_names = {view.name: tie[0].name for tie in layout.ties for view in tie[1:]}
    rows = [
        {
            "name": tensor.name,
            "dtype": tensor.dtype.name,
            "shape": list(tensor.shape),
            "kind": "statistic" if tensor.name in layout.statistics else "parameter",
            "tied_to": first_names.get(tensor.name),
        }
        for tensor in parse_header(layout.header).tensors
    ]
    if as_json:
        for row in rows:
            print_json(row)
    else:
        print_table([[key.upper() for key in rows[0]], *(list(row.values()) for row in rows)])
