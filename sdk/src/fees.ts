import { max, min } from './amounts.js'
import { KeelhaulError } from './errors.js'
import { headerBaseFee } from './gas.js'
import type { Gateways } from './gateways.js'
import type { Rollup } from './network.js'
import { feeChoices, randomBelow, tagOf } from './tags.js'

/** The highest default of a call's `maxGasPrice`: 1,000 gwei. At that price a plain transfer costs 0.021 ether. */
export const defaultMaxGasPrice = 1_000_000_000_000n

/**
 * Returns the highest price that a call pays on a gateway's word. The default is 1,000 base fees, which is twice what a recipient in
 * the highest demand costs, but from 100 to 1,000 gwei. No gateway can change a base fee that the client knows.
 */
export function maxAskedPrice({ maxGasPrice }: Pricing, { baseFee }: Rollup): bigint {
  return maxGasPrice ?? max(100_000_000_000n, min(1000n * baseFee, defaultMaxGasPrice))
}

/**
 * How long the client follows a suggested price that is above the base fee. This bounds how long the client overpays
 * after congestion has ended.
 */
const raisedPriceTtlMs = 2_000

/** The fields with which a call controls its price. */
export type Pricing = {
  /**
   * The price per gas on top of the base fee, in wei. A call with a tip pays exactly that, and is never repriced. A tip
   * above the minimum price buys a higher penalty, not a better position.
   *
   * @default what the network suggests or demands
   */
  tip?: bigint
  /** The highest price per gas that the call pays, in wei. @default 1,000 base fees, but from 100 to 1,000 gwei; with a tip, no limit */
  maxGasPrice?: bigint
}

/** Returns what a call offers for each gas where the network asks for a price. */
export function offer({ tip, maxGasPrice }: Pricing, chain: Rollup, asked: bigint): bigint {
  if (tip === undefined) return min(asked, maxAskedPrice({ maxGasPrice }, chain))
  const price = chain.baseFee + tip
  if (price > (maxGasPrice ?? price))
    throw new KeelhaulError('malformed', `malformed: with its tip a call pays ${price} wei a gas, over maxGasPrice`)
  return price
}

/** Chooses gas prices, from the gateways' suggestions. */
export class Fees {
  private known?: Promise<{ prices: Map<bigint, bigint>; fetchedMs: number }>

  constructor(private readonly gateways: Gateways) {}

  /** Returns a call's gas price. A call that sets no tip offers the suggested one, up to its `maxGasPrice`, or `floor` if that is higher. */
  async price(pricing: Pricing, chain: Rollup, floor = 0n): Promise<bigint> {
    return pricing.tip === undefined ? max(offer(pricing, chain, await this.suggested(chain)), floor) : offer(pricing, chain, 0n)
  }

  /** Discards the suggestions, so that the next call of `price` fetches them again. */
  forget() {
    this.known = undefined
  }

  /**
   * Returns the suggested price for a chain. If the gateways suggest the base fee, the client follows that suggestion
   * until a request is refused as underpriced. So a client of uncongested chains fetches suggestions only once.
   */
  private async suggested({ chainId, baseFee }: Rollup): Promise<bigint> {
    this.known ??= this.fetchSuggestions()
    const consulted = this.known
    const { prices, fetchedMs } = await consulted
    const price = max(baseFee, prices.get(chainId) ?? 0n)
    if (price === baseFee || Math.abs(Date.now() - fetchedMs) < raisedPriceTtlMs) return price
    // Another caller may have started to fetch new suggestions meanwhile.
    if (!this.known || this.known === consulted) this.known = this.fetchSuggestions()
    return max(baseFee, (await this.known).prices.get(chainId) ?? 0n)
  }

  /** Never fails: if no gateway answers, the client offers base fees, and learns the prices from refusals. */
  private async fetchSuggestions() {
    const slots = await this.gateways.slots({ brief: true }).catch(() => [])
    return { prices: new Map(slots.map((slot) => [slot.chainId, slot.suggestedGasPrice])), fetchedMs: Date.now() }
  }
}

/**
 * Returns a tip and a fee cap, chosen at random from those that pay exactly `price`. A nonce is used again after a
 * broken promise or an unknown outcome. Without the random choice, an equal call would then be the very same
 * transaction, and one payment would be confirmed for two requests. With a `tag`, they are those of which `tagOf` gives that.
 */
export function uniqueFees(price: bigint, chain: Rollup, tag = randomBelow(feeChoices)) {
  const baseFee = headerBaseFee(chain)
  if (price < baseFee) return { maxFeePerGas: price, maxPriorityFeePerGas: 0n } // It will be refused.
  const tip = price - baseFee
  const spare = (feeChoices + tag - tagOf(tip, price)) % feeChoices
  // The cap keeps a higher tip from being paid.
  if (baseFee >= feeChoices) return { maxFeePerGas: price, maxPriorityFeePerGas: tip + spare }
  // There are too few tips to choose from. A higher cap is not paid either, but the balance must cover it.
  return { maxFeePerGas: price + spare, maxPriorityFeePerGas: tip }
}

/** Reports whether a call may raise its offer to that price, in order to outbid an original. */
export function mayPay({ tip, maxGasPrice = defaultMaxGasPrice }: Pricing, price: bigint): boolean {
  return tip === undefined && price <= maxGasPrice
}

/** Returns what to offer after a refusal that demanded that price. It adds half, because the price may rise further. */
export function withHeadroom(price: bigint): bigint {
  return price + price / 2n
}
