"""A seeded, virtual-time simulator that runs the production Peer. See simulator/README.md."""

from simulator.config import FleetConfig, Site, create_sites
from simulator.host import Host
from simulator.simulation import Simulation
from simulator.violation import Violation

__all__ = ["FleetConfig", "Host", "Simulation", "Site", "Violation", "create_sites"]
