import { type Address, type Hex, hexToBytes, type LocalAccount } from 'viem'
import { isPassing, isReason, KeelhaulError } from './errors.js'
import { type Fees, max, mayPay, type Pricing, withHeadroom } from './fees.js'
import type { Gateways } from './gateways.js'
import type { Rollup } from './network.js'
import type { Receipt } from './receipt.js'
import type { Options } from './verify.js'

const maxQueued = 16_384
/** Requests: as many as a gateway forwards in one frame. */
const maxBatch = 256
/** Hex digits of call data. One more request still fits in a gateway's message. */
const maxBatchData = 4 << 20

/** A transaction that still lacks its nonce and signature. */
export type Call = Pricing & {
  /** Its name, such as 'ferrow'. */
  chain: string
  to: Address
  value?: bigint
  data?: Hex
  /** @default the least that is valid, EIP-7623's floor included */
  gas?: bigint
}

type Queued = { calls: readonly Call[]; options: Options; resolve(receipt: Receipt): void; reject(error: unknown): void }

/** A call with its nonce, and its latest signature and price. */
type SignedCall = { call: Call; chain: Rollup; nonce: number; price: bigint; tx: Hex }

type SignedRequest = Queued & { signed: SignedCall[] }

/**
 * Numbers, signs and sends one account's requests in order. Whatever gathers while one batch is under way goes in the
 * next.
 *
 * A request that is underpriced is signed again at a higher price, and sent again with those behind it on its chains.
 * Requests on other chains may pass it meanwhile. A call keeps its nonce, so at most one of its signatures can land. No
 * call is ever signed with a second nonce, since a gateway may still hold the first signature and both could land.
 */
export class Pipeline {
  private readonly queue: Queued[] = []
  private nonces = new Map<string, number>()
  private running = false

  constructor(
    private readonly gateways: Gateways,
    private readonly fees: Fees,
    private readonly account: LocalAccount,
  ) {}

  send(calls: readonly Call[], options: Options): Promise<Receipt> {
    return new Promise((resolve, reject) => {
      if (this.queue.length === maxQueued) throw new KeelhaulError('overloaded', 'the pipeline is full; wait for earlier requests')
      this.queue.push({ calls, options, resolve, reject })
      if (!this.running) queueMicrotask(() => this.run())
      this.running = true
    })
  }

  private async run() {
    while (this.queue.length > 0) {
      const batch = this.take()
      await this.sendBatch(batch).catch((error) => {
        this.nonces.clear()
        for (const queued of batch) queued.reject(error)
      })
    }
    this.running = false
  }

  private take(): Queued[] {
    let [count, size] = [0, 0]
    for (const { calls } of this.queue) {
      if (count === maxBatch || size >= maxBatchData) break
      for (const { data = '' } of calls) size += data.length
      count++
    }
    return this.queue.splice(0, count)
  }

  private async sendBatch(batch: Queued[]) {
    let open: SignedRequest[] = []
    for (const queued of batch) {
      try {
        open.push({ ...queued, signed: await this.sign(queued.calls) })
      } catch (error) {
        if (isPassing(error)) throw error // One wait for a nonce is enough for the whole batch.
        queued.reject(error)
      }
    }
    // Each round raises a floor by half, so the calls' maxGasPrice bounds the number of rounds.
    const floors = new Map<bigint, bigint>()
    while (open.length > 0) {
      open = await this.ask(open, floors)
      if (open.length > 0) this.fees.forget()
      for (const { signed } of open) {
        for (const [i, { call, chain, nonce }] of signed.entries()) signed[i] = await this.signCall(call, chain, nonce, floors.get(chain.chainId))
      }
    }
  }

  /**
   * Asks for promises, and settles every request but those that it returns: the ones that were underpriced and may pay
   * more, and those refused only for the nonces that these left unused. It raises `floors`, the least price to offer by
   * chain id, to what the refusals asked.
   */
  private async ask(requests: SignedRequest[], floors: Map<bigint, bigint>): Promise<SignedRequest[]> {
    const outcomes = await this.gateways.promiseAll(requests.map(({ options, signed }) => ({ ...options, txs: signed.map(({ tx }) => tx) })))
    const again: SignedRequest[] = []
    const chainsWithGap = new Set<bigint>()
    for (const [i, outcome] of outcomes.entries()) {
      const request = requests[i] as SignedRequest
      if (!outcome.error) {
        request.resolve(outcome.result)
        continue
      }
      const { chainId = 0n, minGasPrice = 0n } = outcome.error as KeelhaulError
      const paysMore = isReason(outcome.error, 'underpriced') && mayAllPay(request.signed, chainId, minGasPrice)
      const isBehindGap = isReason(outcome.error, 'nonce_too_high') && chainsWithGap.has(chainId)
      if (paysMore) floors.set(chainId, max(floors.get(chainId) ?? 0n, withHeadroom(minGasPrice)))
      if (paysMore || isBehindGap) {
        again.push(request)
        for (const { chain } of request.signed) chainsWithGap.add(chain.chainId)
      } else {
        this.nonces.clear()
        request.reject(outcome.error)
      }
    }
    return again
  }

  /** Takes a nonce for each call, or for none. */
  private async sign(calls: readonly Call[]): Promise<SignedCall[]> {
    const { chains } = await this.gateways.network()
    const nonces = new Map(this.nonces)
    const signed: SignedCall[] = []
    for (const call of calls) {
      const chain = chains.find((chain) => chain.name === call.chain)
      if (!chain) throw new KeelhaulError('unknown_chain', `"${call.chain}" is none of ${chains.map((chain) => chain.name).join(', ')}`)
      const nonce = nonces.get(chain.name) ?? (await this.gateways.nonce(chain.name, this.account.address))
      signed.push(await this.signCall(call, chain, nonce))
      nonces.set(chain.name, nonce + 1)
    }
    this.nonces = nonces
    return signed
  }

  private async signCall(call: Call, chain: Rollup, nonce: number, priceFloor?: bigint): Promise<SignedCall> {
    const { to, value, data, gas = leastGas(data) } = call
    const price = await this.fees.price(call, chain, priceFloor)
    const fees = { maxFeePerGas: price, maxPriorityFeePerGas: max(0n, price - chain.baseFee) }
    const tx = await this.account.signTransaction({ chainId: Number(chain.chainId), nonce, to, value, data, gas, ...fees })
    return { call, chain, nonce, price, tx }
  }
}

/** Whether some calls offered less than that price on the chain, and all that did may offer it. */
function mayAllPay(signed: SignedCall[], chainId: bigint, minGasPrice: bigint): boolean {
  const tooCheap = signed.filter(({ chain, price }) => chain.chainId === chainId && price < minGasPrice)
  return tooCheap.length > 0 && tooCheap.every(({ call }) => mayPay(call, minGasPrice))
}

/** EIP-7623's floor, which for a call with no access list is never below the intrinsic gas of EIP-2028. */
function leastGas(data: Hex = '0x'): bigint {
  return BigInt(hexToBytes(data).reduce((gas, byte) => gas + (byte === 0 ? 10 : 40), 21_000))
}
