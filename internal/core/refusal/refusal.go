// Package refusal lists every documented reason for which Keelhaul refuses a call, with its JSON-RPC code and advice on
// what the caller should do next. The set is fixed at compile time, so reasons are safe as metric labels.
//
// To add a reason, add its constant just before Count and its row to the table named reasons. Then add it to
// docs/api.md, internal/gateway/openrpc.json, client/errors.go and sdk/src/errors.ts.
package refusal

import "fmt"

// A Reason says why a call was refused. Nodes exchange it as one byte, and clients see its name in error.data.reason. A
// Reason is an error, so errors.Is finds it.
type Reason uint8

// These are the reasons. Their values are part of the format between nodes, so their order must not change.
const (
	None Reason = iota
	Malformed
	BadSignature
	UnknownChain
	TooLarge
	FeeTooLow
	GasTooLow
	InvalidReceipt
	ClaimExpired
	NoConflict
	NonceTooLow
	NonceTooHigh
	InsufficientFunds
	BlockFull
	AccountBusy
	SenderRecovering
	ChainLagging
	CollateralExhausted
	ExposureLimit
	PenaltyTooLow
	RateLimited
	Overloaded
	Unavailable
	OutcomeUnknown
	Pruned
	Underpriced
	Unsupported
	AlreadyKnown
	AccountLimit
	PromiseBroken
	Count // the number of reasons, None included
)

// reasons has each reason's name, JSON-RPC error code and advice.
var reasons = [Count]struct {
	name   string
	code   int
	advice string
}{
	None:                {"none", 0, ""},
	Malformed:           {"malformed", -32602, "correct the request and send it again"},
	BadSignature:        {"bad_signature", -32602, "sign the transaction again, with a low s"},
	UnknownChain:        {"unknown_chain", -32602, "use a chain id that keelhaul_network lists"},
	TooLarge:            {"too_large", -32602, "send at most 16 transactions, each within 128 KiB and 2^24 gas, with at most 48 KiB of init code"},
	FeeTooLow:           {"fee_too_low", -32602, "offer at least the chain's base fee"},
	GasTooLow:           {"gas_too_low", -32602, "raise the gas limit to what eth_estimateGas returns"},
	InvalidReceipt:      {"invalid_receipt", -32602, "send the receipt exactly as this network's gateway returned it"},
	ClaimExpired:        {"claim_expired", -32602, "a receipt must be claimed by its deadline plus the claim window"},
	NoConflict:          {"no_conflict", -32602, "send two receipts that give one position or sequence number to different promises"},
	NonceTooLow:         {"nonce_too_low", -32003, "that nonce is spent or promised, or an earlier leg of the request has it; if you sent this transaction before, look it up on its chain, since it may have the nonce itself; a new transaction needs expectedNonce"},
	NonceTooHigh:        {"nonce_too_high", -32003, "send the transaction with expectedNonce first"},
	InsufficientFunds:   {"insufficient_funds", -32003, "the sender's final balance, less its open promises, does not cover gas * maxFeePerGas + value; send less or wait for credits to be final"},
	BlockFull:           {"block_full", -32003, "there is no room within maxBlocksAhead; raise it, or try again in a slot"},
	AccountBusy:         {"account_busy", -32003, "the recipient has used its share of the block; try again in a slot"},
	SenderRecovering:    {"sender_recovering", -32003, "an earlier transaction of the sender may have missed its block; wait a slot or two, then go on from the chain's nonce"},
	ChainLagging:        {"chain_lagging", -32003, "the chain is behind or paused; try again when keelhaul_slots shows it accepting"},
	CollateralExhausted: {"collateral_exhausted", -32003, "all of the escrow backs open promises; try again in a slot"},
	ExposureLimit:       {"exposure_limit", -32003, "the penalty is more than the chain or the beneficiary may have open now; pay a lower fee, so that it is within maxPenalty of keelhaul_slots, or try again later"},
	PenaltyTooLow:       {"penalty_too_low", -32003, "the penalty would be below minPenalty; ask for less, or pay a higher fee if minPenalty is within maxPenalty"},
	RateLimited:         {"rate_limited", -32005, "slow down and try again"},
	Overloaded:          {"overloaded", -32005, "try again shortly, or at another gateway"},
	Unavailable:         {"unavailable", -32002, "this call had no effect, but a transaction that was sent earlier may still land; repeat the same call shortly"},
	OutcomeUnknown:      {"outcome_unknown", -32002, "send the same request again, to any gateway"},
	Pruned:              {"pruned", -32001, "this node no longer holds that history; replay it from an archive"},
	Underpriced:         {"underpriced", -32003, "block space is in demand; sign again at minGasPrice or more, or try again in a slot"},
	Unsupported:         {"unsupported", -32602, "this chain runs no contracts; send a transaction that has a recipient"},
	AlreadyKnown:        {"already_known", -32003, "an earlier call sent this transaction, and it counts once; wait for its receipt, and give a further payment the next nonce"},
	AccountLimit:        {"account_limit", -32003, "the network has no room for new addresses; use ones that have sent or received on this chain, or ask the operator"},
	PromiseBroken:       {"promise_broken", -32003, "the transaction missed its promised block, and will not land unless it is sent again; the penalty is paid"},
}

// String returns the reason's name in the API.
func (r Reason) String() string { return reasons[r].name }

// Error returns the reason's name and its advice.
func (r Reason) Error() string { return reasons[r].name + ": " + reasons[r].advice }

// Code returns the JSON-RPC error code.
func (r Reason) Code() int { return reasons[r].code }

// Because returns an error that wraps r and adds the details of one case.
func (r Reason) Because(format string, args ...any) error {
	return &Error{Reason: r, Detail: fmt.Sprintf(format, args...)}
}

// An Error is a Reason with the details of one case.
type Error struct {
	Reason        Reason
	Detail        string
	ChainID       uint64 // set with the two nonce reasons and with Underpriced
	ExpectedNonce uint64 // set with the two nonce reasons
	MinGasPrice   uint64 // set with Underpriced: the price in wei that would have admitted the request
}

// Unwrap returns the Reason.
func (e *Error) Unwrap() error { return e.Reason }

// Error returns the reason's name, the details and the advice.
func (e *Error) Error() string {
	if e.Detail == "" {
		return e.Reason.Error()
	}
	return e.Reason.String() + ": " + e.Detail + "; " + reasons[e.Reason].advice
}
