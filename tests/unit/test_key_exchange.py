"""The key exchange group that a peer offers."""

import ssl
from contextlib import suppress

import pytest

from hubfleet.transport.tls_identity import HAS_POST_QUANTUM_GROUPS, create_context
from tests.unit.tls_support import Fleet


@pytest.mark.skipif(HAS_POST_QUANTUM_GROUPS, reason="this OpenSSL keeps its default groups")
@pytest.mark.parametrize("server_group", [None, "prime256v1"])
def test_client_offers_p256_and_needs_no_retry(tmp_path, server_group):
    fleet = Fleet(tmp_path)
    fleet.create_endpoint(0)
    fleet.reservations.pop().close()
    paths = [tmp_path / f"0.{suffix}" for suffix in ("ca", "crt", "key")]
    server_context = create_context(*paths, is_server=True)
    if server_group:
        server_context.set_ecdh_curve(server_group)
    to_server, to_client = ssl.MemoryBIO(), ssl.MemoryBIO()
    server = server_context.wrap_bio(to_server, to_client, server_side=True)
    client = create_context(*paths, is_server=False).wrap_bio(to_client, to_server)

    for end in (client, server):
        with suppress(ssl.SSLWantReadError):
            end.do_handshake()
    client.do_handshake()  # Raises SSLWantReadError after a HelloRetryRequest.
    server.do_handshake()

    assert client.version() == server.version() == "TLSv1.3"
