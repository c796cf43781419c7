"""Decides whether a fleet reproduces a Flower strategy. Whatever is not listed or checked here is refused."""

import dis
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from types import FunctionType
from typing import Any

from flwr.server import strategy as legacy_strategies
from flwr.serverapp import strategy as strategies

from hubfleet.errors import ConfigurationError
from hubfleet.training.flower_config import CONFIG, ConfigInputs
from hubfleet.training.flower_effects import GRID, MODEL, REPLIES, EffectChecker
from hubfleet.training.flower_flow import Override, OwnLoop, check_initialization
from hubfleet.training.flower_source import Source, app_packages

_CLIPPING_CLASSES = tuple(
    module.DifferentialPrivacyServerSideFixedClipping for module in (strategies, legacy_strategies)
)
_WRAPPER_CLASSES = (
    *_CLIPPING_CLASSES,
    *(module.DifferentialPrivacyClientSideFixedClipping for module in (strategies, legacy_strategies)),
)
_ACCEPTED_CLASSES = (
    *(
        getattr(module, name)
        for module in (strategies, legacy_strategies)
        for name in ("FedAvg", "FedAvgM", "FedProx")
    ),
    legacy_strategies.FaultTolerantFedAvg,
    legacy_strategies.FedOpt,
    *_WRAPPER_CLASSES,
)
"""With _REQUIRED_SETTINGS, each computes the weighted mean of all replies, and builds its configs from none of them."""
_REQUIRED_SETTINGS = {
    "fraction_train": (1.0, "every box trains"),
    "fraction_fit": (1.0, "every box trains"),
    "noise_multiplier": (0.0, "hubfleet adds no noise"),
    "server_momentum": (0.0, "a fleet takes that from --server-momentum"),
    "server_learning_rate": (1.0, "a fleet takes that from --server-learning-rate"),
    "server_opt": (False, "a fleet takes that from --server-momentum"),
}
_SETUP_METHODS = ("__init__", "__repr__", "start", "summary")
"""A box runs these, up to the first round."""
_ATTRIBUTE_HOOKS = ("__getattr__", "__getattribute__", "__setattr__")
_METRIC_FUNCTIONS = (
    *("train_metrics_aggr_fn", "evaluate_metrics_aggr_fn"),
    *("fit_metrics_aggregation_fn", "evaluate_metrics_aggregation_fn"),
)
_MODEL_ATTRIBUTES = ("current_arrays", "current_round_params", "initial_parameters")


def list_wrapped_strategies(strategy: Any) -> list[Any]:
    """Return strategy, followed by those inside of it."""
    return [
        strategy,
        *(list_wrapped_strategies(strategy.strategy) if isinstance(strategy, _WRAPPER_CLASSES) else ()),
    ]


def get_aggregation_settings(items: Sequence[Any]) -> tuple[str, float | None]:
    """Return the weight key and the clipping norm of the result of list_wrapped_strategies."""
    norms = [item.clipping_norm for item in items if isinstance(item, _CLIPPING_CLASSES)]
    return getattr(items[-1], "weighted_by_key", "num-examples"), min(norms, default=None)


def _is_flower_class(base: type) -> bool:
    return base.__module__.startswith("flwr.")


def _list_app_classes(strategy: Any) -> list[type]:
    bases = (base for base in type(strategy).__mro__ if not _is_flower_class(base))
    return [base for base in bases if base.__module__ not in ("abc", "builtins", "typing")]


def _iterate_flower_methods(strategy: Any) -> Iterator[tuple[str, FunctionType]]:
    for base in filter(_is_flower_class, type(strategy).__mro__):
        yield from ((name, item) for name, item in vars(base).items() if isinstance(item, FunctionType))


def _list_flower_names(strategy: Any) -> set[str]:
    """Return the methods and attributes of the classes of Flower that strategy inherits from."""
    names = set()
    for name, method in _iterate_flower_methods(strategy):
        names |= {
            name,
            *(item.argval for item in dis.get_instructions(method) if item.opname == "STORE_ATTR"),
        }
    return names


def check_class(strategy: Any) -> None:
    bases = list(filter(_is_flower_class, type(strategy).__mro__))
    if (
        not bases
        or bases[0] not in _ACCEPTED_CLASSES
        or not all(issubclass(bases[0], item) for item in bases)
    ):
        raise ConfigurationError(
            "hubfleet computes only the weighted mean of the replies; use or inherit from FedAvg or FedProx, "
            "and use --server-momentum for momentum"
        )


def _check_settings(strategy: Any, flower_names: set[str]) -> None:
    for name, (expected, reason) in _REQUIRED_SETTINGS.items():
        if name in flower_names and (value := getattr(strategy, name)) != expected:
            raise ConfigurationError(f"{name} is {value}, and {reason}; set it to {expected}")
    for name, method in _iterate_flower_methods(strategy):
        package = method.__globals__["__name__"].partition(".")[0]
        if name in vars(strategy) or package not in ("flwr", "__main__"):
            raise ConfigurationError(f"{name} is replaced by an assignment; override it in a subclass")


class StrategyCheck:
    """Checks the strategies as they are before their first round. Each method raises ConfigurationError."""

    def __init__(self, items: Sequence[Any]) -> None:
        """items is the result of list_wrapped_strategies."""
        self._items = items
        self._flower_names = set().union(*map(_list_flower_names, items))
        self._inputs = ConfigInputs(self._flower_names)
        self._effect_checks: list[Callable[[EffectChecker], object]] = []
        for item in items:
            check_class(item)
            self._add_strategy(item)

    def _add_strategy(self, strategy: Any) -> None:
        flower_names = _list_flower_names(strategy)
        _check_settings(strategy, flower_names)
        for base in _list_app_classes(strategy):
            app_packages.add(base.__module__.partition(".")[0])
            for name, member in vars(base).items():
                if name in (*flower_names, *_ATTRIBUTE_HOOKS) and name not in _SETUP_METHODS:
                    self._add_override(strategy, name, member)
        for name, value in vars(strategy).items():
            if name in flower_names and value is not None:
                if name in ("on_fit_config_fn", "on_evaluate_config_fn", "proximal_mu"):
                    self._inputs.add_setting(name, value)
                elif name in (
                    "evaluate_fn",
                    *_METRIC_FUNCTIONS,
                ):  # These get copies, or replies that are used up.
                    self.add_callback(name, value, ())

    def _add_override(self, strategy: Any, name: str, member: Any) -> None:
        is_legacy = isinstance(strategy, legacy_strategies.Strategy)
        base_method = getattr((legacy_strategies if is_legacy else strategies).Strategy, name, None)
        if (
            not isinstance(member, FunctionType)
            or not isinstance(base_method, FunctionType)
            or name[0] == "_"
        ):
            raise ConfigurationError(f"it overrides {name}, which hubfleet cannot reproduce")
        if name in ("aggregate_evaluate", "evaluate"):
            self.add_callback(name, member.__get__(strategy), [None, MODEL if name == "evaluate" else None])
            return
        source = Source.from_function(member, [strategy], {})
        if name == "initialize_parameters":  # A box has run it, without clients.
            check_initialization(source)
            return
        override = Override(source, base_method)
        override.check_results()
        if name.startswith("configure"):
            self._inputs.add_source(source, override.check_messages())
        else:
            labels = dict.fromkeys(override.forwarded_names, REPLIES)
            self._effect_checks.append(lambda checker: checker.check_nodes(source, source.body, labels))

    def add_callback(self, name: str, function: Any, labels: Sequence[str | None]) -> None:
        """Add a function that Flower calls with arguments of those labels, and that no box runs."""
        self._effect_checks.append(
            partial(EffectChecker.check_callback, name=name, function=function, labels=labels)
        )

    def add_loop(self, source: Source, loop: OwnLoop) -> None:
        source.outer_names |= set(source.code.co_cellvars)
        self._effect_checks.append(lambda checker: checker.check_nodes(source, loop.other_nodes, loop.labels))

    def check_effects(self, model: Any, configs: Sequence[Any], nodes: Any) -> None:
        """Check the code that no box runs. nodes is the grid or the client manager."""
        inputs = self._inputs
        inputs.add_setting("its config", list(configs))
        owners = [*self._items, *(base for item in self._items for base in _list_app_classes(item))]
        objects = dict.fromkeys(inputs.objects, CONFIG) | dict.fromkeys(map(id, owners), "the strategy")
        checker = EffectChecker(
            objects | {id(model): MODEL, id(nodes): GRID},
            inputs.names | self._flower_names,
            dict.fromkeys(inputs.assigned_names, CONFIG) | dict.fromkeys(_MODEL_ATTRIBUTES, MODEL),
            inputs.is_entry_replaced,
        )
        for _ in checker.iterate_passes():
            for check in self._effect_checks:
                check(checker)
