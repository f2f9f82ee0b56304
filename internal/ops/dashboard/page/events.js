// This module keeps the page's event log, which lists what changed between one overview and the next.

import { byId, ether, html, pluralize, timeOfDay } from "./render.js";

const maxEvents = 50;

// logEvent adds a line to the top of the log. The tone is the CSS class that colors the line.
export function logEvent(tone, text, timeMs = Date.now()) {
  const events = byId("events");
  events.prepend(html("li", {}, html("time", {}, timeOfDay(timeMs)), html("span", { class: tone }, text)));
  events.children[maxEvents]?.remove();
}

// logChanges logs the differences between two overviews.
export function logChanges(before, after) {
  const log = (tone, text) => logEvent(tone, text, after.timeMs);
  for (const problem of after.problems) {
    if (!before.problems.includes(problem)) log("warn", problem);
  }
  if (hasNewLeader(before, after)) log("", `${after.leader} leads, in epoch ${after.epoch}`);

  const stateIn = (overview, name) => overview.nodes.find((node) => node.name === name)?.state;
  for (const { name, state } of after.nodes) {
    if (state === "ready" && stateIn(before, name) !== "ready") log("good", `${name} is ready`);
  }
  for (const { name } of before.nodes) {
    if (!stateIn(after, name)) log("", `${name} was removed`);
  }
  for (const chain of after.chains) {
    const earlier = before.chains.find(({ name }) => name === chain.name);
    if (!earlier) log("good", `${chain.name} has joined`);
    else if (chain.accepting && !earlier.accepting && before.leader) log("good", `${chain.name} gets promises again`);
  }

  const broken = before.game && after.game ? after.game.broken - before.game.broken : 0;
  if (broken > 0) {
    const paid = after.game.ether.paid - before.game.ether.paid;
    log("bad", `${pluralize(broken, "promise")} broken, ${ether(paid)} ether paid`);
  }
}

// hasNewLeader reports whether a leader was elected between two overviews.
export function hasNewLeader(before, after) {
  const hasChanged = after.epoch !== before.epoch || after.leader !== before.leader;
  return after.leader !== "" && hasChanged;
}
