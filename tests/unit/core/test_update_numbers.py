"""The checks of the numbers that come with an update."""

import pytest

from hubfleet.errors import InvalidUpdateError
from hubfleet.updates.updates import _check_numbers


def test_refusal_of_a_long_metric_name_names_it():
    _check_numbers(0, 1, {"n" * 64: 1.0})
    with pytest.raises(InvalidUpdateError, match=r"at most 64 printable characters, unlike 'n{65}'"):
        _check_numbers(0, 1, {"loss": 1.0, "n" * 65: 1.0})
