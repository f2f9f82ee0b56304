import {
  checkReceipt,
  hashBatch,
  hashPromise,
  InvalidReceiptError,
  type Network,
  parseReceipt,
  requestId,
  type Statement,
  serializeReceipt,
  verifyReceipt,
  verifyReceiptAsOf,
} from '@keelhaul/sdk'
import assert from 'node:assert/strict'
import { describe, test } from 'node:test'
import { concat, type Hex, keccak256, zeroAddress, zeroHash } from 'viem'
import { clientOf, domain, genesisTimeMs, good, hasFlaw, network, signer, txs, vectors } from './mock-network.js'
import { scripted, sign } from './support.js'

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

test('a new receipt is not accepted on the word of an old list of signers', async () => {
  const { promise } = parseReceipt(good)
  const saved = { ...network, settlement: { number: 0n, timeMs: genesisTimeMs - 1000n * network.settlementBlockMs } }
  const receipt = await sign(signer, domain, { ...promise, deadline: promise.deadline + 1000n })
  assert.deepEqual(await checkReceipt(saved, receipt, { txs }), { asOfBlock: 0n, needsNewerNetwork: true })
  assert.deepEqual(await verifyReceiptAsOf(network, parseReceipt(good)), { asOfBlock: 80n, needsNewerNetwork: false })
  await assert.rejects(checkReceipt(saved, receipt, { txs }, Date.now()), /newer network/)
})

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
