"""`hubfleet model set`: rollbacks, and files with other tensors. Also the server's momentum, which it resets."""

import msgspec
import numpy as np
import safetensors.numpy

from simulator.deltas import TENSOR_NAME, create_weights
from simulator.faults.changes import disturb_change
from simulator.faults.context import FaultContext, Steps
from simulator.fleet import Fleet
from simulator.operator import Operator

EXTRA_TENSOR_NAME = f"{TENSOR_NAME}_extra"
"""It is last in the file and in a vector, so the coordinates of the workload stay."""


def create_model(fleet: Fleet, value: float, extra_count: int) -> bytes:
    weights = create_weights(fleet.config, value)
    extra = {EXTRA_TENSOR_NAME: np.ones(extra_count, np.float32)} if extra_count else {}
    return safetensors.numpy.save(weights | extra)


class ReplacementFaults:
    """Each public method is a fault."""

    def __init__(self, operator: Operator) -> None:
        self._operator = operator

    def roll_back_model(self, context: FaultContext) -> Steps:
        source_round = context.rng.choice(sorted(context.fleet.history.models))
        yield from self._submit(context, context.fleet.history.models[source_round], source_round)

    def set_model_file(self, context: FaultContext) -> Steps:
        rng, count = context.rng, context.fleet.config.coordinate_count
        extra_count = rng.choice((0, 1, rng.randrange(count // 2)))
        yield from self._submit(context, create_model(context.fleet, rng.randrange(4) / 8, extra_count), None)

    def change_server_step(self, context: FaultContext) -> Steps:
        rate, momentum = (
            context.rng.choice((msgspec.UNSET, 0.5, 2.0)),
            context.rng.choice((msgspec.UNSET, 0.5, 0.9, 0.9)),
        )
        settings = msgspec.structs.replace(
            context.fleet.settings, server_learning_rate=rate, server_momentum=momentum
        )
        if hosts := self._operator.list_current_hosts():
            via = context.rng.choice(hosts)
            self._operator.submit(via, self._operator.sign_change(via, settings=settings))
            yield from disturb_change(context)

    def _submit(self, context: FaultContext, model: bytes, source_round: int | None) -> Steps:
        """The peer with the only copy may stop at any time after the upload."""
        hosts = [
            item for item in self._operator.list_current_hosts() if item.ledger.round >= (source_round or 0)
        ]
        if not hosts:
            return
        via = context.rng.choice(hosts)
        self._operator.set_model(via, model, source_round)
        if context.rng.random() < 0.3:
            yield context.rng.uniform(0.0, context.heartbeat)
            via.lose_power()
            yield context.draw_duration()
            via.start()
        else:
            yield from disturb_change(context)
