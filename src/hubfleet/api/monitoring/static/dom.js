// Element construction and formatting. Strings always become text nodes or attribute values, never markup.

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";
const integerFormat = new Intl.NumberFormat("en-US");
const timeFormat = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "medium" });

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export function createElement(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes, ...children) {
  return fillElement(document.createElementNS(SVG_NAMESPACE, tag), attributes, children);
}

export function getElement(id) {
  return document.getElementById(id);
}

/** A key can be a user's name such as "constructor", which every object inherits. */
export function getOwnValue(object, key) {
  return Object.hasOwn(object, key) ? object[key] : null;
}

/** A long name is shortened and has a tooltip, and a right-to-left one does not reorder the text around it. */
export function createName(text) {
  return createElement("bdi", { title: text }, text);
}

const renderedKeys = new Map();

/** Replace the children of id only if key has changed, so that a refresh keeps selection, focus and tooltips. */
export function renderChildren(id, key, createChildren) {
  const encodedKey = JSON.stringify(key);
  if (renderedKeys.get(id) === encodedKey) return;
  renderedKeys.set(id, encodedKey);
  getElement(id).replaceChildren(...createChildren());
}

export function createEmptyNote(text) {
  return createElement("p", { class: "empty" }, text);
}

function createRow(cells) {
  return createElement("tr", {}, ...cells.map((cell) => createElement("td", {}, cell)));
}

/** An item of titles is a string or a th element. */
export function createTable(titles, rows) {
  const headers = titles.map((title) => (typeof title === "string" ? createElement("th", {}, title) : title));
  return createElement("table", {},
    createElement("thead", {}, createElement("tr", {}, ...headers)), createElement("tbody", {}, ...rows.map(createRow)));
}

export function formatList(items, maxCount = 3) {
  const listed = items.slice(0, maxCount).join(", ");
  return items.length > maxCount ? `${listed} and ${formatInteger(items.length - maxCount)} more` : listed;
}

export function formatTime(unixTime) {
  return timeFormat.format(1000 * unixTime);
}

export function formatInteger(value) {
  return integerFormat.format(value);
}

export function formatCount(count, noun) {
  return `${formatInteger(count)} ${noun}${count === 1 ? "" : "s"}`;
}

export function formatNumber(value) {
  const magnitude = Math.abs(value);
  const isExtreme = magnitude >= 1e6 || (magnitude > 0 && magnitude < 1e-3);
  return isExtreme ? value.toExponential(1) : String(Number(value.toPrecision(4)));
}

export function formatDuration(seconds) {
  if (seconds < 10) return `${Number(seconds.toPrecision(seconds < 1 ? 1 : 2))} s`;
  if (seconds < 120) return `${Math.round(seconds)} s`;
  return seconds < 7200 ? `${Number((seconds / 60).toFixed(1))} min` : `${(seconds / 3600).toFixed(1)} h`;
}
