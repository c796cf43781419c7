"""What a Flower client gets and reports where a fleet differs from Flower: in pauses, replacements and limits."""

import sys

import numpy as np
import pytest

from hubfleet.aggregation.manifest import MAX_METRIC_COUNT
from hubfleet.errors import InvalidUpdateError
from hubfleet.training.flower import FlowerTrainer
from hubfleet.training.trainer import FitContext
from hubfleet.updates.updates import _check_numbers
from tests.unit.training.flower_projects import create_legacy_source, create_message_source, load_node


class MetricClient:
    def __init__(self, evaluation_metrics, training_metrics):
        self.evaluate = lambda parameters, config: (1.0, 5, evaluation_metrics)
        self.fit = lambda parameters, config: (parameters, 3, training_metrics)


MANY_METRICS = {f"class-{index}": 0.5 for index in range(100)}


@pytest.mark.parametrize(
    ("client", "expected_names", "expected_count"),
    [
        (MetricClient(MANY_METRICS, {"steps": 2}), {"loss", "train_steps", "class-0"}, MAX_METRIC_COUNT),
        (MetricClient({"recall": 1}, MANY_METRICS), {"loss", "recall", "train_class-0"}, MAX_METRIC_COUNT),
        (MetricClient({"a" * 100: 1, "a" * 101: 1, "b\n": 1}, {"c\t": 1}), {"b\\n", "train_c\\t"}, 5),
    ],
)
def test_metrics_never_cost_the_update(client, expected_names, expected_count):
    result = FlowerTrainer(client).fit({"parameter_0": np.zeros(1)}, FitContext(1, "peer", "site"))
    _check_numbers(1, result.sample_count, result.metrics)
    assert expected_names <= result.metrics.keys() == result.metric_sample_counts.keys()
    assert len(result.metrics) == expected_count


def test_admin_rounds_do_not_advance_the_schedule(write_app):
    write_app(create_legacy_source())
    weights = (trainer := load_node()).get_initial_weights()
    for base_round, count in ((7, 7), (8, 7), (1000, 996)):
        trainer.fit(dict(weights), FitContext(base_round, "peer", "site", admin_round_count=count))
    assert [(item[1], item[2]) for item in sys.modules["numpy_project"].received] == [
        *(("train", "1"), ("evaluate", "1"), ("train", "2"), ("evaluate", "4"), ("train", "5"))
    ]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the trainer does not know that its update is pending"
)
def test_round_that_a_change_interrupts_is_trained_once(write_app):
    write_app(create_legacy_source())
    weights = (trainer := load_node()).get_initial_weights()
    for base_round in (0, 1):  # Round 1 has a pin, and commits before the update of base round 0 arrives.
        trainer.fit(dict(weights), FitContext(base_round, "peer", "site", admin_round_count=base_round))
    rounds = [item[2] for item in sys.modules["numpy_project"].received if item[1] == "train"]
    assert rounds.count("1") == 1


def test_reply_with_arrays_under_the_key_of_the_metrics_fails(write_app):
    write_app(create_message_source().replace('"arrays": reply, "metrics"', '"metrics": reply, "counts"'))
    weights = (trainer := load_node()).get_initial_weights()
    with pytest.raises(InvalidUpdateError, match="arrays under 'metrics'"):
        trainer.fit(dict(weights), FitContext(0, "peer", "site"))


def test_client_with_partial_replies_receives_a_replaced_backbone(write_app):
    write_app(create_message_source(definitions="select_arrays = lambda arrays: {'head': arrays['head']}"))
    weights = (trainer := load_node()).get_initial_weights()
    for base_round, value in enumerate((1.0, 1.0, 2.0, 2.0)):
        trainer.fit({**weights, "encoder.weight": np.full(2, value)}, FitContext(base_round, "peer", "site"))
    models = [item[4] for item in sys.modules["numpy_project"].received if item[1] == "train"]
    assert ["encoder.weight" in model for model in models] == [True, False, True, False]
