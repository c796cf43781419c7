"""Each check of `hubfleet audit` passes on a good ledger and fails on a bad one."""

import hashlib
import io
from contextlib import nullcontext
from http import HTTPStatus
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from hubfleet.api.admin_client import AdminClient
from hubfleet.api.schema import UnauthorizedError
from hubfleet.audit.checks import LedgerChecker
from hubfleet.audit.live import run_audit
from hubfleet.errors import ApiConnectionError, HubfleetError, PrunedError, UnavailableError
from hubfleet.ledger.change import CommittedChange, apply_changes, sign_change
from hubfleet.ledger.roster import Member, Roster, Settings
from hubfleet.views import IncludedUpdate, RejectedUpdate, RoundView

MEMBERS = ["a", "b", "c", "d", "e", "f"]
MAX_STALENESS = 3
OTHER_HASH = "f" * 32


def check_ledger(rounds, members):
    checker = LedgerChecker()
    for view in sorted(rounds, key=lambda view: view.round):
        yield from checker.check_round(view, members)


def create_rounds() -> list[RoundView]:
    """Return rounds 0 to 5. In each, peer a has a fresh update, and the model is the round number."""
    return [
        RoundView(
            round=number,
            record_hash=f"{number:032x}",
            parent_hash=f"{number - 1:032x}",
            model_hash=hashlib.sha256(bytes([number])).hexdigest(),
            hubs=[],
            voters=MEMBERS[:4] if number else [],
            metrics={},
            updates=[IncludedUpdate(f"a{number - 1}", "a", number - 1, 10, 10, 1.0, 10.0)] if number else [],
            rejected=[],
        )
        for number in range(6)
    ]


@pytest.mark.parametrize(
    ("changes", "expected_checks"),
    [
        ({}, []),
        ({"updates": [IncludedUpdate("b1", "b", 1, 10, 10, 1.0, 5.0)]}, []),
        ({"parent_hash": "other"}, ["chain"]),
        ({"updates": []}, ["empty_round"]),
        ({"voters": ["a", "b", "c"]}, ["quorum"]),
        ({"voters": ["a", "b", "c"], "peer_count": 5}, []),
        ({"peer_count": 8}, ["quorum"]),
        ({"voters": [], "updates": [], "is_recovered": True}, []),
        ({"updates": [IncludedUpdate("b1", "b", 1, 10, 10, 1.0, 5.0)], "max_staleness": 2}, []),
        ({"voters": ["a", "b", "c", "c"]}, ["quorum"]),
        ({"voters": ["a", "b", "c", "stranger"]}, ["quorum"]),
        ({"updates": [IncludedUpdate("b1", "b", 1, 10, 4, 0.5, 1.0)]}, []),
        ({"updates": [IncludedUpdate("b1", "b", 1, 10, 4, 0.5, 5.0)]}, ["weight"]),
        ({"updates": [IncludedUpdate("b1", "b", 1, 10, 20, 1.0, 10.0)]}, ["weight"]),
        ({"updates": [IncludedUpdate("b1", "b", 1, 10, 10, 1.0, 10.0)]}, ["weight"]),
        ({"updates": [IncludedUpdate("b0", "b", 0, 10, 10, 1.0, 10 / 5**0.5)]}, []),
        ({"updates": [IncludedUpdate("b1", "b", 1, 10, 10, 1.0, 10.0, 3)]}, ["staleness"]),
        ({"updates": [IncludedUpdate("b5", "b", 5, 10, 10, 1.0, 10.0)]}, ["staleness"]),
        ({"updates": [IncludedUpdate("other-content", "a", 1, 10, 10, 1.0, 5.0)]}, ["settled_once"]),
        ({"rejected": [RejectedUpdate("a1", "norm")]}, ["settled_once"]),
    ],
)
def test_ledger_checks(changes: dict[str, object], expected_checks: list[str]) -> None:
    rounds = create_rounds()
    rounds[5] = replace(rounds[5], **changes)

    assert [violation.check for violation in check_ledger(rounds, MEMBERS)] == expected_checks


class FakeClient(AdminClient):
    """Answers from lists. Models pass through the real client's hash check."""

    def __init__(self) -> None:
        super().__init__("unused")
        self.rounds = create_rounds()
        self.models: list[bytes | HubfleetError] = [bytes([view.round]) for view in self.rounds]
        self.holders = self.record_holders = MEMBERS[:3]
        self.is_reachable = True
        self.state = "active"
        self.missing_rounds: list[int] = []
        members = tuple(Member(index, name, "site", "unused:1") for index, name in enumerate(MEMBERS))
        self.ledger = SimpleNamespace(
            roster=Roster(members, Settings(max_staleness=MAX_STALENESS)),
            changes=[],
            recoveries={},
            find_record_hash=lambda number: (
                bytes.fromhex(self.rounds[number].record_hash) if number < len(self.rounds) else None
            ),
        )

    def commit_change(self, round_number: int, **fields: object) -> None:
        signed = sign_change(self.ledger.roster, round_number - 1, lambda purpose, data: b"", **fields)
        self.ledger.changes.append(CommittedChange(round_number, signed))
        self.ledger.roster = apply_changes(self.ledger.roster, self.ledger.changes[-1:])

    def get_ledger(self, first_hashed_round: int | None = None) -> SimpleNamespace:
        return self.ledger

    def get_status(self) -> SimpleNamespace:
        if not self.is_reachable:
            raise UnavailableError("connection refused")
        view = self.rounds[-1]
        return SimpleNamespace(
            peer=self.name,
            membership="member",
            state=self.state,
            denial_reason=None,
            fork=None,
            round=view.round,
            model_hash=view.model_hash,
        )

    def get_round(self, round_number: int) -> RoundView:
        if round_number in self.missing_rounds:
            raise PrunedError("pruned")
        return self.rounds[round_number]

    def get_holders(self, round_number: int) -> list[str]:
        return self.holders

    def get_record_holders(self, round_number: int) -> list[str]:
        return self.record_holders

    def _open_response(self, method: str, target: str, headers: dict[str, str]):
        model = self.models[int(target.split("/")[3])]
        if isinstance(model, HubfleetError):
            raise model
        return nullcontext((io.BytesIO(model), None))


def audit_clients(clients, **options):
    for name, client in clients.items():
        client.name = name
    return run_audit(clients, **options)


def list_failed_checks(*clients: FakeClient, **options: int) -> set[str]:
    report = audit_clients(dict(zip(MEMBERS, clients, strict=False)), **options)
    return {violation.check for violation in report.violations}


def test_good_fleet_passes_although_a_peer_is_down() -> None:
    unreachable = FakeClient()
    unreachable.is_reachable = False

    assert list_failed_checks(FakeClient(), unreachable, FakeClient()) == set()
    with pytest.raises(UnavailableError, match="no peer reports a round"):
        list_failed_checks(unreachable)


def test_peer_that_refuses_its_token_is_skipped() -> None:
    def refuse_token(round_number):
        raise UnauthorizedError("wrong token")

    replaced = FakeClient()
    replaced.get_round = refuse_token

    report = audit_clients({"a": replaced, "b": FakeClient()})
    assert (list(report.skipped_peers), report.source_peer, report.violations) == (["a"], "b", [])
    with pytest.raises(UnavailableError, match="wrong token"):
        audit_clients({"a": replaced})


@pytest.mark.parametrize("field", ["model_hash", "record_hash"])
def test_fork_is_found_on_a_peer_behind_the_window(field: str) -> None:
    forked = FakeClient()
    forked.rounds[2:] = [replace(forked.rounds[2], **{field: "other"})]

    assert list_failed_checks(FakeClient(), forked, record_count=2) == {"agreement"}


@pytest.mark.parametrize("has_record", [True, False])
@pytest.mark.parametrize("is_forked", [True, False])
def test_isolated_peer_ahead_of_the_source_is_compared(is_forked: bool, has_record: bool) -> None:
    source, ahead = FakeClient(), FakeClient()
    del source.rounds[4:]
    ahead.state, ahead.missing_rounds = "isolated", [] if has_record else [3]
    if is_forked:
        ahead.rounds[3] = replace(ahead.rounds[3], record_hash=OTHER_HASH)

    assert list_failed_checks(source, ahead) == ({"agreement"} if is_forked else set())


@pytest.mark.parametrize("is_forked", [True, False])
def test_peer_at_a_round_that_the_source_has_pruned_is_compared(is_forked: bool) -> None:
    source, behind = FakeClient(), FakeClient()
    source.commit_change(4, pruned_round_count=3)
    source.missing_rounds = [2]
    behind.rounds[2:] = [replace(behind.rounds[2], record_hash=OTHER_HASH) if is_forked else behind.rounds[2]]

    assert list_failed_checks(source, behind) == ({"agreement"} if is_forked else set())


def test_peer_ahead_that_cannot_be_compared_is_skipped() -> None:
    source, ahead = FakeClient(), FakeClient()
    del source.rounds[4:]
    ahead.state, ahead.missing_rounds, ahead.ledger.find_record_hash = "isolated", [3], lambda number: None

    report = audit_clients({"a": source, "b": ahead})

    assert (report.compared_peer_count, list(report.skipped_peers)) == (1, ["b"])


@pytest.mark.parametrize("model", [b"damaged", UnavailableError("no holder")])
def test_damaged_or_lost_model_fails(model: bytes | HubfleetError) -> None:
    client = FakeClient()
    client.models[2] = model

    assert list_failed_checks(client) == {"fetch"}
    assert list_failed_checks(client, model_count=3) == set()


def test_pruned_model_passes() -> None:
    client = FakeClient()
    client.models[2] = HubfleetError("pruned")
    client.models[2].http_status = HTTPStatus.GONE

    assert list_failed_checks(client) == set()


def test_record_of_an_expired_round_needs_three_holders() -> None:
    client = FakeClient()
    client.models[2], client.record_holders = PrunedError("expired"), MEMBERS[:2]

    report = audit_clients({"a": client})

    assert [violation.message[:7] for violation in report.violations] == ["round 2"]
    assert report.model_count == report.record_count - 1


def test_pruned_rounds_are_not_requested() -> None:
    client = FakeClient()
    client.models[2] = b"damaged"
    client.commit_change(4, pruned_round_count=3)

    report = audit_clients({"a": client})

    assert (report.first_round, report.record_count, report.violations) == (3, 3, [])


def test_peer_that_is_catching_up_from_a_pruned_round_is_skipped(monkeypatch: pytest.MonkeyPatch) -> None:
    behind = FakeClient()
    monkeypatch.setattr(behind, "get_round", Mock(side_effect=PrunedError("pruned")))

    report = audit_clients({"a": FakeClient(), "b": behind})

    assert (report.skipped_peers, report.violations) == ({"b": "pruned"}, [])


@pytest.mark.parametrize(("removal_round", "expected_checks"), [(4, {"quorum"}), (5, set())])
def test_vote_of_a_former_member_does_not_count(removal_round: int, expected_checks: set[str]) -> None:
    client = FakeClient()
    client.commit_change(removal_round, removed=(0, 1))  # Of round 5's voters, c and d remain.

    assert list_failed_checks(client) == expected_checks


@pytest.mark.parametrize(("addition_round", "expected_checks"), [(4, set()), (5, {"quorum"})])
def test_vote_of_a_later_member_does_not_count(addition_round: int, expected_checks: set[str]) -> None:
    client = FakeClient()
    client.commit_change(addition_round, members=(Member(6, "g", "site", "unused:1"),))
    client.rounds[5] = replace(client.rounds[5], voters=["a", "b", "c", "g"])

    assert list_failed_checks(client) == expected_checks


@pytest.mark.parametrize("claim", [{"peer_count": 5}, {"is_recovered": True}])
def test_view_cannot_lower_its_own_quorum(claim: dict[str, object]) -> None:
    client = FakeClient()
    client.rounds[5] = replace(client.rounds[5], voters=MEMBERS[:3], **claim)

    assert list_failed_checks(client) == {"quorum"}


def test_two_holders_fail() -> None:
    client = FakeClient()
    client.holders = ["a", "b", "b"]

    assert list_failed_checks(client) == {"holders"}


@pytest.mark.parametrize("round_number", [5, 4097, 100_000])
def test_key_that_is_settled_again_long_after_it_has_left_the_window_fails(round_number: int) -> None:
    rounds = create_rounds()
    rounds[1] = replace(rounds[1], rejected=[RejectedUpdate("1-0-ab", "norm")])
    late_update = IncludedUpdate("0-0-cd", "a", 0, 10, 10, 1.0, 10 / round_number**0.5)
    rounds[5] = replace(
        rounds[5], round=round_number, updates=[late_update], rejected=[RejectedUpdate("1-0-ef", "lost")]
    )

    assert [violation.check for violation in check_ledger(rounds, MEMBERS)] == ["settled_once"] * 2


def test_violations_beyond_the_limit_are_only_counted(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("hubfleet.audit.live.MAX_VIOLATION_COUNT", 2)
    client = FakeClient()
    client.holders = []

    report = audit_clients({"a": client})

    assert (len(report.violations), report.omitted_violation_count) == (2, 3)


@pytest.mark.parametrize("initial_state", ["isolated", "active"])
def test_history_is_not_judged_through_a_peer_that_is_cut_off(initial_state: str) -> None:
    """A peer stays active for some seconds after the cut."""

    class CutOffClient(FakeClient):
        state = initial_state

        def get_status(self) -> SimpleNamespace:
            return SimpleNamespace(**vars(super().get_status()) | {"state": self.state})

        def get_holders(self, round_number: int) -> list[str]:
            self.state = "isolated"
            return ["a"]

    assert list_failed_checks(CutOffClient(), FakeClient()) == set()


def test_source_that_is_lost_is_left_at_once_and_causes_no_violation() -> None:
    class LostClient(FakeClient):
        error_count = 0

        def get_holders(self, round_number: int) -> list[str]:
            self.error_count += 1
            raise ApiConnectionError("no answer")

    assert list_failed_checks(lost := LostClient(), FakeClient()) == set()
    assert lost.error_count == 1
    with pytest.raises(UnavailableError, match="stopped answering during the audit: no answer"):
        list_failed_checks(LostClient())
