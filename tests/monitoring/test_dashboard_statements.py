"""What the dashboard shows of simulated fleets with pins, rollbacks, unusual sites and a cut-off peer."""

import re
import sys
from contextlib import contextmanager
from unittest import mock

import msgspec
import pytest
from selenium.common import WebDriverException
from selenium.webdriver.support.wait import WebDriverWait

from benchmarks.browser import open_browser
from benchmarks.dashboard import GeneratedMonitor, serve_generated_dashboard
from hubfleet.ledger.roster import ALL_SITES
from tests.launcher import support
from tests.monitoring.test_dashboard import list_texts, list_titles
from tests.monitoring.test_diagnosis import SETTLE_SECONDS, run_fleet
from tests.programs import find_program
from tests.simulation import test_membership
from tests.simulation.test_controls import commit_change
from tests.simulation.test_model_replacement import choose_model, set_model


@contextmanager
def open_dashboard(overview):
    """Yield a browser whose dashboard has rendered overview."""
    find_program("chromium")
    find_program("chromedriver")
    with (
        mock.patch.object(GeneratedMonitor, "fetch_overview", mock.AsyncMock(return_value=overview)),
        serve_generated_dashboard(round_count=1) as (url, _),
        open_browser() as browser,
    ):
        browser.get(url)
        WebDriverWait(browser, support.TIMEOUT_SECONDS).until(lambda _: list_texts(browser, "#statistics td"))
        yield browser


def test_dashboard_shows_the_round_that_a_pinned_site_serves():
    with run_fleet(2, 2, 1) as fleet:
        simulation = fleet.simulation
        simulation.wait_for_round(8, fleet.hosts)
        simulation.wait_for_round(commit_change(simulation, pins={"s1": 5}) + 2, fleet.hosts)
        overview = fleet.fetch_overview(fleet.hosts[0])

    with open_dashboard(overview) as browser:
        assert "round 5" in list_titles(browser, "#sites button")[1]


def test_dashboard_shows_a_rollback():
    with run_fleet(2, 2, 1) as fleet:
        simulation, host = fleet.simulation, fleet.hosts[0]
        simulation.wait_for_round(
            set_model(simulation, host, *choose_model(simulation, "rollback")), fleet.hosts
        )
        overview = fleet.fetch_overview(host)

    with open_dashboard(overview) as browser:
        (text,) = list_texts(browser, "body")
        assert re.search("rollback|rolled back|model set|model of round 1", text, re.IGNORECASE)


def list_marked_losses(overview):
    with open_dashboard(overview) as browser:
        column = list_texts(browser, "#statistics th").index("loss") + 1
        return list_texts(browser, f"#statistics td:nth-child({column}) mark")


def fetch_overview_with_losses(*losses):
    """Return the overview of a fleet in which site i reports losses[i] in each round."""
    with run_fleet(*[2] * len(losses)) as fleet:
        for host in fleet.hosts:

            def submit_update(base_round, count, vector, metrics, record_hash, host=host):
                metrics = {"loss": losses[int(host.site.removeprefix("s"))]}
                return type(host.peer).submit_update(
                    host.peer, base_round, count, vector, metrics, record_hash
                )

            host.peer.submit_update = submit_update
        fleet.simulation.wait_for_round(25, fleet.hosts)
        return fleet.fetch_overview(fleet.hosts[0])


def test_dashboard_marks_a_loss_only_if_it_stands_out():
    if (marked_losses := list_marked_losses(fetch_overview_with_losses(0.2287, 0.2287, 2.3))) != ["2.3"]:
        pytest.fail(f"a tenfold loss gives the marks {marked_losses}")

    assert list_marked_losses(fetch_overview_with_losses(0.2287, 0.2287, 0.2305)) == []


def test_dashboard_marks_an_infinite_loss():
    assert len(list_marked_losses(fetch_overview_with_losses(0.25, 0.25, 1e39))) == 1


def read_figures(browser):
    return dict(zip(list_texts(browser, "#figures dt"), list_texts(browser, "#figures .value"), strict=True))


def test_dashboard_shows_each_site_with_its_own_pin_or_that_of_all_sites():
    with run_fleet(2, 2, 1) as fleet:
        commit_change(fleet.simulation, pins={ALL_SITES: 0})
        fleet.simulation.wait_for_round(commit_change(fleet.simulation, pins={"s1": 2}), fleet.hosts)
        overview = fleet.fetch_overview(fleet.hosts[0])

    with open_dashboard(overview) as browser:
        pins = list_texts(browser, "#sites .pinned span:last-child")
        assert pins == [f"pinned to round {number}" for number in (0, 2, 0)]
        assert read_figures(browser)["Pinned sites"] == "3 of 3"
        changes = list(filter(None, list_texts(browser, "#rounds td:nth-child(3)")))
        assert changes == ["pin of round 2 for s1", "pin of round 0 for all sites"]


def test_learning_curve_is_interrupted_at_a_rollback():
    with run_fleet(2, 2, 1) as fleet:
        simulation, host = fleet.simulation, fleet.hosts[0]
        round_number = set_model(simulation, host, *choose_model(simulation, "rollback"))
        simulation.wait_for_round(round_number + 2, fleet.hosts)
        overview = fleet.fetch_overview(host)

    with open_dashboard(overview) as browser:
        assert (
            len(list_texts(browser, "#curve .line")),
            len(list_texts(browser, "#curve .replacement")),
        ) == (2, 1)


def test_dashboard_of_a_cut_off_peer_presents_neither_its_round_nor_its_hubs_as_current():
    with run_fleet(3, 2, 2) as fleet:
        site_hosts = fleet.list_site_hosts("s2")
        fleet.simulation.partition(site_hosts, fleet.simulation.list_other_hosts(site_hosts))
        fleet.simulation.run_for(2 * SETTLE_SECONDS)
        overview = fleet.fetch_overview(site_hosts[0])
        assert fleet.hosts[0].ledger.round > overview.committed_round

    with open_dashboard(overview) as browser:
        assert read_figures(browser)["Last known round"] == str(overview.committed_round)
        assert not any("on time" in text for text in list_titles(browser, "#sites button"))
        assert list_texts(browser, "#hubs li") == ["Unknown to this peer."]


@pytest.mark.parametrize(
    ("name", "values"),
    [
        ("constructor", (-sys.float_info.max, sys.float_info.max)),
        ("__proto__", (0.0, 5e-324)),
        ("", (1.0, 1.0)),
    ],
)
def test_learning_curve_shows_a_metric_with_any_name_and_finite_values(name, values):
    with run_fleet(2, 2, 1) as fleet:
        overview = fleet.fetch_overview(fleet.hosts[0])
    rounds = [
        msgspec.structs.replace(item, metrics={name: values[item.round % 2]}) for item in overview.rounds
    ]

    with open_dashboard(msgspec.structs.replace(overview, rounds=rounds)) as browser:
        assert len(list_texts(browser, "#curve title")) == len(rounds) >= 2
        assert not re.search("NaN|Infinity", "".join(list_texts(browser, "#curve, #statistics")))
        assert browser.get_log("browser") == []


def test_dashboard_of_a_cut_off_peer_calls_no_running_box_down():
    with run_fleet(3, 2, 2) as fleet:
        site_hosts = fleet.list_site_hosts("s2")
        fleet.simulation.partition(site_hosts, fleet.simulation.list_other_hosts(site_hosts))
        fleet.simulation.run_for(2 * SETTLE_SECONDS)
        overview = fleet.fetch_overview(site_hosts[0])

    with open_dashboard(overview) as browser:
        outages = list(filter(None, list_texts(browser, "#statistics td:last-child")))
        assert len(outages) == 2 and all(" last heard " in text and "down" not in text for text in outages)


def test_dashboard_of_a_removed_peer_shows_the_fleet_as_unknown():
    with run_fleet(3, 2, 2) as fleet:
        test_membership.commit_change(fleet.simulation, fleet.hosts[0], removed=[removed := fleet.hosts[-1]])
        fleet.simulation.run_for(SETTLE_SECONDS)
        overview = fleet.fetch_overview(removed)

    with open_dashboard(overview) as browser:
        assert list_texts(browser, "#sites .unknown strong") == ["s0", "s1", "s2"]
        figures = read_figures(browser)
        assert figures["Sites reachable"] == "– of 3" and "Committed round" not in figures  # noqa: RUF001
        assert list_texts(browser, "#hubs li") == ["Unknown to this peer."]
        assert not re.search("down since|No reachable peer", list_texts(browser, "body")[0])


def test_sites_of_a_paused_fleet_are_neither_lagging_nor_on_time():
    with run_fleet(2, 2, 1) as fleet:
        fleet.simulation.wait_for_round(commit_change(fleet.simulation, is_paused=True) + 2, fleet.hosts)
        overview = fleet.fetch_overview(fleet.hosts[0])

    with open_dashboard(overview) as browser:
        assert list_texts(browser, "#sites .healthy span:last-child") == ["paused"] * 3


def test_open_dashboard_loads_its_scripts_again_after_an_upgrade():
    with run_fleet(2, 2, 1) as fleet:
        overview = fleet.fetch_overview(fleet.hosts[0])
    health = msgspec.structs.replace(overview.health, release="9.0.0", peer="upgraded")

    with open_dashboard(overview) as browser:
        browser.execute_script("window.isOldPage = true")
        GeneratedMonitor.fetch_overview.return_value = msgspec.structs.replace(overview, health=health)
        WebDriverWait(browser, support.TIMEOUT_SECONDS, ignored_exceptions=[WebDriverException]).until(
            lambda _: "upgraded" in "".join(list_texts(browser, "#viewpoint"))
        )

        assert browser.execute_script("return window.isOldPage") is None
