"""Learns of a committed upgrade, passes its proof on, and ends the peer once the new release can take over.

A peer keeps the proof with the highest release, whichever branch has committed it. No recovery undoes an upgrade,
since a migrated store cannot go back, and peers of two wire versions could not tell each other of that recovery.
spec/upgrade.pml checks these rules.
"""

import asyncio
import itertools
import logging
from contextlib import closing, suppress
from functools import partial
from typing import NoReturn, Protocol

from hubfleet.ledger.epoch import Epoch
from hubfleet.peer.peer import Peer
from hubfleet.runtime.rate_limit import RateLimiter
from hubfleet.runtime.tasks import Signal, TaskOwner, get_time, run_concurrently
from hubfleet.storage.durable import NewerStoreError, replace_file
from hubfleet.transport.admission import Access
from hubfleet.transport.network import Network
from hubfleet.upgrade.proof import Proof, Release, decode_greeting, decode_release, encode_greeting, is_order

logger = logging.getLogger(__name__)

PROOF_PATH = "upgrade"
"""A greeting with the latest release that has started on this store. No release may change this format."""
MARKER_PATH_FORMAT = "upgrade-{}"
"""An empty file for each committed release that was started here. Unlike a content, its name cannot be damaged."""
RETRY_HEARTBEATS = 5
OUTDATED_HEARTBEATS = 30
"""How long get_outdated_peers lists a peer after its latest connection."""
MAX_OUTDATED_COUNT = 8
OUTDATED_DIALS_PER_SECOND = 0.5


class Installation(Protocol):
    """The releases on this box."""

    running: Release

    async def list_releases(self) -> list[Release]:
        """Return the installed releases above running, in ascending order. They may be incomplete."""

    async def check_release(self, release: Release, checks_trainer: bool = True) -> str | None:
        """Return why release cannot take over this peer directory, or None if it is staged."""


class SwitchRequiredError(Exception):
    """Ends UpgradeSwitch.run_peer. The caller must replace the process by one of release."""

    def __init__(self, release: Release) -> None:
        super().__init__(f"switching to release {release}")
        self.release = release


class UpgradeSwitch:
    def __init__(self, peer: Peer, network: Network, installation: Installation) -> None:
        self.proof = Proof(b"")
        self.is_store_newer = False
        """Whether this release cannot open the store, so that the peer only exchanges greetings."""
        self._peer = peer
        self._context = context = peer.components.context
        self._network = network
        self._installation = installation
        self._saved_release = self.proof.release
        self._started_release = installation.running
        self._checked_version = 0
        """The ledger's changes below this roster version have been searched for an order."""
        self._decision_rounds: dict[Release, int] = {}
        self._outdated: dict[int, tuple[Release, float]] = {}
        self._dial_limiter = RateLimiter(OUTDATED_DIALS_PER_SECOND, burst_size=8)
        self._changed = Signal(context.roster_changed)
        self._set_proof(self.proof)
        network.on_greeting = self._on_greeting
        context.messenger.dial_checks.append(self._check_dial_rate)
        peer.release, peer.get_outdated_peers = str(installation.running), self.get_outdated_peers

    async def run_peer(self) -> None:
        """Like Peer.run, but may also raise SwitchRequiredError. After a restart it does so before the store opens."""
        await self._load_proof()
        await self._switch_if_staged()
        try:
            await run_concurrently([self._peer.run(), self._follow_upgrades()])
        except NewerStoreError as error:  # A later release has run here, and it or PROOF_PATH may be lost.
            self.is_store_newer = True
            await run_concurrently([self._wait_for_release(error), self._collect_greetings()])

    async def _wait_for_release(self, error: NewerStoreError) -> NoReturn:
        """Switch once a marker or a proof names a release that opens the store. Raise error if none is installed."""
        context = self._context
        while releases := await self._installation.list_releases():
            names = await context.disk.run(partial(context.disk.list_directory, "."))
            for release in releases:
                is_committed = MARKER_PATH_FORMAT.format(release) in names
                if is_committed and await self._installation.check_release(release) is None:
                    raise SwitchRequiredError(release)
            proof = self.proof
            await self._switch_if_staged(f"{error}; waiting for a member to name the fleet's release")
            if self.proof is proof:
                await self._changed.wait(RETRY_HEARTBEATS * context.heartbeat_interval)
        raise error

    async def _collect_greetings(self) -> None:
        """Listen, and dial the provisioned roster and the seeds, since the current roster is in the store.

        The own site comes first.
        """
        context, dials = self._context, TaskOwner()
        await asyncio.sleep(context.heartbeat_interval)
        await context.messenger.open_listener()
        members = [
            item
            for item in context.roster.members
            if item.id != context.peer_id and context.is_dialable(item.id)
        ]
        context.rng.shuffle(members)
        members.sort(key=lambda member: not context.is_in_site(member.id))

        async def dial_members() -> None:
            for member in itertools.cycle(members):
                dials.spawn(self._exchange_greetings(member.id, member.address))
                await asyncio.sleep(1 / OUTDATED_DIALS_PER_SECOND)

        async def dial_seeds() -> None:
            while True:
                await asyncio.sleep(1 / OUTDATED_DIALS_PER_SECOND)
                if addresses := await self._peer.components.links.fallback.list_seed_addresses():
                    dials.spawn(self._exchange_greetings(None, context.rng.choice(addresses)))

        await run_concurrently([dials.run(), dial_members(), dial_seeds()])

    async def _exchange_greetings(self, peer_id: int | None, address: str) -> None:
        timeout = self._context.settings.request_timeout
        with suppress(OSError):
            async with asyncio.timeout(timeout):
                connection = await self._network.connect(peer_id, address)
            with closing(connection):
                await asyncio.sleep(timeout)

    def get_outdated_peers(self) -> dict[int, str]:
        """Return the running release of the peers that have recently connected with the proof of a later one."""
        oldest_time = get_time() - OUTDATED_HEARTBEATS * self._context.heartbeat_interval
        return {key: str(release) for key, (release, time) in self._outdated.items() if time > oldest_time}

    def _check_dial_rate(self) -> None:
        """A version check fails only after the handshake, so Links would otherwise redial at the link's full rate."""
        is_refused = self.proof.release > self._installation.running and not self._peer.is_quorum_heard()
        if is_refused and not self._dial_limiter.admit_event(None, get_time()):
            raise ConnectionError("this peer is not upgraded, and has exceeded OUTDATED_DIALS_PER_SECOND")

    async def _load_proof(self) -> None:
        context = self._context
        reading = asyncio.ensure_future(context.disk.run(partial(context.disk.read, PROOF_PATH)))
        if not (await asyncio.wait([reading], timeout=context.heartbeat_interval))[0]:
            await context.messenger.open_listener()  # As in open_store.
        with suppress(OSError):
            started, proof = decode_greeting(await reading)
            if proof.find_witness(context.keyring):
                self._set_proof(proof)
                self._saved_release = proof.release
                self._started_release = max(self._started_release, started)
                if started <= proof.release and await self._can_restart(started):
                    raise SwitchRequiredError(started)

    async def _can_restart(self, release: Release) -> bool:
        """Only a release below the newest may have been deleted, perhaps in part. A box votes without its trainer."""
        releases = await self._installation.list_releases()
        return release in releases and (
            release == releases[-1]
            or not await self._installation.check_release(release, checks_trainer=False)
        )

    def _set_proof(self, proof: Proof) -> None:
        """Until it can switch, a peer with a later recovery than proof greets with the order of that recovery."""
        self.proof, ledger = proof, self._context.ledger
        is_waiting = (
            proof.release > self._installation.running and ledger.epoch.generation > proof.recovery_generation
        )
        if is_waiting and ledger.last_recovery and (order := ledger.last_recovery.decode().upgrade):
            proof = Proof.sign(order, ledger.round, self._context.keyring)
        self._network.greeting = encode_greeting(self._installation.running, proof)
        self._changed.notify()

    def _on_greeting(self, peer_id: int, greeting: bytes) -> None:
        context, (release, proof) = self._context, decode_greeting(greeting)
        self._outdated.pop(peer_id, None)
        if release < proof.release:
            self._outdated[peer_id] = release, get_time()
            self._outdated = dict(list(self._outdated.items())[-MAX_OUTDATED_COUNT:])
        # No other wire version can send the recovery itself (rule S11).
        epoch = Epoch(proof.recovery_generation)
        if epoch > context.required_epoch and proof.find_witness(context.keyring):
            context.frozen_epoch = epoch
            context.epoch_changed.notify()
        if proof.release > self.proof.release and (witness := proof.find_witness(context.keyring)):
            # A lock-out says nothing about the branch of another recovery.
            is_same_epoch = proof.recovery_generation == context.ledger.epoch.generation
            if round_number := self._decision_rounds.get(proof.release):
                # The others may reject its witness, and could then not follow a peer that has accepted it.
                self._set_proof(Proof.sign(proof.order, round_number, context.keyring))
            elif not (is_same_epoch and context.get_access(*witness) is Access.DENIED):
                self._set_proof(proof)

    async def _follow_upgrades(self) -> None:
        context = self._context
        while True:
            await self._sign_proof()
            await self._switch_if_staged()
            await self._changed.wait_until(
                lambda: (
                    self._checked_version < context.roster.version
                    or (self._saved_release < self.proof.release and not self._peer.upgrade_error)
                ),
                RETRY_HEARTBEATS * context.heartbeat_interval,
            )

    async def _sign_proof(self) -> None:
        """A peer whose ledger has the order is its own witness, so that no proof depends on a removed one."""
        context, ledger = self._context, self._context.ledger
        entries, self._checked_version = ledger.changes[self._checked_version :], ledger.roster.version
        steps = [(step, entry.round) for entry in entries if (step := entry.signed.decode().upgrade)]
        self._decision_rounds |= {
            decode_release(step): number for step, number in steps if not is_order(step)
        }
        if orders := [(step, number) for step, number in steps if is_order(step)]:
            order, round_number = max(orders, key=lambda item: decode_release(item[0]))
            await self._peer.components.state.save()  # A recovery takes effect only once it is durable.
            is_latest = any(release := decode_release(order)) and release >= self.proof.release
            self._set_proof(Proof.sign(order, round_number, context.keyring) if is_latest else self.proof)

    async def _switch_if_staged(self, default_error: str | None = None) -> None:
        """The proof is durable first, so that the command line of the old release starts the new one from then on.

        default_error becomes Peer.upgrade_error if no switch has failed.
        """
        proof, disk, error = self.proof, self._context.disk, None
        try:
            if self._saved_release < proof.release:
                await disk.run(
                    partial(replace_file, disk, PROOF_PATH, encode_greeting(self._started_release, proof))
                )
                self._saved_release = proof.release
            if proof.release > self._installation.running:
                error = await self._installation.check_release(proof.release)
                if not error:
                    await disk.run(partial(replace_file, disk, MARKER_PATH_FORMAT.format(proof.release), b""))
                    await disk.run(
                        partial(replace_file, disk, PROOF_PATH, encode_greeting(proof.release, proof))
                    )
                    raise SwitchRequiredError(proof.release)
        except OSError as write_error:
            error = f"cannot write data/{PROOF_PATH}: {write_error}"
        if error:
            error = f"round {proof.round} has upgraded the fleet to release {proof.release}: {error}"
        if (error := error or default_error) and error != self._peer.upgrade_error:
            logger.error("%s", error)
        self._peer.upgrade_error = error
