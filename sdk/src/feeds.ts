// This file lets the waits for one beneficiary's verdicts share a feed, which is a stream of its promises and one of
// its verdicts. A poll for each promise takes as much of a rate limit as the payment did, and a wait that gets no poll
// through claims its promise, which takes as much again. A feed takes the same few calls for any number of promises.
//
// A feed only brings news sooner. Each wait still polls and claims by itself, so nothing is lost if a feed misses an
// event, or fails.
import type { Address, Hash } from 'viem'
import { sleep } from './pacing.js'
import { hashPromise, type Statement } from './receipt.js'
import type { Filter, SettlementRecord, Verdict } from './record.js'

/**
 * How many recent waits a beneficiary needs to get a feed, which ends when only `feedUntil` are left. A feed makes
 * `feedUntil` calls in `recentForMs`, so it takes no more of the rate than the polls or claims that it saves.
 */
const [feedFrom, feedUntil] = [32, 16]
/**
 * For how long a wait is recent, unless it ends sooner. Older waits, which pile up while a chain is halted, must not
 * keep a feed going, because its calls take from the rate that payments need.
 */
const recentForMs = 4000
/** The pause between two reads of a feed's stream. It lets a wait hear of its promise before it would claim it. */
const feedIntervalMs = 500
/** Bounds the calls of all feeds, to about 64 a second. */
const maxFeeds = 16

/** Takes what a feed has to tell one call of `waitForVerdict`. */
type Listener = { noteRecorded(): void; noteJudged(verdict: Verdict): void }

/** The waits for the promises of one beneficiary, and the means to end its feed, if it has one. */
type BeneficiaryWaits = { byPromise: Map<Hash, Set<Listener>>; recent: Set<Listener>; feed?: AbortController | undefined }

/** Holds all the waits of a client, and runs the feeds that they need. */
export class Feeds {
  private readonly waits = new Map<Address, BeneficiaryWaits>()
  private running = 0

  constructor(private readonly record: SettlementRecord) {}

  /** Adds a wait for a promise. The caller must call the returned function when the wait is over. */
  join(promise: Statement, wait: Listener): () => void {
    const [beneficiary, hash] = [promise.beneficiary, hashPromise(promise)]
    const waits: BeneficiaryWaits = this.waits.get(beneficiary) ?? { byPromise: new Map(), recent: new Set() }
    const ofPromise = waits.byPromise.get(hash) ?? new Set()
    waits.byPromise.set(hash, ofPromise.add(wait))
    this.waits.set(beneficiary, waits)
    waits.recent.add(wait)
    if (!waits.feed && waits.recent.size >= feedFrom && this.running < maxFeeds) {
      waits.feed = this.start(beneficiary, waits)
      this.running++
    }
    const timer = setTimeout(() => this.dropRecent(waits, wait), recentForMs)
    return () => {
      clearTimeout(timer)
      this.dropRecent(waits, wait)
      ofPromise.delete(wait)
      if (ofPromise.size === 0) waits.byPromise.delete(hash)
      if (waits.byPromise.size === 0) this.waits.delete(beneficiary)
    }
  }

  /** Stops counting a wait as recent, and ends the feed if too few are left. */
  private dropRecent(waits: BeneficiaryWaits, wait: Listener) {
    waits.recent.delete(wait)
    if (waits.feed && waits.recent.size <= feedUntil) {
      waits.feed.abort()
      waits.feed = undefined
      this.running--
    }
  }

  /**
   * Begins a beneficiary's feed. It matches events by the promise's hash, because the operator may have published
   * another promise under the sequence number of one that it hides.
   */
  private start(beneficiary: Address, { byPromise }: BeneficiaryWaits): AbortController {
    const feed = new AbortController()
    const filter: Filter = { beneficiary, signal: feed.signal }
    void keepRunning(feed.signal, async () => {
      for await (const { promiseHash } of this.record.promises(filter, feedIntervalMs))
        for (const wait of byPromise.get(promiseHash) ?? []) wait.noteRecorded()
    })
    void keepRunning(feed.signal, async () => {
      for await (const judged of this.record.verdicts(filter, feedIntervalMs)) {
        const { status, paid, missedLegs, settlementBlock } = judged
        for (const wait of byPromise.get(judged.promiseHash) ?? [])
          wait.noteJudged({ status, paid, missedLegs, settlementBlock })
      }
    })
    return feed
  }
}

/** Runs `readStream` again whenever it fails, until `signal` aborts. */
async function keepRunning(signal: AbortSignal, readStream: () => Promise<void>) {
  while (!signal.aborted) await readStream().catch(() => sleep(feedIntervalMs))
}
