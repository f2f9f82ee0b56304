// This file has what the streams share that read a WebSocket of one gateway after another.
import { numberToHex } from 'viem'
import { callTimeoutMs } from './endpoint-pool.js'
import { isReason, isReplaced, isWrongRequest, KeelhaulError } from './errors.js'
import type { Gateways } from './gateways.js'
import type { Link } from './link.js'
import { sleep, unlessAborted } from './pacing.js'

/** How long a gateway may be silent before the stream moves to the next. It reports its position four times a second. */
export const silenceMs = 2000
/** The bound on a stream's allowance for one message. It lets the largest through a link of 8 kB a second. */
const maxAllowanceMs = 32_000
/** The pause each time that every gateway has failed once more. */
const roundBackoffMs = 100

/**
 * Ends a stream whose gateways answer, but open no WebSocket. It also tells a slow link from a silent gateway. A WebSocket shows no
 * part of a message, so the time that one may take doubles whenever no gateway has sent any within it.
 */
export class SocketWatch {
  haveOpened = false
  /** How long the next message may take. */
  allowanceMs = silenceMs
  /** Is set if a gateway has been left for its silence since the last notification. */
  hasMetSilence = false
  private failingSinceMs = performance.now()

  constructor(
    private readonly gateways: Gateways,
    readonly signal: AbortSignal | undefined,
  ) {}

  /** Notes how long the stream has waited for a notification. Quick ones shrink the allowance again. */
  noteNotification(waitedMs: number) {
    this.hasMetSilence = false
    this.allowanceMs = Math.min(maxAllowanceMs, Math.max(silenceMs, 0.75 * this.allowanceMs, 2 * waitedMs))
  }

  /** Is called each time that every gateway has failed once more, and pauses. */
  async afterRound() {
    if (this.hasMetSilence) this.allowanceMs = Math.min(2 * this.allowanceMs, maxAllowanceMs)
    this.hasMetSilence = false
    // A WebSocket does not tell why its handshake was refused, but a call over HTTP does.
    const askedMs = performance.now()
    const isUp = (await answers(this.gateways.network(() => false), this.signal)) && performance.now() - askedMs < silenceMs
    if (!isUp) this.failingSinceMs = performance.now()
    if (!this.haveOpened && performance.now() - this.failingSinceMs > callTimeoutMs)
      throw new KeelhaulError('unavailable', 'unavailable: the gateways answer, but open no WebSocket; check any proxy, or give webSocketFn')
    await sleep(roundBackoffMs)
  }
}

/** Reports whether no gateway will ever go on with a stream after this error. */
export function endsStream(error: unknown): boolean {
  return isReplaced(error) || isReason(error, 'pruned') || isWrongRequest(error)
}

/** Reports whether a call succeeds, and throws only an error that ends the stream. */
export async function answers(call: Promise<unknown>, signal: AbortSignal | undefined): Promise<boolean> {
  try {
    await unlessAborted(call, signal)
    return true
  } catch (error) {
    if (endsStream(error)) throw error
    return false
  }
}

export const hexOf = (n: bigint | undefined) => (n === undefined ? undefined : numberToHex(n))

/** Yields the results of one subscription until its socket ends, and throws the gateway's refusal if there is one. */
export async function* notifications(link: Link, params: unknown[], watch: SocketWatch, maxUnread: number) {
  const { signal } = watch
  const socket = await link.openSocket()
  const unread: string[] = []
  const state = { isOpen: true, isSubscribed: false, waitedMs: 0, wake: () => {} }
  const close = () => {
    if (state.isOpen) {
      state.isOpen = false
      socket.close()
    }
    state.wake()
  }
  const call = { jsonrpc: '2.0', id: 1, method: 'keelhaul_subscribe', params }
  socket.addEventListener('open', () => (watch.haveOpened = true))
  socket.addEventListener('open', () => socket.send(JSON.stringify(call)))
  socket.addEventListener('open', () => state.wake()) // On a distant link, the handshakes take much of the allowance.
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
        // The handshakes and the answer are small, so a gateway that is dead never gets much longer for those.
        const allowanceMs = state.isSubscribed ? watch.allowanceMs : Math.min(watch.allowanceMs, 2 * silenceMs)
        const silence = setTimeout(() => {
          watch.hasMetSilence = true
          close()
        }, allowanceMs)
        const beganMs = performance.now()
        await new Promise<void>((resolve) => (state.wake = resolve))
        state.waitedMs = performance.now() - beganMs
        clearTimeout(silence)
        continue
      }
      const message = JSON.parse(text)
      const error = message.error ?? message.params?.error
      if (error) throw new KeelhaulError(error.data?.reason ?? 'unavailable', error.message)
      state.isSubscribed = true
      if (!message.params) continue
      watch.noteNotification(state.waitedMs)
      yield message.params.result
    }
  } finally {
    signal?.removeEventListener('abort', close)
    close()
  }
}
