"""One machine: its disk, and the peer process, which can be started, paused and stopped."""

import abc
import random
from collections.abc import Callable, Coroutine
from typing import TYPE_CHECKING, Self

from hubfleet.context import RestartRequiredError
from hubfleet.errors import ConfigurationError
from hubfleet.ledger.genesis import UNUSED_MARKER, Genesis
from hubfleet.ledger.ledger import Ledger
from hubfleet.ledger.roster import Member
from hubfleet.peer.peer import Peer
from hubfleet.runtime.memory_limit import MemoryLimit
from hubfleet.upgrade.proof import Release
from hubfleet.upgrade.switch import SwitchRequiredError
from hubfleet.views import StatusView
from simulator.disk import VirtualDisk
from simulator.keyring import SimulatedKeyring
from simulator.loop import VirtualLoop
from simulator.network import NetworkInterface
from simulator.releases import FIRST_RELEASE, SimulatedInstallation

if TYPE_CHECKING:
    from simulator.fleet import Fleet

MAX_CLOCK_OFFSET_SECONDS = 12 * 3600.0
RESTART_SECONDS = 2.0


class Machine(abc.ABC):
    """A method that does not apply in the current state, such as kill on a stopped host, does nothing."""

    peer: Peer
    loop: VirtualLoop
    _interface: NetworkInterface

    def __init__(self, fleet: "Fleet", member: Member, rng: random.Random) -> None:
        self.id = member.id
        self.name = member.name
        self.member = member
        self.genesis: Genesis | None = None
        """None until the host is provisioned."""
        self.was_enrolled = self.is_enrolled = False
        self.is_retired = False
        """A removed host that never starts again."""
        self.disk = VirtualDisk(fleet.config.disk_latency, rng)
        self.disk.files.replace_files({UNUSED_MARKER: b""})
        self.keyring = SimulatedKeyring(member.id)
        """Like the credentials, it is outside the store and survives every disk fault."""
        self.wall_clock_offset = 0.0
        """Seconds by which the wall clock is ahead of Fleet.unix_time. It survives every other fault."""
        self.installation: SimulatedInstallation | None = None
        """None in a run without upgrades."""
        self.memory_limit = MemoryLimit()
        self.is_running = False
        """True also while the process is paused."""
        self._fleet = fleet
        self._rng = rng
        self.gets_seeds = True
        self._power_cut_id: int | None = None

    def __repr__(self) -> str:
        return self.name

    @property
    def site(self) -> str:
        return self.member.site

    @property
    def ledger(self) -> Ledger:
        """What the latest process of this host knows to be committed."""
        return self.peer.components.context.ledger

    def move(self, member: Member) -> None:
        self.member, self._fleet.network.addresses[self.id] = member, member.address

    @property
    def is_responsive(self) -> bool:
        return self.is_running and not self.loop.is_paused

    def get_status(self) -> StatusView:
        return self.loop.call_now(self.peer.get_status)

    def start(self, start_ledger: Ledger | None = None, release: Release = FIRST_RELEASE) -> None:
        """Restore power if it was lost, and start a process with a new clock."""
        genesis = self.genesis
        if self.is_running or self.is_retired or genesis is None:
            return
        fleet = self._fleet
        if self._power_cut_id is not None:
            fleet.network.heal(self._power_cut_id)
            self._power_cut_id = None
        clock_rate = 1.0 + fleet.config.max_clock_drift * self._rng.uniform(-1.0, 1.0)
        self.loop = fleet.create_loop(self.name, self._rng.uniform(0.0, MAX_CLOCK_OFFSET_SECONDS), clock_rate)
        self._interface = NetworkInterface(fleet.network, self.id, self.loop)
        rng = random.Random(self._rng.getrandbits(64))
        self.peer = self.loop.call_now(
            lambda: Peer(
                self.id,
                genesis,
                lambda: fleet.initial_model,
                self._interface,
                self.disk,
                rng,
                self.keyring,
                lambda: fleet.unix_time + self.wall_clock_offset,
                start_ledger=start_ledger,
            )
        )
        self.peer.components.links.fallback.read_seed_addresses = self._read_seed_addresses
        self.peer.limit_memory(lambda: self.memory_limit)
        self._load_key()
        self.is_running = True
        run = self.peer.run
        if self.installation:
            run = self.installation.prepare_peer(self.peer, self._interface, release)
        self.loop.spawn_task(self._run_peer(run, release), "exception in Peer.run")
        self._on_start()
        fleet.record_fault(self.name, "starts")

    async def _read_seed_addresses(self) -> list[str]:
        """As the manual asks, the operator gives a box behind NAT seeds if it knows no address that works."""
        network = self._fleet.network
        if not self.gets_seeds or self.id not in network.nat_peers:
            return []
        dialable = [
            host for host in self._fleet.hosts if host.id not in network.nat_peers and host.is_responsive
        ]
        addresses = [network.addresses.get(host.id, host.member.address) for host in dialable]
        roster, recovery_rounds = self.ledger.roster, {item.round for item in self.ledger.recoveries.values()}
        lost = [item.member for item in roster.former_members if item.last_round in recovery_rounds]
        is_known = any(member.address in addresses for member in (*roster.members, *lost))
        return [] if is_known else addresses

    def renew_key(self) -> None:
        """Install the next key, and close the connections of the old one gradually, as CertificateService does."""
        self.keyring.key_generation += 1
        self._load_key()
        connections = list(self._interface.connections)
        for index, connection in enumerate(connections, 1):
            delay = 2 * self._fleet.settings.heartbeat_interval * index / len(connections)
            self.loop.call_later(delay, connection.close)
        self._fleet.record_fault(self.name, f"has key generation {self.keyring.key_generation}")

    def _load_key(self) -> None:
        admission = self.peer.components.context.messenger.admission
        admission.key_generation = self._interface.key_generation = self.keyring.key_generation

    def kill(self) -> None:
        """Stop the process. The kernel resets its connections and keeps its unsynced writes."""
        if self.is_running:
            self._stop_process()
            self._interface.close()
            self._fleet.record_fault(self.name, "is killed")

    def lose_power(self) -> None:
        """Stop the machine. Its connections stay open and silent, and unsynced writes may be lost."""
        if self._power_cut_id is not None:
            return
        if self.is_running:
            self._stop_process()
            self._interface.lose_power()
        self.disk.files.lose_power(self._rng)
        self._power_cut_id = self._fleet.network.partition(
            range(len(self._fleet.all_hosts)), [self.id], is_one_way=True
        )
        self._fleet.record_fault(self.name, "loses power")

    def pause(self) -> None:
        if self.is_responsive:
            self.loop.pause()
            self._fleet.record_fault(self.name, "is paused")

    def resume(self) -> None:
        if self.is_running and self.loop.is_paused:
            self.loop.resume()
            self._fleet.record_fault(self.name, "resumes")

    def crash_inside_disk_function(self, operation_count: int, stop: Callable[[Self], None]) -> None:
        """After operation_count more file changes, call stop: Host.kill or Host.lose_power."""

        def crash_host() -> None:
            self._fleet.record_event(self.name, "crashes inside a disk function")
            stop(self)

        if self.is_running:
            self.disk.crash_after_operations(operation_count, crash_host)

    def stop_after_steps(self, step_count: int, stop: Callable[[Self], None]) -> None:
        """After step_count more callbacks, call stop: Host.kill, Host.lose_power or Host.pause."""
        if self.is_running:
            self.loop.call_after_steps(step_count, lambda: stop(self))

    def cancel_pending_faults(self) -> None:
        """Cancel the faults armed with crash_inside_disk_function and stop_after_steps."""
        self.disk.cancel_crash()
        if self.is_running:
            self.loop.cancel_step_action()

    @abc.abstractmethod
    def _on_start(self) -> None:
        """Called for each new process, before it runs."""

    async def _run_peer(self, run: Callable[[], Coroutine], release: Release) -> None:
        fault = self.disk.read_fault
        try:
            await run()
        except RestartRequiredError as error:
            self.kill()
            self._fleet.scheduler.call_later(
                0.0, self._restart_after_exit, self.loop, error.start_ledger, release
            )
            return
        except SwitchRequiredError as error:
            self._fleet.record_event(self.name, str(error))
            self.kill()
            self._fleet.scheduler.call_later(0.0, self._restart_after_exit, self.loop, None, error.release)
            return
        except ConfigurationError as error:
            # A process that cannot read its state exits, and its service manager starts it again.
            if not (isinstance(error.__cause__, OSError) and (fault or self.disk.read_fault)):
                raise
            self.kill()
            self._fleet.scheduler.call_later(RESTART_SECONDS, self._restart_after_exit, self.loop)
            return
        raise RuntimeError("Peer.run returned before it was cancelled")

    def _restart_after_exit(
        self, loop: VirtualLoop, start_ledger: Ledger | None = None, release: Release = FIRST_RELEASE
    ) -> None:
        if self.loop is loop and self._power_cut_id is None:
            self.start(start_ledger, release)

    def _stop_process(self) -> None:
        self.cancel_pending_faults()
        self.is_running = False
        self.loop.stop()
