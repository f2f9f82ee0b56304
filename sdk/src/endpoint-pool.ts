import type { Hex } from 'viem'
import { isTransient, isReason, KeelhaulError, type Reason } from './errors.js'
import { toJson } from './receipt.js'

/** How long one node has to answer before the call goes to the next node. */
const attemptTimeoutMs = 2_000
/** How long a call is retried in all. */
const callTimeoutMs = 10_000
/** The pause each time that every node has failed once more. */
const roundBackoffMs = 100

/**
 * Describes what the calls of one JSON-RPC batch have in common. A method that `writes` may have taken effect even if
 * the call fails. A `brief` method is retried for only two seconds.
 */
export type Method = { name: string; path?: string; writes?: boolean; brief?: boolean }

export type Outcome<T> = { result: T; error?: undefined } | { error: Error }

/** A call with the outcome of its latest attempt. `mayHaveRun` is set once a write has had an unknown outcome. */
type PendingCall<T> = { params: unknown[]; outcome: Outcome<T>; mayHaveRun: boolean }

type Answer<T> = {
  id: number
  result: T
  error?: { message: string; data?: { reason?: Reason; chainId?: Hex; expectedNonce?: Hex; minGasPrice?: Hex } }
}

/**
 * A list of nodes of which any one can answer. Every call is safe to repeat, so a call that gets no conclusive answer
 * goes to the next node.
 */
export class EndpointPool {
  /** The index of the node to try first, which is the one after the last that failed. */
  private preferred = 0

  /** The given URLs, followed by those of the gateways that the network lists. */
  private urls: readonly string[]

  constructor(private readonly given: readonly string[]) {
    if (given.length === 0) throw new TypeError('name at least one node')
    this.urls = given
  }

  /**
   * Replaces the gateways that are tried after the given URLs. The listed gateways get the API key of the first given
   * URL. If that URL uses TLS, then a listed gateway that does not is left out.
   */
  setListed(listed: readonly string[]) {
    const given = this.given.map((url) => new URL(url))
    const first = given[0] as URL
    const others = listed
      .filter((url) => URL.canParse(url))
      .map((url) => new URL(first.search, url))
      .filter((url) => url.protocol === 'https:' || url.protocol === first.protocol)
      .filter((url) => !given.some((known) => known.host === url.host))
    this.urls = [...this.given, ...others.map(String)]
  }

  async call<T>(method: Method, ...params: unknown[]): Promise<T> {
    const [outcome] = (await this.batch<T>(method, [params])) as [Outcome<T>]
    if (outcome.error) throw outcome.error
    return outcome.result
  }

  /** Tries one node after another, for up to ten seconds, until each call has a result or a conclusive error. */
  async batch<T>(method: Method, params: unknown[][]): Promise<Outcome<T>[]> {
    const unsent = { error: new Error('no attempt') }
    const calls = params.map((params): PendingCall<T> => ({ params, outcome: unsent, mayHaveRun: false }))
    const first = this.preferred
    const end = Date.now() + (method.brief ? attemptTimeoutMs : callTimeoutMs)
    let pending = calls
    for (let attempt = 0; pending.length > 0 && Date.now() < end; attempt++) {
      const node = (first + attempt) % this.urls.length
      await send(this.urls[node] as string, method, pending)
      pending = toSendAgain(method, pending)
      if (pending.length === 0) break
      this.preferred = (node + 1) % this.urls.length
      if ((attempt + 1) % this.urls.length === 0) await sleep(roundBackoffMs)
    }
    for (const call of pending) {
      const reason = call.mayHaveRun ? 'outcome_unknown' : 'unavailable'
      const cause = call.outcome.error
      const message = `${reason}: gave up on ${method.name} after: ${cause}`
      call.outcome = { error: new KeelhaulError(reason, message, { cause }) }
    }
    return calls.map((call) => call.outcome)
  }
}

/** Returns the calls whose latest attempt was not conclusive, in their order. */
function toSendAgain<T>(method: Method, calls: PendingCall<T>[]): PendingCall<T>[] {
  const pending: PendingCall<T>[] = []
  for (const call of calls) {
    const { error } = call.outcome
    if (!error) continue
    // Browsers do not tell whether a request that failed had been sent.
    const unanswered = !(error instanceof KeelhaulError) || isReason(error, 'outcome_unknown')
    call.mayHaveRun ||= unanswered && method.writes === true
    const nodeFailed = unanswered || isReason(error, 'unavailable')
    // A refusal for one gateway's load says nothing about an earlier attempt.
    const stillUnknown = call.mayHaveRun && isTransient(error)
    // A refusal may be due to the gap in the nonces that an earlier, unfinished call has left.
    const isBehindUnfinishedCall = pending.length > 0
    if (nodeFailed || stillUnknown || isBehindUnfinishedCall) pending.push(call)
  }
  return pending
}

/** Sends the calls to one node as one JSON-RPC batch, and sets the outcome of each call. */
async function send<T>(node: string, method: Method, calls: PendingCall<T>[]) {
  const url = new URL(node)
  if (method.path) url.pathname = `${url.pathname.replace(/\/$/, '')}/${method.path}`
  const body = calls.map(
    ({ params }, id) => `{"jsonrpc":"2.0","id":${id},"method":"${method.name}","params":${toJson(params)}}`,
  )
  try {
    const response = await fetch(url, {
      method: 'POST',
      headers: { 'Content-Type': 'application/json' },
      body: `[${body}]`,
      signal: AbortSignal.timeout(attemptTimeoutMs),
    })
    const answers: Answer<T>[] | Answer<T> = await response.json()
    if (Array.isArray(answers)) answers.sort((a, b) => a.id - b.id)
    for (const [id, call] of calls.entries()) call.outcome = read(Array.isArray(answers) ? answers[id] : answers)
  } catch (cause) {
    for (const call of calls) call.outcome = { error: new Error(`${url.origin} does not answer`, { cause }) }
  }
}

function read<T>(answer?: Answer<T>): Outcome<T> {
  if (answer?.result !== undefined) return { result: answer.result }
  const { message = 'the answer is not JSON-RPC; check the URL', data } = answer?.error ?? {}
  if (!data?.reason) return { error: new Error(message) }
  const error = new KeelhaulError(data.reason, message)
  if (data.chainId) error.chainId = BigInt(data.chainId)
  if (data.expectedNonce) error.expectedNonce = Number(data.expectedNonce)
  if (data.minGasPrice) error.minGasPrice = BigInt(data.minGasPrice)
  return { error }
}

export function sleep(ms: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, ms))
}
