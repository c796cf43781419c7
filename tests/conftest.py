"""The order of the tests, and the settings of every test process (journal/test-suite-duration.md)."""

import gc
import os
import re
from pathlib import Path

DURATIONS_PATH = Path(__file__).with_name("durations.txt")

# OpenBLAS starts one thread per core when numpy is imported, and each busy-waits for 2**28 cycles by default.
# This sets 2**4 cycles, and leaves the thread count to the product.
os.environ.setdefault("OPENBLAS_THREAD_TIMEOUT", "4")
# Flower must contact no other host.
os.environ.update(FLWR_TELEMETRY_ENABLED="0", FLWR_DISABLE_UPDATE_CHECK="1")


def read_durations():
    """Return the seconds by test id, from the lines that have the format of pytest's --durations report."""
    rows = re.findall(r"^([\d.]+)s call +(.+)$", DURATIONS_PATH.read_text(), re.MULTILINE)
    return {test_id: float(seconds) for seconds, test_id in rows}


def pytest_collection_modifyitems(config, items):
    """Start the longest tests first if workers take one test at a time. Unlisted tests keep their order.

    With larger chunks, one worker would get all the long tests.
    """
    if config.getoption("maxschedchunk", None) == 1:
        durations = read_durations()
        items.sort(key=lambda item: -durations.get(item.nodeid, 0.0))


def pytest_collection_finish():
    """Exclude the modules and test items from garbage collection, which every Simulation starts with."""
    gc.collect()
    gc.freeze()
