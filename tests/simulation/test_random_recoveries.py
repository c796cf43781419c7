"""The random runs with recoveries, and defects that their checker must find."""

import asyncio

import pytest

from hubfleet.peer.recovery_participant import RecoveryParticipant
from hubfleet.transport.admission import Admission
from simulator.recovery_run import FIRST_RECOVERY_SEED
from simulator.runner import run_seed

SEEDS = range(FIRST_RECOVERY_SEED + 9, FIRST_RECOVERY_SEED + 409, 10)


@pytest.mark.parametrize("seed", SEEDS[:6])
def test_one_more_command_ends_any_sequence_of_recoveries(seed):
    result = run_seed(seed)

    assert result.violation is None, f"replay with: python -m simulator replay {seed} --log"
    assert any(name.startswith("recover_") for name in result.faults)


def test_run_is_reproducible():
    assert run_seed(SEEDS[1]).trace_digest == run_seed(SEEDS[1]).trace_digest


@pytest.mark.parametrize(
    ("owner", "name", "defect", "message"),
    [
        (Admission, "on_epoch_notice", lambda *arguments: None, ""),
        (RecoveryParticipant, "abandon_rounds", lambda *arguments: asyncio.sleep(0), "timeout"),
    ],
    ids=["no exchange of epochs", "no abandonment"],
)
def test_defect_is_found(monkeypatch, owner, name, defect, message):
    monkeypatch.setattr(owner, name, defect)

    violation = next(filter(None, (run_seed(seed).violation for seed in SEEDS)), None)

    assert violation and message in violation
