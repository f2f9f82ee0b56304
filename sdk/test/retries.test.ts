import { checkReceipt, keelhaulActions, parseReceipt, type Reason } from '@keelhaul/sdk'
import assert from 'node:assert/strict'
import { describe, test } from 'node:test'
import { createClient, type Hex, http, zeroAddress } from 'viem'
import { generatePrivateKey, privateKeyToAccount } from 'viem/accounts'
import { EndpointPool } from '../src/endpoint-pool.js'
import { clientOf, connect, type gateway, good, network, txs, vectors } from './mock-network.js'
import { scripted, serve, serveMethods } from './support.js'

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

test('a repeat with a higher minPenalty is told of its promise', async (t) => {
  const request = { txs, minPenalty: network.maxPenalty }
  await assert.rejects(checkReceipt(network, parseReceipt(good), request), /promised all the same/)
  const keelhaul = await connect(t, ['outcome_unknown', good])
  await assert.rejects(keelhaul.promise(request), { reason: 'already_known', receipt: parseReceipt(good) })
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
        eth_getBlockByNumber: scripted({ number: 0n, timestamp: 0n }),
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
