"""The `--trainer` of the check. It appends each call of `fit` to the run's record.

Only a peer's trainer process imports this module, so `FitResult` is that of the release under test.
"""

import os
import random
from pathlib import Path

from hubfleet import FitResult
from promise_check.record import RUN_DIRECTORY_VARIABLE, Recorder
from promise_check.workload import SAMPLE_COUNTS, Weights, create_delta, hash_weights


class RecordingTrainer:
    def __init__(self, name: str, site: str, settings: dict) -> None:
        self.recorder = Recorder(Path(os.environ[RUN_DIRECTORY_VARIABLE]))

    def fit(self, weights: Weights, context) -> FitResult:
        sample_count = random.choice(SAMPLE_COUNTS)  # A repeated fit after a restart has other content.
        key = {"peer": context.peer, "base_round": context.base_round, "sample_count": sample_count}
        self.recorder.append("fit", **key, process_id=os.getpid(), weights_hash=hash_weights(weights))
        delta = create_delta(sum(tensor.size for tensor in weights.values()), **key)
        trained = {name: weights[name] + delta[name] for name in weights}
        return FitResult(weights=trained, sample_count=sample_count, metrics={})
