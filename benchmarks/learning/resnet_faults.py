"""F1 to F3 at fixed rounds, so that two runs of a PyTorch task lack the same updates."""

from collections.abc import Mapping, Sequence
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from benchmarks.learning.resnet_aggregators import CommittedRound, PeerFleet, Submission
from testbed.scenario import NetworkTable

OUTAGE_ROUND_COUNT = 5
CUT_OFF_SITES, RESTARTED_SITES = ("c", "d"), ("a",)


class FaultyPeerFleet(PeerFleet):
    """F1, F2 and F3 begin after a quarter, a half and three quarters of round_count. Needs root."""

    network_table = NetworkTable(provider="namespaces")

    def __init__(
        self,
        initial_model: bytes,
        stack: ExitStack,
        directory: Path,
        settings_fields: Mapping[str, Any],
        round_count: int,
    ) -> None:
        super().__init__(initial_model, stack, directory, settings_fields)
        self._hub_round, self._partition_round, self._restart_round = (
            round_count * n // 4 for n in (1, 2, 3)
        )

    def _list_peers(self, sites: Sequence[str]) -> list[str]:
        return [name for name, site in self._fleet.site_by_peer.items() if site in sites]

    def _kill_peers(self, *names: str) -> None:
        self._fleet.kill(*names)
        self._absent_peers.update(names)

    def _restart_absent_peers(self) -> None:
        self._fleet.start(*self._absent_peers)
        self._absent_peers.clear()

    def _kill_busiest_hub(self, submissions: Sequence[Submission]) -> None:
        """The first submission follows the kill, so the round is open until then."""
        last, *others = submissions
        self._submit_updates(others)
        hubs = [name for name in self._clients[last.peer].get_status().hubs if name != last.peer]
        self._kill_peers(max(hubs, key=lambda name: self._clients[name].get_status().held_update_count))
        self._submit_updates([last])

    def _cut_off_sites(self, submissions: Sequence[Submission]) -> None:
        """Their updates for this round arrive when the partition heals."""
        peers, others = (
            self._list_peers(CUT_OFF_SITES),
            {*self._fleet.site_by_peer.values()} - {*CUT_OFF_SITES},
        )
        self._fleet.network.block_pairs([p for a in CUT_OFF_SITES for b in others for p in ((a, b), (b, a))])
        self._submit_updates(item for item in submissions if item.peer in peers)
        self._absent_peers.update(peers)

    def commit_round(self, round_number: int, submissions: Sequence[Submission]) -> CommittedRound:
        self._wait_for_round(round_number - 1)
        if round_number == self._hub_round:
            self._kill_busiest_hub(submissions)
            committed = self._fetch_round(round_number)
            self._restart_absent_peers()
            return committed
        if round_number == self._partition_round:
            self._cut_off_sites(submissions)
        elif round_number == self._partition_round + OUTAGE_ROUND_COUNT:
            self._fleet.network.block_pairs([])
            self._absent_peers.clear()
        elif round_number == self._restart_round:
            self._kill_peers(*self._list_peers(RESTARTED_SITES))
        elif round_number == self._restart_round + OUTAGE_ROUND_COUNT:
            self._restart_absent_peers()
        return super().commit_round(round_number, submissions)
