"""The manual's figures for disk and memory follow from the constants that the peers use."""

from pathlib import Path

import pytest

from hubfleet.aggregation.receive_window import get_receive_budget
from hubfleet.aggregation.vector_files import MAX_RUNNING_SUM_BYTES
from hubfleet.archive import space
from hubfleet.runtime.memory_limit import PEER_BUFFER_COUNT
from hubfleet.service import memory
from hubfleet.service.memory import RESIDENT_BYTES, WORKING_BYTES

DOCS_DIRECTORY = Path(__file__).parents[2] / "docs"


def test_manual_states_the_memory_and_the_disk_space_that_the_code_needs():
    deployment, runbooks = ((DOCS_DIRECTORY / name).read_text() for name in ("deployment.md", "runbooks.md"))

    assert f"About {RESIDENT_BYTES // 10**6} MB plus {PEER_BUFFER_COUNT} times the model" in deployment
    assert f"up to {MAX_RUNNING_SUM_BYTES // 2**20} MiB each" in deployment
    assert f"of at least {space.RESERVE_FACTOR * space.WORKING_ROUND_COUNT} models" in deployment
    assert (
        f"is {space.WORKING_ROUND_COUNT} files, or {space.HUB_OWN_ROUND_COUNT} plus the sites per hub"
        in runbooks
    )
    assert f"Below {space.VOTING_ROUND_COUNT} models" in runbooks


def test_payloads_in_flight_leave_half_of_the_working_memory():
    assert get_receive_budget() <= WORKING_BYTES / 2


@pytest.mark.parametrize("model_size", [1000, 8_000_000, 80_000_000])
def test_peer_accepts_a_cgroup_of_exactly_the_documented_size(monkeypatch, model_size):
    def describe_shortage(limit_bytes):
        monkeypatch.setattr(memory, "read_cgroup_limits", lambda: [(Path("memory.max"), limit_bytes)])
        return memory.measure_memory_limit().describe_shortage(model_size)

    assert describe_shortage(135_000_000 + 7 * model_size) is None
    assert describe_shortage(134_000_000 + 7 * model_size)
