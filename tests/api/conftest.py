import pytest

from tests.launcher.support import run_fleet


@pytest.fixture(scope="module")
def fleet():
    """Three peers without trainers, shared by the tests of a module."""
    with run_fleet(round_period=0.2, collect_timeout=0.5) as running_fleet:
        yield running_fleet
