"""The namespace network shapes, counts and partitions, and leaves the host's network alone."""

import asyncio
import itertools
import os
import socket
import time
from contextlib import ExitStack, closing, suppress

import pytest

from testbed.network.calibration import measure_link, open_connection
from testbed.network.namespaces import NamespaceNetwork, Placement
from testbed.network.netns import Namespace
from testbed.network.provider import ByteCount, Site

pytestmark = pytest.mark.usefixtures("require_namespaces")

SITES = [Site(name, 1) for name in "abc"]


def is_delivered(network: NamespaceNetwork, source: str, destination: str) -> bool:
    host, port = network.allocate_addresses(destination)[0].split(":")
    with network.enter_site(destination):
        receiver = socket.socket(type=socket.SOCK_DGRAM)
    with receiver, network.enter_site(source), socket.socket(type=socket.SOCK_DGRAM) as sender:
        receiver.bind((host, int(port)))
        receiver.settimeout(0.5)
        sender.sendto(b"x", (host, int(port)))
        with suppress(TimeoutError):
            return receiver.recv(1) == b"x"
    return False


@pytest.mark.parametrize("direction", ["up", "down"])
def test_link_limits_traffic_to_its_rate(direction: str) -> None:
    measurement = asyncio.run(measure_link(10, direction, queue_seconds=0.2, duration=2))

    assert measurement.configured_mbit == 10
    # How close the sender gets to the rate depends on the machine's load: `testbed calibrate` measures that.
    assert 5 < measurement.wire_mbit < 10.3
    assert 0.9 < measurement.payload_mbit / measurement.wire_mbit < 1
    assert measurement.loaded_round_trip_seconds > 0.05, "the queue did not fill"


def test_late_reading_of_the_counters_does_not_raise_the_measured_rate(monkeypatch) -> None:
    read_byte_count, delays = NamespaceNetwork.read_byte_count, iter([0, 0.3, 0])

    def read_late(network, site):
        time.sleep(next(delays))
        return read_byte_count(network, site)

    monkeypatch.setattr(NamespaceNetwork, "read_byte_count", read_late)

    assert asyncio.run(measure_link(10, "up", queue_seconds=0.2, duration=2)).wire_mbit < 10.3


def test_shaper_has_the_rate_of_each_direction() -> None:
    with closing(NamespaceNetwork([Site("a", 1, 2.5, 500)], queue_seconds=0.2)) as network:
        assert [network.read_shaper_mbit("a", direction) for direction in ("up", "down")] == [2.5, 500]


def test_partition_blocks_only_its_direction_and_heals() -> None:
    with closing(NamespaceNetwork(SITES)) as network:
        network.block_pairs([("a", "b")])

        assert not is_delivered(network, "a", "b")
        assert all(is_delivered(network, *pair) for pair in ("ba", "ac", "cb", "aa"))
        network.block_pairs([])
        assert is_delivered(network, "a", "b")


def test_nat_hides_its_site_and_drops_an_idle_flow() -> None:
    sites = [Site("open", 1), Site("nat", 1, is_outbound_only=True)]
    with closing(NamespaceNetwork(sites, nat_idle_seconds=3)) as network:
        inner, outer = open_connection(network, "nat", "open")
        with inner, outer:
            assert outer.getpeername()[0] != inner.getsockname()[0]
            inner.settimeout(1)
            time.sleep(4)
            outer.sendall(b"x")
            with pytest.raises(TimeoutError):
                inner.recv(1)


def test_only_bytes_between_sites_are_counted() -> None:
    size = 50_000
    with closing(NamespaceNetwork(SITES)) as network:
        for route in ("ab", "cc"):
            sender, receiver = open_connection(network, *route)
            with sender, receiver, receiver.makefile("rb") as stream:
                sender.sendall(bytes(size))
                assert len(stream.read(size)) == size

        a, b, c = (network.read_byte_count(site.name) for site in SITES)

    assert size * 1.04 < a.up < size * 1.2
    assert size * 1.04 < b.down < size * 1.2
    assert max(a.down, b.up, c.up, c.down) < size * 0.1


@pytest.mark.parametrize("mtu", [1500, 9000])
def test_site_on_several_machines_shares_one_link(mtu: int) -> None:
    size, sites = 100_000, [Site("split", 3, 50, 50), Site("whole", 1, 50, 50)]
    hosts_by_site = {"split": ["m0", "m1", "m2"], "whole": ["m1"]}
    endpoints = {f"m{index}": (f"127.0.0.{index + 1}", 4000 + index) for index in range(3)}
    with ExitStack() as stack:
        underlay = stack.enter_context(closing(Namespace()))
        underlay.run_script("ip", ["link set lo up"])
        with underlay.enter():
            networks = {
                host: stack.enter_context(
                    closing(
                        NamespaceNetwork(sites, mtu=mtu, placement=Placement(hosts_by_site, endpoints, host))
                    )
                )
                for host in endpoints
            }

        def send_bytes(source: tuple[str, str], destination: tuple[str, str]) -> None:
            host, port = networks[destination[0]].allocate_addresses(destination[1])[0].split(":")
            with networks[destination[0]].enter_site(destination[1]):
                listener = stack.enter_context(socket.create_server((host, int(port))))
            with networks[source[0]].enter_site(source[1]):
                sender = stack.enter_context(socket.create_connection((host, int(port)), 10))
            with listener.accept()[0] as receiver, receiver.makefile("rb") as stream:
                receiver.settimeout(10)
                sender.sendall(bytes(size))
                assert len(stream.read(size)) == size

        for source, destination in itertools.permutations(endpoints, 2):
            send_bytes((source, "split"), (destination, "split"))
        assert networks["m0"].read_byte_count("split") == ByteCount(0, 0)
        for host in endpoints:
            send_bytes((host, "split"), ("m1", "whole"))
        send_bytes(("m1", "whole"), ("m2", "split"))

        byte_count = networks["m0"].read_byte_count("split")
        assert 3 * size * 1.04 < byte_count.up < 3 * size * 1.2
        assert size * 1.04 < byte_count.down < size * 1.3
        assert networks["m1"].read_byte_count("split") is None
        payload_mbit = networks["m0"].read_shaper_mbit("split", "up") * (mtu - 52) / (mtu + 14)
        assert payload_mbit == pytest.approx(50 * 1448 / 1514, rel=1e-4)


def test_host_network_is_untouched_and_every_namespace_is_released() -> None:
    def read_host_state() -> tuple[object, ...]:
        return socket.if_nameindex(), os.readlink("/proc/thread-self/ns/net")

    before, descriptor_count = read_host_state(), len(os.listdir("/proc/self/fd"))

    with closing(NamespaceNetwork(SITES)):
        assert read_host_state() == before

    assert len(os.listdir("/proc/self/fd")) <= descriptor_count
