// The tables of site statistics and of round times.

import {
  createElement, createEmptyNote, createSvgElement, createTable, formatDuration, formatInteger, formatList,
  formatNumber, formatTime, getElement, renderChildren,
} from "./dom.js";

const PHASES = ["failover", "prepare", "collect", "reduce", "disseminate", "accept"];
const PHASE_BAR_WIDTH = 280;

const formatShare = (share) => `${Math.round(100 * share)}%`;
const formatArrival = (seconds) => `${seconds < 0 ? "−" : "+"}${formatDuration(Math.abs(seconds))}`;
const formatBytes = (count) => (count < 1e9 ? `${formatNumber(count / 1e6)} MB` : `${formatNumber(count / 1e9)} GB`);

/** The index of the column by whose distance from the median the rows are sorted. */
let sortIndex = null;

export function selectSortColumn(index) {
  sortIndex = index === sortIndex ? null : index;
}

export function filterSites(sites) {
  const filter = getElement("site-filter").value.trim().toLowerCase();
  return sites.filter((site) => [site.name, ...site.peers].some((name) => name.toLowerCase().includes(filter)));
}

/** Return one text for each time since which peers of site are down, the earliest first. */
export function describeOutages(site) {
  const groups = Map.groupBy(Object.keys(site.down_since), (name) => site.down_since[name]);
  return [...groups].sort(([first], [second]) => first - second)
    .map(([time, names]) => `${formatList(names)} down since ${formatTime(time)}`);
}

/** Only in the columns with Math.abs is a value below the median unusual. */
function listColumns(sites, metric) {
  return [
    ["Included", (site) => site.included_share, formatShare, Math.abs],
    ["Late", (site) => site.late_share, formatShare],
    ["Rejected", (site) => site.rejected_share, formatShare],
    ["Arrival", (site) => site.median_arrival_seconds, formatArrival],
    ["Latest", (site) => site.max_arrival_seconds, formatArrival],
    ["Last", (site) => site.last_count, formatInteger],
    ["WAN sent", (site) => site.wan_sent_bytes, formatBytes],
    ["WAN received", (site) => site.wan_received_bytes, formatBytes],
    ...(metric ? [[metric, (site) => site.metrics[metric], formatNumber, Math.abs]] : []),
  ].map(([title, getValue, format, measure = Number]) => {
    const values = sites.map(getValue).filter(Number.isFinite).sort((first, second) => first - second);
    const median = (values[(values.length - 1) >> 1] + values[values.length >> 1]) / 2;
    const getDistance = (site) => (Number.isFinite(getValue(site)) ? measure(getValue(site) - median) : -Number.MAX_VALUE);
    const formatValue = (value) => (Number.isFinite(value) ? format(value) : "–");
    const maxDistance = Math.max(...sites.map(getDistance));
    const markedSites = new Set(sites.filter((site) => maxDistance > 0 && getDistance(site) === maxDistance));
    const createCell = (site) => (markedSites.has(site)
      ? createElement("mark", {}, formatValue(getValue(site)))
      : formatValue(getValue(site)));
    return { title, median: formatValue(median), markedSites, getDistance, createCell };
  });
}

export function renderStatistics(allSites, metric) {
  const sites = filterSites(allSites);
  getElement("statistics-note").textContent =
    "Last 20 rounds. Each column's most unusual value is marked. Select a column to sort by it.";
  renderChildren("statistics", [sites, metric, sortIndex], () => {
    const columns = listColumns(allSites, metric);
    // A mark that many sites share counts less.
    const countMarks = (site) =>
      columns.reduce((sum, { markedSites }) => sum + (markedSites.has(site) ? 1 / markedSites.size : 0), 0);
    const getKey = columns[sortIndex]?.getDistance ?? countMarks;
    const headers = columns.map(({ title }, index) => createElement("th", index === sortIndex ? { "aria-sort": "other" } : {},
      createElement("button", { value: index }, title)));
    return [createTable(["Site", ...headers, "Down"], [
      ["(median)", ...columns.map((column) => column.median), ""],
      ...sites.toSorted((first, second) => getKey(second) - getKey(first)).map((site) =>
        [site.name, ...columns.map((column) => column.createCell(site)), describeOutages(site).join("; ")]),
    ])];
  });
}

function createPhaseBar(phaseSeconds, maxSeconds) {
  let x = 0;
  return createSvgElement("svg", { width: PHASE_BAR_WIDTH, height: 14 },
    ...PHASES.filter((phase) => phaseSeconds[phase]).map((phase) => {
      const width = (PHASE_BAR_WIDTH * phaseSeconds[phase]) / maxSeconds;
      x += width;
      return createSvgElement("rect", { class: phase, x: x - width, width, height: 14 },
        createSvgElement("title", {}, `${phase} ${formatDuration(phaseSeconds[phase])}`));
    }));
}

export function renderRounds(allRounds) {
  const rounds = allRounds.filter(({ times }) => times?.time).reverse();
  const maxSeconds = Math.max(...rounds.map(({ times }) => times.duration_seconds - times.phase_seconds.period)) || 1;
  renderChildren("phase-legend", PHASES, () =>
    PHASES.map((phase) => createElement("li", {}, createElement("i", { class: phase }), phase)));
  renderChildren("rounds", rounds, () => [
    rounds.length
      ? createTable(["Round", "Committed", "Duration", "Phases after the opening", "Slowest phase", "Waited for"], rounds.map(({ round, times }) => [
        formatInteger(round), formatTime(times.time), formatDuration(times.duration_seconds),
        createPhaseBar(times.phase_seconds, maxSeconds),
        `${times.slowest_phase} ${formatDuration(times.phase_seconds[times.slowest_phase])}`,
        formatList(times.waited_for) + (times.failed_sites.length ? ` (failed: ${formatList(times.failed_sites)})` : ""),
      ]))
      : createEmptyNote("No recent round has times."),
  ]);
}
