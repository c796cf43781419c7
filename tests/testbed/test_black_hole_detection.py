"""The diagnosis of a path, on real sockets whose packets nftables drops."""

from contextlib import closing

import pytest

from hubfleet.runtime.tasks import TaskOwner
from hubfleet.transport.messenger import Messenger
from simulator.keyring import SimulatedKeyring
from testbed.network.netns import Namespace
from tests.unit.tls_support import Fleet, PermissiveDirectory, run_on_uvloop

pytestmark = pytest.mark.usefixtures("require_namespaces")

REQUEST_TIMEOUT = 12.0


def is_black_hole_detected(directory, link_mtu, path_mtu, lossy_port_field=None, gso_max_segs=1):
    """With lossy_port_field, one direction loses every third small packet with data, as in a full queue."""
    verdicts = []

    @run_on_uvloop
    async def diagnose_path(fleet):
        endpoints = [fleet.create_endpoint(peer_id) for peer_id in (0, 1)]
        rules = [f"meta length > {path_mtu} drop"]
        if lossy_port_field:
            rules.append(
                f"tcp {lossy_port_field} {endpoints[1].port} meta length > 500 numgen inc mod 3 == 1 drop"
            )
        chain = "add chain ip path input { type filter hook input priority 0; }"
        namespace.run_script(
            "nft", ["add table ip path", chain, *(f"add rule ip path input {item}" for item in rules)]
        )
        directory = PermissiveDirectory(endpoints[1].address)
        client, server = (
            Messenger(
                item.peer_id,
                item.network,
                TaskOwner(),
                directory,
                REQUEST_TIMEOUT,
                SimulatedKeyring(item.peer_id),
            )
            for item in endpoints
        )
        await endpoints[0].network.listen(client)
        await endpoints[1].network.listen(server)
        with closing(await client._open_unverified(1, True)) as control:
            verdicts.append(await client.black_holes._drops_large_packets(control))

    with closing(Namespace()) as namespace, namespace.enter():
        namespace.run_script("ip", [f"link set lo mtu {link_mtu} gso_max_segs {gso_max_segs} up"])
        diagnose_path(Fleet(directory))
    return verdicts[0]


@pytest.mark.parametrize(("link_mtu", "path_mtu"), [(1500, 1400), (9000, 1500), (9000, 8000), (9000, 9000)])
def test_mismatch_is_detected_at_any_mtu(tmp_path, link_mtu, path_mtu):
    assert is_black_hole_detected(tmp_path, link_mtu, path_mtu) == (path_mtu < link_mtu)


@pytest.mark.parametrize("lossy_port_field", ["dport", "sport"])
def test_path_that_also_loses_small_packets_is_no_black_hole(tmp_path, lossy_port_field):
    assert not is_black_hole_detected(tmp_path, 1500, 1400, lossy_port_field)


def test_mismatch_is_detected_where_the_filter_precedes_the_segmentation(tmp_path):
    assert is_black_hole_detected(tmp_path, 1500, 1400, gso_max_segs=64)
