// The learning curve and the round timeline, as SVG.

import {
  createEmptyNote, createSvgElement, formatCount, formatDuration, formatInteger, formatNumber, getElement,
  renderChildren,
} from "./dom.js";

const HEIGHT = 190;
const MARGIN = { left: 56, right: 14, top: 8, bottom: 22 };
const TIMELINE_ROUND_COUNT = 48;
const MIN_TIMELINE_SLOT_COUNT = 16;

function createScale([low, high], [start, stop]) {
  // Halves keep the difference of two huge metrics finite.
  return (value) => start + ((value / 2 - low / 2) / (high / 2 - low / 2 || 1)) * (stop - start);
}

/** Return multiples of 1, 2 or 5 times a power of ten that span low to high in about count steps, or else both ends. */
function listTicks(low, high, count, minStep = 0) {
  const roughStep = (high - low || Math.abs(high) || 1) / count;
  const power = 10 ** Math.floor(Math.log10(roughStep));
  const step = Math.max(minStep, power * [1, 2, 5, 10].find((factor) => power * factor >= roughStep));
  const first = Math.floor(low / step);
  const length = Math.min(2 * count + 2, Math.max(2, Math.ceil(high / step) - first + 1)) || 2;
  const ticks = Array.from({ length }, (_, index) => (first + index) * step);
  return ticks.every(Number.isFinite) ? ticks : [low, high];
}

function createValueAxis(ticks, scaleY, width, format) {
  return ticks.flatMap((tick) => {
    const y = scaleY(tick);
    return [
      createSvgElement("line", { class: "gridline", x1: MARGIN.left, x2: width - MARGIN.right, y1: y, y2: y }),
      createSvgElement("text", { x: MARGIN.left - 8, y: y + 4, "text-anchor": "end" }, format(tick)),
    ];
  });
}

function createRoundAxis(first, last, scaleX) {
  return listTicks(first, last, 7, 1)
    .filter((tick) => first <= tick && tick <= last)
    .map((tick) =>
      createSvgElement("text", { x: scaleX(tick), y: HEIGHT - 4, "text-anchor": "middle" }, formatInteger(tick)));
}

function createTooltipTarget(left, right, text) {
  const box = { class: "target", x: left, width: right - left, y: 0, height: HEIGHT - MARGIN.bottom };
  return createSvgElement("rect", box, createSvgElement("title", {}, text));
}

function createReplacementMark(x) {
  return createSvgElement("line", { class: "replacement", x1: x, x2: x, y1: MARGIN.top, y2: HEIGHT - MARGIN.bottom });
}

function renderChart(id, label, data, emptyText, createShapes) {
  const width = getElement(id).clientWidth;
  renderChildren(id, [data, label, width], () => [
    data.length
      ? createSvgElement("svg", { width, height: HEIGHT, role: "img", "aria-label": label }, ...createShapes(width))
      : createEmptyNote(emptyText),
  ]);
}

/** The line is interrupted at each replacement, since the values on its two sides are of unrelated models. */
export function renderCurve({ rounds, replacement_rounds: replacementRounds }, metric) {
  const points = rounds
    .filter(({ metrics }) => Number.isFinite(metrics[metric]))
    .map(({ round, metrics }) => [round, metrics[metric]]);
  getElement("curve-legend").hidden = !replacementRounds.some((round) => round >= points[0]?.[0]);
  renderChart("curve", `${metric} by round`, points.length ? [points, replacementRounds] : [], "No update has reported a metric yet.", (width) => {
    const values = points.map(([, value]) => value);
    const ticks = listTicks(Math.min(...values), Math.max(...values), 5);
    const [first, last] = [points[0][0], Math.max(points.at(-1)[0], ...replacementRounds)];
    const scaleX = createScale([first, last], [MARGIN.left, width - MARGIN.right]);
    const scaleY = createScale([ticks[0], ticks.at(-1)], [HEIGHT - MARGIN.bottom, MARGIN.top]);
    const positions = points.map(([round, value]) => [scaleX(round), scaleY(value)]);
    const getBoundary = (index, neighbour) => (positions[index][0] + (positions[neighbour] ?? positions[index])[0]) / 2;
    const segments = Map.groupBy(positions, (_, index) => replacementRounds.findLast((round) => round < points[index][0]));
    return [
      ...createValueAxis(ticks, scaleY, width, formatNumber),
      ...createRoundAxis(first, last, scaleX),
      ...replacementRounds.filter((round) => round >= first).map((round) => createReplacementMark(scaleX(round))),
      // The repeated point makes a segment of one point visible.
      ...[...segments.values()].map((segment) =>
        createSvgElement("polyline", { class: "line", points: [segment[0], ...segment].join(" ") })),
      createSvgElement("circle", { class: "point", cx: positions.at(-1)[0], cy: positions.at(-1)[1], r: 3.5 }),
      ...points.map(([round, value], index) =>
        createTooltipTarget(
          getBoundary(index, index - 1), getBoundary(index, index + 1),
          `Round ${formatInteger(round)}: ${metric} ${formatNumber(value)}`)),
    ];
  });
}

function getDuration(round) {
  return round.times?.duration_seconds ?? 0;
}

function describeRound(round) {
  const interval = getDuration(round) ? `, ${formatDuration(getDuration(round))} after the last` : "";
  return `Round ${formatInteger(round.round)}${interval}: ${formatCount(round.update_count, "update")} ` +
    `(${formatInteger(round.late_update_count)} late), ${formatInteger(round.rejected_update_count)} rejected, ` +
    `${formatCount(round.present_peer_count, "peer")} present` + (round.change ? `; ${round.change}` : "");
}

export function renderTimeline(allRounds, lastRound) {
  const rounds = allRounds.filter(({ round }) => round > lastRound - TIMELINE_ROUND_COUNT);
  renderChart("timeline", "Updates and duration by round", rounds, "No round has committed yet.", (width) => {
    const first = rounds[0].round;
    const slotCount = Math.max(MIN_TIMELINE_SLOT_COUNT, lastRound - first + 1);
    const scaleX = createScale([first - 0.5, first + slotCount - 0.5], [MARGIN.left, width - MARGIN.right]);
    const countTicks = listTicks(0, Math.max(...rounds.map((r) => r.update_count + r.rejected_update_count)), 4, 1);
    const maxInterval = Math.max(...rounds.map(getDuration)) || 1;
    const scaleCount = createScale([0, countTicks.at(-1)], [110, MARGIN.top]);
    const scaleInterval = createScale([0, maxInterval], [HEIGHT - MARGIN.bottom, 130]);

    function createBar(round, className, scaleY, base, size) {
      if (!size) return [];
      const height = Math.max(2, scaleY(base) - scaleY(base + size)); // One update in thousands stays visible.
      const [x, right] = [scaleX(round - 0.38), scaleX(round + 0.38)];
      return [createSvgElement("rect", { class: className, x, width: right - x, y: scaleY(base) - height, height })];
    }

    return [
      ...createValueAxis(countTicks, scaleCount, width, formatInteger),
      ...createValueAxis([0, maxInterval], scaleInterval, width, formatDuration),
      ...createRoundAxis(first, lastRound, scaleX),
      ...rounds.flatMap((summary) => {
        const { round, update_count: count, late_update_count: lateCount } = summary;
        return [
          ...createBar(round, "on-time", scaleCount, 0, count - lateCount),
          ...createBar(round, "late", scaleCount, count - lateCount, lateCount),
          ...createBar(round, "rejected", scaleCount, count, summary.rejected_update_count),
          ...createBar(round, "interval", scaleInterval, 0, getDuration(summary)),
          ...(summary.change ? [createSvgElement("circle", { class: "change", cx: scaleX(round), cy: 119, r: 3.5 })] : []),
          createTooltipTarget(scaleX(round - 0.5), scaleX(round + 0.5), describeRound(summary)),
        ];
      }),
    ];
  });
}
