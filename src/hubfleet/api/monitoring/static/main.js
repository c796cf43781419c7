// Takes the token from the link, and refreshes the page from the peer that served it.

import { renderCurve, renderTimeline } from "./charts.js";
import { createElement, getElement, renderChildren } from "./dom.js";
import { renderBanner, renderFigures, renderHubs, renderSites, renderUpdateIssues, selectSite } from "./panels.js";
import { renderRounds, renderStatistics, selectSortColumn } from "./tables.js";

const REFRESH_MILLISECONDS = 2000;
const REQUEST_TIMEOUT_MILLISECONDS = 20000;
const MAX_AGE_SECONDS = 10;
const TOKEN_KEY = "hubfleet-dashboard-token";

let overview = null;
let selectedMetric = null;
let expiryTimer = null;

/** Move the token from the address bar to this tab's storage. */
function storeToken() {
  const token = /^#token=([0-9a-f]+)$/.exec(location.hash)?.[1];
  if (token) sessionStorage.setItem(TOKEN_KEY, token);
  history.replaceState(null, "", location.pathname);
}

function renderMetricChoice() {
  const names = [...new Set(overview.rounds.flatMap((round) => Object.keys(round.metrics)))].sort();
  const metric = names.includes(selectedMetric) ? selectedMetric : names.find((name) => /loss/i.test(name)) ?? names[0];
  renderChildren("metric", names, () => names.map((name) => createElement("option", { value: name }, name)));
  Object.assign(getElement("metric"), { value: metric, hidden: !names.length });
  return metric;
}

function renderPage() {
  if (!overview) return;
  const { health } = overview;
  if (getElement("connection").hidden) document.title = `${health.level} · round ${overview.committed_round} · hubfleet`;
  getElement("viewpoint").textContent = `as seen by ${health.peer} in ${health.site}`;
  getElement("content").hidden = false;
  const metric = renderMetricChoice();
  renderCurve(overview, metric);
  renderStatistics(overview, metric);
  renderRounds(overview.rounds);
  renderTimeline(overview.rounds, overview.committed_round);
  for (const render of [renderBanner, renderFigures, renderSites, renderHubs, renderUpdateIssues]) render(overview);
}

/** With a message, the data on the page is no longer current, and must not look as if it were. */
function setConnectionError(message) {
  Object.assign(getElement("connection"), { textContent: message ?? "", hidden: !message });
  getElement("content").classList.toggle("stale", Boolean(message));
  if (message) document.title = "disconnected · hubfleet";
}

async function fetchOverview() {
  const response = await fetch("v1/overview", {
    headers: { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLISECONDS),
  }).catch(() => {
    throw new Error("This peer does not answer. Retrying; any other peer serves the same dashboard.");
  });
  if (response.status === 401) throw new Error("Open the link that `hubfleet dashboard` prints for this peer.");
  const body = await response.json();
  if (!response.ok) throw new Error(`The peer answered ${response.status}: ${body.message}`);
  return body;
}

/** An answer may have been delayed on its way, so its age counts from requestTime. */
function scheduleExpiry(requestTime) {
  const markOld = () => setConnectionError(`This data may be over ${MAX_AGE_SECONDS} s old: the peer answers late or not at all.`);
  const remainingMilliseconds = requestTime + 1000 * MAX_AGE_SECONDS - performance.now();
  if (remainingMilliseconds > 0) expiryTimer = setTimeout(markOld, remainingMilliseconds);
  else markOld();
}

async function refreshPage() {
  const requestTime = performance.now();
  try {
    const body = await fetchOverview();
    // These scripts are of the release that first answered, and another one may give its fields another meaning.
    if (overview && body.health.release !== overview.health.release) return location.reload();
    overview = body;
    clearTimeout(expiryTimer);
    setConnectionError(null);
    const start = performance.now();
    renderPage();
    performance.clearMeasures("render");
    performance.measure("render", { start });
    scheduleExpiry(requestTime);
    getElement("freshness").textContent = `updated ${new Date().toLocaleTimeString()}`;
  } catch (error) {
    clearTimeout(expiryTimer);
    setConnectionError(error.message);
  }
}

getElement("metric").addEventListener("change", (event) => {
  selectedMetric = event.target.value;
  renderPage();
});
getElement("sites").addEventListener("click", (event) => {
  const cell = event.target.closest("button");
  if (cell) selectSite(cell);
  renderPage();
});
getElement("statistics").addEventListener("click", (event) => {
  const header = event.target.closest("button");
  if (header) selectSortColumn(Number(header.value));
  renderPage();
});
getElement("site-filter").addEventListener("input", renderPage);
addEventListener("resize", renderPage);
addEventListener("hashchange", storeToken);

storeToken();
for (;;) {
  await Promise.all([refreshPage(), new Promise((resolve) => setTimeout(resolve, REFRESH_MILLISECONDS))]);
}
