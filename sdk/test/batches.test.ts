// One request of a batch, or of a client, spoils no other.
import type { Call, KeelhaulError } from '@keelhaul/sdk'
import assert from 'node:assert/strict'
import { describe, test } from 'node:test'
import { type Address, type Hex, keccak256, parseTransaction } from 'viem'
import { generatePrivateKey, privateKeyToAccount } from 'viem/accounts'
import { sleep } from '../src/pacing.js'
import { network as described, signer } from './mock-network.js'
import { scripted } from './support.js'
import { chainId, connect, endOf, slowly, TinyNetwork } from './tiny-network.js'

const to: Address = `0x${'01'.repeat(20)}`
const step = (value: bigint) => ({ calls: [{ chain: '1', to, value }] })
const withEvm = { ...described, chains: described.chains.map((chain) => ({ ...chain, engine: 'evm' })) }

/** Returns the gas with which each call is signed, or else its reason, at a node that can estimate that many calls at once. */
async function gasOf(t: Parameters<TinyNetwork['serve']>[0], calls: object[], most: number, failure: string) {
  const keelhaul = connect(await new TinyNetwork().serve(t, {
    keelhaul_network: () => withEvm,
    keelhaul_promise: () => 'block_full',
    keelhaul_estimateCalls(_: Address, planned: { to: Hex; value: Hex; gas: Hex }[]) {
      if (planned.some((call) => call.to.length !== 42 || !call.value.startsWith('0x'))) return 'malformed'
      return planned.filter(({ gas }) => gas === '0x0').length > most ? slowly(failure) : planned.map(() => ({ gas: 50_000n }))
    },
  }))
  const errors = await Promise.all(calls.map((call) => endOf(keelhaul.send({ calls: [{ chain: '1', to, ...call } as Call] }))))
  return errors.map((error) => (error?.txs ? parseTransaction(error.txs[0] as Hex).gas : error?.reason))
}

test('a wrong call is refused by itself', async (t) => {
  const wrong = [{ to: to.slice(0, -1) }, { value: -1n }, { value: 1n << 256n }, { value: 0.5 }, { gas: -1n }]
  assert.deepEqual(await gasOf(t, [{}, { data: '0x01' }, ...wrong], Infinity, ''), [50_000n, 50_000n, ...wrong.map(() => 'malformed')])
})

describe('a question that fails as a whole spoils no request', { concurrency: true }, () => {
  const cases = [[5, 'unavailable', 50_000n, 50_000n], [3, 'rate_limited', 50_000n, 50_000n], [0, 'unavailable', 'unavailable', 'unavailable'], [0, 'chain_lagging', 'chain_lagging', 'chain_lagging']] as const
  for (const [most, failure, ofPayment, ofOther] of cases)
    test(`${failure} above ${most}`, async (t) => {
      const calls = Array.from({ length: 30 }, (_, i) => (i % 2 ? { data: '0x01' } : {}))
      const beganMs = performance.now()
      assert.deepEqual(await gasOf(t, calls, most, failure), calls.map((_, i) => (i % 2 ? ofOther : ofPayment)))
      assert.ok(performance.now() - beganMs < 20_000)
    })
})

const original = () => signer.signTransaction({ chainId: Number(chainId), to, gas: 21_000n, maxFeePerGas: 10n ** 8n })

test('a payment that replaces another is estimated', async (t) => {
  for (const [estimate, gas] of [[{ gas: 50_000n }, 50_000n], [{ error: 'execution reverted' }, 'would_revert']]) {
    const keelhaul = connect(await new TinyNetwork().serve(t, {
      keelhaul_network: () => withEvm,
      keelhaul_estimateCalls: () => [estimate],
      keelhaul_promise: () => 'insufficient_funds',
    }))
    const error = await keelhaul.replace({ txs: [await original()], ...step(1n) }).catch((error) => error)
    assert.equal(error.replacement?.txs[0] ? parseTransaction(error.replacement.txs[0]).gas : error.reason, gas)
  }
})

test("a replacement's limits count from its call, and its arguments are copied", async (t) => {
  const slot = () => {
    const timeMs = BigInt(Date.now())
    const prices = { gasLeft: 0n, minGasPrice: 0n, suggestedGasPrice: 0n, maxPenalty: 0n }
    return [{ ...prices, chainId, openBlock: 41n, finalBlock: 0n, timeMs, closedUntilMs: timeMs, openSinceMs: timeMs, accepting: true }]
  }
  const keelhaul = connect(await new TinyNetwork().serve(t, {
    keelhaul_network: scripted(slowly('unavailable'), slowly('unavailable'), slowly(described)),
    keelhaul_slots: slot,
    keelhaul_promise: () => 'expired',
  }))
  const [txs, call, signed] = [[await original()], { chain: '1', to, value: 1n }, [] as { txs: readonly Hex[]; expiresAtMs?: bigint | number }[]]
  const calledMs = Date.now()
  const ended = endOf(keelhaul.replace({ txs, calls: [call], expiresInMs: 1_500, onSigned: (request) => void signed.push(request) }))
  call.value = 2n
  await ended
  assert.ok(Number(signed[0]?.expiresAtMs) < calledMs + 2_000)
  assert.equal(parseTransaction(signed[0]?.txs[0] as Hex).value, 1n)
})

for (const isRepeated of [true, false])
  test(`no request takes a nonce below one of unknown outcome, repeated: ${isRepeated}`, async (t) => {
    const network = new TinyNetwork()
    network.refuseWrites(slowly('outcome_unknown'))
    const keelhaul = connect(await network.serve(t))
    const unknown = Promise.all([1n, 2n].map((value) => endOf(keelhaul.send(step(value)))))
    await sleep(1_000)
    const third = keelhaul.send(step(3n))
    const errors = (await unknown) as [KeelhaulError, KeelhaulError]
    network.refuseWrites()
    await sleep(1_000)
    for (const { txs = [] } of isRepeated ? errors : []) await keelhaul.promise({ txs })
    const { blockNumber = 0n } = (await third).promise.legs[0] ?? {}
    assert.ok(isRepeated || blockNumber > (errors[1].options as { blocks: [{ max: bigint }] }).blocks[0].max)
    assert.deepEqual(network.landed.map((tx) => parseTransaction(tx).value), isRepeated ? [1n, 2n, 3n] : [3n])
  })

test('a request that waits for its delivery holds up no other', async (t) => {
  const network = new TinyNetwork()
  let deliver = () => {}
  const delivered = new Promise<void>((resolve) => (deliver = resolve))
  const keelhaul = connect(await network.serve(t, {
    async keelhaul_promise(request: { txs: [Hex]; waitFor?: string }) {
      const answer = network.promise(request)
      if (request.waitFor) await delivered
      return answer
    },
  }))
  const [before, waiting] = [keelhaul.send(step(1n)), keelhaul.send({ ...step(2n), waitFor: 'delivered' })]
  await before
  await keelhaul.send(step(3n))
  assert.equal(await Promise.race([waiting, sleep(1_000)]), undefined)
  deliver()
  await waiting
})

test('a request that is not delivered keeps its receipt', async (t) => {
  const network = new TinyNetwork()
  const keelhaul = connect(await network.serve(t, {
    keelhaul_promise: (request: { txs: [Hex]; waitFor?: string }) => (request.waitFor ? 'promise_broken' : network.promise(request)),
  }))
  const error = await endOf(keelhaul.send({ ...step(1n), waitFor: 'delivered' }))
  assert.deepEqual([error?.reason, error?.undelivered?.promise.legs[0]?.txHash], ['promise_broken', keccak256(error?.txs?.[0] ?? '0x')])
})

test("the caller's signer and onSigned may use the client, for any number of accounts", async (t) => {
  const keelhaul = connect(await new TinyNetwork().serve(t, { keelhaul_promise: () => 'block_full' }))
  const txs = [await original()]
  const onSigned = async () => void (await keelhaul.getFates({ txs }))
  const sends = Array.from({ length: 60 }, () => {
    const local = privateKeyToAccount(generatePrivateKey())
    const signTransaction: typeof local.signTransaction = (tx) => onSigned().then(() => local.signTransaction(tx))
    return endOf(keelhaul.send({ ...step(1n), account: { ...local, signTransaction }, onSigned }))
  })
  const errors = await Promise.race([Promise.all(sends), sleep(20_000)])
  assert.deepEqual(new Set(errors?.map((error) => error?.reason)), new Set(['block_full']))
})

test('a replacement ends with its signal, also while a request is under way', async (t) => {
  const keelhaul = connect(await new TinyNetwork().serve(t, { keelhaul_promise: () => slowly('outcome_unknown') }))
  const [txs, beganMs] = [[await original()], performance.now()]
  await assert.rejects(keelhaul.cancel({ txs, signal: AbortSignal.timeout(500) }), { reason: 'outcome_unknown' })
  assert.ok(performance.now() - beganMs < 1_000)
})

test('a call that cannot be signed again fails alone', async (t) => {
  const network = new TinyNetwork()
  const keelhaul = connect(await network.serve(t, {
    keelhaul_promise(request: { txs: [Hex]; waitFor?: string }) {
      if (parseTransaction(request.txs[0]).nonce === 1) return { error: { data: { reason: 'underpriced', chainId, minGasPrice: 10n ** 9n } } }
      return request.waitFor ? slowly(network.promise(request)) : network.promise(request)
    },
  }))
  const onSigned = scripted(async () => {}, () => Promise.reject(new Error('declined')))
  const [promised, repriced] = [keelhaul.send({ ...step(1n), waitFor: 'delivered' }), keelhaul.send({ ...step(2n), onSigned: () => (onSigned() as () => Promise<void>)() })]
  await Promise.all([promised, assert.rejects(repriced, /declined/)])
})
