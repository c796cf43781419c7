"""The alert rules, evaluated by promtool on series that break one promise each."""

import re
import subprocess
from pathlib import Path

import pytest
import yaml
from prometheus_client.parser import text_string_to_metric_families

from tests.launcher.support import run_fleet
from tests.programs import find_program

ROOT = Path(__file__).parents[2]
RULES_PATH = ROOT / "deploy" / "alerts.yml"
RULES = [rule for group in yaml.safe_load(RULES_PATH.read_text())["groups"] for rule in group["rules"]]
ALERTS = {rule["alert"]: rule for rule in RULES if "alert" in rule}
MINUTE_COUNT = 40


def list_rounds(round_count=MINUTE_COUNT):
    """Return one sample per minute of a peer that commits every 5 minutes, and stops at round_count."""
    return [1 + min(minute // 5, round_count - 1) for minute in range(MINUTE_COUNT + 1)]


def change_at(minute, before, after):
    return [before] * minute + [after] * (MINUTE_COUNT + 1 - minute)


HEALTHY = {
    "up": 1,
    "hubfleet_round": list_rounds(),
    "hubfleet_round_updates": 3,
    "hubfleet_heard_peers": 3,
    "hubfleet_quorum_peers": 3,
    "hubfleet_has_quorum": 1,
    "hubfleet_max_staleness_rounds": 10,
    "hubfleet_held_update_staleness_rounds": 5,
    "hubfleet_certificate_renewal_due_timestamp_seconds": 31 * 86400,
    "hubfleet_expired_updates": 0,
    'hubfleet_state{state="recovering"}': 0,
    'hubfleet_state{state="active"}': 1,
} | {
    f"hubfleet_{name}": 0
    for name in ("unarchived_rounds", "absent_sites", "fenced", "locked_out", "storage_failing", "disk_low")
}
ISOLATED = {"hubfleet_round": list_rounds(2), "hubfleet_heard_peers": 1, "hubfleet_has_quorum": 0}
CASES = {
    # The changes to peer a, the changes to peer b, and the alerts that fire in the last minute.
    "healthy": ({}, {}, []),
    "one minute behind": ({"hubfleet_round": [1, *list_rounds()[:-1]]}, {}, []),
    "isolated peer with an old record": (
        ISOLATED | {"hubfleet_unarchived_rounds": 1, "hubfleet_absent_sites": 1},
        {},
        [],
    ),
    "fork": (
        {"hubfleet_model_fingerprint": 2**48 - 1},
        {"hubfleet_model_fingerprint": 2**48 - 2},
        ["ModelsDiffer"],
    ),
    "reported fork": ({"hubfleet_forked": 1}, {"hubfleet_forked": 0}, ["HistoryForked"]),
    "only holder lost": (
        {"hubfleet_round": [*list_rounds()[:32], "stale"]},
        {"hubfleet_round": list_rounds(6), "hubfleet_heard_peers": 1},
        ["LatestRoundMissing", "NoCommit"],
    ),
    "unarchived": ({"hubfleet_unarchived_rounds": 1}, {}, ["RoundsUnarchived"]),
    "expired": ({"hubfleet_expired_updates": 1}, {}, ["UpdateExpired"]),
    "expired on a peer that is not scraped": (
        {"hubfleet_fleet_has_expired_update": 1},
        {},
        ["UpdateExpired"],
    ),
    "aging on an isolated peer": (
        ISOLATED | {"hubfleet_held_updates": 1, "hubfleet_held_update_staleness_rounds": 0},
        {},
        ["UpdateAging"],
    ),
    "aging": ({"hubfleet_held_update_staleness_rounds": 6}, {}, ["UpdateAging"]),
    "rollback": ({"hubfleet_round": [*list_rounds()[:-1], 2]}, {}, ["RoundDecreased"]),
    "no catch-up": ({"hubfleet_round": list_rounds(2)}, {}, ["PeerBehind"]),
    "recovering": ({'hubfleet_state{state="recovering"}': 1}, {}, ["PeerRecovering"]),
    "stall": (*[{"hubfleet_round": list_rounds(7)}] * 2, ["NoCommit"]),
    "slow round": (*[{"hubfleet_round": change_at(31, 1, 2)}] * 2, []),
    "empty rounds": ({"hubfleet_round_updates": 0}, ISOLATED, ["EmptyRounds"]),
    "paused": (
        *[
            {
                "hubfleet_round_updates": 0,
                "hubfleet_paused": 1,
                "hubfleet_held_update_staleness_rounds": 6,
                'hubfleet_site_included_ratio{site="a"}': 0,
            }
        ]
        * 2,
        [],
    ),
    "no quorum": (ISOLATED, ISOLATED, ["NoCommit", "NoQuorum"]),
    "heard majority cannot vote": (*[{"hubfleet_has_quorum": 0}] * 2, ["NoQuorum"]),
    "short rounds between two scrapes": (
        {"hubfleet_round": list(range(0, 1230, 30)), "hubfleet_held_updates": 1},
        {"hubfleet_round": list(range(15, 1245, 30))},
        [],
    ),
    "down": ({"up": 0}, {}, ["PeerDown"]),
    "total outage": (
        *[{name: ["stale"] for name in HEALTHY} | {"up": 0}] * 2,
        ["FleetDown", "NoCommit", "NoQuorum", "PeerDown"],
    ),
    "every peer fenced": (
        *[{"hubfleet_round": [*list_rounds()[:20], "stale"]}] * 2,
        ["LatestRoundMissing", "NoCommit"],
    ),
    "stall after an outage": (
        *[{"hubfleet_round": [*[1] * 20, "stale", *["_"] * 14, *[1] * 6]}] * 2,
        ["NoCommit"],
    ),
    "short restart of every peer": (*[{"hubfleet_round": [*list_rounds()[:38], "stale"]}] * 2, []),
    "alternating disk error": ({"hubfleet_storage_failing": [1, 0] * MINUTE_COUNT}, {}, ["StorageFailing"]),
    "single disk error": ({"hubfleet_storage_failing": [0] * (MINUTE_COUNT - 2) + [1, 0, 0]}, {}, []),
    "absent site": ({"hubfleet_absent_sites": 1}, {}, ["SitesAbsent"]),
    "idle site": ({'hubfleet_site_included_ratio{site="a"}': 0}, {}, ["SiteIdle"]),
    "idle site that is scraped later": (
        {'hubfleet_site_included_ratio{site="a"}': 0, "hubfleet_round": [1, 1, *list_rounds()[:-2]]},
        {},
        ["SiteIdle"],
    ),
    "late site": ({'hubfleet_site_included_ratio{site="a"}': ([0] * 10 + [1] * 5) * 3}, {}, []),
    "suspended": ({"hubfleet_suspended": 1}, {}, ["PeerSuspended"]),
    "suspended during a recovery": ({"hubfleet_suspended": change_at(38, 0, 1)}, {}, []),
    "fenced": ({"hubfleet_fenced": 1}, {}, ["PeerFenced"]),
    "fenced for two rounds": ({"hubfleet_fenced": change_at(30, 0, 1)}, {}, []),
    "locked out": ({"hubfleet_locked_out": 1}, {}, ["PeerLockedOut"]),
    "disk error": ({"hubfleet_storage_failing": 1}, {}, ["StorageFailing"]),
    "low disk": ({"hubfleet_disk_low": 1}, {}, ["DiskLow"]),
    "trainer error": ({"hubfleet_trainer_failing": 1}, {}, ["TrainerFailing"]),
    "old certificate": (
        {"hubfleet_certificate_renewal_due_timestamp_seconds": 29 * 86400},
        {},
        ["CertificateRenewalDue"],
    ),
}


def run_promtool(*arguments):
    command = [find_program("promtool"), *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr


def build_series(job, instance, changes):
    values_by_name = HEALTHY | changes
    # Each round has a model of its own, and each fleet other models.
    fingerprints = [
        value if value in ("stale", "_") else value * len(job) for value in values_by_name["hubfleet_round"]
    ]
    for selector, values in ({"hubfleet_model_fingerprint": fingerprints} | values_by_name).items():
        name, _, labels = selector.removesuffix("}").partition("{")
        samples = values if isinstance(values, list) else [values] * (MINUTE_COUNT + 1)
        yield {
            "series": f'{name}{{job="{job}",instance="{instance}",{labels}}}',
            "values": " ".join(map(str, samples)),
        }


def test_rules_are_valid_and_cover_each_promise():
    run_promtool("check", "rules", "--lint-fatal", RULES_PATH)
    assert {rule["labels"].get("promise") for rule in ALERTS.values()} == {None, "P1", "P2", "P3", "P4", "P5"}
    assert {f"Hubfleet{name}" for *_, names in CASES.values() for name in names} == set(ALERTS)


@pytest.mark.parametrize("case", CASES)
def test_exactly_the_expected_alerts_fire(case, tmp_path):
    first_changes, second_changes, names = CASES[case]
    test = {
        "input_series": [
            *build_series("hubfleet", "a", first_changes),
            *build_series("hubfleet", "b", second_changes),
            *build_series("hubfleet-other", "c", {}),
        ],
        "promql_expr_test": [
            {
                "expr": 'group by (job, alertname) (ALERTS{alertstate="firing"})',
                "eval_time": f"{MINUTE_COUNT}m",
                "exp_samples": [
                    {"labels": f'{{job="hubfleet",alertname="Hubfleet{name}"}}', "value": 1} for name in names
                ],
            }
        ],
    }
    path = tmp_path / "test.yml"
    path.write_text(yaml.safe_dump({"rule_files": [str(RULES_PATH)], "tests": [test | {"interval": "1m"}]}))
    run_promtool("test", "rules", path)


def test_real_peer_serves_every_metric_of_the_rules_and_the_manual():
    with run_fleet("noop", round_period=0.2) as fleet:
        fleet.clients[0].wait_for_round(2)
        text = fleet.clients[0].get_metrics()
        families = list(text_string_to_metric_families(text))
        samples = [sample for family in families for sample in family.samples]
        values = {sample.name: sample.value for sample in samples}
        model_hash = fleet.clients[0].get_round(int(values["hubfleet_round"])).model_hash
    assert values["hubfleet_model_fingerprint"] == int(model_hash[:12], 16)

    for rule in RULES:
        for name, label, value in re.findall(r'(?<![:\w])(hubfleet_\w+)(?:\{(\w+)="(\w+)"\})?', rule["expr"]):
            assert any(s.name == name and s.labels.get(label, "") == value for s in samples), rule

    reference, runbooks = ((ROOT / "docs" / name).read_text() for name in ("reference.md", "runbooks.md"))
    served_names = {
        re.sub("_(bucket|sum|count)$", "", name) for name in values if not name.endswith("_created")
    } | {family.name for family in families if not family.samples}
    assert set(re.findall(r"`(hubfleet_\w+)", reference)) == {
        n for n in served_names if n.startswith("hubfleet_")
    }
    assert set(re.findall(r"`(Hubfleet\w+)`", runbooks)) == set(ALERTS)
