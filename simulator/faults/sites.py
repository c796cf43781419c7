"""The destruction of a site, and the fleets that are set up to survive it."""

import random
from dataclasses import replace

import msgspec

from hubfleet.ledger.roster import Acknowledgement
from simulator import store
from simulator.config import FleetConfig
from simulator.faults.context import FaultContext, Steps
from simulator.faults.disks import list_intact_survivors, restart_damaged_hosts
from simulator.faults.processes import wait_until

REMOTE_PROBABILITY = 0.3


def draw_acknowledgement(config: FleetConfig, rng: random.Random) -> FleetConfig:
    """Return config, in some fleets of several sites with --acknowledgement remote."""
    if sum(site.peer_count > 0 for site in config.sites) < 2 or rng.random() >= REMOTE_PROBABILITY:
        return config
    settings = msgspec.structs.replace(config.settings, acknowledgement=Acknowledgement.REMOTE)
    return replace(config, settings=settings)


def destroy_site(context: FaultContext) -> Steps:
    """Wipe every disk of a site at once, if possible while it has an update, within the budget of wipe_disks."""
    fleet, hosts, prefix = context.fleet, context.select_site(), store.get_update_path("")
    yield from wait_until(
        context,
        lambda: any(path.startswith(prefix) for host in hosts for path in host.disk.files.get_files()),
    )
    yield context.rng.uniform(0, context.heartbeat / 2)
    groups = None if fleet.history.destroyed_rounds else list_intact_survivors(fleet, hosts)
    if groups and all(
        store.has_other_archive_copies(host.disk.files, item) for host in hosts for item in groups
    ):
        fleet.record_event("fault", f"destroys the site of {hosts}")
        for host in hosts:
            host.wipe_disk()
        yield from restart_damaged_hosts(context, hosts)
