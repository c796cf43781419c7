"""Options that several commands take together. Each group is a dataclass whose fields are Typer options."""

import dataclasses
import functools
import inspect
from collections.abc import Callable
from typing import Annotated, Any

from typer import Option

from hubfleet.ledger.roster import Acknowledgement, Precision, Settings

_DEFAULTS = Settings()


def expand_option_groups(command: Callable[..., None]) -> Callable[..., None]:
    """Return command with the fields of each dataclass parameter in its place, since Typer needs a flat signature."""
    options: list[inspect.Parameter] = []
    groups: dict[str, Any] = {}
    for name, parameter in inspect.signature(command).parameters.items():
        if dataclasses.is_dataclass(parameter.annotation):
            groups[name] = parameter.annotation
        options += inspect.signature(groups[name]).parameters.values() if name in groups else [parameter]

    @functools.wraps(command)
    def run_command(**arguments: Any) -> None:
        for name, group in groups.items():
            arguments[name] = group(*(arguments.pop(field.name) for field in dataclasses.fields(group)))
        command(**arguments)

    signature = inspect.Signature([option.replace(kind=option.KEYWORD_ONLY) for option in options])
    vars(run_command)["__signature__"] = signature
    run_command.__annotations__ = {option.name: option.annotation for option in options}
    return run_command


@dataclasses.dataclass(frozen=True)
class SettingOptions:
    """The fields of Settings, for `init`, `cluster up` and `members update`. None means not given."""

    round_period: Annotated[
        float | None,
        Option(help=f"Minimum seconds per round. Default: {_DEFAULTS.round_period:g}; 0 in `cluster up`."),
    ] = None
    collect_timeout: Annotated[
        float | None,
        Option(help=f"Seconds that a round waits for updates. Default: {_DEFAULTS.collect_timeout:g}."),
    ] = None
    hub_count: Annotated[
        int | None, Option(help="Hubs per round. 0, the default, follows the fleet size and the link rates.")
    ] = None
    max_staleness: Annotated[
        int | None, Option(help=f"Rounds by which a new update may lag. Default: {_DEFAULTS.max_staleness}.")
    ] = None
    heartbeat_interval: Annotated[
        float | None,
        Option(help=f"Seconds. All timeouts are multiples of it. Default: {_DEFAULTS.heartbeat_interval:g}."),
    ] = None
    update_limits: Annotated[
        bool | None, Option(help="Cap mistaken sample counts, and scale down oversized updates. Default: on.")
    ] = None
    acknowledgement: Annotated[
        Acknowledgement | None,
        Option(help="Whether the second copy of an update is in its own site (the default) or in another."),
    ] = None
    max_update_norm: Annotated[
        float | None,
        Option(metavar="NORM", help="Largest L2 norm of an update's parameters. 0, the default, is none."),
    ] = None
    precision: Annotated[
        Precision | None,
        Option(help="exact (the default), or compact: unbiased rounding, and about a tenth of the bytes."),
    ] = None
    keep_rounds: Annotated[
        int | None,
        Option(metavar="N", help="Keep the last N rounds, and N trained ones. 0, the default, is all."),
    ] = None
    keep_every: Annotated[
        int | None, Option(metavar="K", help="With --keep-rounds, also keep every K-th round. 0 is none.")
    ] = None
    server_learning_rate: Annotated[
        float | None, Option(metavar="X", help="Scale each round's mean of the updates by X. Default: 1.")
    ] = None
    server_momentum: Annotated[
        float | None, Option(metavar="X", help="Add X times the last change to each round. Default: 0.")
    ] = None

    @property
    def given_values(self) -> dict[str, Any]:
        return {name: value for name, value in vars(self).items() if value is not None}
