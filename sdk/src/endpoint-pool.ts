import { type Client, type Hex, sha256, stringToBytes } from 'viem'
import { Choice } from './choice.js'
import { InvalidReceiptError, isBusy, isForgotten, isForGood, isReason, isWrongRequest, KeelhaulError, NetworkReplacedError, type Reason } from './errors.js'
import { Silences } from './failover.js'
import { type Access, Link, sharedAccess } from './link.js'
import { isOfOlderRelease } from './outcome.js'
import { Overflow } from './overflow.js'
import { pacer, sleep, Turns } from './pacing.js'
import { acceptsExposure, isExposed } from './plain-http.js'
import { attemptTimeoutMs, post, StatusError, type Urgency } from './post.js'
import { toJson } from './receipt.js'

/** How long a call is retried in all. An attempt whose answer is still arriving is not cut off. */
export const callTimeoutMs = 10_000
/** How often a client that only reads the record asks for the listed gateways. */
const listTtlMs = 10_000
/**
 * The pause once every node has failed. It grows by a quarter with each round, up to `refusedBackoffMs`, and varies at random. A crowd
 * then neither multiplies the load during an outage, nor comes back in step.
 */
const roundBackoffMs = 100
/**
 * The pause after refusals that settle nothing, as those of a halted chain do for calls that may have run. With it, the
 * resends of a full batch take about half of a public rate limit.
 */
const refusedBackoffMs = 1_000
/** The form of a key from `keelhaul key api`. Any other token may be a secret for a proxy. */
const apiKeyForm = /^[A-Z2-7]{26}$/

/** The part of the result of `keelhaul_network` that says which gateways to call, and how. */
export type Listing = { gateways?: string[]; apiKeyId?: string }

/** Describes what the calls of one JSON-RPC batch have in common. */
export type Method = {
  name: string
  path?: string
  /** The method may have taken effect even if the call fails. */
  writes?: boolean
  /** The call is on the way to a receipt, and a gateway usually answers it at once. */
  urgent?: boolean
  /** The method is tried once at each node, for only two seconds in all. */
  brief?: boolean
  /** A pause that is added after each attempt that settles nothing. */
  retryPauseMs?: number
  /** The caller has one of these turns, and lends it while the call waits: in the book, or after refusals that settle nothing. */
  turns?: Turns
  /** No further attempt begins once this has aborted. */
  signal?: AbortSignal | undefined
}

export type Outcome<T> = { result: T; error?: undefined } | { error: Error }

/** Reads and checks a result, which can be anything that a node sends. If it throws, the call goes to the next node. */
export type Accept<T> = (result: any, answeredMs: number) => T | Promise<T>

/** One JSON-RPC call, with the outcome of its latest attempt. */
export class RpcCall<T> {
  outcome: Outcome<T> = { error: new Error('no attempt') }
  /** Why the latest receipt or network that a node sent was rejected. */
  rejection?: Error
  /** Is set if the call asks for a promise. */
  requestId?: () => Hex
  /** The error is one node's objection to the whole message, such as to its API key, or to a field that its release lacks. That says nothing of the call. */
  isTurnedAway = false
  /** The call asks for a promise for transactions that were never sent before. */
  isNew = false
  /** Is set once a node has said that it no longer knows the answer. */
  forgotten?: Error
  /** The nodes that would only answer the same again: `pruned`, an invalid receipt, or turning the message away. */
  readonly ruledOut = new Set<Link>()
  /** Reports whether a refusal rules out the copies that nodes may still hold. */
  isRuledOutBy: (error: Error) => boolean = isForGood
  readonly params: string

  constructor(
    params: unknown[],
    readonly accept: Accept<T>,
    /** Set once an attempt at a write has ended without telling whether it took effect. */
    public mayHaveRun = false,
  ) {
    this.params = toJson(params)
  }
}

type Answer = {
  id: number
  result?: unknown
  error?: {
    message: string
    data?: { reason?: Reason; chainId?: Hex; expectedNonce?: Hex; minGasPrice?: Hex; limitsPassed?: boolean; leg?: Hex; revertData?: Hex }
  }
}

/**
 * A list of nodes of which any one can answer. Every call is safe to repeat, so a call that gets no conclusive answer
 * goes to the next node.
 */
export class EndpointPool {
  /**
   * Has the node to try first. That moves on from a node that does not answer, and to one that settles a call
   * which another could not. An inconclusive answer leaves it, or one call that no node can settle would keep sending
   * all others to a dead node.
   */
  readonly choice: Choice
  private readonly silences = new Silences()
  private readonly overflow = new Overflow()
  private readonly waitChecks = new Turns(2)

  /** The given nodes, followed by the gateways that the network lists. But for the first, each kind is in an order of this client's own. */
  links: readonly Link[]
  private readonly given: readonly Link[]
  /** The time of `performance.now()` at which the list of gateways was last set or asked for. */
  private listedMs = -Infinity

  /** `access` is for the given URLs. `transport` is viem's, if the URL comes from it. */
  constructor(
    urls: readonly string[],
    private readonly access: Access = {},
    transport?: Client['transport'],
  ) {
    if (urls.length === 0) throw new TypeError('name at least one node')
    const links = urls.map((url) => new Link(url, access, transport))
    this.links = this.given = [...links.slice(0, 1), ...byRank(links.slice(1))]
    this.choice = new Choice(() => this.links, urls.length, isAccepting)
  }

  /**
   * Replaces the gateways that are tried after the given URLs. The listed gateways get the API key of the first given
   * URL, and nothing else of it, which may be meant for a proxy. A listed gateway that is less secure than that
   * URL is left out. A Bearer token is an API key if it has the form of one, or if a gateway has named its hash. That a
   * gateway has got some key would not do, because a proxy may have exchanged the token for a key of its own.
   */
  setListed({ gateways, apiKeyId }: Listing) {
    const token = new Headers(this.access.fetchOptions?.headers).get('Authorization')?.match(/^Bearer (.+)/)?.[1]
    const isKey = token && (apiKeyForm.test(token) || apiKeyId === keyIdOf(token))
    const bearerKey = isKey ? token : this.given[0]?.bearerKey
    const given = this.given.map(({ id }) => new URL(id))
    const first = given[0] as URL
    const key = first.searchParams.get('key')
    const query = key ? `?${new URLSearchParams({ key })}` : ''
    const others = (gateways ?? [])
      .filter((url) => URL.canParse(url))
      .map((url) => new URL(query, url))
      .filter((url) => url.protocol === 'https:' || url.protocol === first.protocol)
      .filter((url) => !isExposed(url) || isExposed(first) || acceptsExposure(first))
      .filter((url) => !given.some((known) => known.host === url.host))
      .map(({ href }) => this.links.find(({ id }) => id === href) ?? new Link(href, sharedAccess(this.access)))
    this.links = [...this.given, ...byRank(others)]
    for (const link of this.links) link.bearerKey = bearerKey
    this.listedMs = performance.now()
  }

  /**
   * Asks for the listed gateways, unless that was done within `listTtlMs`. It serves callers that only read the record,
   * and so never fetch the network. It never fails, and leaves the preferred node as it is, because a settlement member
   * does not know the method.
   */
  async keepListed() {
    if (performance.now() - this.listedMs < listTtlMs) return
    this.listedMs = performance.now()
    for (const link of this.links) {
      const call = new RpcCall([], (network: Listing) => this.setListed(network))
      await send(link, { name: 'keelhaul_network' }, [call], false)
      if (!call.outcome.error) return
    }
  }

  private urgency<T>(link: Link, { turns, path }: Method, calls: RpcCall<T>[]): Urgency {
    return {
      watch: (onSilence) => this.silences.watch(link, this.links, onSilence),
      waits: (signal) => this.waitChecks.take(async () => !signal.aborted && this.waitsAt(link, calls, signal)),
      route: (body, signal, overHttp) =>
        link.allowsSockets ? this.overflow.send({ target: { link, path }, body, signal, turns }, overHttp) : overHttp(),
    }
  }

  /**
   * Reports whether one of the calls waits in the book. Its receipt is then unavailable at once, whereas a gateway that
   * reaches no leader takes longer than the attempt has left.
   */
  private async waitsAt<T>(link: Link, calls: RpcCall<T>[], signal: AbortSignal): Promise<boolean> {
    const ids = calls.flatMap((call) => call.requestId?.() ?? [])
    if (ids.length === 0) return false
    const body = JSON.stringify(ids.map((hash, id) => ({ jsonrpc: '2.0', id, method: 'keelhaul_getReceipt', params: [hash] })))
    const response = await link.fetch(undefined, { body, signal })
    return ((await response.json()) as Answer[]).some(({ error }) => error?.data?.reason === 'unavailable')
  }

  async call<T>(method: Method, accept: Accept<T>, ...params: unknown[]): Promise<T> {
    const call = new RpcCall(params, accept)
    await this.batch(method, [call])
    if (call.outcome.error) throw call.outcome.error
    return call.outcome.result
  }

  /** Tries one node after another, for up to ten seconds, until each call has a result or a conclusive error. */
  async batch<T>(method: Method, calls: RpcCall<T>[]) {
    const pause = (ms: number) => method.turns?.standAside(() => sleep(ms)) ?? sleep(ms)
    const end = Date.now() + (method.brief ? attemptTimeoutMs : callTimeoutMs)
    const { choice } = this
    const first = choice.preferred
    void choice.moveIfDue()
    let backoffMs = roundBackoffMs
    let pending = calls
    for (let attempt = 0; pending.length > 0 && Date.now() < end; attempt++) {
      if (attempt > 0 && !pending.some(mayDoBetterElsewhere)) await pause(refusedBackoffMs)
      const node = (first + attempt) % this.links.length
      const link = this.links[node] as Link
      const urgency = method.urgent ? this.urgency(link, method, pending) : undefined
      const sentMs = performance.now()
      await send(link, method, pending, attempt > 0, urgency)
      // Only a request for a promise goes on to the leader.
      if (urgency && method.writes && attempt === 0) void choice.leaveIfLimping(performance.now() - sentMs, link)
      if (method.writes && pending.some(({ outcome }) => isReason(outcome.error, 'overloaded'))) void choice.leaveIfOverloaded(link)
      const nodeWorks = pending.some(isAnswered)
      pending = this.dropHopeless(method, toSendAgain(method, pending))
      if (pending.length === 0) {
        if (attempt > 0) choice.preferred = node
        break
      }
      if (!nodeWorks && choice.preferred % this.links.length === node) choice.preferred = (node + 1) % this.links.length
      if (method.signal?.aborted) break
      if (method.retryPauseMs) await sleep(method.retryPauseMs)
      if ((attempt + 1) % this.links.length !== 0) continue
      if (method.brief) break
      await sleep(backoffMs * (0.75 + Math.random() / 2))
      backoffMs = Math.min(backoffMs * 1.25, refusedBackoffMs)
    }
    for (const call of pending) giveUp(method, call)
  }

  /** Ends the calls for which every node is ruled out, and returns the others. */
  private dropHopeless<T>(method: Method, calls: RpcCall<T>[]): RpcCall<T>[] {
    const rest: RpcCall<T>[] = []
    for (const call of calls) {
      const keepsError = (isForgotten(call.outcome.error) || call.isTurnedAway) && !call.mayHaveRun
      if (this.links.some((link) => !call.ruledOut.has(link))) rest.push(call)
      else if (!keepsError) giveUp(method, call)
    }
    return rest
  }
}

function byRank(links: Link[]): Link[] {
  return links.sort((a, b) => a.rank - b.rank)
}

/** Reports whether a gateway has heard from the leader that a chain gets promises. It never fails. */
async function isAccepting(link: Link): Promise<boolean> {
  const call = new RpcCall([], (slots: { accepting: boolean }[]) => slots.some((slot) => slot.accepting))
  await send(link, { name: 'keelhaul_slots' }, [call], false)
  return !call.outcome.error && call.outcome.result
}

/** Returns the first 8 bytes of a key's SHA-256 hash, in hex. */
function keyIdOf(key: string): string {
  return sha256(stringToBytes(key)).slice(2, 18)
}

function isRefusal(error: Error): boolean {
  return error instanceof KeelhaulError && !(error instanceof InvalidReceiptError)
}

/** Reports whether a call's latest attempt got a result or a refusal, which shows that the node works. */
function isAnswered<T>({ outcome, isTurnedAway }: RpcCall<T>): boolean {
  return !outcome.error || (isRefusal(outcome.error) && !isTurnedAway)
}

/** Reports whether a call's latest attempt failed because of its node, and not because it was refused. */
function mayDoBetterElsewhere<T>(call: RpcCall<T>): boolean {
  return !isAnswered(call) || isReason(call.outcome.error, 'unavailable', 'outcome_unknown') || isForgotten(call.outcome.error)
}

/** Sets the error of a call that got no conclusive answer. */
function giveUp<T>(method: Method, call: RpcCall<T>) {
  // Every gateway passes these reads on to the same nodes. If one says that those lack the history, that stands unless another does better.
  const isRelayed = method.path !== undefined || method.name === 'keelhaul_getTransactionStatus'
  if (isRelayed && call.forgotten) return void (call.outcome = { error: call.forgotten })
  const reason = call.mayHaveRun ? 'outcome_unknown' : 'unavailable'
  const cause = call.rejection ?? call.outcome.error
  call.outcome = { error: new KeelhaulError(reason, `${reason}: gave up on ${method.name} after: ${cause}`, { cause }) }
}

/** Reports whether this is a browser, whose `fetch` posts a request again by itself if a connection closes without an answer. */
function mayResendUnseen(): boolean {
  return 'XMLHttpRequest' in globalThis || 'WorkerGlobalScope' in globalThis
}

/** Returns the calls whose latest attempt was not conclusive, in their order. */
function toSendAgain<T>(method: Method, calls: RpcCall<T>[]): RpcCall<T>[] {
  const pending: RpcCall<T>[] = []
  for (const call of calls) {
    const { error } = call.outcome
    if (!error || (isReason(error, 'expired') && call.isRuledOutBy(error))) continue
    if (isReason(error, 'unavailable', 'pruned') && error.limitsPassed) {
      const hadNoPromise = call.isNew && !call.mayHaveRun && !mayResendUnseen()
      if (hadNoPromise) call.outcome = { error: new KeelhaulError('expired', "expired: the request's limits have passed") }
      if (hadNoPromise || call.isRuledOutBy(error)) continue
    }
    if (isForgotten(error)) call.forgotten = error
    // Browsers do not tell whether a request that failed had been sent.
    const unanswered = !isRefusal(error) || isReason(error, 'outcome_unknown')
    // These refusals come before anyone has looked for an earlier copy.
    const mayHideCopy = (isBusy(error) || isReason(error, 'unavailable')) && mayResendUnseen()
    call.mayHaveRun ||= (unanswered || mayHideCopy) && method.writes === true
    const nodeFailed = unanswered || call.isTurnedAway || isReason(error, 'unavailable') || isForgotten(error)
    // The cause of a refusal may pass before an earlier attempt arrives. Whether a nonce that is too low stays so is
    // for `explainSpentNonce` to find out.
    const stillUnknown = call.mayHaveRun && !call.isRuledOutBy(error)
    // A refusal may be due to the gap in the nonces that an earlier, unfinished call has left.
    const isBehindUnfinishedCall = pending.length > 0
    if (nodeFailed || stillUnknown || isBehindUnfinishedCall) pending.push(call)
  }
  return pending
}

/** Sends the calls to one node as one JSON-RPC batch, and sets the outcome of each call. */
async function send<T>(link: Link, method: Method, calls: RpcCall<T>[], isRetry: boolean, urgency?: Urgency) {
  const body = calls.map(
    ({ params }, id) => `{"jsonrpc":"2.0","id":${id},"method":"${method.name}","params":${params}}`,
  )
  let answers: Answer[]
  let isWholeRefusal: boolean
  for (const call of calls) call.isTurnedAway = false
  try {
    const answered = JSON.parse(await post(link, method.path, `[${body}]`, isRetry, urgency))
    // A node that refuses a whole batch sends a single error object.
    isWholeRefusal = !Array.isArray(answered)
    answers = isWholeRefusal ? calls.map((_, id) => ({ id, error: answered.error })) : answered
  } catch (cause) {
    const fact = cause instanceof StatusError ? `${cause.message} with no JSON-RPC result; check the URL` : 'does not answer'
    for (const call of calls) {
      // A proxy's refusal tells the user more than a later attempt that was lost.
      if (call.outcome.error?.cause instanceof StatusError && !(cause instanceof StatusError)) continue
      call.outcome = { error: new Error(`${link.origin} ${fact}`, { cause }) }
    }
    return
  }
  const answeredMs = Date.now()
  const pace = pacer()
  for (const [id, call] of calls.entries()) {
    try {
      call.outcome = { result: await call.accept(resultOf(answers.find((answer) => answer.id === id)), answeredMs) }
    } catch (error) {
      call.outcome = { error: error as Error }
      if (error instanceof InvalidReceiptError || error instanceof NetworkReplacedError) call.rejection = error
      const mayBeOfMessage = link.blursObjections && isReason(error, 'malformed', 'too_large')
      call.isTurnedAway = mayBeOfMessage || (isWholeRefusal && isWrongRequest(error)) || isOfOlderRelease(error)
      if (call.isTurnedAway) Object.assign(error as KeelhaulError, { turnedAway: true })
      const wouldRepeat = call.isTurnedAway || error instanceof InvalidReceiptError || isForgotten(error)
      if (wouldRepeat) call.ruledOut.add(link)
    }
    await pace()
  }
}

/** Returns the result in an answer, or throws its error. Only a node's refusal is thrown as a `KeelhaulError`. */
function resultOf(answer?: Answer): unknown {
  if (answer?.result !== undefined) return answer.result
  const { message = 'the answer is not JSON-RPC; check the URL', data } = answer?.error ?? {}
  if (!data?.reason) throw new Error(message)
  const error = new KeelhaulError(data.reason, message)
  if (data.chainId) error.chainId = BigInt(data.chainId)
  if (data.expectedNonce) error.expectedNonce = Number(data.expectedNonce)
  if (data.minGasPrice) error.minGasPrice = BigInt(data.minGasPrice)
  if (data.leg) error.leg = Number(data.leg)
  if (data.revertData) error.revertData = data.revertData
  if (data.limitsPassed) error.limitsPassed = true
  throw error
}
