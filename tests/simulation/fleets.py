"""Fleets and waits that several test files share."""

import contextlib
from functools import cache

from hubfleet.ledger.roster import Settings
from simulator import FleetConfig, Simulation, store
from simulator.traffic import record_transfers

STALLABLE_OPTIONS = {"lan_mbit": 1000.0, "scaled_model_bytes": 1e6}
"""The options of a FleetConfig for stall_downloads."""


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


def run_first_round_on_fast_uplink(simulation, site_index):
    """Give a slow site's trainers base round 1, by letting round 1 include their updates."""
    uplink = simulation.network.site_ports[site_index].uplink
    uplink.set_rate(100.0)
    run_to_round(simulation, 1)
    uplink.set_rate(simulation.config.sites[site_index].uplink_mbit)


def wait_for_updates(simulation, base_round, timeout, hosts=None):
    """Return the included update for base_round of each of hosts, by default all, by name."""
    names = {host.name for host in hosts or simulation.hosts}

    def find_updates():
        updates = (update for view in simulation.history.views.values() for update in view.updates)
        return {item.peer: item for item in updates if item.base_round == base_round and item.peer in names}

    simulation.run_until(
        lambda: len(find_updates()) == len(names), timeout, f"the updates of base round {base_round}"
    )
    return find_updates()


def list_included_keys(simulation, view):
    return sorted((simulation.hosts_by_name[update.peer].id, update.base_round) for update in view.updates)


def assert_round_includes_every_peer(simulation, round_number):
    view = run_to_round(simulation, round_number)
    assert list_included_keys(simulation, view) == [(host.id, round_number - 1) for host in simulation.hosts]


@cache
def predict_relay_ids(config, seed, base_round):
    """Return, for each site, the id of the peer to which the most peers of the site send updates for base_round.

    A run without faults shows them, so that a test can inject its fault before the first byte is sent.
    """
    with Simulation(config, seed) as simulation:
        run_to_round(simulation, base_round)
        transfers, store_times = record_transfers(simulation), []

        def record_store_time(host, path):
            if (key := store.parse_model_path(path)) and key[0] > base_round:
                store_times.append(simulation.now)

        simulation.durable_callbacks.append(record_store_time)
        simulation.wait_for_round(base_round + 1)
    uploads = [item for item in transfers if not item.is_wan and item.time < store_times[0]]

    def rank_peer(peer_id):
        received = [item for item in uploads if item.destination.id == peer_id]
        return len({item.source for item in received}), sum(item.size for item in received)

    return [max(peer_ids, key=rank_peer) for peer_ids in simulation.roster.by_site.values()]


def find_host_with_role(simulation, role, relay_ids=()):
    """Return the coordinator, another hub, or the first of relay_ids that is no hub."""
    hubs = simulation.find_hosts_with_role("hub")
    if role == "relay":
        return next(
            simulation.hosts[peer_id] for peer_id in relay_ids if simulation.hosts[peer_id] not in hubs
        )
    coordinator = simulation.find_hosts_with_role("coordinator")[0]
    return next(hub for hub in hubs if (hub is coordinator) == (role == "coordinator"))


@contextlib.contextmanager
def stall_downloads(simulation, host):
    """Slow the port of host so that control messages pass, and a model would take 13 minutes."""
    downlink = simulation.network.peer_ports[host.id].downlink
    downlink.set_rate(0.01)
    yield
    downlink.set_rate(STALLABLE_OPTIONS["lan_mbit"])
