"""The dashboard in headless Chromium, and the commands and routes around it."""

from urllib.parse import urldefrag, urlsplit

import pytest
from selenium.common import JavascriptException
from selenium.webdriver.common.by import By
from selenium.webdriver.support.select import Select

from benchmarks.browser import open_browser
from benchmarks.dashboard import serve_generated_dashboard
from hubfleet import Client
from hubfleet.api.monitoring.views import Overview
from hubfleet.cluster.local_fleet import compute_site_sizes
from hubfleet.provisioning.peer_directory import PeerDirectory
from tests.api.support import send_request
from tests.launcher.support import parse_json_lines, run_command, run_fleet, start_command, wait_until
from tests.programs import find_program

MARKUP = '<img src=x onerror="window.injected=1">&amp;'


@pytest.fixture
def browser():
    find_program("chromium")
    find_program("chromedriver")
    with open_browser() as opened_browser:
        yield opened_browser


def list_texts(browser, selector):
    """Read in one script, so that a refresh cannot replace an element in between."""
    script = "return [...document.querySelectorAll(arguments[0])].map((element) => element.textContent)"
    return browser.execute_script(script, selector)


def list_titles(browser, selector):
    script = "return [...document.querySelectorAll(arguments[0])].map((element) => element.title)"
    return browser.execute_script(script, selector)


def wait_for_text(browser, selector, expected_text):
    wait_until(lambda: any(expected_text in text for text in list_texts(browser, selector)))


def get_link(path):
    result = run_command("dashboard", "--peer-directory", path)
    assert result.returncode == 0, result.stderr
    return result.stdout.strip()


def test_page_status_and_log_follow_a_fleet_from_healthy_to_stalled(browser):
    with run_fleet("synthetic", peers=7, sites=3, round_period=0.5, collect_timeout=5.0) as fleet:
        path, names = fleet.paths[0], [path.name for path in fleet.paths]
        assert compute_site_sizes(7, 3) == [3, 3, 1]
        link = get_link(path)
        fleet.clients[0].wait_for_round(3)
        browser.get(link)
        wait_for_text(browser, "#banner", "healthy")
        wait_until(lambda: len(list_texts(browser, "#sites .healthy")) == 3)
        assert browser.current_url == urldefrag(link).url
        loss = fleet.clients[0].get_round(2).metrics["loss"]
        assert f"Round 2: loss {float(f'{loss:.4g}'):g}" in list_texts(browser, "#curve title")
        update_count = len(fleet.clients[0].get_round(2).updates)
        assert f": {update_count} update" in list_texts(browser, "#timeline title")[1]
        wait_until(lambda: len(list_texts(browser, "#hubs li")) == 2 and list_texts(browser, "#hubs .badge"))

        fleet.group.kill(names[6])
        wait_for_text(browser, "#sites .unreachable", "yard002")
        wait_for_text(browser, "#banner .badge", "degraded")

        fleet.group.kill(*names[2:6])
        expected = "stalled: hears 2 of 7 peers, needs 4; unreachable sites: yard001, yard002; unreachable peers: peer2"
        wait_until(lambda: run_command("status", "--peer-directory", path).stdout.startswith(expected + "\n"))
        (health,) = parse_json_lines(run_command("status", "--peer-directory", path, "--json"))
        assert (health["peer"], health["peer_count"]) == ("peer0", 7)
        wait_for_text(browser, "#banner.stalled", "hears 2 of 7 peers, needs 4")
        wait_for_text(browser, "#issues td", "no quorum can commit it")
        browser.refresh()  # The tab keeps the token.
        wait_for_text(browser, "#sites .degraded", "unreachable: peer2")
        assert not any("on time" in text for text in list_titles(browser, "#sites .unreachable"))
        assert browser.get_log("browser") == []
        requested_urls = browser.execute_script(
            "return performance.getEntriesByType('resource').map((e) => e.name)"
        )
        page_url, fragment = urldefrag(link)
        token = fragment.removeprefix("token=")
        assert all(url.startswith(page_url.removesuffix("dashboard")) for url in requested_urls)

        log_path = fleet.group.get_log_path(names[0])
        wait_until(lambda: "now isolated; stalled: " in log_path.read_text())
        assert '"event": "commit", "round": 2,' in log_path.read_text()
        assert token not in log_path.read_text() + "".join(requested_urls)

        fleet.group.kill(names[0])
        wait_for_text(browser, "#connection", "does not answer")
        assert list_texts(browser, "main.stale")


def test_page_of_a_paused_peer_turns_grey_before_its_request_times_out(browser):
    with run_fleet("synthetic", peers=5, sites=2, round_period=0.5, collect_timeout=5.0) as fleet:
        path = fleet.paths[0]
        fleet.clients[0].wait_for_round(2)
        browser.get(get_link(path))
        wait_for_text(browser, "#banner", "healthy")
        browser.execute_script("AbortSignal.timeout = () => new AbortController().signal")
        (freshness,) = list_texts(browser, "#freshness")
        wait_until(lambda: list_texts(browser, "#freshness") != [freshness])

        fleet.group.pause(path.name)
        wait_for_text(browser, "#connection", "over 10 s old")
        assert list_texts(browser, "main.stale")

        fleet.group.resume(path.name)
        wait_until(lambda: not list_texts(browser, "main.stale"))


def test_answer_that_a_link_delays_for_over_10_seconds_looks_old(browser):
    with serve_generated_dashboard(round_count=3) as (url, _):
        browser.get(url)
        wait_until(lambda: list_texts(browser, "#sites button"))
        browser.set_network_conditions(latency=11_000, throughput=2**30)
        wait_for_text(browser, "#connection", "over 10 s old")
        (freshness,) = list_texts(browser, "#freshness")

        wait_until(lambda: list_texts(browser, "#freshness") != [freshness])

        assert list_texts(browser, "main.stale")


def test_link_opens_only_the_dashboard(browser):
    with run_fleet() as fleet:
        path = fleet.paths[0]
        page_url, fragment = urldefrag(get_link(path))
        assert PeerDirectory(path).read_token() not in fragment
        authorization = f"Bearer {fragment.removeprefix('token=')}"
        assert send_request(path, "GET", "/v1/overview", Authorization=authorization).status == 200
        assert send_request(fleet.paths[1], "GET", "/v1/overview", Authorization=authorization).status == 401
        for method, target in (("GET", "/v1/rounds/0/model"), ("GET", "/v1/health"), ("POST", "/v1/updates")):
            assert send_request(path, method, target, Authorization=authorization).status == 401
        for target in ("/v1/overview", "/v1/health", f"/v1/overview?{fragment}"):
            assert send_request(path, "GET", target, Authorization=None).status == 401
        for target in ("/dashboard/missing.js", "/dashboard/..%2Faccess.py"):
            assert send_request(path, "GET", target, Authorization=None).get_error_code() == "not_found"

        browser.get(page_url)
        wait_for_text(browser, "#connection", "hubfleet dashboard")
        assert "peer0" not in browser.page_source
        browser.get(f"{page_url}#{fragment}")
        wait_for_text(browser, "#viewpoint", "peer0")
        assert list_texts(browser, "#curve") == ["No update has reported a metric yet."]


def test_root_and_trailing_slash_open_the_page_whose_search_finds_a_peer(browser):
    with run_fleet(peers=5, sites=2) as fleet:
        page_url, fragment = urldefrag(get_link(fleet.paths[0]))
        for url in (page_url.removesuffix("dashboard"), f"{page_url}/"):
            browser.get(f"{url}#{fragment}")
            wait_for_text(browser, "#viewpoint", "peer0")
            assert browser.current_url == page_url

        browser.find_element(By.ID, "site-filter").send_keys("PEER4")

        assert list_texts(browser, "#sites strong") == ["yard001"]


def test_cluster_up_prints_a_working_link():
    with start_command("cluster", "up", "--peers", 3, "--parameters", 2000, "--round-period", 1) as launcher:
        lines = iter(launcher.stdout.readline, "")
        link = urlsplit(next(line for line in lines if line.startswith("Dashboard: ")).split()[1])
        next(line for line in lines if line.startswith("round 1 "))
        client = Client(link.netloc, link.fragment.removeprefix("token="))
        assert client._get_json("/v1/overview", Overview).rounds[0].round == 1
        launcher.terminate()
        launcher.communicate()


def test_4000_peers_with_markup_in_every_name(browser):
    with serve_generated_dashboard(round_count=60, text=MARKUP) as (url, _):
        browser.get(url)
        wait_until(lambda: len(list_texts(browser, "#sites.dense button")) == 300)
        assert len(list_texts(browser, "#sites .unreachable")) == 20
        assert len(list_texts(browser, "#timeline title")) == 48
        assert len(list_texts(browser, "#curve title")) == 60
        assert (
            len(list_texts(browser, "#issues .deferred"))
            == len(list_texts(browser, "#issues .rejected"))
            == 100
        )
        assert list_texts(browser, "#issue-note") == [f"showing 200 of {572 + 3 * 48}"]

        for column, site in ((6, "yard033"), (9, "yard111"), (10, "yard077")):
            browser.find_element(By.CSS_SELECTOR, f"#statistics th:nth-child({column}) button").click()
            assert list_texts(browser, "#statistics tr:nth-child(2) td")[0] == site + MARKUP
            assert list_texts(browser, f"#statistics tr:nth-child(2) td:nth-child({column}) mark")
        assert f"yard033{MARKUP}" in list_texts(browser, "#rounds td:last-child")

        browser.find_element(By.ID, "site-filter").send_keys("YARD020")
        browser.find_element(By.CSS_SELECTOR, "#sites button").click()
        (detail,) = list_texts(browser, "#site-detail")
        assert (
            detail.startswith(f"yard020{MARKUP}: unreachable") and " · updates 20 rounds behind · " in detail
        )
        assert " and 32 more down since " in detail

        for selector in (
            "#viewpoint",
            "#banner",
            "#metric",
            "#curve",
            "#sites",
            "#hubs",
            "#issues td:last-child",
        ):
            assert any(MARKUP in text for text in list_texts(browser, selector)), selector
        assert len(browser.find_elements(By.TAG_NAME, "img")) == 1
        Select(browser.find_element(By.ID, "metric")).select_by_value("accuracy")
        assert list_texts(browser, "#curve title")[0] == "Round 1: accuracy 0.5"
        assert browser.get_log("browser") == []

        with pytest.raises(JavascriptException, match="TrustedHTML"):
            browser.execute_script("document.body.innerHTML = arguments[0]", MARKUP)
