"""Which certificates a peer trusts, and how a certificate names a peer."""

import re
import ssl
from pathlib import Path
from typing import Any

from hubfleet.errors import ConfigurationError
from hubfleet.transport.keyring import Identity

HAS_POST_QUANTUM_GROUPS = ssl.OPENSSL_VERSION_INFO >= (3, 5)
"""From this version on, naming a key exchange group would turn the post-quantum default off."""
PROVISIONAL_UNIT = "provisional"
"""The organizational unit in the subject of a certificate with Identity.is_provisional."""
_COMMON_NAME_PATTERN = re.compile(r"peer-(0|[1-9][0-9]{0,4})")


def format_common_name(peer_id: int) -> str:
    return f"peer-{peer_id}"


def parse_identity(common_name: str, generation_qualifier: str | None, unit: str | None) -> Identity:
    """Raises ValueError. generation_qualifier is None in a certificate provisioned with store version 1."""
    match = _COMMON_NAME_PATTERN.fullmatch(common_name)
    if not match:
        raise ValueError(f"the certificate's common name {common_name!r} is not a peer id")
    return Identity(int(match[1]), int(generation_qualifier or 0), unit == PROVISIONAL_UNIT)


def get_remote_identity(tls_socket: ssl.SSLSocket) -> Identity:
    """Return who holds the verified certificate of the remote end. Raises ConnectionError without one."""
    certificate: Any = tls_socket.getpeercert() or {}
    attributes = dict(attribute for name in certificate.get("subject", ()) for attribute in name)
    try:
        return parse_identity(
            attributes.get("commonName", ""),
            attributes.get("generationQualifier"),
            attributes.get("organizationalUnitName"),
        )
    except ValueError as error:
        raise ConnectionError(str(error)) from error


def create_context(ca_path: Path, certificate_path: Path, key_path: Path, is_server: bool) -> ssl.SSLContext:
    """Return a TLS 1.3 context that requires a certificate from the fleet's CA and trusts no other CA."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if is_server else ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.check_hostname = False  # The peer id is checked instead, so an address can change.
    context.verify_mode = ssl.CERT_REQUIRED
    if is_server:
        context.num_tickets = 0
    elif not HAS_POST_QUANTUM_GROUPS:
        # A host's OpenSSL configuration may prefer P-384, which triples the CPU time of a handshake.
        context.set_ecdh_curve("prime256v1")
    try:
        context.load_verify_locations(ca_path)
    except OSError as error:
        raise ConfigurationError(f"cannot load the CA certificate {ca_path}: {error}") from error
    try:
        context.load_cert_chain(certificate_path, key_path)
    except OSError as error:
        raise ConfigurationError(
            f"cannot load the certificate {certificate_path} with the key {key_path}: {error}"
        ) from error
    return context
