"""One network namespace per host, routed through the checker's own namespace.

Faults are nftables rules on the forward hook, so they never affect the clients' requests.
"""

import json
import re
import subprocess
from collections import Counter
from collections.abc import Iterable
from pathlib import Path

LARGE_PACKET_MATCH = "meta length > 1400"
RANDOM_QUARTER_MATCH = "numgen random mod 4 == 0"
NAT_IDLE_SECONDS = 10
TCP_IP_HEADER_BYTES = 52  # With timestamps.


def run_program(*arguments: object, input_text: str | None = None) -> str:
    result = subprocess.run(list(map(str, arguments)), input=input_text, capture_output=True, text=True)
    if result.returncode:
        raise RuntimeError(f"{arguments} exited with code {result.returncode}: {result.stderr[-500:]}")
    return result.stdout


class Network:
    """Requires new network and mount namespaces, whose end removes everything that it creates."""

    def __init__(self) -> None:
        if run_program("ip", "route").strip():
            raise RuntimeError("a scenario needs an empty network namespace: use the command `run`")
        self.addresses: dict[str, str] = {}
        Path("/run/netns").mkdir(exist_ok=True)
        run_program("mount", "-t", "tmpfs", "tmpfs", "/run/netns")
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        run_program("ip", "link", "set", "lo", "up")
        run_program(
            "nft", "add table ip faults; add chain ip faults links {type filter hook forward priority 0;}"
        )

    def add_host(self, host: str) -> str:
        """Return the address of `host`, and create its namespace if it is new."""
        if host not in self.addresses:
            subnet, device = f"10.200.{len(self.addresses)}", f"veth{len(self.addresses)}"
            router_commands = f"""netns add {host}
                link add name {device} type veth peer name eth0 netns {host}
                address add {subnet}.1/24 dev {device}
                link set {device} up"""
            host_commands = f"""link set lo up
                address add {subnet}.2/24 dev eth0
                link set eth0 up
                route add default via {subnet}.1"""
            run_program("ip", "-batch", "-", input_text=router_commands)
            run_program(*self.get_command_prefix(host), "ip", "-batch", "-", input_text=host_commands)
            self.addresses[host] = f"{subnet}.2"
        return self.addresses[host]

    def add_nat(self, hosts: Iterable[str]) -> None:
        """Masquerade a site. Nobody else can dial `hosts`, and an idle flow is lost without a reset."""
        site = f"{{ {', '.join(self.addresses[host] for host in hosts)} }}"
        commands = f"""add table ip nat
            add chain ip nat source {{type nat hook postrouting priority srcnat;}}
            add chain ip nat forward {{type filter hook forward priority 10;}}
            add chain ip nat input {{type filter hook input priority 0;}}
            add rule ip nat source ip saddr {site} ip daddr != {site} masquerade fully-random
            add rule ip nat forward ip saddr {site} ip daddr != {site} ct state invalid counter drop
            add rule ip nat forward ip saddr != {site} ip daddr {site} ct state new,invalid counter drop comment "dials"
            add rule ip nat input ct state invalid tcp sport & 1 == 0 drop\n"""  # The ports of the APIs are odd.
        run_program("nft", "-f", "-", input_text=commands)
        Path("/proc/sys/net/netfilter/nf_conntrack_tcp_timeout_established").write_text(str(NAT_IDLE_SECONDS))
        Path("/proc/sys/net/netfilter/nf_conntrack_tcp_loose").write_text("0")

    def count_nat_dials(self) -> int:
        """Return the packets that other sites have sent to the addresses behind a NAT."""
        rules = run_program("nft", "list chain ip nat forward")
        return sum(map(int, re.findall(r'packets (\d+) .* comment "dials"', rules)))

    def add_site_counters(self, hosts_by_site: dict[str, list[str]]) -> None:
        commands = ["add table ip sites", "add chain ip sites wan {type filter hook forward priority 20;}"]
        for name, hosts in hosts_by_site.items():
            site = f"{{ {', '.join(self.addresses[host] for host in hosts)} }}"
            for direction, local, remote in (("sent", "saddr", "daddr"), ("received", "daddr", "saddr")):
                match = f"ip {local} {site} ip {remote} != {site}"
                commands.append(f'add rule ip sites wan {match} counter comment "{name} {direction}"')
        run_program("nft", "-f", "-", input_text="\n".join([*commands, ""]))

    def read_site_counters(self) -> dict[str, int]:
        """Return the TCP payload bytes that have crossed each site's link, by "SITE sent" and "SITE received"."""
        rules = re.findall(
            r'packets (\d+) bytes (\d+) comment "(.*)"', run_program("nft", "list table ip sites")
        )
        return {key: int(size) - TCP_IP_HEADER_BYTES * int(packet_count) for packet_count, size, key in rules}

    def add_pair_counters(self) -> None:
        commands = """add table ip pairs
            add set ip pairs flows {type ipv4_addr . ipv4_addr; flags dynamic; size 65535;}
            add chain ip pairs links {type filter hook forward priority 20;}
            add rule ip pairs links add @flows {ip saddr . ip daddr counter}\n"""
        run_program("nft", "-f", "-", input_text=commands)

    def read_pair_counters(self) -> Counter[tuple[str, str]]:
        """Return the bytes of the IP packets that were forwarded, by the sending and the receiving host."""
        hosts = {address: name for name, address in self.addresses.items()}
        output = run_program("nft", "list set ip pairs flows")
        flows = re.findall(r"([\d.]+) \. ([\d.]+) counter packets \d+ bytes (\d+)", output)
        return Counter({(hosts[source], hosts[target]): int(size) for source, target, size in flows})

    def read_received_bytes(self, host: str) -> Counter[str]:
        """Return the bytes that the open connections of `host` have received, by the remote host."""
        hosts, counts = {address: name for name, address in self.addresses.items()}, Counter()
        output = run_program(*self.get_command_prefix(host), "ss", "-HOtin")
        for address, byte_count in re.findall(r"([\d.]+):\d+ +[a-z].*bytes_received:(\d+)", output):
            counts[hosts.get(address, address)] += int(byte_count)
        return counts

    def get_command_prefix(self, host: str) -> list[str]:
        return ["nsenter", f"--net=/run/netns/{host}"]

    def drop_packets(self, host_pairs: Iterable[tuple[str, str]], match: str = "") -> None:
        """Drop the packets from the first to the second host of each pair, if the nftables `match` holds."""
        pairs = ", ".join(
            {f"{self.addresses[source]} . {self.addresses[target]}" for source, target in host_pairs}
        )
        rule = f"add rule ip faults links ip saddr . ip daddr {{ {pairs} }} {match} counter drop\n"
        run_program("nft", "-f", "-", input_text=rule)

    def _list_link_ends(self, host: str) -> list[tuple[list[str], str, str]]:
        """Return the command prefix and device of each end, and the IP field with the remote address there."""
        return [
            ([], f"veth{list(self.addresses).index(host)}", "src"),
            (self.get_command_prefix(host), "eth0", "dst"),
        ]

    def limit_rate(
        self, host: str, rate_kbit: int, queue_seconds: int = 2, exempt_hosts: Iterable[str] = ()
    ) -> None:
        """Shape both directions of the link of `host`. The traffic of the clients and `exempt_hosts` is exempt."""
        exempt_addresses = [self.addresses[other] for other in exempt_hosts if other != host]
        exempt_addresses.append(self.addresses[host].removesuffix("2") + "1")
        for prefix, device, field in self._list_link_ends(host):
            commands = f"""qdisc add dev {device} root handle 1: htb default 1
                class add dev {device} parent 1: classid 1:1 htb rate {rate_kbit}kbit
                class add dev {device} parent 1: classid 1:2 htb rate 1gbit
                qdisc add dev {device} parent 1:1 bfifo limit {rate_kbit * 125 * queue_seconds}"""
            for address in exempt_addresses:
                commands += f"\nfilter add dev {device} parent 1: protocol ip u32 match ip {field} {address} flowid 1:2"
            run_program(*prefix, "tc", "-batch", "-", input_text=commands)

    def add_uplink_limit(self, host: str, rate_kbit: int, queue_bytes: int) -> None:
        """Shape what `host` sends to all other hosts. The traffic of the clients is exempt."""
        router_address = self.addresses[host].removesuffix("2") + "1"
        commands = f"""qdisc add dev eth0 root handle 1: htb default 1
            class add dev eth0 parent 1: classid 1:1 htb rate {rate_kbit}kbit
            class add dev eth0 parent 1: classid 1:2 htb rate 1gbit
            qdisc add dev eth0 parent 1:1 bfifo limit {queue_bytes}
            filter add dev eth0 parent 1: protocol ip u32 match ip dst {router_address} flowid 1:2"""
        run_program(*self.get_command_prefix(host), "tc", "-batch", "-", input_text=commands)
        run_program(*self.get_command_prefix(host), "ip", "link", "set", "eth0", "gso_max_segs", 8)

    def change_uplink_rate(self, host: str, rate_kbit: int) -> None:
        """Change one direction of a link that `limit_rate` or `add_uplink_limit` has shaped."""
        command = f"tc class change dev eth0 parent 1: classid 1:1 htb rate {rate_kbit}kbit"
        run_program(*self.get_command_prefix(host), *command.split())

    def remove_rate_limit(self, host: str) -> None:
        for prefix, device, _ in self._list_link_ends(host):
            run_program(*prefix, "tc", "qdisc", "delete", "dev", device, "root")

    def has_delayed_packets(self) -> bool:
        return bool(re.search(r"overlimits [1-9]", run_program("tc", "-s", "qdisc")))

    def disable_segmentation_offload(self) -> None:
        """Make losses and queues act on packets of the MTU, not on bursts of up to 64 KiB."""
        for host in self.addresses:
            run_program(*self.get_command_prefix(host), "ip", "link", "set", "eth0", "gso_max_segs", 1)

    def remove_rules(self) -> list[int]:
        """Remove every rule, and return the number of packets that each one dropped."""
        entries = json.loads(run_program("nft", "--json", "list chain ip faults links"))["nftables"]
        run_program("nft", "flush chain ip faults links")
        expressions = [item for entry in entries if "rule" in entry for item in entry["rule"]["expr"]]
        return [item["counter"]["packets"] for item in expressions if "counter" in item]
