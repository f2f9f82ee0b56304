// This file lets many waits for verdicts share a feed, which is a stream of their beneficiaries' promises and one of
// their verdicts. A poll for each promise takes as much of a rate limit as the payment did, and a wait that gets no poll
// through claims its promise, which takes as much again. A feed takes the same few calls for any number of promises.
//
// A feed only brings news sooner. Each wait still polls and claims by itself, so nothing is lost if a feed misses an
// event, or fails.
import type { Address, Hash } from 'viem'
import type { Filter, Judged, Reading, Recorded, Verdict } from './events.js'
import { sleep } from './pacing.js'
import { hashPromise, type Statement } from './receipt.js'

/**
 * How many recent waits start the feed, which ends when only `feedUntil` are left. The feed makes `feedFrom` calls in
 * `recentForMs`, so it takes no more of the rate than the poll and the claim that it saves each wait.
 */
const [feedFrom, feedUntil] = [32, 16]
/**
 * For how long a wait is recent, unless it ends sooner, as it does on a healthy network. Older waits, which pile up
 * while a chain is halted, must not keep the feed going, because its calls take from the rate that payments need.
 */
const recentForMs = 8000
/** The pause between two reads of a feed's stream. It lets a wait hear of its promise before it would claim it. */
const feedIntervalMs = 500
/**
 * The pause after a read that has failed. A long list of beneficiaries takes much of the rate at each attempt, and in an
 * outage it saves no claim.
 */
const retryPauseMs = 2000
/** The most beneficiaries that a gateway takes in one call. */
const maxBeneficiaries = 1024

/** Opens the streams of the settlement record. */
type Streams = {
  promises(filter: Filter, reading: Reading): AsyncIterable<Recorded>
  verdicts(filter: Filter, reading: Reading): AsyncIterable<Judged>
}

/** Takes what a feed has to tell one call of `waitForVerdict`. */
type Listener = { noteRecorded(): void; noteJudged(verdict: Verdict): void }

/** Holds all the waits of a client, and runs its streams while enough of the waits are recent. */
export class Feed {
  private readonly waits = new Map<Hash, Set<Listener>>()
  /** The beneficiary of each recent wait. */
  private readonly recent = new Map<Listener, Address>()
  private streams: AbortController | undefined

  constructor(private readonly record: Streams) {}

  /** Adds a wait for a promise. The caller must call the returned function when the wait is over. */
  join(promise: Statement, wait: Listener): () => void {
    const hash = hashPromise(promise)
    const ofPromise = this.waits.get(hash) ?? new Set()
    this.waits.set(hash, ofPromise.add(wait))
    this.recent.set(wait, promise.beneficiary)
    if (this.recent.size >= feedFrom) this.streams ??= this.start()
    const timer = setTimeout(() => this.dropRecent(wait), recentForMs)
    return () => {
      clearTimeout(timer)
      this.dropRecent(wait)
      ofPromise.delete(wait)
      if (ofPromise.size === 0) this.waits.delete(hash)
    }
  }

  /** Stops counting a wait as recent, and ends the streams if too few are left. */
  private dropRecent(wait: Listener) {
    this.recent.delete(wait)
    if (this.recent.size > feedUntil) return
    this.streams?.abort()
    this.streams = undefined
  }

  /**
   * Begins the streams. It matches events by the promise's hash, because the operator may have published another
   * promise under the sequence number of one that it hides.
   */
  private start(): AbortController {
    const streams = new AbortController()
    const { signal } = streams
    const beneficiaries = () => [...new Set(this.recent.values())].slice(0, maxBeneficiaries)
    const reading = { intervalMs: feedIntervalMs, retryPauseMs, beneficiaries }
    void keepRunning(signal, async () => {
      for await (const { promiseHash } of this.record.promises({ signal }, reading))
        for (const wait of this.waits.get(promiseHash) ?? []) wait.noteRecorded()
    })
    void keepRunning(signal, async () => {
      for await (const judged of this.record.verdicts({ signal }, reading)) {
        const { status, paid, missedLegs, settlementBlock } = judged
        for (const wait of this.waits.get(judged.promiseHash) ?? [])
          wait.noteJudged({ status, paid, missedLegs, settlementBlock })
      }
    })
    return streams
  }
}

/** Runs `readStream` until `signal` aborts. If it fails, it is run again after `recentForMs`. */
async function keepRunning(signal: AbortSignal, readStream: () => Promise<void>) {
  while (!signal.aborted) {
    await readStream().catch(() => {})
    // Short sleeps let a process end soon after its last wait.
    for (let ms = 0; ms < recentForMs && !signal.aborted; ms += feedIntervalMs) await sleep(feedIntervalMs)
  }
}
