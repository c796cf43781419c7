"""No API client can starve a round or another client."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress

import psutil
import pytest

from hubfleet.errors import UnavailableError
from tests.api.support import connect_api, create_delta, encode_request, send_request, wait_for_unused_round
from tests.launcher.support import TIMEOUT_SECONDS, run_fleet

PARAMETER_COUNT = 4_000_000  # More than the buffers of a socket hold.


@pytest.fixture(scope="module")
def fleet():
    with run_fleet(parameters=PARAMETER_COUNT, round_period=1.0, collect_timeout=2.0) as running_fleet:
        yield running_fleet


@contextmanager
def repeat_in_threads(function, thread_count):
    is_stopped = threading.Event()

    def repeat_call():
        while not is_stopped.is_set():
            function()

    with ThreadPoolExecutor(thread_count) as pool:
        futures = [pool.submit(repeat_call) for _ in range(thread_count)]
        try:
            yield
        finally:
            is_stopped.set()
    for future in futures:
        future.result()


@pytest.mark.parametrize(("upload_count", "head_start_bytes"), [(40, 0), (6, 2**20)])
def test_trickling_uploads_do_not_lock_out_a_submission(fleet, upload_count, head_start_bytes):
    path, client = fleet.paths[0], fleet.clients[0]
    delta = create_delta(client, 1e-3)
    target = "/v1/updates?base_round=0&sample_count=1"
    request = encode_request(
        path, "POST", target, bytes(head_start_bytes), Content_Length=4 * PARAMETER_COUNT
    )
    with ExitStack() as stack:
        connections = [stack.enter_context(connect_api(path)) for _ in range(upload_count)]
        for connection in connections:
            connection.sendall(request)

        def send_bytes():
            for connection in connections:
                with suppress(ConnectionError):
                    connection.send(b"\0")
            time.sleep(0.5)

        with repeat_in_threads(send_bytes, 1):
            # With timeout=0 the client does not retry after a 503.
            update_id = client.submit_update(
                delta, base_round=wait_for_unused_round(client), sample_count=1, timeout=0
            )
    assert client.get_update_status(update_id).state in ("deferred", "committed")


def test_slow_readers_do_not_lock_out_a_download(fleet):
    path, client = fleet.paths[0], fleet.clients[0]
    target = "/v1/rounds/0/model"
    with ExitStack() as stack:
        connections = [stack.enter_context(connect_api(path)) for _ in range(6)]
        for connection in connections:
            connection.sendall(encode_request(path, "GET", target))

        def read_bytes():
            for connection in connections[:4]:
                with suppress(ConnectionError):
                    connection.recv(50_000)
            time.sleep(0.2)

        with repeat_in_threads(read_bytes, 1):
            assert len(client.get_model_file(0)) > 4 * PARAMETER_COUNT


def test_long_polls_do_not_lock_out_a_request(fleet):
    path = fleet.paths[1]
    request = encode_request(path, "GET", "/v1/status?min_round=1000000&wait=60")
    with ExitStack() as stack:
        for _ in range(512):
            stack.enter_context(connect_api(path)).sendall(request)
            time.sleep(0.002)
        time.sleep(1)
        assert send_request(path, "GET", "/v1/status").status == 200


def test_abandoned_long_polls_release_their_memory():
    with run_fleet(round_period=500) as idle_fleet:
        path = idle_fleet.paths[0]
        process = psutil.Process(idle_fleet.group.get_pid(path.name))
        request = encode_request(path, "GET", "/v1/status?min_round=1000000&wait=60", Padding="x" * 8000)

        def abandon_polls(batch_count):
            for _ in range(batch_count):
                with ExitStack() as stack:
                    for _ in range(100):
                        stack.enter_context(connect_api(path)).sendall(request)
                    assert send_request(path, "GET", "/v1/status").status == 200
            return process.memory_info().rss

        resident_bytes = abandon_polls(10)
        assert abandon_polls(40) - resident_bytes < 20e6  # The headers alone have 32 MB.


def test_requests_for_holders_do_not_empty_the_rounds():
    with run_fleet("noop", peers=5, parameters=20_000_000, round_period=0, heartbeat_interval=2.0) as fleet:
        client, replica_counts = fleet.clients[0], []
        first_round = client.wait_for_round(1, TIMEOUT_SECONDS).round

        def request_holders():
            with suppress(UnavailableError):
                replica_counts.append(len(client.get_holders(0)))

        with repeat_in_threads(request_holders, 32):
            last_round = client.wait_for_round(first_round + 4, TIMEOUT_SECONDS).round

        rounds = [client.get_round(number) for number in range(first_round + 1, last_round + 1)]
        assert [len(view.updates) for view in rounds] == [5] * len(rounds)
        assert set(replica_counts) == {5}
