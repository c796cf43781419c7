"""The admin's changes commit while a job uses its signing key without a break."""

from dataclasses import replace
from functools import partial

import pytest

from hubfleet.ledger.roster import ALL_SITES
from simulator import Simulation
from simulator.faults.controls import KEY_NAME, PUBLIC_KEY
from simulator.keyring import sign_with_key
from tests.simulation.fleets import run_to_round
from tests.simulation.test_controls import FAST_CONFIG, commit_change

POLL_SECONDS = 0.001


def start_job(simulation, via, has_admin_key=False):
    """Sign the next config change as soon as via has a new roster, until the key is revoked."""
    operator, requests = simulation.operator, []

    def submit_change():
        if via.ledger.roster.signing_keys and operator.is_waiting:
            version = via.ledger.roster.version
            if via in operator.list_current_hosts() and not (
                requests and requests[-1].signed.decode().base_version == version
            ):
                key = (
                    {}
                    if has_admin_key
                    else {"signer": PUBLIC_KEY, "sign": partial(sign_with_key, PUBLIC_KEY)}
                )
                signed = operator.sign_change(via, config_patch={ALL_SITES: {"step": version}}, **key)
                requests.append(operator.submit(via, signed))
            simulation.scheduler.call_later(POLL_SECONDS, submit_change)

    submit_change()
    simulation.run_until(lambda: len(requests) > 2, 60, "two changes of the job")
    return requests


@pytest.mark.parametrize("seed", range(3))
def test_key_in_constant_use_is_revoked_at_the_first_attempt(seed):
    with Simulation(FAST_CONFIG, seed) as simulation:
        run_to_round(simulation, 1)
        commit_change(simulation, signing_keys={KEY_NAME: PUBLIC_KEY})
        start_job(simulation, simulation.hosts[0])
        simulation.run_for(0.37 * seed)
        operator, first_round = simulation.operator, simulation.history.latest_round
        via = operator.list_current_hosts()[-1]

        request = operator.submit(via, operator.sign_change(via, signing_keys={}))

        simulation.run_until(lambda: request.round or request.error, 60, "the revocation")
        assert request.error is None
        assert request.round <= first_round + 2
        simulation.finish()


@pytest.mark.parametrize("has_admin_key", [False, True])
def test_long_hand_over_commits_beside_the_changes_of_a_job(has_admin_key):
    sites = [replace(site, uplink_mbit=20.0, downlink_mbit=20.0) for site in FAST_CONFIG.sites]
    with Simulation(replace(FAST_CONFIG, sites=tuple(sites), scaled_model_bytes=1e7)) as simulation:
        run_to_round(simulation, 30)
        commit_change(simulation, signing_keys={KEY_NAME: PUBLIC_KEY})
        job_requests = start_job(simulation, simulation.hosts[0], has_admin_key)
        operator, via, leaving = simulation.operator, simulation.hosts[0], simulation.hosts[-5:]
        simulation.run_until(lambda: via in operator.list_current_hosts(), 60, "the latest roster")

        request = operator.submit(via, operator.sign_change(via, removed=leaving))

        earlier_count = len(job_requests)
        simulation.run_until(lambda: request.round or request.error, 600, "the removal")
        assert request.error is None
        assert sum(item.round is not None for item in job_requests[earlier_count:]) >= 2
        commit_change(simulation, signing_keys={})
        simulation.finish()
