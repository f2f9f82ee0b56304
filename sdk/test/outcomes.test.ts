import type { KeelhaulError, Payout } from '@keelhaul/sdk'
import assert from 'node:assert/strict'
import { readFileSync } from 'node:fs'
import { test, type TestContext } from 'node:test'
import type { Hex } from 'viem'
import { EndpointPool } from '../src/endpoint-pool.js'
import type { Gateways } from '../src/gateways.js'
import { Payer } from '../src/payout.js'
import { clientOf, network, signer, txs } from './mock-network.js'
import { scripted, serveMethods } from './support.js'

const accountAt = (nonce: bigint, ...payouts: object[]) => ({ balance: 100n, paidOut: 0n, nonce, release: 5n, payouts })
const order = { account: signer, chain: '1', amount: 1n }

/** Returns a function that gives an answer after the ten seconds of a call have passed. */
function lateAnswers(t: TestContext) {
  t.mock.timers.enable({ apis: ['Date'], now: Date.now() })
  return (answer: unknown) => {
    t.mock.timers.tick(11_000)
    return answer
  }
}

test('after silence, only a refusal for good ends a write', async (t) => {
  const table = new URL('../../../internal/core/refusal/testdata/for-good.json', import.meta.url)
  const check = async ([reason, isForGood]: [string, unknown]) => {
    const methods = { write: scripted('outcome_unknown', reason, '0x1') }
    const pool = new EndpointPool([await serveMethods(t, methods), await serveMethods(t, methods)])
    const outcome = await pool.call({ name: 'write', writes: true }, String).catch((error) => error.reason)
    assert.equal(outcome, isForGood ? reason : '0x1')
  }
  await Promise.all(Object.entries(JSON.parse(readFileSync(table, 'utf8'))).map(check))
})

test('a payout stays unknown while a copy can be made', async (t) => {
  const [late, answer] = [lateAnswers(t), scripted('outcome_unknown', 'block_full')]
  const client = await clientOf(t, {
    keelhaul_getPayouts: scripted(accountAt(0n), accountAt(0n), 'overloaded'),
    keelhaul_payout: () => late(answer()),
  })
  for (const nonce of [undefined, 0n, 0n])
    await assert.rejects(client.payout({ ...order, nonce }), { reason: 'outcome_unknown', expectedNonce: 0 })
})

test('each confirmed payout has a nonce of its own', async (t) => {
  let next = 0n
  const keelhaul_payout = ({ nonce }: { nonce: Hex }, _: boolean, tag?: Hex) => {
    if (BigInt(nonce) === next) next++
    else if (tag) return 'already_known'
    return '0x'
  }
  const client = await clientOf(t, { keelhaul_getPayouts: () => accountAt(next), keelhaul_payout })
  await Promise.all([client.payout(order), client.payout(order), client.payout(order)])
  assert.equal(next, 3n)
  const late = await clientOf(t, { keelhaul_getPayouts: () => accountAt(2n), keelhaul_payout })
  await assert.rejects(late.payout(order), { reason: 'nonce_too_low' })
})

test('a repeat and a wait take only a payout with their tag for their own', async (t) => {
  const own: Payout = { hash: '0x', account: signer.address, nonce: 0n, chainId: network.domain.chainId + 1n, to: signer.address, amount: 1n, status: 'pending', tag: 3n }
  for (const [tag, tagLost, want] of [[3n, false, 'credited'], [0n, false, 'outcome_unknown'], [0n, true, 'credited'], [4n, false, 'nonce_too_low']] as const) {
    const recorded = accountAt(1n, { ...own, status: 'credited', blockNumber: 9n, tag, tagLost })
    for (const keelhaul_getPayouts of [scripted(recorded), scripted(accountAt(0n), recorded)]) {
      const client = await clientOf(t, { keelhaul_getPayouts, keelhaul_payout: () => 'already_known', keelhaul_slots: () => [] })
      const outcome = (call: Promise<Payout>) => call.then(({ status }) => status, ({ reason }) => reason)
      assert.equal(await outcome(client.payout({ ...order, nonce: 0n, tag: 3n })), want)
      assert.equal(await outcome(client.waitForPayout({ payout: own })), want)
    }
  }
})

test("copies of a whole balance's payout may differ in their amount", async (t) => {
  const own: Payout = { hash: '0x', account: signer.address, nonce: 0n, chainId: network.domain.chainId + 1n, to: signer.address, amount: 1n, status: 'pending' }
  const recorded = accountAt(1n, { ...own, hash: '0x01', amount: 5n, status: 'credited', blockNumber: 9n, tag: 3n })
  const outcome = (call: Promise<Payout>) => call.then(({ amount }) => amount, ({ reason }) => reason)
  for (const tag of [undefined, 3n, 4n]) {
    const keelhaul_getPayouts = scripted(accountAt(0n), recorded)
    const client = await clientOf(t, { keelhaul_getPayouts, keelhaul_payout: () => 'nonce_too_low', keelhaul_slots: () => [] })
    assert.equal(await outcome(client.payout({ account: signer, chain: '1', nonce: 0n, tag })), tag === 4n ? 'nonce_too_low' : 5n)
    assert.equal(await outcome(client.waitForPayout({ payout: { ...own, tag } })), tag === 3n ? 5n : 'nonce_too_low')
  }
})

test('a wait finds an old payout, and passes a gateway that is cut off', async (t) => {
  const payout: Payout = { hash: '0x', account: '0x', nonce: 0n, chainId: 1n, to: '0x', amount: 1n, status: 'credited', blockNumber: 9n }
  const gateway = (finalBlock: bigint) =>
    serveMethods(t, {
      keelhaul_getPayouts: (_: Hex, nonce?: Hex) => (nonce ? accountAt(20n, payout) : accountAt(20n)),
      keelhaul_slots: () => [{ chainId: 1n, finalBlock, accepting: finalBlock > 0n }],
    })
  const pool = new EndpointPool([await gateway(0n), await gateway(9n)])
  assert.deepEqual(await new Payer(pool, pool, {} as Gateways).wait(payout, AbortSignal.timeout(60_000)), payout)
})

test('a wait for a payout takes an absent final block for unknown', async (t) => {
  const payout: Payout = { hash: '0x', account: '0x', nonce: 0n, chainId: 1n, to: '0x', amount: 1n, status: 'credited', blockNumber: 9n }
  const answers = [undefined, 9n].map((finalBlock) => [{ chainId: 1n, finalBlock, accepting: true }])
  let looks = 0
  const keelhaul_getPayouts = () => ++looks && accountAt(1n, payout)
  const pool = new EndpointPool([await serveMethods(t, { keelhaul_getPayouts, keelhaul_slots: scripted(...answers) })])
  assert.deepEqual(await new Payer(pool, pool, {} as Gateways).wait(payout, AbortSignal.timeout(60_000)), payout)
  assert.equal(looks, 2) // The first answer is neither a failure of the gateway nor a yes.
})

test("a repeat with the error's options keeps them through an outage, and then expires", async (t) => {
  const late = lateAnswers(t)
  let isDown = false
  let isFirst = true
  const timeMs = BigInt(Date.now())
  const prices = { gasLeft: 0n, minGasPrice: 0n, suggestedGasPrice: 0n, maxPenalty: 0n }
  const slot = { ...prices, openBlock: 41n, finalBlock: 0n, timeMs, closedUntilMs: timeMs, openSinceMs: timeMs, accepting: true }
  const client = await clientOf(t, {
    keelhaul_network: () => (isDown ? late('unavailable') : network),
    keelhaul_slots: () => network.chains.map(({ chainId }) => ({ ...slot, chainId })),
    keelhaul_promise: () => late(isFirst ? 'outcome_unknown' : 'expired'),
  })
  const failureOf = (options?: object): Promise<KeelhaulError> => client.promise({ txs, ...options }).catch((error) => error)
  const first = await failureOf({ expiresInMs: 500 })
  isFirst = false
  isDown = true
  const second = await failureOf(first.options)
  assert.deepEqual([second.reason, 'expiresAtMs' in (second.options ?? {})], ['outcome_unknown', true])
  isDown = false
  assert.equal((await failureOf(second.options)).reason, 'expired')
})

test('a deposit that is not announced yet may still be admitted', async (t) => {
  const [late, answer] = [lateAnswers(t), scripted('outcome_unknown', 'unsupported')]
  const client = await clientOf(t, { keelhaul_promise: () => late(answer()) })
  const to = '0x4b65656c6861756c000000000000000000000002'
  const deposit = await signer.signTransaction({ chainId: Number(network.domain.chainId) + 1, to, gasPrice: 1n })
  for (let call = 0; call < 2; call++) await assert.rejects(client.promise({ txs: [deposit] }), { reason: 'outcome_unknown' })
})

test("a payout is repeated with the error's expectedNonce", async (t) => {
  const client = await clientOf(t, { keelhaul_getPayouts: () => accountAt(0n), keelhaul_payout: () => '0x' })
  assert.equal((await client.payout({ ...order, nonce: 0 })).nonce, 0n)
})

test('a send is repeated with the same options, bind included', async (t) => {
  const late = lateAnswers(t)
  const client = await clientOf(t, {
    keelhaul_slots: () => [],
    eth_getTransactionCount: () => '0x0',
    keelhaul_promise: () => late('outcome_unknown'),
  })
  const options: object = { bind: true }
  const error = await client.send({ account: signer, calls: [{ chain: '1', to: signer.address }], ...options }).catch((error) => error)
  await assert.rejects(client.promise({ txs: error.txs, ...options }), { reason: 'outcome_unknown' })
  await assert.rejects(client.promise({ txs, ...options }), { reason: 'malformed' })
})

test('a payment without a recipient is not signed', async (t) => {
  const client = await clientOf(t, { keelhaul_slots: () => [], eth_getTransactionCount: () => '0x0', keelhaul_promise: () => 'block_full' })
  for (const to of ['', null, undefined] as unknown as Hex[])
    for (const data of ['0x', '0x00000007'] as const)
      await assert.rejects(client.send({ account: signer, calls: [{ chain: '1', to, data, value: 1n, gas: 100_000n }] }), { reason: 'malformed' })
})

test('the repeat of a payout with its tag does not take an equal one for its own', async (t) => {
  const { address } = signer
  const equal = { hash: '0x01', account: address, to: address, nonce: 0n, chainId: network.chains[0]?.chainId, amount: 7n, status: 'pending', tag: 1n }
  const client = await clientOf(t, {
    keelhaul_getPayouts: () => ({ balance: 9n, paidOut: 7n, nonce: 1n, release: 5n, payouts: [equal] }),
    keelhaul_payout: (_order, _mayRepeat, tag) => (tag === '0x1' ? '0x01' : 'already_known'),
  })
  const repeat = (tag: bigint) => client.payout({ account: signer, chain: '1', nonce: 0n, tag })
  assert.equal((await repeat(1n)).amount, 7n)
  await assert.rejects(repeat(2n), { reason: 'nonce_too_low' })
})

test('the wait for a payout that the record lacks ends', async (t) => {
  const client = await clientOf(t, { keelhaul_getPayouts: () => ({ balance: 9n, paidOut: 0n, nonce: 0n, payouts: [] }), keelhaul_payout: () => '0x01' })
  const payout = await client.payout({ account: signer, chain: '1' })
  await assert.rejects(client.waitForPayout({ payout, signal: AbortSignal.timeout(60_000) }), { reason: 'outcome_unknown' })
})

test('a value that is no number, or half a byte of data, is not signed', async (t) => {
  const client = await clientOf(t, { keelhaul_slots: () => [], eth_getTransactionCount: () => '0x0', keelhaul_promise: () => 'block_full' })
  for (const wrong of [{ value: Number.NaN }, { value: '' }, { data: '0x123' }] as object[])
    await assert.rejects(client.send({ account: signer, calls: [{ chain: '1', to: signer.address, ...wrong }] }), { reason: 'malformed' })
})

test('in a browser, the refusal of a busy gateway does not end a write, which may have been sent twice', async (t) => {
  const client = await clientOf(t, { keelhaul_getPayouts: () => accountAt(0n), keelhaul_payout: scripted('rate_limited', 'rate_limited', true) })
  await assert.rejects(client.payout(order), { reason: 'rate_limited' })
  Object.assign(globalThis, { XMLHttpRequest: {} })
  t.after(() => void Reflect.deleteProperty(globalThis, 'XMLHttpRequest'))
  assert.equal((await client.payout(order)).status, 'pending')
})
