"""Federated averaging in one process, on the production arithmetic."""

from hubfleet.model.arithmetic import copy_buffer
from hubfleet.model.header import extract_header
from hubfleet.model.layout import Layout
from hubfleet.training.fitting import compute_update
from hubfleet.training.trainer import FitContext
from tests.unit.model.reference import apply_delta


def run_federated_averaging(model, trainers, round_count):
    """Return the last model, and the first trainer's metrics of each round."""
    layout = Layout(extract_header(model))
    history = []
    for base_round in range(round_count):
        context = FitContext(base_round, "peer", "site")
        updates = [
            compute_update(trainer, layout, context, model, copy_buffer(model), None) for trainer in trainers
        ]
        total_count = sum(update.sample_count for update in updates)
        terms = [(update.sample_count / total_count, update.vector) for update in updates]
        model = apply_delta(layout, model, layout.sum_weighted(0, terms))
        metrics = updates[0].metrics.items()
        history.append({name: item[0] if isinstance(item, tuple) else item for name, item in metrics})
    return model, history
