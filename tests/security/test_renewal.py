"""`hubfleet certificates renew` on real processes, and who is locked out afterwards."""

import asyncio
import json
import shutil
import stat
import time
from concurrent.futures import ThreadPoolExecutor

import msgspec
from cryptography.hazmat.primitives.serialization import Encoding
from prometheus_client.parser import text_string_to_metric_families

from hubfleet.api.admin_client import AdminClient
from hubfleet.archive.history import Branch, GetCommit
from hubfleet.cluster.ports import reserve_ports
from hubfleet.provisioning.admin import AdminDirectory
from hubfleet.provisioning.credentials import CertificateAuthority
from hubfleet.provisioning.peer_directory import PeerDirectory
from hubfleet.provisioning.renewal import RENEWAL_PERIOD_DAYS, SECONDS_PER_DAY, RenewCertificate
from hubfleet.runtime.tasks import TaskOwner
from hubfleet.transport.messenger import Messenger
from hubfleet.transport.tls import TlsNetwork
from tests.api.support import send_request
from tests.compatibility.stored_fleet import FIXTURE_DIRECTORY, SITE_BY_PEER, copy_fixture, open_fleet
from tests.launcher.support import TIMEOUT_SECONDS, assert_error_line, run_command, run_fleet, wait_until
from tests.unit.tls_support import PermissiveDirectory

DUE_METRIC = "hubfleet_certificate_renewal_due_timestamp_seconds"


def run_renewal(peer_path, *arguments, admin_path=None):
    admin_path = admin_path or peer_path.parents[1] / "admin"
    options = ("--peer-directory", peer_path, "--admin-directory", admin_path)
    return run_command("certificates", "renew", *options, *arguments)


def read_metric(client, name):
    families = text_string_to_metric_families(client.get_metrics())
    return next(sample.value for family in families for sample in family.samples if sample.name == name)


def can_read_record(credentials_path, target_path):
    """Return whether the target serves round 0 to the holder of the credentials in credentials_path."""
    directory, target = PeerDirectory(credentials_path), PeerDirectory(target_path).config

    async def request_record(port):
        network = TlsNetwork(
            f"127.0.0.1:{port}", directory.ca_path, directory.certificate_path, directory.key_path
        )
        keyring = directory.read_keyring()
        messenger = Messenger(
            -1, network, TaskOwner(), PermissiveDirectory(target.listen_address), 30.0, keyring
        )
        await network.listen(messenger)
        try:
            return bool(await messenger.call(target.peer_id, GetCommit(Branch(0, None, b"")), msgspec.Raw))
        except ConnectionError:
            return False
        finally:
            network.close()

    with reserve_ports(1) as (port,):
        return asyncio.run(request_record(port))


def wait_for_full_round(fleet, peer_count):
    client = fleet.clients[0]
    min_round = client.wait_for_round(0, TIMEOUT_SECONDS).round + 1

    def is_latest_round_full():
        view = client.get_round(client.wait_for_round(min_round, TIMEOUT_SECONDS).round)
        return len({update.peer for update in view.updates}) == peer_count

    wait_until(is_latest_round_full)


def test_renewal_under_load_revokes_the_old_keys_and_waits_for_a_member_that_was_off(tmp_path):
    with run_fleet("noop", peers=5, round_period=0.1) as fleet:
        paths, names = fleet.paths, [path.name for path in fleet.paths]
        wait_for_full_round(fleet, 5)
        old_path = shutil.copytree(paths[1], tmp_path / "old", ignore=shutil.ignore_patterns("data"))
        assert can_read_record(old_path, paths[2])
        fleet.group.stop(names[4])

        start_time = time.time()
        result = run_renewal(paths[0], "--json")
        report = json.loads(result.stdout)
        assert (result.returncode, report["renewed"], list(report["failed"])) == (1, names[:4], names[4:])
        assert "1 of 5 certificates were not renewed and remain valid" in result.stderr
        fleet.clients[2].wait_for_round(report["round"], TIMEOUT_SECONDS)
        assert not can_read_record(old_path, paths[2]) and can_read_record(paths[1], paths[2])
        new_key_path = PeerDirectory(paths[1]).key_path
        assert new_key_path.read_bytes() != PeerDirectory(old_path).key_path.read_bytes()
        assert stat.S_IMODE(new_key_path.stat().st_mode) == 0o600
        issue_time = read_metric(fleet.clients[1], DUE_METRIC) - RENEWAL_PERIOD_DAYS * SECONDS_PER_DAY
        assert start_time <= issue_time <= time.time()

        # The returning peer has the old roster and an old certificate, and the restarted one a new one.
        fleet.group.stop(names[1])
        for name in (names[1], names[4]):
            fleet.group.start(name)
        wait_for_full_round(fleet, 5)
        assert json.loads(run_renewal(paths[3], "--json").stdout)["renewed"] == names[4:]
        assert "Renewed 0 of 0" in run_renewal(paths[3]).stdout
        wait_for_full_round(fleet, 5)

        logs = "".join(path.read_text() for path in (paths[0].parents[1] / "logs").iterdir())
        assert logs.count("renewed the certificate") == 5 and "locked out" not in logs
        for directory in map(PeerDirectory, [*paths, old_path]):
            assert directory.read_token() not in logs
            assert directory.key_path.read_text().splitlines()[2] not in logs


def test_only_the_admin_key_renews_and_bad_arguments_are_named(tmp_path):
    with run_fleet(round_period=0.2, collect_timeout=0.5) as fleet:
        directory = PeerDirectory(fleet.paths[1])
        certificate = directory.certificate_path.read_bytes()
        authority = AdminDirectory(fleet.paths[0].parents[1] / "admin").authority
        forgeries = {
            "has not issued this certificate": CertificateAuthority.create(b"").issue_credentials(1, 2**47),
            "this certificate to this peer": authority.issue_credentials(0, 2**47),
            "has a later certificate": authority.issue_credentials(1, 1),
            "for a key that the peer": authority.issue_credentials(1, 2**47),
        }
        client = AdminClient.from_peer_directory(fleet.paths[0])
        for expected_reason, credentials in forgeries.items():
            request = RenewCertificate(1, 2**47, credentials.certificate.public_bytes(Encoding.DER))
            assert expected_reason in client.send_renewal_requests([request])[0]
        for body, expected_status in ((b"[[1]]", 400), (b"\xff", 400), (bytes(2**20 + 1), 413)):
            assert send_request(fleet.paths[0], "POST", "/v1/certificates", body).status == expected_status
        assert (
            send_request(fleet.paths[0], "POST", "/v1/certificates", b"[]", Authorization=None).status == 401
        )

        copy_fixture(FIXTURE_DIRECTORY / "store-v1", tmp_path / "other")
        assert_error_line(
            run_renewal(fleet.paths[0], admin_path=tmp_path / "other" / "admin"), "another fleet"
        )
        assert_error_line(run_renewal(fleet.paths[0], "nobody"), "no member is named 'nobody'")
        assert_error_line(run_renewal(fleet.paths[0], "--older-than", "nan"), "--older-than")
        assert directory.certificate_path.read_bytes() == certificate


def test_fleet_of_the_first_release_is_renewed_with_its_own_admin_directory(tmp_path):
    copy_fixture(FIXTURE_DIRECTORY / "store-v1", tmp_path / "fleet")
    with open_fleet(tmp_path / "fleet") as fleet, ThreadPoolExecutor() as executor:
        fleet.start(*SITE_BY_PEER)
        fleet.wait_for_round(0)
        client = fleet.clients["a"]
        assert read_metric(client, DUE_METRIC) == 0
        renewal = executor.submit(run_renewal, tmp_path / "fleet" / "peers" / "a", "--json")
        while not renewal.done():
            base_round = client.get_status().round
            for name in SITE_BY_PEER:
                fleet.submit_update(name, base_round)
            fleet.wait_for_round(base_round + 1)
        assert json.loads(renewal.result().stdout)["renewed"] == list(SITE_BY_PEER)
        assert read_metric(client, DUE_METRIC) > time.time()


def test_repetition_renews_a_member_with_a_recent_certificate_that_was_off():
    with run_fleet("noop", peers=5, round_period=0.1) as fleet:
        path, absent_name = fleet.paths[0], fleet.paths[4].name
        wait_for_full_round(fleet, 5)
        assert run_renewal(path).returncode == 0
        fleet.group.stop(absent_name)
        assert absent_name in json.loads(run_renewal(path, "--older-than", "0", "--json").stdout)["failed"]
        fleet.group.start(absent_name)
        wait_for_full_round(fleet, 5)

        assert json.loads(run_renewal(path, "--json").stdout)["renewed"] == [absent_name]
        assert "Renewed 0 of 0" in run_renewal(path).stdout
