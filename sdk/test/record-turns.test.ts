import { hashPromise, keelhaulActions, parseReceipt } from '@keelhaul/sdk'
import assert from 'node:assert/strict'
import { once } from 'node:events'
import { type AddressInfo, createServer, type Socket } from 'node:net'
import { json } from 'node:stream/consumers'
import { test } from 'node:test'
import { createClient, http, zeroAddress } from 'viem'
import { sleep } from '../src/pacing.js'
import { toJson } from '../src/receipt.js'
import { clientOf, good } from './mock-network.js'
import { knownBug, serve, serveBatches } from './support.js'

const receipt = parseReceipt(good)
const honored = { status: 'honored', paid: 0n, missedLegs: [], settlementBlock: 1n }

test('a burst of reads of verdicts takes turns', async (t) => {
  let [open, most] = [0, 0]
  const url = await serve(t, (_, response) => {
    most = Math.max(most, ++open)
    setTimeout(() => {
      open--
      response.end('[{"id":0,"result":{"status":"pending","paid":"0x0","missedLegs":[],"settlementBlock":null}}]')
    }, 500)
  })
  const { keelhaul } = createClient({ transport: http(url) }).extend(keelhaulActions())
  await Promise.all(Array.from({ length: 64 }, () => keelhaul.getVerdict({ receipt: parseReceipt(good) })))
  assert.ok(most < 64, `${most} reads were open at once`)
})

test('a burst of other reads takes turns', async (t) => {
  const page = { items: [{ ...honored, sequence: 1n }], next: { from: 2n } }
  const results: Record<string, unknown> = { keelhaul_slots: [], keelhaul_getBalance: 0n, keelhaul_getEvents: page }
  let [open, most] = [0, 0]
  const url = await serve(t, async (request, response) => {
    most = Math.max(most, ++open)
    const [{ method }] = (await json(request)) as [{ method: string }]
    await sleep(200)
    open--
    response.end(toJson([{ result: results[method] }]).replace('{', '{"id":0,'))
  })
  const { keelhaul } = createClient({ transport: http(url) }).extend(keelhaulActions())
  const read = () => [
    keelhaul.getSlots(),
    keelhaul.getBalance({ address: zeroAddress }),
    keelhaul.watchVerdicts({ from: 1n }).next(),
  ]
  await Promise.all(Array.from({ length: 64 }, read).flat())
  assert.ok(most < 64, `${most} reads were open at once`)
})

test('claims that wait for a turn share one', async (t) => {
  let messages = 0
  const url = await serveBatches(t, (calls, response) => {
    messages++
    response.end(JSON.stringify(calls.map(({ id }) => ({ id, result: hashPromise(receipt.promise) }))))
  })
  const { keelhaul } = createClient({ transport: http(url) }).extend(keelhaulActions())
  await Promise.all(Array.from({ length: 200 }, () => keelhaul.claim({ receipt })))
  assert.ok(messages < 100, `200 claims took ${messages} messages`)
})

test('no more claims are under way than a gateway relays', async (t) => {
  let [underWay, most] = [0, 0]
  const url = await serveBatches(t, async (calls, response) => {
    underWay += calls.length
    most = Math.max(most, underWay)
    await sleep(100)
    underWay -= calls.length
    response.end(JSON.stringify(calls.map(({ id }) => ({ id, result: hashPromise(receipt.promise) }))))
  })
  const { keelhaul } = createClient({ transport: http(url) }).extend(keelhaulActions())
  await Promise.all(Array.from({ length: 400 }, () => keelhaul.claim({ receipt })))
  assert.ok(most <= 256, `${most} claims were under way at once`)
})

test('polls leave a rate limit to the claims', async (t) => {
  let [claims, polls, reads, readsBetweenClaims] = [0, 0, 0, 0]
  const keelhaul = await clientOf(t, {
    keelhaul_claim: () => (++claims === 1 ? 'rate_limited' : hashPromise(receipt.promise)),
    keelhaul_getVerdict() {
      // The first two answers move the later polls, which are a second apart, away from the moment of the claim.
      if (++polls <= 2) return { ...honored, status: 'unknown', settlementBlock: null }
      reads++
      if (claims === 1) readsBetweenClaims++
      return claims < 2 ? 'rate_limited' : honored
    },
  })
  const beganMs = performance.now()
  await keelhaul.waitForVerdict({ receipt })
  const seconds = Math.ceil((performance.now() - beganMs) / 1000)
  assert.ok(reads <= seconds + 1, `${reads} reads in ${seconds} s competed with the claim`)
  // If this process is held up, one read may come before the second claim.
  assert.ok(readsBetweenClaims <= 1, `${readsBetweenClaims} reads came between the claims`)
})

test('claims wait for no poll', { timeout: 60_000 }, async (t) => {
  // Until all have been claimed, each poll fails after ten seconds. It would take minutes for all to have their turn.
  const waits = 300
  let claims = 0
  const hash = hashPromise(receipt.promise)
  const keelhaul = await clientOf(t, {
    keelhaul_claim: () => ++claims && hash,
    keelhaul_getVerdict: () => (claims < waits ? 'unavailable' : honored),
  })
  await Promise.all(Array.from({ length: waits }, () => keelhaul.waitForVerdict({ receipt, signal: t.signal })))
})

test('verdicts are read while claims are rate-limited', { timeout: 30_000 }, async (t) => {
  let claims = 0
  const keelhaul = await clientOf(t, {
    keelhaul_claim: () => ++claims && 'rate_limited',
    keelhaul_getVerdict: () => (claims === 0 ? 'rate_limited' : honored),
  })
  await Promise.all(Array.from({ length: 50 }, () => keelhaul.waitForVerdict({ receipt, signal: t.signal })))
})

test('an aborted wait does not retry its read, which would keep the program alive', async (t) => {
  const [ending, reads] = [new AbortController(), [] as unknown[]]
  const keelhaul_getVerdict = () => reads.push(ending.abort()) && 'unavailable'
  const keelhaul = await clientOf(t, { keelhaul_getVerdict })
  await assert.rejects(keelhaul.waitForVerdict({ receipt, signal: ending.signal }))
  await sleep(500)
  assert.equal(reads.length, 1)
})

test('an aborted wait ends its TLS handshake, which would keep the program alive', async (t) => {
  const [ending, silent] = [new AbortController(), createServer().listen(0, '127.0.0.1')]
  t.after(() => silent.close())
  await once(silent, 'listening')
  const url = `https://127.0.0.1:${(silent.address() as AddressInfo).port}`
  const { keelhaul } = createClient({ transport: http(url) }).extend(keelhaulActions())
  const ended = assert.rejects(keelhaul.waitForVerdict({ receipt, signal: ending.signal }))
  const [socket] = (await once(silent, 'connection')) as [Socket]
  t.after(() => socket.destroy())
  silent.on('connection', (later: Socket) => later.destroy())
  socket.resume()
  ending.abort()
  await ended
  await sleep(200)
  knownBug(t, 1924, !socket.closed)
})
