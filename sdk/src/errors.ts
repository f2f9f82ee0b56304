import type { Hex } from 'viem'
import type { NodeReason } from './reasons.js'
import type { Receipt } from './receipt.js'

/**
 * Why a call failed. After any reason but `outcome_unknown`, `already_known` and `already_included`, the request has
 * reserved nothing, and no copy that this client has sent will. The client itself gives `already_known`, with the
 * `receipt`, if a repeat's promise does not meet its options.
 */
export type Reason =
  | NodeReason
  // A transaction of the request is in a block, so it must not be signed again. The client finds this out from the
  // chain when a request is sent again after the gateways have forgotten its receipt.
  | 'already_included'

/** A refusal from a node, or the client's report that it has given up retrying. The message says what to do next. */
export class KeelhaulError extends Error {
  override name = 'KeelhaulError'
  /** The chain that `expectedNonce` or `minGasPrice` is for. */
  declare chainId?: bigint
  /** The nonce that the chain needs next. It is set with `nonce_too_low` and `nonce_too_high`, unless no node can tell it. */
  declare expectedNonce?: number
  /** The gas price, in wei, that this request had to offer. It is set with `underpriced`. */
  declare minGasPrice?: bigint
  /**
   * Set with `nonce_too_low` if the nonce is promised and not yet final. It may then be promised to these very
   * transactions, with another salt, or to others. Send the request again in a few seconds to learn which.
   */
  declare mayBePromised?: boolean
  /**
   * Set with `pruned` if no copy of the request will be admitted, and none of its transactions is in a block. Only whether
   * it had a promise that broke is unknown.
   */
  declare limitsPassed?: boolean
  /** Set with `would_revert`: the index of the call that fails. */
  declare leg?: number
  /** What its contract returns. viem's `decodeErrorResult` reads it. */
  declare revertData?: Hex
  /** The `tag` with which to repeat a payout or a withdrawal that has ended in `outcome_unknown`. */
  declare tag?: bigint
  /** Set if the node has objected to the whole message, such as to its API key, or to a field that its release lacks. The reason then says nothing of the call. */
  declare turnedAway?: boolean
  /** The request's signed transactions. After `outcome_unknown`, send them again with the same options. */
  declare txs?: readonly Hex[]
  /** The absolute options with which `txs` were sent. Bound transactions are admitted with no other terms. */
  declare options?: object
  /** The request's verified receipt. It is set with `already_known`. */
  declare receipt?: Receipt
  /**
   * The receipt of a request that was promised, and then failed while it waited for its delivery. Give it to `waitForVerdict`, since a
   * promise that an override has lost is paid only on a claim.
   */
  declare undelivered?: Receipt

  constructor(
    readonly reason: Reason,
    message: string,
    options?: ErrorOptions,
  ) {
    super(message, options)
  }
}

/**
 * Reports a receipt that does not bind the operator, or that does not answer the request fairly. A request that gets
 * only such receipts may have been promised all the same, so it ends in `outcome_unknown`, with this error as `cause`.
 */
export class InvalidReceiptError extends KeelhaulError {
  override name = 'InvalidReceiptError'

  constructor(
    readonly flaw: 'proof' | 'signer' | 'request' | 'penalty' | 'deadline',
    message: string,
    override readonly receipt: Receipt,
  ) {
    super('invalid_receipt', `invalid receipt: ${message}`)
  }
}

/** Reports whether an error is a `KeelhaulError` with one of these reasons. */
export function isReason(error: unknown, ...reasons: Reason[]): error is KeelhaulError {
  return error instanceof KeelhaulError && reasons.includes(error.reason)
}

/** Reports whether an error is about the present state of the service, and not about the call. */
export function isTransient(error: unknown): boolean {
  return isReason(error, 'unavailable', 'outcome_unknown') || isBusy(error)
}

/** Reports whether a request's error says that its limits have passed. */
export function isOver(error: unknown): boolean {
  return error instanceof KeelhaulError && (error.limitsPassed === true || isReason(error, 'expired', 'promise_broken'))
}

/** Reports whether a node lacks the history that a call needs. That proves nothing about what the history held. */
export function isForgotten(error: unknown): boolean {
  return isReason(error, 'pruned', 'lost')
}

/** Reports whether an error is a refusal because of a node's load or its rate limit. */
export function isBusy(error: unknown): boolean {
  return isReason(error, 'overloaded', 'rate_limited')
}

/** Reports whether an error is a refusal that every copy of a call gets, however late it arrives. */
export function isForGood(error: unknown): boolean {
  if (error instanceof KeelhaulError && error.turnedAway) return false
  const isInvalid = isReason(error, 'malformed', 'bad_signature', 'too_large', 'fee_too_low', 'gas_too_low', 'invalid_receipt')
  return isInvalid || isReason(error, 'claim_expired', 'no_conflict', 'nonce_too_low', 'already_known')
}

/** Reports whether an error objects to the call itself, so that it is no use to repeat the call now. */
export function isWrongRequest(error: unknown): boolean {
  const invalidTransaction = isReason(error, 'bad_signature', 'fee_too_low', 'gas_too_low', 'unsupported')
  return invalidTransaction || isReason(error, 'malformed', 'unknown_chain', 'too_large')
}

/** Returns an error that has a reason as it is. Any other is due to the caller's arguments, so it is `malformed`. */
export function asKeelhaulError(cause: unknown): KeelhaulError {
  return cause instanceof KeelhaulError ? cause : new KeelhaulError('malformed', `malformed: ${cause}`, { cause })
}

/** Is the cause of `unavailable` if the gateways now serve another network, such as a successor. */
export class NetworkReplacedError extends Error {
  override name = 'NetworkReplacedError'

  constructor() {
    super('the gateway now describes another network; check its URL, and make a new client')
  }
}

/** Reports whether a call has failed because the gateways serve another network. */
export function isReplaced(error: unknown): boolean {
  return error instanceof Error && error.cause instanceof NetworkReplacedError
}

/** Reports a receipt whose only flaw is that too little time may be left in which to claim it. */
export class MayExpireError extends InvalidReceiptError {}
