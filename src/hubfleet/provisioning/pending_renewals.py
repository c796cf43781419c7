"""The members that a renewal has selected, so that its repetition selects those that it did not renew."""

from collections.abc import Mapping
from pathlib import Path

import msgspec

from hubfleet.errors import ConfigurationError
from hubfleet.ledger.roster import Roster
from hubfleet.provisioning.files import replace_path

SELECTION_FILE_NAME = "renewal.json"


def write_selection(admin_directory: Path, accepted_generations: Mapping[int, int]) -> None:
    """Durably store the key generation to be revoked for each peer id. Raises OSError."""
    replace_path(admin_directory / SELECTION_FILE_NAME, msgspec.json.encode(accepted_generations))


def read_pending_ids(admin_directory: Path, roster: Roster) -> set[int]:
    """Return the selected peer ids whose generation roster still accepts. Raises ConfigurationError."""
    path = admin_directory / SELECTION_FILE_NAME
    try:
        selection = msgspec.json.decode(path.read_bytes(), type=dict[int, int])
    except FileNotFoundError:
        return set()
    except (OSError, ValueError, msgspec.DecodeError) as error:
        raise ConfigurationError(f"cannot read {path}: {error}; delete it, and use --older-than 0") from error
    return {
        peer_id
        for peer_id, generation in selection.items()
        if roster.get_key_generation(peer_id) <= generation
    }
