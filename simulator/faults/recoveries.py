"""Rule S11: recoveries that are rivals, repeated, interrupted or mistaken, and wiped peers that meet either side."""

from contextlib import suppress

from hubfleet.errors import HubfleetError
from hubfleet.ledger.change import sign_change
from hubfleet.transport.admission import PROOF_TIMEOUT_SECONDS
from simulator.faults import processes
from simulator.faults.context import Fault, FaultContext, Steps
from simulator.host import Host
from simulator.keyring import sign_as_admin
from simulator.recovery import RecoveryOperator

CLOCK_OFFSETS_SECONDS = (0.0, 0.0, 3600.0, -3600.0)
MIN_SURVIVOR_COUNT = 3


class RecoveryFaults:
    def __init__(self, operator: RecoveryOperator) -> None:
        self._operator = operator

    def get_weights(self) -> dict[Fault, float]:
        return {
            self.recover_after_loss: 3,
            self.recover_cut_off_sides: 3,
            self.recover_through_any_peer: 3,
            self.recover_removed_peers: 1,
            self.wipe_beside_other_branch: 3,
            processes.stop_targets: 2,
        }

    def recover_after_loss(self, context: FaultContext) -> Steps:
        """The lost peers return later, with or without their stores."""
        fleet, rng = context.fleet, context.rng
        survivors = context.sample_hosts(rng.choice((1, 2, 3, 3, 3, 4, fleet.quorum_size)))
        for host in (lost := fleet.list_other_hosts(survivors)):
            host.lose_power()
            if rng.random() < 0.15:
                host.wipe_disk()
        yield from self._run_command(context, rng.choice(survivors))
        yield context.draw_duration()
        yield from processes.restart_hosts(context, lost)

    def recover_cut_off_sides(self, context: FaultContext) -> Steps:
        """The operator takes the other side of a partition for lost, on one side or on both, and may correct that."""
        fleet, rng = context.fleet, context.rng
        side = context.sample_hosts(rng.randint(MIN_SURVIVOR_COUNT, len(fleet.hosts) // 2))
        others = [host for host in fleet.all_hosts if host not in side]
        cut_id = fleet.partition(side, others)
        for hosts in (side, others)[: rng.randint(1, 2)]:
            yield from self._run_command(context, rng.choice(hosts))
        yield context.draw_duration()
        fleet.heal_partition(cut_id)
        if rng.random() < 0.5:
            yield PROOF_TIMEOUT_SECONDS
            yield from self._run_command(context, rng.choice(fleet.list_other_hosts(side)))

    def recover_through_any_peer(self, context: FaultContext) -> Steps:
        for _ in range(context.rng.randint(1, 3)):
            yield from self._run_command(context, context.rng.choice(context.fleet.all_hosts))

    def recover_removed_peers(self, context: FaultContext) -> Steps:
        fleet = context.fleet
        via, *removed = context.sample_hosts(1 + MIN_SURVIVOR_COUNT)
        cut_id = fleet.partition(removed, [host for host in fleet.all_hosts if host not in removed])

        async def remove_members() -> None:
            peer_ids, ledger = tuple(host.id for host in removed), via.ledger
            with suppress(HubfleetError, ValueError):
                signed = sign_change(
                    ledger.roster,
                    ledger.round,
                    sign_as_admin,
                    removed=peer_ids,
                    abandoned_update_owners=peer_ids,
                )
                await via.peer.changes.submit(signed, 4 * context.round_time, skips_drain=True)

        if via.is_responsive:
            fleet.record_event("operator", f"removes {removed} through {via}")
            via.loop.spawn_task(remove_members(), "members remove")
        yield from self._run_command(context, removed[0])
        yield context.draw_duration()
        fleet.heal_partition(cut_id)

    def wipe_beside_other_branch(self, context: FaultContext) -> Steps:
        """The wiped peer first reaches only the peers of one epoch."""
        fleet = context.fleet
        started = [host for host in fleet.all_hosts if hasattr(host, "peer")]
        wiped, neighbour = context.rng.sample(started, 2)
        others = [
            host for host in started if host is not wiped and host.ledger.epoch != neighbour.ledger.epoch
        ]
        wiped.wipe_disk()
        cut_id = fleet.partition([wiped], others)
        wiped.start()
        yield 5 * context.heartbeat + context.draw_duration()
        fleet.heal_partition(cut_id)

    def _run_command(self, context: FaultContext, via: Host) -> Steps:
        """Run `hubfleet recover --yes`. The command may stop after the freeze, and any peer may crash meanwhile."""
        rng = context.rng
        yield rng.uniform(0.0, 2 * context.fleet.settings.failure_timeout)
        if not via.is_responsive:
            return
        command = self._operator.start_command(
            via,
            rng.choice(CLOCK_OFFSETS_SECONDS),
            stops_after_freeze=rng.random() < 0.2,
            adds_peers=rng.random() < 0.5,
        )
        loop, victim = via.loop, rng.choice(context.fleet.hosts) if rng.random() < 0.3 else None
        while not command.done() and via.loop is loop and via.is_responsive:
            if victim and victim.is_responsive and victim.get_status().suspension_reason:
                victim.crash_inside_disk_function(rng.randrange(12), rng.choice((Host.kill, Host.lose_power)))
                yield context.heartbeat
                victim.cancel_pending_faults()
                victim.start()
                victim = None
            yield context.heartbeat / 20


RECOVERY_FAULT_NAMES = frozenset(
    name for name in vars(RecoveryFaults) if name.startswith(("recover_", "wipe_"))
)
