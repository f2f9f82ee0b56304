// This module asks the gateway for an overview once a second, and shows the overview.

import { request, sleep } from "./api.js";
import { drawCharts, maxSpanMs } from "./charts.js";
import { offerControls } from "./controls.js";
import { hasNewLeader, logChanges } from "./events.js";
import { showHealth, showPanels } from "./panels.js";
import { findReceipt, follow } from "./trace.js";
import { byId, timeOfDay } from "./render.js";

const pollIntervalMs = 1000;

// samples is the history that the charts show.
let samples = [];
// last is the newest overview.
let last = null;

const chainNames = (overview) => overview.chains.map(({ name }) => name).join();

function showOverview(overview) {
  if (overview.timeMs === last?.timeMs) return showPanels(overview);
  if (last) logChanges(last, overview);
  if (!last || chainNames(last) !== chainNames(overview)) offerControls(overview.chains);
  const { timeMs, traffic } = overview;
  if (traffic) samples.push({ timeMs, traffic, elected: last && hasNewLeader(last, overview) });
  samples = samples.filter((sample) => timeMs - sample.timeMs <= maxSpanMs);
  last = overview;
  showPanels(overview);
  drawCharts(samples);
}

function showOutage() {
  const age = last ? `What you see is from ${timeOfDay(last.timeMs)}. ` : "";
  showHealth("bad", `This gateway does not answer. ${age}Every gateway serves this page.`);
}

byId("lookup").onsubmit = (event) => {
  event.preventDefault();
  follow(() => findReceipt(event.target.query.value.trim()));
};
addEventListener("resize", () => drawCharts(samples));

for (;;) {
  const nextPoll = sleep(pollIntervalMs);
  const overview = await request("overview").catch(showOutage);
  document.body.classList.toggle("stale", !overview);
  if (overview) showOverview(overview);
  await nextPoll;
}
