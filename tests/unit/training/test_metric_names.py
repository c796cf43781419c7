"""An adapter's prefix keeps a valid metric name valid."""

from hubfleet.aggregation.manifest import MAX_METRIC_NAME_LENGTH
from hubfleet.training.metric_names import assign_unique_names


def test_prefixed_names_are_distinct_and_within_the_length_limit():
    keys = ["x" * 58, "x" * 59, "x" * 63 + "a", "x" * 63 + "b", ("train_" * 11)[:64]]
    preferred_names = {key: "train_" + key for key in keys}

    names = assign_unique_names(preferred_names, keys)
    colliding_names = assign_unique_names(preferred_names, [*keys, *names.values()])

    all_names = {*keys, *names.values(), *colliding_names.values()}
    assert len(all_names) == 3 * len(keys)
    assert max(map(len, all_names)) == MAX_METRIC_NAME_LENGTH
    assert names[keys[0]] == preferred_names[keys[0]]
