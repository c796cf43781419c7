// The panels other than the charts. Each takes the body of GET /v1/overview.

import {
  createElement, createEmptyNote, createTable, formatCount, formatDuration, formatInteger, getElement, renderChildren,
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
  const latest = overview.rounds.at(-1);
  const reachableCount = sites.filter((site) => site.heard_peer_count).length;
  const isUnknown = health.phase === "no_coordinator";
  const figures = [
    ["Committed round", overview.committed_round, null, age === null ? "" : `${formatDuration(Math.floor(age))} ago`],
    ["Peers heard", health.heard_peer_count, health.peer_count, `a quorum is ${formatInteger(health.quorum_size)}`,
      health.heard_peer_count < health.quorum_size],
    ["Sites reachable", isUnknown ? null : reachableCount, sites.length,
      `${formatInteger(sites.filter((site) => site.state === "healthy").length)} healthy`],
    ["Updates in the last round", latest?.update_count ?? null, null,
      latest ? `${formatCount(latest.present_peer_count, "peer")} present` : ""],
    ["Deferred updates", overview.deferred_update_count, null,
      `${formatInteger(overview.rejected_update_count)} rejected in recent rounds`],
  ];
  renderChildren("figures", figures, () => figures.map(([label, value, total, note, isAlarm]) =>
    createElement("div", {},
      createElement("dt", {}, label),
      createElement("dd", { class: isAlarm ? "value alarm" : "value" },
        value === null ? "–" : formatInteger(value),
        createElement("small", {}, total === null ? "" : ` of ${formatInteger(total)}`)),
      createElement("dd", { class: "muted" }, note))));
}

function describeLag({ lag, heard_peer_count: heardCount }) {
  if (lag === null) return "no recent update";
  if (lag) return `${formatCount(lag, "round")} behind`;
  return heardCount ? "up to date" : "in the last known round";
}

function describePeers(site) {
  const heardCount = site.state === "unknown" ? "?" : formatInteger(site.heard_peer_count);
  return `${heardCount} of ${formatCount(site.peer_count, "peer")}`;
}

function describeSite(site) {
  return [`${site.name}: ${site.state}`, describePeers(site), describeLag(site), ...site.problems,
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
  const counts = SITE_STATES.map((state) => [state, overview.sites.filter((site) => site.state === state).length]);
  renderChildren("site-legend", counts, () => counts
    .filter(([state, count]) => count || state !== "unknown")
    .map(([state, count]) =>
      createElement("li", {}, createElement("i", { class: state }), `${formatInteger(count)} ${state}`)));

  function createCell(site) {
    const description = describeSite(site);
    const content = isDense ? [getSiteSymbol(site)] : [
      createElement("strong", {}, site.name),
      createElement("span", {}, describePeers(site)),
      createElement("span", {}, site.state === "unreachable" ? "unreachable" : site.problems[0] ?? describeLag(site)),
    ];
    const className = site.name === selectedSiteName ? `${site.state} selected` : site.state;
    const cell = createElement("button", { class: className, title: description, "aria-label": description }, ...content);
    cell.value = site.name;
    return cell;
  }

  getElement("sites").classList.toggle("dense", isDense);
  renderChildren("sites", sites.map(describeSite), () => (sites.length ? sites.map(createCell) : [createEmptyNote("No site matches.")]));
  const selected = overview.sites.find((site) => site.name === selectedSiteName);
  const hint = "Select a site for details." + (isDense ? " A number is the site's lag in rounds." : "");
  getElement("site-detail").textContent = selected ? describeSite(selected) : hint;
}

export function selectSite(cell) {
  selectedSiteName = cell.value;
  getElement("sites").querySelector(".selected")?.classList.remove("selected");
  cell.classList.add("selected");
}

export function renderHubs({ hubs, committed_round: committedRound }) {
  getElement("hub-note").textContent = `round ${formatInteger(committedRound + 1)}`;
  const ordered = hubs.toSorted((first, second) => second.is_coordinator - first.is_coordinator);
  renderChildren("hubs", ordered, () => ordered.map((hub) =>
    createElement("li", { title: `${hub.peer} in ${hub.site}` },
      createElement("span", {}, hub.peer),
      ...(hub.is_coordinator ? [createElement("span", { class: "badge" }, "coordinator")] : []),
      createElement("span", { class: "muted" }, hub.site))));
}

export function renderUpdateIssues(overview) {
  const issues = overview.update_issues;
  const totalCount = overview.deferred_update_count + overview.rejected_update_count;
  getElement("issue-note").textContent =
    issues.length < totalCount ? `showing ${formatInteger(issues.length)} of ${formatInteger(totalCount)}` : "";
  renderChildren("issues", issues, () => [
    issues.length
      ? createTable(["State", "Peer", "Site", "Base round", "Reason"], issues.map((issue) => [
        createElement("span", { class: `badge ${issue.state}` }, issue.state),
        issue.peer, issue.site, formatInteger(issue.base_round), issue.reason,
      ]))
      : createEmptyNote("No reachable peer has a deferred update, and recent rounds rejected none."),
  ]);
}
