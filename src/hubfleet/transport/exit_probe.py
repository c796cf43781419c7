"""Detects that a peer's process has ended, sooner than a timeout can."""

import asyncio

from hubfleet.transport.messenger import Messenger

ATTEMPT_COUNT = 2  # An ending process may close its connections before its listening socket.
RETRY_SECONDS = 0.1


async def is_refusing_connections(messenger: Messenger, peer_id: int) -> bool:
    """Return whether nothing listens at the address of peer_id.

    A firewall can give the same answer for a live peer, so the result may only shorten a timeout.
    """
    for _ in range(ATTEMPT_COUNT):
        try:
            (await messenger.open_channel(peer_id)).close()
        except ConnectionRefusedError:
            return True
        except OSError:
            await asyncio.sleep(RETRY_SECONDS)
        else:
            break
    return False
