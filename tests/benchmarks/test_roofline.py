import pytest

from benchmarks import roofline


def test_roofline_is_the_larger_of_the_measured_totals(tmp_path, monkeypatch):
    monkeypatch.setattr(roofline.os, "sched_getaffinity", lambda pid: {0, 1})

    result = roofline.measure_roofline(tmp_path, peer_count=2, round_count=2)

    assert all(value > 0 for value in result.values())
    assert result["cores_ms_per_peer"] == pytest.approx(result["total_cpu_ms"] / 2)
    assert result["roofline_ms_per_peer"] == max(result["cores_ms_per_peer"], result["disk_ms_per_peer"])
