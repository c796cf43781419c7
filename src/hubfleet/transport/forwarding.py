"""Requests that other peers forward. Both ends sign, so that no intermediate peer can impersonate either."""

from collections.abc import Callable
from typing import Annotated, NamedTuple

import msgspec

from hubfleet.runtime.buffers import Buffer, compute_digest
from hubfleet.transport.admission import Access
from hubfleet.transport.channel import Message, RefusedError
from hubfleet.transport.keyring import Identity, Keyring, Signature

MAX_FORWARD_HOPS = 16
_REQUEST_PURPOSE, _REPLY_PURPOSE = "forwarded request", "forwarded reply"


class Forward(Message, frozen=True):
    """A request that is forwarded hop by hop until a peer can reach target."""

    origin: int
    target: int
    hops_left: Annotated[int, msgspec.Meta(le=MAX_FORWARD_HOPS)]
    type_name: str
    request: bytes
    signature: Signature
    extra_timeout: Annotated[float, msgspec.Meta(ge=0)] = 0.0
    """The argument of Messenger.call, which every hop applies. Like hops_left, it is not signed."""
    avoids_thin_dials: bool = False
    """No hop dials target across a thin link, unless it is the last one or a neighbour of target. Not signed."""


class ThinRoute(NamedTuple):
    """The peers on both sides of a thin link that carry a site's small requests, the preferred ones first."""

    near_hops: list[int]
    far_hops: list[int]


class ForwardReply(Message, frozen=True):
    response: bytes
    signature: Signature


class ForwardSigner:
    """The verify methods raise RefusedError."""

    def __init__(
        self, peer_id: int, keyring: Keyring, get_access: Callable[[int, int, bool], Access]
    ) -> None:
        self._peer_id = peer_id
        self._keyring = keyring
        self._get_access = get_access

    def sign_request(self, target: int, request: Message, payload: Buffer) -> Forward:
        type_name, encoded = type(request).__name__, msgspec.msgpack.encode(request)
        signature = self._keyring.sign(_REQUEST_PURPOSE, _encode_fields(payload, target, type_name, encoded))
        return Forward(self._peer_id, target, MAX_FORWARD_HOPS, type_name, encoded, signature)

    def verify_request(self, forward: Forward, payload: Buffer) -> Identity:
        data = _encode_fields(payload, forward.target, forward.type_name, forward.request)
        return self._verify_signer(forward.origin, _REQUEST_PURPOSE, data, forward.signature)

    def sign_reply(self, forward: Forward, response: object, payload: Buffer) -> ForwardReply:
        encoded = msgspec.msgpack.encode(response)
        data = _encode_fields(payload, forward.signature.value, encoded)
        return ForwardReply(encoded, self._keyring.sign(_REPLY_PURPOSE, data))

    def verify_reply(self, forward: Forward, reply: ForwardReply, payload: Buffer) -> None:
        data = _encode_fields(payload, forward.signature.value, reply.response)
        self._verify_signer(forward.target, _REPLY_PURPOSE, data, reply.signature)

    def _verify_signer(self, peer_id: int, purpose: str, data: bytes, signature: Signature) -> Identity:
        signer = self._keyring.find_signer(purpose, data, signature)
        if signer is None or signer.peer_id != peer_id:
            raise RefusedError(f"the {purpose} is not signed by peer {peer_id}")
        self.verify_access(signer)
        return signer

    def verify_access(self, signer: Identity) -> None:
        if self._get_access(*signer) is not Access.MEMBER:
            raise RefusedError(f"the roster does not accept the certificate of peer {signer.peer_id}")


def _encode_fields(payload: Buffer, *fields: object) -> bytes:
    return msgspec.msgpack.encode((compute_digest(payload), *fields))
