"""In a site with several relays, each relay's own update passes through the next one."""

import pytest

from hubfleet.aggregation.site_tree import FAN_IN
from hubfleet.aggregation.transfer import Offer
from hubfleet.ledger.roster import Precision, Settings
from simulator import Simulation, Site
from simulator.large_fleet import scale_flow_control
from tests.simulation.fleets import create_config, list_included_keys, run_to_round
from tests.simulation.internals import list_site_tree, record_frames

SITE_SIZE = 28
"""The first three children of the root are relays."""


@pytest.mark.parametrize(("victim_index", "fault"), [(None, None), (0, "kill"), (2, "kill"), (2, "pause")])
def test_every_other_update_is_in_its_round_and_the_root_has_one_vector_of_each_child(victim_index, fault):
    config = create_config(
        (Site(SITE_SIZE, 20.0, 100.0), *[Site(2, 500.0, 500.0)] * 3),
        settings=Settings(round_period=0.0, collect_timeout=180.0, precision=Precision.COMPACT, hub_count=3),
        scaled_model_bytes=4e6,
        lan_mbit=1000.0,
        coordinates_per_peer=4,
    )
    with scale_flow_control(config.byte_scale), Simulation(config) as simulation:
        simulation.workload.sample_counts = [100] * len(simulation.hosts)
        simulation.workload.fixed_training_times = dict.fromkeys(simulation.hosts, 10.0)
        tree = list_site_tree(simulation, "s0", base_round=1)
        run_to_round(simulation, 1)
        frames, victim = record_frames(simulation), None if victim_index is None else tree[victim_index]
        if victim:
            simulation.run_for(9.5)
            getattr(victim, fault)()

        simulation.run_until(lambda: 2 in simulation.history.views, 30, "round 2")

        expected_keys = {(host.id, 1) for host in simulation.hosts if host is not victim}
        assert expected_keys <= set(list_included_keys(simulation, simulation.history.views[2]))
        if victim is None:
            offers = [frame.request for frame in frames if frame.destination is tree[0]]
            manifests = [item.manifest for item in offers if isinstance(item, Offer)]
            assert len({tuple(item.keys) for item in manifests if item.base_round == 1}) == FAN_IN + 1
        else:
            victim.start() if fault == "kill" else victim.resume()
        simulation.finish()
