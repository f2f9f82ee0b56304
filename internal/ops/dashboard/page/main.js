// Asks the gateway for an overview once a second, and shows it.

import { request, sleep } from "./api.js";
import { drawCharts, longestMs } from "./charts.js";
import { offerControls } from "./controls.js";
import { elected, noteChanges } from "./events.js";
import { showHealth, showPanels } from "./panels.js";
import { find, follow } from "./trace.js";
import { byId, clock } from "./view.js";

const everyMs = 1000;

let samples = [];
let last = null;

function take(overview) {
  if (overview.timeMs === last?.timeMs) return showPanels(overview);
  if (last) noteChanges(last, overview);
  else offerControls(overview.chains);
  const { timeMs, traffic } = overview;
  if (traffic) samples.push({ timeMs, traffic, elected: last && elected(last, overview) });
  samples = samples.filter((sample) => timeMs - sample.timeMs <= longestMs);
  last = overview;
  showPanels(overview);
  drawCharts(samples);
}

function lose() {
  showHealth("bad", `This gateway does not answer. ${last ? `What you see is from ${clock(last.timeMs)}. ` : ""}Every gateway serves this page.`);
}

byId("lookup").onsubmit = (event) => {
  event.preventDefault();
  follow(() => find(event.target.query.value.trim()));
};
addEventListener("resize", () => drawCharts(samples));

for (;;) {
  const due = sleep(everyMs);
  const overview = await request("overview").catch(lose);
  document.body.classList.toggle("stale", !overview);
  if (overview) take(overview);
  await due;
}
