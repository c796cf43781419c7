"""A Flower app gets the messages and models that Flower gives it, or is refused at its start with the reason."""

import asyncio
import importlib
import sys

import numpy as np
import pytest

from hubfleet.errors import ConfigurationError, InvalidUpdateError
from hubfleet.model.files import encode_weights
from hubfleet.model.header import extract_header
from hubfleet.model.layout import Layout
from hubfleet.training.fitting import TrainerError
from hubfleet.training.process_executor import ProcessExecutor
from hubfleet.training.trainer import FitContext
from tests.unit.training.flower_projects import (
    PROJECT,
    SPEC,
    START,
    assert_same_messages,
    create_legacy_source,
    create_message_source,
    load_node,
)

CLIPPING = "DifferentialPrivacy{}Clipping(FedAvg({}), {}, {}, 3)"
MESSAGE_STRATEGIES = [
    "FedAvg(min_available_nodes=3)",
    "FedProx(proximal_mu=1.0)",
    "FedAvgM()",
    CLIPPING.format("ServerSideFixed", "", 0.0, 0.7),
]
REFUSED_MESSAGE_STRATEGIES = [
    *(f"{name}()" for name in ("Bulyan", "FedAdagrad", "FedAdam", "FedMedian", "FedTrimmedAvg", "FedYogi")),
    *(f"{name}()" for name in ("FedXgbBagging", "FedXgbCyclic", "Krum", "MultiKrum")),
    "MultiKrum(num_malicious_nodes=2, num_nodes_to_select=6)",
    "DifferentialPrivacyServerSideFixedClipping(MultiKrum(num_nodes_to_select=6), 0.0, 1.0, 3)",
    "DifferentialPrivacyServerSideAdaptiveClipping(FedAvg(), 0.0, 3, initial_clipping_norm=1000)",
    "FedAvgM(server_momentum=0.01)",
    "QFedAvg(0.1)",
    *(CLIPPING.format(side, "", 1e-9, 1.0) for side in ("ServerSideFixed", "ClientSideFixed")),
    *(f"DifferentialPrivacy{side}SideAdaptiveClipping(FedAvg(), 0.0, 3)" for side in ("Server", "Client")),
    "DifferentialPrivacyClientSideFixedClipping(FedMedian(), 0.0, 1.0, 3)",
]
LEGACY_STRATEGIES = [
    "FedAvg(**options)",
    "FedAvg(min_available_clients=3)",  # Round 0 comes from a client.
    "FedProx(proximal_mu=1.0, **options)",
    "FedAvgM(**options)",
    "FedOpt(**options)",
    "FaultTolerantFedAvg(**options)",
    CLIPPING.format("ServerSideFixed", "**options", 0.0, 0.7),
]
REFUSED_LEGACY_STRATEGIES = [
    *(f"{name}(**options)" for name in ("Bulyan", "FedAdagrad", "FedAdam", "FedMedian", "FedTrimmedAvg")),
    *(f"{name}(**options)" for name in ("FedAvgAndroid", "FedXgbBagging", "FedXgbCyclic", "FedXgbNnAvg")),
    *(f"{name}(**options)" for name in ("FedYogi", "Krum", "QFedAvg")),
    "FedAvgM(server_learning_rate=0.9, **options)",
    "DPFedAvgFixed(FedAvg(**options), 3, 1.0)",
    "DPFedAvgAdaptive(FedAvg(**options), 3, noise_multiplier=0.0)",
    *(CLIPPING.format(side, "**options", 1e-9, 1.0) for side in ("ServerSideFixed", "ClientSideFixed")),
    *(f"DifferentialPrivacy{side}SideAdaptiveClipping(FedAvg(), 0.0, 3)" for side in ("Server", "Client")),
]
MODS = ["LocalDpMod(1.0, 1.0, 5.0, 0.01)", "arrays_size_mod", "message_size_mod", "fixedclipping_mod"]
REFUSED_MODS = {
    "adaptiveclipping_mod": "DifferentialPrivacyClientSideAdaptiveClipping",
    "secaggplus_mod": "SecAggPlusWorkflow",
    "secagg_mod": "SecAggWorkflow",
}
DECAY = """
class Custom(FedAvg):
    def configure_train(self, server_round, arrays, config, grid):
        config["lr"] *= 0.999
        return super().configure_train(server_round, arrays, config, grid)
"""
LOOP = """
class Custom(FedAvg):
    def start(self, grid, arrays, num_rounds, train_config, evaluate_config):
        for number in range(1, num_rounds + 1):
            replies = grid.send_and_receive(self.configure_train(number, arrays, train_config, grid))
            arrays, metrics = self.aggregate_train(number, replies)
            {}
"""
OVERRIDE = """
class Custom(FedAvg):
    def {0}(self, number, *arguments):
        result = super().{0}(number, *arguments)
        {1}
        return result
"""
PLATEAU = """
class Custom(FedAvg):
    rate = 0.5

    def evaluate(self, server_round, parameters):
        self.rate /= 2

    def configure_fit(self, server_round, parameters, client_manager):
        self.on_fit_config_fn = lambda number: {"lr": self.rate}
        return super().configure_fit(server_round, parameters, client_manager)
"""
WORKFLOW = """
from flwr.server import LegacyContext
from flwr.server.workflow import *
server_app = ServerApp()

@server_app.main()
def main(grid, context):
    DefaultWorkflow(fit_workflow={})(grid, LegacyContext(context))
"""


def get_name(expression):
    return expression.partition("(")[0]


def fit_round(trainer, weights, base_round, config=None):
    """Return the config of the train message."""
    trainer.fit(dict(weights), FitContext(base_round, "peer", "site", config or {}))
    (config,) = sys.modules["numpy_project"].received[-1][3].values()
    return config


def test_every_strategy_and_mod_of_flower_is_covered():
    for module_name, expressions in (
        ("flwr.serverapp.strategy", MESSAGE_STRATEGIES + REFUSED_MESSAGE_STRATEGIES),
        ("flwr.server.strategy", LEGACY_STRATEGIES + REFUSED_LEGACY_STRATEGIES),
        ("flwr.clientapp.mod", [*MODS, *REFUSED_MODS]),
        ("flwr.client.mod", [*MODS, *REFUSED_MODS]),
    ):
        names = set(importlib.import_module(module_name).__all__) - {"Result", "Strategy", "make_ffn"}
        assert names <= set(map(get_name, expressions))


@pytest.mark.parametrize(
    ("create_source", "strategy"),
    [(create_message_source, item) for item in MESSAGE_STRATEGIES]
    + [(create_legacy_source, item) for item in LEGACY_STRATEGIES],
)
def test_averaging_strategy_matches_flower(write_app, create_source, strategy):
    write_app(create_source(strategy))
    assert_same_messages()


@pytest.mark.parametrize(
    ("create_source", "strategy"),
    [(create_message_source, item) for item in REFUSED_MESSAGE_STRATEGIES]
    + [(create_legacy_source, item) for item in REFUSED_LEGACY_STRATEGIES],
)
def test_other_strategy_is_refused_by_name(write_app, create_source, strategy):
    write_app(create_source(strategy))
    with pytest.raises(ConfigurationError, match=f"is refused: strategy {get_name(strategy)}[: ]"):
        load_node()


@pytest.mark.parametrize("mod", MODS)
@pytest.mark.parametrize(
    ("create_source", "options"), [(create_message_source, ""), (create_legacy_source, "**options")]
)
def test_mod_matches_flower(write_app, create_source, options, mod):
    write_app(create_source(CLIPPING.format("ClientSideFixed", options, 0.0, 0.7), mods=mod))
    assert_same_messages()


@pytest.mark.parametrize("workflow", ["SecAggPlusWorkflow(3, 2)", "SecAggWorkflow(2)"])
def test_secure_aggregation_is_refused_by_name(write_app, workflow):
    write_app(create_legacy_source() + WORKFLOW.format(workflow))
    with pytest.raises(ConfigurationError, match=f"is refused: .* with {get_name(workflow)}"):
        load_node()


MATCHING_APPS = {
    "stateful schedule": create_message_source("Custom()", DECAY),
    "own loop": create_message_source("Custom()", LOOP.format("print(metrics['train_loss'])")),
    "start that calls the inherited one": create_message_source(
        "Custom()",
        "class Custom(FedAvg):\n def start(self, *args, **kwargs):\n"
        "  kwargs['train_config']['lr'] = 0.25\n  return super().start(*args, **kwargs)",
    ),
    "wait for nodes": create_message_source(
        "FedAvg(min_train_nodes=len(list(grid.get_node_ids())))",
        start=f"while len(grid.get_node_ids()) < 3: time.sleep(1)\n    {START}",
    ),
    "alternative starts": create_message_source(
        start=f"if config:\n        {START}\n    else:\n        {START}"
    ),
    "partial reply": create_message_source(
        definitions="select_arrays = lambda arrays: {'head': arrays['head']}"
    ),
    "reordered reply": create_message_source(
        definitions="select_arrays = lambda x: dict(sorted(x.items())[::-1])"
    ),
    "server": create_legacy_source(
        start="server=Server(client_manager=SimpleClientManager(), strategy=strategy)"
    ),
    "metric function": create_legacy_source(
        "FedAvg(evaluate_metrics_aggregation_fn=lambda items: {'a': items[0][1]['accuracy']}, **options)"
    ),
    "metric function for text": create_legacy_source(
        "FedAvg(fit_metrics_aggregation_fn=lambda items: {'a': items[0][1].get('a', '').upper()}, **options)"
    ),
    "list as schedule": create_legacy_source(
        "FedAvg(**options | {'on_fit_config_fn': lambda number: {'lr': [0.4, 0.3, 0.2, 0.1][number - 1]}})"
    ),
}


@pytest.mark.parametrize("name", MATCHING_APPS)
def test_custom_app_matches_flower(write_app, name):
    write_app(MATCHING_APPS[name])
    assert_same_messages()


def create_override_source(method_name, statement):
    return create_message_source("Custom()", OVERRIDE.format(method_name, statement))


REFUSED_APPS = {
    r"`result\[0\]\['head'\]` in aggregate_train .* may change the model": create_override_source(
        "aggregate_train", "result[0]['head'] = Array(result[0]['head'].numpy().clip(-9, 9))"
    ),
    "in start .* may change the model": create_message_source(
        "Custom()", LOOP.format("arrays['head'] = Array(np.ones(2))")
    ),
    r"`result\[0\]` .* uses the messages": create_override_source(
        "configure_train",
        "result[0].content = RecordDict({**result[0].content, 'config': ConfigRecord({'lr': 0.0})})",
    ),
    "uses the messages": create_override_source("configure_train", "result[0].content['c'] = ArrayRecord()"),
    "uses arguments": create_override_source("configure_train", "arguments[1]['nodes'] = len(result)"),
    "`random.random` .* is neither plain data": create_message_source(
        "Custom()", DECAY.replace("0.999", "random.random()")
    ),
    "round 1 has train with .*'seed'": create_message_source(
        start=f"config['seed'] = random.random(); {START}"
    ),
    "may change an input of the config": create_message_source(
        "Custom()", LOOP.format("if number == 300: train_config['lr'] = 0.01") + "ROUND_COUNT = 400"
    ),
    "`self.on_fit_config_fn` .* uses internal state": create_legacy_source("Custom(**options)", PLATEAU),
    "`history.append.* may change an input": create_legacy_source(
        "FedAvg(evaluate_metrics_aggregation_fn=lambda items: history.append(items) or {}, "
        "on_fit_config_fn=lambda number: {'lr': 0.1 if len(history) >= 10 else 1.0})",
        "history, ROUND_COUNT = [], 20",
    ),
    "fraction_train is 0": create_message_source("FedAvg(fraction_train=0.0)"),
    "only the rounds of one call of start": create_message_source(start=f"{START}\n    {START}"),
    "can call start more": create_message_source(start=f"for _ in range(2): {START}"),
    "sends a query message": create_message_source(
        start=f"grid.send_and_receive([Message(RecordDict(), 2, 'query')])\n    {START}"
    ),
    "starts no strategy": create_message_source(start="pass"),
    "exited with code 3": create_message_source(start="raise SystemExit(3)"),
    "fails: ZeroDivisionError": create_message_source("1 / 0"),
}


@pytest.mark.parametrize("reason", REFUSED_APPS)
def test_custom_app_is_refused_with_the_reason(write_app, reason):
    write_app(REFUSED_APPS[reason])
    with pytest.raises(ConfigurationError, match=f"is refused: .*{reason}"):
        load_node()


def test_checks_of_the_serverapp_write_no_checkpoint(write_app, tmp_path):
    (path := tmp_path / "best.npz").write_bytes(b"trained")
    statement = f"np.savez({str(path)!r}, 1); np.save('round.npy', result[0]['head'].numpy())"
    write_app(create_override_source("aggregate_train", statement) + "    open('final', 'w')")
    load_node()
    assert path.read_bytes() == b"trained"
    assert not {"round.npy", "final"} & {item.name for item in tmp_path.iterdir()}


def test_box_that_starts_late_or_skips_rounds_follows_a_stateful_schedule(write_app):
    write_app(create_message_source("Custom(min_available_nodes=4000)", DECAY))
    weights = (trainer := load_node()).get_initial_weights()
    for base_round in (254, 255, 1000, 3):
        expected = {"lr": pytest.approx(0.5 * 0.999 ** (base_round + 1)), "server-round": base_round + 1}
        assert fit_round(trainer, weights, base_round) == expected


def test_round_past_the_end_of_a_schedule_fails_with_the_reason(write_app):
    write_app(MATCHING_APPS["list as schedule"])
    weights = (trainer := load_node()).get_initial_weights()
    with pytest.raises(InvalidUpdateError, match="in round 5: IndexError"):
        fit_round(trainer, weights, 4)


def test_fleet_config_changes_only_the_run_config(write_app):
    write_app(create_legacy_source())
    weights = (trainer := load_node()).get_initial_weights()
    assert fit_round(trainer, weights, 3, {"lr": 2.0, "epochs": 2}) == {"lr": 0.5}
    assert fit_round(trainer, weights, 4) == {"lr": 0.1}


def test_seed_of_the_serverapp_does_not_reach_the_client(write_app):
    write_app(create_message_source("random.seed(1) or np.random.seed(1) or FedAvg()"))
    np.random.seed(7)
    load_node().get_initial_weights()
    assert np.random.random() == np.random.RandomState(7).random()


@pytest.mark.parametrize(
    ("project", "reason"),
    [
        (None, "needs its pyproject.toml in the working directory"),
        ("[project", "pyproject.toml cannot be read"),
        ("[project]", "pyproject.toml has no serverapp"),
        (PROJECT.replace(SPEC, "json:loads"), "clientapp json:loads, which is not the trainer"),
    ],
)
def test_app_without_its_project_is_refused(write_app, tmp_path, project, reason):
    write_app(create_message_source())
    (tmp_path / "pyproject.toml").unlink()
    if project:
        (tmp_path / "pyproject.toml").write_text(project)
    with pytest.raises(ConfigurationError, match=reason):
        load_node()


def test_fractional_weight_is_not_rounded(write_app):
    write_app(create_message_source(definitions="train_arrays = lambda arrays, *_: (arrays, 1.6)"))
    weights = (trainer := load_node()).get_initial_weights()
    with pytest.raises(InvalidUpdateError, match=r"examples is 1\.6, expected a whole number"):
        fit_round(trainer, weights, 0)


@pytest.mark.parametrize(
    "failure", ["return Message(Error(1, 'no data'), reply_to=message)", "raise OSError('no data')"]
)
def test_state_outlives_a_failed_round(write_app, failure):
    definitions = f"""
def count_calls(message, context, call_next):
    calls = context.state.setdefault("calls", ConfigRecord({{"count": 0}}))
    calls["count"] += 1
    if calls["count"] == 2:
        {failure}
    reply = call_next(message, context)
    reply.content["metrics"]["num-examples"] = calls["count"]
    return reply
"""
    write_app(create_message_source(definitions=definitions, mods="count_calls"))
    model = encode_weights({"encoder.weight": np.zeros(2), "head": np.zeros(2)})

    async def run_rounds():
        executor = ProcessExecutor(SPEC, "peer", "site", {}, Layout(extract_header(model)))
        try:
            assert (await executor.fit(model, FitContext(0, "peer", "site"))).sample_count == 1
            with pytest.raises(InvalidUpdateError, match="no data"):
                await executor.fit(model, FitContext(1, "peer", "site"))
            assert (await executor.fit(model, FitContext(2, "peer", "site"))).sample_count == 3
        finally:
            await executor.stop()

    asyncio.run(run_rounds())


@pytest.mark.parametrize(
    ("strategy", "names", "config", "reason"),
    [
        ("FedAdam()", ["encoder.weight", "head"], {}, "strategy FedAdam"),
        ("FedAvg() if config['lr'] else Krum()", ["encoder.weight", "head"], {"lr": 0.0}, "strategy Krum"),
        ("FedAvg()", ["encoder.weight", "tail"], {}, "'head' is in only one"),
    ],
)
def test_start_for_a_check_refuses_the_app_for_the_model_and_config_of_the_fleet(
    write_app, strategy, names, config, reason
):
    write_app(create_message_source(strategy))
    layout = Layout(extract_header(encode_weights(dict.fromkeys(names, np.zeros(2)))))
    executor = ProcessExecutor(
        SPEC, "peer", "site", {}, layout, lambda: FitContext(7, "peer", "site", config)
    )
    with pytest.raises(TrainerError, match=reason):
        asyncio.run(executor.start())
