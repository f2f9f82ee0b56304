// This file turns the options that count from a call into limits that hold for every copy of its request. It uses the
// sequencers' clock and `performance.now()`, so it does not matter what time this machine believes it is.
import { max, min } from './amounts.js'
import { chainById, type Network, type Slot, slotMsOf } from './network.js'
import { blocksAhead, type Options } from './options.js'

/** How long a reading of the sequencers' clock is used. The cut-offs move with the chains' delays. */
const readingTtlMs = 2_000

/**
 * The result of `keelhaul_slots`, and the `performance.now()` of its arrival. The answer is taken to have needed no time
 * on its way. So a reading errs towards an earlier time and block, and never a later one.
 */
type Reading = { slots: Slot[]; arrivedMs: number }

export class SequencersClock {
  private known: Reading | undefined
  private pending: Promise<Reading> | undefined

  constructor(private readonly fetchSlots: () => Promise<Slot[]>) {}

  /** Discards the reading, because a cut-off may have moved, or this machine may have slept. */
  forget() {
    this.known = undefined
  }

  /** Returns a recent reading that tells which blocks were open at a call. */
  async read(network: Network, origin: Origin): Promise<Reading> {
    const { known } = this
    const hasChains = origin.chainIds.every((id) => known?.slots.some(({ chainId }) => chainId === id))
    const isRecent = known && performance.now() - known.arrivedMs < readingTtlMs
    if (isRecent && hasChains && !expectsCutoff(network, known, origin)) return known
    this.pending ??= this.fetchSlots()
      .then((slots) => ({ slots, arrivedMs: performance.now() }))
      .finally(() => {
        this.pending = undefined
      })
    this.known = await this.pending
    return this.known
  }
}

/** Reports whether some option counts from the call. */
export function isRelative({ maxBlocksAhead, expiresInMs }: Options): boolean {
  return maxBlocksAhead !== undefined || expiresInMs !== undefined
}

/** A request's chains, and the `performance.now()` at which it was made. */
export type Origin = { chainIds: readonly bigint[]; calledMs: number }

/**
 * Returns the first block of a slot's chain that has not closed at a time after, or before, the slot was read. Before
 * `openSinceMs` the cut-off is not known, so only the blocks that had sealed count as closed.
 */
function openBlockAt(network: Network, slot: Slot, sinceReadingMs: bigint): bigint {
  const chain = chainById(network, slot.chainId)
  if (!chain) return 0n
  const closedUntilMs =
    slot.timeMs + sinceReadingMs < slot.openSinceMs ? min(slot.timeMs, slot.closedUntilMs) : slot.closedUntilMs
  const startMs = network.genesisTimeMs + chain.offsetMs
  return max(0n, closedUntilMs + sinceReadingMs - startMs) / slotMsOf(network, chain) + 1n
}

/** Reports whether a block is due to close between a reading and a call. Only a new reading can say that it did. */
function expectsCutoff(network: Network, reading: Reading, origin: Origin): boolean {
  const sinceReadingMs = BigInt(Math.floor(origin.calledMs - reading.arrivedMs))
  return reading.slots
    .filter((slot) => origin.chainIds.includes(slot.chainId))
    .some((slot) => openBlockAt(network, slot, sinceReadingMs) > openBlockAt(network, slot, 0n))
}

/** Returns the options with `maxBlocksAhead` spelled out in `blocks`, and `expiresInMs` turned into `expiresAtMs`. */
export function absoluteOptions(network: Network, reading: Reading, origin: Origin, relative: Options): Options {
  const { expiresInMs, ...options } = relative
  const sinceReadingMs = BigInt(Math.floor(origin.calledMs - reading.arrivedMs))
  if (expiresInMs !== undefined) {
    const expiryMs = (reading.slots[0] as Slot).timeMs + sinceReadingMs + BigInt(expiresInMs)
    options.expiresAtMs = min(expiryMs, BigInt(options.expiresAtMs ?? expiryMs))
  }
  if (options.maxBlocksAhead === undefined) return options
  const blocks = [...(options.blocks ?? [])]
  for (const slot of reading.slots) {
    const { chainId } = slot
    const open = openBlockAt(network, slot, sinceReadingMs)
    if (open === 0n || !origin.chainIds.includes(chainId)) continue
    const i = blocks.findIndex((range) => BigInt(range.chainId) === chainId)
    const range = blocks[i] ?? { chainId }
    const last = max(open, range.min ?? 0n) + blocksAhead(options) - 1n
    blocks[i < 0 ? blocks.length : i] = { ...range, max: min(range.max ?? last, last) }
  }
  return blocks.length > 0 ? { ...options, blocks } : options
}
