// Code generated from internal/core/refusal/table.go. DO NOT EDIT.

package client

// These are the reasons for which a node refuses a call.
const (
	// The parameters or a transaction cannot be decoded, contradict themselves, or have an unknown field.
	ErrMalformed Reason = "malformed"
	// A transaction's signature is invalid, or has a high s.
	ErrBadSignature Reason = "bad_signature"
	// A transaction's chain ID is not one of the network's, or its chain has been removed.
	ErrUnknownChain Reason = "unknown_chain"
	// The request, a transaction or its gas limit exceeds a fixed limit.
	ErrTooLarge Reason = "too_large"
	// maxFeePerGas is below the base fee, so the transaction can never be admitted.
	ErrFeeTooLow Reason = "fee_too_low"
	// The gas limit is below what the transaction needs.
	ErrGasTooLow Reason = "gas_too_low"
	// A receipt in a claim or a conflict does not verify, or its signer is not registered for its deadline.
	ErrInvalidReceipt Reason = "invalid_receipt"
	// The receipt's claim window has closed, and no late claim is owed or possible. The message says which.
	ErrClaimExpired Reason = "claim_expired"
	// The two receipts do not give one position or one sequence number to different promises.
	ErrNoConflict Reason = "no_conflict"
	// The call needs an EVM, such as to create a contract, has a sender with code, pays the deposit vault unannounced,
	// or pays an address that nobody has.
	ErrUnsupported Reason = "unsupported"
	// The nonce is spent or promised, or an earlier leg of the request has it. A nonce that a final block has used
	// gets this reason even if others apply, such as chain_lagging. The error has data.chainId and, unless the nodes
	// that know it are away, data.expectedNonce.
	ErrNonceTooLow Reason = "nonce_too_low"
	// The nonce leaves a gap. The error has data.chainId and data.expectedNonce, which is the nonce for the sender's
	// first leg on that chain.
	ErrNonceTooHigh Reason = "nonce_too_high"
	// The sender's pending balance does not cover the transaction.
	ErrInsufficientFunds Reason = "insufficient_funds"
	// An earlier transaction of the sender may have missed its block, so the sender's next nonce is not known yet.
	// Wait a slot or two.
	ErrSenderRecovering Reason = "sender_recovering"
	// A leg's chain is down, behind or paused, or gets no promises for another reason.
	ErrChainLagging Reason = "chain_lagging"
	// The fees buy less than the request's minPenalty, or its penalty if it has only that. No fee buys more than
	// maxPenalty.
	ErrPenaltyTooLow Reason = "penalty_too_low"
	// At /chain/NAME: an earlier call sent this transaction, and it is promised or in a block. It is executed once. A
	// repeated payout gets this too.
	ErrAlreadyKnown Reason = "already_known"
	// The sender, or a recipient of value, is new to the chain, and the network has as many accounts as it can hold.
	// If a higher price would be admitted, the error has data.chainId and data.minGasPrice.
	ErrAccountLimit Reason = "account_limit"
	// The transaction missed its promised block, and has no newer promise. keelhaul_promise gives it only in place of
	// expired, or of a delivery, if every leg has missed.
	ErrPromiseBroken Reason = "promise_broken"
	// expiresAtMs has passed, or the cut-off of a block that blocks names as max. This is final.
	ErrExpired Reason = "expired"
	// A block that blocks names as min is too far ahead to wait for.
	ErrTooEarly Reason = "too_early"
	// A transaction is bound to other legs or other terms than the request has.
	ErrBundleRequired Reason = "bundle_required"
	// beneficiary is not the first leg's sender, and that leg is not bound.
	ErrUnauthorizedBeneficiary Reason = "unauthorized_beneficiary"
	// The record does not show that the transaction was included without its bundle, or not yet.
	ErrNoSplit Reason = "no_split"
	// With mustSucceed: a leg fails on the promised state. The error has its index as data.leg, and what its contract
	// returns as data.revertData.
	ErrWouldRevert Reason = "would_revert"
	// With mustSucceed: the legs succeeded in each trial, but each was outdated before the promise.
	ErrContended Reason = "contended"
	// No acceptable block has room.
	ErrBlockFull Reason = "block_full"
	// The busy account is the recipient: the transaction would take it over its share of the block.
	ErrAccountBusy Reason = "account_busy"
	// The escrow cannot cover the least penalty that the request accepts, on top of those of all open promises.
	ErrCollateralExhausted Reason = "collateral_exhausted"
	// The least penalty that the request accepts is not on sale on one of the chains, or would take the beneficiary
	// over its own limit.
	ErrExposureLimit Reason = "exposure_limit"
	// The transaction offers the base fee or more, but demand has raised the price above its offer. The error has
	// data.chainId and data.minGasPrice.
	ErrUnderpriced Reason = "underpriced"
	// The IP address, the API key or the transaction's sender has exceeded its rate.
	ErrRateLimited Reason = "rate_limited"
	// The node has no capacity for this call now, or the book has no room for it to wait.
	ErrOverloaded Reason = "overloaded"
	// A node that the call needs is missing or not ready, the leader has had no status from settlement for 15 s, or
	// the rules in force are older than release 5's. This attempt was not admitted. From a read, it says nothing of
	// any transaction.
	ErrUnavailable Reason = "unavailable"
	// The request may or may not have a promise. Send the same request again, to any gateway.
	ErrOutcomeUnknown Reason = "outcome_unknown"
	// The call reads history that the node no longer holds. A request for a removed chain was not admitted now, but
	// may have been before.
	ErrPruned Reason = "pruned"
	// The call reads a block that the node has not pruned, and that neither it nor any member has intact. That changes
	// only if a disk is put back.
	ErrLost Reason = "lost"
)
