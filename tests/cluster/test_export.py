"""`hubfleet export` replaces a file only if the fleet still stores its content."""

from tests.cluster.admin_commands import run_through_peer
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
