// This file holds what the client does about requests whose outcome it has not learned.
import { type Hash, type Hex, keccak256, parseTransaction } from 'viem'
import type { EndpointPool } from './endpoint-pool.js'
import { isReason, KeelhaulError } from './errors.js'
import { blockOf, fateInRecord, hasHistorySince, isSpent, nonceOf, type NonceUse } from './fates.js'
import { chainById, type Network } from './network.js'
import { haveSameCover, haveSameLimits, type Options, type Request } from './options.js'
import { maxUnresolved, rulesOutCopies } from './outcome.js'
import { sleep } from './pacing.js'
import { requestId } from './receipt.js'

const pollIntervalMs = 200
const depositVault = '0x4b65656c6861756c000000000000000000000002'

/** Reports that the chain cannot tell whether a transaction was included, now or later. */
class MayBePrunedError extends KeelhaulError {
  constructor() {
    super(
      'outcome_unknown',
      'outcome_unknown: a nonce is used, and the chain has pruned blocks that may have held these very transactions; ' +
        'do not repeat the payment unless your own records show that it was not made',
    )
  }
}

/** Describes the copies of a request that this client has sent. */
export type SentCopies = {
  /** When the request's transactions were first sent, or 0 if that is not known. */
  firstSentMs: number
  /** The options of the latest call. */
  asked: Options
  /** Their absolute form. */
  sent: Options
  /** `sent.blocks` without the bounds that the client has chosen. An earlier promise need not be within those. */
  wanted: Options['blocks']
  /** An earlier call had other options, so its copies may expire later. */
  haveOtherLimits: boolean
  /** An earlier call had another beneficiary or penalty, to which the senders may have consented. */
  haveOtherTerms?: boolean
}

/** The latest requests that were added, with their copies. */
export class RecentRequests {
  private readonly ids = new Map<Hash, SentCopies>()

  add(request: Request, copies: SentCopies) {
    const others = this.find(request) ?? copies
    const haveOtherLimits = copies.haveOtherLimits || others.haveOtherLimits || !haveSameLimits(others.sent, copies.sent)
    const haveOtherTerms = copies.haveOtherTerms || others.haveOtherTerms || !haveSameCover(others.sent, copies.sent)
    this.ids.set(idOf(request), { ...copies, haveOtherLimits, haveOtherTerms })
    const [oldest] = this.ids.keys()
    if (oldest && this.ids.size > maxUnresolved) this.ids.delete(oldest)
  }

  find(request: Request): SentCopies | undefined {
    return this.ids.size > 0 ? this.ids.get(idOf(request)) : undefined
  }

  remove(request: Request) {
    this.ids.delete(idOf(request))
  }
}

function idOf({ txs, salt }: Request): Hash {
  const hashes = txs.map((tx) => keccak256(tx))
  return requestId(hashes, salt)
}

/**
 * Reports whether a refusal rules out every copy of a request. Some may pass for another: a later limit may not have expired, other
 * terms may have the senders' consent, a chain may be added, and the leader may yet hear that a deposit is announced.
 */
export function rulesOutRequest(error: Error, network: Network, txs: readonly Hex[], copies: SentCopies): boolean {
  if (rulesOutCopies(error)) return true
  if (error instanceof KeelhaulError && error.turnedAway) return false
  // These come in place of `expired`, for ever.
  if (isReason(error, 'unauthorized_beneficiary', 'bundle_required')) return !copies.haveOtherLimits && !copies.haveOtherTerms
  // A request gets such a `pruned`, and `promise_broken`, only in place of `expired`.
  if (isReason(error, 'pruned') && error.limitsPassed) return !copies.haveOtherLimits
  if (isReason(error, 'expired', 'promise_broken')) return !copies.haveOtherLimits
  if (isReason(error, 'unsupported')) return txs.every((tx) => fieldsOf(tx).to?.toLowerCase() !== depositVault)
  return isReason(error, 'unknown_chain') && txs.every((tx) => chainById(network, chainIdOf(tx)))
}

/** Returns a transaction's chain, or 0 if it has none. */
export function chainIdOf(tx: Hex): bigint {
  return BigInt(fieldsOf(tx).chainId ?? 0)
}

/** Returns no field of a transaction that a gateway will refuse, with the exact reason. */
function fieldsOf(tx: Hex): { chainId?: number; to?: Hex | null } {
  try {
    return parseTransaction(tx)
  } catch {
    return {}
  }
}

/** Where to look transactions up, and until when. */
type Lookups = { pool: EndpointPool; network: Network; endMs: number }

/**
 * Returns the error of a request that was refused with `nonce_too_low`. That refusal does not say whose transaction has
 * the nonce, and it may be the request's own. If another transaction has only been promised the nonce, that promise may
 * break and free the nonce for a copy of the request. So if a gateway may hold a copy, this function waits until the
 * other transaction is final.
 */
export async function explainSpentNonce(
  lookups: Lookups,
  txs: readonly Hex[],
  refusal: KeelhaulError,
  mayHaveRun: boolean,
  firstSentMs: number,
): Promise<KeelhaulError> {
  const unknown =
    'outcome_unknown: a nonce is taken, and the chain has not shown by which transaction; send the same request again'
  try {
    for (; Date.now() < lookups.endMs; await sleep(pollIntervalMs)) {
      if ((await isReplaced(lookups, txs, firstSentMs)) || (await usesNonceTwice(lookups.network, txs))) return refusal
      if (mayHaveRun) continue
      refusal.mayBePromised = true
      refusal.message =
        'nonce_too_low: that nonce is promised already, to other transactions, or to these very ones with another ' +
        'salt; before you pay anew, send this request again in a few seconds to learn which'
      return refusal
    }
    return new KeelhaulError('outcome_unknown', unknown)
  } catch (cause) {
    if (cause instanceof MayBePrunedError) return cause
    return isReason(cause, 'already_included') ? cause : new KeelhaulError('outcome_unknown', unknown, { cause })
  }
}

/**
 * Replaces the doubt about a request that the sequencers have forgotten, as on a removed chain, with `already_included` if
 * the record shows one of `txs` in a block.
 */
export async function unlessIncluded(pool: EndpointPool, txs: readonly Hex[], doubt: KeelhaulError): Promise<KeelhaulError> {
  for (const [i, hash] of txs.map((tx) => keccak256(tx)).entries())
    if ((await fateInRecord(pool, hash).catch(() => {})) === 'landed') return alreadyIncluded(i, hash, 'a block')
  return doubt
}

function alreadyIncluded(index: number, hash: Hash, place: string): KeelhaulError {
  const fact = `transaction ${index} of the request, ${hash}, is in ${place}`
  const advice = 'do not repeat that transaction, and look up any others, which may have missed their blocks'
  return new KeelhaulError('already_included', `already_included: ${fact}; ${advice}`)
}

/** Reports whether two of `txs` have the same chain, sender and nonce. No copy of such a request can be admitted. */
async function usesNonceTwice(network: Network, txs: readonly Hex[]): Promise<boolean> {
  const uses = await Promise.all(txs.map((tx) => nonceOf(network, tx)))
  return new Set(uses.map(({ id }) => id)).size < txs.length
}

/**
 * Reports whether another transaction has used the nonce of one of `txs` in a final block. It throws `already_included`
 * if one of `txs` is in a block, and `MayBePrunedError` if one may have been.
 */
async function isReplaced({ pool, network }: Lookups, txs: readonly Hex[], firstSentMs: number): Promise<boolean> {
  const spent: NonceUse[] = []
  for (const [i, tx] of txs.entries()) {
    const use = await nonceOf(network, tx)
    if (await isSpent(pool, use)) spent.push(use)
    const block = await blockOf(pool, use.chain, keccak256(tx))
    if (block !== null) throw alreadyIncluded(i, keccak256(tx), `block ${block} of ${use.chain}`)
  }
  for (const use of spent) if (!(await hasHistorySince(pool, use, firstSentMs))) throw new MayBePrunedError()
  return spent.length > 0
}
