import { type Address, type Hash, type Hex, toHex, zeroAddress } from 'viem'
import { KeelhaulError } from './errors.js'
import { chainById, longestSlotMs, type Network, sealOf } from './network.js'
import { parseData, parseQuantity, type Statement, toJson } from './receipt.js'

/** The blocks that a request accepts on one chain, inclusive. It needs `min`, `max` or both. */
export type BlockRange = { chainId: bigint | number; min?: bigint; max?: bigint }

/** Restricts the promise that a request accepts. Any other option is refused as `malformed`. */
export type Options = {
  /**
   * How many blocks of each chain the request accepts, from the one that is open at the call, or from the chain's `min`
   * in `blocks` if that is later. With 1, it accepts only that block, however often it is retried.
   *
   * @default the three blocks that are next when the request is admitted
   */
  maxBlocksAhead?: number
  /**
   * Limits the blocks on some of the request's chains. Once a `max` has closed, the request ends in `expired`. The client
   * fills in the other bounds, unless the transactions are bound already. A `max` that it chooses closes about 16 s after
   * the request is first sent, or else after the limits that are given.
   */
  blocks?: readonly BlockRange[]
  /**
   * How long after the call the request may still be admitted. It then ends in `expired`. This does not depend on this
   * machine's clock being right.
   */
  expiresInMs?: number
  /** The same limit as a Unix time on the sequencers' clock. If both are set, the earlier counts. */
  expiresAtMs?: bigint | number
  /**
   * The lowest penalty that the request accepts, in wei. Without it, the request accepts less than its fees would buy
   * if no more is on sale, down to what its base fees buy.
   */
  minPenalty?: bigint
  /**
   * The cover wanted, in wei. The request gets exactly that, or with `minPenalty` at most that. `send` raises the price
   * of the calls that have no `tip` until their fees buy it. Only a `maxGasPrice` that is given limits that.
   */
  penalty?: bigint
  /** Who is paid if the promise breaks. The first transaction must be bound to it. @default that transaction's sender */
  beneficiary?: Address
  /** Part of the request ID. Use a new salt to get a new promise for transactions whose promise was broken. */
  salt?: Hash
  /**
   * When the receipt comes. At `committed`, most sequencers have the request on disk. At `delivered`, the chains have the
   * legs too, and so honor the promise even if all sequencers vanish. While a chain is slow or down, such a request waits,
   * and may end in `outcome_unknown` although it has a promise.
   *
   * @default 'committed'
   */
  waitFor?: 'committed' | 'delivered'
  /** Asks for the receipt's `results`, for which it waits up to 250 ms. This is no term of the promise. */
  result?: boolean
  /**
   * Has the legs tried on the promised state, and the request refused with `would_revert`, at no cost, if one fails there. With
   * `true`, a busy chain may still put another leg between the trial and the promise. With `'exact'` it puts none, and refuses with
   * `contended` instead. This is no term of the promise: no penalty covers a revert, and a bound leg does not commit to it.
   */
  mustSucceed?: boolean | 'exact'
}

/** A request for one promise that covers 1 to 16 signed transactions, on any of the chains. */
export type Request = Options & { txs: readonly Hex[] }

const defaultBlocksAhead = 3
/** A gateway reads a larger `maxBlocksAhead` as this value. */
export const blocksAheadCap = 8
/** The longest time before its seal at which a block closes. */
const maxCutoffMs = 4000n

/** Throws unless an object has only the fields that are named. Plain JavaScript has no compiler to catch a typo. */
export function refuseUnknown(given: object, known: readonly string[]) {
  if (typeof given !== 'object' || given === null)
    throw new KeelhaulError('malformed', `malformed: give an object, with the fields ${known.join(', ')}`)
  for (const [name, value] of Object.entries(given)) {
    if (value === undefined || known.includes(name)) continue
    throw new KeelhaulError('malformed', `malformed: "${name}" is not supported; the fields are ${known.join(', ')}`)
  }
}

/** For each field of an object, the function that checks and copies it. */
type Readers<T> = { [Name in keyof T]-?: (value: unknown) => T[Name] }

/** Copies an object. In one that comes from JSON, null stands for a field that is left out. */
function readFields<T>(given: object, readers: Readers<T>): T {
  refuseUnknown(given, Object.keys(readers))
  const clone = {} as T
  for (const name of Object.keys(readers) as (keyof T & string)[]) {
    const value = (given as T)[name]
    try {
      if (value !== undefined && value !== null) clone[name] = readers[name](value)
    } catch (cause) {
      if (cause instanceof KeelhaulError) throw cause
      throw new KeelhaulError('malformed', `malformed: ${name}: ${cause}`, { cause })
    }
  }
  return clone
}

function readNumber(value: unknown, bits = 64): bigint {
  return parseQuantity(typeof value === 'bigint' || typeof value === 'number' ? toHex(value) : value, bits)
}

function readPositive(value: unknown, bits = 64): bigint {
  const number = readNumber(value, bits)
  if (number === 0n) throw new RangeError('it must be above zero')
  return number
}

function readBlockRange(given: object): BlockRange {
  const range = readFields<BlockRange>(given, { chainId: readPositive, min: readPositive, max: readPositive })
  if (!range.chainId || !(range.min || range.max)) throw new TypeError('each item needs chainId, and min or max')
  return range
}

/**
 * Returns a copy of the options, as a gateway will read them. It throws for a value that cannot be sent, and so leaves
 * none that would fail a whole JSON-RPC batch, or the check of a receipt after the payment.
 */
export function cloneOptions(options: Options): Options {
  const clone = readFields<Options>(options, {
    maxBlocksAhead: (value) => Math.min(Number(readPositive(value)), blocksAheadCap),
    blocks: (value) => {
      if (!Array.isArray(value)) throw new TypeError('it must be a list of { chainId, min, max }')
      return value.length > 0 ? value.map(readBlockRange) : undefined
    },
    expiresInMs: (value) => Number(readPositive(value)),
    expiresAtMs: readPositive,
    minPenalty: (value) => readNumber(value, 256),
    penalty: (value) => readPositive(value, 256),
    beneficiary: (value) => {
      if (value === zeroAddress) throw new RangeError('it must not be the zero address')
      return parseData(value, 20)
    },
    salt: (value) => parseData(value),
    result: (value) => {
      if (typeof value !== 'boolean') throw new TypeError('it must be true or false')
      return value || undefined // A gateway of release 5 refuses the option, even with its default.
    },
    mustSucceed: (value) => {
      if (typeof value !== 'boolean' && value !== 'exact') throw new TypeError("it must be true, false or 'exact'")
      return value || undefined
    },
    waitFor: (value) => {
      if (value !== 'committed' && value !== 'delivered') throw new RangeError("it must be 'committed' or 'delivered'")
      return value
    },
  })
  if (clone.penalty && clone.minPenalty === 0n) clone.minPenalty = 1n
  return clone
}

/** Is `cloneOptions` for a request. */
export function cloneRequest({ txs, ...options }: Request): Request {
  return { ...cloneOptions(options), txs: [...txs] }
}

/** Returns `maxBlocksAhead` as a gateway reads it. */
export function blocksAhead({ maxBlocksAhead = defaultBlocksAhead }: Options): bigint {
  return BigInt(Math.min(maxBlocksAhead, blocksAheadCap))
}

/** Reports whether two results of `cloneOptions` limit a request's blocks and time alike. */
export function haveSameLimits(a: Options, b: Options): boolean {
  const limits = (o: Options) => toJson([o.maxBlocksAhead, o.blocks, o.expiresInMs, o.expiresAtMs])
  return limits(a) === limits(b)
}

/** Reports whether two options name the same beneficiary and penalties. */
export function haveSameCover(a: Options, b: Options): boolean {
  return a.beneficiary?.toLowerCase() === b.beneficiary?.toLowerCase() && a.penalty === b.penalty && a.minPenalty === b.minPenalty
}

/** Describes an option that a promise does not meet, if there is one. */
export function unmetOption(network: Network, { penalty, legs }: Statement, options: Options): string | undefined {
  const { minPenalty = 0n, blocks = [], expiresAtMs } = options
  if (penalty < minPenalty) return `its penalty of ${penalty} wei is below minPenalty`
  if (options.penalty && (penalty < (minPenalty || options.penalty) || penalty > options.penalty))
    return `its penalty of ${penalty} wei is not the one that was asked for`
  const aheadMs = blocksAhead(options) * longestSlotMs(network, legs)
  const latestSealMs = expiresAtMs && BigInt(expiresAtMs) + maxCutoffMs + aheadMs
  for (const { chainId, blockNumber } of legs) {
    const range = blocks.find((range) => BigInt(range.chainId) === chainId)
    const block = `its block ${blockNumber} of chain ${chainId}`
    if (blockNumber < (range?.min ?? 0n) || blockNumber > (range?.max ?? blockNumber))
      return `${block} is not one that was asked for`
    const chain = chainById(network, chainId)
    if (latestSealMs && chain && sealOf(network, chain, blockNumber) > latestSealMs)
      return `${block} was not on offer before the expiry`
  }
  return undefined
}
