"""Helpers that depend on the internals of the data path, for the tests that inject faults into it."""

from hubfleet.aggregation.site_tree import SiteTree
from hubfleet.aggregation.transfer import Offer


def list_site_tree(simulation, site, base_round):
    """Return the hosts of site in heap order, the root relay first."""
    peer_ids = simulation.roster.by_site[site]
    return [simulation.hosts[peer_id] for peer_id in SiteTree(peer_ids, base_round, peer_ids[0]).order]


def list_offers(frames, *purposes):
    return [
        frame for frame in frames if isinstance(frame.request, Offer) and frame.request.purpose in purposes
    ]
