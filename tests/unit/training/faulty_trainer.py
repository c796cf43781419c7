"""A trainer that fails in base round 0 in the way that settings["fault"] names, and otherwise adds 1."""

import ctypes
import os
import sys
import time
from pathlib import Path

import numpy as np

from hubfleet import FitResult


def hold_gil():
    ctypes.PyDLL(None).sleep(600)


def leak_memory():
    leaked = np.ones(400 * 10**6, np.uint8)
    time.sleep(600)
    return leaked


def crash_with_forked_child():
    if os.fork() == 0:
        time.sleep(600)
    os._exit(7)


FAULTS = {
    "raise": lambda: 1 / 0,
    "exit": lambda: sys.exit("no camera"),
    "segfault": lambda: ctypes.string_at(0),
    "fork": crash_with_forked_child,
    "hang": lambda: time.sleep(600),
    "gil": hold_gil,
    "leak": leak_memory,
    "none": lambda: None,
    "zero_count": lambda: FitResult({}, 0),
    "wrong_type": lambda: ({}, 1, {}),
    "wrong_count": lambda: FitResult({}, -3),
    "wrong_tensor": lambda: FitResult({"a": np.zeros(9)}, 1),
    "wrong_metric": lambda: FitResult({"a": np.zeros(4)}, 1, {"note": "text"}),
    "nan": lambda: FitResult({"a": np.full(4, np.nan)}, 1),
}


class FaultyTrainer:
    def __init__(self, name, site, settings):
        self._settings = settings
        if settings.get("fault") == "hang_at_start":
            time.sleep(600)

    def get_initial_weights(self):
        return {"a": np.zeros(4, np.float32)}

    def fit(self, weights, context):
        if "pid_path" in self._settings:
            Path(self._settings["pid_path"]).write_text(str(os.getpid()))
        if context.base_round == 0 and "fault" in self._settings:
            return FAULTS[self._settings["fault"]]()
        weights["a"] += 1
        return FitResult(weights, np.int64(5), {"pid": os.getpid(), "undefined": float("nan")})
