// This module draws the three charts over time. A sample is {timeMs, traffic, elected}.

import { byId, compact, html, show, svg } from "./render.js";

// The charts widen to maxSpanMs, in steps of minSpanMs, while the page stays open.
export const maxSpanMs = 300_000;
const minSpanMs = 60_000;
// maxGapMs is the longest gap between two samples that a line still joins.
const maxGapMs = 5000;
const height = 120;
const margin = { left: 38, right: 6, top: 8, bottom: 18 };
const reasonsShown = 4;

export const sum = (values) => values.reduce((a, b) => a + b, 0);
export const totalRefused = (traffic) => sum(Object.values(traffic.refusedPerSecond));

export function drawCharts(samples) {
  draw("rate", samples, [
    { name: "receipts", color: "good", value: (t) => t.receiptsPerSecond },
    { name: "refusals", color: "warn", value: totalRefused },
  ]);
  draw("latency", samples, [
    { name: "p50", color: "good", value: (t) => t.p50Ms },
    { name: "p99", color: "blue", value: (t) => t.p99Ms },
  ]);
  draw("refusals", samples, refusalSeries(samples));
}

// refusalSeries returns one series for each of the commonest reasons, and one for all other reasons together.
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

// draw draws one chart into the element with the given ID.
function draw(id, samples, series) {
  const width = byId(id).clientWidth;
  const end = samples.at(-1)?.timeMs ?? 0;
  const start = samples[0]?.timeMs ?? 0;
  const steps = Math.max(1, Math.ceil((end - start) / minSpanMs));
  const spanMs = Math.min(maxSpanMs, steps * minSpanMs);
  const values = series.flatMap(({ value }) => samples.map((s) => value(s.traffic) ?? 0));
  const top = roundUp(Math.max(1, ...values));
  const plotWidth = width - margin.left - margin.right;
  const plotHeight = height - margin.top - margin.bottom;
  const x = (timeMs) => width - margin.right - ((end - timeMs) / spanMs) * plotWidth;
  const y = (value) => height - margin.bottom - (value / top) * plotHeight;

  const gridLines = [0, top / 2, top].flatMap((value) => [
    svg("line", { class: "rule", x1: margin.left, x2: x(end), y1: y(value), y2: y(value) }),
    svg("text", { x: margin.left - 6, y: y(value) + 4, "text-anchor": "end" }, compact(value)),
  ]);
  const times = [
    svg("text", { x: margin.left, y: height - 3 }, `${spanMs / 60_000} min ago`),
    svg("text", { x: x(end), y: height - 3, "text-anchor": "end" }, "now"),
  ];
  const elections = samples.filter((s) => s.elected);
  const electionLines = elections.map((s) =>
    svg("line", { class: "election", x1: x(s.timeMs), x2: x(s.timeMs), y1: y(0), y2: y(top) }));
  const lines = series.map(({ color, value }) => svg("path", { class: color, d: path(samples, value, x, y) }));
  lines.reverse(); // The first series is drawn last, on top of the others.
  const legend = series.map(({ name, color }) => html("span", { class: `key ${color}` }, name));
  if (series.length === 0) legend.push("None so far");
  else if (elections.length > 0 && id === "rate") legend.push(html("span", { class: "key election" }, "new leader"));
  show(id,
    svg("svg", { width, height, role: "img", "aria-label": id }, gridLines, times, electionLines, lines),
    html("figcaption", { class: "legend" }, legend),
  );
}

// path returns the SVG path of one series. A sample without a neighbour becomes a dot.
function path(samples, value, x, y) {
  let last = -Infinity;
  return samples.map(({ timeMs, traffic }) => {
    if (value(traffic) == null) return "";
    const joined = timeMs - last < maxGapMs;
    last = timeMs;
    return `${joined ? "L" : "M"}${x(timeMs).toFixed(1)} ${y(value(traffic)).toFixed(1)}h0`;
  }).join("");
}

// roundUp returns a round number for the top of a chart.
function roundUp(value) {
  const unit = 10 ** Math.floor(Math.log10(value));
  return unit * [1, 1.5, 2, 3, 4, 5, 6, 8, 10].find((step) => step * unit >= value);
}
