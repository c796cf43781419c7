"""The simulated world: the clock, the network, the hosts and the timeline of faults."""

import hashlib
import random
from collections.abc import Callable, Iterable
from contextlib import ExitStack
from functools import partial
from typing import TextIO

import msgspec
import safetensors.numpy

from hubfleet.ledger.genesis import Genesis
from hubfleet.ledger.roster import Settings
from hubfleet.peer.peer import Peer
from simulator import store
from simulator.arithmetic import ArithmeticFault, FaultyKernels
from simulator.config import FleetConfig
from simulator.connectivity import Connectivity
from simulator.deltas import create_weights
from simulator.history import History
from simulator.host import Host
from simulator.loop import Scheduler, VirtualLoop
from simulator.membership import Membership, RosterVersion
from simulator.network import VirtualNetwork

MAX_EVENTS_PER_PEER_SECOND = 10_000
CREATION_UNIX_TIME = 1_800_000_000.0


class Fleet:
    def __init__(self, config: FleetConfig, seed: int, timeline: TextIO | None) -> None:
        self.config = config
        self.scheduler = Scheduler(MAX_EVENTS_PER_PEER_SECOND * len(config.site_indexes))
        self.history = History()
        self.last_fault_time = 0.0
        self.start_callbacks: list[Callable[[Host], None]] = []
        self.durable_callbacks: list[Callable[[Host, str], None]] = []
        """Called inside the disk operation that made a path durable, so they must not stop the host."""
        self.remove_callbacks: list[Callable[[Host, str], None]] = []
        self.rename_callbacks: list[Callable[[Host, str], None]] = []
        self.start_orders: set[Peer] = set()
        """The processes that are carrying out `hubfleet start`, whose founders may be registered at any moment."""
        self.has_lost_stores = False
        """More stores were destroyed than the design tolerates, so rounds may be lost and the fleet may stall."""
        self._seed = seed
        self._timeline = timeline
        self._timeline_hash = hashlib.sha256()
        self._loops: list[VirtualLoop] = []
        self.patches = ExitStack()
        """What a fault has replaced in the production modules. close undoes it."""
        self.kernels = FaultyKernels(self._find_arithmetic_fault, self.patches)

        self.initial_model = safetensors.numpy.save(create_weights(config, 0.0))
        self.history.models[0] = self.initial_model
        self.roster = config.create_roster()
        chunk_size = 8 * -(-len(self.initial_model) // (8 * config.chunk_count))
        fleet_id = self.create_rng("fleet id").randbytes(16)
        self.genesis = Genesis.create(fleet_id, self.roster, self.initial_model, chunk_size)
        self.genesis = msgspec.structs.replace(self.genesis, creation_time=CREATION_UNIX_TIME)
        self.network = VirtualNetwork(self.scheduler, config, self.create_rng("network"))
        self.all_hosts = [
            Host(self, member, self.create_rng(member.name)) for member in config.create_members()
        ]
        """By peer id, with the spares and the removed hosts."""
        self.hosts = self.all_hosts[: config.peer_count]
        """The hosts of the latest roster."""
        self.hosts_by_name = {host.name: host for host in self.all_hosts}
        self.membership = Membership(RosterVersion(tuple(self.hosts), config.settings), self.history)
        self.connectivity = Connectivity(self.all_hosts, self.network, self.membership)
        self.network.on_change = self._update_conditions
        for host in self.hosts:
            host.genesis, host.is_enrolled, host.was_enrolled = self.genesis, True, True
        for host in self.all_hosts:
            self.network.first_addresses[host.id] = host.member.address
            host.disk.files.on_durable = partial(self._notify_durable, host)
            host.disk.files.on_remove = partial(self._notify, self.remove_callbacks, host)
            host.disk.files.on_rename = partial(self._notify, self.rename_callbacks, host)

    @property
    def now(self) -> float:
        return self.scheduler.now

    @property
    def unix_time(self) -> float:
        return CREATION_UNIX_TIME + self.now

    @property
    def settings(self) -> Settings:
        return self.membership.versions[-1].settings.clamp_heartbeat_interval()

    @property
    def quorum_size(self) -> int:
        return self.membership.versions[-1].quorum_size

    @property
    def is_founded(self) -> bool:
        """Whether any peer has joined, or knows of one that may have."""
        return any(
            host.has_joined or (hasattr(host, "peer") and not host.peer.components.catch_up.is_unfounded)
            for host in self.hosts
        )

    def install_roster(self, version: RosterVersion) -> None:
        self.membership.versions.append(version)
        self.membership.pending.clear()
        self.hosts = list(version.hosts)
        for host in self.all_hosts:
            host.is_enrolled = host in version.hosts
            host.was_enrolled |= host.is_enrolled
        self.record_fault("roster", f"round {version.first_round - 1} installs {self.hosts}")

    def create_rng(self, purpose: str) -> random.Random:
        """Return a generator that depends only on the seed and purpose."""
        return random.Random(f"{self._seed}/{purpose}")

    def create_loop(self, name: str, clock_offset: float, clock_rate: float) -> VirtualLoop:
        self._loops.append(VirtualLoop(self.scheduler, name, clock_offset, clock_rate))
        return self._loops[-1]

    def partition(self, *sides: Iterable[Host], is_one_way: bool = False, is_black_hole: bool = False) -> int:
        """Call VirtualNetwork.partition with the ids of sides, and return a cut id for heal_partition."""
        host_lists = [sorted(side, key=lambda host: host.id) for side in sides]
        cut_id = self.network.partition(
            *([host.id for host in hosts] for hosts in host_lists),
            is_one_way=is_one_way,
            is_black_hole=is_black_hole,
        )
        separator = " -/-> " if is_one_way else " | "
        scope = " of large frames" if is_black_hole else ""
        self.record_fault("network", f"cut {cut_id}{scope}: {separator.join(map(str, host_lists))}")
        return cut_id

    def heal_partition(self, cut_id: int) -> None:
        self.network.heal(cut_id)
        self.record_fault("network", f"cut {cut_id} heals")

    def heal_all(self) -> None:
        """Undo every fault that can be undone, and start every host."""
        for host in self.all_hosts:
            if host.installation:
                host.installation.installed.update(*(item.installation.installed for item in self.all_hosts))
                self._update_conditions()
            host.cancel_pending_faults()
            host.set_disk_full(False)
            host.set_read_errno(None)
            host.repair_reads()
            host.repair_syncs()
            host.repair_arithmetic()
            host.set_disk_capacity(None)
            host.set_space_limit(None)
            host.set_extra_disk_latency(0.0)
            host.resume()
            host.start()
        for cut_id in self.network.get_cut_ids():
            self.heal_partition(cut_id)

    def find_hosts_with_role(self, role: str) -> list[Host]:
        """Return the running hosts that report role: "coordinator", "hub" or "relay"."""
        return [host for host in self.hosts if host.is_responsive and role in host.get_status().roles]

    def list_round_replicas(self, round_number: int) -> list[Host]:
        """Return the hosts with a durable, intact record and model of the saved round round_number."""
        model_hash = self.history.reports[round_number].model_hash
        return [
            host
            for host in self.hosts
            if store.has_durable_model(host.disk.files, round_number, model_hash)
            and store.has_durable_record(host.disk.files, round_number)
        ]

    def list_other_hosts(self, hosts: Iterable[Host]) -> list[Host]:
        excluded = set(hosts)
        return [host for host in self.hosts if host not in excluded]

    def record_fault(self, source: str, text: str) -> None:
        """Add a fault, or its end, to the timeline."""
        if host := self.hosts_by_name.get(source):
            host.has_had_hardware_fault |= host.has_hardware_fault
        self._update_conditions()
        self.record_event(source, text)

    def record_event(self, source: str, text: str) -> None:
        self._timeline_hash.update(f"{self.now!r} {source} {text}".encode())
        self.write_line(source, f"* {text}")

    def write_line(self, source: str, text: str) -> None:
        if self._timeline is not None:
            print(f"{self.now:10.3f} {source:<8} {text}", file=self._timeline)

    def write_host_states(self) -> None:
        """Write the status and the file names of every host to the timeline."""
        for host in self.all_hosts if self._timeline else ():
            self.write_line(host.name, str(host.get_status()) if host.is_running else "is not running")
            self.write_line(host.name, " ".join(path[:24] for path in sorted(host.disk.files.get_files())))

    def get_trace_digest(self) -> str:
        """Return a digest of every frame header with its time, the timeline, and the callback count."""
        digest = self._timeline_hash.copy()
        digest.update(f"{self.network.trace_hash} {self.scheduler.step_count}".encode())
        return digest.hexdigest()[:16]

    def close(self) -> None:
        self._timeline = None
        for loop in self._loops:
            loop.close()
        self.patches.close()

    def _find_arithmetic_fault(self, name: str) -> ArithmeticFault | None:
        host = self.hosts_by_name.get(name)
        return host.arithmetic_fault if host else None

    def _update_conditions(self) -> None:
        self.last_fault_time = self.now
        if not self.network.is_batching:
            self.connectivity.update()

    def _notify_durable(self, host: Host, path: str) -> None:
        host.synced_paths.add(path)
        self._notify(self.durable_callbacks, host, path)

    def _notify(self, callbacks: list[Callable[[Host, str], None]], host: Host, path: str) -> None:
        for callback in list(callbacks):
            callback(host, path)
