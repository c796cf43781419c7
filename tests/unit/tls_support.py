"""TlsNetwork endpoints of one fleet, in the test's own process and on loopback."""

import asyncio
import functools
import socket

import uvloop

from hubfleet.provisioning.credentials import CertificateAuthority
from hubfleet.transport.admission import LOWEST_EPOCH, Access
from hubfleet.transport.tls import TlsNetwork
from hubfleet.transport.tls_identity import create_context


class Endpoint:
    """One network, and the frame handler that records its events."""

    def __init__(self, peer_id, paths, address, **options):
        self.peer_id, self.paths, self.address = peer_id, paths, address
        self.network = TlsNetwork(address, *paths, **options)
        self.frames, self.closed = asyncio.Queue(), asyncio.Queue()

    def on_frame(self, connection, header, payload):
        if header == b"raise":
            raise ValueError("handler bug")
        self.frames.put_nowait((connection, bytes(header), payload))

    def on_close(self, connection):
        self.closed.put_nowait(connection)

    async def dial(self, other):
        return await self.network.connect(other.peer_id, other.address)

    def dial_blocking(self, other):
        """Return a blocking TLS socket, for tests that control the bytes on the stream."""
        context = create_context(*self.paths, is_server=False)
        return context.wrap_socket(socket.create_connection(("127.0.0.1", other.port), timeout=30))


class PermissiveDirectory:
    """An admission.MemberDirectory that accepts every certificate, with every peer at address."""

    ledger_epoch = installed_epoch = required_epoch = LOWEST_EPOCH
    is_outbound_only = False

    def __init__(self, address):
        self.address = address

    def get_access(self, peer_id, key_generation, is_provisional=False):
        return Access.MEMBER

    def get_address(self, peer_id):
        return self.address

    def get_name(self, peer_id):
        return str(peer_id)

    def get_removal_proof(self, peer_id):
        return b""

    def get_site(self, peer_id):
        return str(peer_id)

    def is_dialable(self, peer_id):
        return True

    def is_in_site(self, peer_id):
        return False


class Fleet:
    def __init__(self, directory):
        self.directory, self.authority = directory, CertificateAuthority.create(b"fleet")
        self.endpoints, self.reservations = [], []

    async def start_endpoint(self, host="127.0.0.1", issuer=None, **options):
        endpoint = self.create_endpoint(len(self.endpoints), 0, host, issuer, **options)
        await endpoint.network.listen(endpoint)
        return endpoint

    def create_endpoint(self, peer_id, key_generation=0, host="127.0.0.1", issuer=None, **options):
        credentials = (issuer or self.authority).issue_credentials(peer_id, key_generation)
        paths = [self.directory / f"{len(self.endpoints)}.{suffix}" for suffix in ("ca", "crt", "key")]
        paths[0].write_bytes(self.authority.encode_certificate())
        paths[1].write_bytes(credentials.encode_certificate())
        paths[2].write_bytes(credentials.encode_key())
        # A bound socket that does not listen keeps other processes from being assigned the port.
        reservation = socket.socket(socket.AF_INET6 if host == "[::1]" else socket.AF_INET)
        self.reservations.append(reservation)
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("::1" if host == "[::1]" else "127.0.0.1", 0))
        port = reservation.getsockname()[1]
        endpoint = Endpoint(peer_id, paths, f"{host}:{port}", **options)
        endpoint.port, endpoint.credentials = port, credentials
        self.endpoints.append(endpoint)
        return endpoint


def run_on_uvloop(test):
    @functools.wraps(test)
    def run_test(fleet, **arguments):
        async def run_and_close():
            loop_errors = []
            asyncio.get_running_loop().set_exception_handler(lambda _, context: loop_errors.append(context))
            try:
                async with asyncio.timeout(60):
                    await test(fleet, **arguments)
            finally:
                for endpoint in fleet.endpoints:
                    endpoint.network.close()
                for reservation in fleet.reservations:
                    reservation.close()
            await asyncio.sleep(0)
            assert not loop_errors

        uvloop.run(run_and_close())

    return run_test


async def wait_until(predicate):
    while not predicate():
        await asyncio.sleep(0.005)
