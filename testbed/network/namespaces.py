"""One network namespace per site, behind a shaped modem.

    site [eth0] -- [lan] modem [wan] -- bridge "wan" (partitions)            \\  the switch namespace,
    site [api]  ----------------------- bridge "api" (unshaped, not counted) /  where the harness runs

The modem routes, so a packet has left its socket when it is queued. On the sender's own device, TCP small
queues would keep a deep queue from filling. See journal/testbed.md.

On several machines, a VXLAN tunnel joins their "wan" bridges. A site then has a part, with a namespace, on each
machine that runs some of its peers. Its parts reach each other unshaped through a device "site" on that bridge.
Only the first part has a modem, and it routes for the others, so that the whole site shares one link.
"""

import itertools
from collections.abc import Collection, Mapping, Sequence
from contextlib import AbstractContextManager
from dataclasses import dataclass
from ipaddress import IPv4Address
from typing import Literal, TypeAlias

from testbed.network.netns import Namespace, run_script
from testbed.network.provider import ByteCount, Site, SitePair

ETHERNET_MTU = 1500
BURST_SECONDS = 0.005
MIN_BURST_FRAMES = 2
MIN_QUEUE_FRAMES = 32
FIRST_PORT = 7000  # Below the ephemeral range, so that no outgoing connection takes a stopped peer's port.
NAT_IDLE_SECONDS = 10
PRIVATE_ADDRESS = "192.168.1.2"  # On one machine, every site behind NAT has this address.
_ETHERNET_HEADER_BYTES = 14
_TCP_IP_HEADER_BYTES = 52

Endpoint: TypeAlias = tuple[str, int]
"""The IPv4 address and the UDP port of one machine's end of the tunnel."""


@dataclass(frozen=True)
class Placement:
    hosts_by_site: Mapping[str, Sequence[str]]
    """The machines that run each site's peers. The first has its modem."""
    endpoints: Mapping[str, Endpoint]
    local_host: str


class SitePart:
    """The addresses of one site's peers on one machine."""

    def __init__(self, index: int, site: str, host: str, first_part: "SitePart | None") -> None:
        self.index, self.site, self.host, self.first_part = index, site, host, first_part or self
        self.address = IPv4Address("10.1.0.1") + index
        self.modem_address = IPv4Address("10.2.0.1") + self.first_part.index
        self.api_address = IPv4Address("10.3.0.1") + index
        self.lan_address = IPv4Address("10.4.0.1") + index
        self._ports = itertools.count(FIRST_PORT)

    def allocate_addresses(self) -> tuple[str, str]:
        return f"{self.address}:{next(self._ports)}", f"{self.api_address}:{next(self._ports)}"


def build_parts(hosts_by_site: Mapping[str, Sequence[str]]) -> list[SitePart]:
    """Every machine derives the same addresses from the same hosts_by_site."""
    parts: list[SitePart] = []
    for site, hosts in hosts_by_site.items():
        first_index = len(parts)
        for host in hosts:
            parts.append(SitePart(len(parts), site, host, parts[first_index] if host != hosts[0] else None))
    return parts


def _format_mac(address: IPv4Address) -> str:
    return f"02:00:{address.packed.hex(':')}"


def _format_neighbor(address: IPv4Address, device: str) -> str:
    """Permanent entries need no broadcast through the tunnel, and do not count against gc_thresh3."""
    return f"neighbor replace {address} lladdr {_format_mac(address)} dev {device} nud permanent"


def _compute_payload_share(mtu: int) -> float:
    return (mtu - _TCP_IP_HEADER_BYTES) / (mtu + _ETHERNET_HEADER_BYTES)


class NamespaceNetwork:
    """Each link queues queue_seconds of its rate in each direction, then drops.

    A link carries the payload that it would with ETHERNET_MTU, whatever mtu is. With a placement, only the parts
    of its local_host are created.
    """

    def __init__(
        self,
        sites: Sequence[Site],
        queue_seconds: float = 0.1,
        congestion_control: str = "cubic",
        mtu: int = ETHERNET_MTU,
        placement: Placement | None = None,
        nat_idle_seconds: int = NAT_IDLE_SECONDS,
    ) -> None:
        placement = placement or Placement({site.name: [""] for site in sites}, {}, "")
        self._mtu, self._queue_seconds = mtu, queue_seconds
        self._sites = {site.name: site for site in sites}
        self._byte_scale = _compute_payload_share(ETHERNET_MTU) / _compute_payload_share(mtu)
        self._parts = build_parts(placement.hosts_by_site)
        self._local_parts = {part.site: part for part in self._parts if part.host == placement.local_host}
        self._switch = Namespace()
        self._hosts: dict[str, Namespace] = {}
        self._modems: dict[str, Namespace] = {}
        try:
            for name, part in self._local_parts.items():
                self._hosts[name] = Namespace()
                if part.first_part is part:
                    self._modems[name] = Namespace()
            self._configure_switch()
            if len(placement.endpoints) > 1:
                self._configure_tunnel(placement)
            for site in sites:
                if site.name in self._modems:
                    self._configure_modem(site, queue_seconds)
                if site.name in self._modems and site.is_outbound_only:
                    self._configure_nat(self._modems[site.name], nat_idle_seconds)
                if site.name in self._hosts:
                    self._configure_hosts(site, congestion_control)
        except BaseException:
            self.close()
            raise

    @property
    def management_path(self) -> str:
        """The namespace file that lets another process reach every local API address."""
        return self._switch.path

    def _list_siblings(self, part: SitePart) -> list[SitePart]:
        return [other for other in self._parts if other.site == part.site and other is not part]

    def _configure_switch(self) -> None:
        lines = ["link set lo up", "link add wan up type bridge", "link add api up type bridge"]
        lines.append("address add 10.3.255.254/16 dev api")
        for name, part in self._local_parts.items():
            cables = [("api", "api", self._hosts[name], part.api_address)]
            if name in self._modems:
                cables.append(("wan", "wan", self._modems[name], part.modem_address))
            if self._list_siblings(part):
                cables.append(("wan", "site", self._hosts[name], part.lan_address))
            for bridge, device, namespace, address in cables:
                port, options = f"{device}{part.index}", f"mtu {self._mtu} address {_format_mac(address)}"
                peer = f"peer name {device} {options} netns {namespace.path}"
                lines.append(f"link add {port} mtu {self._mtu} type veth {peer}")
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

    def _configure_tunnel(self, placement: Placement) -> None:
        """The tunnel's UDP socket stays in the caller's namespace, and closes with the switch."""
        targets = {host: f"dst {ip} port {port}" for host, (ip, port) in placement.endpoints.items()}
        del targets[placement.local_host]
        options = f"id 1 dstport {placement.endpoints[placement.local_host][1]} nolearning"
        run_script("ip", [f"link add tunnel mtu {self._mtu} netns {self._switch.path} type vxlan {options}"])
        self._switch.run_script("ip", ["link set tunnel master wan up"])
        lines = []
        for part in (part for part in self._parts if part.host in targets):
            for address in (part.lan_address, *([part.modem_address] if part.first_part is part else [])):
                lines.append(f"fdb add {_format_mac(address)} dev tunnel {targets[part.host]}")
        self._switch.run_script("bridge", lines)

    def _format_shaper(self, device: str, rate_mbit: float | None, queue_seconds: float) -> str:
        if rate_mbit is None:
            return f"qdisc add dev {device} root pfifo limit 10000"  # Only for its byte counter.
        bits_per_second, frame_bytes = rate_mbit * 1e6 * self._byte_scale, self._mtu + _ETHERNET_HEADER_BYTES
        burst = max(MIN_BURST_FRAMES * frame_bytes, round(bits_per_second / 8 * BURST_SECONDS))
        min_limit = MIN_QUEUE_FRAMES * (ETHERNET_MTU + _ETHERNET_HEADER_BYTES)
        limit = max(min_limit, round(bits_per_second / 8 * queue_seconds))
        return f"qdisc add dev {device} root tbf rate {round(bits_per_second)}bit burst {burst} limit {limit}"

    def _configure_modem(self, site: Site, queue_seconds: float) -> None:
        own, modem = self._local_parts[site.name], self._modems[site.name]
        peer = f"peer name eth0 mtu {self._mtu} netns {self._hosts[site.name].path}"
        lines = [
            f"link add lan mtu {self._mtu} type veth {peer}",
            "link set lan up",
            "link set wan up",
            f"address add {own.modem_address}/16 dev wan",
            f"address add {own.modem_address} peer {own.address} dev lan",
        ]
        others = [other for other in self._parts if other.site != site.name]
        lines += [_format_neighbor(other.modem_address, "wan") for other in others]
        lines += [f"route add {other.address} via {other.modem_address} dev wan" for other in others]
        lines += [
            f"route add {other.address} via {own.address} dev lan" for other in self._list_siblings(own)
        ]
        modem.run_script("ip", lines)
        modem.set_sysctl("net/ipv4/ip_forward", "1")
        rates = {"wan": site.uplink_mbit, "lan": site.downlink_mbit}
        modem.run_script("tc", [self._format_shaper(*link, queue_seconds) for link in rates.items()])

    def _configure_nat(self, modem: Namespace, idle_seconds: int) -> None:
        """A flow that has expired loses its packets in both directions, without a reset."""
        modem.run_script(
            "nft",
            [
                "add table ip nat",
                "add chain ip nat source { type nat hook postrouting priority srcnat; }",
                "add rule ip nat source oifname wan masquerade fully-random",
                "add chain ip nat forward { type filter hook forward priority 0; policy drop; }",
                "add rule ip nat forward ct state established,related accept",
                "add rule ip nat forward iifname lan ct state new accept",
                "add chain ip nat input { type filter hook input priority 0; policy drop; }",
            ],
        )
        modem.set_sysctl("net/netfilter/nf_conntrack_tcp_timeout_established", str(idle_seconds))
        modem.set_sysctl("net/netfilter/nf_conntrack_tcp_loose", "0")

    def _configure_hosts(self, site: Site, congestion_control: str) -> None:
        own, hosts = self._local_parts[site.name], self._hosts[site.name]
        lines = ["link set lo up", "link set api up", f"address add {own.api_address}/16 dev api"]
        if site.name in self._modems:
            gateway = own.modem_address
            # Offload saves CPU. tbf splits a segment that exceeds its burst into frames.
            lines.append(f"link set eth0 gso_max_segs {16 * ETHERNET_MTU // self._mtu} up")
            lines.append(f"address add {own.address} peer {own.modem_address} dev eth0")
        else:
            gateway = own.first_part.lan_address
            lines.append(f"address add {own.address} dev site")
        if siblings := self._list_siblings(own):
            lines += ["link set site up", f"address add {own.lan_address}/16 dev site"]
            lines += [_format_neighbor(other.lan_address, "site") for other in siblings]
            lines += [f"route add {o.address} via {o.lan_address} src {own.address}" for o in siblings]
            hosts.set_sysctl("net/ipv4/ip_forward", "1")
        if site.is_outbound_only:
            lines.append(f"address add {PRIVATE_ADDRESS} dev lo")
        for prefix in ("10.1.0.0/16", "10.2.0.0/16"):  # The second has the outer addresses of the NATs.
            lines.append(f"route add {prefix} via {gateway} src {own.address} congctl {congestion_control}")
        hosts.run_script("ip", lines)

    def allocate_addresses(self, site: str) -> tuple[str, str]:
        address, api_address = self._local_parts[site].allocate_addresses()
        if self._sites[site].is_outbound_only:
            address = f"{PRIVATE_ADDRESS}:{address.rpartition(':')[2]}"
        return address, api_address

    def _get_outer_address(self, site: str) -> IPv4Address:
        part = self._local_parts[site]
        return part.modem_address if self._sites[site].is_outbound_only else part.address

    def get_namespace_path(self, site: str) -> str:
        return self._hosts[site].path

    def enter_site(self, site: str) -> AbstractContextManager[None]:
        return self._hosts[site].enter()

    def enter_management_network(self) -> AbstractContextManager[None]:
        return self._switch.enter()

    def block_pairs(self, pairs: Collection[SitePair]) -> None:
        lines = ["flush set bridge faults blocked"]
        if pairs:
            elements = (f"{self._get_outer_address(a)} . {self._get_outer_address(b)}" for a, b in pairs)
            lines.append(f"add element bridge faults blocked {{ {', '.join(elements)} }}")
        self._switch.run_script("nft", lines)  # One transaction: no packet passes between the two lines.

    def set_links_connected(self, sites: Collection[str], is_connected: bool) -> None:
        """Unlike block_pairs, this needs only the modems of sites to be on this machine."""
        state = "forwarding" if is_connected else "disabled"
        ports = [f"wan{self._local_parts[site].index}" for site in sites]
        self._switch.run_script("bridge", [f"link set dev {port} state {state}" for port in ports])

    def scale_link(self, site: str, factor: float) -> None:
        rates = {"wan": self._sites[site].uplink_mbit, "lan": self._sites[site].downlink_mbit}
        lines = [
            self._format_shaper(key, factor * rate, self._queue_seconds)
            for key, rate in rates.items()
            if rate
        ]
        self._modems[site].run_script("tc", [line.replace("qdisc add", "qdisc change") for line in lines])

    def read_byte_count(self, site: str) -> ByteCount | None:
        """Return None if another machine has the modem of site."""
        if site not in self._modems:
            return None
        qdiscs = self._modems[site].read_qdiscs()
        return ByteCount(*(round(qdiscs[device]["bytes"] / self._byte_scale) for device in ("wan", "lan")))

    def read_shaper_mbit(self, site: str, direction: Literal["up", "down"]) -> float:
        """Return the rate that the kernel applies to one direction of a shaped link."""
        qdisc = self._modems[site].read_qdiscs()["wan" if direction == "up" else "lan"]
        return qdisc["options"]["rate"] / 125_000

    def close(self) -> None:
        for namespaces in (self._hosts, self._modems):
            while namespaces:
                namespaces.popitem()[1].close()
        self._switch.close()
