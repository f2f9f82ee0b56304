// Code generated from internal/core/refusal/table.go. DO NOT EDIT.

/** The reasons for which a node refuses a call. */
export type NodeReason =
  // The parameters or a transaction cannot be decoded, contradict themselves, or have an unknown field.
  | 'malformed'
  // A transaction's signature is invalid, or has a high s.
  | 'bad_signature'
  // A transaction's chain ID is not one of the network's, or its chain has been removed.
  | 'unknown_chain'
  // The request, a transaction or its gas limit exceeds a fixed limit.
  | 'too_large'
  // maxFeePerGas is below the base fee, so the transaction can never be admitted.
  | 'fee_too_low'
  // The gas limit is below what the transaction needs.
  | 'gas_too_low'
  // A receipt in a claim or a conflict does not verify, or its signer is not registered for its deadline.
  | 'invalid_receipt'
  // The receipt's claim window has closed, and no late claim is owed or possible. The message says which.
  | 'claim_expired'
  // The two receipts do not give one position or one sequence number to different promises.
  | 'no_conflict'
  // The call needs an EVM, such as to create a contract, has a sender with code, pays the deposit vault unannounced,
  // or pays an address that nobody has.
  | 'unsupported'
  // The nonce is spent or promised, or an earlier leg of the request has it. A nonce that a final block has used
  // gets this reason even if others apply, such as chain_lagging. The error has data.chainId and, unless the nodes
  // that know it are away, data.expectedNonce.
  | 'nonce_too_low'
  // The nonce leaves a gap. The error has data.chainId and data.expectedNonce, which is the nonce for the sender's
  // first leg on that chain.
  | 'nonce_too_high'
  // The sender's pending balance does not cover the transaction.
  | 'insufficient_funds'
  // An earlier transaction of the sender may have missed its block, so the sender's next nonce is not known yet.
  // Wait a slot or two.
  | 'sender_recovering'
  // A leg's chain is down, behind or paused, or gets no promises for another reason.
  | 'chain_lagging'
  // The fees buy less than the request's minPenalty, or its penalty if it has only that. No fee buys more than
  // maxPenalty.
  | 'penalty_too_low'
  // At /chain/NAME: an earlier call sent this transaction, and it is promised or in a block. It is executed once. A
  // repeated payout gets this too.
  | 'already_known'
  // The sender, or a recipient of value, is new to the chain, and the network has as many accounts as it can hold.
  // If a higher price would be admitted, the error has data.chainId and data.minGasPrice.
  | 'account_limit'
  // The transaction missed its promised block, and has no newer promise. keelhaul_promise gives it only in place of
  // expired, or of a delivery, if every leg has missed.
  | 'promise_broken'
  // expiresAtMs has passed, or the cut-off of a block that blocks names as max. This is final.
  | 'expired'
  // A block that blocks names as min is too far ahead to wait for.
  | 'too_early'
  // A transaction is bound to other legs or other terms than the request has.
  | 'bundle_required'
  // beneficiary is not the first leg's sender, and that leg is not bound.
  | 'unauthorized_beneficiary'
  // The record does not show that the transaction was included without its bundle, or not yet.
  | 'no_split'
  // With mustSucceed: a leg fails on the promised state. The error has its index as data.leg, and what its contract
  // returns as data.revertData.
  | 'would_revert'
  // With mustSucceed: the legs succeeded in each trial, but each was outdated before the promise.
  | 'contended'
  // No acceptable block has room.
  | 'block_full'
  // The busy account is the recipient: the transaction would take it over its share of the block.
  | 'account_busy'
  // The escrow cannot cover the least penalty that the request accepts, on top of those of all open promises.
  | 'collateral_exhausted'
  // The least penalty that the request accepts is not on sale on one of the chains, or would take the beneficiary
  // over its own limit.
  | 'exposure_limit'
  // The transaction offers the base fee or more, but demand has raised the price above its offer. The error has
  // data.chainId and data.minGasPrice.
  | 'underpriced'
  // The IP address, the API key or the transaction's sender has exceeded its rate.
  | 'rate_limited'
  // The node has no capacity for this call now, or the book has no room for it to wait.
  | 'overloaded'
  // A node that the call needs is missing or not ready, the leader has had no status from settlement for 15 s, or
  // the rules in force are older than release 5's. This attempt was not admitted. From a read, it says nothing of
  // any transaction.
  | 'unavailable'
  // The request may or may not have a promise. Send the same request again, to any gateway.
  | 'outcome_unknown'
  // The call reads history that the node no longer holds. A request for a removed chain was not admitted now, but
  // may have been before.
  | 'pruned'
  // The call reads a block that the node has not pruned, and that neither it nor any member has intact. That changes
  // only if a disk is put back.
  | 'lost'
