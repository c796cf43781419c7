"""Every peer gives its trainer the same count of admin rounds, and a round that merely has no update is not one."""

import random
from types import SimpleNamespace

import pytest

from hubfleet.ledger.change import sign_change
from hubfleet.ledger.record import Commit
from hubfleet.ledger.replacement import ModelFormat, Replacement
from hubfleet.ledger.roster import ALL_SITES
from hubfleet.peer.peer import Peer
from tests.unit.core.builders import (
    build_next_record,
    commit_round,
    create_ledger,
    create_manifest,
    create_roster,
)


def count_admin_rounds(ledger, base_round):
    return Peer.count_admin_rounds(SimpleNamespace(_context=SimpleNamespace(ledger=ledger)), base_round)


def test_rounds_in_which_every_trainer_declines_are_not_admin_rounds():
    ledger = commit_round(commit_round(create_ledger(create_roster(3))))
    assert 1 in ledger.unchanged_rounds
    assert count_admin_rounds(ledger, 2) == 0


@pytest.mark.parametrize("seed", range(20))
def test_count_follows_its_definition_on_every_ledger_that_has_the_changes(seed):
    rng, ledgers, expected_counts = random.Random(seed), [create_ledger(create_roster(3))], [0]
    for _ in range(30):
        ledger = ledgers[-1]
        model, is_paused = ledger.record.body.model, ledger.roster.is_paused
        replacement = Replacement(model.sha256, model.size, ModelFormat(b"", None, ()))
        changes = [{"pins": {ALL_SITES: None}}, {"is_paused": not is_paused}, {"replacement": replacement}]
        fields = rng.choice([*changes, {}, {}, {}])
        has_update = not is_paused and "replacement" not in fields and rng.random() < 0.5
        manifests = [create_manifest(0, base_round=ledger.round)] if has_update else []
        change = sign_change(ledger.roster, ledger.round, lambda *_: b"", **fields) if fields else None
        ledgers.append(ledger.advance(Commit(build_next_record(ledger, *manifests, change=change), 0)))
        expected_counts.append(expected_counts[-1] + (is_paused or (bool(fields) and not has_update)))
    for base_round, expected in enumerate(expected_counts):
        for ledger in ledgers:
            if ledger.roster.version >= ledgers[base_round].roster.version:
                assert count_admin_rounds(ledger, base_round) == expected
