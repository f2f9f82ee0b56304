import type { Address, Hash } from 'viem'
import type { Statement } from './receipt.js'

/** The oracle's judgment of a promise. The status `unknown` means that the promise is not in the record yet. */
export type Verdict = {
  status: 'unknown' | 'pending' | 'honored' | 'broken'
  /** What the beneficiary received, in wei. It is 0 unless the promise is broken. */
  paid: bigint
  /**
   * The indexes of the legs that were not final at their positions by the deadline. If `settlementBlock` has reached
   * the deadline, or the promise is a predecessor's, such a leg may still land, so look its transaction up before you pay anew.
   */
  missedLegs: number[]
  /** The settlement block at which the promise was judged, or null until then. */
  settlementBlock: bigint | null
}

/** A promise, with the settlement block in which it entered the record. */
export type Recorded = Statement & { promiseHash: Hash; settlementBlock: bigint }

/** A verdict, with the promise that it is about. */
export type Judged = Verdict & { sequence: bigint; promiseHash: Hash; beneficiary: Address }

/** Restricts a subscription. */
export type Filter = {
  /**
   * Where to start: a sequence number for promises, a settlement block for verdicts.
   *
   * @default the moment of the call. Some events from before it may come too.
   */
  from?: bigint
  beneficiary?: Address
  signal?: AbortSignal
}

/** For how long a subscription pauses when it has caught up or a read has failed, and whose events each page has. */
export type Reading = { intervalMs: number; retryPauseMs?: number; beneficiaries?: () => Address[] }
