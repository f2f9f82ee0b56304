import './virtual-clock.js'
import {
  type Call,
  keelhaulActions,
  type Network,
  type Reason,
  requestId,
  serializeReceipt,
} from '@keelhaul/sdk'
import assert from 'node:assert/strict'
import { json } from 'node:stream/consumers'
import { describe, type TestContext, test } from 'node:test'
import {
  createClient,
  type Hex,
  http,
  keccak256,
  parseGwei,
  parseTransaction,
  toHex,
  zeroAddress,
  zeroHash,
} from 'viem'
import { generatePrivateKey, privateKeyToAccount } from 'viem/accounts'
import { uniqueFees } from '../src/fees.js'
import { sleep } from '../src/pacing.js'
import { serve, sign } from './support.js'

const baseFee = parseGwei('0.1')
const gwei = parseGwei('1')
const signer = privateKeyToAccount(generatePrivateKey())
const account = privateKeyToAccount(generatePrivateKey())

type Offer = { nonce: number; value: bigint; gas: bigint; price: bigint }

/** A fake gateway for one sender on Ferrow, which checks nonces and prices. */
class Market {
  readonly offered: Offer[] = []
  readonly promised: Offer[] = []
  /** How often `keelhaul_slots` was called. */
  quotes = 0
  /** The refusal of too low a price. */
  reason: Reason = 'underpriced'
  private readonly network: Network = {
    domain: { chainId: 9n, salt: zeroHash },
    signers: [signer.address],
    genesisTimeMs: BigInt(Date.now()),
    slotMs: 2000n,
    settlementBlockMs: 1000n,
    penaltyMultiple: 10n,
    maxPenalty: 10n ** 18n,
    graceBlocks: 30n,
    claimWindow: 300n,
    chains: ['ferrow', 'joined'].map((name, i) => ({ name, chainId: BigInt(i + 1), gasLimit: 0n, baseFee, offsetMs: 0n })),
    settlement: null,
  }

  constructor(
    public minimum: (nonce: number) => bigint,
    /** The suggested price. If it is not set, `keelhaul_slots` fails. */
    public suggested?: bigint,
  ) {}

  async connect(t: TestContext) {
    const url = await serve(t, async (request, response) => {
      const answers = []
      for (const { id, method, params } of (await json(request)) as {
        id: number
        method: string
        params: [{ txs: [Hex] }]
      }[])
        answers.push({ id, ...(await this.answer(method, params)) })
      response.end(JSON.stringify(answers, (_, value) => (typeof value === 'bigint' ? toHex(value) : value)))
    })
    const { keelhaul } = createClient({ account, transport: http(url) }).extend(keelhaulActions())
    const send = (call: Partial<Call> = {}) => keelhaul.send({ calls: [{ chain: 'ferrow', to: zeroAddress, ...call }] })
    return { keelhaul, send }
  }

  private async answer(method: string, params: [{ txs: [Hex] }]) {
    if (method === 'keelhaul_network') return { result: this.network }
    if (method === 'eth_getTransactionCount') return { result: toHex(this.promised.length) }
    if (method === 'keelhaul_promise') return this.promise(params[0].txs[0])
    this.quotes++
    if (!this.suggested) return refusal('rate_limited')
    return {
      result: [
        {
          chainId: 1n,
          openBlock: 1n,
          gasLeft: 2n,
          accepting: true,
          minGasPrice: 7n,
          suggestedGasPrice: this.suggested,
          timeMs: 0n,
          closedUntilMs: 0n,
          openSinceMs: 0n,
          maxPenalty: 9n,
        },
      ],
    }
  }

  private async promise(tx: Hex) {
    const { nonce = 0, value = 0n, gas = 0n, maxFeePerGas = 0n, maxPriorityFeePerGas = 0n } = parseTransaction(tx)
    const price = maxFeePerGas < baseFee + maxPriorityFeePerGas ? maxFeePerGas : baseFee + maxPriorityFeePerGas
    const offer = { nonce, value, gas, price }
    this.offered.push(offer)
    if (nonce !== this.promised.length) return refusal('nonce_too_high', { expectedNonce: toHex(this.promised.length) })
    if (price < this.minimum(nonce)) return refusal(this.reason, { minGasPrice: this.minimum(nonce) })
    this.promised.push(offer)
    const txHash = keccak256(tx)
    const receipt = await sign(signer, this.network.domain, {
      sequence: 1n,
      requestId: requestId([txHash]),
      beneficiary: account.address,
      penalty: 10n * gas * price,
      deadline: 32n,
      legs: [{ chainId: 1n, blockNumber: 1n, position: 0, txHash }],
    })
    return { result: serializeReceipt(receipt) }
  }
}

function refusal(reason: Reason, data = {}) {
  return { error: { message: reason, data: { reason, chainId: 1n, ...data } } }
}

const flat = (price: bigint) => () => price

describe('repricing', () => {
  // Each call ends in the price that it paid, or in the reason for refusing it.
  const cases: [string, Market, Partial<Call>[], (bigint | Reason)[]][] = [
    ['an uncongested chain costs the base fee', new Market(flat(baseFee), baseFee), [{}], [baseFee]],
    ['the suggestion is followed', new Market(flat(gwei), 4n * gwei), [{}], [4n * gwei]],
    [
      'a suggestion is capped at the ceiling',
      new Market(flat(gwei), 4n * gwei),
      [{ maxGasPrice: 2n * gwei }],
      [2n * gwei],
    ],
    ['a refusal sets the price if there is no suggestion', new Market(flat(2n * gwei)), [{}], [3n * gwei]],
    [
      'requests behind a refusal follow in order',
      new Market((nonce) => (nonce ? 2n * gwei : baseFee), baseFee),
      [{}, {}, {}],
      [baseFee, 3n * gwei, 3n * gwei],
    ],
    [
      'a price that keeps rising is followed',
      new Market((nonce) => (2n * gwei) << BigInt(nonce), baseFee),
      [{}, {}, {}],
      [3n * gwei, 6n * gwei, 12n * gwei],
    ],
    [
      'a tip is kept behind a refusal',
      new Market(flat(2n * gwei), baseFee),
      [{}, { tip: 2n * gwei - baseFee }],
      [3n * gwei, 2n * gwei],
    ],
    [
      'a tip is never raised',
      new Market(flat(2n * gwei), 4n * gwei),
      [{ tip: 0n }, {}],
      ['underpriced', 'nonce_too_high'],
    ],
    ['headroom stops at the ceiling', new Market(flat(2n * gwei), baseFee), [{ maxGasPrice: 2n * gwei }], [2n * gwei]],
    [
      'a price above the ceiling is not paid',
      new Market(flat(2n * gwei), baseFee),
      [{}, { maxGasPrice: gwei }, {}],
      [3n * gwei, 'underpriced', 'nonce_too_high'],
    ],
    ['no gateway gets over 1,000 base fees unasked', new Market(flat(gwei), 9000n * gwei), [{}], [1000n * baseFee]],
    [
      'a price above the default ceiling is not paid',
      new Market(flat(1000n * baseFee + 1n), baseFee),
      [{}],
      ['underpriced'],
    ],
  ]
  for (const [name, market, calls, expected] of cases)
    test(name, async (t) => {
      const { send } = await market.connect(t)
      const outcomes = await Promise.allSettled(calls.map((call, i) => send({ ...call, value: BigInt(i) })))
      const ends = outcomes.map((outcome, i) =>
        outcome.status === 'fulfilled' ? market.promised[i]?.price : outcome.reason.reason,
      )
      assert.deepEqual(ends, expected)
      for (const { nonce, value } of market.offered)
        assert.equal(nonce, Number(value), 'a call with two nonces could be included twice')
    })
})

test('a pipeline goes on after a price that it will not pay', async (t) => {
  const { send } = await new Market(flat(gwei), baseFee).connect(t)
  await assert.rejects(send({ maxGasPrice: baseFee }), { reason: 'underpriced', chainId: 1n, minGasPrice: gwei })
  await send()
})

test('a request pays the price at which one chain alone buys its penalty, and no more', async (t) => {
  const quoted = 1_428_571_428_572n // 21,000 gas at this price buy 0.3 ether.
  const cases = [[quoted, undefined, [quoted]], [quoted + 1n, undefined, []], [quoted, quoted - 1n, []]] as const
  for (const [demanded, maxGasPrice, paid] of cases) {
    const market = new Market(flat(demanded), baseFee)
    const { keelhaul } = await market.connect(t)
    const calls = [{ chain: 'ferrow', to: zeroAddress, maxGasPrice }, { chain: 'joined', to: zeroAddress }]
    // The market's receipt lacks the second leg, so the call fails in any case.
    await assert.rejects(keelhaul.send({ calls, penalty: 3n * 10n ** 17n, bind: false }))
    assert.deepEqual(market.promised.map(({ price }) => price), paid)
  }
})

test('the price of a new account is paid up to the ceiling', async (t) => {
  const market = new Market(flat(gwei), baseFee)
  market.reason = 'account_limit'
  const { send } = await market.connect(t)
  await assert.rejects(send({ maxGasPrice: baseFee }), { reason: 'account_limit', minGasPrice: gwei })
  await send()
})

test('suggestions are asked for only when they may be wrong', async (t) => {
  t.mock.timers.enable({ apis: ['Date'], now: Date.now() })
  t.mock.method(performance, 'now', () => Date.now()) // Otherwise the machine would seem to have slept.
  const market = new Market(flat(baseFee), baseFee)
  const { send } = await market.connect(t)
  async function sendAfter(ms: number, price: bigint, quotes: number) {
    t.mock.timers.tick(ms)
    await send()
    assert.deepEqual([market.promised.at(-1)?.price, market.quotes], [price, quotes])
  }
  await sendAfter(0, baseFee, 1)
  await sendAfter(20_000, baseFee, 1)
  Object.assign(market, { minimum: flat(gwei), suggested: 5n * gwei })
  await sendAfter(0, 5n * gwei, 2)
  Object.assign(market, { minimum: flat(baseFee), suggested: baseFee })
  await sendAfter(1_999, 5n * gwei, 2)
  await sendAfter(1, baseFee, 3)
})

test("the default gas covers EIP-7623's floor", async (t) => {
  const market = new Market(flat(baseFee), baseFee)
  const { send } = await market.connect(t)
  await send({ data: '0xc0ffee00' })
  assert.equal(market.promised[0]?.gas, 21_130n)
})

test('slots have prices', async (t) => {
  const { keelhaul } = await new Market(flat(baseFee), 8n).connect(t)
  const slot = {
    chainId: 1n,
    openBlock: 1n,
    gasLeft: 2n,
    accepting: true,
    minGasPrice: 7n,
    suggestedGasPrice: 8n,
    timeMs: 0n,
    closedUntilMs: 0n,
    openSinceMs: 0n,
    maxPenalty: 9n,
  }
  assert.deepEqual(await keelhaul.getSlots(), [slot])
})

test('an equal call is another transaction', async (t) => {
  const market = new Market(flat(baseFee), baseFee)
  const ids = new Set()
  for (let i = 0; i < 2; i++) {
    market.promised.length = 0 // The promise has broken, so its nonce is free again.
    const { send } = await market.connect(t)
    ids.add((await send()).promise.requestId)
    assert.equal(market.promised[0]?.price, baseFee)
  }
  assert.equal(ids.size, 2, 'the second payment would get the receipt of the first')
})

test('send copies its arguments', async (t) => {
  const market = new Market(flat(baseFee), baseFee)
  const { keelhaul } = await market.connect(t)
  const call = { chain: 'ferrow', to: zeroAddress, value: 1n }
  const sent = keelhaul.send({ calls: [call] })
  call.value = 2n
  await sent
  assert.equal(market.promised[0]?.value, 1n)
})

test('send goes on after the account has sent a transaction in another way', async (t) => {
  const market = new Market(flat(baseFee), baseFee)
  const { send } = await market.connect(t)
  await send()
  await sleep(0)
  market.promised.push({ nonce: 1, value: 0n, gas: 21_000n, price: baseFee })
  await send()
})

test('a bad call fails alone, and with a reason', { timeout: 30_000 }, async (t) => {
  const { keelhaul, send } = await new Market(flat(baseFee), baseFee).connect(t)
  await Promise.all([
    send(JSON.parse('{"data": null}')),
    assert.rejects(keelhaul.send(JSON.parse('{}')), { reason: 'malformed' }),
    assert.rejects(send({ to: '0x12' }), { reason: 'malformed' }),
    assert.rejects(send({ data: `0x${'00'.repeat(1 << 20)}` }), { reason: 'too_large' }),
    send(),
  ])
})

test('a burst lets other work run while it is signed', async (t) => {
  const { keelhaul } = await new Market(flat(baseFee), baseFee).connect(t)
  const turns = new Set()
  let turn = 0
  const ticker = setInterval(() => turn++, 0)
  t.after(() => clearInterval(ticker))
  const slowSigner: typeof account = {
    ...account,
    signTransaction(transaction) {
      turns.add(turn)
      for (const until = performance.now() + 20; performance.now() < until; );
      return account.signTransaction(transaction)
    },
  }
  const calls = [{ chain: 'ferrow', to: zeroAddress }]
  await Promise.all(Array.from({ length: 10 }, () => keelhaul.send({ calls, account: slowSigner })))
  assert.ok(turns.size >= 5, `ten signatures took ${turns.size} turns of the event loop`)
})

test('a bundle is repriced although one leg has a tip', async (t) => {
  const market = new Market(flat(gwei), baseFee)
  const { keelhaul } = await market.connect(t)
  // The market prices only a request's first leg. Its receipt lacks the second, so only the offers count here.
  const call = { chain: 'ferrow', to: zeroAddress }
  await keelhaul.send({ calls: [call, { ...call, tip: 0n }] }).catch(() => {})
  assert.equal(market.promised.length, 1)
})

test('options of the wrong type get a receipt, or are refused before the payment', async (t) => {
  const market = new Market(flat(baseFee), baseFee)
  const { keelhaul } = await market.connect(t)
  const sendWith = (options: object) => keelhaul.send({ calls: [{ chain: 'ferrow', to: zeroAddress }], ...options })
  const sendable = [{ salt: null }, { maxBlocksAhead: 3n }, { minPenalty: 1 }]
  const unsendable = [{ salt: 1n }, { maxBlocksAhead: 1.5 }, { minPenalty: -1n }]
  await Promise.all([
    ...sendable.map(sendWith),
    ...unsendable.map((options) => assert.rejects(sendWith(options), { reason: 'malformed' })),
  ])
  assert.equal(market.promised.length, sendable.length)
})

test('an overstated base fee does not raise a tip', () => {
  const baseFee = 1n << 55n
  const { maxPriorityFeePerGas } = uniqueFees(baseFee + gwei, { name: 'ferrow', chainId: 1n, gasLimit: 0n, offsetMs: 0n, baseFee })
  assert.ok(maxPriorityFeePerGas < gwei + (1n << 24n))
})
