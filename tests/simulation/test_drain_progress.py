"""A hand-over reports its progress, which renews the timeout of the command."""

from itertools import pairwise

import numpy as np

from hubfleet.ledger.roster import Settings
from hubfleet.membership.member_drain import DRAIN_STEP
from hubfleet.model.files import decode_file, encode_weights
from simulator import FleetConfig, Simulation, Site
from tests.simulation.test_controls import commit_change
from tests.simulation.test_membership import submit_change


def test_hand_over_on_a_slow_uplink_reports_progress_within_each_update():
    config = FleetConfig(
        (Site(2, 100.0, 100.0), Site(2, 100.0, 100.0), Site(2, 1.0, 100.0)),
        Settings(round_period=400.0, collect_timeout=400.0),
        training_time=1000.0,
        irregular_update_probability=0.0,
        coordinates_per_peer=125_000,  # 3 MB, or 24 s on that uplink.
    )
    with Simulation(config) as simulation:
        simulation.allow_several_histories()  # The checkers know only the updates of Workload.
        simulation.start_all()
        simulation.run_for(10.0)
        for host in simulation.hosts:
            simulation.operator.watch_roster(host)
        via, leaving = simulation.hosts[0], simulation.hosts[-2:]
        commit_change(simulation, is_paused=True)
        rng, weights = (
            np.random.default_rng(0),
            decode_file(simulation.call_peer(via, lambda peer: peer.get_model(0))),
        )
        for host in leaving:
            vector = host.peer.layout.decode_delta_file(
                encode_weights(
                    {name: rng.normal(size=item.shape).astype(item.dtype) for name, item in weights.items()}
                )
            )
            simulation.call_peer(host, lambda peer: peer.submit_update(0, 1, vector))  # noqa: B023
        request, first_times = submit_change(simulation, via, removed=leaving), {}
        while not request.round:
            assert request.error is None and simulation.now < 2000
            simulation.run_for(1.0)
            for attempt in via.peer.changes._attempts.values():
                first_times.setdefault(attempt.waiting_for, simulation.now)

    times = [time for text, time in first_times.items() if text.startswith(DRAIN_STEP)]
    times.append(max(first_times.values()))
    assert times[-1] - times[0] > 40
    assert max(later - earlier for earlier, later in pairwise(times)) < 10
