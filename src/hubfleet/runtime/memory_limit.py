"""How many model-sized buffers fit under a limit of the process's memory. No I/O."""

import math
from typing import NamedTuple

COPY_BUFFER_COUNT = 2
"""To fetch, publish or encode one whole model, with slack for the buffers of a smaller current one."""
ROUND_BUFFER_COUNT = 4
"""To follow the rounds: the parent model, the delta, the next model and the peer's own update."""
API_BUFFER_COUNT = 3
"""For one slot of each kind of API transfer: upload, download and fetch."""
PEER_BUFFER_COUNT = ROUND_BUFFER_COUNT + API_BUFFER_COUNT


class MemoryLimit(NamedTuple):
    name: str = "unlimited"
    limit_bytes: int = 2**62
    base_bytes: int = 0
    """What the peer needs under this limit, without the model-sized buffers."""

    @property
    def spare_bytes(self) -> int:
        return self.limit_bytes - self.base_bytes

    def has_room(self, buffer_bytes: int, buffer_count: int) -> bool:
        return buffer_count * buffer_bytes <= self.spare_bytes

    def describe_shortage(self, buffer_bytes: int) -> str | None:
        """Return None if a peer can do all its work with buffers of buffer_bytes."""
        if self.has_room(buffer_bytes, PEER_BUFFER_COUNT):
            return None
        required_bytes = self.base_bytes + PEER_BUFFER_COUNT * buffer_bytes
        return (
            f"a peer needs {math.ceil(required_bytes / 1e6):,} MB of memory for a model of "
            f"{math.ceil(buffer_bytes / 1e6):,} MB, without its trainer, "
            f"but {self.name} is {self.limit_bytes // 10**6:,} MB"
        )

    def compute_sum_bytes(self, buffer_bytes: int) -> int:
        """Return the memory for the running sums of a hub, and again for those of a relay, which save only time."""
        return max(0, self.spare_bytes - ROUND_BUFFER_COUNT * buffer_bytes) // 2

    def count_transfer_slots(self, buffer_bytes: int) -> int:
        """Return how many API transfers of each kind fit beside a round, and at least 1."""
        return max(
            1, (self.spare_bytes - ROUND_BUFFER_COUNT * buffer_bytes) // (API_BUFFER_COUNT * buffer_bytes)
        )
