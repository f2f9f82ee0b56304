// This module runs the buttons of a local test network. The gateway decides whether the page shows them.

import { callGateway, request, resolve, sleep } from "./api.js";
import { logEvent } from "./events.js";
import { follow } from "./trace.js";
import { byId, html, show, capitalize } from "./render.js";

const postControl = (path) => request(`controls/${path}`, { method: "POST" });

export async function offerControls(chains) {
  if (!(await fetch(resolve("controls"))).ok) return;
  show("target", chains.map(({ name }) => html("option", { value: name }, capitalize(name))));
  byId("target").selectedIndex = Math.floor(chains.length / 2);
  byId("send").onclick = () => send(async () => {});
  byId("lag").onclick = () => send(lag);
  byId("kill").onclick = () => kill().catch((error) => logEvent("bad", error.message));
  byId("controls").hidden = false;
}

// send signs a bundle, calls beforeSending, and asks for a promise. It signs first because the sequencer notices a lag
// within half a second, and refuses the bundle from then on.
function send(beforeSending) {
  const chain = byId("target").value;
  follow(async () => {
    const txs = await postControl(`swap/${chain}`);
    await beforeSending(chain);
    const receipt = await askForPromise(txs);
    byId("lookup").query.value = receipt.promise.requestId;
    return receipt;
  });
}

// askForPromise asks again while the outcome is unknown, as it is until a lagging chain has its leg or the deadline comes.
async function askForPromise(txs) {
  for (; ; await sleep(250)) {
    try {
      return await callGateway("keelhaul_promise", { txs });
    } catch (error) {
      if (error.reason !== "outcome_unknown") throw error;
    }
  }
}

async function lag(chain) {
  const { seconds } = await postControl(`lag/${chain}`);
  logEvent("", `you made ${chain} lag for ${seconds} s; the receipt waits for it until the deadline`);
}

async function kill() {
  const { nodes, seconds } = await postControl("kill");
  logEvent("", `you killed ${nodes}; it restarts in ${seconds} s`);
}
