import {
  checkReceipt,
  hashBatch,
  hashPromise,
  InvalidReceiptError,
  keelhaulActions,
  type Network,
  parseReceipt,
  type Reason,
  requestId,
  type Rollup,
  type Statement,
  serializeReceipt,
  verifyReceipt,
} from '@keelhaul/sdk'
import assert from 'node:assert/strict'
import { createHash } from 'node:crypto'
import { once } from 'node:events'
import { readFileSync } from 'node:fs'
import { json } from 'node:stream/consumers'
import { describe, type TestContext, test } from 'node:test'
import { concat, createClient, type Hex, http, keccak256, toHex, zeroAddress, zeroHash } from 'viem'
import { generatePrivateKey, privateKeyToAccount } from 'viem/accounts'
import { EndpointPool } from '../src/endpoint-pool.js'
import { Feed } from '../src/feed.js'
import { uniqueFees } from '../src/fees.js'
import { sleep } from '../src/pacing.js'
import { Pipeline } from '../src/pipeline.js'
import { toJson } from '../src/receipt.js'
import { type Methods, scripted, serve, serveMethods, sign } from './support.js'

const vectors = JSON.parse(readFileSync(new URL('../../../promise/testdata/receipts.json', import.meta.url), 'utf8'))
const signer = privateKeyToAccount(generatePrivateKey())
const domain = { chainId: BigInt(vectors.domain.chainId), salt: vectors.domain.salt }
// The vectors promise block 41, which is the next block to seal. Settlement has had no outage.
const genesisTimeMs = BigInt(Date.now() - 81_000)
const network: Network = {
  domain,
  signers: [...vectors.signers, signer.address],
  genesisTimeMs,
  slotMs: 2000n,
  settlementBlockMs: 1000n,
  penaltyMultiple: 10n,
  maxPenalty: 10n ** 18n,
  graceBlocks: 30n,
  claimWindow: 300n,
  chains: [1n, 2n, 3n, 4n, 5n, 6n].map((i) => ({
    name: `${i}`,
    chainId: domain.chainId + i,
    gasLimit: 0n,
    baseFee: 10n ** 8n,
    offsetMs: 0n,
  })),
  settlement: { number: 80n, timeMs: genesisTimeMs + 80_000n },
}
const [{ txs, receipt: good }] = vectors.valid

test('the vectors', async () => {
  for (const valid of vectors.valid) {
    const receipt = parseReceipt(valid.receipt)
    await checkReceipt(network, receipt, { txs: valid.txs, salt: valid.salt }, Date.now())
    assert.equal(hashPromise(receipt.promise), valid.promiseHash)
    assert.equal(hashBatch(domain, receipt.batch), valid.batchDigest)
    assert.deepEqual(serializeReceipt(receipt), valid.receipt)
  }
  for (const { why, receipt } of vectors.invalid)
    await assert.rejects(verifyReceipt(network, parseReceipt(receipt)), InvalidReceiptError, why)
})

test("a predecessor's receipt is valid, but not as the answer to a new request", async () => {
  const receipt = parseReceipt(good)
  const successor = (lastDeadline: bigint, endMs: bigint): Network => ({
    ...network,
    domain: { ...domain, salt: keccak256(domain.salt) },
    settlement: { number: 5000n, timeMs: genesisTimeMs + 80_000n },
    predecessors: [{ domain, signers: network.signers.map((address) => ({ address, lastDeadline })), endMs }],
  })
  const [deadline, nowMs] = [receipt.promise.deadline, BigInt(Date.now())]
  await verifyReceipt(successor(deadline, nowMs), receipt)
  await checkReceipt(successor(deadline, nowMs), receipt, { txs })
  await assert.rejects(checkReceipt(successor(deadline, nowMs), receipt, { txs }, Date.now()), InvalidReceiptError)
  await assert.rejects(verifyReceipt(successor(deadline - 1n, nowMs), receipt), InvalidReceiptError)
  await assert.rejects(verifyReceipt(successor(deadline, genesisTimeMs), receipt), InvalidReceiptError)
})

test('a signed receipt must answer the request fairly', async () => {
  const { promise } = parseReceipt(good)
  const inBlock = (blockNumber: bigint) => promise.legs.map((leg) => ({ ...leg, blockNumber }))
  const changes: [InvalidReceiptError['flaw'], Partial<Statement>, number?][] = [
    ['request', { requestId: zeroHash }],
    ['request', { beneficiary: zeroAddress }],
    ['request', { legs: promise.legs.toReversed() }],
    ['request', { legs: promise.legs.slice(0, 1) }],
    ['request', { legs: promise.legs.map((leg) => ({ ...leg, chainId: domain.chainId + 2n })) }],
    ['penalty', { penalty: 1n }],
    ['penalty', { penalty: promise.penalty + 1n }],
    ['deadline', { deadline: 143n }],
    ['deadline', { deadline: 81n }],
    ['deadline', { legs: inBlock(141n), deadline: 312n }],
    ['deadline', {}, 300_000], // The receipt arrives five minutes after its block.
  ]
  await checkReceipt(network, await sign(signer, domain, promise), { txs }, Date.now())
  for (const [flaw, change, lateMs = 0] of changes) {
    const receipt = await sign(signer, domain, { ...promise, ...change })
    await assert.rejects(checkReceipt(network, receipt, { txs }, Date.now() + lateMs), { flaw })
  }
})

test('a maxBlocksAhead above 8 counts as 8', async () => {
  const { promise } = parseReceipt(good)
  const request = { txs, maxBlocksAhead: 1000 }
  const answeredMs = Number(genesisTimeMs) + 80_000
  const inBlock = (blockNumber: bigint) => {
    const legs = promise.legs.map((leg) => ({ ...leg, blockNumber }))
    return sign(signer, domain, { ...promise, legs, deadline: 2n * blockNumber + network.graceBlocks })
  }
  // The receipt arrives as block 40 seals. Block 63 seals 8 slots and 30 s later.
  await checkReceipt(network, await inBlock(63n), request, answeredMs)
  await assert.rejects(checkReceipt(network, await inBlock(64n), request, answeredMs), { flaw: 'deadline' })
})

test('a proof hash that settlement cannot read is rejected', async () => {
  const { promise } = parseReceipt(good)
  const sibling = `0X${'f'.repeat(64)}` as Hex
  const root = keccak256(concat([hashPromise(promise), sibling]))
  const batch = { epoch: 1n, firstSequence: promise.sequence, count: 2, root }
  const signature = await signer.sign({ hash: hashBatch(domain, batch) })
  await assert.rejects(verifyReceipt(network, { promise, batch, proof: [sibling], signature }), { flaw: 'proof' })
})

test('a saved network accepts a receipt from after an outage', async () => {
  const { promise } = parseReceipt(good)
  // Settlement has lost 70 s since the network was saved at block 0.
  const saved = { ...network, settlement: { number: 0n, timeMs: genesisTimeMs } }
  await checkReceipt(saved, await sign(signer, domain, { ...promise, deadline: 42n }), { txs }, Date.now())
  const tooEarly = await sign(signer, domain, { ...promise, deadline: 29n })
  await assert.rejects(checkReceipt(saved, tooEarly, { txs }, Date.now()), { flaw: 'deadline' })
})

/**
 * Starts a gateway that answers with each item of `script` in turn, and then repeats the last item. It answers
 * `keelhaul_network` outside the script.
 */
function gateway(t: TestContext, ...script: (Reason | 'crash' | 'silence' | object)[]) {
  return serve(t, async (request, response) => {
    if (request.method === 'GET') return void response.end() // A probe has no calls.
    const described = JSON.parse(JSON.stringify(network, (_, v) => (typeof v === 'bigint' ? toHex(v) : v)))
    const [{ id, method }] = (await json(request)) as [{ id: number; method: string }]
    const answer = method === 'keelhaul_network' ? described : script.length > 1 ? script.shift() : script[0]
    if (answer === 'crash') response.destroy()
    else if (typeof answer === 'object') response.end(JSON.stringify([{ id, result: answer }]))
    else if (answer !== 'silence')
      response.end(JSON.stringify([{ id, error: { message: answer, data: { reason: answer } } }]))
  })
}

async function connect(t: TestContext, ...scripts: Parameters<typeof gateway>[1][][]) {
  const gateways = await Promise.all(scripts.map((script) => gateway(t, ...script)))
  return createClient({ transport: http(gateways[0]) }).extend(keelhaulActions({ gateways })).keelhaul
}

/** Matches the error of a call that got only receipts with that flaw. */
const hasFlaw = (flaw: InvalidReceiptError['flaw']) => (error: Error) =>
  error.cause instanceof InvalidReceiptError && error.cause.flaw === flaw

test('an old receipt stays valid after its key has left the list', async () => {
  const { promise } = parseReceipt(good)
  const receipt = await sign(signer, domain, promise)
  const retiredUpTo = (lastDeadline: bigint) => ({
    ...network,
    signers: [],
    retiredSigners: [{ address: signer.address, lastDeadline }],
  })
  assert.equal(await verifyReceipt(retiredUpTo(promise.deadline), receipt), signer.address)
  await assert.rejects(verifyReceipt(retiredUpTo(promise.deadline - 1n), receipt), { flaw: 'signer' })
  const legs = promise.legs.map((leg) => ({ ...leg, blockNumber: leg.blockNumber + 1000n }))
  const forged = await sign(signer, domain, { ...promise, legs })
  await assert.rejects(verifyReceipt(retiredUpTo(promise.deadline), forged), { flaw: 'signer' })
})

test('a retired signer is forgotten', async (t) => {
  t.mock.timers.enable({ apis: ['Date'], now: Date.now() })
  const [promiseClient, lookupClient] = [await connect(t, [good]), await connect(t, [good])]
  const calls = [
    () => promiseClient.promise({ txs }),
    () => lookupClient.getReceipt({ requestId: good.promise.requestId }),
  ]
  for (const call of calls) await call()
  const { signers } = network
  t.after(() => Object.assign(network, { signers }))
  network.signers = [signer.address]
  t.mock.timers.tick(10_000)
  for (const call of calls) await assert.rejects(call, hasFlaw('signer'))
})

describe('retries', { concurrency: true }, () => {
  const cases: [string, Reason | undefined, ...Parameters<typeof gateway>[1][][]][] = [
    [
      'every kind of failure is retried',
      undefined,
      ['crash'],
      ['silence'],
      ['unavailable'],
      ['outcome_unknown'],
      [good],
    ],
    ['a refusal is final', 'block_full', ['block_full'], [good]],
    ['overload is final', 'overloaded', ['overloaded', good]],
    ['overload after an unknown outcome is retried', undefined, ['outcome_unknown', 'overloaded', good]],
    ['never admitted', 'unavailable', ['unavailable']],
    ['an unknown outcome is remembered', 'outcome_unknown', ['crash', 'unavailable']],
    ['a refusal that may pass does not resolve an unknown outcome', 'outcome_unknown', ['crash'], ['nonce_too_high']],
    ['a refusal that passes leads to the receipt', undefined, ['crash'], ['chain_lagging', good]],
    ['a wrong request resolves an unknown outcome', 'gas_too_low', ['crash'], ['gas_too_low']],
    ['a bad answer is retried', undefined, [{}], [vectors.invalid[0].receipt], [good]],
    ['a forgery is no receipt, and leaves the outcome unknown', 'outcome_unknown', [vectors.invalid[0].receipt]],
  ]
  for (const [name, reason, ...scripts] of cases)
    test(name, async (t) => {
      const asked = (await connect(t, ...scripts)).promise({ txs })
      if (reason) await assert.rejects(asked, { reason, txs })
      else assert.deepEqual(await asked, parseReceipt(good))
    })
})

/** Returns a client of one node that has these methods, and `keelhaul_network` unless they replace it. */
async function clientOf(t: TestContext, methods: Methods) {
  const url = await serveMethods(t, { keelhaul_network: () => network, ...methods })
  return createClient({ transport: http(url) }).extend(keelhaulActions()).keelhaul
}

test('a burst from many accounts takes turns', async (t) => {
  let [signing, most] = [0, 0]
  const keelhaul = await clientOf(t, { eth_getTransactionCount: () => 0n })
  const sends = Array.from({ length: 100 }, () => {
    const account = privateKeyToAccount(generatePrivateKey())
    account.signTransaction = async () => {
      most = Math.max(most, ++signing)
      await new Promise((resolve) => setTimeout(resolve, 1000))
      signing--
      throw new Error('the signer declines')
    }
    const call = { chain: network.chains[0]?.name as string, to: account.address, tip: 0n }
    return assert.rejects(keelhaul.send({ account, calls: [call] }), /the signer declines/)
  })
  await Promise.all(sends)
  assert.ok(most <= 48, `${most} accounts signed at once`)
})

test('the client forgets accounts that have long been idle', async (t) => {
  const keelhaul = await clientOf(t, { eth_getTransactionCount: () => 0n })
  const account = { ...signer, signTransaction: () => Promise.reject(new Error('the old signer')) }
  const calls = [{ chain: '1', to: zeroAddress, tip: 0n }]
  await assert.rejects(keelhaul.send({ account, calls }), /the old signer/)
  await sleep(0)
  for (let i = 0; i < 1024; i++)
    await assert.rejects(keelhaul.send({ account: { ...account, address: toHex(i, { size: 20 }) }, calls: [] }))
  const again = { ...signer, signTransaction: () => Promise.reject(new Error('the new signer')) }
  await assert.rejects(keelhaul.send({ account: again, calls }), /the new signer/)
})

test('a burst from very many accounts does not look at all of them for each', async (t) => {
  const isIdle = t.mock.getter(Pipeline.prototype, 'isIdle', () => false)
  const keelhaul = await clientOf(t, {})
  const accounts = Array.from({ length: 1100 }, (_, i) => ({ ...signer, address: toHex(i, { size: 20 }) }))
  await Promise.all(accounts.map((account) => assert.rejects(keelhaul.send({ account, calls: [] }))))
  assert.ok(isIdle.mock.callCount() < 20 * accounts.length, `it looked at ${isIdle.mock.callCount()} pipelines`)
})

test('an overstated base fee does not raise a tip', () => {
  const [baseFee, gwei] = [1n << 55n, 10n ** 9n]
  const { maxPriorityFeePerGas } = uniqueFees(baseFee + gwei, { ...(network.chains[0] as Rollup), baseFee })
  assert.ok(maxPriorityFeePerGas < gwei + (1n << 24n))
})

test('a later gateway cannot change a chain', async (t) => {
  t.mock.timers.enable({ apis: ['Date'], now: Date.now() })
  const lie = { ...network, chains: network.chains.map((chain) => ({ ...chain, baseFee: 1n << 55n })) }
  const keelhaul = await clientOf(t, { keelhaul_network: scripted(network, lie, network) })
  await keelhaul.getNetwork()
  t.mock.timers.tick(10_000)
  assert.deepEqual((await keelhaul.getNetwork()).chains, network.chains)
})

test('look-ups on a halted chain leave turns for other calls', async (t) => {
  let isHalted = true
  const keelhaul = await clientOf(t, {
    keelhaul_promise: () => 'nonce_too_low',
    keelhaul_getReceipt: () => null,
    eth_getTransactionCount: () => (isHalted ? 'unavailable' : '0x1'),
    eth_getTransactionReceipt: () => ({ blockNumber: 7n }),
  })
  const resend = () => assert.rejects(keelhaul.promise({ txs }), { reason: 'already_included' })
  const resends = Promise.all(Array.from({ length: 64 }, resend))
  await keelhaul.getReceipt({ requestId: zeroHash }) // If this waits for a look-up to end, that resend fails.
  isHalted = false
  await resends
})

test('resends for a halted chain leave turns for other calls', async (t) => {
  let answer: Reason = 'outcome_unknown'
  const keelhaul = await clientOf(t, { keelhaul_promise: () => answer, keelhaul_getReceipt: () => null })
  await assert.rejects(keelhaul.promise({ txs }), { reason: 'outcome_unknown' })
  answer = 'chain_lagging'
  const resend = () => assert.rejects(keelhaul.promise({ txs }), { reason: 'malformed' })
  const resends = Promise.all(Array.from({ length: 64 }, resend))
  await keelhaul.getReceipt({ requestId: zeroHash }) // If this waits for a resend to end, that resend fails.
  answer = 'malformed'
  await resends
})

test('first attempts for a halted chain leave turns for other calls', async (t) => {
  let answer: Reason = 'chain_lagging'
  const seen = new Set<Hex>()
  const promise = ({ salt }: { salt: Hex }) => (seen.has(salt) ? answer : seen.add(salt) && 'outcome_unknown')
  const keelhaul = await clientOf(t, { keelhaul_promise: promise, keelhaul_getReceipt: () => null })
  const pay = (salt: Hex) => assert.rejects(keelhaul.promise({ txs, salt }), { reason: 'malformed' })
  const payments = Promise.all(Array.from({ length: 64 }, (_, i) => pay(toHex(i, { size: 32 }))))
  await keelhaul.getReceipt({ requestId: zeroHash }) // If this waits for a payment to end, that payment fails.
  answer = 'malformed'
  await payments
})

test('resends for a halted chain leave the rate to other calls', async (t) => {
  const keelhaul = await connect(t, ['outcome_unknown', 'chain_lagging', 'chain_lagging', good])
  const beganMs = performance.now()
  await keelhaul.promise({ txs })
  assert.ok(performance.now() - beganMs >= 2_000)
})

test("a resend for a healthy chain does not wait for a halted chain's", async (t) => {
  let answer: Reason = 'chain_lagging'
  const seen = new Set<Hex>()
  const healthy = scripted('outcome_unknown', 'chain_lagging', good)
  const halted = (salt: Hex) => (seen.has(salt) ? answer : seen.add(salt) && 'outcome_unknown')
  const keelhaul = await clientOf(t, { keelhaul_promise: ({ salt }: { salt?: Hex }) => (salt ? halted(salt) : healthy()) })
  const pay = (salt: Hex) => assert.rejects(keelhaul.promise({ txs, salt }), { reason: 'malformed' })
  const payments = Promise.all(Array.from({ length: 64 }, (_, i) => pay(toHex(i, { size: 32 }))))
  await keelhaul.promise({ txs }) // If this waits for a payment to end, that payment fails.
  answer = 'malformed'
  await payments
})

test('a repeat with a higher minPenalty is told of its promise', async (t) => {
  const request = { txs, minPenalty: network.maxPenalty }
  await assert.rejects(checkReceipt(network, parseReceipt(good), request), /promised all the same/)
  const keelhaul = await connect(t, ['outcome_unknown', good])
  await assert.rejects(keelhaul.promise(request), { reason: 'already_known', receipt: parseReceipt(good) })
})

test("calls carry the headers of the client's transport, and a listed gateway gets only the API key", async (t) => {
  const seen: unknown[][] = []
  const serveNetwork = (result: unknown) =>
    serve(t, ({ headers }, response) => {
      seen.push([headers.authorization, headers['x-proxy']])
      response.end(`[{"id":0,"result":${toJson(result)}}]`)
    })
  const listed = await serveNetwork([])
  const given = await serveNetwork({ ...network, gateways: [listed] })
  const apiKey = 'Bearer 6ZKQ4UJ2N7XW3HBDLMRT5YACEF'
  for (const [Authorization, passedOn] of [[apiKey, apiKey] as const, ["Bearer a-proxy's-token", undefined] as const]) {
    const fetchOptions = { headers: { Authorization, 'X-Proxy': 'secret' } }
    const { keelhaul } = createClient({ transport: http(given, { fetchOptions }) }).extend(keelhaulActions())
    await keelhaul.getNetwork()
    await keelhaul.getSlots() // Only the listed gateway answers with slots.
    assert.deepEqual(seen.splice(0), [
      [Authorization, 'secret'],
      [Authorization, 'secret'],
      [passedOn, undefined],
    ])
  }
})

test('a listed gateway gets a Bearer key of any form, once a gateway has named it', async (t) => {
  const key = '0x3f9c2a7be1d04c58a6b7c8d9e0f1a2b3'
  const Authorization = `Bearer ${key}`
  let passedOn: string | undefined
  const listed = await serve(t, ({ headers }, response) => {
    passedOn = headers.authorization
    response.end('[{"id":0,"result":[]}]')
  })
  for (const seenByGateway of [key, "a proxy's own key"]) {
    const apiKeyId = createHash('sha256').update(seenByGateway).digest('hex').slice(0, 16)
    const listing = toJson({ ...network, gateways: [listed], apiKeyId })
    const given = await serve(t, (_, response) => response.end(`[{"id":0,"result":${listing}}]`))
    const transport = http(given, { fetchOptions: { headers: { Authorization } } })
    const { keelhaul } = createClient({ transport }).extend(keelhaulActions())
    await keelhaul.getNetwork()
    await keelhaul.getSlots() // Only the listed gateway answers with slots.
    assert.equal(passedOn, seenByGateway === key ? Authorization : undefined)
  }
})

describe('unknown outcomes', { concurrency: true }, () => {
  const mayBeHeld = ['outcome_unknown', 'nonce_too_low']
  const cases: [string, string[], Hex, unknown, Reason][] = [
    ['its own transaction is in a block', ['nonce_too_low'], '0x1', { blockNumber: 7n }, 'already_included'],
    ['another transaction is final', mayBeHeld, '0x1', null, 'nonce_too_low'],
    ['another transaction may yet be missed', mayBeHeld, '0x0', null, 'outcome_unknown'],
    ['the chain no longer knows whose it was', ['nonce_too_low'], '0x1', 'pruned', 'outcome_unknown'],
  ]
  for (const [name, answers, finalNonce, included, reason] of cases)
    test(`a nonce is too low, and ${name}`, async (t) => {
      const keelhaul = await clientOf(t, {
        keelhaul_promise: scripted(...answers),
        eth_getTransactionCount: scripted(finalNonce),
        eth_getTransactionReceipt: scripted(included),
        eth_getBlockByNumber: scripted({ number: 0n }),
      })
      await assert.rejects(keelhaul.promise({ txs }), { reason })
    })

  test("a nonce that is only promised is not said to be the request's own", async (t) => {
    const keelhaul = await clientOf(t, {
      keelhaul_promise: scripted('nonce_too_low'),
      eth_getTransactionCount: scripted('0x0'),
      eth_getTransactionReceipt: scripted(null),
    })
    await assert.rejects(keelhaul.promise({ txs }), { message: /to other transactions, or .* send this request again/ })
  })

  test('a nonce that a request uses twice is not called promised', async (t) => {
    for (const answers of [['nonce_too_low'], mayBeHeld]) {
      const keelhaul = await clientOf(t, {
        keelhaul_promise: scripted(...answers),
        eth_getTransactionCount: scripted('0x0'),
        eth_getTransactionReceipt: scripted(null),
      })
      await assert.rejects(keelhaul.promise({ txs: [txs[0], txs[0]] }), { message: 'nonce_too_low' })
    }
  })

  test('a null receipt proves nothing if the chain may have pruned the transaction', async (t) => {
    const keelhaul = await clientOf(t, {
      keelhaul_promise: scripted(...mayBeHeld),
      eth_getTransactionCount: (_: Hex, tag: string) => (tag === 'pending' ? '0x0' : '0x1'),
      eth_getTransactionReceipt: scripted(null),
      eth_getBlockByNumber: scripted({ number: 9n, timestamp: 1n }),
    })
    // The transaction that `send` signs is newer than the earliest block. The age of any other is not known.
    const account = privateKeyToAccount(generatePrivateKey())
    const calls = [{ chain: '1', to: zeroAddress }]
    await assert.rejects(keelhaul.send({ account, calls }), { reason: 'nonce_too_low' })
    await assert.rejects(keelhaul.promise({ txs }), { reason: 'outcome_unknown', message: /pruned/ })
  })

  test('the retry of a large call leaves a paused gateway', { timeout: 60_000 }, async (t) => {
    const paused = await serve(t, () => {})
    const healthy = await serveMethods(t, { keelhaul_network: () => network, keelhaul_promise: () => 'unavailable' })
    const { keelhaul } = createClient({ transport: http(healthy) }).extend(
      keelhaulActions({ gateways: [healthy, paused] }),
    )
    // The allowance for this upload is over two minutes.
    await assert.rejects(keelhaul.promise({ txs: [`0x${'00'.repeat(2 << 20)}`] }), { reason: 'outcome_unknown' })
  })

  test('a probe that queues behind the upload does not end it', { timeout: 60_000 }, async (t) => {
    let probes = 0
    const slow = await serve(t, (request, response) => {
      request.resume()
      // Only the first probe finds the link's queue empty.
      if (request.method === 'GET') return void (probes++ === 0 && response.end())
      setTimeout(() => response.end(JSON.stringify([{ id: 0, result: 'arrived' }])), 9_000)
    })
    const down = await serveMethods(t, { upload: () => 'unavailable' })
    const pool = new EndpointPool([down, slow])
    assert.equal(await pool.call({ name: 'upload' }, String, '0'.repeat(1 << 20)), 'arrived')
  })

  test('a gateway that does not know the key says nothing of the request', async (t) => {
    const error = { message: 'unknown API key', data: { reason: 'malformed' } }
    const lacksKey = await serve(t, (_, response) => response.end(JSON.stringify({ id: null, error })))
    const methods = { keelhaul_network: () => network, keelhaul_promise: scripted('outcome_unknown', good) }
    const ask = (...gateways: string[]) =>
      createClient({ transport: http(lacksKey) }).extend(keelhaulActions({ gateways })).keelhaul.promise({ txs })
    assert.deepEqual(await ask(await serveMethods(t, methods), lacksKey), parseReceipt(good))
    await assert.rejects(ask(lacksKey), { reason: 'malformed' })
  })

  test('a refusal of a later call does not resolve an unknown outcome', async (t) => {
    const keelhaul = await clientOf(t, { keelhaul_promise: scripted({}, 'nonce_too_high') })
    for (let i = 0; i < 2; i++) await assert.rejects(keelhaul.promise({ txs }), { reason: 'outcome_unknown' })
  })

  test('a receipt that cannot be checked yet has an unknown outcome', async (t) => {
    const keelhaul = await clientOf(t, {
      keelhaul_network: scripted({ ...network, signers: [] }, 'rate_limited'),
      keelhaul_promise: scripted(good),
    })
    await assert.rejects(keelhaul.promise({ txs }), { reason: 'outcome_unknown' })
  })
})

test("a bundle's legs on one chain must follow each other", async (t) => {
  const { promise } = parseReceipt(good)
  const first = { ...(promise.legs[0] as Statement['legs'][0]), position: 7 }
  const transfer = { chainId: Number(first.chainId), to: zeroAddress, gas: 21_000n, gasPrice: 1n }
  const txs = await Promise.all([0, 1].map((nonce) => signer.signTransaction({ ...transfer, nonce })))
  const hashes = txs.map((tx) => keccak256(tx))
  const id = requestId(hashes)
  const terms = { requestId: id, beneficiary: signer.address, penalty: 420_000n }
  const checksOf = async (place: { position: number; blockNumber?: bigint }) => {
    const legs = hashes.map((txHash, i) => ({ ...first, ...(i > 0 && place), txHash }))
    const receipt = await sign(signer, domain, { ...promise, ...terms, legs })
    const keelhaul = await clientOf(t, { keelhaul_getReceipt: () => serializeReceipt(receipt) })
    return [() => checkReceipt(network, receipt, { txs }), () => keelhaul.getReceipt({ requestId: id })] as const
  }
  for (const check of await checksOf({ position: 8 })) await check()
  for (const place of [{ position: 6 }, { position: 7 }, { position: 9 }, { position: 8, blockNumber: 42n }]) {
    const [check, lookUp] = await checksOf(place)
    await assert.rejects(check, { flaw: 'request' })
    await assert.rejects(lookUp, hasFlaw('request'))
  }
})

test('a look-up rejects a promise that cannot be claimed', async (t) => {
  const expired = await sign(signer, domain, { ...parseReceipt(good).promise, deadline: 1n })
  const keelhaul = await clientOf(t, {
    keelhaul_getReceipt: () => serializeReceipt(expired),
    keelhaul_getVerdict: () => ({ status: 'unknown', paid: 0n, missedLegs: [], settlementBlock: null }),
  })
  await assert.rejects(keelhaul.getReceipt({ requestId: expired.promise.requestId }), hasFlaw('deadline'))
  await assert.rejects(verifyReceipt(network, expired), { flaw: 'deadline' })
})

test('a new client accepts a receipt in a short outage of settlement', async (t) => {
  const { promise } = parseReceipt(good)
  const legs = promise.legs.map((leg) => ({ ...leg, blockNumber: 151n }))
  const receipt = await sign(signer, domain, { ...promise, legs, deadline: 332n })
  const keelhaul = await clientOf(t, {
    keelhaul_network: () => ({ ...network, genesisTimeMs: BigInt(Date.now() - 300_000), settlement: null, listedAt: 295n }),
    keelhaul_promise: () => serializeReceipt(receipt),
  })
  assert.deepEqual(await keelhaul.promise({ txs }), receipt)
})

test('a receipt is not called invalid by a list of signers that lags', async (t) => {
  const lagging = { ...network, signers: [zeroAddress] }
  const lookUp = async (proven: unknown) => {
    const keelhaul = await clientOf(t, {
      keelhaul_network: (asked?: { signer: string }) => (asked?.signer ? proven : lagging),
      keelhaul_getReceipt: scripted(good, 'pruned'),
    })
    return keelhaul.getReceipt({ requestId: parseReceipt(good).promise.requestId })
  }
  assert.deepEqual(await lookUp(network), parseReceipt(good))
  // An invalid receipt would rule its gateway out, so that the second answer would not be asked for.
  await assert.rejects(lookUp('overloaded'), { reason: 'pruned' })
  await assert.rejects(lookUp(lagging), (error: Error) => error.cause instanceof InvalidReceiptError)
})

test('a deadline that a retired key may not reach is rejected while settlement is down', async (t) => {
  // The keys that are listed at block 0 bind for deadlines up to block 210. By the clock, settlement would be at 300.
  const stalledMs = BigInt(Date.now() - 300_000)
  const { promise } = parseReceipt(good)
  const legs = promise.legs.map((leg) => ({ ...leg, blockNumber: 151n }))
  const receipt = serializeReceipt(await sign(signer, domain, { ...promise, legs, deadline: 332n }))
  for (const settlement of [{ number: 0n, timeMs: stalledMs }, null]) {
    const keelhaul = await clientOf(t, {
      keelhaul_network: () => ({ ...network, genesisTimeMs: stalledMs, settlement }),
      keelhaul_promise: () => receipt,
      keelhaul_getReceipt: () => receipt,
    })
    await assert.rejects(keelhaul.promise({ txs }), hasFlaw('deadline'))
    await assert.rejects(keelhaul.getReceipt({ requestId: promise.requestId }), hasFlaw('deadline'))
  }
})

describe('the record', { concurrency: true }, () => {
  const receipt = parseReceipt(good)
  const honored = { status: 'honored', paid: 0n, missedLegs: [], settlementBlock: 1n }

  test('a wrong argument is malformed, and an abort keeps its reason', async (t) => {
    const keelhaul = await clientOf(t, {})
    const malformed = { name: 'KeelhaulError', reason: 'malformed' }
    await assert.rejects(keelhaul.waitForVerdict({ receipt: null as never }), malformed)
    await assert.rejects(keelhaul.waitForVerdict(undefined as never), malformed)
    await assert.rejects(keelhaul.getBalance(undefined as never), malformed)
    await assert.rejects(keelhaul.watchVerdicts({ from: -1n }).next(), malformed)
    await assert.rejects(keelhaul.watchPromises({ signal: {} as never }).next(), malformed)
    await assert.rejects(keelhaul.watchVerdicts({ signal: {} as never }).next(), malformed)
    await assert.rejects(keelhaul.watchVerdicts({ signal: AbortSignal.abort() }).next(), { name: 'AbortError' })
    await assert.rejects(keelhaul.waitForVerdict({ receipt, signal: AbortSignal.abort() }), { name: 'AbortError' })
  })

  test('an abort ends a wait and a stream whose reads are under way', async (t) => {
    const aborter = new AbortController()
    const { signal } = aborter
    const outage = () => {
      aborter.abort()
      return 'unavailable'
    }
    const keelhaul = await clientOf(t, { keelhaul_getVerdict: outage, keelhaul_getEvents: outage })
    const calls = [keelhaul.waitForVerdict({ receipt, signal }), keelhaul.watchVerdicts({ signal }).next()]
    const ends = calls.map((call) => call.catch((error) => error.name))
    await once(signal, 'abort')
    assert.deepEqual(await Promise.race([Promise.all(ends), sleep(100)]), ['AbortError', 'AbortError'])
  })

  test('a stream ends when a successor answers', async (t) => {
    const pageOf = (genesis: Hex) => ({ items: [], next: { from: '0x9' }, more: true, genesis })
    const keelhaul = await clientOf(t, { keelhaul_getEvents: scripted(pageOf(zeroHash), pageOf(domain.salt)) })
    await assert.rejects(keelhaul.watchVerdicts({ from: 1n }).next(), /another network/)
  })

  test("one member's failure is not final", async (t) => {
    for (const failure of ['pruned', 'unavailable', {}]) {
      const scripts = [scripted(failure), scripted('unavailable', honored)]
      const settlement = await Promise.all(scripts.map((script) => serveMethods(t, { keelhaul_getVerdict: script })))
      const { keelhaul } = createClient({ transport: http(settlement[0]) }).extend(keelhaulActions({ settlement }))
      assert.deepEqual(await keelhaul.getVerdict({ receipt }), honored)
    }
  })

  test('a refused claim is not final while the verdict cannot be read', async (t) => {
    let claimed = false
    const keelhaul = await clientOf(t, {
      keelhaul_getVerdict: () => (claimed ? honored : 'overloaded'),
      keelhaul_claim() {
        claimed = true
        return 'claim_expired'
      },
    })
    assert.deepEqual(await keelhaul.waitForVerdict({ receipt }), honored)
  })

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
    const receipt = parseReceipt(good)
    let messages = 0
    const url = await serve(t, async (request, response) => {
      messages++
      const calls = (await json(request)) as { id: number }[]
      response.end(JSON.stringify(calls.map(({ id }) => ({ id, result: hashPromise(receipt.promise) }))))
    })
    const { keelhaul } = createClient({ transport: http(url) }).extend(keelhaulActions())
    await Promise.all(Array.from({ length: 200 }, () => keelhaul.claim({ receipt })))
    assert.ok(messages < 100, `200 claims took ${messages} messages`)
  })

  test('no more claims are under way than a gateway relays', async (t) => {
    const receipt = parseReceipt(good)
    let [underWay, most] = [0, 0]
    const url = await serve(t, async (request, response) => {
      const calls = (await json(request)) as { id: number }[]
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
    const receipt = parseReceipt(good)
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

  test('a stream starts where it was opened', async (t) => {
    // The stream opens after block 10. No node answers until blocks 11 and 12 have followed, and the clock has
    // stepped ahead before both. The stated interval is so long that the speed of this machine does not matter.
    let firstCallMs: number
    const keelhaul = await clientOf(t, {
      keelhaul_getSettlementBlock(tag: string) {
        const number = tag === 'latest' ? 12n : BigInt(tag)
        const timeMs = number * 1_000_000n + (number > 10n ? (number - 10n) * 9_000_000n : 0n)
        return { number, timeMs, settlementBlockMs: 1_000_000n, firstSequence: 1n, statementCount: 0n }
      },
      keelhaul_getEvents(_: string, { from = '0xd' }) {
        firstCallMs ??= Date.now()
        if (Date.now() - firstCallMs < 850) return 'unavailable'
        return { items: [{ ...honored, sequence: 1n, settlementBlock: from }], next: { from: BigInt(from) + 1n } }
      },
    })
    assert.equal((await keelhaul.watchVerdicts().next()).value.settlementBlock, 11n)
  })

  /** Fakes `keelhaul_getEvents` at a node that has had block 12 for `ageMs`. */
  const verdictsFrom =
    (ageMs: bigint) =>
    (_: string, { from = '0xd' }) => {
      return { items: [{ ...honored, sequence: 1n, settlementBlock: from }], next: { from: BigInt(from) + 1n }, ageMs }
    }

  test('a reader of the record turns to a listed gateway', { timeout: 60_000 }, async (t) => {
    const listed = await serveMethods(t, { keelhaul_getEvents: verdictsFrom(0n), keelhaul_getVerdict: () => honored })
    const failing = {
      keelhaul_network: () => ({ gateways: [listed] }),
      keelhaul_getEvents: () => 'unavailable',
      keelhaul_getVerdict: () => 'unavailable',
    }
    await (await clientOf(t, failing)).watchVerdicts({ from: 1n, signal: t.signal }).next()
    await (await clientOf(t, failing)).waitForVerdict({ receipt, signal: t.signal })
  })

  const emptyBlock = { timeMs: 0n, firstSequence: 1n, statementCount: 0n, settlementBlockMs: 1_000_000n }

  test('a stream goes back by every interval that it has waited', async (t) => {
    // The stream opens after block 1,000, and no node answers until eight more have followed. A slow machine only
    // makes it start earlier.
    let firstCallMs: number
    const keelhaul = await clientOf(t, {
      keelhaul_getSettlementBlock(tag: string) {
        return { ...emptyBlock, number: tag === 'latest' ? 1008n : BigInt(tag), settlementBlockMs: 100n }
      },
      keelhaul_getEvents(topic: string, { from = toHex(1009) }) {
        firstCallMs ??= performance.now()
        return performance.now() - firstCallMs < 800 ? 'unavailable' : verdictsFrom(0n)(topic, { from })
      },
    })
    const { settlementBlock } = (await keelhaul.watchVerdicts().next()).value
    assert.ok(settlementBlock <= 1001n, `the stream skips block 1001, and starts at block ${settlementBlock}`)
  })

  test('a stream goes back only for a block that may have come since it was opened', async (t) => {
    for (const [ageMs, first] of [[0n, 11n] as const, [3_600_000n, 13n] as const]) {
      const keelhaul = await clientOf(t, {
        keelhaul_getEvents: verdictsFrom(ageMs),
        keelhaul_getSettlementBlock: (tag: string) => ({ ...emptyBlock, number: tag === 'latest' ? 12n : BigInt(tag) }),
      })
      assert.equal((await keelhaul.watchVerdicts().next()).value.settlementBlock, first)
    }
  })

  test('a stream that waited through an outage is pruned only if it missed blocks', async (t) => {
    // Settlement went down an hour ago, after block 11, and has just made block 12.
    for (const oldest of [11n, 12n]) {
      const keelhaul = await clientOf(t, {
        keelhaul_getEvents: verdictsFrom(0n),
        keelhaul_getSettlementBlock(tag: string) {
          const number = tag === 'latest' ? 12n : BigInt(tag)
          const timeMs = BigInt(Date.now() - (number < 12n ? 3_600_000 : 0))
          return number < oldest ? 'pruned' : { ...emptyBlock, number, timeMs }
        },
      })
      const first = keelhaul.watchVerdicts().next()
      if (oldest === 12n) await assert.rejects(first, { reason: 'pruned' })
      else assert.equal((await first).value.settlementBlock, 12n)
    }
  })
})

test('many waits need no poll, and claim only what is hidden', { timeout: 60_000 }, async (t) => {
  // The operator hides the first promise, and has published another under its sequence number.
  const base = parseReceipt(good)
  const promiseOf = (i: number) => ({ ...base.promise, sequence: BigInt(i), beneficiary: toHex(i >> 1, { size: 20 }) })
  const receipts = Array.from({ length: 40 }, (_, i) => ({ ...base, promise: promiseOf(i) }))
  const recorded = receipts.map(({ promise }, i) => {
    const published = i === 0 ? { ...promise, deadline: 1n } : promise
    return { ...published, promiseHash: hashPromise(published), settlementBlock: 1n }
  })
  const honored = { status: 'honored', paid: 0n, missedLegs: [], settlementBlock: 2n }
  const broken = { ...honored, status: 'broken' }
  const hiddenHash = hashPromise(promiseOf(0))
  const judged = [...recorded.map((r) => ({ ...r, ...honored })), { ...broken, sequence: 0n, promiseHash: hiddenHash }]
  // Claims are refused, and so repeated. The verdicts come once only the hidden promise is still being claimed.
  let hiddenClaimsInARow = 0
  const keelhaul = await clientOf(t, {
    keelhaul_getVerdict: () => 'rate_limited',
    keelhaul_claim(wire: never) {
      hiddenClaimsInARow = parseReceipt(wire).promise.sequence === 0n ? hiddenClaimsInARow + 1 : 0
      return 'rate_limited'
    },
    keelhaul_getEvents(topic: string, _cursor: unknown, beneficiaries: string[]) {
      const verdicts = hiddenClaimsInARow >= 3 ? judged : []
      const events = topic === 'promises' ? recorded : verdicts
      const items = beneficiaries.length === receipts.length / 2 ? events : []
      return JSON.parse(toJson({ items, next: { from: 1n }, ageMs: 1e9 }))
    },
  })
  const verdicts = await Promise.all(receipts.map((receipt) => keelhaul.waitForVerdict({ receipt, signal: t.signal })))
  assert.deepEqual(verdicts, [broken, ...Array(39).fill(honored)])
})

test('a feed repeats its reads slowly in an outage', async (t) => {
  let reads = 0
  const keelhaul = await clientOf(t, {
    keelhaul_getVerdict: () => 'rate_limited',
    keelhaul_getEvents: () => ++reads && 'unavailable',
  })
  const [receipt, signal, beganMs] = [parseReceipt(good), AbortSignal.timeout(1500), performance.now()]
  await Promise.allSettled(Array.from({ length: 32 }, () => keelhaul.waitForVerdict({ receipt, signal })))
  const readsOfEach = Math.ceil((performance.now() - beganMs) / 2000)
  assert.ok(reads <= 2 * readsOfEach, `its two streams made ${reads} reads`)
})

test('old waits keep no feed going', (t) => {
  t.mock.timers.enable({ apis: ['setTimeout'] })
  const signals: AbortSignal[] = []
  async function* silent({ signal }: { signal: AbortSignal }) {
    signals.push(signal)
    await new Promise(() => {})
  }
  const feed = new Feed({ promises: silent, verdicts: silent } as never)
  const { promise } = parseReceipt(good)
  for (let sequence = 0n; sequence < 32n; sequence++)
    feed.join({ ...promise, sequence }, { noteRecorded() {}, noteJudged() {} })
  const running = () => signals.filter(({ aborted }) => !aborted).length
  assert.equal(running(), 2)
  t.mock.timers.tick(8000)
  assert.equal(running(), 0)
})

describe('a receipt that looks too late to claim', { concurrency: true }, () => {
  const slowClock = { ...network, settlement: { number: 80n, timeMs: genesisTimeMs + 40_000n } }
  const earlierMs = genesisTimeMs - 240_000n
  const settlement = { number: 320n, timeMs: earlierMs + 320_000n }
  const afterAnOutage = { ...network, genesisTimeMs: earlierMs, settlement }
  const cases: [string, Network, string][] = [
    ["is accepted if settlement's clock is slow", slowClock, 'pending'],
    ['is accepted if an outage has delayed it', afterAnOutage, 'honored'],
    ['is rejected if its promise is hidden', afterAnOutage, 'unknown'],
  ]
  for (const [name, described, status] of cases)
    test(name, async (t) => {
      const verdict = { paid: 0n, missedLegs: [], settlementBlock: null }
      const keelhaul = await clientOf(t, {
        keelhaul_network: () => described,
        keelhaul_promise: () => good,
        keelhaul_getVerdict: scripted({ ...verdict, status: 'unknown' }, { ...verdict, status }),
      })
      if (status === 'unknown') await assert.rejects(keelhaul.promise({ txs }), hasFlaw('deadline'))
      else assert.deepEqual(await keelhaul.promise({ txs }), parseReceipt(good))
    })
})
