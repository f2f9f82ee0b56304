import { type Address, type Hex, isHex, type LocalAccount } from 'viem'
import { max } from './amounts.js'
import { isTransient, isReason, KeelhaulError } from './errors.js'
import { type Fees, mayPay, type Pricing, uniqueFees, withHeadroom } from './fees.js'
import { minGas } from './gas.js'
import type { Gateways } from './gateways.js'
import type { Network, Rollup } from './network.js'
import { cloneOptions, type Options, refuseUnknown } from './options.js'
import { pacer } from './pacing.js'
import { maxLegs, type Receipt } from './receipt.js'

/** The most requests that may wait in a pipeline. */
const maxQueued = 16_384
/** The most requests in one JSON-RPC batch. It equals the most that a gateway forwards in one frame. */
const maxBatch = 256
/**
 * A JSON-RPC batch takes no further request once it has this many hex digits of call data (4 MiB). The last request may
 * add 4 MiB more, for 16 transactions of 128 KiB. The sum is about half of the 16 MiB that a gateway accepts.
 */
const maxBatchData = 4 << 20
/** The size of the largest transaction that a gateway accepts, so no call can have more data. */
const maxDataBytes = 128 << 10

/** A transaction that still lacks its nonce and signature. In this file, "call" never means a JSON-RPC call. */
export type Call = Pricing & {
  /** The name of the chain, such as 'ferrow'. */
  chain: string
  to: Address
  value?: bigint
  data?: Hex
  /** The gas limit. @default the lowest valid limit, which includes the floor of EIP-7623 */
  gas?: bigint
}

type Queued = {
  calls: readonly Call[]
  options: Options
  calledMs: number
  resolve(receipt: Receipt): void
  reject(error: unknown): void
}

/** Requests that are linked by their chains, and the number of hex digits in their call data. */
type Batch = { requests: Queued[]; chains: Set<string>; dataSize: number }

/** A call with its nonce, and its latest signature and price. */
type SignedCall = { call: Call; chain: Rollup; nonce: number; price: bigint; tx: Hex }

type SignedRequest = Queued & { signed: SignedCall[] }

/**
 * Assigns nonces to one account's requests, signs them and sends those of each chain in order. Requests that are queued
 * while a JSON-RPC batch is under way on one of their chains are sent together in the next. A request may wait in the
 * sequencers' book for seconds, so requests share a batch, or wait for one, only if nonces link them.
 *
 * A request that is refused as underpriced is signed again at a higher price, and is sent again together with the later
 * requests on its chains. A call keeps its nonce, so at most one of its signatures can be included in a block. No call
 * is ever signed with a second nonce, because a gateway may still hold the first signature and both could be included.
 *
 * Every request gets transactions of its own, so an equal call is another payment, even if it gets the same nonce.
 */
export class Pipeline {
  private queue: Queued[] = []
  private nonces = new Map<string, number>()
  /** The chains whose nonces date from before the pipeline was last idle, when the account may have sent otherwise. */
  private outdated = new Set<string>()
  /** The chains that have a batch under way. */
  private readonly busy = new Set<string>()
  private isDispatchDue = false

  constructor(
    private readonly gateways: Gateways,
    private readonly fees: Fees,
    private readonly account: LocalAccount,
  ) {}

  get isIdle(): boolean {
    return this.busy.size === 0 && this.queue.length === 0
  }

  send(calls: readonly Call[], options: Options): Promise<Receipt> {
    return new Promise((resolve, reject) => {
      if (this.queue.length === maxQueued)
        throw new KeelhaulError('overloaded', 'the pipeline is full; wait for earlier requests')
      const calledMs = performance.now()
      const queued = { calls: cloneCalls(calls), options: cloneOptions(options), calledMs, resolve, reject }
      if (this.isIdle) this.outdated = new Set(this.nonces.keys())
      this.queue.push(queued)
      if (this.isDispatchDue || usesAny(queued, this.busy)) return
      this.isDispatchDue = true
      queueMicrotask(() => this.dispatch())
    })
  }

  /** Starts the batches that need not wait. */
  private dispatch() {
    this.isDispatchDue = false
    const { batches, rest } = splitIntoBatches(this.queue, this.busy)
    this.queue = rest
    for (const batch of batches) void this.run(batch)
  }

  private async run({ requests, chains }: Batch) {
    for (const chain of chains) this.busy.add(chain)
    const options = requests.map((queued) => queued.options)
    const sent = this.gateways.inTurn(options, () => this.sendBatch(requests))
    await sent.catch((error) => {
      for (const queued of requests) this.fail(queued, error)
    })
    for (const chain of chains) this.busy.delete(chain)
    this.dispatch()
  }

  /** Rejects a request. The nonces on its chains must then be asked for again. */
  private fail(request: Queued, error: unknown) {
    for (const { chain } of request.calls) this.nonces.delete(chain)
    request.reject(error)
  }

  private async sendBatch(batch: Queued[]) {
    const pace = pacer()
    let pending: SignedRequest[] = []
    for (const queued of batch) {
      await pace()
      try {
        pending.push({ ...queued, signed: await this.sign(queued.calls) })
      } catch (error) {
        // A transient error means that no gateway answered a query that signing needs, such as for a nonce. The whole
        // JSON-RPC batch then fails, because each further request would wait through the same retries.
        if (isTransient(error)) throw error
        queued.reject(error)
      }
    }
    // `floors` holds the lowest gas price to offer on each chain. A further round happens only if a refusal demanded
    // more than a call offered, and the floor then becomes that demand plus half. A call is not sent again once the
    // demand exceeds its maxGasPrice, so the rounds end.
    const floors = new Map<bigint, bigint>()
    while (pending.length > 0) {
      pending = await this.sendRound(pending, floors)
      // A refusal as underpriced shows that the cached price suggestions are stale, so they are fetched again.
      if (pending.length > 0) this.fees.forget()
      for (const { signed } of pending) {
        await pace()
        for (const [i, { call, chain, nonce }] of signed.entries())
          signed[i] = await this.signCall(call, chain, nonce, floors.get(chain.chainId))
      }
    }
  }

  /**
   * Asks for promises, and resolves or rejects every request that it does not return. It returns the requests that were
   * underpriced and may pay more, and those that were refused only because the former left a gap in the nonces. It
   * raises `floors`, the lowest price to offer for each chain ID, to what the refusals demanded plus headroom.
   */
  private async sendRound(requests: SignedRequest[], floors: Map<bigint, bigint>): Promise<SignedRequest[]> {
    const sender = this.account.address
    const params = requests.map((r) => ({ ...r.options, calledMs: r.calledMs, sender, txs: r.signed.map(({ tx }) => tx) }))
    const outcomes = await this.gateways.promiseAll(params, { areNew: true })
    const again: SignedRequest[] = []
    const chainsWithGap = new Set<bigint>()
    for (const [i, outcome] of outcomes.entries()) {
      const request = requests[i] as SignedRequest
      if (!outcome.error) {
        request.resolve(outcome.result)
        continue
      }
      const { chainId = 0n, minGasPrice = 0n } = outcome.error as KeelhaulError
      const paysMore = isReason(outcome.error, 'underpriced') && mayAnyPay(request.signed, chainId, minGasPrice)
      const isBehindGap = isReason(outcome.error, 'nonce_too_high') && chainsWithGap.has(chainId)
      if (paysMore) floors.set(chainId, max(floors.get(chainId) ?? 0n, withHeadroom(minGasPrice)))
      if (paysMore || isBehindGap) {
        again.push(request)
        for (const { chain } of request.signed) chainsWithGap.add(chain.chainId)
      } else {
        this.fail(request, outcome.error)
      }
    }
    return again
  }

  /** Signs the calls of one request. It uses up a nonce for each call, or no nonce at all if it fails. */
  private async sign(calls: readonly Call[]): Promise<SignedCall[]> {
    const hasChains = ({ chains }: Network) => calls.every((call) => chains.some(({ name }) => name === call.chain))
    const { chains } = await this.gateways.network(hasChains)
    const nonces = new Map<string, number>()
    const signed: SignedCall[] = []
    for (const call of calls) {
      const chain = chains.find((chain) => chain.name === call.chain)
      if (!chain) {
        const names = chains.map((chain) => chain.name).join(', ')
        throw new KeelhaulError('unknown_chain', `"${call.chain}" is none of ${names}`)
      }
      const nonce = nonces.get(chain.name) ?? (await this.firstNonce(chain.name))
      signed.push(await this.signCall(call, chain, nonce))
      nonces.set(chain.name, nonce + 1)
    }
    for (const [chain, nonce] of nonces) this.nonces.set(chain, nonce)
    return signed
  }

  /** Returns the nonce of a request's first call on a chain. */
  private async firstNonce(chain: string): Promise<number> {
    const counted = this.nonces.get(chain)
    if (counted === undefined) {
      this.outdated.delete(chain)
      return this.gateways.nonce(chain, this.account.address)
    }
    if (!this.outdated.delete(chain)) return counted
    // If no gateway tells the nonce, the pipeline's own count is worth a try: at worst it is refused.
    const nonce = await this.gateways.nonce(chain, this.account.address, { brief: true }).catch(() => counted)
    this.nonces.set(chain, nonce)
    return nonce
  }

  private async signCall(call: Call, chain: Rollup, nonce: number, priceFloor?: bigint): Promise<SignedCall> {
    const { to, value, data, gas = minGas(data) } = call
    if (chain.engine === 'evm' && call.gas === undefined && (data ?? '0x') !== '0x')
      throw new KeelhaulError('malformed', `malformed: ${chain.name} runs contracts, so a call with data needs gas`)
    const price = await this.fees.price(call, chain, priceFloor)
    const fees = uniqueFees(price, chain)
    const chainId = Number(chain.chainId)
    const tx = await this.account.signTransaction({ chainId, nonce, to, value, data, gas, ...fees })
    return { call, chain, nonce, price, tx }
  }
}

/**
 * Returns the batches that can be sent while the busy chains have one under way, and the requests that must wait. No two
 * batches share a chain.
 */
function splitIntoBatches(queue: Queued[], busy: Set<string>): { batches: Batch[]; rest: Queued[] } {
  const blocked = new Set(busy)
  const rest: Queued[] = []
  let batches: Batch[] = []
  for (const queued of queue) {
    const chains = queued.calls.map((call) => call.chain)
    const linked = batches.filter((batch) => usesAny(queued, batch.chains))
    const count = linked.reduce((sum, batch) => sum + batch.requests.length, 0)
    const dataSize = linked.reduce((sum, batch) => sum + batch.dataSize, 0)
    if (usesAny(queued, blocked) || count >= maxBatch || dataSize >= maxBatchData) {
      for (const chain of chains) blocked.add(chain)
      rest.push(queued)
      continue
    }
    batches = batches.filter((batch) => !linked.includes(batch))
    batches.push({
      requests: [...linked.flatMap((batch) => batch.requests), queued],
      chains: new Set([...linked.flatMap((batch) => [...batch.chains]), ...chains]),
      dataSize: queued.calls.reduce((sum, { data = '' }) => sum + data.length, dataSize),
    })
  }
  return { batches, rest }
}

function usesAny({ calls }: Queued, chains: Set<string>): boolean {
  return calls.some((call) => chains.has(call.chain))
}

/** Returns a copy of the calls. It refuses a request that could make a gateway refuse the whole JSON-RPC batch. */
function cloneCalls(calls: readonly Call[]): Call[] {
  if (!Array.isArray(calls) || calls.length === 0) throw new KeelhaulError('malformed', 'a request needs a call')
  return calls.map((call: Call) => {
    // In a call that comes from JSON, null stands for a field that is left out.
    const { chain, to, value, data, gas, tip, maxGasPrice } = call
    const fields = { chain, to, value, data, gas, tip, maxGasPrice }
    refuseUnknown(call, Object.keys(fields))
    const clone = Object.fromEntries(Object.entries(fields).filter(([, value]) => value !== null)) as Call
    if (!isHex(clone.data ?? '0x')) throw new KeelhaulError('malformed', "a call's data must be in 0x-hex")
    if (calls.length > maxLegs || (clone.data ?? '').length > 2 * maxDataBytes)
      throw new KeelhaulError('too_large', `send at most ${maxLegs} calls, each within 128 KiB`)
    return clone
  })
}

/**
 * Reports whether some call offered less than `minGasPrice` on that chain, and is allowed to offer that much. A refusal
 * does not say which leg was underpriced, so a leg that may not pay more can be one that need not.
 */
function mayAnyPay(signed: SignedCall[], chainId: bigint, minGasPrice: bigint): boolean {
  const tooCheap = signed.filter(({ chain, price }) => chain.chainId === chainId && price < minGasPrice)
  return tooCheap.some(({ call }) => mayPay(call, minGasPrice))
}
