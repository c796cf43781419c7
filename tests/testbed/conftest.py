import pytest

from testbed.network.netns import find_unavailable_reason


@pytest.fixture(scope="session")
def require_namespaces() -> None:
    if reason := find_unavailable_reason():
        pytest.skip(reason)
