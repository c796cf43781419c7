"""One network namespace per site, behind a shaped modem.

    site [eth0] -- [lan] modem [wan] -- bridge "wan" (partitions)            \\  the switch namespace,
    site [api]  ----------------------- bridge "api" (unshaped, not counted) /  where the harness runs

The modem routes, so a packet has left its socket when it is queued. On the sender's own device, TCP small
queues would keep a deep queue from filling. See journal/testbed.md.
"""

import itertools
from collections.abc import Collection, Sequence
from contextlib import AbstractContextManager
from ipaddress import IPv4Address
from typing import Literal

from testbed.network.netns import Namespace
from testbed.network.provider import ByteCount, Site, SitePair

FRAME_BYTES = 1514
BURST_SECONDS = 0.005
MIN_BURST_FRAMES = 2
MIN_QUEUE_FRAMES = 32
FIRST_PORT = 7000  # Below the ephemeral range, so that no outgoing connection takes a stopped peer's port.


def _format_shaper(device: str, rate_mbit: float | None, queue_seconds: float) -> str:
    if rate_mbit is None:
        return f"qdisc add dev {device} root pfifo limit 10000"  # Only for its byte counter.
    bytes_per_second = rate_mbit * 125_000
    burst = max(MIN_BURST_FRAMES * FRAME_BYTES, round(bytes_per_second * BURST_SECONDS))
    limit = max(MIN_QUEUE_FRAMES * FRAME_BYTES, round(bytes_per_second * queue_seconds))
    return f"qdisc add dev {device} root tbf rate {round(rate_mbit * 1e6)}bit burst {burst} limit {limit}"


class _SiteNetwork:
    def __init__(self, index: int) -> None:
        self.index = index
        self.address = IPv4Address("10.1.0.1") + index
        self.modem_address = IPv4Address("10.2.0.1") + index
        self.api_address = IPv4Address("10.3.0.1") + index
        self.ports = itertools.count(FIRST_PORT)
        self.hosts = Namespace()
        self.modem = Namespace()


class NamespaceNetwork:
    """Each link queues queue_seconds of its rate in each direction, then drops."""

    def __init__(
        self, sites: Sequence[Site], queue_seconds: float = 0.1, congestion_control: str = "cubic"
    ) -> None:
        self._switch = Namespace()
        self._sites: dict[str, _SiteNetwork] = {}
        try:
            for index, site in enumerate(sites):
                self._sites[site.name] = _SiteNetwork(index)
            self._configure_switch()
            for site in sites:
                self._configure_modem(site, queue_seconds)
                self._configure_hosts(site, congestion_control)
        except BaseException:
            self.close()
            raise

    def _configure_switch(self) -> None:
        lines = ["link set lo up", "link add wan up type bridge", "link add api up type bridge"]
        lines.append("address add 10.3.255.254/16 dev api")
        for site in self._sites.values():
            for bridge, namespace in (("wan", site.modem), ("api", site.hosts)):
                port = f"{bridge}{site.index}"
                lines.append(f"link add {port} type veth peer name {bridge} netns {namespace.path}")
                lines.append(f"link set {port} master {bridge} up")
        self._switch.run_script("ip", lines)
        self._switch.run_script(
            "nft",
            [
                "add table bridge faults",
                "add set bridge faults blocked { type ipv4_addr . ipv4_addr; }",
                "add chain bridge faults forward { type filter hook forward priority 0; }",
                "add rule bridge faults forward ip saddr . ip daddr @blocked drop",
            ],
        )

    def _configure_modem(self, site: Site, queue_seconds: float) -> None:
        own = self._sites[site.name]
        lines = [
            f"link add lan type veth peer name eth0 netns {own.hosts.path}",
            "link set lan up",
            "link set wan up",
            f"address add {own.modem_address}/16 dev wan",
            f"address add {own.modem_address} peer {own.address} dev lan",
        ]
        others = (other for other in self._sites.values() if other is not own)
        lines += [f"route add {other.address} via {other.modem_address} dev wan" for other in others]
        own.modem.run_script("ip", lines)
        own.modem.set_sysctl("net/ipv4/ip_forward", "1")
        rates = {"wan": site.uplink_mbit, "lan": site.downlink_mbit}
        own.modem.run_script("tc", [_format_shaper(*link, queue_seconds) for link in rates.items()])

    def _configure_hosts(self, site: Site, congestion_control: str) -> None:
        own = self._sites[site.name]
        own.hosts.run_script(
            "ip",
            [
                "link set lo up",
                # Offload saves CPU. tbf splits a segment that exceeds its burst into frames.
                "link set eth0 gso_max_segs 16 up",
                f"address add {own.address} peer {own.modem_address} dev eth0",
                f"route add 10.1.0.0/16 via {own.modem_address} congctl {congestion_control}",
                "link set api up",
                f"address add {own.api_address}/16 dev api",
            ],
        )

    def allocate_addresses(self, site: str) -> tuple[str, str]:
        own = self._sites[site]
        return f"{own.address}:{next(own.ports)}", f"{own.api_address}:{next(own.ports)}"

    def get_namespace_path(self, site: str) -> str:
        return self._sites[site].hosts.path

    def enter_site(self, site: str) -> AbstractContextManager[None]:
        return self._sites[site].hosts.enter()

    def enter_management_network(self) -> AbstractContextManager[None]:
        return self._switch.enter()

    def block_pairs(self, pairs: Collection[SitePair]) -> None:
        lines = ["flush set bridge faults blocked"]
        if pairs:
            elements = (f"{self._sites[a].address} . {self._sites[b].address}" for a, b in pairs)
            lines.append(f"add element bridge faults blocked {{ {', '.join(elements)} }}")
        self._switch.run_script("nft", lines)  # One transaction: no packet passes between the two lines.

    def read_byte_count(self, site: str) -> ByteCount:
        qdiscs = self._sites[site].modem.read_qdiscs()
        return ByteCount(up=qdiscs["wan"]["bytes"], down=qdiscs["lan"]["bytes"])

    def read_shaper_mbit(self, site: str, direction: Literal["up", "down"]) -> float:
        """Return the rate that the kernel applies to one direction of a shaped link."""
        qdisc = self._sites[site].modem.read_qdiscs()["wan" if direction == "up" else "lan"]
        return qdisc["options"]["rate"] / 125_000

    def close(self) -> None:
        for site in self._sites.values():
            site.hosts.close()
            site.modem.close()
        self._sites.clear()
        self._switch.close()
