import { type Address, type Hex, hexToBytes, type LocalAccount } from 'viem'
import { isPassing, KeelhaulError } from './errors.js'
import type { Gateways } from './gateways.js'
import type { Receipt } from './receipt.js'
import type { Options, Request } from './verify.js'

const maxQueued = 16_384
/** Requests: as many as a gateway forwards in one frame. */
const maxBatch = 256
/** Hex digits of call data. One more request still fits in a gateway's message. */
const maxBatchData = 4 << 20

/** A transaction that still lacks its nonce and signature. */
export type Call = {
  /** Its name, such as 'ferrow'. */
  chain: string
  to: Address
  value?: bigint
  data?: Hex
  /** @default the intrinsic gas */
  gas?: bigint
  /** In wei for each gas, on top of the base fee. It buys a higher penalty, not a better position. */
  tip?: bigint
}

type Queued = { calls: readonly Call[]; options: Options; resolve(receipt: Receipt): void; reject(error: unknown): void }

/**
 * Numbers, signs and sends one account's requests in order. Whatever gathers while one batch is under way goes in the
 * next. No call is ever signed twice, since a gateway may still hold the first signature and both could land.
 */
export class Pipeline {
  private readonly queue: Queued[] = []
  private nonces = new Map<string, number>()
  private running = false

  constructor(
    private readonly gateways: Gateways,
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
    const signed: (Queued & Request)[] = []
    for (const queued of batch) {
      try {
        signed.push({ ...queued, ...queued.options, txs: await this.sign(queued.calls) })
      } catch (error) {
        if (isPassing(error)) throw error // One wait for a nonce is enough for the whole batch.
        queued.reject(error)
      }
    }
    for (const [i, outcome] of (await this.gateways.promiseAll(signed)).entries()) {
      const { resolve, reject } = signed[i] as Queued
      if (outcome.error) {
        this.nonces.clear()
        reject(outcome.error)
      } else resolve(outcome.result)
    }
  }

  /** Takes a nonce for each call, or for none. */
  private async sign(calls: readonly Call[]): Promise<Hex[]> {
    const { chains } = await this.gateways.network()
    const nonces = new Map(this.nonces)
    const txs: Hex[] = []
    for (const { chain: name, to, value, data, gas = intrinsicGas(data), tip = 0n } of calls) {
      const chain = chains.find((chain) => chain.name === name)
      if (!chain) throw new KeelhaulError('unknown_chain', `"${name}" is none of ${chains.map((chain) => chain.name).join(', ')}`)
      const nonce = nonces.get(name) ?? (await this.gateways.nonce(name, this.account.address))
      const fees = { maxFeePerGas: chain.baseFee + tip, maxPriorityFeePerGas: tip }
      txs.push(await this.account.signTransaction({ chainId: Number(chain.chainId), nonce, to, value, data, gas, ...fees }))
      nonces.set(name, nonce + 1)
    }
    this.nonces = nonces
    return txs
  }
}

function intrinsicGas(data: Hex = '0x'): bigint {
  return BigInt(hexToBytes(data).reduce((gas, byte) => gas + (byte === 0 ? 4 : 16), 21_000))
}
