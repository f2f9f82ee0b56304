import { type KeelhaulError, keelhaulActions } from '@keelhaul/sdk'
import assert from 'node:assert/strict'
import { test } from 'node:test'
import { createClient, type Hex, http, type LocalAccount, zeroAddress } from 'viem'
import { nameBlocks } from '../src/blocks.js'
import { clientOf, genesisTimeMs, good, network, signer, txs } from './mock-network.js'
import { readCases, scripted, serveMethods } from './support.js'

type Row = [bigint, bigint, bigint]
type Case = {
  name: string
  want: Row[]
  afterMs?: bigint
  expiresAtMs?: bigint
  openBlock?: bigint
  hasNoLeader?: boolean
  isUndated?: boolean
  chains?: bigint[]
  blocks?: Row[]
}
type Copy = { blocks: { min: Hex; max: Hex }[] }

const rangesOf = (rows: Row[]) => rows.map(([chainId, min, max]) => ({ chainId, min: min || undefined, max: max || undefined }))

/** Returns the slots of a gateway at which this block of every chain has just opened. */
const slotsAt = (openBlock: bigint) =>
  network.chains.map(({ chainId }) => ({
    ...{ chainId, openBlock, gasLeft: 0n, accepting: true, minGasPrice: 0n, suggestedGasPrice: 0n, maxPenalty: 0n, openSinceMs: 0n },
    timeMs: BigInt(Date.now()),
    closedUntilMs: genesisTimeMs + (openBlock - 1n) * network.slotMs + 100n,
  }))

// At the reading, the sequencers' clock shows 700 s, and block 41 of chain 1 closes in 500 ms. Chain 2 has slots of 500 ms, and chain 3 of 12 s.
test('the client names the blocks that its caller leaves out', () => {
  const chains = [2000n, 500n, 12_000n].map((slotMs, i) => ({ name: '', chainId: BigInt(i + 1), gasLimit: 0n, baseFee: 0n, offsetMs: 0n, slotMs }))
  for (const c of readCases<Case>('blocks.json')) {
    const times = { accepting: !c.hasNoLeader, timeMs: 700_000n, closedUntilMs: genesisTimeMs + 81_500n, openSinceMs: 0n }
    const slots = [c.openBlock ?? 41n, 164n, 7n].map((openBlock, i) => ({ chainId: BigInt(i + 1), openBlock, ...times }))
    const options = { blocks: rangesOf(c.blocks ?? []), expiresAtMs: c.expiresAtMs }
    const naming = { chainIds: c.chains ?? [1n], sentMs: Number(c.afterMs ?? 0), isDated: !c.isUndated }
    assert.deepEqual(nameBlocks({ ...network, chains }, { slots, arrivedMs: 0 }, options, naming).blocks, rangesOf(c.want), c.name)
  }
})

test('a request without options has the same blocks in every copy', async (t) => {
  const [copies, answer] = [[] as Copy[], scripted('outcome_unknown', 'unavailable', 'expired')]
  const keelhaul = await clientOf(t, {
    keelhaul_slots: () => slotsAt(41n + 10n * BigInt(copies.length)),
    keelhaul_promise: (copy: Copy) => copies.push(copy) && answer(),
  })
  await assert.rejects(keelhaul.promise({ txs }), { reason: 'expired' })
  assert.deepEqual(copies, [copies[0], copies[0], copies[0]])
  assert.ok(copies[0]?.blocks.every(({ min, max }) => Number(min) === 41 && Number(max) >= 48 && Number(max) < 60))
})

test('a refused bundle is repeated with the blocks that it is bound to', async (t) => {
  const copies: Copy[] = []
  const url = await serveMethods(t, {
    keelhaul_network: () => network,
    keelhaul_slots: () => slotsAt(41n),
    eth_getTransactionCount: () => '0x0',
    keelhaul_promise: (copy: Copy) => copies.push(copy) && 'block_full',
  })
  const { keelhaul } = createClient({ account: signer, transport: http(url) }).extend(keelhaulActions())
  const refusal = await keelhaul.send({ calls: ['1', '2'].map((chain) => ({ chain, to: zeroAddress })) }).catch((error) => error)
  for (let i = 0; i < 2; i++) await assert.rejects(keelhaul.promise({ txs: refusal.txs }), { reason: 'block_full' })
  assert.equal(copies[0]?.blocks.length, 2)
  assert.deepEqual(copies, [copies[0], copies[0], copies[0]])
})

test('a repeat gets a promise that is older than its own blocks', async (t) => {
  await (await clientOf(t, { keelhaul_slots: () => slotsAt(50n), keelhaul_promise: () => good })).promise({ txs })
})

test('a bundle whose signer takes longer than its blocks is signed once more', async (t) => {
  let skippedMs = 0
  for (const clock of [Date, performance]) {
    const now = clock.now.bind(clock)
    t.mock.method(clock, 'now', () => now() + skippedMs)
  }
  const signTransaction: LocalAccount['signTransaction'] = (tx) => {
    skippedMs += 20_000
    return signer.signTransaction(tx)
  }
  const openBlock = () => 41n + BigInt(skippedMs / 2000)
  const url = await serveMethods(t, {
    keelhaul_network: () => network,
    keelhaul_slots: () => slotsAt(openBlock()),
    eth_getTransactionCount: () => '0x0',
    keelhaul_promise: ({ blocks }: Copy) => (blocks.some(({ max }) => BigInt(max) < openBlock()) ? 'expired' : 'block_full'),
  })
  const { keelhaul } = createClient({ account: { ...signer, signTransaction }, transport: http(url) }).extend(keelhaulActions())
  await assert.rejects(keelhaul.send({ calls: ['1', '2'].map((chain) => ({ chain, to: zeroAddress })) }), { reason: 'block_full' })
})

test('an absent nonce is not read as zero', async (t) => {
  const keelhaul = await clientOf(t, { keelhaul_getReceipt: () => ({ error: { data: { reason: 'nonce_too_low', chainId: '0x1' } } }) })
  await assert.rejects(keelhaul.getReceipt({ requestId: good.promise.requestId }), (error: KeelhaulError) => {
    return error.reason === 'nonce_too_low' && !('expectedNonce' in error)
  })
})

test('only a promise whose legs have all missed is called broken', async (t) => {
  for (const [fate, stage] of [['missed', 'broken'], ['open', 'paid'], ['landed', 'paid']]) {
    const legs = good.promise.legs.map((_: unknown, i: number) => (i === 0 ? fate : 'missed'))
    const status = { stage: 'broken', paid: '0x1', legs, receipt: { promise: good.promise } }
    const keelhaul = await clientOf(t, { keelhaul_getTransactionStatus: () => status })
    assert.equal((await keelhaul.getTransactionStatus({ hash: good.promise.legs[0].txHash }))?.stage, stage)
  }
})
