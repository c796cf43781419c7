"""Fleets and waits that several test files share."""

from hubfleet.ledger.roster import Settings
from simulator import FleetConfig


def create_config(sites, **options):
    """By default the updates arrive from 6 to 66 s into a round, which leaves time to inject a fault."""
    defaults = {"settings": Settings(round_period=0.0, collect_timeout=180.0), "training_time": 30.0}
    return FleetConfig(sites, irregular_update_probability=0.0, **defaults | options)


def run_to_round(simulation, round_number):
    """Return the view of round_number, once every host has the round."""
    simulation.start_all()
    simulation.wait_for_round(round_number, simulation.hosts)
    simulation.run_until(lambda: round_number in simulation.history.views, 10, "the round's view")
    return simulation.history.views[round_number]


def list_included_keys(simulation, view):
    return sorted((simulation.hosts_by_name[update.peer].id, update.base_round) for update in view.updates)


def assert_round_includes_every_peer(simulation, round_number):
    view = run_to_round(simulation, round_number)
    assert list_included_keys(simulation, view) == [(host.id, round_number - 1) for host in simulation.hosts]
