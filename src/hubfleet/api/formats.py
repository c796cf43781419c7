"""The check that a command and a peer encode and replay signed requests alike."""

from hubfleet.errors import ConfigurationError
from hubfleet.storage.durable import STORE_VERSION
from hubfleet.transport.network import WIRE_VERSION

FORMATS = f"store format {STORE_VERSION}, wire protocol {WIRE_VERSION}"
FORMATS_HEADER = "Hubfleet-Formats"


def check_formats(command_formats: str | None, peer_formats: str | None) -> None:
    """Raise ConfigurationError unless both are equal. None is that of a release before 0.3.0."""
    if command_formats != peer_formats:
        command, peer = (
            ascii(item) if item else "a release before 0.3.0" for item in (command_formats, peer_formats)
        )
        raise ConfigurationError(
            f"the command ({command}) and the peer ({peer}) have different formats; "
            "install the same hubfleet release on both, and restart the peer if it was upgraded"
        )
