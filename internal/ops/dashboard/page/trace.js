// Follows one promise from its receipt to its verdict.

import { call, gateway, sleep } from "./api.js";
import { ether, html, shortened, show, title, whole } from "./view.js";

const everyMs = 500;
// Each lookup takes a ticket, and stops drawing when a later one has.
let ticket = 0;

const step = (tone, heading, ...detail) => html("li", { class: tone }, html("b", {}, heading), html("span", {}, ...detail));
const inEther = (wei) => `${ether(Number(wei) / 1e18)} ether`;
const code = (hex) => html("code", { title: hex }, shortened(hex));

// follow draws the promise of the receipt that obtain gives, until it is judged.
export async function follow(obtain) {
  const own = ++ticket;
  const draw = (...steps) => own === ticket && show("trace", ...steps);
  try {
    draw(step("", "Asking…"));
    const receipt = await obtain();
    const network = await gateway("keelhaul_network");
    const hash = await call("rpc", "inspect", receipt, network.signers);
    for (let judged = false; !judged && own === ticket; await sleep(everyMs)) {
      const { promise } = receipt;
      // The verdict is read first, so that the legs are never older than it.
      const verdict = await gateway("keelhaul_getVerdict", promise.sequence, hash).catch((error) => ({ error }));
      const legs = await Promise.all(promise.legs.map((leg, i) => legStep(network, leg, missedBy(verdict, i))));
      draw(receiptStep(receipt), legs, verdictStep(promise, verdict));
      judged = ["honored", "broken"].includes(verdict.status) || verdict.error?.reason === "pruned";
    }
  } catch (error) {
    draw(step("bad", "No promise", error.message));
  }
}

// find takes a receipt, alone or in its JSON-RPC answer, or a hash.
export async function find(query) {
  if (query.startsWith("{")) {
    const pasted = JSON.parse(query);
    return pasted.result ?? pasted;
  }
  if (!/^0x[0-9a-f]{64}$/i.test(query)) throw new Error("Give a receipt as JSON, or a request id or transaction hash as 0x and 64 hex digits.");
  const receipt = (await gateway("keelhaul_getReceipt", query)) ?? (await gateway("keelhaul_getReceipt", await call("rpc", "requestId", query)));
  if (receipt) return receipt;
  throw new Error("The sequencers find a request for about a minute, by its id or by the hash of its only transaction. For any other, paste the receipt.");
}

// missedBy is undefined until there is a verdict.
function missedBy({ status, missedLegs }, leg) {
  if (status === "honored" || status === "broken") return missedLegs.some((missed) => Number(missed) === leg);
}

function receiptStep({ promise, batch }) {
  return step("good", `Promise ${whole(Number(promise.sequence))}`,
    `Signed in epoch ${Number(batch.epoch)}, and verified. If it breaks, `, code(promise.beneficiary), ` gets ${inEther(promise.penalty)}.`);
}

async function legStep(network, leg, missed) {
  const { name } = network.chains.find((chain) => chain.chainId === leg.chainId);
  const [tone, words] = await legState(`../chain/${name}`, leg, missed).catch(() => ["warn", "the chain does not answer"]);
  return step(tone, `${title(name)} leg`, code(leg.txHash), ` at block ${whole(Number(leg.blockNumber))}, position ${whole(Number(leg.position))}: ${words}.`);
}

async function legState(chain, leg, missed) {
  if (missed !== undefined) return missed ? ["bad", "missed"] : ["good", "landed, and final"];
  if (Number(await call(chain, "eth_blockNumber")) < Number(leg.blockNumber)) return ["", "waiting for the seal"];
  const landed = await call(chain, "eth_getTransactionReceipt", leg.txHash);
  return landed?.blockNumber === leg.blockNumber && landed.transactionIndex === leg.position ? ["good", "landed"] : ["bad", "sealed without it"];
}

function verdictStep(promise, { status, paid, settlementBlock, error }) {
  const deadline = `settlement block ${whole(Number(promise.deadline))}`;
  const judged = `Judged in settlement block ${whole(Number(settlementBlock))}.`;
  switch (status) {
    case "unknown": return step("", "Verdict", `Not in the settlement record yet. If it is not there by ${deadline}, claim it.`);
    case "pending": return step("", "Verdict", `In the record. It is judged when its blocks are final, or at ${deadline}.`);
    case "honored": return step("good", "Honored", `${judged} Every leg is where it was promised.`);
    case "broken": return step("bad", "Broken", `${judged} `, code(promise.beneficiary), ` has been paid ${inEther(paid)}.`);
    default: return step("warn", "Verdict", error.message);
  }
}
