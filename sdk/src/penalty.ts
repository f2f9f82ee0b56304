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
