"""What a recovery does with the log of signed changes, and with the signing keys."""

import pytest

from hubfleet.transport.network import MAX_HEADER_BYTES
from tests.simulation.test_controls import commit_change
from tests.simulation.test_recovery import collect_status, open_simulation, recover_fleet, wait_for_rounds


def wait_for_version(simulation, hosts, version):
    simulation.run_until(
        lambda: all(host.ledger.roster.version == version for host in hosts), 300, f"roster version {version}"
    )


def test_recovery_revokes_a_key_whose_revocation_the_survivors_may_have_missed():
    with open_simulation(3, 4) as simulation:
        survivors, lost = simulation.hosts[:3], simulation.hosts[3:]
        commit_change(simulation, signing_keys={"evaluator": b"public key"})
        wait_for_version(simulation, simulation.hosts, 1)
        for host in lost:
            host.lose_power()
        simulation.run_for(30)

        draft = recover_fleet(simulation, survivors[0])

        wait_for_rounds(simulation, survivors, draft.parent.round + 2)
        assert [host.ledger.roster.signing_keys for host in survivors] == [{}] * 3
        assert draft.list_revoked_keys(False) == ["evaluator"]


def test_recovery_keeps_the_keys_if_every_quorum_has_a_survivor():
    with open_simulation(3, 3) as simulation:
        commit_change(simulation, signing_keys={"evaluator": b"public key"})
        wait_for_version(simulation, simulation.hosts, 1)
        survivors, lost = simulation.hosts[:3], simulation.hosts[3:]
        for host in lost:
            host.lose_power()
        simulation.run_for(30)

        draft = recover_fleet(simulation, survivors[0])

        wait_for_rounds(simulation, survivors, draft.parent.round + 2)
        assert list(survivors[0].ledger.roster.signing_keys) == ["evaluator"]
        assert draft.list_revoked_keys(True) == ["evaluator"]


@pytest.mark.parametrize("index", range(3))
def test_survey_works_through_each_survivor_with_a_log_above_the_frame_limit(index):
    with open_simulation(3, 4) as simulation:
        for step in range(5):
            commit_change(
                simulation, config={f"site-{item}": {"key": str(step) * 4000} for item in range(450)}
            )
        wait_for_version(simulation, simulation.hosts, 5)
        survivor = simulation.hosts[index]
        assert sum(len(entry.signed.data) for entry in survivor.ledger.changes) > MAX_HEADER_BYTES
        for host in simulation.hosts[3:]:
            host.lose_power()
        simulation.run_for(30)

        status = collect_status(simulation, survivor)

        assert status.genesis.checkpoint.changes == survivor.ledger.changes
