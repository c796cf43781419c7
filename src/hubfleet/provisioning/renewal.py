"""The exchange by which a running member gets a new key, and the admin's side of it.

1. The admin sends RenewCertificate without a certificate. The member answers with a new public key.
2. The admin sends it again with the certificate for that key. The member stores both and confirms.
3. A roster change raises the member's accepted key generation, which revokes its earlier certificates.

Both answers are signed by the member and name the generation, so the peer that relays them can neither
obtain a certificate for a key of its own nor have a key revoked that has no successor.
"""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Annotated, TypeAlias

import msgspec
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding

from hubfleet.ledger.roster import PeerId
from hubfleet.provisioning.credentials import CertificateAuthority, choose_key_generation
from hubfleet.transport.channel import Message
from hubfleet.transport.credentials import CertificateKeyring
from hubfleet.transport.keyring import MAX_CERTIFICATE_BYTES, Signature, is_generation_accepted

SIGNATURE_PURPOSE = "renewal"
MAX_BATCH_SIZE = 256
RENEWAL_PERIOD_DAYS = 365
WARNING_DAYS = 30
SECONDS_PER_DAY = 86_400


class RenewCertificate(Message, frozen=True):
    peer_id: PeerId
    key_generation: Annotated[int, msgspec.Meta(ge=1, le=2**48)]
    certificate: Annotated[bytes, msgspec.Meta(max_length=MAX_CERTIFICATE_BYTES)] = b""


class RenewalReply(Message, frozen=True):
    public_key: bytes
    """An uncompressed point. Empty in the confirmation, which the new key signs."""
    signature: Signature


Outcome: TypeAlias = RenewalReply | str
"""The member's answer, or why there is none."""


def encode_reply_data(key_generation: int, public_key: bytes) -> bytes:
    return key_generation.to_bytes(8) + public_key


def compute_due_time(key_generation: int) -> float:
    """Return the Unix time by which a certificate should be renewed, or 0 for one without a date."""
    return key_generation / 1000 + RENEWAL_PERIOD_DAYS * SECONDS_PER_DAY if key_generation else 0.0


@dataclass
class RenewalResult:
    key_generations: dict[int, int] = field(default_factory=dict)
    """The members that have stored a new certificate, with its generation."""
    failures: dict[int, str] = field(default_factory=dict)


def renew_members(
    authority: CertificateAuthority,
    accepted_generations: Mapping[int, int],
    send_requests: Callable[[Sequence[RenewCertificate]], Sequence[Outcome]],
) -> RenewalResult:
    """Run steps 1 and 2 for the keys of accepted_generations, with MAX_BATCH_SIZE requests at a time."""
    keyring, result = CertificateKeyring(authority.certificate, authority), RenewalResult()

    def exchange(requests: Sequence[RenewCertificate]) -> list[tuple[RenewCertificate, bytes]]:
        """Return the requests with an authentic answer, and its public key."""
        answered = []
        for request, reply in zip(requests, send_requests(requests) if requests else (), strict=True):
            peer_id, generation = request.peer_id, request.key_generation
            if isinstance(reply, str):
                result.failures[peer_id] = reply
                continue
            data = encode_reply_data(generation, reply.public_key)
            signer = keyring.find_signer(SIGNATURE_PURPOSE, data, reply.signature)
            min_generation = generation if request.certificate else accepted_generations[peer_id]
            if (
                signer
                and signer.peer_id == peer_id
                and is_generation_accepted(signer.key_generation, signer.is_provisional, min_generation)
            ):
                if (
                    not request.certificate and signer.key_generation >= generation
                ):  # Issued by a clock ahead.
                    request = msgspec.structs.replace(request, key_generation=signer.key_generation + 1)
                answered.append((request, reply.public_key))
            else:
                result.failures[peer_id] = "the answer is not signed with the member's current key"
        return answered

    requests = [
        RenewCertificate(key, choose_key_generation(value)) for key, value in accepted_generations.items()
    ]
    for start in range(0, len(requests), MAX_BATCH_SIZE):
        installations = []
        for request, point in exchange(requests[start : start + MAX_BATCH_SIZE]):
            try:
                public_key = ec.EllipticCurvePublicKey.from_encoded_point(ec.SECP256R1(), point)
            except ValueError:
                result.failures[request.peer_id] = "the member's new public key is invalid"
                continue
            certificate = authority.issue_certificate(request.peer_id, request.key_generation, public_key)
            installations.append(
                msgspec.structs.replace(request, certificate=certificate.public_bytes(Encoding.DER))
            )
        for request, _ in exchange(installations):
            result.key_generations[request.peer_id] = request.key_generation
    return result
