"""Every route of the HTTP API, and its refusals, on real peers."""

import hashlib
import json
import time

import numpy as np
import pytest
from prometheus_client.parser import text_string_to_metric_families

from hubfleet.model.files import encode_weights
from tests.api.support import (
    create_delta,
    send_request,
    wait_for_unused_round,
)
from tests.launcher.support import wait_until

SUBMIT_TARGET = "/v1/updates?base_round=0&sample_count=1"


def test_status_is_public_and_has_the_documented_fields(fleet):
    status = json.loads(send_request(fleet.paths[0], "GET", "/v1/status", Authorization=None).body)
    assert status.keys() >= {
        *("peer", "site", "state", "is_voter", "round", "model_hash", "hubs", "coordinator", "roles"),
        *("held_update_count", "trainer_error"),
    }
    assert (status["peer"], status["trainer_error"]) == (fleet.paths[0].name, None)


def test_long_poll_returns_at_the_round_or_after_the_wait(fleet):
    min_round = fleet.clients[0].get_status().round + 2
    response = send_request(fleet.paths[0], "GET", f"/v1/status?min_round={min_round}&wait=60")
    assert json.loads(response.body)["round"] >= min_round
    start_time = time.monotonic()
    assert send_request(fleet.paths[0], "GET", "/v1/status?min_round=1000000&wait=0.3").status == 200
    assert time.monotonic() - start_time >= 0.25


@pytest.mark.parametrize("authorization", [None, "", "Bearer", "Bearer wrong", "Bearer é", "Basic {token}"])
def test_other_routes_need_the_token(fleet, authorization):
    path = fleet.paths[0]
    header = authorization and authorization.format(token=(path / "api.token").read_text())
    for method, target in [
        *(("GET", f"/v1/rounds/0{suffix}") for suffix in ("", "/model", "/holders")),
        *(("GET", target) for target in ("/v1/overlay", "/v1/updates", "/v1/updates/x")),
        ("POST", SUBMIT_TARGET),
    ]:
        response = send_request(path, method, target, Authorization=header)
        assert (response.status, response.get_error_code()) == (401, "unauthorized")


def test_wrong_token_is_named_as_the_cause(fleet):
    response = send_request(fleet.paths[0], "GET", "/v1/overlay", Authorization="Bearer other")
    assert b"the token is not the api.token" in response.body


def test_round_routes_agree_with_each_other(fleet):
    client = fleet.clients[0]
    round_number = wait_for_unused_round(client)
    view = client.get_round(round_number)
    model_file = send_request(fleet.paths[0], "GET", f"/v1/rounds/{round_number}/model").body
    assert hashlib.sha256(model_file).hexdigest() == view.model_hash
    assert view.parent_hash == client.get_round(round_number - 1).record_hash
    names = [path.name for path in fleet.paths]
    wait_until(lambda: sorted(client.get_holders(round_number)) == names)
    assert sorted(client.get_overlay().links) == names[1:]


@pytest.mark.parametrize(
    ("method", "target", "expected_status"),
    [
        ("GET", "/missing", 404),
        ("DELETE", "/v1/status", 405),
        ("GET", "/v1/rounds/999999", 404),
        ("GET", "/v1/rounds/999999/model", 404),
        ("GET", "/v1/rounds/999999/holders", 404),
        ("GET", "/v1/rounds/-1", 404),
        ("GET", "/v1/updates/not-an-id", 404),
        *(("GET", f"/v1/rounds/{text}", 400) for text in ("+0", "0_0", "0.0", "%200", "0%0A", "%D9%A0")),
        *(
            ("GET", f"/v1/status?{query}", 400)
            for query in ("wait=nan", "wait=61", "min_round=-1", "round=1")
        ),
        ("POST", "/v1/updates?base_round=0", 400),
        ("POST", SUBMIT_TARGET + "&sample_count=2", 400),
        *(("POST", f"{SUBMIT_TARGET}&metrics={text}", 400) for text in ("[]", '{"a":NaN}', '{"a":1e999}')),
        *(("POST", f"{SUBMIT_TARGET}&base_record_hash={text}", 400) for text in ("", "ab", "g" * 32)),
        *(("POST", f"/v1/updates?base_round=0&sample_count={count}", 422) for count in (0, -1, 2**64)),
        *(("POST", f"/v1/updates?base_round={number}&sample_count=1", 422) for number in (-1, 999999)),
        ("GET", "/v1/status extra", 400),
    ],
)
def test_errors_are_json(fleet, method, target, expected_status):
    body = encode_weights(create_delta(fleet.clients[0], 0)) if method == "POST" else b""
    response = send_request(fleet.paths[0], method, target, body)
    assert response.status == expected_status, response.body
    assert response.get_error_code()


@pytest.mark.parametrize(
    "change_tensor",
    [lambda x: x * np.nan, lambda x: x * np.inf, lambda x: x[1:], lambda x: x.astype(np.float64)],
)
def test_invalid_tensor_is_named(fleet, change_tensor):
    delta = create_delta(fleet.clients[0], 1)
    delta["hidden.weight"] = change_tensor(delta["hidden.weight"])
    response = send_request(fleet.paths[0], "POST", SUBMIT_TARGET, encode_weights(delta))
    assert response.status == 422 and b"hidden.weight" in response.body


def test_large_body_is_refused_from_its_header_or_while_it_streams(fleet):
    response = send_request(fleet.paths[0], "POST", SUBMIT_TARGET, Content_Length=10**12)
    assert (response.status, response.get_error_code()) == (413, "body_too_large")
    unterminated_body = b"200000\r\n" + bytes(0x200000)
    response = send_request(
        fleet.paths[0],
        "POST",
        SUBMIT_TARGET,
        unterminated_body,
        Content_Length=None,
        Transfer_Encoding="chunked",
    )
    assert response.status == 413


def test_metrics_count_traffic_and_each_update_once(fleet):
    def read_samples():
        text = send_request(fleet.paths[1], "GET", "/metrics", Authorization=None).body.decode()
        families = text_string_to_metric_families(text)
        return {(s.name, *s.labels.values()): s.value for family in families for s in family.samples}

    client, count_key = fleet.clients[1], ("hubfleet_update_latency_seconds_count",)
    delta, base_round = create_delta(client, 0.01), wait_for_unused_round(client)
    for _ in range(2):
        client.submit_update(delta, base_round=base_round, sample_count=1)
        wait_until(lambda: read_samples()[count_key] > 0)
    client.wait_for_round(client.get_status().round + 2)
    samples = read_samples()
    assert samples[count_key] == 1 and samples["hubfleet_update_latency_seconds_sum",] > 0
    assert samples["hubfleet_round",] > base_round and samples["hubfleet_sent_bytes_total",] > 0
    assert (samples["hubfleet_state", "active"], samples["hubfleet_state", "isolated"]) == (1, 0)


def test_large_renewal_request_has_the_documented_error_code(fleet):
    response = send_request(fleet.paths[0], "POST", "/v1/certificates", bytes(2**20 + 1))
    assert (response.status, response.get_error_code()) == (413, "body_too_large")
