"""A box whose check of a staged release takes longer than a survey waits."""

import asyncio
from unittest.mock import Mock

import pytest

from hubfleet.cli.upgrade import _check_staging
from hubfleet.ledger.errors import ChangeRefusedError
from simulator import Simulation
from tests.simulation.test_upgrades import CONFIG, stage_release


def test_repeated_survey_has_the_previous_result_of_a_slow_check_which_no_upgrade_counts(monkeypatch):
    with Simulation(CONFIG) as simulation:
        stage_release(simulation)
        via, *_, first, second = simulation.hosts
        for host in (first, second):
            monkeypatch.setattr(host.installation, "check_release", lambda release: asyncio.sleep(15))
        for expected in ((), ("1.1.0",)):
            reports = simulation.call_peer(via, lambda peer: via.installation.survey.collect_reports(8))
            assert reports[first.id].staged_releases == expected
            simulation.run_for(60)
        command = Mock(ledger=via.ledger)
        command.client.get_releases.return_value = {host.name: reports[host.id] for host in simulation.hosts}

        with pytest.raises(ChangeRefusedError, match=r"5 of 7 members are ready.*check is unfinished"):
            _check_staging(command, "1.1.0")
