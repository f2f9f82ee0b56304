import { withBindingGas } from './bundle.js'
import type { EndpointPool } from './endpoint-pool.js'
import type { Gateways } from './gateways.js'
import { cloneCalls } from './pipeline.js'
import { parseQuantity, type Wire } from './receipt.js'
import { type Call, cloneSendOptions, draftCalls, type SendOptions } from './sign.js'

/** Says on what terms a request would have been admitted when it was given. It reserves nothing. */
export type Quote = {
  /** For each call, the gas limit with which `send` would sign it, and the lowest price that admits it. */
  legs: { chainId: bigint; blockNumber: bigint; gas: bigint; gasPrice: bigint }[]
  /** The cover that the request would get at those prices. */
  penalty: bigint
  /** The most that all the request's chains sell. */
  maxPenalty: bigint
}

/** Copies the parameters of a quote, and returns the function that asks for it. */
export function prepareQuote(pool: EndpointPool, gateways: Gateways, given: SendOptions & { calls: readonly Call[] }) {
  const { calls: givenCalls, ...givenOptions } = given
  const calls = cloneCalls(givenCalls)
  const { options, isBound } = cloneSendOptions(givenOptions, calls)
  return async (): Promise<Quote> => {
    const { drafts } = await draftCalls(gateways, calls)
    const legs = drafts.map(({ call: { to, data }, chain: { chainId }, gas }) => {
      return { chainId, to, data, gas: isBound ? withBindingGas(gas) : gas }
    })
    const accept = (quote: Wire<Quote>) => ({
      legs: legs.map(({ chainId, gas }, i) => {
        const { blockNumber, gasPrice } = quote.legs[i] ?? {}
        return { chainId, gas, blockNumber: parseQuantity(blockNumber), gasPrice: parseQuantity(gasPrice, 256) }
      }),
      penalty: parseQuantity(quote.penalty, 256),
      maxPenalty: parseQuantity(quote.maxPenalty, 256),
    })
    return pool.call({ name: 'keelhaul_quote', urgent: true }, accept, { legs, penalty: options.penalty })
  }
}
