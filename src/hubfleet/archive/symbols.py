"""Constructs the components of one peer that store, count and decode symbols."""

from hubfleet.archive.archive import Archive
from hubfleet.archive.history import History
from hubfleet.archive.placement import ReplicaPlacement
from hubfleet.archive.restoration import RoundRestorer
from hubfleet.archive.symbol_counter import SymbolCounter
from hubfleet.archive.symbol_keeper import SymbolKeeper
from hubfleet.archive.symbol_store import SymbolStore
from hubfleet.archive.symbol_transfer import SymbolTransfer
from hubfleet.context import PeerContext
from hubfleet.dissemination.disseminator import ModelDisseminator
from hubfleet.store.round_store import RoundStore


class Symbols:
    def __init__(
        self,
        context: PeerContext,
        store: RoundStore,
        disseminator: ModelDisseminator,
        history: History,
        placement: ReplicaPlacement,
        archive: Archive,
    ) -> None:
        files = SymbolStore(context, store)
        transfer = SymbolTransfer(context, files, store, disseminator, history, placement)
        self.keeper = SymbolKeeper(context, files, transfer, store, disseminator, archive)
        self.counter = SymbolCounter(context, files, self.keeper, store, history)
        self.restorer = RoundRestorer(context, self.counter, transfer, history, archive)
