"""`hubfleet recover` repeats its last step, since the peers may restart before they answer."""

from unittest.mock import Mock

import pytest

from hubfleet.api import admin_client
from hubfleet.errors import ConflictError, UnavailableError


@pytest.fixture
def client(monkeypatch):
    monkeypatch.setattr(admin_client, "INSTALL_RETRY_SECONDS", 0.0)
    return admin_client.AdminClient("127.0.0.1:1")


def test_installation_is_repeated_while_a_peer_restarts(client):
    client._exchange_msgpack = Mock(side_effect=[UnavailableError("closed"), UnavailableError("starting"), 7])
    assert client.install_recovery(Mock()) == 7


def test_refusal_is_not_repeated(client):
    client._exchange_msgpack = Mock(side_effect=[ConflictError("not frozen"), 7])
    with pytest.raises(ConflictError):
        client.install_recovery(Mock())


def test_repetition_ends_with_its_timeout(client, monkeypatch):
    monkeypatch.setattr(admin_client, "INSTALL_TIMEOUT_SECONDS", -1.0)
    client._exchange_msgpack = Mock(side_effect=[UnavailableError("closed"), 7])
    with pytest.raises(UnavailableError):
        client.install_recovery(Mock())
