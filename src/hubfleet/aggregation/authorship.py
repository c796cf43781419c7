"""An update travels with its owner's signature, since relays submit the updates of other peers.

The signature covers the key, the sample count and the digests of the delta and of its encoding.
It stays out of the record.
"""

import msgspec

from hubfleet.aggregation.manifest import Manifest
from hubfleet.transport.channel import RefusedError
from hubfleet.transport.keyring import Keyring, Signature

_PURPOSE = "update"


def _list_messages(manifest: Manifest) -> list[bytes]:
    pairs = zip(manifest.updates, manifest.list_encoding_digests(), strict=True)
    return [msgspec.msgpack.encode(update) + encoding_digest for update, encoding_digest in pairs]


def sign_update(keyring: Keyring, manifest: Manifest) -> Signature:
    (message,) = _list_messages(manifest)
    return keyring.sign(_PURPOSE, message)


def verify_signatures(keyring: Keyring, manifest: Manifest) -> None:
    """Raise RefusedError unless the owner of each update made the signature with the same index.

    A superseded certificate is good enough: a second copy must stay valid through its owner's renewal.
    """
    updates, signatures = manifest.updates, manifest.signatures
    if len(signatures) != len(updates):
        raise RefusedError(f"a batch of {len(updates)} updates has {len(signatures)} signatures")
    for update, message, signature in zip(updates, _list_messages(manifest), signatures, strict=True):
        signer = keyring.find_signer(_PURPOSE, message, signature)
        if signer is None or signer.peer_id != update.peer:
            raise RefusedError(f"update {update.id} is not signed by peer {update.peer}")
