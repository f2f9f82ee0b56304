import './virtual-clock.js'
import assert from 'node:assert/strict'
import { type TestContext, test } from 'node:test'
import { checkReceipt, keelhaulActions, type Network, type Options, requestId, serializeReceipt } from '@keelhaul/sdk'
import { createClient, http, keccak256, zeroAddress, zeroHash } from 'viem'
import { generatePrivateKey, privateKeyToAccount } from 'viem/accounts'
import { absoluteOptions, SequencersClock } from '../src/clock.js'
import { isSameNetwork, sealOf, withChainsOf } from '../src/network.js'
import { scripted, serveMethods, sign } from './support.js'

const account = privateKeyToAccount(generatePrivateKey())
const genesisTimeMs = BigInt(Date.now() - 81_000) // Block 41 is the next to seal.
const network: Network = {
  domain: { chainId: 9n, salt: zeroHash },
  signers: [account.address],
  genesisTimeMs,
  slotMs: 2000n,
  settlementBlockMs: 1000n,
  penaltyMultiple: 10n,
  maxPenalty: 10n ** 18n,
  graceBlocks: 30n,
  claimWindow: 300n,
  chains: [1n, 2n].map((chainId) => ({ name: `${chainId}`, chainId, gasLimit: 0n, baseFee: 100n, offsetMs: 0n })),
  settlement: { number: 80n, timeMs: genesisTimeMs + 80_000n },
}
const tx = await account.signTransaction({ chainId: 1, to: zeroAddress, gas: 21_000n, gasPrice: 300n })
const txs = [tx]
const [leastPenalty, duePenalty] = [10n * 21_000n * 100n, 10n * 21_000n * 300n]

function receiptWith(penalty = duePenalty) {
  const legs = [{ chainId: 1n, blockNumber: 41n, position: 0, txHash: keccak256(tx) }]
  const promise = { sequence: 0n, requestId: requestId([keccak256(tx)]), beneficiary: account.address, deadline: 112n }
  return sign(account, network.domain, { ...promise, penalty, legs })
}

/** Block 41 closes in 500 ms. The sequencers' clock is nowhere near this machine's. */
const slots = network.chains.map(({ chainId }) => ({
  ...{ chainId, openBlock: 41n, gasLeft: 0n, accepting: true, minGasPrice: 0n, suggestedGasPrice: 0n, maxPenalty: 0n },
  timeMs: 700_000n,
  closedUntilMs: genesisTimeMs + 81_500n,
  openSinceMs: 0n,
}))

/** Returns a client of a gateway that answers requests with `answer`, and the copies that this gateway has got. */
async function clientOf(t: TestContext, answer: () => unknown) {
  const copies: { blocks?: { max: string }[]; expiresAtMs?: string; waitFor?: string }[] = []
  const url = await serveMethods(t, {
    keelhaul_network: () => network,
    keelhaul_slots: () => slots.map((s) => ({ ...s, closedUntilMs: s.closedUntilMs + 9000n * BigInt(copies.length) })),
    eth_getTransactionCount: () => '0x0',
    keelhaul_promise: (copy: object) => {
      copies.push(copy)
      return answer()
    },
  })
  return { copies, keelhaul: createClient({ account, transport: http(url) }).extend(keelhaulActions()).keelhaul }
}

test("relative options count from the call, on the sequencers' clock", () => {
  const cases: [number, Options, Options][] = [
    [499, { maxBlocksAhead: 1 }, { blocks: [{ chainId: 1n, max: 41n }] }],
    [500, { maxBlocksAhead: 1 }, { blocks: [{ chainId: 1n, max: 42n }] }],
    [-2000, { maxBlocksAhead: 1 }, { blocks: [{ chainId: 1n, max: 40n }] }], // The first gateway was silent.
    [0, { maxBlocksAhead: 2, blocks: [{ chainId: 1n, min: 43n }] }, { blocks: [{ chainId: 1n, min: 43n, max: 44n }] }],
    [0, { maxBlocksAhead: 3, blocks: [{ chainId: 1n, max: 42n }] }, { blocks: [{ chainId: 1n, max: 42n }] }],
    [-100, { expiresInMs: 1000 }, { expiresAtMs: 700_900n }],
    [0, { expiresInMs: 1000, expiresAtMs: 700_001 }, { expiresAtMs: 700_001n }],
  ]
  for (const [calledMs, asked, wanted] of cases) {
    const got = absoluteOptions(network, { slots, arrivedMs: 0 }, { chainIds: [1n], calledMs }, asked)
    assert.deepEqual({ ...got, maxBlocksAhead: 0 }, { ...wanted, maxBlocksAhead: 0 })
  }
})

test('a cut-off that moves never gives a later block', async () => {
  const timeMs = genesisTimeMs + 81_000n
  const jumped = slots.map((s) => ({ ...s, timeMs, closedUntilMs: timeMs + 2900n, openSinceMs: timeMs - 100n }))
  const origin = { chainIds: [1n], calledMs: -500 }
  const { blocks } = absoluteOptions(network, { slots: jumped, arrivedMs: 0 }, origin, { maxBlocksAhead: 1 })
  assert.deepEqual(blocks, [{ chainId: 1n, max: 41n }])

  // A cut-off that was due may have receded, so it takes a new reading.
  const clock = new SequencersClock(async () => slots)
  const first = await clock.read(network, origin)
  assert.notEqual(await clock.read(network, { ...origin, calledMs: first.arrivedMs + 501 }), first)
})

test('a request that is not answered holds up none on another chain', async (t) => {
  let isHeld = true
  const url = await serveMethods(t, {
    keelhaul_network: () => network,
    keelhaul_slots: () => slots,
    eth_getTransactionCount: () => '0x0',
    keelhaul_promise: ({ blocks }: Options) => (Number(blocks?.[0]?.min) === 43 && isHeld ? 'unavailable' : 'block_full'),
  })
  const { keelhaul } = createClient({ account, transport: http(url) }).extend(keelhaulActions())
  const held = keelhaul.send({ calls: [{ chain: '1', to: zeroAddress }], blocks: [{ chainId: 1n, min: 43n }] })
  await assert.rejects(keelhaul.send({ calls: [{ chain: '2', to: zeroAddress }] }), { reason: 'block_full' })
  isHeld = false
  await assert.rejects(held, { reason: 'block_full' })
})

test('retries keep their limits, and expiry is final', async (t) => {
  const { keelhaul, copies } = await clientOf(t, scripted('outcome_unknown', 'unavailable', 'expired'))
  const calls = [{ chain: '1', to: zeroAddress }]
  await assert.rejects(keelhaul.send({ calls, maxBlocksAhead: 1, expiresInMs: 1000 }), { reason: 'expired' })
  const [first] = copies
  assert.deepEqual(copies, [first, first, first])
  assert.equal(first?.blocks?.length, 1)
  assert.ok(Number(first.blocks[0]?.max) <= 41 && Number(first.expiresAtMs) <= 701_000)
})

test('each call says for itself whether it waits for the delivery', async (t) => {
  const { keelhaul, copies } = await clientOf(t, () => scripted(copies.length === 1 ? 'outcome_unknown' : 'block_full')())
  await assert.rejects(keelhaul.promise({ txs, waitFor: 'delivered' }), { reason: 'outcome_unknown' })
  assert.ok(copies.splice(0).every((copy) => copy.waitFor === 'delivered'))
  await assert.rejects(keelhaul.promise({ txs }), { reason: 'outcome_unknown' })
  assert.ok(copies.length > 0 && copies.every((copy) => copy.waitFor === undefined))
  await assert.rejects(keelhaul.promise({ txs, waitFor: 'final' as 'delivered' }), { reason: 'malformed' })
})

test('expiry settles an earlier call only if that had the same options', async (t) => {
  const cases: [Options, string][] = [
    [{ maxBlocksAhead: 1 }, 'expired'],
    [{}, 'outcome_unknown'],
  ]
  // Each answer takes all of a call's ten seconds.
  let skippedMs = 0
  for (const clock of [Date, performance]) {
    const now = clock.now.bind(clock)
    t.mock.method(clock, 'now', () => now() + skippedMs)
  }
  for (const [earlier, reason] of cases) {
    const answer = scripted('outcome_unknown', 'expired')
    const { keelhaul, copies } = await clientOf(t, () => {
      skippedMs += 10_000
      return answer()
    })
    await assert.rejects(keelhaul.promise({ txs, ...earlier }), { reason: 'outcome_unknown' })
    await assert.rejects(keelhaul.promise({ txs, maxBlocksAhead: 1 }), { reason })
    if (reason === 'expired') assert.deepEqual(copies[1], copies[0])
  }
})

test('a receipt outside the options is no success, and is not lost', async (t) => {
  const receipt = await receiptWith()
  const { keelhaul } = await clientOf(t, () => serializeReceipt(receipt))
  const unmet: Options[] = [
    { blocks: [{ chainId: 1, max: 40n }] },
    { blocks: [{ chainId: 1n, min: 42n }] },
    { expiresAtMs: genesisTimeMs + 70_000n },
  ]
  for (const options of unmet) {
    const error = await keelhaul.promise({ txs, ...options }).catch((error) => error)
    assert.deepEqual([error.reason, error.receipt.signature], ['already_known', receipt.signature])
    await assert.rejects(checkReceipt(network, receipt, { txs, ...options }), { flaw: 'request' })
  }
  await keelhaul.promise({ txs, blocks: [{ chainId: 1, min: 41n, max: 41n }], expiresAtMs: genesisTimeMs + 80_000n })
})

test('a penalty is fair from what the base fees buy to what all fees buy', async () => {
  for (const penalty of [leastPenalty, duePenalty]) await checkReceipt(network, await receiptWith(penalty), { txs })
  for (const penalty of [leastPenalty - 1n, duePenalty + 1n])
    await assert.rejects(checkReceipt(network, await receiptWith(penalty), { txs }), { flaw: 'penalty' })
})

test('a receipt must have the penalty and the beneficiary that the request names', async () => {
  const receipt = await receiptWith(5n)
  await checkReceipt(network, receipt, { txs, penalty: 5n, beneficiary: receipt.promise.beneficiary })
  for (const terms of [{ penalty: 4n }, { penalty: 6n }, { penalty: 5n, beneficiary: `0x${'c0'.repeat(20)}` as const }])
    await assert.rejects(checkReceipt(network, receipt, { txs, ...terms }), { name: 'InvalidReceiptError' })
  await assert.rejects(checkReceipt(network, await receiptWith(leastPenalty), { txs, penalty: duePenalty }), { flaw: 'penalty' })
})

test('no option is dropped silently', async (t) => {
  const { keelhaul, copies } = await clientOf(t, () => 'block_full')
  const [call, receipt] = [{ chain: '1', to: zeroAddress }, await receiptWith()]
  const malformed = { reason: 'malformed' }
  const wrongOptions: object[] = [
    ...[{ minPenality: 1n }, { penalty: 0n }, { beneficiary: zeroAddress }, { blockNumber: 1n }, { minPenalty: '' }],
    ...[{ maxBlocksAhead: 0 }, { expiresInMs: 0 }, { expiresAtMs: new Date() }, { salt: false }, { blocks: {} }, { bind: 'yes' }],
    ...[{ blocks: [{ chainId: 1, maximum: 4n }] }, { blocks: [{ chainId: 1 }] }, { blocks: [{ max: 4n }] }],
  ]
  for (const options of wrongOptions) {
    await assert.rejects(keelhaul.promise({ txs, ...options }), malformed)
    await assert.rejects(keelhaul.send({ calls: [call], ...options }), malformed)
    await assert.rejects(checkReceipt(network, receipt, { txs, ...options }), malformed)
  }
  for (const fields of [{ gasLimit: 1n }, { nonce: 0 }, { tip: 5n, maxGasPrice: 104n }])
    await assert.rejects(keelhaul.send({ calls: [{ ...call, ...fields }] }), malformed)
  const unknown: object = { timeout: 1 }
  await assert.rejects(Reflect.apply(keelhaul.promise, null, [{ txs }, { minPenalty: 1n }]), malformed)
  await assert.rejects(keelhaul.waitForVerdict({ receipt, ...unknown }), malformed)
  await assert.rejects(keelhaul.watchVerdicts(unknown).next(), malformed)
  assert.throws(() => keelhaulActions(unknown), malformed)
  assert.deepEqual(copies, [])
})

test('a gap in the slots of a chain delays only its later blocks, and leaves the network the same', () => {
  const [chain] = network.chains
  assert.ok(chain)
  const gaps = [{ beforeBlock: 10n, lengthMs: 60_000n }]
  const resumed = { ...chain, offsetMs: chain.offsetMs + 60_000n, gaps }
  assert.equal(sealOf(network, resumed, 9n), sealOf(network, chain, 9n))
  assert.equal(sealOf(network, resumed, 10n), sealOf(network, chain, 10n) + 60_000n)
  assert.ok(isSameNetwork(network, { ...network, chains: [resumed] }))
  assert.ok(!isSameNetwork(network, { ...network, chains: [{ ...resumed, gaps: [] }] }))
})

test('chains may join, change and leave, but none may be redefined or forgotten', async () => {
  const added = { name: '7', chainId: 7n, gasLimit: 1n, baseFee: 100n, offsetMs: 80_000n, slotMs: 250n }
  const later = { ...network, chains: [added], removedChains: network.chains }
  assert.ok(isSameNetwork(network, later))
  assert.ok(isSameNetwork(later, { ...later, chains: [{ ...added, gasLimit: 2n }] }))
  assert.ok(!isSameNetwork(later, { ...later, chains: [{ ...added, slotMs: 500n }] }))
  assert.equal(sealOf(later, added, 4n), genesisTimeMs + 81_000n)
  assert.deepEqual(withChainsOf(network, later).chains, [...network.chains, added])
  await checkReceipt(later, await receiptWith(), { txs })
})

test('an EVM chain is asked for the nonce of a sender, which waits for no execution', async (t) => {
  const blocks: unknown[] = []
  const url = await serveMethods(t, {
    keelhaul_network: () => ({ ...network, chains: network.chains.map((chain) => ({ ...chain, engine: 'evm' })) }),
    keelhaul_slots: () => [],
    eth_getTransactionCount: (_: string, block: unknown) => {
      blocks.push(block)
      return 'malformed'
    },
  })
  const { keelhaul } = createClient({ account, transport: http(url) }).extend(keelhaulActions())
  await assert.rejects(keelhaul.send({ calls: [{ chain: '1', to: zeroAddress, gas: 21_000n }] }), { reason: 'malformed' })
  assert.deepEqual(blocks, [{ blockNumber: 'pending', isSender: true }])
})
