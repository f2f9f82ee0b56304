// This file turns the options that count from a call into limits that hold for every copy of its request. It uses the
// sequencers' clock and `performance.now()`, so it does not matter what time this machine believes it is.
import { max, min } from './amounts.js'
import { chainById, type Network, type Slot, slotMsOf } from './network.js'
import { blocksAhead, type Options } from './options.js'
import { maxClockSkewMs } from './verify.js'

/** How long a reading of the sequencers' clock is used. The cut-offs move with the chains' delays. */
const readingTtlMs = 2_000
/** How long it is good enough for the blocks that the caller has not named. */
const roughTtlMs = 60_000

/**
 * The result of `keelhaul_slots`, and the `performance.now()` of its arrival. The answer is taken to have needed no time
 * on its way. So a reading errs towards an earlier time and block, and never a later one.
 */
export type Reading = { slots: SlotTimes[]; arrivedMs: number }
type SlotTimes = Pick<Slot, 'chainId' | 'openBlock' | 'accepting' | 'timeMs' | 'closedUntilMs' | 'openSinceMs'>

export class SequencersClock {
  private known: Reading | undefined
  /** How far `Date.now()` was ahead of `performance.now()` at that reading. The latter may stop while a machine sleeps. */
  private wallLeadMs = 0
  /** When `readRoughly` last got no reading. */
  private failedMs = -Infinity
  private readonly pending = new Map<boolean, Promise<Reading>>()

  constructor(private readonly fetchSlots: (options: { brief: boolean }) => Promise<Slot[]>) {}

  /** Discards the reading, because a cut-off may have moved, or this machine may have slept. */
  forget() {
    this.known = undefined
  }

  /** Returns a recent reading that tells which blocks were open at a call. */
  async read(network: Network, origin: Origin): Promise<Reading> {
    const { known } = this
    const isRecent = known && performance.now() - known.arrivedMs < readingTtlMs
    return isRecent && covers(known, origin.chainIds) && !expectsCutoff(network, known, origin) ? known : this.fetch(false)
  }

  /**
   * Returns a reading that errs by a second or so. It never fails: if no gateway tells the time, it takes this machine's
   * clock to be as slow as the check of a receipt allows.
   */
  async readRoughly(chainIds: readonly bigint[]): Promise<Reading> {
    if (this.known && this.isRoughlyRight(this.known, chainIds)) return this.known
    if (performance.now() - this.failedMs > readingTtlMs) {
      const reading = await this.fetch(true).catch(() => undefined)
      if (reading && covers(reading, chainIds)) return reading
      this.failedMs = performance.now()
    }
    const timeMs = BigInt(Date.now())
    const guess = { timeMs, closedUntilMs: timeMs + maxClockSkewMs, openSinceMs: 0n, openBlock: 0n, accepting: false }
    return { slots: chainIds.map((chainId) => ({ chainId, ...guess })), arrivedMs: performance.now() }
  }

  /** A reading that a gateway has made up for want of a leader lasts only as long as an exact one. */
  private isRoughlyRight(reading: Reading, chainIds: readonly bigint[]): boolean {
    const hasSlept = Math.abs(Date.now() - performance.now() - this.wallLeadMs) > 1000
    const isGuess = reading.slots.some(({ chainId, accepting }) => !accepting && chainIds.includes(chainId))
    return covers(reading, chainIds) && !hasSlept && performance.now() - reading.arrivedMs < (isGuess ? readingTtlMs : roughTtlMs)
  }

  /** Callers share a fetch. One that needs an answer does not share that of one that soon gives up. */
  private fetch(brief: boolean): Promise<Reading> {
    const pending =
      this.pending.get(brief) ??
      this.fetchSlots({ brief })
        .then((slots) => this.note(slots))
        .finally(() => this.pending.delete(brief))
    this.pending.set(brief, pending)
    return pending
  }

  /** Takes a result of `keelhaul_slots` that has just arrived, whoever has asked for it. */
  note(slots: Slot[]): Reading {
    this.known = { slots, arrivedMs: performance.now() }
    this.wallLeadMs = Date.now() - performance.now()
    return this.known
  }
}

/** Reports whether a reading has each of the chains. One may have been added since. */
function covers({ slots }: Reading, chainIds: readonly bigint[]): boolean {
  return chainIds.every((id) => slots.some(({ chainId }) => chainId === id))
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
export function openBlockAt(network: Network, slot: SlotTimes, sinceReadingMs: bigint): bigint {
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
    const expiryMs = (reading.slots[0] as SlotTimes).timeMs + sinceReadingMs + BigInt(expiresInMs)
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
