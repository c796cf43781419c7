"""What every part of one peer shares: its identity, its runtime and the latest ledger that it knows."""

import random

from hubfleet.ledger.ledger import Ledger
from hubfleet.ledger.roster import Member, Roster, Settings
from hubfleet.runtime.tasks import Signal, TaskOwner
from hubfleet.storage.disk import Disk
from hubfleet.transport.messenger import Messenger
from hubfleet.transport.network import Network


class PeerContext:
    def __init__(
        self, peer_id: int, ledger: Ledger, network: Network, disk: Disk, rng: random.Random
    ) -> None:
        self.peer_id = peer_id
        self.ledger = ledger
        """Known to be committed, though possibly not yet on this peer's disk."""
        self.ledger_changed = Signal()
        self.disk = disk
        self.rng = rng
        self.tasks = TaskOwner()
        self.messenger = Messenger(
            peer_id, network, self.tasks, self._get_address, self.settings.request_timeout
        )

    @property
    def roster(self) -> Roster:
        return self.ledger.roster

    @property
    def settings(self) -> Settings:
        return self.ledger.roster.settings

    @property
    def heartbeat_interval(self) -> float:
        return self.ledger.roster.settings.heartbeat_interval

    @property
    def member(self) -> Member:
        return self.ledger.roster.by_id[self.peer_id]

    def is_in_site(self, peer_id: int) -> bool:
        """Return whether peer_id is in this peer's site."""
        return self.roster.by_id[peer_id].site == self.member.site

    def adopt(self, ledger: Ledger) -> None:
        """Move to a later committed round. An earlier one is ignored (promise P4)."""
        if ledger.round > self.ledger.round:
            self.ledger = ledger
            self.ledger_changed.notify()

    def _get_address(self, peer_id: int) -> str | None:
        member = self.roster.by_id.get(peer_id)
        return member.address if member else None
