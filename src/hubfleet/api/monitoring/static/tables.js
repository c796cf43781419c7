// The tables of site statistics and of round times.

import {
  createElement, createEmptyNote, createName, createSvgElement, createTable, formatCount, formatDuration, formatInteger,
  formatList, formatNumber, formatTime, getElement, getOwnValue, renderChildren,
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

/** Return one text for each time of the unreachable peers of site, the earliest of each kind first. */
export function describeOutages(site) {
  return [[site.down_since, "down since"], [site.last_heard, "last heard"]].flatMap(([times, label]) =>
    [...Map.groupBy(Object.keys(times), (name) => times[name])].sort(([first], [second]) => first - second)
      .map(([time, names]) => `${formatList(names)} ${label} ${formatTime(time)}`));
}

/** Each column has the peer's comparison of the sites. In those with Math.abs, a low value sorts first too. */
function listColumns({ fields, metrics }, metric) {
  const columns = [
    ["Included", "included_share", formatShare, Math.abs],
    ["Late", "late_share", formatShare],
    ["Rejected", "rejected_share", formatShare],
    ["Arrival", "median_arrival_seconds", formatArrival],
    ["Latest", "max_arrival_seconds", formatArrival],
    ["Last", "last_count", formatInteger],
    ["WAN sent", "wan_sent_bytes", formatBytes],
    ["WAN received", "wan_received_bytes", formatBytes],
  ].map(([title, field, format, measure]) => createColumn(title, fields[field], (site) => site[field], format, measure));
  if (metric === undefined) return columns;
  const comparison = getOwnValue(metrics, metric) ?? { median: null, unusual_sites: [] };
  const isMissing = (site) => site.missing_metrics.includes(metric);
  return [...columns, createColumn(metric, comparison, (site) => site.metrics[metric], formatNumber, Math.abs, isMissing)];
}

function createColumn(title, { median, unusual_sites: unusualSites }, getValue, format, measure = Number, isMissing = () => false) {
  const formatValue = (value) => (Number.isFinite(value) ? format(value) : "–");
  const markedNames = new Set(unusualSites);

  function getDistance(site) {
    if (isMissing(site) && markedNames.has(site.name)) return Number.MAX_VALUE;
    return Number.isFinite(getValue(site)) ? measure(getValue(site) - median) : -Number.MAX_VALUE;
  }

  function createCell(site) {
    const text = formatValue(getValue(site)) + (isMissing(site) ? " (latest: no finite value)" : "");
    return markedNames.has(site.name) ? createElement("mark", {}, text) : text;
  }

  return { title, median: formatValue(median), markedNames, getDistance, createCell };
}

export function renderStatistics({ sites: allSites, site_comparison: comparison }, metric) {
  const sites = filterSites(allSites);
  const [{ round_count: roundCount, metric_round_count: metricRoundCount }] = allSites;
  const metricNote = metricRoundCount < roundCount ? `, and the metric over the last ${formatInteger(metricRoundCount)}` : "";
  getElement("statistics-note").textContent = `Over ${formatCount(roundCount, "round")}${metricNote}. ` +
    "Values that stand out are marked. Select a column to sort by it.";
  renderChildren("statistics", [sites, comparison, metric, sortIndex], () => {
    const columns = listColumns(comparison, metric);
    // A mark that many sites share counts less.
    const countMarks = (site) =>
      columns.reduce((sum, { markedNames }) => sum + (markedNames.has(site.name) ? 1 / markedNames.size : 0), 0);
    const getKey = columns[sortIndex]?.getDistance ?? countMarks;
    const headers = columns.map(({ title }, index) => createElement("th", index === sortIndex ? { "aria-sort": "other" } : {},
      createElement("button", { value: index }, createName(title))));
    return [createTable(["Site", ...headers, "Unreachable"], [
      [createElement("em", {}, "(median)"), ...columns.map((column) => column.median), ""],
      ...sites.toSorted((first, second) => getKey(second) - getKey(first)).map((site) =>
        [createName(site.name), ...columns.map((column) => column.createCell(site)), describeOutages(site).join("; ")]),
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

/** A round of a recovery has no times. */
function listTimeCells(times, maxSeconds) {
  if (!times.time) return ["–", "–", "", "–", ""];
  return [
    formatTime(times.time), times.duration_seconds === null ? "–" : formatDuration(times.duration_seconds),
    createPhaseBar(times.phase_seconds, maxSeconds),
    `${times.slowest_phase} ${formatDuration(times.phase_seconds[times.slowest_phase])}`,
    formatList(times.waited_for) + (times.failed_sites.length ? ` (failed: ${formatList(times.failed_sites)})` : ""),
  ];
}

export function renderRounds(allRounds) {
  const rounds = allRounds.filter(({ times }) => times).reverse();
  const maxSeconds = Math.max(0, ...rounds.map(({ times }) => times.duration_seconds - (times.phase_seconds.period ?? 0))) || 1;
  const titles = ["Round", "Updates", "Change", "Committed", "Duration", "Phases after the opening", "Slowest phase", "Waited for"];
  renderChildren("phase-legend", PHASES, () =>
    PHASES.map((phase) => createElement("li", {}, createElement("i", { class: phase }), phase)));
  renderChildren("rounds", rounds, () => [
    rounds.length
      ? createTable(titles, rounds.map(({ round, update_count: updateCount, change, times }) => [
        formatInteger(round), formatInteger(updateCount), change ? createName(change) : "", ...listTimeCells(times, maxSeconds),
      ]))
      : createEmptyNote("This peer knows of no committed round yet."),
  ]);
}
