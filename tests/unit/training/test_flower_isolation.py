"""The check of a Flower app changes neither its client nor its files, and refuses what would train another model."""

import asyncio
import contextlib
import importlib

import numpy as np
import pytest

from hubfleet.errors import ConfigurationError
from hubfleet.model.files import encode_weights
from hubfleet.training.trainer import FitContext
from tests.unit.training.flower_projects import (
    SPEC,
    assert_same_messages,
    create_legacy_source,
    create_message_source,
    load_node,
)
from tests.unit.training.test_flower_server_apps import create_override_source
from tests.unit.training.test_runner import FakePeer, start_runner

CACHING_CLIENT = """
partitions = []

class Client(Client):
    def __init__(self, context):
        partitions.append((context.node_config["partition-id"], context.node_config["num-partitions"]))

    def fit(self, parameters, config):
        return parameters, 1, dict(zip(("index", "count"), partitions[0]))

"""
LEGACY_OVERRIDE = """
class Custom(FedAvg):
    def aggregate_fit(self, number, results, failures):
        for _, result in results:
            {}
        return super().aggregate_fit(number, results, failures)
"""


def run_first_round(peer):
    async def run_scenario():
        async with start_runner(peer, SPEC):
            return await peer.run_round(0)

    return asyncio.run(run_scenario())


def test_client_is_first_called_with_the_partition_of_its_box(write_app):
    write_app(create_legacy_source("FedAvg()", CACHING_CLIENT))
    peer = FakePeer(encode_weights({f"parameter_{index}": np.zeros(index + 1) for index in range(12)}))
    peer.get_partition = lambda: (2, 5)
    assert run_first_round(peer)[2] == {"train_index": (2.0, 1), "train_count": (5.0, 1)}


def test_fleet_config_replaces_a_refused_default(write_app):
    write_app(create_message_source("Krum() if config['lr'] == 0.5 else FedAvg()"))
    peer = FakePeer(encode_weights({"encoder.weight": np.zeros(2), "head": np.zeros(2)}))
    peer.get_config = lambda base_round: {"lr": 0.1}
    assert run_first_round(peer) != "skipped", peer.trainer_error


FILE_OPERATIONS = {
    "write": "np.savez(path, 1); np.save(path.with_name(f'round-{number}'), 1)",
    "append": "assert path.read_bytes().startswith(b'trained'); open(path, 'ab').write(b'x')",
    "update": "file = open(path, 'r+b'); assert file.read(2) == b'tr'; file.write(b'x'); file.close()",
    "descriptor": "os.close(os.open(path, os.O_WRONLY | os.O_TRUNC))",
    "delete": "[item.unlink() for item in path.parent.glob('*.npz')] or 1 / 0; shutil.rmtree(path.parent)",
    "rename": "path.with_suffix('.tmp').write_text('x'); os.replace(path.with_suffix('.tmp'), path)",
    "temporary file": "os.rename(tempfile.NamedTemporaryFile(dir=path.parent, delete=False).name, path)",
    "copy": "np.save(new := path.with_name('latest.npy'), 7); shutil.copy2(new, path); assert np.load(path) == 7",
    "directory": "(new := path.parent / str(number) / 'a').mkdir(parents=True); (new / 'b').write_text('x')",
    "safetensors": "safetensors.numpy.save_file({}, path); assert path.read_bytes() != b'trained'",
    "torch": "torch.save(7, f=path); assert torch.load(path) == 7",
    "late torch": "from torch import save; save(7, path)",
    "text array": "assert np.loadtxt(path, str) != ''; np.savetxt(path, [7]); assert np.loadtxt(path) == 7",
    "imported function": "remove(path)",
    "archive": "bz2.open(path, 'wb').close(); tarfile.open(path, 'w').close()",
    "lock": "(lock := path.with_suffix('.lock')).touch(exist_ok=False); lock.unlink()",
    "deleted temporary file": "tempfile.NamedTemporaryFile(dir=path.parent).close()",
}


@pytest.mark.parametrize("operation", FILE_OPERATIONS)
@pytest.mark.parametrize("method_name", ["configure_train", "aggregate_train"])
def test_strategy_changes_no_file(write_app, tmp_path, operation, method_name):
    imports = "import bz2, os, pathlib, shutil, tarfile, tempfile, safetensors.numpy\nfrom os import remove\n"
    if "torch" in operation:
        pytest.importorskip("torch")
    if operation == "torch":
        imports += "import torch\n"
    (path := tmp_path / "outputs" / "best.npz").parent.mkdir()
    path.write_bytes(b"trained")
    statement = f"path = pathlib.Path({str(path)!r}); "
    write_app(imports + create_override_source(method_name, statement + FILE_OPERATIONS[operation]))
    is_refused = method_name == "configure_train"  # A box would have to run it.
    with pytest.raises(ConfigurationError, match="plain data") if is_refused else contextlib.nullcontext():
        load_node()
    assert {item: item.read_bytes() for item in path.parent.iterdir()} == {path: b"trained"}


def test_box_evaluates_whatever_the_strategy_samples(write_app):
    write_app(create_message_source("FedAvg(fraction_evaluate=0.2, min_evaluate_nodes=0)"))
    trainer = load_node()
    trainer.fit(trainer.get_initial_weights(), FitContext(1, "peer", "site"))
    assert [item[1] for item in importlib.import_module("numpy_project").received] == ["evaluate", "train"]


@pytest.mark.parametrize(
    ("source", "reason"),
    [
        (create_message_source("FedAvg(fraction_train=0.5)"), "fraction_train is 0.5"),
        (create_message_source("FedAvg(fraction_train=0.99, min_train_nodes=50)"), "fraction_train is 0.99"),
        (
            create_legacy_source("FedAvg(fraction_fit=0.0, min_fit_clients=3, **options)"),
            "fraction_fit is 0.0",
        ),
        (create_override_source("configure_train", "result = result[::2]"), ".* returns something else"),
        (create_override_source("configure_train", "result = random.sample(result, 9)"), ".* something else"),
        (
            create_legacy_source(
                "Custom(**options)", "class Custom(FedAvg):\n num_fit_clients = lambda *_: (9, 3)"
            ),
            "it overrides num_fit_clients",
        ),
    ],
    ids=[
        "fraction",
        "fraction with a minimum",
        "zero fraction",
        "own rule",
        "fixed node count",
        "fixed client count",
    ],
)
def test_strategy_that_trains_only_some_nodes_is_refused(write_app, source, reason):
    write_app(source)
    with pytest.raises(ConfigurationError, match=f"is refused: strategy .*: {reason}"):
        load_node()


def test_legacy_strategy_that_samples_no_client_is_refused(write_app):
    write_app(create_legacy_source("FedAvg(fraction_fit=0.0, min_fit_clients=0, **options)"))
    with pytest.raises(ConfigurationError, match="fraction_fit is 0"):
        load_node()


@pytest.mark.parametrize(
    "source",
    [
        create_legacy_source(
            "Custom(**options)",
            LEGACY_OVERRIDE.format(
                "if 'quality' in result.metrics: result.num_examples *= result.metrics['quality']"
            ),
        ),
        create_message_source(
            "Custom()",
            """
class Custom(FedAvg):
    def aggregate_train(self, number, replies):
        for metrics in (reply.content["metrics"] for reply in replies):
            if "quality" in metrics:
                metrics["num-examples"] *= metrics["quality"]
        return super().aggregate_train(number, replies)
""",
        ),
    ],
    ids=["client_fn", "message API"],
)
def test_weight_from_an_optional_metric_is_refused(write_app, source):
    write_app(source)
    with pytest.raises(ConfigurationError, match="may change the replies"):
        load_node()


def test_optional_metric_of_another_type_is_accepted(write_app):
    statement = "if 'report' in result.metrics: print(result.metrics['report'].upper())"
    write_app(create_legacy_source("Custom(**options)", LEGACY_OVERRIDE.format(statement)))
    assert_same_messages()


def create_rule_source(statement, round_count=4):
    return create_legacy_source(
        "Custom(**options)", LEGACY_OVERRIDE.format(statement) + f"ROUND_COUNT = {round_count}"
    )


def create_evaluation_source(statement):
    return create_message_source(
        definitions="import copy; history = {}",
        start=f"def evaluate_model(number, arrays): {statement}\n    "
        "strategy.start(grid, arrays, ROUND_COUNT, train_config=config, evaluate_fn=evaluate_model)",
    )


def create_legacy_evaluation_source(statement):
    return create_legacy_source(
        "FedAvg(**options | {'evaluate_fn': evaluate_model, 'on_fit_config_fn': create_config})",
        "rate, losses, count = 1, [], 1\n"
        "create_config = lambda number: {'lr': rate / (2 + len(losses))}\n"
        f"def evaluate_model(number, arrays, config): {statement}",
    )


@pytest.mark.parametrize(
    "source",
    [
        create_rule_source("result.num_examples = min(result.num_examples, 60)"),
        create_rule_source("result.num_examples = min(result.num_examples, 10**6)"),
        create_rule_source("if result.num_examples == 30: result.num_examples = 1"),
        create_rule_source("if number == 280: result.num_examples = 1", 290),
        create_rule_source("if number > 280: result.num_examples = 1", 290),
        create_override_source("aggregate_train", "if number > 9000: result[0]['head'] = Array(np.ones(2))")
        + "ROUND_COUNT = 9001",
    ],
    ids=["low cap", "high cap", "real values", "one round", "late rule", "late rule of the message API"],
)
def test_cap_on_the_weights_and_late_rule_are_refused(write_app, source):
    write_app(source)
    with pytest.raises(ConfigurationError, match=r"strategy Custom: .* may change the (model|replies)"):
        load_node()


def test_app_with_more_rounds_than_one_schedule_matches_flower(write_app):
    write_app(create_rule_source("self.numbers = {*getattr(self, 'numbers', [0]), number}", 290))
    assert_same_messages(290)


@pytest.mark.parametrize(
    ("source", "name"),
    [
        (create_evaluation_source("config.update(lr=config['lr'] / 2)"), "config"),
        (create_evaluation_source("config['lr'] = 0.1"), "config"),
        (create_evaluation_source("config['lr'] *= 0.5"), "config"),
        (create_evaluation_source("ConfigRecord.update(config, lr=config['lr'] / 2)"), "config"),
        (create_legacy_evaluation_source("global rate; rate /= 2"), "rate"),
        (create_legacy_evaluation_source("losses.append(1.0)"), "losses"),
    ],
    ids=["method", "item", "augmented assignment", "other function", "global variable", "list"],
)
def test_central_evaluation_that_changes_the_config_is_refused(write_app, source, name):
    write_app(source)
    with pytest.raises(ConfigurationError, match=f"{name}.* in evaluate_model .* no box runs"):
        load_node()


@pytest.mark.parametrize(
    "source",
    [
        create_evaluation_source("history[number] = config['lr']; history.update(copy.deepcopy(config))"),
        create_legacy_evaluation_source("global count; count += rate + len(losses)"),
    ],
    ids=["message API", "client_fn"],
)
def test_central_evaluation_that_only_reads_the_config_matches_flower(write_app, source):
    write_app(source)
    assert_same_messages()


def test_log_that_is_open_before_the_start_gets_no_synthetic_result(write_app, tmp_path):
    source = create_override_source("aggregate_train", "print(result, file=log, flush=True)")
    write_app("log = open('results.log', 'a')\n" + source)
    load_node()
    assert (tmp_path / "results.log").read_text() == ""


def test_strategy_reads_a_directory_that_it_has_renamed(write_app):
    statement = (
        "os.mkdir('new'); np.save('new/a', 1); os.rename('new', str(number)); np.load(f'{number}/a.npy')"
    )
    write_app("import os\n" + create_override_source("aggregate_train", statement))
    load_node()
