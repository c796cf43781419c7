import contextlib
import itertools
import json

import numpy as np
import pytest
import safetensors.numpy
from hypothesis import given, settings
from hypothesis import strategies as st

from hubfleet.errors import ConfigurationError, InvalidUpdateError
from hubfleet.model.files import decode_file, encode_weights, validate_model
from hubfleet.model.header import extract_header
from hubfleet.model.layout import Layout
from tests.unit.model.reference import apply_delta

WEIGHTS = {"a": np.arange(6, dtype=np.float32).reshape(2, 3).T, "b": np.array(7), "c": np.array([True])}
MODEL = encode_weights(WEIGHTS)
LAYOUT = Layout(extract_header(MODEL))


def create_file(header, data=b""):
    text = header if isinstance(header, bytes) else json.dumps(header).encode()
    return len(text).to_bytes(8, "little") + text + data


def create_entry(dtype="F32", shape=(1,), offsets=(0, 4)):
    return {"dtype": dtype, "shape": shape, "data_offsets": offsets}


def test_files_are_compatible_with_the_safetensors_library():
    with_metadata = safetensors.numpy.save(safetensors.numpy.load(MODEL), metadata={"format": "pt"})
    validate_model(with_metadata)
    for name, values in decode_file(with_metadata).items():
        np.testing.assert_array_equal(values, WEIGHTS[name], strict=True)


@pytest.mark.parametrize(
    ("data", "message"),
    [
        (b"", "length prefix"),
        (b"\xff" * 20, "exceeds the limit"),
        (MODEL[:20], "truncated"),
        (MODEL[:-1], "header describes"),
        (MODEL + b"\0", "header describes"),
        (create_file([]), "JSON header is invalid"),
        (create_file(b'{"\xff": 1}'), "JSON header is invalid"),
        (create_file(b'{"a":' + b"[" * 100_000), "JSON header is invalid"),
        (create_file({"__metadata__": {"a": 1}}), "JSON header is invalid"),
        (create_file({"a": create_entry(shape=[-1])}), "'a' has an invalid header entry"),
        (create_file({"a": create_entry(shape=[1] * 99)}), "'a' has an invalid header entry"),
        (create_file({"a": create_entry("C64")}), "'a' has dtype 'C64'"),
        (create_file({"a": create_entry(shape=[0, 2**40, 2**40], offsets=[0, 0])}), "'a' has shape"),
        (create_file({"a": create_entry(shape=[2**30], offsets=[0, 2**32])}), "header describes"),
        (create_file({"a": create_entry(shape=[2])}, bytes(4)), "'a' has 4 bytes, expected 8"),
        (create_file({"a": create_entry(), "b": create_entry()}, bytes(4)), "'b' starts at data offset 0"),
        (create_file({"a": create_entry(offsets=[4, 8])}, bytes(8)), "'a' starts at data offset 4"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_malformed_file_gives_a_clear_error(data, message):
    with pytest.raises(ConfigurationError, match=message):
        validate_model(data)
    with pytest.raises(InvalidUpdateError, match=message):
        LAYOUT.decode_delta_file(data)


ENTRY = b'"dtype":"F32","shape":[1],"data_offsets":[0,4]'
EXTRA_FIELDS = [
    b'"x":1',
    b'"x":[1.5,{"y":null}]',
    b'"dtype":"F32"',
    b'"x":1e999',
    b'"x":' + b"9" * 400,
    b'"x":"\xff"',
    b'"\xff":1',
    b'"x":"\\ud800"',
    *(b'"x":' + b"[" * depth + b"]" * depth for depth in (125, 126, 200)),
]


@pytest.mark.parametrize(
    "header",
    [
        *(b'{"a":{%s,%s}}' % (ENTRY, field) for field in EXTRA_FIELDS),
        b'{"a":{%s}}\n\t ' % ENTRY,
        b'{"a":1,"a":{%s}}' % ENTRY,
        b'{"__metadata__":null,"a":{%s}}' % ENTRY,
        b'{"__metadata__":{},"__metadata__":{},"a":{%s}}' % ENTRY,
        b'{"a":{%s}}' % ENTRY.replace(b"[0,", b"[-0,"),
    ],
    ids=itertools.count(),
)
def test_unusual_header_is_valid_exactly_if_the_safetensors_library_reads_it(header):
    data = create_file(header, bytes(4))
    layout = Layout(extract_header(encode_weights({"a": np.zeros(1, np.float32)})))
    try:
        safetensors.deserialize(data)
    except safetensors.SafetensorError:
        with pytest.raises(ConfigurationError, match="header"):
            validate_model(data)
        with pytest.raises(InvalidUpdateError, match="header"):
            layout.decode_delta_file(data)
    else:
        validate_model(data)
        layout.decode_delta_file(data)


@pytest.mark.parametrize(
    ("data", "message"),
    [
        (encode_weights({"a": np.zeros(0)}), "no tensor"),
        (
            encode_weights({"mask": np.float16([-np.inf])}),
            "'mask' of the model contains a NaN or an infinity",
        ),
        (create_file({"a": create_entry("BOOL", offsets=[0, 1])}, b"\2"), "other than 0 or 1"),
    ],
    ids=["empty", "infinity", "bool"],
)
def test_untrainable_model_is_refused(data, message):
    with pytest.raises(ConfigurationError, match=message):
        validate_model(data)


@pytest.mark.parametrize(
    "weights", [{"a": np.zeros(1, complex)}, {"a": "text"}, {"__metadata__": np.zeros(1)}]
)
def test_unsupported_weights_are_refused(weights):
    with pytest.raises(ConfigurationError, match=next(iter(weights))):
        encode_weights(weights)


@settings(derandomize=True, deadline=None, max_examples=500)
@given(st.dictionaries(st.integers(0, len(MODEL) - 1), st.integers(0, 255), max_size=3))
def test_corrupted_delta_file_raises_only_invalid_update_error(replacements):
    data = bytearray(MODEL)
    for index, value in replacements.items():
        data[index] = value
    with contextlib.suppress(InvalidUpdateError):
        vector = LAYOUT.decode_delta_file(data)
        LAYOUT.measure_norms(vector)
        validate_model(apply_delta(LAYOUT, MODEL, vector))
