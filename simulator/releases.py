"""The releases on a simulated machine. Each has its own wire version and store version."""

import asyncio
import random
from collections.abc import Callable, Coroutine

from hubfleet.peer.peer import Peer
from hubfleet.storage.durable import NewerStoreError
from hubfleet.upgrade.proof import Release
from hubfleet.upgrade.survey import ReleaseSurvey
from hubfleet.upgrade.switch import UpgradeSwitch
from simulator import store
from simulator.disk import VirtualDisk
from simulator.network import NetworkInterface

FIRST_RELEASE = Release(1, 0, 0)
"""The release that the machine's command line names."""


class SimulatedInstallation:
    """Implements hubfleet.upgrade.switch.Installation. It is outside the store, and survives every disk fault."""

    def __init__(self, disk: VirtualDisk, max_check_seconds: float, rng: random.Random) -> None:
        self.running = FIRST_RELEASE
        self.installed = {FIRST_RELEASE}
        self.required = FIRST_RELEASE
        """The highest release that any ledger has committed."""
        self.known = FIRST_RELEASE
        """The highest release that this machine has started, or that one of its ledgers has committed."""
        self._disk = disk
        self._max_check_seconds = max_check_seconds
        self._rng = rng
        self._writers: dict[int, Release] = {}
        """The release that has written each state file, by the hash of its content."""

    async def list_releases(self) -> list[Release]:
        return sorted(release for release in self.installed if release > self.running)

    async def check_release(self, release: Release, checks_trainer: bool = True) -> str | None:
        await asyncio.sleep(self._rng.uniform(0.0, self._max_check_seconds))
        if release not in self.installed:
            return "not installed"
        return "the store is newer" if self._get_store_release() > release else None

    def record_state_write(self) -> None:
        self._writers[self._hash_state()] = self.running

    def _hash_state(self) -> int:
        inode = self._disk.files.find_inode(store.STATE_PATH)
        return hash(bytes(inode.data)) if inode else 0

    def _get_store_release(self) -> Release:
        return self._writers.get(self._hash_state(), FIRST_RELEASE)

    def prepare_peer(
        self, peer: Peer, interface: NetworkInterface, release: Release
    ) -> Callable[[], Coroutine]:
        """Return the replacement of peer.run."""
        self.running = interface.wire_version = release
        self.known = max(self.known, release)
        self.switch, self.survey = UpgradeSwitch(peer, interface, self), ReleaseSurvey(peer, self)
        load_state = peer.components.state.load

        async def load_state_of_release() -> bool:
            if self._get_store_release() > release:
                raise NewerStoreError(f"release {release} cannot open the store")
            return await load_state()

        peer.components.state.load = load_state_of_release
        return self.switch.run_peer
