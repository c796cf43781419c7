"""`hubfleet export` replaces a file only if the fleet still stores its content."""

import hashlib
from contextlib import nullcontext
from unittest.mock import Mock

import pytest

from hubfleet.cli.history import _check_replaceable
from hubfleet.errors import ConfigurationError
from tests.cluster.admin_commands import run_as_admin, run_through_peer
from tests.cluster.workload import NO_COLLECT_TIMEOUT


def test_old_export_without_the_round_attribute_is_replaced(create_workload, tmp_path):
    workload = create_workload(collect_timeout=NO_COLLECT_TIMEOUT)
    fleet, path = workload.fleet, tmp_path / "latest.safetensors"
    name = fleet.names[0]
    last_round = workload.run_rounds(23)
    old_model = bytes(fleet.clients[name].get_model_file(1))
    edited_model = old_model[:-1] + bytes([old_model[-1] ^ 1])

    path.write_bytes(edited_model)
    assert "would lose its content" in run_through_peer(fleet, name, "export", "--output", path).stderr
    assert path.read_bytes() == edited_model

    path.write_bytes(old_model)
    assert run_through_peer(fleet, name, "export", "--output", path).returncode == 0
    assert path.read_bytes() == fleet.clients[name].get_model_file(last_round)


def test_export_is_not_replaced_through_a_peer_that_has_missed_its_pruning(create_workload, tmp_path):
    workload = create_workload(collect_timeout=NO_COLLECT_TIMEOUT)
    fleet, path = workload.fleet, tmp_path / "saved.safetensors"
    stale_name, *other_names = fleet.names
    last_round = workload.run_rounds(4)
    workload.wait_for_round(last_round, stale_name)
    assert run_through_peer(fleet, stale_name, "export", "--round", 2, "--output", path).returncode == 0
    content = path.read_bytes()
    fleet.kill(stale_name)
    assert run_as_admin(fleet, other_names[0], "prune", "--keep", 1, "--yes").returncode == 0
    for name in other_names:
        fleet.kill(name)
    fleet.start(stale_name)
    workload.wait_for_round(last_round, stale_name)

    result = run_through_peer(fleet, stale_name, "export", "--output", path)

    assert path.read_bytes() == content
    assert result.returncode == 1 and "may have been pruned" in result.stderr


@pytest.mark.parametrize("is_expired", [False, True])
def test_export_is_not_replaced_if_its_round_expires_until_a_quorum_answers(tmp_path, is_expired):
    """The peer has missed the expiry, and still lists its own copy. Retention changes no roster version."""
    (path := tmp_path / "saved.safetensors").write_bytes(b"round 2")
    client = Mock(**{"get_holders.return_value": ["north-1"]})
    client.get_status.return_value = Mock(round=2, oldest_round=0)
    client.get_round.return_value = Mock(model_hash=hashlib.sha256(b"round 2").hexdigest())
    client.get_ledger = lambda: Mock(
        is_pruned=lambda number, is_confirmed=client.confirm_roster.called: is_expired and is_confirmed
    )

    with pytest.raises(ConfigurationError, match="would lose") if is_expired else nullcontext():
        _check_replaceable(client, path, Mock(model_hash="other"), len(b"round 2"))
