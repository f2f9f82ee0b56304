import { keelhaulActions, type KeelhaulError } from '@keelhaul/sdk'
import assert from 'node:assert/strict'
import { readFileSync } from 'node:fs'
import { json } from 'node:stream/consumers'
import { test } from 'node:test'
import { createClient, http, zeroAddress, zeroHash } from 'viem'
import { sleep } from '../src/pacing.js'
import { hashBatch, hashPromise, parseReceipt, toJson } from '../src/receipt.js'
import { clientOf, domain, good, network, signer, txs } from './mock-network.js'
import { serve } from './support.js'

// The Go client's tests read the same cases.
test('a quote describes the request that would be sent', async (t) => {
  const text = readFileSync(new URL('../../../promise/testdata/quotes.json', import.meta.url), 'utf8')
  const quoted = { legs: [{ blockNumber: 41n, gasPrice: 200_000_000n }], penalty: 42n * 10n ** 12n, maxPenalty: 10n ** 15n }
  const keelhaul = await clientOf(t, { keelhaul_quote: () => quoted })
  for (const want of JSON.parse(text, (_, v) => (typeof v === 'number' ? BigInt(v) : v))) {
    const { value, tip, maxGasPrice, minPenalty, wanted, gasPriceWithValue, refusesValue } = want
    quoted.legs.forEach((leg) => Object.assign(leg, { gasPriceWithValue, refusesValue }))
    const quote = keelhaul.quote({ calls: [{ chain: '1', to: zeroAddress, value, tip, maxGasPrice }], minPenalty, penalty: wanted })
    const got = await quote.then((q) => [q.legs[0]?.gasPrice, q.penalty]).catch((error: KeelhaulError) => error.reason)
    assert.deepEqual(got, want.refusal ?? [want.gasPrice, want.penalty], want.name)
    if (want.says) await assert.rejects(quote, new RegExp(want.says))
  }
})

test('a program may define toJSON for BigInt', async (t) => {
  const described = JSON.parse(toJson(network))
  const keelhaul = await clientOf(t, { keelhaul_network: () => described, keelhaul_promise: () => good })
  Object.assign(BigInt.prototype, { toJSON: () => '1' })
  t.after(() => Reflect.deleteProperty(BigInt.prototype, 'toJSON'))
  assert.deepEqual(toJson(await keelhaul.promise({ txs })), JSON.stringify(good))
})

test('the repeat of a request with a small penalty is told of its promise', async (t) => {
  const small = parseReceipt(good)
  small.promise.penalty = 1n
  Object.assign(small, { proof: [], index: 0n })
  Object.assign(small.batch, { firstSequence: small.promise.sequence, count: 1n, root: hashPromise(small.promise) })
  small.signature = await signer.sign({ hash: hashBatch(domain, small.batch) })
  const keelhaul = await clientOf(t, { keelhaul_promise: () => JSON.parse(toJson(small)) })
  for (const options of [{}, { penalty: 10n ** 14n }])
    await assert.rejects(keelhaul.promise({ txs, ...options }), (e: KeelhaulError) => e.reason === 'already_known' && !!e.receipt)
})

test('the refusal of a request that has waited is believed', async (t) => {
  const asked: string[] = []
  const url = await serve(t, async (request, response) => {
    const [{ id, method }] = (await json(request)) as [{ id: number; method: string }]
    if (method === 'keelhaul_network') return void response.end(`[{"id":${id},"result":${toJson(network)}}]`)
    if (method === 'keelhaul_slots') return void response.end(`[{"id":${id},"result":[]}]`)
    asked.push(method)
    if (method === 'keelhaul_promise') while (asked.length < 3) await sleep(10)
    const reason = method === 'keelhaul_promise' ? 'underpriced' : 'unavailable'
    response.end(JSON.stringify([{ id, error: { message: reason, data: { reason } } }]))
  })
  const { keelhaul } = createClient({ transport: http(url) }).extend(keelhaulActions())
  await assert.rejects(keelhaul.promise({ txs }), { reason: 'underpriced' })
  assert.deepEqual(asked, ['keelhaul_promise', 'keelhaul_getReceipt', 'keelhaul_getReceipt'])
})

test('look-ups that get no answer hold up no payment', async (t) => {
  let isPaid = false
  const keelhaul = await clientOf(t, {
    keelhaul_getTransactionStatus: () => (isPaid ? null : 'unavailable'),
    keelhaul_promise: () => {
      isPaid = true
      return good
    },
  })
  const lookups = Promise.all(Array.from({ length: 60 }, () => keelhaul.getTransactionStatus({ hash: zeroHash })))
  const [found] = await Promise.all([lookups, sleep(50).then(() => keelhaul.promise({ txs }))])
  assert.deepEqual(new Set(found), new Set([null]))
})
