"""The random runs with recoveries, and defects that their checker must find."""

import pytest

from hubfleet.peer.peer import Peer
from hubfleet.transport.admission import Admission
from simulator.recovery_run import FIRST_RECOVERY_SEED
from simulator.runner import run_seed

SEEDS = range(FIRST_RECOVERY_SEED + 9, FIRST_RECOVERY_SEED + 49, 10)


@pytest.mark.parametrize("seed", SEEDS)
def test_one_more_command_ends_any_sequence_of_recoveries(seed):
    result = run_seed(seed)

    assert result.violation is None, f"replay with: python -m simulator replay {seed} --log"
    assert any(name.startswith("recover_") for name in result.faults)


def test_run_is_reproducible():
    assert run_seed(SEEDS[3]).trace_digest == run_seed(SEEDS[3]).trace_digest


@pytest.mark.parametrize(
    ("owner", "name", "defect", "fault_name", "message"),
    [
        (Admission, "on_epoch_notice", lambda *arguments: None, "recover_cut_off_sides", "still votes in"),
        (
            Peer,
            "_get_reported",
            lambda peer: peer.components.state.saved_held,
            "recover_after_loss",
            "is suspended, but",
        ),
    ],
    ids=["no exchange of epochs", "report of a suspended peer"],
)
def test_defect_is_found(monkeypatch, owner, name, defect, fault_name, message):
    monkeypatch.setattr(owner, name, defect)

    violations = (run_seed(seed, fault_names=[fault_name]).violation or "" for seed in SEEDS)

    assert any(message in violation for violation in violations)
