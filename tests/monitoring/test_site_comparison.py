"""Which sites stand out, and the labels of changes."""

import random

import msgspec
import pytest

from hubfleet.api.monitoring.change_labels import describe_change
from hubfleet.api.monitoring.site_comparison import compare_sites
from hubfleet.api.monitoring.views import SiteStatistics
from hubfleet.ledger.change import Change
from hubfleet.ledger.replacement import Replacement
from hubfleet.ledger.roster import ALL_SITES, Settings, Timeline


def create_site(index, **fields):
    defaults = {
        "name": f"s{index}",
        "peer_count": 2,
        "round_count": 20,
        "included_share": 1.0,
        "metrics": {},
        "missing_metrics": [],
    }
    zeros = {field.name: 0 for field in msgspec.structs.fields(SiteStatistics) if field.required}
    return SiteStatistics(**zeros | defaults | fields)


def list_unusual_losses(losses):
    """A loss of None is not finite."""
    sites = [
        create_site(index, missing_metrics=["loss"])
        if loss is None
        else create_site(index, metrics={"loss": loss})
        for index, loss in enumerate(losses)
    ]
    return compare_sites(sites).metrics["loss"].unusual_sites


@pytest.mark.parametrize(
    ("losses", "expected"),
    [
        ((0.2287, 0.2287, 0.2305), []),
        ((0.2287, 0.2287, 2.3), ["s2"]),
        ((0.2287, 0.2287, 0.02), ["s2"]),
        ((0.2, 0.21, 0.22, 2.0, 9.0), ["s3", "s4"]),
        ((0.1, 0.2, 0.3, 0.4, 0.5), []),
        ((0.23, 2.3), ["s0", "s1"]),
        ((0.23, 0.24), []),
        ((0.23,), []),
        ((0.25, 0.25, None), ["s2"]),
        ((0.25, None), ["s1"]),
        ((0.25, None, None), []),
    ],
)
def test_loss_is_unusual_only_if_it_stands_out(losses, expected):
    assert list_unusual_losses(losses) == expected


@pytest.mark.parametrize("seed", range(20))
def test_only_the_tenfold_loss_stands_out_among_300_noisy_sites(seed):
    generator = random.Random(seed)
    losses = [generator.gauss(1.0, 0.1) for _ in range(300)]
    losses[index := generator.randrange(300)] *= 10

    assert list_unusual_losses(losses) == [f"s{index}"]


def test_site_whose_latest_loss_is_not_finite_stands_out_despite_an_ordinary_mean():
    sites = [
        create_site(index, metrics={"loss": 0.25}, missing_metrics=["loss"] * (index == 1))
        for index in range(3)
    ]

    assert compare_sites(sites).metrics["loss"].unusual_sites == ["s1"]


@pytest.mark.parametrize(
    ("field", "ordinary", "near", "worse", "better"),
    [
        ("included_share", 0.8, 0.75, 0.5, 1.0),
        ("late_share", 0.2, 0.25, 0.5, 0.0),
        ("median_arrival_seconds", 2.0, 2.4, 30.0, -30.0),
        ("last_count", 5, 7, 15, 0),
        ("wan_sent_bytes", 1000, 1100, 9000, 0),
    ],
)
def test_only_a_clearly_worse_value_is_unusual(field, ordinary, near, worse, better):
    values = [ordinary] * 4 + [near, worse, better]

    column = compare_sites(
        [create_site(index, **{field: value}) for index, value in enumerate(values)]
    ).fields[field]

    assert (column.median, column.unusual_sites) == (ordinary, ["s5"])


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({"replacement": Replacement(b"", 0, 0, 0)}, "rollback to round 0"),
        ({"replacement": Replacement(b"", 0, 0)}, "new model"),
        ({"pins": {ALL_SITES: 0}}, "pin of round 0 for all sites"),
        ({"pins": {"north": 5, "south": 5, "west": None}}, "pin of round 5 for north, south; unpin for west"),
        ({"is_paused": True}, "pause"),
        ({"is_paused": False}, "resume"),
        ({"config_patch": {ALL_SITES: {"epochs": 2}}}, "config"),
        ({"signing_keys": {}}, "signing keys"),
        ({"removed": (0,), "settings": Settings()}, "members; settings"),
        ({"removed": (0,), "timeline": Timeline(b"", 1), "upgrade": b"order"}, "recovery"),
    ],
)
def test_change_is_described(fields, expected):
    assert describe_change(Change(0, b"", 0, **fields)) == expected
