"""Neither the status line nor a site's tile is healthy while a reachable peer contributes nothing."""

import socket

from hubfleet.api.monitoring.views import Overview
from hubfleet.provisioning.peer_directory import PeerDirectory
from hubfleet.transport.address import parse_address
from hubfleet.transport.framing import encode_preamble
from hubfleet.transport.network import WIRE_VERSION
from hubfleet.transport.tls_identity import create_context
from tests.cluster.test_update_limits import run_round
from tests.cluster.workload import NO_COLLECT_TIMEOUT, wait_until


def fetch_overview(workload):
    return workload.fleet.clients[workload.fleet.names[0]]._get_json("/v1/overview", Overview)


def test_peers_without_a_trainer_are_named_until_they_submit(create_workload):
    workload = create_workload(peer_count=7, site_count=3, collect_timeout=3.0)
    workload.wait_for_round(0, *workload.fleet.names)
    whole, partial, idle = (site.peers for site in fetch_overview(workload).sites)
    assert "healthy" not in [site.state for site in fetch_overview(workload).sites]
    idle_names = sorted(partial[1:] + idle)

    def has_expected_diagnosis():
        overview = fetch_overview(workload)
        return overview.health.problems == [
            f"no trainer since the peer's start: {', '.join(idle_names)}"
        ] and [site.state for site in overview.sites] == ["healthy", "degraded", "degraded"]

    workload.run_rounds(2, whole + partial[:1])
    wait_until(has_expected_diagnosis, "the diagnosis")
    workload.run_rounds_until(lambda: fetch_overview(workload).health.level == "healthy", "the recovery")


def test_peer_whose_updates_are_rejected_is_not_called_clipped(create_workload):
    workload = create_workload(peer_count=5, site_count=5, collect_timeout=NO_COLLECT_TIMEOUT)
    for scale in (1.0, 1.0, 1e30):
        run_round(workload, [1, 1, 1, 1, scale])
    overview, problem = fetch_overview(workload), f"update rejected: {workload.fleet.names[-1]}"
    assert overview.rounds[-1].rejected_update_count == 1
    assert (overview.health.level, overview.health.problems) == ("degraded", [problem])
    assert [(site.state, site.problems) for site in overview.sites if site.problems] == [
        ("degraded", [problem])
    ]

    run_round(workload, [1] * 5)
    assert fetch_overview(workload).health.problems == []


def test_peer_of_another_release_is_named_with_its_wire_version(create_workload):
    workload = create_workload(peer_count=3, site_count=3)
    fleet = workload.fleet
    workload.run_rounds()
    fleet.stop(fleet.names[-1])
    observer, old = (PeerDirectory(fleet.get_peer_directory(name)) for name in fleet.names[::2])
    context = create_context(old.ca_path, old.certificate_path, old.key_path, is_server=False)
    problem = f"another release (wire protocol 7, not {WIRE_VERSION}): {fleet.names[-1]}"

    def is_named_after_connection():
        address = parse_address(observer.config.listen_address)
        with context.wrap_socket(socket.create_connection(address, timeout=30)) as tls_socket:
            tls_socket.sendall(encode_preamble(7))
            overview = fetch_overview(workload)
        return problem in overview.health.problems and problem in overview.sites[-1].problems

    wait_until(is_named_after_connection, "the status names the release")
    fleet.start(fleet.names[-1])
    wait_until(lambda: problem not in fetch_overview(workload).health.problems, "the peer is heard again")
