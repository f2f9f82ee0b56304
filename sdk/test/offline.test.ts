import {
  checkReceipt,
  hashBatch,
  hashPromise,
  InvalidReceiptError,
  keelhaulActions,
  type Network,
  parseReceipt,
  type Reason,
  type Statement,
  serializeReceipt,
  verifyReceipt,
} from '@keelhaul/sdk'
import assert from 'node:assert/strict'
import { readFileSync } from 'node:fs'
import { json } from 'node:stream/consumers'
import { describe, type TestContext, test } from 'node:test'
import { createClient, http, toHex, zeroAddress, zeroHash } from 'viem'
import { generatePrivateKey, privateKeyToAccount } from 'viem/accounts'
import { serve, sign } from './support.js'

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
    await checkReceipt(network, receipt, valid, Date.now())
    assert.equal(hashPromise(receipt.promise), valid.promiseHash)
    assert.equal(hashBatch(domain, receipt.batch), valid.batchDigest)
    assert.deepEqual(serializeReceipt(receipt), valid.receipt)
  }
  for (const { why, receipt } of vectors.invalid)
    await assert.rejects(verifyReceipt(network, parseReceipt(receipt)), InvalidReceiptError, why)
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
    ['penalty', { penalty: promise.penalty - 1n }],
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

/**
 * Starts a gateway that answers with each item of `script` in turn, and then repeats the last item. It answers
 * `keelhaul_network` outside the script.
 */
function gateway(t: TestContext, ...script: (Reason | 'crash' | 'silence' | object)[]) {
  return serve(t, async (request, response) => {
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
  for (const call of calls) await assert.rejects(call, { flaw: 'signer' })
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
    ['a refusal resolves an unknown outcome', 'nonce_too_low', ['crash'], ['nonce_too_low']],
    ['a forgery is no receipt', 'invalid_receipt', [vectors.invalid[0].receipt]],
  ]
  for (const [name, reason, ...scripts] of cases)
    test(name, async (t) => {
      const asked = (await connect(t, ...scripts)).promise({ txs })
      if (reason) await assert.rejects(asked, { reason, txs })
      else assert.deepEqual(await asked, parseReceipt(good))
    })
})
