import sys

import pytest


@pytest.fixture
def write_app(tmp_path, monkeypatch):
    """Writes a Flower project. The import is late, since it skips the test if Flower is not installed."""
    from tests.unit.training.flower_projects import write_project

    monkeypatch.chdir(tmp_path)
    monkeypatch.syspath_prepend(tmp_path)
    yield lambda source: write_project(tmp_path, source)
    sys.modules.pop("numpy_project", None)
