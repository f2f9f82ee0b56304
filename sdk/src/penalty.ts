import { max, min } from './amounts.js'
import type { Network } from './network.js'

/** A network's rules for penalties. */
type Rates = Pick<Network, 'penaltyMultiple' | 'maxPenalty' | 'largePenalty'>

/**
 * Returns the lowest and the highest penalty of an honest promise, whose legs pay `fees`, and would pay `baseFees` at the
 * base fee. It follows the Go package internal/core/penalty, and both answer promise/testdata/penalties.json.
 */
export function penaltyRange(
  rates: Rates,
  { fees, baseFees }: { fees: bigint; baseFees: bigint },
  { penalty, minPenalty = penalty ?? 0n }: { penalty?: bigint | undefined; minPenalty?: bigint | undefined } = {},
) {
  const full = (paid: bigint) => {
    const bought = min(paid * rates.penaltyMultiple, rates.maxPenalty)
    return penalty ? min(bought, max(penalty, minPenalty)) : bought
  }
  return { least: max(minPenalty, min(full(baseFees), rates.largePenalty ?? rates.maxPenalty)), most: full(fees) }
}

/** What a quote says of a leg's chain, if some fee of its bundle does not count. */
export type PaidLeg = { chainId: bigint; ownEther?: boolean | undefined; surety?: boolean | undefined }

const discounts = (bearer: PaidLeg, other: PaidLeg) => Boolean(bearer.surety && other.ownEther && other.chainId !== bearer.chainId)

/** Reports whether the surety of a leg's chain could repay what another chain's own ether has bought. */
export const isBetOn = (leg: PaidLeg, bundle: PaidLeg[]) => bundle.some((other) => discounts(leg, other))

/** Sums the legs' amounts as their fees count. For a chain with a surety, another chain's own ether counts for nothing. */
export function counted(bundle: PaidLeg[], amounts: bigint[]): bigint {
  const sumFor = (bearer: PaidLeg) => bundle.reduce((sum, leg, i) => (discounts(bearer, leg) ? sum : sum + (amounts[i] ?? 0n)), 0n)
  return bundle.map(sumFor).reduce(min)
}
