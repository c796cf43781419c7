"""A training that starts after `resume` has the round of that change or a later one as its base."""

from dataclasses import replace

from hubfleet.ledger.roster import Settings
from hubfleet.peer.training_schedule import TrainingSchedule
from simulator import Simulation
from tests.simulation.fleets import run_to_round
from tests.simulation.test_controls import FAST_CONFIG, commit_change


def test_no_training_starts_on_a_paused_round(monkeypatch):
    base_rounds, record_start = [], TrainingSchedule.record_start

    def record_base_round(schedule, base_round, time):
        base_rounds.append(base_round)
        record_start(schedule, base_round, time)

    monkeypatch.setattr(TrainingSchedule, "record_start", record_base_round)
    settings = Settings(round_period=5.0, collect_timeout=15.0)
    with Simulation(replace(FAST_CONFIG, settings=settings, training_time=5.0)) as simulation:
        simulation.workload.waits_for_settlement = True
        run_to_round(simulation, 2)
        pause_round = commit_change(simulation, is_paused=True)
        simulation.wait_for_round(pause_round + 2, simulation.hosts)
        resume_round = commit_change(simulation, is_paused=False)
        run_to_round(simulation, resume_round + 2)

        assert [number for number in base_rounds if pause_round <= number < resume_round] == []
        assert base_rounds.count(resume_round) == len(simulation.hosts)
        simulation.finish()
