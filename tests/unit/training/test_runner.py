import asyncio
import contextlib
import subprocess
import sys
import tracemalloc
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock

import numpy as np
import psutil
import pytest
import uvloop
from threadpoolctl import threadpool_limits

from hubfleet.errors import ConfigurationError, ConflictError, PrunedError, UnavailableError
from hubfleet.ledger.record import Update
from hubfleet.model.files import encode_weights
from hubfleet.model.header import extract_header
from hubfleet.model.layout import Layout
from hubfleet.training import runner as runner_module
from hubfleet.training.loader import create_initial_model
from hubfleet.training.runner import TrainingRunner

REPOSITORY_ROOT = Path(__file__).parents[3]
FAULTY_SPEC = "tests.unit.training.faulty_trainer:FaultyTrainer"
MODEL = encode_weights({"a": np.zeros(4, np.float32)})
ONES = np.ones(4, np.float32).tobytes()


class FakePeer:
    """Opens the next round when the test calls run_round."""

    def __init__(self, model=MODEL):
        self.layout = Layout(extract_header(model))
        self.model = model
        self.trainer_warning = self.trainer_error = None
        self.reported_round = 0
        self.is_paused = False
        self.attempts = []
        self.submit_errors = []
        self.outcomes = {}
        self._rounds = asyncio.Queue()
        self._is_waiting = asyncio.Event()

    async def run_round(self, base_round):
        """Return the acknowledged update, or "skipped"."""
        await self._is_waiting.wait()
        self._is_waiting.clear()
        self._rounds.put_nowait(base_round)
        await self._is_waiting.wait()
        return self.outcomes[base_round]

    async def wait_for_training(self, after_round):
        self._is_waiting.set()
        base_round = await self._rounds.get()
        assert base_round > after_round
        return base_round

    async def get_model(self, round_number):
        return self.model

    def get_status(self):
        return SimpleNamespace(round=self.reported_round, is_paused=self.is_paused)

    def get_config(self, base_round):
        return {}

    def count_admin_rounds(self, base_round):
        return 0

    def get_partition(self):
        return 0, 1

    def find_record_hash(self, round_number):
        return round_number.to_bytes(16)

    async def submit_update(self, base_round, sample_count, vector, metrics, base_record_hash):
        assert base_record_hash == self.find_record_hash(base_round)
        self.layout.measure_norms(vector)
        self.attempts.append((sample_count, vector, metrics))
        if self.submit_errors:
            raise self.submit_errors.pop()
        self.outcomes[base_round] = self.attempts[-1]

    def skip_round(self, base_round):
        self.outcomes[base_round] = "skipped"


@pytest.fixture(autouse=True)
def configure_runner(monkeypatch):
    monkeypatch.chdir(REPOSITORY_ROOT)
    monkeypatch.setenv("OPENBLAS_NUM_THREADS", "1")
    monkeypatch.setattr(runner_module, "MIN_RESTART_DELAY_SECONDS", 0)
    monkeypatch.setattr(runner_module, "MIN_RETRY_DELAY_SECONDS", 0)


@contextlib.asynccontextmanager
async def start_runner(peer, spec=FAULTY_SPEC, on_submit=None, **settings):
    runner = TrainingRunner(peer, spec, "peer", "site", settings, on_submit)
    async with asyncio.timeout(120), asyncio.TaskGroup() as tasks:
        task = tasks.create_task(runner.run())
        yield
        task.cancel()


async def wait_until(predicate):
    async with asyncio.timeout(60):
        while not predicate():
            await asyncio.sleep(0.02)


def is_running(pid):
    try:
        return psutil.Process(pid).status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


@pytest.mark.parametrize("run", [asyncio.run, uvloop.run], ids=["asyncio", "uvloop"])
def test_custom_trainer_runs_in_one_child_that_ends_with_the_runner(run):
    async def run_scenario():
        peer = FakePeer()
        async with start_runner(peer):
            sample_count, vector, metrics = await peer.run_round(0)
            assert (sample_count, vector, list(metrics)) == (5, ONES, ["pid"])
            assert await peer.run_round(1) == (5, ONES, metrics)
            assert psutil.Process(int(metrics["pid"])).parent() == psutil.Process()
        assert not psutil.pid_exists(int(metrics["pid"]))

    run(run_scenario())


@pytest.mark.parametrize(
    ("fault", "settings", "expected_error"),
    [
        ("raise", {}, "ZeroDivisionError: division by zero"),
        ("exit", {}, "SystemExit: no camera"),
        ("segfault", {}, "signal 11"),
        ("fork", {}, "exited with code 7"),
        ("hang", {"fit_timeout": 2}, "fit_timeout=2 s"),
        ("gil", {"fit_timeout": 2}, "fit_timeout=2 s"),
        ("leak", {"memory_limit_mb": 250}, "memory_limit_mb=250"),
        ("wrong_type", {}, "returned a tuple, expected a FitResult"),
        ("wrong_count", {}, "sample_count is -3"),
        ("wrong_tensor", {}, "'a' has shape (9,)"),
        ("wrong_metric", {}, "metric 'note'"),
        ("nan", {}, "'a' contains a NaN"),
        ("none", {}, None),
        ("zero_count", {}, None),
    ],
)
def test_failed_round_is_skipped_and_the_next_succeeds(fault, settings, expected_error):
    async def run_scenario():
        peer = FakePeer()
        async with start_runner(peer, fault=fault, **settings):
            assert await peer.run_round(0) == "skipped"
            assert (
                peer.trainer_error is None if expected_error is None else expected_error in peer.trainer_error
            )
            assert (await peer.run_round(1))[1] == ONES
            assert peer.trainer_error is None

    uvloop.run(run_scenario())


def test_trainer_killed_between_rounds_is_restarted():
    async def run_scenario():
        peer = FakePeer()
        async with start_runner(peer):
            pid = int((await peer.run_round(0))[2]["pid"])
            psutil.Process(pid).kill()
            await wait_until(lambda: peer.trainer_error)
            assert "signal 9" in peer.trainer_error
            assert (await peer.run_round(1))[1] == ONES
            assert peer.trainer_error is None

    uvloop.run(run_scenario())


@pytest.mark.parametrize(
    ("spec", "settings", "expected_error"),
    [
        (FAULTY_SPEC, {"fault": "hang_at_start", "start_timeout": 0.5}, "start_timeout=0.5 s"),
        (FAULTY_SPEC + "Typo", {}, "no callable named 'FaultyTrainerTypo'"),
    ],
)
def test_start_failure_is_reported_before_the_first_round(spec, settings, expected_error):
    async def run_scenario():
        async with start_runner(peer := FakePeer(), spec, **settings):
            await wait_until(lambda: peer.trainer_error)
            assert expected_error in peer.trainer_error

    uvloop.run(run_scenario())


def test_rounds_are_skipped_during_the_restart_delay(monkeypatch):
    monkeypatch.setattr(runner_module, "MIN_RESTART_DELAY_SECONDS", 1000)

    async def run_scenario():
        peer = FakePeer()
        async with start_runner(peer, fault="raise"):
            assert [await peer.run_round(base_round) for base_round in range(3)] == ["skipped"] * 3
            assert "ZeroDivisionError" in peer.trainer_error

    uvloop.run(run_scenario())


def test_trainer_holding_the_gil_dies_with_a_killed_peer(tmp_path):
    pid_path = tmp_path / "pid"
    script = """
import asyncio, sys
from tests.unit.training.test_runner import FakePeer, start_runner
async def main():
    peer = FakePeer()
    async with start_runner(peer, fault="gil", pid_path=sys.argv[1]):
        await peer.run_round(0)
asyncio.run(main())
"""
    with subprocess.Popen([sys.executable, "-c", script, pid_path]) as parent:
        try:
            asyncio.run(wait_until(lambda: pid_path.exists() and pid_path.read_text()))
            assert is_running(int(pid_path.read_text()))
        finally:
            parent.kill()
    asyncio.run(wait_until(lambda: not is_running(int(pid_path.read_text()))))


def test_unavailable_peer_receives_the_same_update_again():
    async def run_scenario():
        peer, submitted_rounds = FakePeer(), []
        peer.submit_errors = [UnavailableError("no replica")] * 2
        async with start_runner(peer, "noop", submitted_rounds.append):
            update = await peer.run_round(0)
        assert peer.attempts == [update] * 3
        assert submitted_rounds == [0]

    uvloop.run(run_scenario())


def test_stalled_submission_is_reported_and_abandoned_for_a_newer_round(monkeypatch):
    monkeypatch.setattr(runner_module, "SUBMIT_STALL_SECONDS", 0)

    async def run_scenario():
        peer = FakePeer()
        peer.submit_update = AsyncMock(side_effect=UnavailableError("cannot write"))
        async with start_runner(peer, "noop"):
            outcome = asyncio.create_task(peer.run_round(0))
            await wait_until(lambda: peer.submit_update.call_count > 10)
            assert peer.trainer_error == "the update for base round 0 is not acknowledged: cannot write"
            assert not outcome.done()
            peer.reported_round = 1
            peer.list_held_updates = AsyncMock(return_value=[Update(0, 0, 1, bytes(16)).id])
            await wait_until(lambda: peer.list_held_updates.call_count > 10)
            assert not outcome.done()
            peer.list_held_updates.return_value = []
            assert await outcome == "skipped"
            del peer.submit_update
            assert await peer.run_round(1) == peer.attempts[0]
            assert peer.trainer_error is None

    uvloop.run(run_scenario())


def test_conflict_skips_the_round():
    async def run_scenario():
        peer = FakePeer()
        peer.submit_errors = [ConflictError("other content")]
        async with start_runner(peer, "noop"):
            assert await peer.run_round(0) == "skipped"
            assert "other content" in peer.trainer_error

    uvloop.run(run_scenario())


@pytest.mark.parametrize("spec", ["noop", "synthetic"])
def test_built_in_trainer_allocates_about_one_model(spec):
    async def run_scenario():
        peer = FakePeer(create_initial_model(spec, 4_000_000))
        async with start_runner(peer, spec):
            tracemalloc.start()
            _, vector, _ = await peer.run_round(0)
            _, peak_size = tracemalloc.get_traced_memory()
            tracemalloc.stop()
        assert 0 < peer.layout.measure_norms(vector)[0] < 10
        assert peak_size < 1.5 * len(peer.model)

    with threadpool_limits(1):
        uvloop.run(run_scenario())


@pytest.mark.parametrize("settings", [{"fit_timeout": 0}, {"memory_limit_mb": "1 GB"}])
def test_invalid_limit_is_refused(settings):
    with pytest.raises(ConfigurationError, match=next(iter(settings))):
        TrainingRunner(FakePeer(), FAULTY_SPEC, "peer", "site", settings)


def test_pruned_base_round_is_skipped():
    async def run_scenario():
        peer = FakePeer()
        peer.get_model = AsyncMock(side_effect=[PrunedError("round 0 was pruned"), MODEL])
        async with start_runner(peer):
            assert await peer.run_round(0) == "skipped"
            assert "round 0 was pruned" in peer.trainer_error
            assert await peer.run_round(1) != "skipped"

    asyncio.run(run_scenario())


def test_error_of_the_last_training_ends_with_a_pause():
    async def run_scenario():
        peer = FakePeer()
        peer.submit_errors.append(ConflictError("other content"))
        async with start_runner(peer, "noop"):
            assert await peer.run_round(0) == "skipped"
            assert "other content" in peer.trainer_error
            peer.is_paused = True
            await wait_until(lambda: peer.trainer_error is None)

    asyncio.run(run_scenario())
