import type { EndpointPool } from './endpoint-pool.js'
import { isReason } from './errors.js'
import type { Gateways } from './gateways.js'
import type { Link } from './link.js'
import { pacer, unlessAborted } from './pacing.js'
import { parseQuantity, parseReceipt, type Receipt } from './receipt.js'
import type { SettlementRecord } from './record.js'
import { answers, endsStream, hexOf, notifications, silenceMs, SocketWatch } from './subscription.js'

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
  const sockets = new SocketWatch(gateways, signal)
  const pace = pacer()
  const first = pool.choice.preferred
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
      for await (const result of notifications(links[(first + attempt) % links.length] as Link, ['sequenced', options], sockets, maxUnread)) {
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
    if (!signal?.aborted && (attempt + 1) % links.length === 0) await sockets.afterRound()
  }
}
