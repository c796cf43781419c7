"""A running peer's side of certificate renewal (provisioning/renewal.py), and the reminder to renew."""

import asyncio
import logging
import time
from collections.abc import Iterator

from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from hubfleet.context import PeerContext
from hubfleet.provisioning.key_store import replace_credentials
from hubfleet.provisioning.peer_directory import PeerDirectory
from hubfleet.provisioning.renewal import (
    SECONDS_PER_DAY,
    SIGNATURE_PURPOSE,
    WARNING_DAYS,
    RenewalReply,
    RenewCertificate,
    compute_due_time,
    encode_reply_data,
)
from hubfleet.runtime.buffers import Buffer
from hubfleet.transport.channel import RefusedError
from hubfleet.transport.credentials import CertificateKeyring, Credentials, generate_key, get_identity
from hubfleet.transport.messenger import Reply
from hubfleet.transport.network import Connection
from hubfleet.transport.tls import TlsNetwork

logger = logging.getLogger(__name__)

_FIRST_REMINDER_SECONDS = 60.0


def log_renewal_reminder(key_generation: int, unix_time: float) -> None:
    if compute_due_time(key_generation) - unix_time < WARNING_DAYS * SECONDS_PER_DAY:
        logger.warning("the certificate remains valid, but is due for `hubfleet certificates renew`")


class CertificateService(Collector):
    def __init__(
        self, context: PeerContext, directory: PeerDirectory, keyring: CertificateKeyring, network: TlsNetwork
    ) -> None:
        self._context = context
        self._directory = directory
        self._keyring = keyring
        self._network = network
        self._admission = context.messenger.admission
        self._admission.key_generation = get_identity(keyring.credentials.certificate).key_generation
        self._next_key = generate_key()
        """Exists in memory only until its certificate arrives, so no copy of the disk reveals it."""
        context.messenger.serve(RenewCertificate, self._serve_renewal)
        self._lock = asyncio.Lock()

    async def run(self) -> None:
        await asyncio.sleep(_FIRST_REMINDER_SECONDS)
        while True:
            log_renewal_reminder(self._admission.key_generation, time.time())
            await asyncio.sleep(SECONDS_PER_DAY)

    def collect(self) -> Iterator[Metric]:
        yield GaugeMetricFamily(
            "hubfleet_certificate_renewal_due_timestamp_seconds",
            "When this peer's certificate should be renewed, or 0 if it has no date. It keeps working.",
            compute_due_time(self._admission.key_generation),
        )
        yield CounterMetricFamily(
            "hubfleet_denied_connections",
            "Connections closed because the other peer was removed or its certificate was superseded.",
            self._admission.denied_connection_count,
        )
        yield CounterMetricFamily(
            "hubfleet_rate_limited_messages",
            "Messages of other peers that exceeded the rate limit.",
            self._admission.rate_limited_message_count,
        )

    async def _serve_renewal(self, sender: int, request: RenewCertificate, payload: Buffer) -> Reply:
        public_key = b""
        if request.certificate:
            async with self._lock:
                await self._install_certificate(request.certificate)
        else:
            public_key = self._next_key.public_key().public_bytes(
                Encoding.X962, PublicFormat.UncompressedPoint
            )
        data = encode_reply_data(request.key_generation, public_key)
        return RenewalReply(public_key, self._keyring.sign(SIGNATURE_PURPOSE, data)), b""

    async def _install_certificate(self, der: bytes) -> None:
        holder = self._keyring.verify_certificate(der)
        if holder is None or holder[0].peer_id != self._context.peer_id:
            raise RefusedError("the admin key has not issued this certificate to this peer")
        identity, public_key = holder
        certificate = x509.load_der_x509_certificate(der)
        if certificate == self._keyring.credentials.certificate:
            return
        if identity.key_generation <= self._admission.key_generation:
            raise RefusedError("the peer has a later certificate; check the clock of the admin's machine")
        if public_key != self._next_key.public_key():
            raise RefusedError("the certificate is for a key that the peer has lost in a restart")
        credentials = Credentials(certificate, self._next_key)
        await asyncio.to_thread(replace_credentials, self._directory, credentials)
        self._network.load_credentials()
        self._keyring.credentials, self._next_key = credentials, generate_key()
        self._admission.key_generation = identity.key_generation
        logger.info("renewed the certificate", extra={"key_generation": identity.key_generation})
        self._context.tasks.spawn(self._close_gradually(self._network.list_connections()))

    async def _close_gradually(self, connections: list[Connection]) -> None:
        """Otherwise the commit that revokes the old certificates would cut every link of the fleet at once."""
        for connection in connections:
            await asyncio.sleep(2 * self._context.heartbeat_interval / len(connections))
            connection.close()
