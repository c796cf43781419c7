"""Observes the moment at which a coordinator closes a round, which polling would miss."""

from typing import NamedTuple

from hubfleet.peer.collection import Collection


class RoundClose(NamedTuple):
    time: float
    round: int
    hubs: tuple[int, ...]


def record_round_closes(simulation, monkeypatch):
    """Return a list that receives every later close. A round that is collected again closes more than once."""
    closes, combine = [], Collection._combine

    def record_close(collection, limits):
        closes.append(
            RoundClose(simulation.now, collection._ledger.round + 1, tuple(collection._hub_plan.hubs))
        )
        return combine(collection, limits)

    monkeypatch.setattr(Collection, "_combine", record_close)
    return closes
