"""The random runs with recoveries, and defects that their checker must find."""

import pytest

from hubfleet.peer.peer import Peer
from hubfleet.transport.admission import Admission
from simulator import Violation
from simulator.recovery_run import FIRST_RECOVERY_SEED, RecoveryRun
from simulator.runner import run_seed
from tests.simulation.test_recovery import open_simulation, recover_fleet

SEEDS = range(FIRST_RECOVERY_SEED + 9, FIRST_RECOVERY_SEED + 49, 10)


@pytest.mark.parametrize("seed", SEEDS)
def test_one_more_command_ends_any_sequence_of_recoveries(seed):
    result = run_seed(seed)

    assert result.violation is None, f"replay with: python -m simulator replay {seed} --log"
    assert any(name.startswith("recover_") for name in result.faults)


def test_run_is_reproducible():
    assert run_seed(SEEDS[3]).trace_digest == run_seed(SEEDS[3]).trace_digest


def check_recovery_of_a_minority():
    """The majority returns after the recovery, under the checks of a random run."""
    with open_simulation(3, 2, 2) as simulation:
        run = RecoveryRun(simulation, ["recover_cut_off_sides"])
        survivors, lost = simulation.hosts[:3], simulation.hosts[3:]
        cut_id = simulation.partition(survivors, lost)
        simulation.run_for(30.0)
        recover_fleet(simulation, survivors[0])
        simulation.heal_partition(cut_id)
        run._check_other_hosts(survivors)
        simulation.run_for(1.0)  # Raises a reported violation.


def test_checks_pass_without_a_defect():
    check_recovery_of_a_minority()


@pytest.mark.parametrize(
    ("owner", "name", "defect", "message"),
    [
        (Admission, "on_epoch_notice", lambda *arguments: None, "still votes in"),
        (Peer, "_get_reported", lambda peer: peer.components.state.saved_held, "is suspended, but"),
    ],
    ids=["no exchange of epochs", "report of a suspended peer"],
)
def test_defect_is_found(monkeypatch, owner, name, defect, message):
    monkeypatch.setattr(owner, name, defect)

    with pytest.raises(Violation, match=message):
        check_recovery_of_a_minority()
