"""Constructs the components of one peer and connects them."""

from hubfleet.aggregation.batch_barrier import BatchBarrier
from hubfleet.aggregation.cross_check import CrossChecker
from hubfleet.aggregation.reduction import ShardReducer
from hubfleet.aggregation.relay import Relay
from hubfleet.aggregation.replica_client import ReplicaClient
from hubfleet.aggregation.routes import Routes
from hubfleet.aggregation.shard_admission import ShardAdmission
from hubfleet.aggregation.transfer import Transfers
from hubfleet.aggregation.vector_store import VectorStore
from hubfleet.archive.archive import Archive
from hubfleet.archive.history import History
from hubfleet.archive.placement import ReplicaPlacement
from hubfleet.archive.proposal_copy import ProposalCopier
from hubfleet.archive.restoration import RoundRestorer
from hubfleet.archive.space import check_voting_space
from hubfleet.archive.symbol_counter import SymbolCounter
from hubfleet.archive.symbol_keeper import SymbolKeeper
from hubfleet.archive.symbol_store import SymbolStore
from hubfleet.archive.symbol_transfer import SymbolTransfer
from hubfleet.consensus.catch_up import StartupCatchUp
from hubfleet.consensus.follower import Follower
from hubfleet.consensus.state import DurableState
from hubfleet.consensus.voter import Voter
from hubfleet.context import PeerContext
from hubfleet.dissemination.disseminator import ModelDisseminator
from hubfleet.dissemination.records import RecordExchange
from hubfleet.model.layout import Layout
from hubfleet.overlay.elevator import Elevator
from hubfleet.overlay.failure_detector import FailureDetector
from hubfleet.overlay.heartbeat_backoff import HeartbeatBackoff
from hubfleet.overlay.links import Links
from hubfleet.overlay.plan import CurrentPlan
from hubfleet.runtime.tasks import get_time
from hubfleet.store.round_store import RoundStore
from hubfleet.updates.drain import UpdateDrain
from hubfleet.updates.expiry_log import ExpiryLog
from hubfleet.updates.outcomes import UpdateOutcomes
from hubfleet.updates.pending_keys import PendingKeys
from hubfleet.updates.replaced_ids import ReplacedIdReplicator
from hubfleet.updates.replica_locator import ReplicaLocator
from hubfleet.updates.replica_repair import ReplicaRepair
from hubfleet.updates.replicator import UpdateReplicator
from hubfleet.updates.updates import Updates


class PeerComponents:
    def __init__(self, context: PeerContext, layout: Layout, fleet_id: bytes) -> None:
        self.context = context
        self.layout = layout
        self.store = store = RoundStore(context, lambda error: state.report_error(error))
        self.state = state = DurableState(context, store, fleet_id)
        store.get_held_round = lambda: state.held_round
        self.links = links = Links(context, self._has_quorum_contact)
        HeartbeatBackoff(context, links)
        self.current_plan = current_plan = CurrentPlan()
        self.failure_detector = detector = FailureDetector(context, lambda: self.follower.open_time)

        self.vector_store = vector_store = VectorStore(
            context, layout, current_plan, state.report_error, state.request_save
        )
        self.routes = routes = Routes(context, links, current_plan)
        shard_admission = ShardAdmission(context, vector_store, current_plan)
        transfers = Transfers(
            context,
            vector_store,
            shard_admission,
            lambda: state.storage_error is None,
            state.changed,
            lambda: state.fence is not None,
        )
        replica_client = ReplicaClient(context, current_plan, routes, transfers, detector, state.save)
        self.replicator = UpdateReplicator(
            context, current_plan, routes, vector_store, transfers, replica_client
        )
        self.batch_barrier = BatchBarrier(context, current_plan, routes, transfers, detector)
        self.cross_checker = CrossChecker(context, vector_store)
        self.relay = Relay(
            context,
            current_plan,
            routes,
            vector_store,
            transfers,
            replica_client,
            self.batch_barrier,
            self.cross_checker,
            detector,
        )

        # A commit is announced first, so that neighbours have it before anything about the next round.
        self.records = records = RecordExchange(context, links, store, lambda: state.fence is not None)
        self.elevator = elevator = Elevator(
            context,
            links,
            can_lead=self.can_lead,
            has_storage_error=lambda: state.storage_error is not None,
            has_slow_uplink=transfers.has_slow_uplink,
            is_starved=lambda: detector.is_starved,
        )
        self.disseminator = disseminator = ModelDisseminator(
            context,
            links,
            current_plan,
            store,
            vector_store.calculator,
            state.report_error,
            elevator.get_ineligible_neighbours,
            lambda byte_count: check_voting_space(context, byte_count),
        )
        ShardReducer(context, current_plan, vector_store, disseminator.server.publish_shard)
        placement = ReplicaPlacement(context.roster, lambda number: context.ledger.get_sharing_round(number))
        context.roster_changed.subscribe(lambda: placement.set_roster(context.roster))
        self.history: History = History(context, links, store, disseminator, placement)
        self.archive = archive = Archive(
            context,
            links,
            store,
            disseminator,
            self.history,
            placement,
            layout.vector_size,
            lambda: self.follower.quorum_time,
            lambda: state.space_error_count,
            self.is_coordinator_idle,
            lambda round_number: self.symbol_keeper.is_pending(round_number),
        )
        files = SymbolStore(context, store)
        transfer = SymbolTransfer(context, files, store, disseminator, self.history, placement)
        self.symbol_keeper: SymbolKeeper = SymbolKeeper(
            context, files, transfer, store, disseminator, archive
        )
        self.symbol_counter = SymbolCounter(context, files, self.symbol_keeper, store, self.history)
        self.restorer = RoundRestorer(context, self.symbol_counter, transfer, self.history, archive)

        follower = Follower(context, links, records, detector)
        self.follower: Follower = follower
        self.catch_up = catch_up = StartupCatchUp(context, links, state, disseminator)
        self.voter = Voter(
            context,
            follower,
            state,
            catch_up,
            records,
            store,
            disseminator,
            is_disk_full=archive.is_too_full_for_round,
            list_archived_rounds=lambda: tuple(archive.confirmed_rounds),
            lacks_vector_space=shard_admission.lacks_hub_space,
            list_pending_rounds=lambda: [entry.manifest.base_round for entry in self.replicator.list_own()],
        )

        self.locator = locator = ReplicaLocator(context, routes, vector_store, self.history, follower)
        self.replica_repair = ReplicaRepair(context, routes, vector_store, replica_client, locator)
        self.outcomes = outcomes = UpdateOutcomes(context, store, self.history, self._has_quorum_contact)
        self.expiry_log = ExpiryLog(context, vector_store, self.history, outcomes)
        replaced_ids = ReplacedIdReplicator(context, routes, self.history, self.expiry_log)
        self.drain = UpdateDrain(
            context,
            vector_store,
            self.history,
            locator,
            self.replica_repair,
            replaced_ids,
            self.current_plan,
            follower.has_quorum_contact,
        )
        self.pending_keys = PendingKeys(context, vector_store, self.replicator, locator, follower, state)
        self.updates = Updates(
            context,
            vector_store,
            self.replicator,
            locator,
            outcomes,
            self.drain,
            self.pending_keys,
            replaced_ids,
        )

        archive.confirmed_changed.subscribe(self.voter.report_changes)
        copier = ProposalCopier(context, store, self.history)
        follower.heartbeat_received.subscribe(
            lambda: copier.set_proposal(
                records.find_candidate(follower.heartbeat.proposal if follower.heartbeat else None)
            )
        )

        # Circular dependencies: each callee is constructed after its caller.
        routes.get_ineligible_neighbours = elevator.get_ineligible_neighbours
        self.voter.is_unencoded = self.symbol_keeper.is_unencoded
        self.voter.is_incomplete = self.symbol_keeper.is_incomplete
        transfers.wait_for_download = disseminator.wait_for_download
        self.relay.wait_for_catch_up = lambda: catch_up.changed.wait_until(
            lambda: catch_up.is_caught_up,
            links.start_time + disseminator.idle_estimator.max_delay_seconds - get_time(),
        )
        transfers.takes_updates = lambda: catch_up.has_joined
        transfers.is_leaving = lambda: self.drain.is_leaving
        transfers.is_drained = lambda: self.drain.is_active
        disseminator.count_unfetched_commits = records.count_unfetched_commits
        links.throttle.is_lagging = lambda: disseminator.is_lagging

    def _has_quorum_contact(self) -> bool:
        return self.follower.is_connected() or self.catch_up.is_quorum_read_recent()

    def is_coordinator_idle(self) -> bool:
        """Return whether a quorum has promised without reporting a vote, and no round has opened."""
        heartbeat = self.follower.live_heartbeat
        return bool(heartbeat and heartbeat.has_quorum and not (heartbeat.plan_id or heartbeat.is_closed))

    def can_lead(self) -> bool:
        """A peer that is several rounds behind needs its link for the catch-up."""
        is_behind = self.disseminator.held_round < self.context.ledger.round - 1
        return not (self.state.fence or self.context.is_suspended or is_behind)
