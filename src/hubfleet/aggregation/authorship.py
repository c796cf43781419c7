"""An update travels with its owner's signature, since relays submit the updates of other peers.

The signature covers the key, the sample count and the digest of the delta. It stays out of the record.
"""

from collections.abc import Sequence

import msgspec

from hubfleet.ledger.record import Update
from hubfleet.transport.channel import RefusedError
from hubfleet.transport.keyring import Keyring, Signature

_PURPOSE = "update"


def sign_update(keyring: Keyring, update: Update) -> Signature:
    return keyring.sign(_PURPOSE, msgspec.msgpack.encode(update))


def verify_signatures(keyring: Keyring, updates: Sequence[Update], signatures: Sequence[Signature]) -> None:
    """Raise RefusedError unless the owner of each update made the signature with the same index.

    A superseded certificate is good enough: a second copy must stay valid through its owner's renewal.
    """
    if len(signatures) != len(updates):
        raise RefusedError(f"a batch of {len(updates)} updates has {len(signatures)} signatures")
    for update, signature in zip(updates, signatures, strict=True):
        signer = keyring.find_signer(_PURPOSE, msgspec.msgpack.encode(update), signature)
        if signer is None or signer.peer_id != update.peer:
            raise RefusedError(f"update {update.id} is not signed by peer {update.peer}")
