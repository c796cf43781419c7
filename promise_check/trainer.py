"""The `--trainer` of the check. It appends each call of `fit` to the run's record.

While the run's directory has a file `PEER.failure`, each call fails in the way that the file names.
Only a peer's trainer process imports this module, so `FitResult` is that of the release under test.
"""

import contextlib
import ctypes
import json
import os
import random
import signal
import subprocess
import time
from pathlib import Path

from hubfleet import FitResult
from promise_check.record import RECORD_NAME, RUN_DIRECTORY_VARIABLE, Recorder
from promise_check.workload import (
    SAMPLE_COUNTS,
    Weights,
    compute_rms,
    create_delta,
    create_metrics,
    hash_weights,
)


class RecordingTrainer:
    def __init__(self, name: str, site: str, settings: dict) -> None:
        run_directory = Path(os.environ[RUN_DIRECTORY_VARIABLE])
        self.recorder, self.failure_path = Recorder(run_directory), run_directory / f"{name}.failure"
        with (run_directory / RECORD_NAME).open() as record:
            self.has_metrics = json.loads(record.readline())["settings"]["is_observed"]

    def fit(self, weights: Weights, context) -> FitResult | None:
        sample_count = random.choice(SAMPLE_COUNTS)  # A repeated fit after a restart has other content.
        key = {"peer": context.peer, "base_round": context.base_round, "sample_count": sample_count}
        with contextlib.suppress(FileNotFoundError):
            return self._inject_failure(self.failure_path.read_text(), weights, key)
        delta = create_delta(sum(tensor.size for tensor in weights.values()), **key)
        rms = {"parameters": compute_rms(delta.values())}
        config = dict(getattr(context, "config", {}))  # Release 0.3.0 has none.
        self.recorder.append(
            "fit", **key, rms=rms, process_id=os.getpid(), weights_hash=hash_weights(weights), config=config
        )
        trained = {name: weights[name] + delta[name] for name in weights}
        metrics = create_metrics(sample_count) if self.has_metrics else {}
        return FitResult(weights=trained, sample_count=sample_count, metrics=metrics)

    def _inject_failure(self, mode: str, weights: Weights, key: dict) -> FitResult | None:
        self.recorder.append("fit_failure", **key, process_id=os.getpid(), mode=mode)
        if mode in ("raise", "shape", "count", "metric"):
            os.dup2(os.open(os.devnull, os.O_WRONLY), 2)  # Any traceback in the peer's log is a violation.
        match mode:
            case "raise":
                raise RuntimeError("injected failure")
            case "exit":
                os._exit(0)
            case "crash":
                signal.raise_signal(signal.SIGKILL)
            case "hang":
                subprocess.Popen(["sleep", "600"])
                ctypes.PyDLL(None).sleep(600)  # A call through `PyDLL` holds the GIL.
            case "memory":
                self.allocation = b"x" * (400 << 20)
                time.sleep(2)  # Below `fit_timeout`, so that only `memory_limit_mb` prevents the result.
            case "shape":
                weights["bias"] = weights["bias"][1:]
            case "nan":
                weights["bias"][0] = float("nan")
            case "skip":
                return None
        sample_count = {"count": -1, "no_samples": 0}.get(mode, key["sample_count"])
        return FitResult(weights, sample_count, {"loss": "text"} if mode == "metric" else {})
