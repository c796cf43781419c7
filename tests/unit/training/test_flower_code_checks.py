"""Server code is accepted only in forms that a fleet reproduces. Each accepted app is compared with Flower."""

import contextlib
import textwrap

import pytest

from hubfleet.errors import ConfigurationError
from hubfleet.training.trainer import FitContext
from tests.unit.training.flower_projects import (
    START,
    assert_same_messages,
    create_legacy_source,
    create_message_source,
    load_node,
)

IMPORTS = "import copy, dataclasses, functools, json, logging, math, pickle, threading\nfrom flwr.common import log\n"
SIGNATURES = {
    "configure_train": "number, arrays, config, grid",
    "configure_evaluate": "number, arrays, config, grid",
    "aggregate_train": "number, replies",
    "aggregate_evaluate": "number, replies",
    "configure_fit": "server_round, parameters, client_manager",
    "aggregate_fit": "number, results, failures",
    "evaluate": "number, parameters",
    "initialize_parameters": "client_manager",
}
OWN_LOOP = """
class Custom(FedAvg):
    best = 0

    def save_model(self, accuracy, arrays):
        if accuracy > self.best:
            self.best = accuracy
            np.savez("best", *arrays.to_numpy_ndarrays())

    def configure_train(self, number, arrays, config, grid):
        if number % 2 == 0:
            config["lr"] *= 0.5
            log(20, "rate %f", config["lr"])
        return super().configure_train(number, arrays, config, grid)

    def start(self, grid, initial_arrays, num_rounds, timeout=9, train_config=None, evaluate_config=None,
              evaluate_fn=None):
        self.summary()
        evaluate_config = ConfigRecord() if evaluate_config is None else evaluate_config
        result = Result()
        if evaluate_fn:
            scores = evaluate_fn(0, initial_arrays)
        arrays = initial_arrays
        for number in range(1, num_rounds + 1):
            log(20, "round %s", number)
            replies = grid.send_and_receive(
                messages=self.configure_train(number, arrays, train_config, grid), timeout=timeout
            )
            mean, metrics = self.aggregate_train(number, replies)
            if mean is not None:
                result.arrays = mean
                arrays = mean
            if metrics is not None:
                result.train_metrics_clientapp[number] = metrics
            messages = self.configure_evaluate(number, arrays, evaluate_config, grid)
            answers = grid.send_and_receive(messages)
            metrics = self.aggregate_evaluate(number, answers)
            if evaluate_fn:
                scores = evaluate_fn(number, arrays)
                self.save_model(scores["accuracy"], arrays)
            json.dumps(dict(result.train_metrics_clientapp[number]))
        print(str(result))
        return result

def evaluate_model(number, arrays):
    return MetricRecord({"accuracy": float(arrays["head"].numpy().sum())})
"""
EVALUATING_START = START[:-1] + ", evaluate_fn=evaluate_model)"


def create_subclass(definitions="", *, base="FedAvg", start=START, **bodies):
    """In each body, SUPER stands for the call of the inherited method with the same arguments."""
    source = f"{IMPORTS}{definitions}\nclass Custom({base}):\n    rate = 1.0\n"
    for name, body in bodies.items():
        body = body.replace("SUPER", f"super().{name}({SIGNATURES[name]})")
        source += f"    def {name}(self, {SIGNATURES[name]}):\n{textwrap.indent(body, 8 * ' ')}\n"
    if bodies.keys() & {"configure_fit", "aggregate_fit", "evaluate", "initialize_parameters"}:
        return create_legacy_source("Custom(**options)", source)
    return create_message_source("Custom()", source, start=start)


def create_loop(old="", new=""):
    assert old in OWN_LOOP
    return create_message_source("Custom()", IMPORTS + OWN_LOOP.replace(old, new, 1), start=EVALUATING_START)


def create_main(statements, definitions=""):
    start = statements.replace("START", START).replace("\n", "\n    ")
    return create_message_source(definitions=IMPORTS + definitions, start=start)


def create_feedback(definitions, expression, statement):
    return create_subclass(
        definitions,
        configure_train=f"config['lr'] = {expression}\nreturn SUPER",
        aggregate_evaluate=f"{statement}\nreturn SUPER",
    )


SCHEDULER = """
@dataclasses.dataclass
class Scheduler:
    rate: float = 0.5
    def compute_rate(self, number): return self.rate * math.cos(number / 9)
    def step(self): self.rate /= 2
scheduler = Scheduler()
"""
OWN_START = """
def evaluate_model(number, arrays): return MetricRecord({{"loss": 1.0}})
class Custom(FedAvg):
    def start(self, grid, arrays, num_rounds, train_config, evaluate_config, evaluate_fn=None):
        def wrapper(number, model):
            metrics = evaluate_fn(number, model)
            {rule}
            return metrics
        {statement}
        function = wrapper if evaluate_fn else None
        return super().start(grid, arrays, num_rounds, 9, train_config, evaluate_config, {argument})
"""
HISTORY = "history = []"


def create_start(rule="pass", statement="pass", argument="function"):
    source = OWN_START.format(rule=rule, statement=statement, argument=argument)
    return create_message_source("Custom()", source, start=EVALUATING_START)


def create_reply_loop(statement):
    body = f"replies = list(replies)\nfor index, reply in enumerate(replies):\n {statement}\nreturn SUPER"
    return create_subclass(HISTORY, aggregate_train=body)


ACCEPTED_APPS = {
    "logging wrapper of evaluate_fn": create_start("print(train_config['lr'])"),
    "forwarded evaluate_fn": create_start(argument="evaluate_fn"),
    "branch on evaluate_fn": create_start(statement="if evaluate_fn: train_config['lr'] = 0.25"),
    "metrics of each reply": create_reply_loop(
        "item = reply.content['metrics']; history.extend([index, item['train_loss'], item.get('a'), dict(item)])"
    ),
    "other key of the settings": create_feedback(
        "settings, history = {'lr': 0.2, 'path': '.'}, []",
        "settings['lr']",
        "history.extend([settings['lr'], settings.get('path'), settings.get('absent', 1)])",
    ),
    "stored round and node ids": create_subclass(
        HISTORY,
        configure_fit="self.current_round = server_round\nreturn SUPER",
        aggregate_fit="history.append([self.current_round, *(item.node_id for item, _ in results)])\nreturn SUPER",
    ),
    "names of the arrays": create_subclass(
        HISTORY,
        aggregate_train="arrays, _ = SUPER\nhistory.append({k: v.numpy() for k, v in arrays.items()})\n"
        "return arrays, None",
    ),
    "wait with a deadline": create_main(
        "end = time.time() + 60\nwhile len(grid.get_node_ids()) < 3 and time.time() < end: time.sleep(1)\nSTART"
    ),
    "test of accept_failures": create_subclass(
        aggregate_fit="if not self.accept_failures and failures:\n return None, {}\nreturn SUPER"
    ),
    "conditional expression and with": create_subclass(
        "import os, typing",
        configure_train="config['a'] = json.dumps([os.path.join('a', typing.cast(str, 'b'))])\nreturn SUPER",
        configure_evaluate="return SUPER if number % 2 == 0 else []",
        aggregate_train="with np.errstate():\n return SUPER",
    ),
    "own loop with checkpoints": create_loop(),
    "checkpoint": create_subclass(
        "def save_model(path, record): np.savez(path, **{key: item.numpy() for key, item in record.items()})",
        aggregate_train="arrays, metrics = SUPER\nif arrays is not None:\n save_model(str(number), arrays)\n"
        " self.latest = arrays\nmetrics['round'] = number\nreturn arrays, metrics",
    ),
    "legacy checkpoint and metrics": create_subclass(
        aggregate_fit="if not results:\n return None, {}\ncounts = [item.num_examples for _, item in results]\n"
        "parameters, _ = super(Custom, self).aggregate_fit(number, results, failures)\n"
        "np.savez('a', *parameters_to_ndarrays(parameters))\nresults.sort(key=lambda item: item[0].cid)\n"
        "return parameters, {'count': int(np.sum(counts))}",
        evaluate="self.arrays = parameters_to_ndarrays(parameters)\nreturn SUPER",
    ),
    "replies read before the aggregation": create_subclass(
        aggregate_train="replies = list(replies)\nfor reply in replies:\n if reply.has_content():\n"
        "  print(float(reply.content['metrics']['train_loss']), reply.metadata.src_node_id)\nreturn SUPER"
    ),
    "own initialization": create_subclass(initialize_parameters="self.rate = 2\nreturn SUPER"),
    "logged settings": create_subclass(
        configure_train="log(20, f'{self.__class__.__name__} {self.fraction_train}')\nreturn SUPER"
    ),
    "same change of each config": create_subclass(
        configure_fit="items = SUPER\nfor _, item in items: item.config['lr'] = 1 / server_round**2\nreturn items"
    ),
    "logged rate": create_feedback(
        SCHEDULER, "scheduler.compute_rate(number)", "json.dumps([scheduler.rate])"
    ),
    "evaluation in some rounds": create_subclass(
        configure_evaluate="if number % 2:\n return []\nmessages = list(SUPER)\nprint(len(messages))\nreturn messages"
    ),
    "config function with bound arguments": create_legacy_source(
        "FedAvg(**options | {'on_fit_config_fn': functools.partial(create_config, rates=np.linspace(1, 0, 9))})",
        IMPORTS + "def create_config(number, rates): return {'lr': float(np.sqrt(rates[number]))}",
    ),
    "central evaluation with classes": create_main(
        "result = " + START[:-1] + ", evaluate_fn=functools.partial(evaluate_model, context))\n"
        "np.savez('final', *result.arrays.to_numpy_ndarrays()); print(vars(result))",
        "class Net:\n def __init__(self): self.strategy = []\n def load(self, items): self.items = items\n"
        "def evaluate_model(context, number, arrays):\n import math\n Net().load(arrays.to_numpy_ndarrays())\n"
        " return MetricRecord({'a': math.sqrt(context.run_config['lr'])})",
    ),
    "logged wait": create_main(
        "while True:\n ids = list(grid.get_node_ids())\n if len(ids) >= 3: break\n time.sleep(1)\n"
        "print(f'{len(ids)} nodes')\nSTART"
    ),
    "start in a helper": create_main(
        "if config:\n return run(strategy, grid, arrays, config)\nSTART",
        f"def run(strategy, grid, arrays, config):\n return {START}",
    ),
}
RUNNER = f"""
def run(strategy, grid, arrays, config):
    {START}
    return grid
"""
REFUSED_APPS = {
    "decay in a wrapper of evaluate_fn": (
        create_start("if metrics['loss'] > 0: train_config['lr'] /= 2"),
        "in wrapper .* may change an input",
    ),
    "rate from the initial loss": (
        create_start(statement="if evaluate_fn: train_config['lr'] = evaluate_fn(0, arrays)['loss']"),
        "needs the result of evaluate_fn",
    ),
    "loop that passes the config to evaluate_fn": (
        create_loop("evaluate_fn(number, arrays)", "evaluate_fn(number, arrays, train_config)").replace(
            "def evaluate_model(number, arrays):",
            "def evaluate_model(number, arrays, a={}):\n    a['lr'] = 1",
        ),
        "in evaluate_model .* may change an input",
    ),
    "loop that stores evaluate_fn": (
        create_loop("self.summary()", "self.f = evaluate_fn\n        if self.f: train_config['lr'] = 1"),
        "stores evaluate_fn",
    ),
    "loop only with evaluate_fn": (
        create_loop("self.summary()", "if not evaluate_fn: return super().start(grid, initial_arrays)"),
        "also calls start",
    ),
    "config in an entry": (
        create_feedback("state = {'a': None}", "1.0; state['a'] = config", "state['a']['lr'] = 2"),
        "may change an input",
    ),
    "config in a new entry": (
        create_feedback("state = {}", "1.0; state.update(a=config)", "state.get('a')['lr'] = 2"),
        "may change an input",
    ),
    "config in place of a number": (
        create_feedback("", "1.0; self.rate = config", "self.rate['lr'] = 2"),
        "may change an input",
    ),
    "changed weight of a reply": (
        create_reply_loop("item = reply.content['metrics']; item['num-examples'] = 1"),
        "may change the metrics of a reply.*copy.deepcopy",
    ),
    "updated metrics of a reply": (create_reply_loop("reply.content['metrics'].update(a=1)"), "may change"),
    "reply beside its metrics": (
        create_reply_loop("[reply.content['metrics'], reply][1].content.clear()"),
        "may change the replies",
    ),
    "array of a reply": (create_reply_loop("reply.content['arrays']['head'].data = b''"), "may change"),
    "wait that changes the config": (
        create_main("while len(grid.get_node_ids()) > 9 and config.clear(): time.sleep(1)\nSTART"),
        "depends on the nodes",
    ),
    "training in some rounds": (
        create_subclass(configure_train="return SUPER if number < 999 else []"),
        "returns something else",
    ),
    "timer": (create_feedback("", "1.0; self.begin = time.time()", "pass"), "move timers"),
    "second start in a helper": (
        create_main("START\nrun(strategy, grid, arrays, config)", RUNNER),
        "uses the grid",
    ),
    "second start on a returned grid": (
        create_main("FedAvg().start(run(strategy, grid, arrays, config), arrays)", RUNNER),
        "uses the grid",
    ),
    "second start on a stored grid": (
        create_main("later = functools.partial(FedAvg().start, grid)\nSTART\nlater(arrays)"),
        "uses the grid",
    ),
    "second start in a handler": (create_main("try: START\nfinally: START"), "uses the grid"),
    "start in a thread": (
        create_main("(thread := threading.Thread(target=lambda: START)).start(); thread.join()"),
        "another thread",
    ),
    "node count after a wait": (
        create_main(
            "while len(ids := grid.get_node_ids()) < 6: time.sleep(1)\nconfig['lr'] = len(ids)\nSTART"
        ),
        "depends on the nodes",
    ),
    "branch on the node count": (
        create_main("if len(grid.get_node_ids()) > 100: config['lr'] = 1\nSTART"),
        "depends on the nodes",
    ),
    "node count from Flower": (
        create_main(
            "config['lr'] = len(sample_nodes(grid, 1, 1)[1])\nSTART",
            "from flwr.serverapp.strategy.strategy_utils import sample_nodes",
        ),
        "gets the nodes through sample_nodes",
    ),
    "node count from a setting": (
        create_main("config['lr'] = FedAvg(min_train_nodes=len(grid.get_node_ids())).min_train_nodes\nSTART"),
        "reads min_train_nodes",
    ),
    "config for each client": (
        create_subclass(
            configure_fit="items = SUPER\nfor a, b in items: b.config['id'] = a.cid\nreturn items"
        ),
        "uses the messages",
    ),
    "counted clients": (
        create_subclass(configure_fit="items = SUPER\nfor _ in items: self.rate += 1\nreturn items"),
        "uses the messages",
    ),
    "view of an array": (
        create_feedback("a = np.ones(3); b, c = a[:2], a[:1]", "float(b[0])", "c[0] = 2"),
        "an input",
    ),
    "setter": (
        create_feedback(
            SCHEDULER + "Scheduler.loss = property(None, lambda self, _: self.step())",
            "scheduler.rate",
            "scheduler.loss = 1",
        ),
        "may change an input",
    ),
    "client count": (
        create_subclass(initialize_parameters="self.rate = len(client_manager)\nreturn SUPER"),
        "depends on the clients",
    ),
    "merged partial replies": (
        create_subclass(
            configure_train="self.model = arrays\nreturn SUPER",
            aggregate_train="arrays, metrics = SUPER\nreturn ArrayRecord({**self.model, **arrays}), metrics",
        ),
        "uses arrays",
    ),
    "sum of integers": (
        create_subclass(aggregate_train="arrays, _ = SUPER\narrays.update(counts=0)\nreturn arrays, None"),
        "may change the model",
    ),
    "late clipping in a helper": (
        create_subclass(
            "def clip(record):\n for item in record.values(): item.data = b''",
            aggregate_train="result = SUPER\nif number > 5: clip(result[0])\nreturn result",
        ),
        "in clip .* may change the model",
    ),
    "stored model": (
        create_subclass(
            aggregate_evaluate="self.latest.clear()\nreturn SUPER",
            aggregate_train="arrays, _ = SUPER\nself.latest = arrays\nreturn arrays, None",
        ),
        "may change the model",
    ),
    "model in a global variable": (
        create_subclass(
            "latest = None",
            aggregate_evaluate="latest.clear()\nreturn SUPER",
            aggregate_train="global latest\narrays, _ = SUPER\nlatest = arrays\nreturn arrays, None",
        ),
        "may change the model",
    ),
    "replaced model": (
        create_subclass(
            aggregate_train="arrays, _ = SUPER\nif number > 9: arrays = None\nreturn arrays, None"
        ),
        "returns something else",
    ),
    "discarded round": (
        create_subclass(aggregate_fit="if failures:\n return None, {}\nreturn SUPER"),
        "returns something else",
    ),
    "filtered replies": (
        create_subclass(aggregate_fit="results = results[:100]\nreturn SUPER"),
        "replaces results",
    ),
    "removed reply": (create_subclass(aggregate_fit="del results[100:]\nreturn SUPER"), "change the replies"),
    "weight through a callback": (
        create_subclass(aggregate_fit="max(results, key=lambda x: setattr(x[1], 'a', 1) or 0)\nreturn SUPER"),
        "may change the replies",
    ),
    "rate from the loss": (
        create_subclass(base="FedProx", evaluate="self.proximal_mu /= 2\nreturn SUPER").replace(
            "Custom(**", "Custom(proximal_mu=1, **"
        ),
        "`self.proximal_mu` .* is read by Flower",
    ),
    "attribute": (create_feedback("", "self.rate", "self.rate /= 2"), "is read by Flower or by the config"),
    "setattr": (create_feedback("", "self.rate", "setattr(Custom, 'rate', 2)"), "may change the strategy"),
    "__dict__": (create_feedback("", "self.rate", "self.__dict__['rate'] = 2"), "may change the strategy"),
    "globals": (create_feedback("rate = 1", "rate", "globals()['rate'] = 2"), "any variable"),
    "scheduler": (
        create_feedback(SCHEDULER, "scheduler.compute_rate(1)", "scheduler.step()"),
        "`self.rate` in step",
    ),
    "alias": (
        create_feedback("a = [1]; b = {'c': a}", "a[-1]", "c = b['c']; c += [2]"),
        "may change an input",
    ),
    "default argument": (
        create_feedback("a = [1]\ndef add(items=a): items.append(2)", "a[-1]", "add()"),
        "in add .* may change an input",
    ),
    "stored config": (
        create_feedback("", "self.config = config", "self.config['lr'] = 2"),
        "may change an input",
    ),
    "file": (create_feedback("", "float(open('rate').read())", "pass"), "`open` .* is neither plain data"),
    "clock": (create_feedback("", "time.time() // 10**6", "pass"), "`time.time` .* is neither plain data"),
    "later fraction": (create_feedback("", "self.fraction_train = 0.5", "pass"), "uses internal state"),
    "skipped training": (
        create_subclass(configure_train="if number == 999:\n return []\nreturn SUPER"),
        "returns something else",
    ),
    "assigned method": (
        create_main("strategy.aggregate_train = FedMedian().aggregate_train\nSTART"),
        "aggregate_train is replaced",
    ),
    "subclass of another strategy": (create_subclass(base="MultiKrum"), "only the weighted mean"),
    "own server": (
        create_legacy_source(
            definitions="class Own(Server): pass", start="server=Own(client_manager=SimpleClientManager())"
        ),
        "its own Server",
    ),
    "loop with a decay and an early stop": (
        create_loop(
            "json.dumps", "if metrics: break\n            train_config['lr'] *= 0.1\n            print"
        ),
        "may change an input",
    ),
    "loop that keeps the best model": (
        create_loop('self.save_model(scores["accuracy"], arrays)', "arrays = initial_arrays"),
        "replaces arrays",
    ),
    "loop with a conditional update": (
        create_loop("if mean is not None", "if metrics['train_loss'] < 9"),
        "has the steps",
    ),
    "loop that skips a round": (
        create_loop('log(20, "round %s", number)', "if number > 9: continue"),
        "skips",
    ),
    "loop that drops a reply": (
        create_loop("mean, metrics =", "replies.pop()\n            mean, metrics ="),
        "may change the replies",
    ),
    "loop after a use of evaluate_fn": (
        create_loop(
            "arrays = initial_arrays", "arrays = initial_arrays\n        if evaluate_fn: train_config.clear()"
        ),
        "may change an input",
    ),
    "round after the loop": (create_loop("print(str(result))", "grid.send_and_receive([])"), "uses the grid"),
}


@pytest.mark.parametrize("name", ACCEPTED_APPS)
def test_app_matches_flower(write_app, name):
    write_app(ACCEPTED_APPS[name])
    assert_same_messages()


@pytest.mark.parametrize("name", REFUSED_APPS)
def test_app_is_refused_with_the_reason(write_app, name):
    source, reason = REFUSED_APPS[name]
    write_app(source)
    with pytest.raises(ConfigurationError, match=f"is refused: .*{reason}"):
        load_node()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each box runs the code before start by itself")
def test_config_from_the_environment_of_a_box_is_equal_on_all_boxes_or_refused(write_app, monkeypatch):
    write_app(create_main("config['lr'] = float(os.environ['RATE'])\nSTART", "import os"))
    with contextlib.suppress(ConfigurationError):
        heads = set()
        for rate in ("0.1", "0.2"):
            monkeypatch.setenv("RATE", rate)
            trainer = load_node()
            heads.add(
                trainer.fit(trainer.get_initial_weights(), FitContext(0, "peer", "site")).weights["head"][0]
            )
        assert len(heads) == 1


@pytest.mark.xfail(
    strict=True, raises=ConfigurationError, reason="all code in configure_train counts as config code"
)
def test_timer_in_config_code_is_accepted(write_app):
    write_app(create_subclass(configure_train="self.start_time = time.time()\nreturn SUPER"))
    assert_same_messages()


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="the result of a call counts as a scalar"
)
def test_config_that_replaces_a_number_through_a_function_is_refused(write_app):
    expression = "1.0; self.rate = get_value(config)"
    write_app(create_feedback("def get_value(item): return item", expression, "self.rate['lr'] = 2"))
    with pytest.raises(ConfigurationError):
        load_node()
