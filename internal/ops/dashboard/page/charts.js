// The three charts over time. A sample is {timeMs, traffic, elected}.

import { byId, compact, html, show, svg } from "./view.js";

// The charts widen to this as the page stays open.
export const longestMs = 300_000;
const shortestMs = 60_000;
// A line is not drawn across a longer silence.
const gapMs = 5000;
const height = 120;
const margin = { left: 38, right: 6, top: 8, bottom: 18 };
const reasonsShown = 4;

export const sum = (values) => values.reduce((a, b) => a + b, 0);
export const refused = (traffic) => sum(Object.values(traffic.refusedPerSecond));

export function drawCharts(samples) {
  draw("rate", samples, [
    { name: "receipts", color: "good", value: (t) => t.receiptsPerSecond },
    { name: "refusals", color: "warn", value: refused },
  ]);
  draw("latency", samples, [
    { name: "p50", color: "good", value: (t) => t.p50Ms },
    { name: "p99", color: "blue", value: (t) => t.p99Ms },
  ]);
  draw("refusals", samples, refusalSeries(samples));
}

// refusalSeries names the commonest reasons, and joins the rest.
function refusalSeries(samples) {
  const totals = new Map();
  for (const [reason, rate] of samples.flatMap((s) => Object.entries(s.traffic.refusedPerSecond))) {
    totals.set(reason, (totals.get(reason) ?? 0) + rate);
  }
  const reasons = [...totals.keys()].sort((a, b) => totals.get(b) - totals.get(a));
  const groups = reasons.slice(0, reasonsShown).map((reason) => [reason, [reason]]);
  if (reasons.length > reasonsShown) groups.push(["others", reasons.slice(reasonsShown)]);
  return groups.map(([name, group], i) => ({
    name,
    color: ["warn", "blue", "violet", "bad", "dim"][i],
    value: (t) => sum(group.map((reason) => t.refusedPerSecond[reason] ?? 0)),
  }));
}

function draw(id, samples, series) {
  const width = byId(id).clientWidth;
  const end = samples.at(-1)?.timeMs ?? 0;
  const spanMs = Math.min(longestMs, Math.max(1, Math.ceil((end - (samples[0]?.timeMs ?? 0)) / shortestMs)) * shortestMs);
  const top = roundUp(Math.max(1, ...series.flatMap(({ value }) => samples.map((s) => value(s.traffic) ?? 0))));
  const x = (timeMs) => width - margin.right - ((end - timeMs) / spanMs) * (width - margin.left - margin.right);
  const y = (value) => height - margin.bottom - (value / top) * (height - margin.top - margin.bottom);

  const rules = [0, top / 2, top].flatMap((value) => [
    svg("line", { class: "rule", x1: margin.left, x2: x(end), y1: y(value), y2: y(value) }),
    svg("text", { x: margin.left - 6, y: y(value) + 4, "text-anchor": "end" }, compact(value)),
  ]);
  const times = [
    svg("text", { x: margin.left, y: height - 3 }, `${spanMs / 60_000} min ago`),
    svg("text", { x: x(end), y: height - 3, "text-anchor": "end" }, "now"),
  ];
  const elections = samples.filter((s) => s.elected);
  const marks = elections.map((s) => svg("line", { class: "election", x1: x(s.timeMs), x2: x(s.timeMs), y1: y(0), y2: y(top) }));
  const lines = series.map(({ color, value }) => svg("path", { class: color, d: path(samples, value, x, y) })).reverse();
  const keys = series.map(({ name, color }) => html("span", { class: `key ${color}` }, name));
  if (series.length === 0) keys.push("None so far");
  else if (elections.length > 0 && id === "rate") keys.push(html("span", { class: "key election" }, "new leader"));
  show(id, svg("svg", { width, height, role: "img", "aria-label": id }, rules, times, marks, lines), html("figcaption", { class: "legend" }, keys));
}

// path draws a sample that has no neighbour as a dot.
function path(samples, value, x, y) {
  let last = -Infinity;
  return samples.map(({ timeMs, traffic }) => {
    if (value(traffic) == null) return "";
    const joined = timeMs - last < gapMs;
    last = timeMs;
    return `${joined ? "L" : "M"}${x(timeMs).toFixed(1)} ${y(value(traffic)).toFixed(1)}h0`;
  }).join("");
}

function roundUp(value) {
  const unit = 10 ** Math.floor(Math.log10(value));
  return unit * [1, 1.5, 2, 3, 4, 5, 6, 8, 10].find((step) => step * unit >= value);
}
