"""A box returns to training by itself, and ordinary trainer modules start."""

import asyncio
import errno
import gc
import os
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

import pytest
import uvloop

from hubfleet.errors import ConfigurationError
from hubfleet.training import runner as runner_module
from hubfleet.training.loader import create_initial_model
from tests.unit.training.test_runner import (
    MODEL,
    ONES,
    REPOSITORY_ROOT,
    FakePeer,
    is_running,
    start_runner,
    wait_until,
)

SPEC = "lifecycle_trainer:Trainer"
TEMPLATE = """
import argparse, os, subprocess, sys, threading, time
import numpy as np
from hubfleet import FitResult

class Trainer:
    def __init__(self, name, site, settings):
        self.step = 1
        {start}

    def get_initial_weights(self):
        return dict(a=np.zeros(4, np.float32))

    def fit(self, weights, context):
        {fit}
        return FitResult(dict(a=weights["a"] + self.step), 1, dict(pid=os.getpid()))
"""


@pytest.fixture(autouse=True)
def configure_runner(monkeypatch, tmp_path):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("OPENBLAS_NUM_THREADS", "1")
    monkeypatch.setattr(runner_module, "MIN_RESTART_DELAY_SECONDS", 0)


def write_trainer(start="pass", fit="pass"):
    Path("lifecycle_trainer.py").write_text(TEMPLATE.format(start=start, fit=fit))


def run_rounds(round_count, **settings):
    """Return the outcome of the last round, and the runner's error."""

    async def run_scenario():
        peer = FakePeer()
        async with start_runner(peer, SPEC, **settings):
            return [await peer.run_round(number) for number in range(round_count)][-1], peer.trainer_error

    return uvloop.run(run_scenario())


def test_nan_in_the_state_of_a_trainer_costs_one_round():
    write_trainer(fit="self.step *= np.nan if context.base_round == 0 else 1")
    outcome, error = run_rounds(2)
    assert (outcome[1], error) == (ONES, None)


def test_nan_is_reported_without_a_traceback(capfd):
    write_trainer(fit="self.step *= np.nan")
    assert "contains a NaN" in run_rounds(1)[1]
    assert "Traceback" not in capfd.readouterr().err


def test_trainer_may_parse_its_arguments():
    write_trainer(start="argparse.ArgumentParser().parse_args()")
    assert run_rounds(1)[1] is None
    assert create_initial_model(SPEC, 1) == MODEL


def test_mapped_data_set_does_not_count_for_the_memory_limit():
    with open("data", "wb") as file:
        file.truncate(300 * 10**6)
    write_trainer("self.data = np.memmap('data', mode='r')", "self.data[::4096].sum(); time.sleep(1)")
    assert run_rounds(1, memory_limit_mb=250)[1] is None


def test_error_is_reported_after_the_trainer_has_closed_its_streams():
    write_trainer(fit="sys.stdout.close(); sys.stderr.close(); 1 / 0")
    assert "ZeroDivisionError" in run_rounds(1)[1]


def test_failed_trainer_releases_its_shared_files_without_the_garbage_collector():
    def count_shared_files():
        return sum("memfd:hubfleet" in os.path.realpath(path) for path in Path("/proc/self/fd").iterdir())

    write_trainer(fit="1 / 0")
    gc.disable()
    try:
        initial_count = count_shared_files()
        run_rounds(3)
        assert count_shared_files() <= initial_count
    finally:
        gc.enable()


def test_initial_model_does_not_wait_for_the_threads_and_children_of_the_factory():
    write_trainer(
        "threading.Thread(target=time.sleep, args=(90,)).start(); "
        "open('pid', 'w').write(str(subprocess.Popen(['sleep', '90']).pid))"
    )
    script = f"from hubfleet.training.loader import create_initial_model; create_initial_model({SPEC!r}, 1)"
    subprocess.run([sys.executable, "-c", script], check=True, timeout=30)
    uvloop.run(wait_until(lambda: not is_running(int(Path("pid").read_text()))))


@pytest.mark.parametrize("statement", ["sys.exit(0)", "os._exit(0)"])
def test_factory_that_exits_with_code_0_is_an_error(statement):
    write_trainer(statement)
    with pytest.raises(ConfigurationError, match="cannot be created"):
        create_initial_model(SPEC, 1000)


def test_trainer_runs_in_a_python_without_memfd_create(monkeypatch):
    monkeypatch.delattr(os, "memfd_create", raising=False)
    write_trainer()
    assert run_rounds(1)[0][1] == ONES


def test_children_of_the_trainer_end_with_a_killed_peer():
    write_trainer(
        "open('pid', 'w').write(str(subprocess.Popen(['sleep', '90']).pid))", "os.kill(os.getppid(), 9)"
    )
    script = "from tests.unit.training.test_trainer_lifecycle import run_rounds; run_rounds(1)"
    subprocess.run([sys.executable, "-c", f"import sys; sys.path.append({str(REPOSITORY_ROOT)!r}); {script}"])
    pid = int(Path("pid").read_text())
    try:
        uvloop.run(asyncio.wait_for(wait_until(lambda: not is_running(pid)), 30))
    finally:
        if is_running(pid):
            os.kill(pid, signal.SIGKILL)


@pytest.mark.parametrize("option", ["process_group=0", "start_new_session=True"])
def test_child_outside_the_process_group_ends_at_the_fit_timeout(option):
    write_trainer(
        f"open('pid', 'w').write(str(subprocess.Popen(['sleep', '90'], {option}).pid))", "time.sleep(90)"
    )
    assert "fit_timeout" in run_rounds(1, fit_timeout=0.5)[1]
    pid = int(Path("pid").read_text())
    uvloop.run(asyncio.wait_for(wait_until(lambda: not is_running(pid)), 30))


def test_child_outside_the_process_group_ends_with_the_creation_of_the_initial_model():
    write_trainer("open('pid', 'w').write(str(subprocess.Popen(['sleep', '90'], process_group=0).pid))")
    create_initial_model(SPEC, 1)
    pid = int(Path("pid").read_text())
    uvloop.run(asyncio.wait_for(wait_until(lambda: not is_running(pid)), 30))


def test_log_entry_starts_a_line_after_a_progress_bar():
    write_trainer(fit=r"print('\rstep 1', end=''); os._exit(1)")
    script = (
        f"import sys; sys.path.append({str(REPOSITORY_ROOT)!r}); "
        "from hubfleet.service.logs import configure_logging; configure_logging('peer0', 'ERROR'); "
        "from tests.unit.training.test_trainer_lifecycle import run_rounds; run_rounds(1)"
    )
    output = subprocess.run([sys.executable, "-c", script], capture_output=True, check=True).stderr
    assert b'\rstep 1\n{"time"' in output


def test_trainer_is_killed_without_a_free_descriptor():
    write_trainer("open('pid', 'w').write(str(os.getpid()))", "time.sleep(90)")
    fail_call = mock.Mock(side_effect=OSError(errno.EMFILE, "Too many open files"))
    with mock.patch.multiple("psutil", pids=fail_call, Process=fail_call):
        assert "fit_timeout" in run_rounds(1, fit_timeout=0.5)[1]
    assert not is_running(int(Path("pid").read_text()))


def test_trainer_is_reaped_although_the_event_loop_ends_during_its_stop():
    """An upgrade then replaces the peer's process image, which would keep the zombie for ever."""
    write_trainer()

    async def run_scenario():
        peer, loop = FakePeer(), asyncio.get_running_loop()
        loop.set_default_executor(ThreadPoolExecutor(1))
        task = asyncio.create_task(runner_module.TrainingRunner(peer, SPEC, "peer", "site", {}).run())
        pid = int((await peer.run_round(0))[2]["pid"])
        is_released = threading.Event()
        loop.run_in_executor(None, is_released.wait)
        task.add_done_callback(lambda _: is_released.set())
        task.cancel()
        await wait_until(lambda: not is_running(pid))
        return pid  # The end of the loop cancels task again.

    with pytest.raises(ChildProcessError):
        os.waitpid(uvloop.run(run_scenario()), os.WNOHANG)


@pytest.mark.xfail(raises=AssertionError, reason="the child is orphaned before the peer looks")
def test_child_in_another_session_ends_after_a_crash_of_the_trainer():
    write_trainer(
        "os.system('setsid sleep 90 & echo $! > pid; sleep 1')",
        "os._exit(1)",
    )
    run_rounds(1)
    pid = int(Path("pid").read_text())
    if has_survived := is_running(pid):
        os.kill(pid, signal.SIGKILL)
    assert not has_survived


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a daemon is no descendant of the trainer")
@pytest.mark.parametrize("fit", ["time.sleep(90)", "pass"], ids=["timeout", "stop"])
def test_daemon_of_the_trainer_ends_with_it(fit):
    write_trainer("os.system('setsid sleep 90 & echo $! > pid; sleep 1')", fit)
    run_rounds(1, fit_timeout=2)
    pid = int(Path("pid").read_text())
    if has_survived := is_running(pid):
        os.kill(pid, signal.SIGKILL)
    assert not has_survived
