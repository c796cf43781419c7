"""The virtual network."""

import random

import pytest

from simulator.config import FleetConfig, Site, create_sites
from simulator.loop import Scheduler, VirtualLoop
from simulator.network import NetworkInterface, VirtualNetwork


class RecordingHandler:
    def __init__(self, scheduler):
        self.scheduler = scheduler
        self.headers = []
        self.times = []
        self.close_count = 0

    def on_frame(self, connection, header, payload):
        self.headers.append(header)
        self.times.append(self.scheduler.now)

    def on_close(self, connection):
        self.close_count += 1


class NetworkFixture:
    def __init__(self, config):
        self.scheduler = Scheduler()
        self.network = VirtualNetwork(self.scheduler, config, random.Random(0))
        self.loop = VirtualLoop(self.scheduler, "all")
        self.interfaces = [
            NetworkInterface(self.network, index, self.loop) for index in range(config.peer_count)
        ]
        self.handlers = [RecordingHandler(self.scheduler) for _ in self.interfaces]
        for interface, handler in zip(self.interfaces, self.handlers, strict=True):
            self.loop.create_task(interface.listen(handler))

    def run_for(self, seconds):
        self.scheduler.run_until(self.scheduler.now + seconds)

    def start_connect(self, source_id, destination_id):
        task = self.loop.create_task(self.interfaces[source_id].connect(destination_id, "address"))
        self.run_for(1.0)
        return task

    def connect(self, source_id, destination_id):
        return self.start_connect(source_id, destination_id).result()


@pytest.fixture
def pair():
    return NetworkFixture(FleetConfig(create_sites(1, 1), connection_timeout=60.0, latency_jitter=3.0))


def test_frames_arrive_in_order_despite_jitter(pair):
    connection = pair.connect(0, 1)
    headers = [bytes([index]) for index in range(100)]
    for header in headers:
        connection.send(header)
    pair.run_for(1.0)
    assert pair.handlers[1].headers == headers
    assert pair.network.site_ports[0].sent.message_count == 100


def test_partition_delays_frames_until_the_heal(pair):
    connection = pair.connect(0, 1)
    cut_id = pair.network.partition([0], [1])
    connection.send(b"first")
    dial = pair.start_connect(1, 0)
    pair.run_for(10.0)
    assert (pair.handlers[1].headers, dial.done()) == ([], False)
    pair.network.heal(cut_id)
    connection.send(b"second")
    pair.run_for(20.0)
    assert pair.handlers[1].headers == [b"first", b"second"]
    assert dial.result().peer_id == 0


def test_long_partition_times_out_only_the_sender(pair):
    connection = pair.connect(0, 1)
    pair.network.partition([0], [1])
    connection.send(b"lost")
    pair.run_for(200.0)
    assert [handler.close_count for handler in pair.handlers] == [1, 0]


def test_one_way_partition_delivers_the_other_direction(pair):
    connection = pair.connect(0, 1)
    pair.network.partition([0], [1], is_one_way=True)
    connection.send(b"blocked")
    connection.remote.send(b"delivered")
    pair.run_for(1.0)
    assert [handler.headers for handler in pair.handlers] == [[b"delivered"], []]


def test_closed_interface_resets_connections_and_refuses_new_ones(pair):
    pair.connect(0, 1)
    pair.interfaces[1].close()
    with pytest.raises(ConnectionRefusedError):
        pair.connect(0, 1)
    assert pair.handlers[0].close_count == 1


def test_power_loss_is_noticed_only_by_sending_after_the_reboot(pair):
    connection = pair.connect(0, 1)
    pair.interfaces[1].lose_power()
    pair.run_for(30.0)
    assert pair.handlers[0].close_count == 0
    connection.send(b"probe")
    pair.run_for(1.0)
    assert pair.handlers[0].close_count == 1
    assert pair.handlers[1].headers == []


def test_connections_share_a_site_uplink_fairly_at_the_scaled_size():
    sites = (Site(2, uplink_mbit=8.0), Site(1))
    config = FleetConfig(sites, coordinates_per_peer=100, scaled_model_bytes=1_200_000, wan_latency=0.001)
    fixture = NetworkFixture(config)
    first, second = fixture.connect(0, 2), fixture.connect(1, 2)
    start_time = fixture.scheduler.now
    first.send(b"3 MB", bytes(3000))
    second.send(b"1 MB", bytes(1000))
    drain = fixture.loop.create_task(first.drain())
    fixture.run_for(3.9)
    assert not drain.done()
    fixture.run_for(0.2)
    assert drain.done()
    assert [time - start_time for time in fixture.handlers[2].times] == pytest.approx([2.0, 4.0], abs=0.01)
    assert fixture.network.site_ports[1].received.byte_count == pytest.approx(4e6, rel=1e-3)
