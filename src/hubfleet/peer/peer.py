"""One peer: wires the protocol together, and is the interface for the API, the trainer and the simulator."""

import random
from collections.abc import Callable, Mapping

from hubfleet.ledger.genesis import Genesis
from hubfleet.model.layout import Layout
from hubfleet.peer.views import OverlayView, RoundView, StatusView, TrafficView, UpdateView
from hubfleet.runtime.buffers import Buffer
from hubfleet.storage.disk import Disk
from hubfleet.transport.network import Network


class Peer:
    """Time comes from the running event loop's monotonic clock, and randomness from rng."""

    layout: Layout

    def __init__(
        self,
        peer_id: int,
        genesis: Genesis,
        read_initial_model: Callable[[], bytes],
        network: Network,
        disk: Disk,
        rng: random.Random,
    ) -> None: ...

    async def run(self) -> None:
        """Run until cancelled. Every other method may be called as soon as the peer is constructed."""

    def get_status(self) -> StatusView: ...

    def get_overlay(self) -> OverlayView: ...

    def get_traffic(self) -> TrafficView: ...

    async def wait_for_round(self, round_number: int) -> int:
        """Wait until the status reports round_number or a later round, and return the reported round."""

    async def get_round(self, round_number: int) -> RoundView:
        """Raises NotFoundError or UnavailableError."""

    async def get_model(self, round_number: int) -> Buffer:
        """Return the verified safetensors file. Raises NotFoundError or UnavailableError."""

    async def get_holders(self, round_number: int) -> list[str]:
        """Raises NotFoundError."""

    async def submit_update(
        self, base_round: int, sample_count: int, vector: Buffer, metrics: Mapping[str, float] | None = None
    ) -> str:
        """Return the update id once the update is acknowledged. vector is a delta in the layout's encoding.

        Raises InvalidUpdateError, ConflictError or UnavailableError.
        """

    async def get_update(self, update_id: str) -> UpdateView:
        """Raises NotFoundError or UnavailableError."""

    async def wait_for_training(self, after_round: int) -> int:
        """Return the base round to train on: above after_round, once no own update is unsettled."""

    def skip_round(self, base_round: int) -> None:
        """Tell the fleet not to wait for an update of this peer for base_round."""
