import { numberToHex } from 'viem'
import { callTimeoutMs, type EndpointPool } from './endpoint-pool.js'
import { isReason, isWrongRequest, KeelhaulError, NetworkReplacedError } from './errors.js'
import type { Gateways } from './gateways.js'
import type { Link } from './link.js'
import { pacer, sleep, unlessAborted } from './pacing.js'
import { parseQuantity, parseReceipt, type Receipt } from './receipt.js'
import type { SettlementRecord } from './record.js'

/** How long a gateway may be silent before the stream moves to the next. It reports its position four times a second. */
const silenceMs = 2000
/** The pause each time that every gateway has failed once more. */
const roundBackoffMs = 100
/** A WebSocket cannot be paused. With this many unread messages it is closed, and the stream later resumes. */
const maxUnread = 8192
/** How soon a gateway must name its position for that to count as the start of the loop. */
const promptStartMs = 300

/** Restricts `sequenced`. */
export type SequencedFilter = {
  /** Selects the promises that have a leg on this chain. */
  chainId?: bigint | number
  /**
   * The first sequence number. The sequencers keep a minute of promises.
   *
   * @default the next promise after the start of the loop, or one a few seconds before if the first gateway is slow
   */
  from?: bigint
  /**
   * Verifying takes a millisecond or two, so on a busier stream turn it off, and pass the receipts that you act on to
   * `verifyReceipt`.
   *
   * @default true
   */
  verify?: boolean
  signal?: AbortSignal
}

/** Yields each signed promise once and in order, from one gateway after another. */
export async function* sequenced(
  pool: EndpointPool,
  gateways: Gateways,
  record: SettlementRecord,
  filter: SequencedFilter,
): AsyncGenerator<Receipt> {
  const beganMs = performance.now()
  const { signal, verify = true } = filter
  const chainId = filter.chainId === undefined ? undefined : BigInt(filter.chainId)
  let next = filter.from === undefined ? undefined : BigInt(filter.from) || 1n
  /** Moves to a position, unless that would repeat a promise, or skip one that no filter explains. */
  const skipTo = (position: bigint) => {
    if (next !== undefined && (position < next || (position > next && chainId === undefined)))
      throw new Error(`the gateway went on with promise ${position} in place of ${next}`)
    next = position
  }
  /** The last moment at which a gateway's first position still covers the start of the loop. */
  let timelyUntilMs = beganMs + promptStartMs
  /** Is set once a gateway could not tell where the loop has started. */
  let needsRecord = false
  /** Replaces `silenceMs` as the allowance for the way to a gateway, once that may have reached back over an override. */
  let closeAllowanceMs: number | undefined
  /** Is set while `next` comes from a count of settlement's blocks, which goes too far back after an outage. */
  let count: 'untried' | 'pruned' | undefined
  const sockets = { haveOpened: false, failingSinceMs: beganMs }
  const pace = pacer()
  for (let attempt = 0; ; attempt++) {
    signal?.throwIfAborted()
    void pool.keepListed()
    const { links } = pool
    const triedMs = performance.now()
    let ageMs: bigint | undefined
    try {
      if (next === undefined && needsRecord) {
        next = (await unlessAborted(record.positionAt('promises', beganMs), signal)) || 1n
        count = 'untried'
      } else if (count === 'pruned') {
        next = (await unlessAborted(record.sequenceByTimes(beganMs), signal)) ?? next
        count = undefined
      }
      if (next === undefined && performance.now() - beganMs > promptStartMs) {
        timelyUntilMs = performance.now() + (closeAllowanceMs ?? silenceMs)
        ageMs = BigInt(Math.ceil(timelyUntilMs - beganMs))
      }
      const options = { chainId: hexOf(chainId), from: hexOf(next), ageMs: hexOf(ageMs), progress: true }
      const onOpen = () => (sockets.haveOpened = true)
      for await (const result of notifications(links[attempt % links.length] as Link, options, signal, onOpen)) {
        if (next === undefined && performance.now() > timelyUntilMs) {
          needsRecord = ageMs !== undefined
          break
        }
        count = undefined
        if ('next' in result) {
          skipTo(parseQuantity(result.next))
          await answers(gateways.network(), signal)
          continue
        }
        const receipt = parseReceipt(result)
        if (verify) await gateways.verifySigned(receipt)
        skipTo(receipt.promise.sequence)
        next = receipt.promise.sequence + 1n
        if (chainId === undefined || receipt.promise.legs.some((leg) => leg.chainId === chainId)) yield receipt
        await pace()
      }
    } catch (error) {
      const askedForAge = next === undefined && ageMs !== undefined
      if (askedForAge && !closeAllowanceMs && isReason(error, 'pruned'))
        closeAllowanceMs = Math.max(promptStartMs, 1.5 * (performance.now() - triedMs))
      else if (askedForAge && isReason(error, 'pruned')) needsRecord = true
      else if (count === 'untried' && isReason(error, 'pruned')) count = 'pruned'
      else if (endsStream(error)) throw error
    }
    if (signal?.aborted || (attempt + 1) % links.length !== 0) continue
    // A WebSocket does not tell why its handshake was refused, but a call over HTTP does.
    const askedMs = performance.now()
    const isUp = (await answers(gateways.network(() => false), signal)) && performance.now() - askedMs < silenceMs
    if (!isUp) sockets.failingSinceMs = performance.now()
    if (!sockets.haveOpened && performance.now() - sockets.failingSinceMs > callTimeoutMs)
      throw new KeelhaulError('unavailable', 'unavailable: the gateways answer, but open no WebSocket; check any proxy, or give webSocketFn')
    await sleep(roundBackoffMs)
  }
}

/** Reports whether no gateway will ever go on with a stream after this error. */
function endsStream(error: unknown): boolean {
  const isReplaced = error instanceof Error && error.cause instanceof NetworkReplacedError
  return isReplaced || isReason(error, 'pruned') || isWrongRequest(error)
}

/** Reports whether a call succeeds, and throws only an error that ends the stream. */
async function answers(call: Promise<unknown>, signal: AbortSignal | undefined): Promise<boolean> {
  try {
    await unlessAborted(call, signal)
    return true
  } catch (error) {
    if (endsStream(error)) throw error
    return false
  }
}

const hexOf = (n: bigint | undefined) => (n === undefined ? undefined : numberToHex(n))

/** Yields the results of one subscription until its socket ends, and throws the gateway's refusal if there is one. */
async function* notifications(link: Link, options: object, signal: AbortSignal | undefined, onOpen: () => void) {
  const socket = await link.openSocket()
  const unread: string[] = []
  const state = { isOpen: true, wake: () => {} }
  const close = () => {
    if (state.isOpen) {
      state.isOpen = false
      socket.close()
    }
    state.wake()
  }
  const call = { jsonrpc: '2.0', id: 1, method: 'keelhaul_subscribe', params: ['sequenced', options] }
  socket.addEventListener('open', onOpen)
  socket.addEventListener('open', () => socket.send(JSON.stringify(call)))
  socket.addEventListener('message', ({ data }) => {
    if (state.isOpen && unread.push(String(data)) >= maxUnread) close()
    state.wake()
  })
  socket.addEventListener('error', close)
  socket.addEventListener('close', close)
  signal?.addEventListener('abort', close)
  try {
    while (!signal?.aborted && (state.isOpen || unread.length > 0)) {
      const text = unread.shift()
      if (text === undefined) {
        const silence = setTimeout(close, silenceMs)
        await new Promise<void>((resolve) => (state.wake = resolve))
        clearTimeout(silence)
        continue
      }
      const message = JSON.parse(text)
      const error = message.error ?? message.params?.error
      if (error) throw new KeelhaulError(error.data?.reason ?? 'unavailable', error.message)
      if (message.params) yield message.params.result
    }
  } finally {
    signal?.removeEventListener('abort', close)
    close()
  }
}
