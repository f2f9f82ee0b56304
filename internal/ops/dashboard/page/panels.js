// The panels that show the newest overview.

import { refused } from "./charts.js";
import { byId, counted, duration, ether, html, percent, show, svg, title, unknown, whole } from "./view.js";

const sealedShown = 24;
const openShown = 2;
const bar = { width: 14, gap: 3, height: 26 };

// A chain tells only of its last few blocks, so the page remembers the others: by chain, then by number.
const remembered = new Map();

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
  show("figures",
    figure("receipts", "Receipts a second", whole(traffic?.receiptsPerSecond), `${whole(traffic && refused(traffic))} refused`),
    figure("p99", "Latency, p99", duration(traffic?.p99Ms), `p50 ${duration(traffic?.p50Ms)}`),
    figure("leader", "Leader", leader || "none", `epoch ${epoch}`, leader ? "" : "bad"),
    figure("outstanding", "Outstanding promises", whole(outstanding), `the last is number ${whole(sequence)}`),
    figure("honored", "Honored", whole(game?.honored), `${whole(game?.pending)} await a verdict`),
    figure("broken", "Broken", whole(game?.broken), `${ether(game?.ether.paid)} ether paid`, game?.broken ? "warn" : ""),
  );
}

function chainRow(chain) {
  const blocks = remembered.get(chain.name) ?? new Map();
  remembered.set(chain.name, blocks);
  for (const block of chain.blocks ?? []) blocks.set(block.number, block);
  for (const number of blocks.keys()) if (number <= chain.sealed - sealedShown) blocks.delete(number);

  const [tone, word] = chain.accepting ? ["good", "accepting"] : chain.paused ? ["warn", "paused"] : ["bad", "refusing"];
  const cell = (text) => html("td", {}, chain.blocks ? text : unknown);
  return html("tr", { "data-chain": chain.name },
    html("th", {}, title(chain.name)),
    html("td", {}, html("span", { class: `pill ${tone}` }, word)),
    html("td", { class: "blocks" }, chain.blocks ? blockBars(chain, blocks) : html("small", {}, "no word from the chain")),
    cell(percent(blocks.get(chain.sealed)?.full ?? 0)),
    html("td", { class: chain.accepting || chain.paused ? "" : "bad" }, chain.delayMs === 0 ? "<1 ms" : duration(chain.delayMs)),
    cell(whole(chain.sealed)),
    cell(whole(chain.final)),
  );
}

function blockBars(chain, blocks) {
  const count = sealedShown + openShown;
  const bars = Array.from({ length: count }, (_, i) => {
    const number = chain.sealed - sealedShown + 1 + i;
    const stage = number <= chain.final ? "final" : number <= chain.sealed ? "sealed" : "open";
    const block = blocks.get(number) ?? (stage === "open" ? { legs: 0, full: 0 } : null);
    if (!block) return [];
    // One bundle is a ten-thousandth of a block, and should still be seen.
    const height = block.legs === 0 ? 0 : Math.max(2, block.full * bar.height);
    const place = { x: i * (bar.width + bar.gap), width: bar.width };
    return svg("g", { class: stage },
      svg("title", {}, `Block ${number}: ${counted(block.legs, "leg")}, ${percent(block.full)} full`),
      svg("rect", { ...place, class: "capacity", height: bar.height }),
      svg("rect", { ...place, y: bar.height - height, height }),
    );
  });
  return svg("svg", { viewBox: `0 0 ${count * (bar.width + bar.gap)} ${bar.height}`, preserveAspectRatio: "none" }, ...bars);
}

function showNodes(nodes) {
  const tone = (node) => ({ ready: "good", down: "bad" })[node.state] ?? "warn";
  const standing = (node) => (node.state !== "ready" ? node.state : node.leader ? "leader" : "standby");
  const of = (role) => nodes.filter((node) => node.role === role);
  show("replicas", of("sequencer").map((node) =>
    html("li", { "data-node": node.name },
      html("b", {}, node.name),
      html("span", { class: `pill ${tone(node)} ${standing(node)}` }, standing(node)),
      html("small", {}, node.detail),
    )));
  const chip = (node) => html("span",
    { class: `pill ${tone(node)} ${node.leader ? "leader" : ""}`, title: `${node.name} is ${node.state}${node.leader ? " and leads" : ""}. ${node.detail}` },
    node.name.replace(`${node.role}-`, "") + (node.state === "ready" ? "" : ` ${node.state}`));
  const roles = { Gateways: "gateway", Chains: "chain", Settlement: "settlement", Oracles: "oracle" };
  show("nodes", Object.entries(roles).flatMap(([label, role]) => [html("dt", {}, label), html("dd", {}, of(role).map(chip))]));
}

function showCollateral(game) {
  const { escrow, reserved, bond, paid, burned, debt } = game?.ether ?? {};
  const amount = (label, value, alarming) => html("div", {}, html("dt", {}, label), html("dd", { class: alarming && value ? "bad" : "" }, ether(value)));
  show("collateral",
    amount("Escrow", escrow), amount("Of it reserved", reserved), amount("Bond", bond),
    amount("Paid out", paid), amount("Owed", debt, true), amount("Burned", burned, true),
  );
}
