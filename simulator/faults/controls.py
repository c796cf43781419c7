"""An operator who pins rounds, changes the config and the retention, pauses the fleet, and uses a signing key."""

from contextlib import suppress
from functools import partial
from typing import Any

import msgspec

from hubfleet.ledger.change import SIGNATURE_PURPOSE, Change, SignedChange
from hubfleet.ledger.roster import ALL_SITES
from simulator.faults.changes import disturb_change
from simulator.faults.context import FaultContext, Steps
from simulator.faults.retention import RetentionFaults
from simulator.keyring import sign_with_key
from simulator.operator import Operator

KEY_NAME, PUBLIC_KEY = "job", b"public key"
RESUME_HEARTBEATS = 5


class ControlFaults:
    """Each public method is a fault."""

    def __init__(self, context: FaultContext, operator: Operator, retention: RetentionFaults) -> None:
        self._context = context
        self._operator = operator
        self._retention = retention
        self._resume_time: float | None = None

    def pin_round(self, context: FaultContext) -> Steps:
        latest_round, first_round = context.fleet.history.latest_round, self._retention.released_count
        number = context.rng.choice((latest_round, context.rng.randint(first_round, latest_round)))
        yield from self._submit(may_use_key=True, pins={self._draw_site(): number})

    def unpin_round(self, context: FaultContext) -> Steps:
        yield from self._submit(may_use_key=True, pins={self._draw_site(): None})

    def set_config(self, context: FaultContext) -> Steps:
        values = {context.rng.choice(("rate", "epochs")): context.rng.random()}
        patch = {self._draw_site(): {"rate": None, "epochs": None} | values}
        yield from self._submit(may_use_key=True, config_patch=patch)

    def pause_fleet(self, context: FaultContext) -> Steps:
        is_watching = self._resume_time is not None
        self._resume_time = context.fleet.now + context.draw_duration() + context.draw_duration()
        if not is_watching:
            self._resume_when_due()
        yield from self._submit(is_paused=True)

    def change_retention(self, context: FaultContext) -> Steps:
        rng, fleet = context.rng, context.fleet
        keep_rounds = rng.choice((msgspec.UNSET, 1, 3, 6))
        keep_every = rng.choice((msgspec.UNSET, 3, 4)) if keep_rounds else msgspec.UNSET
        history = fleet.history
        if history.models.keys() >= set(range(history.latest_round + 1)):
            settings = msgspec.structs.replace(fleet.settings, keep_rounds=keep_rounds, keep_every=keep_every)
            yield from self._submit(settings=settings)

    def toggle_signing_key(self, context: FaultContext) -> Steps:
        """Issue or revoke the key, and sign what it may not. The operator checks that no such change commits."""
        if hosts := self._operator.list_current_hosts():
            via = context.rng.choice(hosts)
            roster = via.ledger.roster
            fields = {"is_paused": True} if roster.signing_keys else {"pins": {ALL_SITES: None}}
            data = msgspec.msgpack.encode(
                Change(roster.version, roster.digest, 2**40, signer=PUBLIC_KEY, **fields)
            )
            self._operator.submit(via, SignedChange(data, sign_with_key(PUBLIC_KEY, SIGNATURE_PURPOSE, data)))
            yield context.draw_duration()
            yield from self._submit(signing_keys={} if roster.signing_keys else {KEY_NAME: PUBLIC_KEY})

    def _draw_site(self) -> str:
        return self._context.rng.choice((ALL_SITES, self._context.rng.choice(self._context.fleet.hosts).site))

    def _resume_when_due(self) -> None:
        """Repeat the command until it commits. The heal ends a pause like any other fault."""
        context, fleet = self._context, self._context.fleet
        is_due = fleet.now > self._resume_time or not self._operator.is_waiting
        if is_due and fleet.membership.versions[-1].is_paused:
            self._submit_now(is_paused=False)
        fleet.scheduler.call_later(RESUME_HEARTBEATS * context.heartbeat, self._resume_when_due)

    def _submit(self, **fields: Any) -> Steps:
        self._submit_now(**fields)
        yield from disturb_change(self._context)

    def _submit_now(self, may_use_key: bool = False, **fields: Any) -> None:
        if hosts := self._operator.list_current_hosts():
            via = self._context.rng.choice(hosts)
            if may_use_key and via.ledger.roster.signing_keys:
                fields |= {"signer": PUBLIC_KEY, "sign": partial(sign_with_key, PUBLIC_KEY)}
            with suppress(ValueError):  # The command refuses a round that is pruned, or unknown to via.
                signed = self._operator.sign_change(via, **fields)
                self._operator.submit(via, signed, outlasts_heal=fields.get("is_paused") is False)
