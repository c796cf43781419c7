"""The bytes in which any two releases exchange the proof of an upgrade. No release may change them."""

from unittest.mock import Mock

import pytest
from cryptography import x509
from hypothesis import given, settings
from hypothesis import strategies as st

from hubfleet.transport.credentials import CertificateKeyring
from hubfleet.transport.framing import FrameDecoder, WireVersionError, encode_preamble
from hubfleet.transport.keyring import Identity, Signature
from hubfleet.upgrade.proof import Proof, Release, decode_greeting, encode_greeting, sign_order

AUTHORITY_CERTIFICATE = bytes.fromhex(
    "308201453081eca00302010202141b2e531dfdca5406cefaad615d7b75ab61c1ec8d300a06082a8648ce3d04030230163114"
    "301206035504030c0b687562666c6565742030313020170d3530303130313030303030305a180f3939393931323331323335"
    "3935395a30163114301206035504030c0b687562666c6565742030313059301306072a8648ce3d020106082a8648ce3d0301"
    "0703420004dd36c3de26891fc410781c4e87641161c9830985a01dfc82403cc375f38c5f303268d79709b55bda333b82b4b4"
    "b69fb0411906fd5f41e09de5c625e47061ed9aa316301430120603551d130101ff040830060101ff020100300a06082a8648"
    "ce3d0403020348003045022100d0d16342d1ac65ba61180a10dbaa88e2cfdf60b518323ffc51d95994ee3aec89022003e4a6"
    "5efece41f9332c24a6db010441cda3c0aa0d80249fb67978600d36ee25"
)
WITNESS_CERTIFICATE = bytes.fromhex(
    "308201663082010ca00302010202147d2d1343fe9f92d9af248847cb3b90a110e18c48300a06082a8648ce3d040302301631"
    "14301206035504030c0b687562666c6565742030313020170d3530303130313030303030305a180f39393939313233313233"
    "353935395a301d310f300d06035504030c06706565722d37310a3008060355042c0c01333059301306072a8648ce3d020106"
    "082a8648ce3d03010703420004b92c119f39e495c2d9c66b78c9f00bbc82f8372802600764f7fe4925561ff29575d8a32c98"
    "31c5618883ad2fdc94d176b8af1399b89ed290df766497b9bcfe38a32f302d300c0603551d130101ff04023000301d060355"
    "1d250416301406082b0601050507030106082b06010505070302300a06082a8648ce3d0403020348003045022100eb0159db"
    "27f47f69a0b368c531d2ce00f9555787eeba3e00384d2b968957d88c02201593c2d5cd82f7b1da8185876e8ff4122d8c6dfb"
    "9518d1e28707c3ae0b046ad4"
)
ADMIN_SIGNATURE = bytes.fromhex(
    "dba204285ddb7178edf517e0d3b67fe2e18208f57d0530bbf064191e59d7ed275875512d22ec9d38e7e0c7771d02944029f1"
    "2b26eda73f6775daec199d73e2e7"
)
WITNESS_SIGNATURE = bytes.fromhex(
    "ea12b2cd2f7c99b8319c979e5b82fb8858339b4f12b36bdb8ec32d1b702e7877ffe4f70d9bf1677061732fd601b76c26d99a"
    "3f3a9e0f47a75f482fe571a11861"
)
ORDER = bytes.fromhex("0100 0201 0300 5544332211000000") + ADMIN_SIGNATURE
PROOF = ORDER + bytes.fromhex("0201000000000000") + WITNESS_SIGNATURE + WITNESS_CERTIFICATE
PREAMBLE = bytes.fromhex("48554246 e8030000 0602 0000 0400 0100") + PROOF
KEYRING = CertificateKeyring(x509.load_der_x509_certificate(AUTHORITY_CERTIFICATE), Mock())


def test_preamble_is_encoded_as_the_golden_bytes():
    order = sign_order(Release(1, 258, 3), 0x1122334455, lambda purpose, data: ADMIN_SIGNATURE)
    witness = Mock(sign=lambda purpose, data: Signature(WITNESS_CERTIFICATE, WITNESS_SIGNATURE))
    assert (
        encode_preamble(1000, encode_greeting(Release(0, 4, 1), Proof.sign(order, 258, witness))) == PREAMBLE
    )


def test_golden_bytes_of_another_wire_version_are_decoded_and_verified():
    greetings = []
    with pytest.raises(WireVersionError):
        FrameDecoder(Mock(), greetings.append).feed(memoryview(PREAMBLE))
    running, proof = decode_greeting(*greetings)
    assert (running, proof.release) == ((0, 4, 1), (1, 258, 3))
    assert (proof.recovery_generation, proof.round) == (0x1122334455, 258)
    assert proof.find_witness(KEYRING) == Identity(7, 3)


def test_no_prefix_of_a_proof_has_a_witness():
    """One of them is the signed order."""
    assert not any(Proof(PROOF[:size]).find_witness(KEYRING) for size in range(len(PROOF)))


def test_no_proof_with_a_flipped_bit_has_a_witness():
    for index in range(len(PROOF) - len(WITNESS_CERTIFICATE)):
        damaged = bytearray(PROOF)
        damaged[index] ^= 1 << index % 8
        assert Proof(bytes(damaged)).find_witness(KEYRING) is None


@settings(derandomize=True, database=None, deadline=None, max_examples=200)
@given(st.integers(0, len(PROOF) - len(WITNESS_CERTIFICATE) + 6), st.binary(max_size=300))
def test_random_greeting_has_no_witness(prefix_size, suffix):
    _, proof = decode_greeting((bytes(6) + PROOF)[:prefix_size] + suffix)
    assert proof.find_witness(KEYRING) is None


@pytest.mark.parametrize(
    "text", ["", "1.2", "1.2.3.4", "1.2.3rc1", "01.2.3", "1.2.3\n", "../1.2.3", "1.2.65536"]
)
def test_release_is_three_plain_numbers(text):
    assert Release.parse(text) is None


def test_releases_are_ordered_by_number():
    assert Release.parse("0.10.0") > Release.parse("0.9.11")
