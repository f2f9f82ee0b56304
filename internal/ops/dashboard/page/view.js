// Making elements, and writing numbers. Text only ever enters the page as text nodes.

export const byId = (id) => document.getElementById(id);

function build(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat());
  return element;
}

export const html = (tag, attributes, ...children) => build(document.createElement(tag), attributes, children);

export const svg = (tag, attributes, ...children) =>
  build(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

// show leaves alone what has not changed, so that text in it stays selected.
export function show(id, ...children) {
  const next = html("div", {}, ...children);
  if (byId(id).innerHTML !== next.innerHTML) byId(id).replaceChildren(...next.childNodes);
}

export const unknown = "–";

const format = (options) => {
  const numbers = new Intl.NumberFormat("en", options);
  return (n) => (n == null ? unknown : numbers.format(n));
};

export const whole = format({ maximumFractionDigits: 0 });
export const compact = format({ notation: "compact", maximumSignificantDigits: 3 });
export const percent = format({ style: "percent", maximumSignificantDigits: 2 });
export const ether = format({ maximumFractionDigits: 2, maximumSignificantDigits: 3, roundingPriority: "morePrecision" });

export const duration = (ms) => (ms == null ? unknown : ms < 1000 ? `${compact(ms)} ms` : `${compact(ms / 1000)} s`);
export const clock = (ms) => new Date(ms).toLocaleTimeString("en-GB");
export const title = (name) => name[0].toUpperCase() + name.slice(1);
export const counted = (n, noun) => `${whole(n)} ${noun}${n === 1 ? "" : "s"}`;
export const shortened = (hex) => `${hex.slice(0, 10)}…${hex.slice(-4)}`;
