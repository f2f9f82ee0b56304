import type { Gateways } from './gateways.js'
import type { Rollup } from './network.js'

/** The `maxGasPrice` of a call that sets none: 1,000 gwei. At that price a plain transfer costs 0.021 ether. */
export const defaultMaxGasPrice = 1_000_000_000_000n

/** How long a suggestion above the base fee is followed. It bounds how long a client overpays after a chain has calmed down. */
const raisedPriceLifeMs = 2_000

/** What a call may say about its price. */
export type Pricing = {
  /**
   * In wei for each gas, on top of the base fee. A call with a tip pays exactly that, and is never repriced. A tip above
   * the minimum price buys a higher penalty, not a better position. @default what the network suggests or demands
   */
  tip?: bigint
  /** The most that a call without a tip pays for each gas, in wei. @default 1,000 gwei */
  maxGasPrice?: bigint
}

/** Chooses gas prices, from the gateways' suggestions. */
export class Fees {
  private known?: Promise<{ prices: Map<bigint, bigint>; askedMs: number }>

  constructor(private readonly gateways: Gateways) {}

  /** Returns a call's fee cap. A call that sets no tip offers at least `floor`, up to its `maxGasPrice`. */
  async price({ tip, maxGasPrice = defaultMaxGasPrice }: Pricing, chain: Rollup, floor = 0n): Promise<bigint> {
    if (tip !== undefined) return chain.baseFee + tip
    const wanted = max(await this.suggested(chain), floor)
    return wanted < maxGasPrice ? wanted : maxGasPrice
  }

  /** Drops the suggestions, so that the next price asks for them again. */
  forget() {
    this.known = undefined
  }

  /** A suggestion of the base fee is followed until a request is underpriced, so a client of uncongested chains asks only once. */
  private async suggested({ chainId, baseFee }: Rollup): Promise<bigint> {
    this.known ??= this.ask()
    const consulted = this.known
    const { prices, askedMs } = await consulted
    const price = max(baseFee, prices.get(chainId) ?? 0n)
    if (price === baseFee || Math.abs(Date.now() - askedMs) < raisedPriceLifeMs) return price
    if (!this.known || this.known === consulted) this.known = this.ask()
    return max(baseFee, (await this.known).prices.get(chainId) ?? 0n)
  }

  /** Never fails. Without an answer the client offers base fees, and learns prices from refusals. */
  private async ask() {
    const slots = await this.gateways.slots({ brief: true }).catch(() => [])
    return { prices: new Map(slots.map((slot) => [slot.chainId, slot.suggestedGasPrice])), askedMs: Date.now() }
  }
}

/** Whether a call may raise its offer to that price. */
export function mayPay({ tip, maxGasPrice = defaultMaxGasPrice }: Pricing, price: bigint): boolean {
  return tip === undefined && price <= maxGasPrice
}

/** What to offer after a refusal that asked for that price, which may rise further meanwhile. */
export function withHeadroom(price: bigint): bigint {
  return price + price / 2n
}

export function max(a: bigint, b: bigint): bigint {
  return a > b ? a : b
}
