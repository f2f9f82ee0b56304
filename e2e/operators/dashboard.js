// This script uses the dashboard of a fresh local network as a person would.
// Its arguments are the path of Chromium, a gateway's URL, and a timeout in milliseconds.

import assert from "node:assert/strict";
import { chromium } from "playwright-core";

const [executablePath, gateway, timeoutMs] = process.argv.slice(2);
const browser = await chromium.launch({ executablePath });
const page = await browser.newPage();
page.setDefaultTimeout(Number(timeoutMs));

const problems = [];
page.on("pageerror", (error) => problems.push(error.stack));
page.on("console", (message) => message.type() === "error" && problems.push(message.text()));
page.on("request", (request) => request.url().startsWith(`${gateway}/`) || problems.push(`it loads ${request.url()}`));

const shows = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor({ state: "attached" });
const text = (selector) => page.locator(selector).innerText();
const isHealthy = () => shows("#health.good", "All 16 nodes are ready");

const endsARequest = async (response) =>
  response.request().postData()?.includes('"keelhaul_promise"') &&
  (await response.json()).error?.data.reason !== "outcome_unknown";

// send presses a button until a promise is made. On a slow machine, a request may be refused first.
async function send(button) {
  for (;;) {
    await isHealthy();
    const answered = page.waitForResponse(endsARequest);
    await page.click(button);
    const answer = await (await answered).json();
    if (answer.result) return answer.result;
    assert.match(answer.error.data.reason, /chain_lagging|unavailable/);
    await page.waitForTimeout(1000);
  }
}

const follows = (receipt) => shows("#trace b", new RegExp(`^Promise ${Number(receipt.promise.sequence)}$`));

async function lookUp(query) {
  await page.fill("#lookup input", query);
  await page.click("#lookup button");
}

async function aBundleIsHonored() {
  const receipt = await send("#send");
  await follows(receipt);
  await shows("#trace .good", "Honored");
  assert.match(await text("#trace"), /Ferrow leg\s.*landed, and final\.\s+Quay leg\s.*landed, and final/);
  await shows("#honored strong", /^1$/);
  await shows("[data-chain=quay] .final title", `Block ${Number(receipt.promise.legs[1].blockNumber)}: 1 leg, 0.009% full`);
  for (const chart of ["#rate", "#latency"]) assert.match(await page.getAttribute(`${chart} path.good`, "d"), /^M[\d.]+ [\d.]+/);
  return receipt;
}

async function lookupsFindIt(receipt) {
  await lookUp(`0x${"12".repeat(32)}`);
  await shows("#trace .bad", /^No receipt to show.*may have a promise all the same: paste the receipt/s);
  await lookUp(receipt.promise.requestId);
  await follows(receipt);
  await lookUp(JSON.stringify({ ...receipt, promise: { ...receipt.promise, penalty: "0xffff" } }));
  await shows("#trace .bad", "invalid_receipt");
  await lookUp(JSON.stringify({ result: receipt }));
  await shows("#trace .good", "Honored");
}

async function aWalletsTransactionIsFound() {
  const [raw] = await (await page.request.post(`${gateway}/dashboard/controls/swap/quay`)).json();
  const data = { jsonrpc: "2.0", id: 1, method: "eth_sendRawTransaction", params: [raw] };
  const post = async () => (await (await page.request.post(`${gateway}/chain/ferrow`, { data })).json()).result;
  let hash;
  while (!(hash = await post())) await isHealthy();
  // Without "latest", the page would show the first promise of a transaction that has landed under a later one.
  const asksForLatest = page.waitForRequest((request) => /keelhaul_getReceipt.*"latest"/.test(request.postData()));
  await lookUp(hash);
  await asksForLatest;
  await shows("#trace li", new RegExp(`Ferrow leg${hash.slice(0, 10)}.*landed`));
}

async function theLeaderDies() {
  await isHealthy();
  const leader = await text("#leader strong");
  await page.click("#kill");
  await shows("#events li", `${leader} is down`);
  await shows("#events li", /leads, in epoch/);
  await shows("#rate line.election");
  await shows("#events li", `${leader} is ready`);
  await shows(`[data-node=${leader}]`, "standby");
}

async function aLagIsPaidFor() {
  await follows(await send("#lag"));
  await shows("[data-chain=quay]", "refusing");
  await page.request.post(gateway, { data: { jsonrpc: "2.0", id: 1, method: "keelhaul_promise", params: [{}] } });
  await shows("#refusals .key", "malformed");
  await shows("#trace .bad", /Broken.*has been paid 0.0036 ether/);
  assert.match(await text("#trace"), /Ferrow leg\s.*landed, and final\.\s+Quay leg\s.*missed;.* may land/);
  await shows("#broken", "0.0036 ether paid");
  await shows("#collateral div", "Paid out0.0036");
  await isHealthy();
}

async function silenceIsShown() {
  await page.route("**/overview", (route) => route.abort());
  await shows("body.stale #health.bad", "This gateway does not answer");
  await page.unroute("**/overview");
  await isHealthy();
}

try {
  await page.goto(`${gateway}/dashboard`);
  await shows("#receipts strong", /^0$/);
  await lookupsFindIt(await aBundleIsHonored());
  await aWalletsTransactionIsFound();
  await theLeaderDies();
  await aLagIsPaidFor();
  assert.deepEqual(problems, []);
  await silenceIsShown();
} catch (error) {
  console.error(problems, await text("body"));
  throw error;
} finally {
  await browser.close();
}
