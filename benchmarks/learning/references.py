"""The methods that the fleet is compared with. Each trains the fleet's peers on the fleet's data."""

import statistics
from collections.abc import Callable, Sequence

import numpy as np

from benchmarks.learning.task import Scores, Task, Vector

GOSSIP_EVALUATED_PEER_COUNT = 10


def run_federated_averaging(task: Task, peers: Sequence[str], round_count: int) -> dict[int, Vector]:
    """Return the model of each round, in which a central server averages a fresh update of each of peers."""
    vectors = {0: task.initial_vector}
    for number in range(1, round_count + 1):
        vectors[number] = task.compute_round(vectors, number, [(peer, number - 1) for peer in peers])
    return vectors


def compute_centralized_curve(task: Task, round_count: int) -> list[Scores]:
    return list(map(task.evaluate_vector, run_federated_averaging(task, task.peers, round_count).values()))


def compute_site_alone_curve(task: Task, round_count: int) -> list[Scores]:
    """The largest site, which has the most data, averages the updates of its own peers only."""
    peers = max(task.peers_by_site.values(), key=len)
    return list(map(task.evaluate_vector, run_federated_averaging(task, peers, round_count).values()))


def compute_gossip_curve(task: Task, round_count: int) -> list[Scores]:
    """In each round every peer trains its own model, and then averages it with one random peer of any site.

    A score is the mean over the models of GOSSIP_EVALUATED_PEER_COUNT random peers.
    """
    generator = np.random.default_rng(task.seed)
    vectors = dict.fromkeys(task.peers, task.initial_vector)
    evaluated_peers = generator.permutation(task.peers)[:GOSSIP_EVALUATED_PEER_COUNT].tolist()
    curve = [task.evaluate_vector(task.initial_vector)]
    for base_round in range(round_count):
        sample_counts = {}
        for peer in task.peers:
            vectors[peer], sample_counts[peer] = task.train_vector(vectors[peer], peer, base_round)
        order = generator.permutation(task.peers).tolist()
        for first, second in zip(order[::2], order[1::2], strict=False):
            share = sample_counts[first] / (sample_counts[first] + sample_counts[second])
            vectors[first] = vectors[second] = share * vectors[first] + (1 - share) * vectors[second]
        scores = [task.evaluate_vector(vectors[peer]) for peer in evaluated_peers]
        curve.append({name: round(statistics.fmean(s[name] for s in scores), 5) for name in scores[0]})
    return curve


REFERENCES: dict[str, Callable[[Task, int], list[Scores]]] = {
    "centralized": compute_centralized_curve,
    "gossip": compute_gossip_curve,
    "site_alone": compute_site_alone_curve,
}
