"""The dense tensor follows the formula: exactly, or within its record's bound and without a bias."""

import math

import numpy as np
import safetensors.numpy

from hubfleet.runtime.buffers import Buffer
from hubfleet.views import RoundView
from promise_check.rounding import RoundingSeries, compute_rms
from simulator.checkers.base import Checker
from simulator.checkers.server_step import ServerStepModel
from simulator.deltas import DENSE_TENSOR_NAME, NEGLIGIBLE_VALUE, create_dense_delta
from simulator.fleet import Fleet
from simulator.host import Host

EXACT_ERROR = 1e-6
"""Of the sum of the terms' magnitudes."""


class RoundedTensorChecker(Checker):
    name = "precision"

    def __init__(self, fleet: Fleet) -> None:
        super().__init__(fleet)
        self._weights = np.zeros(fleet.config.dense_value_count)
        self._series = RoundingSeries()
        self._server_step = ServerStepModel(fleet, self.report_violation)

    def check_round_view(self, host: Host, view: RoundView) -> None:
        """An update keeps the encoding of its submission, which is later than its base round's commit."""
        first_round = min((update.base_round + 1 for update in view.updates), default=view.round + 1)
        versions = map(self.fleet.membership.get_version, range(first_round, view.round + 1))
        if view.precision == "exact":
            if view.error_bounds:
                self.report_violation(f"the exact round {view.round} has the bounds {view.error_bounds}")
        elif not any(version.settings.is_compact for version in versions):
            self.report_violation(f"round {view.round} is compact, but has no update from a compact fleet")
        if view.error_bounds.keys() - {DENSE_TENSOR_NAME}:
            self.report_violation(f"round {view.round} has a bound for a small tensor: {view.error_bounds}")

    def check_model(self, host: Host, view: RoundView, model: Buffer) -> None:
        if not self.fleet.config.dense_value_count:
            return
        previous = self._weights
        self._weights = safetensors.numpy.load(bytes(model))[DENSE_TENSOR_NAME].astype(np.float64)
        previous = self._weights if view.is_replaced else previous
        change, magnitude = np.zeros_like(previous), np.abs(previous)
        total_sample_count = sum(update.capped_sample_count for update in view.updates)
        for update in view.updates:
            key = update.peer, update.base_round, update.sample_count
            if submission := self.history.find_submission(*key):
                weight = update.clip_factor * update.capped_sample_count
                staleness = self.history.compute_staleness(update.base_round, view.round)
                factor = weight / math.sqrt(1 + staleness) / total_sample_count
                term = np.float64(factor) * create_dense_delta(self.fleet.config, submission)
                change += term
                magnitude += np.abs(term)
        change, magnitude = self._server_step.compute_change(view, previous, self._weights, change, magnitude)
        errors, tolerances = self._weights - previous - change, EXACT_ERROR * magnitude + NEGLIGIBLE_VALUE
        if (bound := view.error_bounds.get(DENSE_TENSOR_NAME)) is not None:
            for message in self._series.list_violations(errors, change, bound, compute_rms(tolerances)):
                self.report_violation(f"the dense tensor of round {view.round} {message}")
        elif not (np.abs(errors) <= tolerances).all():
            self.report_violation(
                f"the dense tensor of round {view.round} has an error of {np.abs(errors).max():.3g}, and no bound"
            )
