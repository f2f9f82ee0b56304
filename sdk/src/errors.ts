import type { Hex } from 'viem'
import type { Receipt } from './receipt.js'

/** Why a call failed. After any but `outcome_unknown`, nothing was reserved for the attempt that it answers. */
export type Reason =
  // The request is wrong, and will be refused again.
  | 'malformed'
  | 'bad_signature'
  | 'unknown_chain'
  | 'too_large'
  | 'fee_too_low'
  | 'gas_too_low'
  | 'unsupported'
  | 'invalid_receipt'
  | 'claim_expired'
  | 'no_conflict'
  // The request cannot be promised as things stand.
  | 'nonce_too_low'
  | 'nonce_too_high'
  | 'insufficient_funds'
  | 'underpriced'
  | 'block_full'
  | 'account_busy'
  | 'sender_recovering'
  | 'chain_lagging'
  | 'collateral_exhausted'
  | 'exposure_limit'
  | 'penalty_too_low'
  // The service could not answer.
  | 'rate_limited'
  | 'overloaded'
  | 'unavailable'
  | 'outcome_unknown'
  | 'pruned'

/** A refusal, or the end of the client's patience. Its message says what to do next. */
export class KeelhaulError extends Error {
  override name = 'KeelhaulError'
  /** The chain that `expectedNonce` or `minGasPrice` is for. */
  declare chainId?: bigint
  /** With `nonce_too_low` and `nonce_too_high`: the nonce that the chain needs next. */
  declare expectedNonce?: number
  /** With `underpriced`: what this request had to offer for each gas, in wei. */
  declare minGasPrice?: bigint
  /** The request's signed transactions. After `outcome_unknown`, ask for them again with the same options. */
  declare txs?: readonly Hex[]

  constructor(
    readonly reason: Reason,
    message: string,
    options?: ErrorOptions,
  ) {
    super(message, options)
  }
}

/** A receipt that does not bind the operator, or is no fair answer to the request. */
export class InvalidReceiptError extends KeelhaulError {
  override name = 'InvalidReceiptError'

  constructor(
    readonly flaw: 'proof' | 'signer' | 'request' | 'penalty' | 'deadline',
    message: string,
    readonly receipt: Receipt,
  ) {
    super('invalid_receipt', `invalid receipt: ${message}`)
  }
}

export function isReason(error: unknown, ...reasons: Reason[]): error is KeelhaulError {
  return error instanceof KeelhaulError && reasons.includes(error.reason)
}

/** Whether an error is about the service for the moment, and not about the call. */
export function isPassing(error: unknown): boolean {
  return isReason(error, 'unavailable', 'outcome_unknown', 'overloaded', 'rate_limited')
}
