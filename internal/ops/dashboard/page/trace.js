// This module follows one promise from its receipt to its verdict.

import { call, callGateway, sleep } from "./api.js";
import { ether, html, shortenHex, show, capitalize, whole } from "./render.js";

const pollIntervalMs = 500;
// latestLookupId numbers the lookups. A lookup stops drawing as soon as a later one has started.
let latestLookupId = 0;

const step = (tone, heading, ...detail) =>
  html("li", { class: tone }, html("b", {}, heading), html("span", {}, ...detail));
const inEther = (wei) => `${ether(Number(wei) / 1e18)} ether`;
const code = (hex) => html("code", { title: hex }, shortenHex(hex));

// follow draws the progress of the promise whose receipt getReceipt returns, until the promise is judged.
export async function follow(getReceipt) {
  latestLookupId++;
  const lookupId = latestLookupId;
  const isLatest = () => lookupId === latestLookupId;
  const draw = (...steps) => {
    if (isLatest()) show("trace", ...steps);
  };
  try {
    draw(step("", "Asking…"));
    const receipt = await getReceipt();
    const network = await callGateway("keelhaul_network");
    const hash = await call("rpc", "inspect", receipt, network);
    let judged = false;
    while (!judged && isLatest()) {
      const { promise } = receipt;
      // The verdict is read first, so that the states of the legs are never older than the verdict.
      const verdict = await callGateway("keelhaul_getVerdict", promise.sequence, hash).catch((error) => ({ error }));
      const legs = await Promise.all(promise.legs.map((leg, i) => legStep(network, leg, wasMissed(verdict, i))));
      draw(receiptStep(receipt), legs, verdictStep(promise, verdict));
      judged = ["honored", "broken"].includes(verdict.status) || verdict.error?.reason === "pruned";
      await sleep(pollIntervalMs);
    }
  } catch (error) {
    draw(step("bad", "No receipt to show", error.message));
  }
}

// findReceipt returns the receipt for a query. The query is a receipt, a JSON-RPC answer that holds a receipt,
// a request ID or a transaction hash.
export async function findReceipt(query) {
  if (query.startsWith("{")) {
    const pasted = JSON.parse(query);
    return pasted.result ?? pasted;
  }
  if (!/^0x[0-9a-f]{64}$/i.test(query)) {
    throw new Error("Give a receipt as JSON, or a request id or transaction hash as 0x and 64 hex digits.");
  }
  let receipt = await callGateway("keelhaul_getReceipt", query);
  // A transaction whose promise broke may have a newer one, with another salt.
  receipt ??= await callGateway("keelhaul_getReceipt", await call("rpc", "requestId", query), "latest");
  if (receipt) return receipt;
  throw new Error("The sequencers find a request for about a minute, by its id or by the hash of its only transaction. A bundle's leg or an older request may have a promise all the same: paste the receipt.");
}

// wasMissed reports whether the verdict lists a leg as missed. It returns undefined until there is a verdict.
function wasMissed({ status, missedLegs }, leg) {
  if (status === "honored" || status === "broken") return missedLegs.some((missed) => Number(missed) === leg);
}

function receiptStep({ promise, batch }) {
  return step("good", `Promise ${whole(Number(promise.sequence))}`,
    `Signed in epoch ${Number(batch.epoch)}, and verified. If it breaks, `,
    code(promise.beneficiary), ` gets ${inEther(promise.penalty)}.`);
}

async function legStep(network, leg, missed) {
  const { name } = [...network.chains, ...network.removedChains].find((chain) => chain.chainId === leg.chainId);
  const [tone, words] = await legState(`../chain/${name}`, leg, missed)
    .catch(() => ["warn", "the chain does not answer"]);
  const place = `block ${whole(Number(leg.blockNumber))}, position ${whole(Number(leg.position))}`;
  return step(tone, `${capitalize(name)} leg`, code(leg.txHash), ` at ${place}: ${words}.`);
}

// legState returns the tone and the description of a leg's state.
async function legState(chain, leg, missed) {
  if (missed) return ["bad", "missed; if its chain was down or late, it may land all the same"];
  if (missed === false) return ["good", "landed, and final"];
  if (Number(await call(chain, "eth_blockNumber")) < Number(leg.blockNumber)) return ["", "waiting for the seal"];
  const included = await call(chain, "eth_getTransactionReceipt", leg.txHash);
  const isInPlace = included?.blockNumber === leg.blockNumber && included.transactionIndex === leg.position;
  return isInPlace ? ["good", "landed"] : ["bad", "sealed without it"];
}

function verdictStep(promise, { status, paid, settlementBlock, error }) {
  const deadline = `settlement block ${whole(Number(promise.deadline))}`;
  const judged = `Judged in settlement block ${whole(Number(settlementBlock))}.`;
  switch (status) {
    case "unknown":
      return step("", "Verdict", `Not in the settlement record yet. If it is not there by ${deadline}, claim it.`);
    case "pending":
      return step("", "Verdict", `In the record. It is judged when its blocks are final, or at ${deadline}.`);
    case "honored":
      return step("good", "Honored", `${judged} Every leg is where it was promised.`);
    case "broken":
      return step("bad", "Broken", `${judged} `, code(promise.beneficiary), ` has been paid ${inEther(paid)}.`);
    default:
      return step("warn", "Verdict", error.message);
  }
}
