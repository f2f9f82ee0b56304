import type { Hex } from 'viem'
import { isPassing, isReason, KeelhaulError, type Reason } from './errors.js'
import { toJson } from './receipt.js'

const attemptTimeoutMs = 2_000
const callTimeoutMs = 10_000
/** After every node has failed once. */
const roundRestMs = 100

/** What the calls of one batch share. One that `writes` may have taken effect even if it fails. A `brief` one gives up after two seconds. */
export type Method = { name: string; path?: string; writes?: boolean; brief?: boolean }

export type Outcome<T> = { result: T; error?: undefined } | { error: Error }

type OpenCall<T> = { params: unknown[]; outcome: Outcome<T>; doubted: boolean }

type Answer<T> = {
  id: number
  result: T
  error?: { message: string; data?: { reason?: Reason; chainId?: Hex; expectedNonce?: Hex; minGasPrice?: Hex } }
}

/** Nodes of which any can answer. Every call is safe to repeat, so one that gets no clear answer goes to the next. */
export class Rota {
  /** The node after the last that failed. */
  private preferred = 0

  /** Those that were given, and then the gateways that the network lists. */
  private urls: readonly string[]

  constructor(private readonly given: readonly string[]) {
    if (given.length === 0) throw new TypeError('name at least one node')
    this.urls = given
  }

  /** Replaces the gateways that are tried after the given ones. They get the API key of the first of those. If that one uses TLS, then so must they. */
  learn(listed: readonly string[]) {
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

  /** Goes round the nodes, for up to ten seconds, until each call has a result or a conclusive error. */
  async batch<T>(method: Method, params: unknown[][]): Promise<Outcome<T>[]> {
    const unsent = { error: new Error('no attempt') }
    const calls = params.map((params): OpenCall<T> => ({ params, outcome: unsent, doubted: false }))
    const [first, end] = [this.preferred, Date.now() + (method.brief ? attemptTimeoutMs : callTimeoutMs)]
    let open = calls
    for (let attempt = 0; open.length > 0 && Date.now() < end; attempt++) {
      const node = (first + attempt) % this.urls.length
      await send(this.urls[node] as string, method, open)
      open = stillOpen(method, open)
      if (open.length === 0) break
      this.preferred = (node + 1) % this.urls.length
      if ((attempt + 1) % this.urls.length === 0) await sleep(roundRestMs)
    }
    for (const call of open) {
      const [reason, cause] = [call.doubted ? 'outcome_unknown' : 'unavailable', call.outcome.error] as const
      call.outcome = { error: new KeelhaulError(reason, `${reason}: gave up on ${method.name} after: ${cause}`, { cause }) }
    }
    return calls.map((call) => call.outcome)
  }
}

/** A refusal behind an open call is open too: it may be for the gap in the nonces that the other has left. */
function stillOpen<T>(method: Method, calls: OpenCall<T>[]): OpenCall<T>[] {
  const open: OpenCall<T>[] = []
  for (const call of calls) {
    const { error } = call.outcome
    if (!error) continue
    // Browsers do not tell whether a request that failed had been sent.
    const unanswered = !(error instanceof KeelhaulError) || isReason(error, 'outcome_unknown')
    call.doubted ||= unanswered && method.writes === true
    // A gateway's own refusal, as for overload, says nothing of an earlier attempt.
    if (unanswered || isReason(error, 'unavailable') || (call.doubted && isPassing(error)) || open.length > 0) open.push(call)
  }
  return open
}

async function send<T>(node: string, method: Method, calls: OpenCall<T>[]) {
  const url = new URL(node)
  if (method.path) url.pathname = `${url.pathname.replace(/\/$/, '')}/${method.path}`
  const body = calls.map(({ params }, id) => `{"jsonrpc":"2.0","id":${id},"method":"${method.name}","params":${toJson(params)}}`)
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
