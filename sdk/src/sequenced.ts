import { numberToHex } from 'viem'
import type { EndpointPool } from './endpoint-pool.js'
import { isReason, isWrongRequest, KeelhaulError } from './errors.js'
import type { Gateways } from './gateways.js'
import { pacer, sleep } from './pacing.js'
import { parseQuantity, parseReceipt, type Receipt } from './receipt.js'

/** How long a gateway may be silent before the stream moves to the next. It reports its position four times a second. */
const silenceMs = 2000
/** The pause each time that every gateway has failed once more. */
const roundBackoffMs = 100
/** A WebSocket cannot be paused. With this many unread messages it is closed, and the stream later resumes. */
const maxUnread = 8192

/** Restricts `sequenced`. */
export type SequencedFilter = {
  /** Selects the promises that have a leg on this chain. */
  chainId?: bigint | number
  /**
   * The first sequence number. The sequencers keep a minute of promises.
   *
   * @default the next promise after the start of the loop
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
export async function* sequenced(pool: EndpointPool, gateways: Gateways, filter: SequencedFilter): AsyncGenerator<Receipt> {
  const { signal, verify = true } = filter
  const chainId = filter.chainId === undefined ? undefined : BigInt(filter.chainId)
  let next = filter.from === undefined ? undefined : BigInt(filter.from) || 1n
  /** Moves to a position, unless that would repeat a promise, or skip one that no filter explains. */
  const skipTo = (position: bigint) => {
    if (next !== undefined && (position < next || (position > next && chainId === undefined)))
      throw new Error(`the gateway went on with promise ${position} in place of ${next}`)
    next = position
  }
  const pace = pacer()
  for (let attempt = 0; ; attempt++) {
    signal?.throwIfAborted()
    const options = { chainId: hexOf(chainId), from: hexOf(next), progress: true }
    void pool.keepListed()
    const urls = pool.socketUrls()
    try {
      for await (const result of notifications(urls[attempt % urls.length] as string, options, signal)) {
        if ('next' in result) {
          skipTo(parseQuantity(result.next))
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
      if (isReason(error, 'pruned') || isWrongRequest(error)) throw error
    }
    if ((attempt + 1) % urls.length === 0) await sleep(roundBackoffMs)
  }
}

const hexOf = (n: bigint | undefined) => (n === undefined ? undefined : numberToHex(n))

/** Yields the results of one subscription until its socket ends, and throws the gateway's refusal if there is one. */
async function* notifications(url: string, options: object, signal: AbortSignal | undefined) {
  const { WebSocket } = await import('isows') // A bundle's copy throws where there is no WebSocket, even if unused.
  const socket = new WebSocket(url)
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
