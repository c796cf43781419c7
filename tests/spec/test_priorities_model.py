"""Searches spec/priorities.py. `pytest -rP` prints the state count."""

import msgspec
import pytest

from hubfleet.ledger import change
from hubfleet.ledger.change import Change
from hubfleet.ledger.roster import ChangeBase
from spec.priorities import SIGNING_KEY, search_states
from tests.unit.core.builders import create_roster

STEP_COUNT = 5
ROSTER = msgspec.structs.replace(create_roster(STEP_COUNT + 4), signing_keys={"evaluator": SIGNING_KEY})


def test_properties_hold_in_every_state():
    state_count, witnesses = search_states(ROSTER, STEP_COUNT)

    print(f"{state_count} states")
    assert set(+witnesses) == {"ADMIN_PIN outlasts a change", "REMOVAL outlasts a change", "expiry"}


def mutate_min_base_version(monkeypatch, select_version):
    get_min_base_version = Change.get_min_base_version

    def get_mutated_version(self, base, version):
        if base and self.outlasts_lower_priorities:
            return select_version(base, version)
        return get_min_base_version(self, base, version)

    monkeypatch.setattr(Change, "get_min_base_version", get_mutated_version)


def ignore_control_version(monkeypatch):
    mutate_min_base_version(monkeypatch, lambda base, version: base.admin_version)


def let_admin_pins_block_removals(monkeypatch):
    mutate_min_base_version(monkeypatch, lambda base, version: base.control_version)


def require_own_version(monkeypatch):
    monkeypatch.setattr(Change, "outlasts_lower_priorities", False)


def keep_base_after_removal(monkeypatch):
    apply_rules = change._Draft._apply_version_8_rules

    def apply_and_keep_base(draft, item):
        roster, version = apply_rules(draft, item), len(draft._versions) - 1
        base = (
            roster.change_base or draft._roster.change_base or ChangeBase(item.base_digest, version, version)
        )
        return msgspec.structs.replace(roster, change_base=base)

    monkeypatch.setattr(change._Draft, "_apply_version_8_rules", apply_and_keep_base)


def count_rounds_of_changes(monkeypatch):
    monkeypatch.setattr(Change, "get_last_round", lambda self, version: self.last_round)


def never_expire(monkeypatch):
    monkeypatch.setattr(Change, "get_last_round", lambda self, version: 2**40)


def supersede_by_any_change(monkeypatch):
    monkeypatch.setattr(Change, "is_superseded", lambda self, roster: self.base_version < roster.version)


@pytest.mark.parametrize(
    ("mutate", "violated_property"),
    [
        (ignore_control_version, "COMMITS_ONCE|NO_OLDER_CHANGE_WINS"),
        (keep_base_after_removal, "SIGNED_ELECTORATE"),
        (let_admin_pins_block_removals, "NO_BLOCKING"),
        (require_own_version, "NO_BLOCKING"),
        (count_rounds_of_changes, "NO_BLOCKING"),
        (never_expire, "CHANGE_EXPIRES"),
        (supersede_by_any_change, "OUTCOME_IS_FINAL"),
    ],
)
def test_mutation_breaks_its_property(monkeypatch, mutate, violated_property):
    mutate(monkeypatch)

    with pytest.raises(AssertionError, match=violated_property):
        search_states(ROSTER, STEP_COUNT)
