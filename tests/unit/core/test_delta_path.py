"""The path of deltas from the held round to the latest one."""

from unittest.mock import Mock

from hubfleet.dissemination import delta_path
from hubfleet.ledger.record import ModelManifest
from hubfleet.store.round_store import CACHED_COMMIT_COUNT


def test_path_outlasts_the_cached_commits(monkeypatch):
    """No neighbour is asked for a step whose commit this peer has seen."""
    monkeypatch.setattr(delta_path, "is_valid_delta", lambda calculator, delta: True)
    commits, store, server = {}, Mock(), Mock(held_round=0)
    store.find_cached_commit, store.has_model = commits.get, lambda round_number, sha256: round_number == 0
    paths = delta_path.DeltaPaths(Mock(roster=Mock(last_replacement_round=0)), store, server, Mock(), Mock())
    monkeypatch.setattr(paths, "_request_steps", request_steps := Mock())
    monkeypatch.setattr(
        paths, "measure_cost", lambda target: delta_path.Cost(*[1 if target.parent else 99] * 2)
    )

    for round_number in range(3 * CACHED_COMMIT_COUNT):
        model, delta = (Mock(ModelManifest, sha256=bytes([round_number, index])) for index in range(2))
        record = Mock(round=round_number, body=Mock(model=model, delta=delta, hubs=()))
        commits[round_number] = Mock(record=record)
        commits.pop(round_number - CACHED_COMMIT_COUNT, None)
        path = paths.find_path(record)

        assert [target.round for target in (path.targets if path else ())] == [*range(1, round_number + 1)]
    request_steps.assert_not_called()
