// This module builds elements and formats numbers. Text enters the page only as text nodes, so it cannot inject HTML.

export const byId = (id) => document.getElementById(id);

function build(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat());
  return element;
}

export const html = (tag, attributes, ...children) => build(document.createElement(tag), attributes, children);

export const svg = (tag, attributes, ...children) =>
  build(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

// show replaces the children of an element. It leaves unchanged content alone, so that selected text stays selected.
export function show(id, ...children) {
  const next = html("div", {}, ...children);
  if (byId(id).innerHTML !== next.innerHTML) byId(id).replaceChildren(...next.childNodes);
}

// unknown is shown in place of a missing value.
export const unknown = "–";

const numberFormatter = (options) => {
  const numbers = new Intl.NumberFormat("en", options);
  return (n) => (n == null ? unknown : numbers.format(n));
};

export const whole = numberFormatter({ maximumFractionDigits: 0 });
export const compact = numberFormatter({ notation: "compact", maximumSignificantDigits: 3 });
export const percent = numberFormatter({ style: "percent", maximumSignificantDigits: 2 });
export const ether = numberFormatter({
  maximumFractionDigits: 2,
  maximumSignificantDigits: 3,
  roundingPriority: "morePrecision",
});

export function duration(ms) {
  if (ms == null) return unknown;
  return ms < 1000 ? `${compact(ms)} ms` : `${compact(ms / 1000)} s`;
}
export const timeOfDay = (ms) => new Date(ms).toLocaleTimeString("en-GB");
export const capitalize = (name) => name[0].toUpperCase() + name.slice(1);
export const pluralize = (n, noun) => `${whole(n)} ${noun}${n === 1 ? "" : "s"}`;
export const shortenHex = (hex) => `${hex.slice(0, 10)}…${hex.slice(-4)}`;
