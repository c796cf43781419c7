"""Random and truncated requests get a JSON error or a valid answer, never a 500, and crash no peer."""

import socket
from contextlib import suppress
from urllib.parse import quote

import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

from hubfleet.model.files import encode_weights
from tests.api.support import connect_api, create_delta, encode_request, send_request, wait_for_unused_round

SUBMIT_TARGET = "/v1/updates?base_round=0&sample_count=1"

seeded = settings(
    derandomize=True, database=None, deadline=None, max_examples=300, suppress_health_check=list(HealthCheck)
)
update_ids = st.builds(
    "{}-{}-{}".format,
    st.integers(0, 5) | st.integers(0, 99999),
    st.integers(0, 3) | st.integers(0, 10**15),
    st.binary(min_size=16, max_size=16).map(bytes.hex),
)
metrics = st.builds('{{"{}":{}}}'.format, st.text(max_size=70), st.floats() | st.integers())
values = st.one_of(
    st.integers(-1, 3).map(str), st.integers().map(str), st.text(), st.binary(), update_ids, metrics
).map(lambda value: quote(value, safe=""))
mutations = st.lists(st.tuples(st.integers(0, 700), st.binary(max_size=4), st.integers(0, 4)), max_size=3)


@pytest.fixture(scope="module")
def delta_file(fleet):
    return encode_weights(create_delta(fleet.clients[0], 0.001))


@pytest.fixture(autouse=True)
def check_peer_afterwards(fleet):
    yield
    wait_for_unused_round(fleet.clients[0])
    assert "Traceback" not in fleet.group.get_log_path(fleet.paths[0].name).read_text()


def check_response(response):
    assert response.status != 500
    if response.status >= 400:
        assert response.get_error_code()


def mutate_bytes(data, changes):
    for offset, inserted_bytes, removed_count in changes:
        data = data[:offset] + inserted_bytes + data[offset + removed_count :]
    return data


@seeded
@given(
    template=st.sampled_from(
        [
            *("/{}", "/v1/rounds/{}", "/v1/rounds/{}/model", "/v1/rounds/{}/holders", "/v1/updates/{}"),
            *("/v1/status?wait=0&min_round={}", "/v1/status?wait={}", "/v1/status?{}"),
        ]
    ),
    value=values,
)
def test_random_read_targets(fleet, template, value):
    check_response(send_request(fleet.paths[0], "GET", template.format(value)))


@seeded
@given(
    changed=st.dictionaries(st.sampled_from(["base_round", "sample_count", "metrics"]), values, max_size=2)
)
def test_random_update_parameters(fleet, delta_file, changed):
    query = {"base_round": 0, "sample_count": 1} | changed
    target = "/v1/updates?" + "&".join(f"{name}={value}" for name, value in query.items())
    check_response(send_request(fleet.paths[0], "POST", target, delta_file))


@seeded
@given(changes=mutations, size=st.none() | st.integers(0, 9000))
def test_mutated_and_truncated_update_files(fleet, delta_file, changes, size):
    body = mutate_bytes(delta_file, changes)[:size]
    response = send_request(fleet.paths[0], "POST", SUBMIT_TARGET, body)
    check_response(response)
    if len(body) != len(delta_file):
        assert response.status == 422


@seeded
@given(changes=mutations, size=st.integers(0, 9000), is_chunked=st.booleans())
def test_mutated_and_truncated_http(fleet, delta_file, changes, size, is_chunked):
    path = fleet.paths[0]
    if is_chunked:
        body = b"%x\r\n%s\r\n0\r\n\r\n" % (len(delta_file), delta_file)
        request = encode_request(
            path, "POST", SUBMIT_TARGET, body, Content_Length=None, Transfer_Encoding="chunked"
        )
    else:
        request = encode_request(path, "POST", SUBMIT_TARGET, delta_file)
    with connect_api(path) as connection, suppress(ConnectionError):
        connection.sendall(mutate_bytes(request, changes)[:size])
        # A server may drop a half-closed connection, so give it the chance to answer first.
        connection.settimeout(0.01)
        with suppress(TimeoutError):
            assert connection.recv(12)[9:] != b"500"
        with suppress(OSError):
            connection.shutdown(socket.SHUT_WR)
