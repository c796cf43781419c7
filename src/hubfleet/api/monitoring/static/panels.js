// The panels other than the charts. Each takes the body of GET /v1/overview.

import {
  createElement, createEmptyNote, createName, createTable, formatCount, formatDuration, formatInteger, formatList,
  getElement, getOwnValue, renderChildren,
} from "./dom.js";
import { describeOutages, filterSites } from "./tables.js";

const SITE_STATES = ["healthy", "lagging", "degraded", "unreachable", "unknown"];
const MAX_LABELLED_SITE_COUNT = 36;

let selectedSiteName = null;

export function renderBanner({ health: { level, progress, problems } }) {
  getElement("banner").className = `card ${level}`;
  renderChildren("banner", [level, progress, problems], () => [
    createElement("span", { class: "badge" }, level),
    createElement("p", {}, progress),
    ...(problems.length ? [createElement("ul", {}, ...problems.map((text) => createElement("li", {}, text)))] : []),
  ]);
}

export function renderFigures(overview) {
  const { health, sites, commit_age_seconds: age } = overview;
  const latest = overview.rounds.find(({ round }) => round === overview.committed_round);
  const isUnknown = overview.reachable_site_count === null;
  const pinnedRounds = [...new Set(Object.values(overview.pinned_rounds))].sort((first, second) => first - second);
  const figures = [
    [health.state === "active" ? "Committed round" : "Last known round", overview.committed_round, null, age === null ? "" : `${formatDuration(Math.floor(age))} ago`],
    ["Peers heard", health.heard_peer_count, health.peer_count, `a quorum is ${formatInteger(health.quorum_size)}`,
      health.heard_peer_count < health.quorum_size],
    ["Sites reachable", overview.reachable_site_count, sites.length,
      isUnknown ? "unknown to this peer" : `${formatInteger(sites.filter((site) => site.state === "healthy").length)} healthy`],
    ["Updates in the last round", latest?.update_count ?? null, null,
      latest?.change ? `change: ${latest.change}` : latest ? `${formatCount(latest.present_peer_count, "peer")} present` : ""],
    ["Pinned sites", Object.keys(overview.pinned_rounds).length, sites.length,
      pinnedRounds.length ? `to ${formatList(pinnedRounds.map((round) => `round ${formatInteger(round)}`))}` : ""],
    [isUnknown ? "Deferred on this peer" : "Deferred updates", overview.deferred_update_count, null,
      `${formatInteger(overview.rejected_update_count)} recently rejected`],
  ];
  renderChildren("figures", figures, () => figures.map(([label, value, total, note, isAlarm]) =>
    createElement("div", {},
      createElement("dt", {}, label),
      createElement("dd", { class: isAlarm ? "value alarm" : "value" },
        value === null ? "–" : formatInteger(value),
        createElement("small", {}, total === null ? "" : ` of ${formatInteger(total)}`)),
      createElement("dd", { class: "muted" }, note))));
}

/** The lag is that of the site's updates, and says nothing about the model that the site serves. */
function describeLag({ lag, heard_peer_count: heardCount }, overview) {
  if (overview.health.is_paused) return "paused";
  if (lag === null) return overview.committed_round ? "no recent update" : "no round yet";
  if (lag) return `updates ${formatCount(lag, "round")} behind`;
  return heardCount && overview.health.state === "active" ? "updates on time" : "in the last known round";
}

function describePin(site, { pinned_rounds: pinnedRounds }) {
  const round = getOwnValue(pinnedRounds, site.name);
  return round === null ? [] : [`pinned to round ${formatInteger(round)}`];
}

function describePeers(site) {
  const heardCount = site.state === "unknown" ? "?" : formatInteger(site.heard_peer_count);
  return `${heardCount} of ${formatCount(site.peer_count, "peer")}`;
}

function describeState(site, overview) {
  return [site.state, describePeers(site), describeLag(site, overview), ...describePin(site, overview), ...site.problems,
    ...describeOutages(site)].join(" · ");
}

/** Return a dense cell's text, so that no state is told by colour alone. */
function getSiteSymbol({ state, lag }) {
  const lagText = lag > 99 ? "99+" : String(lag || "");
  return { healthy: "", lagging: lagText || "–", degraded: `!${lagText}`, unreachable: "×", unknown: "?" }[state];
}

export function renderSites(overview) {
  const sites = filterSites(overview.sites);
  const isDense = sites.length > MAX_LABELLED_SITE_COUNT;
  const describeSite = (site) => `${site.name}: ${describeState(site, overview)}`;
  const counts = SITE_STATES.map((state) => [state, overview.sites.filter((site) => site.state === state).length]);
  renderChildren("site-legend", counts, () => counts
    .filter(([state, count]) => count || state !== "unknown")
    .map(([state, count]) =>
      createElement("li", {}, createElement("i", { class: state }), `${formatInteger(count)} ${state}`)));

  function createCell(site) {
    const description = describeSite(site);
    const pinTexts = describePin(site, overview);
    const content = isDense ? [getSiteSymbol(site)] : [
      createElement("strong", {}, site.name),
      createElement("span", {}, describePeers(site)),
      createElement("span", {}, site.heard_peer_count ? site.problems[0] ?? describeLag(site, overview) : site.state),
      ...pinTexts.map((text) => createElement("span", {}, text)),
    ];
    const className = site.state + (pinTexts.length ? " pinned" : "") + (site.name === selectedSiteName ? " selected" : "");
    const cell = createElement("button", { class: className, title: description, "aria-label": description }, ...content);
    cell.value = site.name;
    return cell;
  }

  getElement("sites").classList.toggle("dense", isDense);
  renderChildren("sites", sites.map(describeSite), () => (sites.length ? sites.map(createCell) : [createEmptyNote("No site matches.")]));
  const selected = overview.sites.find((site) => site.name === selectedSiteName);
  const hint = "Select a site for details." + (isDense ? " A number is the lag of its updates in rounds, and an underline is a pin." : "");
  renderChildren("site-detail", [hint, selected && describeSite(selected)], () =>
    (selected ? [createElement("bdi", {}, selected.name), `: ${describeState(selected, overview)}`] : [hint]));
}

export function selectSite(cell) {
  selectedSiteName = cell.value;
  getElement("sites").querySelector(".selected")?.classList.remove("selected");
  cell.classList.add("selected");
}

/** A peer without a quorum has only the election of its own side. */
export function renderHubs({ health, hubs: electedHubs, committed_round: committedRound }) {
  const hubs = health.state === "active" ? electedHubs : [];
  getElement("hub-note").textContent = `round ${formatInteger(committedRound + 1)}`;
  const ordered = hubs.toSorted((first, second) => second.is_coordinator - first.is_coordinator);
  const createItem = (hub) => createElement("li", { title: `${hub.peer} in ${hub.site}` },
    createElement("span", {}, hub.peer),
    ...(hub.is_coordinator ? [createElement("span", { class: "badge" }, "coordinator")] : []),
    createElement("span", { class: "muted" }, hub.site));
  renderChildren("hubs", ordered, () =>
    (hubs.length ? ordered.map(createItem) : [createElement("li", { class: "empty" }, "Unknown to this peer.")]));
}

export function renderUpdateIssues(overview) {
  const issues = overview.update_issues;
  const totalCount = overview.deferred_update_count + overview.rejected_update_count;
  const emptyText = overview.reachable_site_count === null
    ? "This peer has no deferred update, and knows of no recent rejection. The other peers' updates are unknown."
    : "No reachable peer has a deferred update, and recent rounds rejected none.";
  getElement("issue-note").textContent =
    issues.length < totalCount ? `showing ${formatInteger(issues.length)} of ${formatInteger(totalCount)}` : "";
  renderChildren("issues", [issues, emptyText], () => [
    issues.length
      ? createTable(["State", "Peer", "Site", "Base round", "Reason"], issues.map((issue) => [
        createElement("span", { class: `badge ${issue.state}` }, issue.state),
        createName(issue.peer), createName(issue.site), formatInteger(issue.base_round), issue.reason,
      ]))
      : createEmptyNote(emptyText),
  ]);
}
