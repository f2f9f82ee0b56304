import type { Address } from 'viem'
import { min } from './amounts.js'
import { withBindingGas } from './bundle.js'
import type { EndpointPool } from './endpoint-pool.js'
import { KeelhaulError } from './errors.js'
import { offer } from './fees.js'
import type { Gateways } from './gateways.js'
import { cloneCalls } from './pipeline.js'
import { parseQuantity, type Wire } from './receipt.js'
import { counted, isBetOn, type PaidLeg } from './penalty.js'
import { type Call, cloneSendOptions, type Draft, draftCalls, penaltyPerWei, raisePrices, type SendOptions } from './sign.js'

/** Says on what terms a request would have been admitted when it was given. It reserves nothing. */
export type Quote = {
  /** For each call, the gas limit with which `send` would sign it, and the lowest price that admits it, or its tip's. */
  legs: { chainId: bigint; blockNumber: bigint; gas: bigint; gasPrice: bigint }[]
  /** The cover that the request would get at those prices. */
  penalty: bigint
  /** The most that all the request's chains sell. */
  maxPenalty: bigint
}

/** The result of `keelhaul_quote`, which does not know whether a leg has value. */
type WireQuote = Omit<Wire<Quote>, 'legs'> & {
  legs: ({ blockNumber: string; gasPrice: string; gasPriceWithValue?: string; refusesValue?: boolean } & Omit<PaidLeg, 'chainId'>)[]
}

/** Copies the parameters of a quote, and returns the function that asks for it. */
export function prepareQuote(pool: EndpointPool, gateways: Gateways, given: SendOptions & { calls: readonly Call[] }, from?: Address) {
  const { calls: givenCalls, ...givenOptions } = given
  const calls = cloneCalls(givenCalls)
  const { options, isBound } = cloneSendOptions(givenOptions, calls)
  return async (): Promise<Quote> => {
    const [failure] = from ? await gateways.estimate(from, [calls]) : []
    if (failure) throw failure
    const { network, drafts } = await draftCalls(gateways, calls)
    const legs = drafts.map(({ call: { to, data }, chain: { chainId }, gas }) => {
      return { chainId, to, data, gas: isBound ? withBindingGas(gas) : gas }
    })
    const accept = (quote: WireQuote) => ({
      refused: drafts.find(({ call }, i) => call.value && quote.legs[i]?.refusesValue),
      paid: legs.map(({ chainId }, i) => ({ chainId, ownEther: quote.legs[i]?.ownEther, surety: quote.legs[i]?.surety })),
      legs: legs.map(({ chainId, gas }, i) => {
        const { blockNumber, gasPrice, gasPriceWithValue } = quote.legs[i] ?? {}
        const lowest = calls[i]?.value ? (gasPriceWithValue ?? gasPrice) : gasPrice
        return { chainId, gas, blockNumber: parseQuantity(blockNumber), gasPrice: parseQuantity(lowest, 256) }
      }),
      penalty: parseQuantity(quote.penalty, 256),
      maxPenalty: parseQuantity(quote.maxPenalty, 256),
    })
    const ask = (penalty?: bigint) => pool.call({ name: 'keelhaul_quote', urgent: true }, accept, { legs, penalty })
    // The least penalty raises no price, and is on sale whenever any is.
    const { refused, paid, ...quote } = await ask(options.penalty && 1n)
    if (refused) {
      const message = `account_limit: ${refused.chain.name} has no room for the new address ${refused.call.to}`
      throw Object.assign(new KeelhaulError('account_limit', message), { chainId: refused.chain.chainId })
    }
    quote.legs.forEach((leg, i) => setPrice(drafts[i] as Draft, leg.gasPrice))
    if (options.penalty) {
      raisePrices({ network, drafts, isBound }, options.penalty)
      for (const { chainId } of paid.filter((leg) => isBetOn(leg, paid)))
        raisePrices({ network, drafts: drafts.filter(({ chain }) => chain.chainId === chainId), isBound }, options.penalty)
    }
    quote.legs.forEach((leg, i) => (leg.gasPrice = (drafts[i] as Draft).price))
    const fees = counted(paid, drafts.map((draft) => penaltyPerWei(network, draft, isBound) * draft.price))
    const bought = min(min(fees, network.maxPenalty), options.penalty ?? fees)
    const least = options.minPenalty ?? options.penalty ?? 0n
    if (least > network.maxPenalty)
      throw new KeelhaulError('penalty_too_low', `penalty_too_low: no fee buys a penalty above ${network.maxPenalty} wei`)
    if (bought < least) throw new KeelhaulError('penalty_too_low', `penalty_too_low: the fees buy a penalty of only ${bought} wei`)
    if (quote.maxPenalty >= least) return { ...quote, penalty: min(bought, quote.maxPenalty) }
    await ask(least) // The gateway knows why so much is not on sale.
    throw new KeelhaulError('exposure_limit', `exposure_limit: only ${quote.maxPenalty} wei are on sale`)
  }
}

/** Sets a draft's price to what its call pays where space costs `lowest`, unless the call may not pay that. */
function setPrice(draft: Draft, lowest: bigint) {
  const { name, chainId } = draft.chain
  draft.price = offer(draft.call, draft.chain, lowest)
  if (draft.price >= lowest) return
  const message = `underpriced: ${name} asks ${lowest} wei a gas, and the call pays at most ${draft.price}`
  throw Object.assign(new KeelhaulError('underpriced', message), { chainId, minGasPrice: lowest })
}
