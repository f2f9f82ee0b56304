// What changed between one overview and the next.

import { byId, clock, counted, ether, html } from "./view.js";

const kept = 50;

export function note(tone, text, timeMs = Date.now()) {
  const events = byId("events");
  events.prepend(html("li", {}, html("time", {}, clock(timeMs)), html("span", { class: tone }, text)));
  events.children[kept]?.remove();
}

export function noteChanges(before, after) {
  const say = (tone, text) => note(tone, text, after.timeMs);
  for (const problem of after.problems) if (!before.problems.includes(problem)) say("warn", problem);
  if (elected(before, after)) say("", `${after.leader} leads, in epoch ${after.epoch}`);
  const stateIn = (overview, name) => overview.nodes.find((node) => node.name === name)?.state;
  for (const { name, state } of after.nodes) if (state === "ready" && stateIn(before, name) !== "ready") say("good", `${name} is ready`);
  for (const { name } of before.nodes) if (!stateIn(after, name)) say("", `${name} was removed`);
  after.chains.forEach((chain, i) => {
    if (chain.accepting && !before.chains[i].accepting && before.leader) say("good", `${chain.name} gets promises again`);
  });
  const broken = before.game && after.game ? after.game.broken - before.game.broken : 0;
  if (broken > 0) say("bad", `${counted(broken, "promise")} broken, ${ether(after.game.ether.paid - before.game.ether.paid)} ether paid`);
}

export const elected = (before, after) => after.leader !== "" && (after.epoch !== before.epoch || after.leader !== before.leader);
