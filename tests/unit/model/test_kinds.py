"""The declaration of statistics and tied tensors in a model file, and the arithmetic of ties."""

import json
import random

import ml_dtypes
import numpy as np
import pytest

from hubfleet.aggregation.encoding import VectorCodec
from hubfleet.codec.addition import WrongModelError
from hubfleet.errors import ConfigurationError, InvalidUpdateError
from hubfleet.model.files import decode_file, encode_weights
from hubfleet.model.header import extract_header
from hubfleet.model.kinds import TensorKinds, describe_contradiction, read_declaration, resolve_kinds
from hubfleet.model.layout import Layout
from hubfleet.model.ties import View
from tests.unit.codec.test_recomputation import add_verified
from tests.unit.model.reference import apply_delta

ZEROS = np.zeros(8, np.float32)
MATRIX = np.arange(6, dtype=np.float32).reshape(2, 3)
TENSORS = {"a": MATRIX, "b": MATRIX, "t": MATRIX.T, "half": MATRIX.astype("f2"), "count": np.array(0)}


def declare(tensors, declaration):
    text = declaration if isinstance(declaration, str) else json.dumps(declaration)
    return encode_weights(tensors, {"hubfleet": text})


def create_layout(model):
    kinds = resolve_kinds(model)
    return Layout(extract_header(model), kinds.statistics, kinds.ties)


def test_nameless_variance_of_zeros_without_a_mean_is_a_statistic():
    tensors = {"parameter_0": MATRIX, "parameter_1": ZEROS}
    assert resolve_kinds(declare(tensors, {"statistics": ["parameter_1"]})).statistics == ("parameter_1",)
    assert resolve_kinds(encode_weights(tensors), ["*_1"]).statistics == ("parameter_1",)


@pytest.mark.parametrize("shape", [(5, 8), (8,)], ids=str)
def test_zero_parameter_that_is_tied_to_a_named_statistic_has_its_kind(shape):
    tensors = dict.fromkeys(["head.bias", "other.bias", "prior.mean"], np.zeros(shape, np.float32))
    model = declare(tensors, {"ties": [[{"name": "head.bias"}, {"name": "prior.mean"}]]})
    assert resolve_kinds(model).statistics == ("head.bias", "prior.mean")


def test_declaration_replaces_the_names_and_patterns_add_to_either():
    tensors = dict.fromkeys(["bn.running_var", "a.ema", "b.ema", "x[0]", "x0"], ZEROS - 1)
    declared = declare(tensors, {"statistics": []})
    assert resolve_kinds(declared).statistics == ()
    assert resolve_kinds(declared, ["a.*", "x[0]"]).statistics == ("a.ema", "x0", "x[0]")
    assert resolve_kinds(encode_weights(tensors), ["*.ema"]).statistics == (
        "a.ema",
        "b.ema",
        "bn.running_var",
    )


@pytest.mark.parametrize("pattern", ["", "A", "al", "count", "a,b", "[", "*" * 1000 + "z"])
def test_pattern_without_a_floating_point_tensor_is_refused(pattern):
    with pytest.raises(ConfigurationError, match="no floating-point tensor; the model has a, b, half, t"):
        resolve_kinds(encode_weights(TENSORS), ["a", pattern])


def tie_to_a(**view):
    return {"ties": [[{"name": "a"}, view]]}


@pytest.mark.parametrize(
    ("declaration", "message"),
    [
        ("", "Expecting value"),
        ("[" * 100_000, "recursion"),
        ('{"statistics": ["a"], "statistics": []}', "the key 'statistics' occurs 2 times"),
        ('{"statistics": ["\\ud800"]}', "is not in the model"),
        (["a"], "Expected `object`, got `array`"),
        ({"statistic": ["a"]}, "unknown field `statistic`"),
        ({"statistics": "a"}, r"got `str` - at `\$.statistics`"),
        ({"statistics": ["z"]}, "tensor 'z' is not in the model"),
        ({"statistics": ["count"]}, "the statistic 'count' has dtype int64"),
        ({"ties": [[]]}, "expected at least 2"),
        ({"ties": [[{"name": "a"}]]}, "expected at least 2"),
        (tie_to_a(name="a"), "the tied tensor 'a' occurs 2 times"),
        (tie_to_a(name="z"), "tensor 'z' is not in the model"),
        (tie_to_a(name="half"), "'half' has dtype float16, and 'a' has float32"),
        (tie_to_a(name="t"), "tensor 't' is tied to 'a', but has other values"),
        (tie_to_a(name="t", strides=[1]), "has 1 strides, expected 2"),
        (tie_to_a(name="t", strides=[1, 2]), "overlaps itself"),
        (tie_to_a(name="t", strides=[0, 1]), "overlaps itself"),
        (tie_to_a(name="t", strides=[-1, 3]), ">= 0"),
        (tie_to_a(name="t", strides=[1, 2**40]), "over the limit of 16777216"),
        (tie_to_a(name="b", offset=2**70), "<= 1099511627776"),
        (tie_to_a(name="b", offset=1.5), "Expected `int`"),
    ],
    ids=lambda value: str(value)[:50],
)
def test_invalid_declaration_is_refused(declaration, message):
    with pytest.raises(
        ConfigurationError, match=f"^the metadata 'hubfleet' of the model is invalid: .*{message}"
    ):
        read_declaration(declare(TENSORS, declaration))


def draw_views(rng, storage):
    """Return slices, transposes and reshapes of the three-dimensional storage, and their tie."""
    tensors = {}
    for index in range(rng.randint(2, 4)):
        bounds = (sorted(rng.choices(range(size + 1), k=2)) for size in storage.shape)
        indices = [rng.choice((slice(None), slice(*pair, rng.randint(1, 2)), 0)) for pair in bounds]
        array = rng.choice((storage[(*indices, ...)], storage, storage.reshape(-1)))
        tensors[f"view \N{SNOWMAN} {index}"] = array.transpose(rng.sample(range(array.ndim), array.ndim))
    return tensors, tuple(
        View(
            name,
            (array.ctypes.data - storage.ctypes.data) // array.itemsize,
            tuple(stride // array.itemsize for stride in array.strides),
        )
        for name, array in tensors.items()
    )


def draw_model(seed, dtype=np.float32):
    """Return a declared model, its kinds, and a function that draws a delta that respects its tie."""
    shape, values = (3, 5, 40), np.random.default_rng(seed)
    tensors, tie = draw_views(random.Random(seed), (100 * values.standard_normal(shape)).astype(dtype))
    kinds = TensorKinds(("ema",) * (seed % 2), (tie,))

    def draw_delta():
        storage = (5 * values.standard_normal(shape)).astype("i4" if dtype == np.int32 else "f4")
        return draw_views(random.Random(seed), storage)[0] | {"ema": ZEROS}

    return encode_weights(tensors | {"ema": ZEROS}, kinds.encode_metadata()), kinds, draw_delta


@pytest.mark.parametrize("seed", range(100))
def test_declaration_round_trips(seed):
    model, kinds, _ = draw_model(seed)
    assert read_declaration(model) == kinds


@pytest.mark.parametrize("seed", range(40))
def test_mutated_declaration_is_refused_or_usable(seed):
    rng, (model, kinds, _) = random.Random(seed), draw_model(seed)
    tensors, refused_count = decode_file(model), 0
    tokens = [*'{}[],:"-0123456789e. \\', "null", "true", "NaN", "99999999999", '"ema"', '"name"', "[]"]
    for _ in range(100):
        text = kinds.encode_metadata()["hubfleet"]
        for _ in range(rng.randint(1, 2)):
            start = rng.randrange(len(text))
            text = text[:start] + rng.choice((*tokens, "")) + text[start + rng.choice((0, 1, 1, 8)) :]
        try:
            layout = create_layout(mutated := declare(tensors, text))
        except ConfigurationError:
            refused_count += 1
        else:
            assert bytes(apply_delta(layout, mutated, bytes(layout.vector_size))) == mutated
    assert 0 < refused_count <= 100


@pytest.mark.parametrize("is_encoded", [False, True])
@pytest.mark.parametrize("dtype", [np.float16, ml_dtypes.bfloat16, np.float32, np.float64, np.int32])
@pytest.mark.parametrize("seed", range(12))
def test_views_stay_equal_and_follow_the_formula(seed, dtype, is_encoded):
    model, _, draw_delta = draw_model(seed, dtype)
    layout = create_layout(model)
    codec = VectorCodec(layout)
    for round_number in range(1, 4):
        delta = draw_delta()
        vector = layout.decode_delta_file(encode_weights(delta))
        layout.measure_norms(vector)
        if is_encoded:  # That clears the tied copies.
            chunks = codec.encode_update((0, 0), 1, vector, {}, None).chunks
            vector = codec.decode_chunks(codec.chunk_layout.chunks, chunks)
        parent, model = model, bytes(apply_delta(layout, model, vector, round_number))

        assert add_verified(layout, parent, vector, round_number) == model
        weights, storage = decode_file(model), np.zeros((3, 5, 40), dtype)
        views = draw_views(random.Random(seed), storage)[0]
        for name, view in views.items():
            view[...] = weights[name]
        for name, view in views.items():
            assert view.tobytes() == weights[name].tobytes()
            expected = decode_file(parent)[name].astype("f8") + delta[name]
            spacing = 0 if dtype == np.int32 else float(ml_dtypes.finfo(dtype).eps)
            np.testing.assert_allclose(view.astype("f8"), expected, 2 * spacing, 1e-9)


def create_transposed_model():
    ones = np.ones((4, 8), np.float16)
    tie = [{"name": "encoder"}, {"name": "decoder", "strides": [1, 8]}]
    return declare({"encoder": ones, "decoder": ones.T}, {"ties": [tie]})


def test_transposed_copy_of_a_16_bit_tensor_stays_equal():
    model, change = create_transposed_model(), np.full((4, 8), 2.0**-11, np.float16)
    layout = create_layout(model)
    vector = layout.decode_delta_file(encode_weights({"encoder": change, "decoder": change.T}))
    result = decode_file(apply_delta(layout, model, vector))
    assert len(np.unique(result["encoder"])) == 2
    assert result["encoder"].tolist() == result["decoder"].T.tolist()


@pytest.mark.parametrize("names", [["encoder"], ["decoder"], ["encoder", "decoder"]], ids=str)
def test_wrong_value_of_a_tied_tensor_is_detected(names, monkeypatch):
    model = create_transposed_model()
    layout = create_layout(model)

    def finish_wrongly(result, parent_statistics):
        for name in names:
            layout.decode_weights(result)[name][1, 1] = 2

    monkeypatch.setattr(layout, "finish_addition", finish_wrongly)
    with pytest.raises(WrongModelError):
        add_verified(layout, model, bytes(layout.vector_size))


def test_update_that_separates_tied_tensors_is_refused():
    layout = create_layout(create_transposed_model())
    delta = {"encoder": np.zeros((4, 8), "f4"), "decoder": np.eye(8, 4, dtype="f4")}
    with pytest.raises(
        InvalidUpdateError, match="tensor 'decoder' is tied to 'encoder', but has other values"
    ):
        layout.measure_norms(layout.decode_delta_file(encode_weights(delta)))


def test_contradiction_names_each_difference_among_the_tensors_of_the_fleet():
    own = TensorKinds(("ema", "absent"), ((View("a"), View("b")), (View("e"), View("alias"))))
    fleet = TensorKinds(("gain",), ((View("c"), View("d")),))
    names = ["ema", "gain", *"abcde"]
    assert describe_contradiction(own, fleet, names) == (
        "the trainer has statistics that the fleet averages as parameters: ema; "
        "parameters that the fleet treats as statistics: gain; "
        "tied tensors that the fleet does not tie: a = b; separate tensors that the fleet ties: c = d"
    )
    assert describe_contradiction(own, TensorKinds(("ema",), own.ties[:1]), names) is None
    assert describe_contradiction(TensorKinds(ties=fleet.ties), fleet, names) is None
