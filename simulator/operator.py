"""The replica of the admin key: signs changes, submits them, and follows what the fleet commits."""

import asyncio
import dataclasses
import hashlib
from collections.abc import Callable, Iterable
from contextlib import suppress
from dataclasses import dataclass

import msgspec

from hubfleet.errors import HubfleetError, UnavailableError
from hubfleet.ledger.change import SignedChange, sign_change
from hubfleet.ledger.genesis import Genesis
from hubfleet.ledger.replacement import ModelFormat, Replacement
from hubfleet.ledger.roster import Member, Settings
from hubfleet.membership.bootstrap import sign_start_order
from hubfleet.membership.changes import STAGING_STEP, UPLOAD_STEP
from hubfleet.model.header import extract_header
from hubfleet.model.ties import Tie
from hubfleet.peer.peer import Peer
from simulator.fleet import Fleet
from simulator.host import Host
from simulator.keyring import sign_as_admin
from simulator.membership import RosterVersion

POLL_SECONDS = 1.0
UPLOAD_SECONDS = 0.1
CHANGE_TIMEOUT_SECONDS = 90.0
"""A change needs an outcome once its peer has been in a connected majority this long, without a new fault."""


@dataclass
class Request:
    """One submission of a change. It has neither outcome while it is pending, or if its peer stopped."""

    signed: SignedChange
    round: int | None = None
    error: HubfleetError | None = None
    waiting_for: str | None = None
    heartbeat_time: float = 0.0
    """When the peer last answered, or else when the request was made."""
    outlasts_heal: bool = False
    """It is offered even once Operator.is_waiting is False."""


async def send_start_order(peer: Peer, is_confirmed: Callable[[], bool] = lambda: True) -> None:
    """Do what `hubfleet start` does. is_confirmed is asked between the survey and the order."""
    await peer.wait_for_start()
    recovery_status = await peer.bootstrap.collect_start_status()
    if recovery_status.process_ids and is_confirmed():
        await peer.bootstrap.bootstrap_fleet(sign_start_order(recovery_status, sign_as_admin))


def _get_rank(data: bytes) -> int:
    """A signed change may still commit after one of a lower rank."""
    change = SignedChange(data, b"").decode()
    return change.needs_admin_key + (not change.signer)


class Operator:
    def __init__(self, fleet: Fleet) -> None:
        self.is_waiting = True
        """Once False, no change is offered any more."""
        self.commit_callbacks: list[Callable[[list[Host], list[Host]], None]] = []
        """Called with the added and the removed hosts, in the instant after a change is first adopted."""
        self.refusal_callbacks: list[Callable[[Request], None]] = []
        self.requests: list[Request] = []
        self.change_timeout: float | None = None
        """Replaces CHANGE_TIMEOUT_SECONDS."""
        self._fleet = fleet
        self._rounds: dict[bytes, int] = {}
        self._models: dict[bytes, bytes] = {}
        """The model of each signed Replacement, by SignedChange.data."""
        fleet.start_callbacks.append(self.watch_roster)

    def list_spares(self) -> list[Host]:
        """Return the hosts that were never enrolled, in the order in which they can be added."""
        return [host for host in self._fleet.all_hosts if not host.was_enrolled]

    def list_current_hosts(self) -> list[Host]:
        """Return the responsive members that have the latest roster, through which a change can be signed."""
        version = len(self._fleet.membership.versions) - 1
        return [
            host for host in self._fleet.hosts if host.is_responsive and host.ledger.roster.version == version
        ]

    def sign_change(
        self,
        via: Host,
        *,
        added_count: int = 0,
        removed: Iterable[Host] = (),
        updated: Iterable[Member] = (),
        settings: Settings | None = None,
        renewed: Iterable[Host] = (),
        pruned_round_count: int | None = None,
        sign: Callable[[str, bytes], bytes] = sign_as_admin,
        **fields: object,
    ) -> SignedChange:
        """Sign a change of the latest roster, which via must have, and provision the added hosts.

        The change revokes all keys of renewed but their current ones. fields are further fields of Change.
        """
        fleet, ledger = self._fleet, via.ledger
        assert ledger.roster.version == len(fleet.membership.versions) - 1
        added, removed = self.list_spares()[:added_count], list(removed)
        joining = tuple(host.member for host in added)
        signed = sign_change(
            ledger.roster,
            ledger.round,
            sign,
            members=(*updated, *joining),
            removed=tuple(host.id for host in removed),
            settings=settings,
            key_generations={host.id: host.keyring.key_generation for host in renewed},
            pruned_round_count=pruned_round_count,
            **fields,
        )
        checkpoint = msgspec.structs.replace(ledger.to_checkpoint(), joining=joining)
        genesis: Genesis = msgspec.structs.replace(fleet.genesis, checkpoint=checkpoint)
        for host in added:
            host.genesis = host.genesis or genesis
        change = signed.decode()
        hosts = (*fleet.list_other_hosts(removed), *added)
        fleet.membership.pending[signed.data] = RosterVersion(
            hosts,
            settings or fleet.settings,
            pruned_round_count=pruned_round_count or fleet.membership.versions[-1].pruned_round_count,
            lost_copies=frozenset(
                (host, path)
                for host in fleet.all_hosts
                for path in host.destroyed_paths
                if not host.disk.files.find_inode(path)
            ),
            abandoned_owners=frozenset(fleet.all_hosts[item].name for item in change.abandoned_update_owners),
        )
        fleet.record_event(
            "operator",
            f"signs: add {added}, remove {removed}, {change.settings}, "
            f"key generations {change.key_generations}, prune below {pruned_round_count}, {fields}",
        )
        return signed

    def submit(
        self, via: Host, signed: SignedChange, skips_drain: bool = False, outlasts_heal: bool = False
    ) -> Request:
        request = Request(signed, heartbeat_time=self._fleet.now, outlasts_heal=outlasts_heal)
        self.requests.append(request)
        via.loop.spawn_task(self._wait_for_outcome(via, request, skips_drain), "operator")
        return request

    def set_model(
        self, via: Host, model: bytes, source_round: int | None = None, ties: tuple[Tie, ...] = ()
    ) -> Request:
        """Do what `hubfleet model set` does. via must have the latest roster."""
        fleet, ledger = self._fleet, via.ledger
        model_format = ModelFormat(extract_header(model), fleet.genesis.statistics, ties)
        replacement = Replacement(hashlib.sha256(model).digest(), len(model), model_format, source_round)
        signed = sign_change(ledger.roster, ledger.round, sign_as_admin, replacement=replacement)
        self._models[signed.data] = model
        pruned_round_count = fleet.membership.versions[-1].pruned_round_count
        fleet.membership.pending[signed.data] = RosterVersion(
            tuple(fleet.hosts), fleet.settings, pruned_round_count=pruned_round_count
        )
        fleet.record_event("operator", f"signs: a model of {len(model)} bytes, from round {source_round}")
        return self.submit(via, signed)

    def has_pending_request(self) -> bool:
        oldest_time = self._fleet.now - 2 * POLL_SECONDS
        return any(
            not (item.round or item.error) and item.heartbeat_time > oldest_time for item in self.requests
        )

    def _check_progress(self, via: Host, request: Request, start_time: float) -> None:
        fleet, connectivity = self._fleet, self._fleet.connectivity
        since = max(
            start_time,
            fleet.last_fault_time,
            connectivity.majority_since,
            connectivity.connected_since[via.id],
        )
        if request.round is None and fleet.now - since > (self.change_timeout or CHANGE_TIMEOUT_SECONDS):
            fleet.scheduler.report_violation(
                "S1", f"since {since:.3f} s, a change through {via} waits for {request.waiting_for}"
            )

    async def _wait_for_outcome(self, via: Host, request: Request, skips_drain: bool) -> None:
        fleet, start_time, progress_states = self._fleet, self._fleet.now, set[str]()
        try:
            while request.round is None and (self.is_waiting or request.outlasts_heal):
                view = await via.peer.changes.submit(request.signed, POLL_SECONDS, skips_drain)
                if (state := str(view.waiting_for)).startswith(STAGING_STEP) and state not in progress_states:
                    progress_states.add(state)
                    start_time = fleet.now  # The command's timeout also runs from the latest progress.
                request.round, request.waiting_for, request.heartbeat_time = (
                    view.round,
                    view.waiting_for,
                    fleet.now,
                )
                self._check_progress(via, request, start_time)
                if view.waiting_for == UPLOAD_STEP:
                    await asyncio.sleep(UPLOAD_SECONDS)
                    with suppress(UnavailableError):
                        await via.peer.changes.add_model(self._models[request.signed.data])
        except HubfleetError as error:
            request.error = error
            for callback in self.refusal_callbacks:
                fleet.scheduler.call_later(POLL_SECONDS, callback, request)
        fleet.record_event("operator", f"hears from {via}: {request.error or request.round}")
        self._check_outcome(request)

    def _check_outcome(self, request: Request) -> None:
        """A change that was reported as refused is never committed, unless it was submitted again."""
        round_number = self._rounds.get(request.signed.data)
        is_only_request = sum(other.signed.data == request.signed.data for other in self.requests) == 1
        if (request.round is not None and request.round != round_number) or (
            request.error and round_number is not None and is_only_request
        ):
            self._fleet.scheduler.report_violation(
                "S1", f"a change of round {round_number} was reported as {request.error or request.round}"
            )

    def watch_roster(self, host: Host) -> None:
        host.peer.components.context.roster_changed.subscribe(lambda: self._on_roster_changed(host))

    def _on_roster_changed(self, host: Host) -> None:
        fleet, membership = self._fleet, self._fleet.membership
        for index, entry in enumerate(host.ledger.changes):
            data = entry.signed.data
            if index + 1 == len(membership.versions) and data in membership.pending:
                self._rounds[data] = entry.round
                if data in self._models:
                    fleet.history.replacements[entry.round] = self._models[data]
                version = membership.pending[data].inherit_controls(
                    membership.versions[-1], entry.signed.decode()
                )
                pending, rank = dict(membership.pending), _get_rank(data)
                self._install(dataclasses.replace(version, first_round=entry.round + 1))
                membership.pending |= {key: item for key, item in pending.items() if _get_rank(key) > rank}
                for member in entry.signed.decode().members:
                    fleet.all_hosts[member.id].move(member)
                for request in self.requests:
                    self._check_outcome(request)
            elif self._rounds.get(data) != entry.round:
                fleet.scheduler.report_violation(
                    "S1", f"{host} has a change in round {entry.round} that was not signed for that version"
                )
        fleet.connectivity.update()

    def _install(self, version: RosterVersion) -> None:
        fleet = self._fleet
        added = [host for host in version.hosts if not host.was_enrolled]
        removed = fleet.list_other_hosts(version.hosts)
        fleet.install_roster(version)
        for callback in self.commit_callbacks:
            fleet.scheduler.call_later(0.0, callback, added, removed)
