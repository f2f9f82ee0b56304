import { bindBundle, type KeelhaulError, serializeReceipt, type Withdrawal } from '@keelhaul/sdk'
import assert from 'node:assert/strict'
import { describe, test } from 'node:test'
import { type Address, type Hash, type Hex, keccak256, parseTransaction, zeroHash } from 'viem'
import { generatePrivateKey, privateKeyToAccount } from 'viem/accounts'
import { isBound } from '../src/bundle.js'
import { domain, network as described, signer, txs } from './mock-network.js'
import { readCases, scripted, sign } from './support.js'
import { chainId, connect, endOf, slowly, TinyNetwork } from './tiny-network.js'

type Keelhaul = ReturnType<typeof connect>

const [to, another]: [Address, Address] = [`0x${'01'.repeat(20)}`, `0x${'02'.repeat(20)}`]
const seven = { chain: '1', amount: 7n }
const payment = { chainId: Number(chainId), to, value: 7n, gas: 21_000n, maxFeePerGas: 10n ** 8n }

/** For each kind of call, a function that makes the first attempt, and returns its error and the repeat that the documents name. */
const kindsOfCall: Record<string, (keelhaul: Keelhaul) => Promise<[KeelhaulError | undefined, () => Promise<unknown>]>> = {
  async request(keelhaul) {
    const error = await endOf(keelhaul.send({ calls: [{ chain: '1', to, value: 7n }] }))
    return [error, () => keelhaul.promise({ txs: error?.txs ?? [] })]
  },
  async withdrawal(keelhaul) {
    const error = await endOf(keelhaul.withdraw(seven))
    return [error, () => keelhaul.withdraw({ ...seven, nonce: error?.expectedNonce })]
  },
  async payout(keelhaul) {
    const error = await endOf(keelhaul.payout(seven))
    return [error, () => keelhaul.payout({ ...seven, nonce: error?.expectedNonce })]
  },
  async replacement(keelhaul) {
    const given = [await signer.signTransaction({ ...payment, nonce: 0 })]
    const onSigned = ({ txs }: { txs: readonly Hex[] }) => void given.push(...txs)
    const replace = () => keelhaul.replace({ txs: given, calls: [{ chain: '1', to: another, value: 7n }], onSigned, signal: AbortSignal.timeout(5_000) })
    return [await endOf(replace()), replace]
  },
}

describe('a lost answer stays unknown until a refusal rules out every copy', { concurrency: true }, () => {
  for (const row of readCases<Record<string, string>>('unknown-outcomes.json'))
    for (const [kind, call] of Object.entries(kindsOfCall))
      test(`${kind}: ${row.message ?? row.answer}`, async (t) => {
        const network = new TinyNetwork()
        network.refuseWrites(slowly('outcome_unknown'))
        const [first, again] = await call(connect(await network.serve(t)))
        assert.equal(first?.reason, 'outcome_unknown', first?.message)
        const answer = slowly({ error: { message: row.message ?? row.answer, data: { reason: row.answer } } })
        network.refuseWrites(answer)
        if (row.ofEveryMethod) network.refusals = { '*': answer }
        const error = await endOf(again())
        assert.equal(error?.reason, row[kind], error?.message)
      })
})

describe('the repeat of a lost answer finds its own effect, and no equal one', { concurrency: true }, () => {
  for (const [kind, call] of Object.entries(kindsOfCall)) {
    test(`${kind}: its own`, async (t) => {
      const network = Object.assign(new TinyNetwork(), { isLossy: true })
      const [first, again] = await call(connect(await network.serve(t)))
      network.isLossy = false
      if (first) await again()
      assert.equal(network.landed.length + network.payouts.length, 1)
    })
    for (const isLossy of [false, true])
      test(`${kind}: an equal call, lost too: ${isLossy}`, async (t) => {
        const network = new TinyNetwork()
        network.refuseWrites(slowly('outcome_unknown'))
        const keelhaul = connect(await network.serve(t))
        const [, first] = await call(keelhaul)
        Object.assign(network, { refusals: {}, isLossy })
        const [ofSecond, second] = await call(keelhaul)
        network.isLossy = false
        await assert.rejects(first(), { reason: 'nonce_too_low' })
        if (ofSecond) await second()
        assert.equal(network.landed.length + network.payouts.length, 1)
      })
    test(`${kind}: it passes a gateway of an older release`, async (t) => {
      const network = new TinyNetwork()
      const refusal = (message: string) => () => ({ error: { message, data: { reason: 'malformed' } } })
      const old = await network.serve(t, {
        keelhaul_promise: refusal(`malformed: "result" is unknown; a request's options are blocks`),
        keelhaul_payout: refusal('malformed: the method takes at most 2 parameters, not 3'),
      })
      assert.ifError((await call(connect(old, await network.serve(t))))[0])
    })
  }
})

test('an objection settles only copies with its terms', async (t) => {
  const network = new TinyNetwork()
  const keelhaul = connect(await network.serve(t))
  for (const beneficiary of [undefined, to, to]) {
    network.refuseWrites(slowly(beneficiary ? 'unauthorized_beneficiary' : 'outcome_unknown'))
    await assert.rejects(keelhaul.promise({ txs, beneficiary }), { reason: 'outcome_unknown' })
  }
})

test('another client tells a withdrawal by its tag', async (t) => {
  const network = new TinyNetwork()
  const url = await network.serve(t)
  network.refuseWrites(slowly('outcome_unknown'))
  const [lost, equal] = await Promise.all([1, 2].map(() => endOf(connect(url).withdraw(seven))))
  const repeat = (error?: KeelhaulError) => connect(url).withdraw({ ...seven, nonce: error?.expectedNonce, tag: error?.tag })
  network.refusals = { '*': 'rate_limited' }
  await assert.rejects(repeat(lost), { reason: 'outcome_unknown', tag: lost?.tag })
  network.refuseWrites('chain_lagging')
  await assert.rejects(repeat(lost), { reason: 'outcome_unknown' })
  network.refuseWrites()
  const made = await repeat(lost)
  assert.equal((await repeat(lost)).txHash, made.txHash)
  await assert.rejects(repeat(equal), { reason: 'nonce_too_low' })
  const wait = (tag?: bigint) => connect(url).waitForWithdrawal({ withdrawal: { ...made, txHash: zeroHash, receipt: undefined, tag } })
  assert.equal((await wait(lost?.tag)).txHash, made.txHash)
  await assert.rejects(wait(equal?.tag), { reason: 'nonce_too_low' })
})

test('a withdrawal that has expired is signed anew', async (t) => {
  const network = new TinyNetwork()
  network.refuseWrites(slowly('outcome_unknown'))
  const keelhaul = connect(await network.serve(t, { keelhaul_promise: scripted('expired', 'insufficient_funds') }))
  const nonce = (await endOf(keelhaul.withdraw(seven)))?.expectedNonce
  network.refuseWrites()
  await assert.rejects(keelhaul.withdraw({ ...seven, nonce }), { reason: 'insufficient_funds' })
})

test('a withdrawal with little cover is made', async (t) => {
  const network = Object.assign(new TinyNetwork(), { penalty: 0n })
  assert.equal((await connect(await network.serve(t)).withdraw(seven)).receipt?.promise.penalty, 0n)
})

describe('a withdrawal of own ether counts those that are not final', { concurrency: true }, () => {
  for (const [amount, reason] of [[3n, undefined], [4n, 'insufficient_funds']] as const)
    test(`${amount} wei`, async (t) => {
      const network = new TinyNetwork()
      let looks = 0 // The first withdrawal is final at the third.
      const keelhaul = connect(await network.serve(t, {
        keelhaul_getWithdrawals: () => ({ available: looks < 3 ? 10n : 3n, redeemable: looks < 3 ? 10n : 3n, prunedUpTo: 0n, withdrawals: [] }),
        eth_getTransactionCount: (_: Address, block: unknown) => (block === 'finalized' && ++looks < 3 ? 0n : BigInt(network.landed.length)),
      }))
      await keelhaul.withdraw(seven)
      assert.equal((await endOf(keelhaul.withdraw({ ...seven, amount })))?.reason, reason)
      assert.equal(network.asked.length, reason ? 1 : 2)
    })
})

describe('a wait ends only in a finding, or as unknown', { concurrency: true }, () => {
  const outages = ['sender_recovering', 'chain_lagging', 'rate_limited', 'overloaded', 'unavailable', 'outcome_unknown']
  for (const reason of new Set(readCases<{ answer: string }>('unknown-outcomes.json').map(({ answer }) => answer)))
    test(reason, async (t) => {
      const withdrawal: Withdrawal = { ...seven, account: signer.address, nonce: 0n, txHash: zeroHash, credited: 0n, status: 'sent' }
      const listing = (...withdrawals: object[]) => ({ available: 0n, prunedUpTo: 0n, withdrawals })
      const keelhaul = connect(await new TinyNetwork().serve(t, {
        keelhaul_getWithdrawals: scripted(listing(), listing({ ...withdrawal, status: 'credited', blockNumber: 1n })),
        eth_getTransactionCount: () => slowly(reason),
        keelhaul_getPayouts: () => reason,
      }))
      const error = await endOf(keelhaul.waitForWithdrawal({ withdrawal }))
      assert.equal(error?.reason, outages.includes(reason) ? undefined : 'outcome_unknown', error?.message)
      const payout = { hash: zeroHash, account: to, nonce: 0n, chainId, to, amount: 1n, status: 'pending' } as const
      if (!outages.slice(2).includes(reason)) await assert.rejects(keelhaul.waitForPayout({ payout }), { reason: 'outcome_unknown' })
    })
})

/** client/renew_test.go describes the fields. */
type Renewal = { name: string; senders: ('own' | 'other')[]; bySend?: boolean; hasNoTerms?: boolean; given: bigint[]; promised?: string[]; otherHasLanded?: boolean; call?: string; sent: bigint; reason?: string }

describe('a renewal sends no part of a bundle alone', { concurrency: true }, () => {
  for (const c of readCases<Renewal>('renewals.json'))
    test(c.name, async (t) => {
      const [network, accounts, nonces] = [new TinyNetwork(), { own: signer, other: privateKeyToAccount(generatePrivateKey()) }, { own: 0, other: 0 }]
      const legs = c.senders.map((sender) => ({ from: accounts[sender].address, tx: { ...payment, nonce: nonces[sender]++ } }))
      const refused = async () => connect(await new TinyNetwork().serve(t, { keelhaul_promise: () => 'expired' })).send({ calls: legs.map(() => ({ chain: '1', to })) })
      const byHand = () => Promise.all(bindBundle(legs, c.hasNoTerms ? {} : { expiresAtMs: 1 }).txs.map((tx, i) => accounts[c.senders[i] ?? 'own'].signTransaction(tx)))
      const signed = c.bySend ? ((await endOf(refused()))?.txs ?? []) : await byHand()
      const hashes = signed.map((tx) => keccak256(tx))
      const promised = hashes.map((txHash, position) => ({ chainId, blockNumber: 41n, position, txHash }))
      const broken = await sign(signer, domain, { sequence: 1n, requestId: zeroHash, beneficiary: signer.address, penalty: 1n, deadline: 112n, legs: promised })
      const keelhaul = connect(await network.serve(t, {
        eth_getTransactionCount: (sender: Address) => BigInt(sender === signer.address ? network.landed.length : !!c.otherHasLanded),
        eth_getTransactionReceipt: (hash: Hash) => (network.find(hash) || (c.otherHasLanded && hash === hashes.at(-1)) ? { blockNumber: 41n } : null),
        keelhaul_getTransactionStatus: () => (c.promised ? { stage: 'paid', paid: 1n, legs: c.promised, receipt: serializeReceipt(broken) } : null),
      }))
      const txs = c.given.map((i) => signed[Number(i)] as Hex)
      const calls = c.call === 'calls' ? [{ chain: '1', to }] : undefined
      const error = await endOf(c.call === 'cancel' ? keelhaul.cancel({ txs }) : keelhaul.replace({ txs, calls }))
      assert.deepEqual([error?.reason, network.asked.length], [c.reason, Number(c.sent)], error?.message)
      assert.ok(c.call || network.asked.every(isBound))
    })
})

test('a renewed bundle can be renewed again by another client', async (t) => {
  const url = await new TinyNetwork().serve(t, { keelhaul_promise: () => 'insufficient_funds' })
  let txs = (await endOf(connect(url).send({ calls: [1, 2, 3].map(() => ({ chain: '1', to })) })))?.txs ?? []
  for (let renewals = 0; renewals < 3; renewals++) {
    const error = await endOf(connect(url).replace({ txs, onSigned: (request) => void (txs = [...request.txs]) }))
    assert.equal(error?.reason, 'insufficient_funds', error?.message)
  }
})

test('no counterparty can make one side of a swap pass for a whole bundle', () => {
  const leg = (from: Address, maxFeePerGas: bigint) => ({ from, tx: { ...payment, maxFeePerGas } })
  assert.throws(() => bindBundle([leg(to, 0x4b6565n - 5n), leg(to, 5n), leg(another, 9n)]), { reason: 'malformed' })
})

test('a renewal keeps the terms that its client has bound', async (t) => {
  const network = new TinyNetwork()
  network.refuseWrites('expired')
  const keelhaul = connect(await network.serve(t))
  const terms = { beneficiary: another, minPenalty: 7n }
  const error = await endOf(keelhaul.send({ calls: [{ chain: '1', to }], ...terms }))
  network.refuseWrites()
  const renewed: object[] = []
  await keelhaul.replace({ txs: error?.txs ?? [], onSigned: ({ beneficiary, minPenalty }) => void renewed.push({ beneficiary, minPenalty }) })
  assert.deepEqual(renewed, [terms])
})

test("a renewal of one missed leg keeps its bundle's beneficiary, and demands no penalty", async (t) => {
  const network = new TinyNetwork()
  let status: unknown = null
  const gateway = await network.serve(t, { keelhaul_getTransactionStatus: () => status })
  const [keelhaul, terms] = [connect(gateway), { beneficiary: another, minPenalty: 7n }]
  const receipt = await keelhaul.send({ calls: [{ chain: '1', to }, { chain: '1', to }], ...terms })
  const txs = network.landed.slice(1)
  status = { stage: 'paid', paid: 1n, legs: ['landed', 'missed'], receipt: serializeReceipt(receipt) }
  const renewed: object[] = []
  for (const client of [keelhaul, connect(gateway)]) {
    network.landed.length = 1
    await client.replace({ txs, onSigned: ({ beneficiary, minPenalty }) => void renewed.push({ beneficiary, minPenalty }) })
  }
  assert.deepEqual(renewed, [1, 2].map(() => ({ beneficiary: another, minPenalty: undefined })))
})

test('a renewal pays no more than its original for a remembered penalty, unless it is given a limit', async (t) => {
  const network = new TinyNetwork()
  network.refuseWrites('insufficient_funds')
  const [keelhaul, gwei] = [connect(await network.serve(t)), 10n ** 9n]
  const calls = [1, 2].map(() => ({ chain: '1', to, maxGasPrice: gwei }))
  const txs = (await endOf(keelhaul.send({ calls, penalty: 10n ** 17n, minPenalty: 7n })))?.txs ?? []
  const prices: bigint[] = []
  const onSigned = (request: { txs: readonly Hex[] }) => void prices.push(...request.txs.map((tx) => (parseTransaction(tx).maxFeePerGas ?? 0n) / gwei))
  await endOf(keelhaul.replace({ txs, onSigned }))
  await endOf(keelhaul.replace({ txs, onSigned, maxGasPrice: 3n * gwei }))
  assert.deepEqual(prices, [1n, 1n, 3n, 3n])
})

test('a withdrawal pays up to its maxGasPrice', async (t) => {
  const network = new TinyNetwork()
  await connect(await network.serve(t)).withdraw({ chain: '1', amount: 1n, maxGasPrice: 5n }).catch(() => {})
  assert.equal(parseTransaction(network.asked[0] as Hex).maxFeePerGas, 5n)
})

test('each cancellation signs a transaction of its own', async (t) => {
  const keelhaul = connect(await new TinyNetwork().serve(t, { keelhaul_promise: () => 'insufficient_funds' }))
  const txs = [await signer.signTransaction({ ...payment, maxFeePerGas: 540_000_000n, maxPriorityFeePerGas: 500_000_000n })]
  const signed = await Promise.all([1, 2, 3, 4].map(() => keelhaul.cancel({ txs }).catch((error) => error.replacement.txs[0])))
  assert.ok(new Set(signed).size > 2)
})

test('a wait claims a promise whose number a node has lost', async (t) => {
  let isClaimed = false
  const receipt = await sign(signer, domain, { sequence: 1n, requestId: zeroHash, beneficiary: to, penalty: 1n, deadline: 112n, legs: [] })
  const keelhaul = connect(await new TinyNetwork().serve(t, {
    keelhaul_getVerdict: () => (isClaimed ? { status: 'broken', paid: 1n, missedLegs: [], settlementBlock: 90n } : 'lost'),
    keelhaul_claim() {
      isClaimed = true
      return receipt.batch.root
    },
  }))
  assert.equal((await keelhaul.waitForVerdict({ receipt })).status, 'broken')
})

test('the wait for a withdrawal ends in a successor', async (t) => {
  const keelhaul = connect(await new TinyNetwork().serve(t, {
    keelhaul_network: scripted(described, { ...described, domain: { ...domain, salt: zeroHash } }),
    eth_getTransactionCount: () => slowly('unavailable'),
  }))
  const withdrawal: Withdrawal = { ...seven, account: signer.address, nonce: 0n, txHash: zeroHash, credited: 0n, status: 'sent' }
  await assert.rejects(keelhaul.waitForWithdrawal({ withdrawal, signal: AbortSignal.timeout(60_000) }), { reason: 'outcome_unknown' })
})

test('the fates on a removed chain come from the record', async (t) => {
  const tx = await signer.signTransaction({ ...payment, nonce: 0 })
  const receipt = { promise: { legs: [{ txHash: keccak256(tx) }] } }
  const cases = [
    [{ stage: 'final', receipt }, 'landed', 'already_included'],
    [{ stage: 'broken', legs: ['missed'], receipt }, 'missed', 'unknown_chain'],
    ['pruned', 'pruned', 'outcome_unknown'],
  ]
  for (const [status, fate, reason] of cases) {
    const keelhaul = connect(await new TinyNetwork().serve(t, {
      keelhaul_network: () => ({ ...described, chains: described.chains.slice(1), removedChains: described.chains.slice(0, 1) }),
      eth_getTransactionCount: () => 'unknown_chain',
      keelhaul_getTransactionStatus: () => status,
    }))
    assert.deepEqual([...(await keelhaul.getFates({ txs: [tx] })), (await endOf(keelhaul.cancel({ txs: [tx] })))?.reason], [fate, reason])
  }
})

test('a failing gateway does not hide that another has said pruned', async (t) => {
  const gateways = ['pruned', slowly('unavailable')].map((answer) => new TinyNetwork().serve(t, { keelhaul_getTransactionStatus: () => answer }))
  await assert.rejects(connect(...(await Promise.all(gateways))).getTransactionStatus({ hash: zeroHash }), { reason: 'pruned' })
})

test("the fee of a repeat says nothing of another client's withdrawal", async (t) => {
  const network = new TinyNetwork()
  network.refuseWrites('fee_too_low')
  const keelhaul = connect(await network.serve(t))
  const error = await endOf(keelhaul.withdraw({ ...seven, nonce: 0, tag: 3n }))
  assert.deepEqual([error?.reason, error?.expectedNonce, error?.tag], ['outcome_unknown', 0, 3n])
  assert.equal((await endOf(keelhaul.withdraw(seven)))?.reason, 'fee_too_low')
})

test('a renewal keeps a price above the default limit if that buys cover', async (t) => {
  const gwei = 10n ** 9n
  const cases: [bigint, bigint | undefined, boolean][] = [
    [1186n * gwei, undefined, true], [4_761_904_761_905n, undefined, true], [1186n * gwei, 5n * gwei, false], [50_000n * gwei, undefined, false],
  ]
  for (const [price, maxGasPrice, isKept] of cases) {
    const keelhaul = connect(await new TinyNetwork().serve(t, { keelhaul_promise: () => 'insufficient_funds' }))
    const txs = [await signer.signTransaction({ ...payment, maxFeePerGas: price, maxPriorityFeePerGas: price })]
    const renewed = await keelhaul.replace({ txs, ...(maxGasPrice ? { maxGasPrice } : {}) }).catch((error) => error.replacement.txs[0])
    const paid = parseTransaction(renewed).maxFeePerGas ?? 0n
    assert.ok(isKept ? paid === price + 1n : paid <= 5n * gwei, `after ${price} it pays ${paid}`)
  }
})

const legWithFeeCap = (from: Address, nonce: number, feeCap: bigint) => ({ from, tx: { ...payment, nonce, maxFeePerGas: (8n << 24n) + feeCap } })

test('the sides of two swaps do not pass for a whole bundle', async (t) => {
  const swaps = [0x4b6565n - 5n, 5n].map((feeCap, nonce) => bindBundle([legWithFeeCap(signer.address, nonce, feeCap), legWithFeeCap(another, 0, 9n)]))
  const txs = await Promise.all(swaps.map((swap) => signer.signTransaction(swap.txs[0] as typeof payment)))
  const network = new TinyNetwork()
  const error = await endOf(connect(await network.serve(t)).replace({ txs }))
  assert.deepEqual([error?.reason, network.asked.length], ['malformed', 0])
})

test('no part of one side of a swap may pass for a whole bundle', () => {
  const swap = [legWithFeeCap(to, 0, 0x4b6565n - 5n), legWithFeeCap(to, 0, 7n), legWithFeeCap(to, 1, 5n), legWithFeeCap(another, 0, 9n)]
  assert.throws(() => bindBundle(swap), { reason: 'malformed' })
})
