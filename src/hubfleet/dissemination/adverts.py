"""Tells overlay neighbours which chunks of which models this peer can serve, and remembers what they can."""

import functools
import operator
from collections.abc import Callable, Collection

from hubfleet.context import PeerContext
from hubfleet.dissemination.import_policy import find_importer
from hubfleet.dissemination.target import Target
from hubfleet.ledger.bitmap import decode_bitmap
from hubfleet.ledger.record import RoundNumber
from hubfleet.overlay.lazy_broadcast import LazyBroadcast
from hubfleet.overlay.links import Links
from hubfleet.runtime.buffers import Buffer
from hubfleet.store.files import ModelKey
from hubfleet.transport.channel import Channel, Message
from hubfleet.transport.messenger import Reply

LAZY_ADVERT_HEARTBEATS = 0.5
LAGGING_ROUND_COUNT = 3
MODEL_KEY_SIZE = 8
ALL_CHUNKS = -1


class Advert(Message, frozen=True):
    """The models that the sender can serve: round, SHA-256 prefix, and a chunk bitmap or None for all."""

    is_coalescible = replaces_keepalive = True

    models: tuple[tuple[RoundNumber, bytes, bytes | None], ...]
    delta_rounds: tuple[RoundNumber, RoundNumber] = (0, 0)
    """The range of the committed rounds whose deltas are on the sender's disk."""

    def decode_chunks(self) -> dict[ModelKey, int]:
        return {
            (round_number, prefix): ALL_CHUNKS if chunks is None else decode_bitmap(chunks)
            for round_number, prefix, chunks in self.models
        }


class GetAdvert(Message, frozen=True):
    """Answered with the receiver's Advert."""


class AdvertExchange:
    def __init__(self, context: PeerContext, links: Links, on_advert: Callable[[], None]) -> None:
        """on_advert is called after each advert of a neighbour."""
        self._context = context
        self._on_received = on_advert
        self._advert = Advert(())
        self._neighbours: dict[Channel, dict[ModelKey, int]] = {}
        self._delta_rounds: dict[Channel, range] = {}
        self.remote_sources: dict[int, dict[ModelKey, int]] = {}
        """The adverts of peers that are no neighbours, which RemoteSourceSearch polls."""
        self._broadcast = LazyBroadcast(context, links, LAZY_ADVERT_HEARTBEATS)
        context.messenger.subscribe(Advert, self._on_advert)
        context.messenger.serve(GetAdvert, self._serve_advert)
        links.up_callbacks.append(self._on_link_up)
        links.down_callbacks.append(self._on_link_down)

    def list_sources(self, target: Target) -> dict[int, int]:
        """Return the chunk bitmap of each neighbour or remote source that offers target.

        A neighbour with a slow port counts only for the chunks that no other source offers.
        """
        key = target.round, target.manifest.sha256[:MODEL_KEY_SIZE]
        sources = {peer_id: models[key] for peer_id, models in self.remote_sources.items() if key in models}
        sources |= {
            channel.peer_id: models[key] for channel, models in self._neighbours.items() if key in models
        }
        if target.parent and target.model:
            sources |= dict.fromkeys(self.list_delta_sources(target.round), ALL_CHUNKS)
        if slow_sources := list(filter(self._context.transfer_engine.has_slow_port, sources)):
            slow_offers = {peer_id: sources.pop(peer_id) for peer_id in slow_sources}
            missing = ~functools.reduce(operator.or_, sources.values(), 0)
            sources |= {
                peer_id: chunks & missing for peer_id, chunks in slow_offers.items() if chunks & missing
            }
        return sources

    def list_delta_sources(self, round_number: int) -> list[int]:
        return [channel.peer_id for channel, rounds in self._delta_rounds.items() if round_number in rounds]

    def list_round_sources(self, round_number: int, last_round: int | None = None) -> list[int]:
        """Return the neighbours that offer a chunk of any model of round_number, or of a round up to last_round."""
        neighbours = self._neighbours.items()
        return [
            channel.peer_id
            for channel, keys in neighbours
            if any(round_number <= key[0] <= (last_round or round_number) for key in keys)
        ]

    def is_round_confined(self, round_number: int) -> bool:
        """Return whether this site has a slow link, and neighbours without one, of which none has round_number."""
        roster = self._context.roster
        if not roster.has_slow_link(self._context.peer_id):
            return False
        offers = [
            models for item, models in self._neighbours.items() if not roster.has_slow_link(item.peer_id)
        ]
        return bool(offers) and not any(
            key[0] >= round_number and chunks == ALL_CHUNKS
            for models in offers
            for key, chunks in models.items()
        )

    def list_site_downloads(self, is_committed: Callable[[int], object]) -> set[int]:
        """Return the committed rounds of which a neighbour in this site has a part of a model or delta."""
        return {
            round_number
            for channel, models in self._neighbours.items()
            for (round_number, _), chunks in models.items()
            if chunks != ALL_CHUNKS
            and is_committed(round_number)
            and self._context.is_in_site(channel.peer_id)
            and not self._context.transfer_engine.has_slow_port(channel.peer_id)
        }

    def set_remote_sources(self, adverts: dict[int, Advert]) -> None:
        self.remote_sources = {peer_id: advert.decode_chunks() for peer_id, advert in adverts.items()}
        self._on_received()

    async def _serve_advert(self, sender: int, request: GetAdvert, payload: Buffer) -> Reply:
        return self._advert, b""

    def publish(self, models: dict[ModelKey, bytes | None], delta_rounds: Collection[int]) -> None:
        """models maps each round and SHA-256 to an encoded chunk bitmap, or to None for all chunks."""
        known = self._advert.decode_chunks()
        self._advert = Advert(
            tuple(
                (number, sha256[:MODEL_KEY_SIZE], models[number, sha256]) for number, sha256 in sorted(models)
            ),
            (min(delta_rounds, default=0), max(delta_rounds, default=-1) + 1),
        )
        # A model that is no longer offered needs no message of its own: a request for it is refused.
        offers = {
            key: added
            for key, chunks in self._advert.decode_chunks().items()
            if (added := chunks & ~known.get(key, 0))
        }
        if offers:
            self._broadcast.send(self._advert, lambda channel: self._is_awaited(channel, offers))

    def repeat_advert(self) -> None:
        """Correct every neighbour's view at once."""
        self._broadcast.send(self._advert, lambda channel: True)

    def _is_awaited(self, channel: Channel, offers: dict[ModelKey, int]) -> bool:
        """Return whether the neighbour would ask for one of offers now. In another site, few peers would."""
        context, held = self._context, self._neighbours.get(channel, {})
        rounds = [key[0] for key, chunks in offers.items() if chunks & ~held.get(key, 0)]
        member = context.roster.by_id.get(channel.peer_id)
        if not rounds or member is None or member.site == context.member.site:
            return bool(rounds)
        if all(held_round <= max(rounds) - LAGGING_ROUND_COUNT for held_round, _ in held):
            return True
        site, live_peers = context.roster.by_site[member.site], context.ledger.record.live_peers
        return any(
            find_importer(context.roster, site, round_number, live_peers) == member.id
            for round_number in rounds
        )

    def _on_advert(self, channel: Channel, advert: Advert) -> None:
        if channel in self._neighbours:
            self._neighbours[channel] = advert.decode_chunks()
            self._delta_rounds[channel] = range(*advert.delta_rounds)
            self._on_received()

    def _on_link_up(self, channel: Channel) -> None:
        self._neighbours[channel] = {}
        channel.send(self._advert)

    def _on_link_down(self, channel: Channel) -> None:
        del self._neighbours[channel]
        self._delta_rounds.pop(channel, None)
