"""`hubfleet upgrade`, with late installations, power cuts during the switch, and a commit that one host learns."""

import asyncio
from collections.abc import Callable, Iterable
from contextlib import suppress

from hubfleet.errors import HubfleetError
from hubfleet.ledger.change import sign_change
from hubfleet.upgrade.proof import Release, decode_release, is_order, sign_order
from simulator import store
from simulator.faults.changes import disturb_change
from simulator.faults.context import FaultContext, Steps
from simulator.fleet import Fleet
from simulator.host import Host
from simulator.keyring import sign_as_admin
from simulator.operator import CHANGE_TIMEOUT_SECONDS, Operator
from simulator.releases import FIRST_RELEASE, SimulatedInstallation

COMMIT_WAIT_HEARTBEATS = 20


class Upgrades:
    """Gives the hosts releases, and checks that none starts early. Construct it before any host starts."""

    def __init__(self, fleet: Fleet, operator: Operator | None) -> None:
        """operator is None in a run with several histories."""
        self.committed = {FIRST_RELEASE}
        self.decided = {FIRST_RELEASE}
        """The releases with a committed decision or order."""
        self.on_commit: Callable[[Host], object] = lambda host: None
        """Called with the first host that learns of each upgrade, before any frame about it arrives."""
        self._fleet = fleet
        self._operator = operator
        self._latest_release = FIRST_RELEASE
        for host in fleet.all_hosts:
            rng = fleet.create_rng(f"{host.name}/releases")
            host.installation = SimulatedInstallation(host.disk, fleet.settings.heartbeat_interval, rng)
        fleet.start_callbacks.append(self._on_start)
        fleet.rename_callbacks.append(
            lambda host, path: path == store.STATE_PATH and host.installation.record_state_write()
        )

    def _on_start(self, host: Host) -> None:
        if (release := host.installation.running) not in self.decided & host.installation.installed:
            self._fleet.scheduler.report_violation("upgrade", f"{host} starts release {release} early")
        host.peer.components.context.roster_changed.subscribe(lambda: self._record_commits(host))

    def _record_commits(self, host: Host) -> None:
        for entry in host.ledger.changes:
            order = entry.signed.decode().upgrade
            self.decided.add(decode_release(order))
            if is_order(order):
                host.installation.known = max(host.installation.known, decode_release(order))
            if is_order(order) and any(decode_release(order)) and decode_release(order) not in self.committed:
                self.committed.add(decode_release(order))
                for other in self._fleet.all_hosts:
                    other.installation.required = max(self.committed)
                self._fleet.record_fault("operator", f"{host} learns of release {decode_release(order)}")
                self.on_commit(host)

    def install_release(self, hosts: Iterable[Host], release: Release) -> None:
        for host in (hosts := list(hosts)):
            host.installation.installed.add(release)
        self._fleet.record_fault("operator", f"installs release {release} on {hosts}")

    def submit_order(self, via: Host, release: Release) -> None:
        ledger, order = via.ledger, sign_order(release, via.ledger.epoch.generation, sign_as_admin)
        if self._operator:
            self._operator.submit(via, self._operator.sign_change(via, upgrade=order))
            return

        async def submit_change() -> None:
            with suppress(HubfleetError):
                signed = sign_change(ledger.roster, ledger.round, sign_as_admin, upgrade=order)
                await via.peer.changes.submit(signed, CHANGE_TIMEOUT_SECONDS)

        via.loop.spawn_task(submit_change(), "operator")

    def _list_usable_hosts(self) -> list[Host]:
        if self._operator:
            return self._operator.list_current_hosts()
        return [host for host in self._fleet.all_hosts if host.is_responsive]

    async def _check_survey(self, via: Host) -> None:
        await asyncio.sleep(self._fleet.settings.heartbeat_interval)
        for peer_id, report in (await via.installation.survey.collect_reports()).items():
            installed = set(map(str, self._fleet.all_hosts[peer_id].installation.installed))
            if not installed.issuperset((report.release, *report.staged_releases)):
                self._fleet.scheduler.report_violation("upgrade", f"p{peer_id} lacks a release of {report}")

    def upgrade_fleet(self, context: FaultContext) -> Steps:
        """The order is signed even where the command would refuse, which is the harder case."""
        fleet, rng = context.fleet, context.rng
        if not (hosts := self._list_usable_hosts()):
            return
        release = self._latest_release = Release(1, self._latest_release.minor + 1, 0)
        late_hosts = context.sample_hosts(rng.randint(0, len(fleet.hosts) // 4))
        self.install_release((host for host in fleet.all_hosts if host not in late_hosts), release)
        via = rng.choice(hosts)
        via.loop.spawn_task(self._check_survey(via), "survey")
        self.submit_order(via, release)
        yield from rng.choice((disturb_change, self._isolate_first_host, self._cut_power))(context)
        yield context.draw_duration()
        self.install_release(late_hosts, release)

    def _isolate_first_host(self, context: FaultContext) -> Steps:
        fleet, cut_ids = context.fleet, []
        self.on_commit = lambda host: (
            context.is_active and cut_ids.append(fleet.partition([host], fleet.list_other_hosts([host])))
        )
        yield 3 * context.heartbeat + context.draw_duration()
        self.on_commit = lambda host: None
        for cut_id in cut_ids:
            fleet.heal_partition(cut_id)

    def _cut_power(self, context: FaultContext) -> Steps:
        commit_count = len(self.committed)
        for _ in range(10 * COMMIT_WAIT_HEARTBEATS):
            if len(self.committed) == commit_count:
                yield context.heartbeat / 10
        hosts = context.sample_hosts(context.rng.randint(1, len(context.fleet.hosts)))
        for host in hosts:
            yield context.rng.uniform(0.0, context.heartbeat / len(hosts))
            host.lose_power()
        yield context.draw_duration()
        for host in hosts:
            host.start()
