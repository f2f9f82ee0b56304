// Many pairs of tip and fee cap pay the same. Which one a transaction has is its tag. See journal/one-way-to-an-unknown-outcome.md.

/**
 * How many pairs of tip and fee cap the client chooses from. It must not grow with the base fee, which a gateway
 * states: if that overstates it, a call with a tip overpays by up to this many wei a gas.
 */
export const feeChoices = 1n << 24n

/** Returns a random number below `limit`. */
export function randomBelow(limit: bigint): bigint {
  return (crypto.getRandomValues(new BigUint64Array(1))[0] as bigint) % limit
}

/** Returns which of the `feeChoices` a tip and a fee cap are, at whatever price. */
export function tagOf(tip: bigint, feeCap: bigint): bigint {
  return (tip + feeCap) % feeChoices
}

/**
 * What the tags of a bundle's legs add up to if `send` has signed all of them. A binding is only a hash, so nothing else tells from the
 * legs alone that none is missing.
 */
const wholeMark = 0x4b6565n

type Leg = { maxPriorityFeePerGas?: bigint | undefined; maxFeePerGas?: bigint | undefined }

/** Returns the tag that one more leg needs for all of them to bear the mark of a whole bundle. */
export function missingTag(legs: readonly Leg[]): bigint {
  const without = (rest: bigint, leg: Leg) => (rest + feeChoices - tagOf(BigInt(leg.maxPriorityFeePerGas ?? 0), BigInt(leg.maxFeePerGas ?? 0))) % feeChoices
  return legs.reduce(without, wholeMark)
}

/** Reports whether some legs bear that mark. A single leg never does, since its tag must stay random. */
export function areMarkedWhole(legs: readonly Leg[]): boolean {
  return legs.length > 1 && missingTag(legs) === 0n
}

/** Reports whether `chosen` bears that mark together with any selection of the rest. */
export function areAnyMarkedWhole(chosen: readonly Leg[], [next, ...rest]: readonly Leg[]): boolean {
  return next ? areAnyMarkedWhole(chosen, rest) || areAnyMarkedWhole([...chosen, next], rest) : areMarkedWhole(chosen)
}
