// This file keeps an unknown outcome unknown. Once a copy of a call may be on its way, every error of that call or of its
// repeats passes through `keepUnknown`, whatever kind of call it is. promise/testdata/unknown-outcomes.json has the cases.
import { isForGood, isReason, KeelhaulError, type Reason } from './errors.js'

/** How many unknown outcomes the client remembers: those of four full pipelines. */
export const maxUnresolved = 65_536

/** Reports whether an error holds for every copy of a call. `alsoForGood` has the reasons that do so only for this call. */
export function rulesOutCopies(error: unknown, ...alsoForGood: Reason[]): boolean {
  return isForGood(error) || (isReason(error, ...alsoForGood) && !error.turnedAway)
}

/** Returns the error of a call of which an earlier copy may still take effect. */
function keepUnknown(error: unknown, alsoForGood: Reason[]): unknown {
  return rulesOutCopies(error, ...alsoForGood) ? error : asUnknown(error)
}

/** Returns `outcome_unknown` for an error that says nothing of an earlier attempt. */
export function asUnknown(cause: unknown): KeelhaulError {
  if (isReason(cause, 'outcome_unknown')) return cause
  const message = `outcome_unknown: an earlier attempt may still take effect, and this one has ended in: ${cause}`
  return new KeelhaulError('outcome_unknown', message, { cause })
}

/**
 * Reports whether a node has refused a field or a parameter that it does not know. The client sends none that its own release
 * lacks, so a newer node may have accepted the very same call. The nodes of earlier releases say so only in words.
 */
export function isOfOlderRelease(error: unknown): boolean {
  return isReason(error, 'malformed') && /" is unknown;|the method takes at most/.test(error.message)
}

/** Is `outcome_unknown` for good: an effect has the call's nonce, and nothing will ever tell whose it is. */
export class UndecidableError extends KeelhaulError {
  constructor(finding: string) {
    super('outcome_unknown', `outcome_unknown: ${finding}`)
  }
}

/** Returns the error of a payout or a withdrawal with a tag that finds an equal one with none. */
export function untagged(nonce: bigint): KeelhaulError {
  const finding = `an equal one without a tag has nonce ${nonce}, and a further repeat will not tell whose it is`
  return new UndecidableError(`${finding}; if you never repeated this call without its tag, it was not made`)
}

/** What the client knows of a call whose repeat signs anew, so that a request ID does not identify it. */
export type Repeatable<Sent> = {
  /** With `nonce`, this names what the call and its repeats compete for. */
  account: string
  nonce: bigint
  /** Tells equal calls with one nonce apart. Calls without one differ only by their amounts. */
  tag?: bigint | undefined
  amount?: bigint | undefined
  /** Is set while an earlier attempt may still take effect. */
  isInDoubt?: boolean
  /** The `performance.now()` at which this client has first heard of a call that another has made. */
  inheritedMs?: number | undefined
  /** What the last attempt has sent. */
  sent?: Sent | undefined
}

/** Remembers the calls of one kind that have ended in `outcome_unknown`. */
export class UnknownCalls<Sent> {
  /** Has the oldest call of each key first. */
  private readonly calls = new Map<string, Repeatable<Sent>[]>()
  /** The end of the last work of each key that has some under way. */
  private readonly lastTurns = new Map<string, Promise<unknown>>()

  /** `alsoForGood` has the reasons that rule out the copies of this kind of call, beside those that do so for any. */
  constructor(private readonly alsoForGood: Reason[] = []) {}

  /** Runs `work` once all earlier work with that key has ended. */
  inTurn<T>(key: string, work: () => Promise<T>): Promise<T> {
    const turn = this.lastTurns.get(key)?.then(work, work) ?? work()
    this.lastTurns.set(key, turn)
    return turn.finally(() => this.lastTurns.get(key) === turn && this.lastTurns.delete(key))
  }

  /**
   * Returns the call that a repeat continues: the one with its tag. A repeat without a tag continues the oldest call that it fits,
   * so that two equal calls are never both confirmed by one effect. Only an unknown outcome gives out a tag, so a repeat that has
   * one is in doubt even if another client has made the call.
   */
  recall(repeat: Repeatable<Sent>, fits: (earlier: Repeatable<Sent>) => boolean): Repeatable<Sent> {
    const earlier = this.calls.get(keyOf(repeat))?.find((call) => (repeat.tag ? call.tag === repeat.tag : fits(call)))
    return earlier ? { ...earlier } : { ...repeat, isInDoubt: !!repeat.tag, inheritedMs: repeat.tag ? performance.now() : undefined }
  }

  /** Makes an attempt of a call, which may update that. The call is remembered for as long as it ends in `outcome_unknown`. */
  async attempt<T>(call: Repeatable<Sent>, work: () => Promise<T>): Promise<T> {
    try {
      const result = await work()
      this.note(call, false)
      return result
    } catch (cause) {
      const error = call.isInDoubt ? keepUnknown(cause, this.alsoForGood) : cause
      this.note(call, isReason(error, 'outcome_unknown'))
      throw isReason(error, 'outcome_unknown') ? Object.assign(error, { expectedNonce: Number(call.nonce), tag: call.tag }) : error
    }
  }

  /** Is `attempt` for a wait, which sends nothing. Only its findings settle the call. If its signal aborts, that stays as it was. */
  async wait<T>(waiting: Repeatable<Sent>, signal: AbortSignal | undefined, work: () => Promise<T>): Promise<T> {
    const outcome = await work().then((result) => () => result, (error) => {
      if (signal?.aborted && error === signal.reason) throw error
      return () => Promise.reject(error)
    })
    const call = this.recall(waiting, (earlier) => isSameCall(waiting, earlier))
    return this.attempt({ ...call, isInDoubt: false }, async () => outcome())
  }

  /** Remembers or forgets a call. */
  note(call: Repeatable<Sent>, isUnknown: boolean) {
    const calls = this.calls.get(keyOf(call)) ?? []
    const i = calls.findIndex((other) => isSameCall(call, other))
    calls.splice(i < 0 ? calls.length : i, 1, ...(isUnknown ? [{ ...call, isInDoubt: true }] : []))
    this.calls.delete(keyOf(call))
    if (calls.length > 0) this.calls.set(keyOf(call), calls)
    const [oldest] = this.calls.keys()
    if (oldest && this.calls.size > maxUnresolved) this.calls.delete(oldest)
  }
}

const keyOf = ({ account, nonce }: Repeatable<unknown>) => `${account.toLowerCase()} ${nonce}`

function isSameCall(a: Repeatable<unknown>, b: Repeatable<unknown>): boolean {
  return a.tag || b.tag ? a.tag === b.tag : a.amount === undefined || b.amount === undefined || a.amount === b.amount
}

/** Returns a copy in which the named members are bigints. JSON has none, so they may come back as numbers or strings. */
export function withBigints<T extends object>(given: T, ...names: (keyof T & string)[]): T {
  const copy = { ...given }
  for (const name of names) {
    const value: unknown = given[name] ?? undefined
    if (value === undefined) continue
    const isExact = typeof value === 'bigint' || typeof value === 'string' || Number.isSafeInteger(value)
    if (!isExact || !/^(\d+|0x[\da-f]+)$/i.test(String(value))) throw new KeelhaulError('malformed', `malformed: ${name} is a whole number`)
    Object.assign(copy, { [name]: BigInt(String(value)) })
  }
  return copy
}
