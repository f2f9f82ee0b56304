// The buttons of a local test network. The gateway decides whether there are any.

import { gateway, request } from "./api.js";
import { note } from "./events.js";
import { follow } from "./trace.js";
import { byId, html, show, title } from "./view.js";

const order = (path) => request(`controls/${path}`, { method: "POST" });

export async function offerControls(chains) {
  if (!(await fetch("controls")).ok) return;
  show("target", chains.map(({ name }) => html("option", { value: name }, title(name))));
  byId("target").selectedIndex = Math.floor(chains.length / 2);
  byId("send").onclick = () => send(async () => {});
  byId("lag").onclick = () => send(lag);
  byId("kill").onclick = () => kill().catch((error) => note("bad", error.message));
  byId("controls").hidden = false;
}

// send signs before it does anything else: the sequencer notices a lag within half a second, and then refuses.
function send(first) {
  const chain = byId("target").value;
  follow(async () => {
    const txs = await order(`swap/${chain}`);
    await first(chain);
    const receipt = await gateway("keelhaul_promise", { txs });
    byId("lookup").query.value = receipt.promise.requestId;
    return receipt;
  });
}

async function lag(chain) {
  const { seconds } = await order(`lag/${chain}`);
  note("", `you made ${chain} lag for ${seconds} s`);
}

async function kill() {
  const { nodes, seconds } = await order("kill");
  note("", `you killed ${nodes}; it restarts in ${seconds} s`);
}
