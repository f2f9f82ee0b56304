// This module fills the panels that show the newest overview.

import { totalRefused } from "./charts.js";
import { byId, pluralize, duration, ether, html, percent, show, svg, capitalize, unknown, whole } from "./render.js";

const sealedShown = 24;
const openShown = 2;
const bar = { width: 14, gap: 3, height: 26 };

// blockHistory holds blocks by chain and then by number, because a chain reports only its last few blocks.
const blockHistory = new Map();

export function showHealth(tone, text) {
  Object.assign(byId("health"), { className: tone, textContent: text });
  document.title = tone === "good" ? "Keelhaul" : "⚠ Keelhaul";
}

export function showPanels(overview) {
  const { problems, nodes, leader } = overview;
  if (problems.length === 0) showHealth("good", `All ${nodes.length} nodes are ready, and every chain gets promises`);
  else showHealth(leader ? "warn" : "bad", problems.join(" · "));
  showFigures(overview);
  show("chains", overview.chains.map(chainRow));
  showNodes(nodes);
  showCollateral(overview.game);
}

function showFigures({ leader, epoch, sequence, outstanding, traffic, game }) {
  const figure = (id, label, value, note, tone = "") =>
    html("div", { id }, html("h2", {}, label), html("strong", { class: tone }, value), html("small", {}, note));
  const refusals = traffic && totalRefused(traffic);
  const brokenTone = game?.broken ? "warn" : "";
  show("figures",
    figure("receipts", "Receipts a second", whole(traffic?.receiptsPerSecond), `${whole(refusals)} refused`),
    figure("p99", "Latency, p99", duration(traffic?.p99Ms), `p50 ${duration(traffic?.p50Ms)}`),
    figure("leader", "Leader", leader || "none", `epoch ${epoch}`, leader ? "" : "bad"),
    figure("outstanding", "Outstanding promises", whole(outstanding), `the last is number ${whole(sequence)}`),
    figure("honored", "Honored", whole(game?.honored), `${whole(game?.pending)} await a verdict`),
    figure("broken", "Broken", whole(game?.broken), `${ether(game?.ether.paid)} ether paid`, brokenTone),
  );
}

// chainState returns the tone and the label of a chain's state.
function chainState(chain) {
  if (chain.accepting) return ["good", "accepting"];
  if (chain.paused) return ["warn", "paused"];
  return ["bad", "refusing"];
}

function chainRow(chain) {
  const blocks = blockHistory.get(chain.name) ?? new Map();
  blockHistory.set(chain.name, blocks);
  for (const block of chain.blocks ?? []) blocks.set(block.number, block);
  for (const number of blocks.keys()) {
    if (number <= chain.sealed - sealedShown) blocks.delete(number);
  }

  const [tone, word] = chainState(chain);
  const bars = chain.blocks ? blockBars(chain, blocks) : html("small", {}, "no answer from the chain");
  const delay = chain.delayMs === 0 ? "<1 ms" : duration(chain.delayMs);
  const cell = (text) => html("td", {}, chain.blocks ? text : unknown);
  return html("tr", { "data-chain": chain.name },
    html("th", {}, capitalize(chain.name)),
    html("td", {}, html("span", { class: `pill ${tone}` }, word)),
    html("td", { class: "blocks" }, bars),
    cell(percent(blocks.get(chain.sealed)?.full ?? 0)),
    html("td", { class: chain.accepting || chain.paused ? "" : "bad" }, delay),
    cell(whole(chain.sealed)),
    cell(whole(chain.final)),
  );
}

function blockStage(chain, number) {
  if (number <= chain.final) return "final";
  if (number <= chain.sealed) return "sealed";
  return "open";
}

// blockBars draws one bar for each recent block, as high as the block is full.
function blockBars(chain, blocks) {
  const count = sealedShown + openShown;
  const bars = Array.from({ length: count }, (_, i) => {
    const number = chain.sealed - sealedShown + 1 + i;
    const stage = blockStage(chain, number);
    const block = blocks.get(number) ?? (stage === "open" ? { legs: 0, full: 0 } : null);
    if (!block) return [];
    // A bar is at least 2 pixels high, because one bundle fills a ten-thousandth of a block and should still be seen.
    const height = block.legs === 0 ? 0 : Math.max(2, block.full * bar.height);
    const place = { x: i * (bar.width + bar.gap), width: bar.width };
    return svg("g", { class: stage },
      svg("title", {}, `Block ${number}: ${pluralize(block.legs, "leg")}, ${percent(block.full)} full`),
      svg("rect", { ...place, class: "capacity", height: bar.height }),
      svg("rect", { ...place, y: bar.height - height, height }),
    );
  });
  const viewBox = `0 0 ${count * (bar.width + bar.gap)} ${bar.height}`;
  return svg("svg", { viewBox, preserveAspectRatio: "none" }, ...bars);
}

function showNodes(nodes) {
  const tone = (node) => ({ ready: "good", down: "bad" })[node.state] ?? "warn";
  const stateLabel = (node) => {
    if (node.state !== "ready") return node.state;
    return node.leader ? "leader" : "standby";
  };
  const withRole = (role) => nodes.filter((node) => node.role === role);
  show("replicas", withRole("sequencer").map((node) =>
    html("li", { "data-node": node.name },
      html("b", {}, node.name),
      html("span", { class: `pill ${tone(node)} ${stateLabel(node)}` }, stateLabel(node)),
      html("small", {}, node.detail),
    )));
  const chip = (node) => {
    const tooltip = `${node.name} is ${node.state}${node.leader ? " and leads" : ""}. ${node.detail}`;
    const label = node.name.replace(`${node.role}-`, "") + (node.state === "ready" ? "" : ` ${node.state}`);
    return html("span", { class: `pill ${tone(node)} ${node.leader ? "leader" : ""}`, title: tooltip }, label);
  };
  const roles = { Gateways: "gateway", Chains: "chain", Settlement: "settlement", Oracles: "oracle" };
  show("nodes", Object.entries(roles).flatMap(([label, role]) => [
    html("dt", {}, label),
    html("dd", {}, withRole(role).map(chip)),
  ]));
}

function showCollateral(game) {
  const { escrow, reserved, bond, paid, burned, debt } = game?.ether ?? {};
  const amount = (label, value, alarming) =>
    html("div", {}, html("dt", {}, label), html("dd", { class: alarming && value ? "bad" : "" }, ether(value)));
  show("collateral",
    amount("Escrow", escrow), amount("Of it reserved", reserved), amount("Bond", bond),
    amount("Paid out", paid), amount("Owed", debt, true), amount("Burned", burned, true),
  );
}
