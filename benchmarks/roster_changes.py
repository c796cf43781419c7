"""The CPU time and the bytes of roster changes in a large fleet. One process, no network."""

import statistics
import time
from collections.abc import Callable
from typing import Annotated, Any

import msgspec
import typer

from hubfleet.ledger.change import SignedChange, sign_change
from hubfleet.ledger.genesis import Genesis
from hubfleet.ledger.ledger import Ledger
from hubfleet.ledger.record import Commit
from hubfleet.ledger.roster import Member, Roster, Settings
from hubfleet.provisioning.roster_edit import RosterEdit
from hubfleet.provisioning.validation import InventoryRow
from hubfleet.transport.keyring import SIGNATURE_BYTES

SITE_SIZE = 13
REPEAT_COUNT = 5


def create_member(peer_id: int) -> Member:
    address = f"10.0.{peer_id >> 8}.{peer_id & 255}:7400"
    return Member(peer_id, f"box-{peer_id:05d}", f"yard-{peer_id // SITE_SIZE:03d}", address, 50.0, 200.0)


def sign(ledger: Ledger, **fields: Any) -> SignedChange:
    return sign_change(ledger.roster, ledger.round, lambda *_: bytes(SIGNATURE_BYTES), **fields)


def sign_replacement(ledger: Ledger) -> SignedChange:
    roster = ledger.roster
    return sign(ledger, removed=(roster.members[0].id,), members=(create_member(roster.id_count),))


def build_commit(ledger: Ledger, change: SignedChange) -> Commit:
    return Commit(ledger.build_record(ledger.record.body.model, change=change), 0)


def validate_addition(roster: Roster) -> None:
    edit = RosterEdit(roster)
    edit.add_member(InventoryRow("new", "new", "10.1.0.1:7400"))
    edit.build_members()


def print_cpu_time(description: str, function: Callable[[], object]) -> None:
    times = []
    for _ in range(REPEAT_COUNT):
        start_time = time.process_time()
        function()
        times.append(time.process_time() - start_time)
    print(f"{description}: {1000 * statistics.median(times):.1f} ms")


def main(
    peers: Annotated[int, typer.Option(min=4)] = 4000, changes: Annotated[int, typer.Option(min=1)] = 1000
) -> None:
    roster = Roster(tuple(map(create_member, range(peers))), Settings())
    first = ledger = Ledger.from_genesis(Genesis.create(b"benchmark", roster, bytes(64)))
    for _ in range(changes):
        ledger = ledger.advance(build_commit(ledger, sign_replacement(ledger)))
    snapshot, replacement = ledger.to_snapshot(), sign_replacement(ledger)
    renewal = sign(ledger, key_generations=dict.fromkeys(ledger.roster.by_id, 2**41))
    for description, value in (
        ("the roster", roster),
        ("a change that replaces one box", replacement),
        ("a change that revokes every key", renewal),
        (f"the log of {changes} replacements", ledger.changes),
    ):
        print(f"{description}: {len(msgspec.msgpack.encode(value))} bytes")
    commit = build_commit(ledger, replacement)
    print_cpu_time("a peer applies one replacement", lambda: ledger.advance(commit))
    print_cpu_time("a peer replays the log", lambda: first.skip_to(snapshot, ledger.changes))
    print_cpu_time("the command validates an addition", lambda: validate_addition(ledger.roster))


if __name__ == "__main__":
    typer.run(main)
