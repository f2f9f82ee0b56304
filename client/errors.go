package client

import "github.com/keelhaul/keelhaul/promise"

// A Reason says why a call failed. It is the value of error.data.reason in the JSON-RPC error. Test for a Reason with
// errors.Is. After any reason but ErrOutcomeUnknown, ErrAlreadyKnown and ErrAlreadyIncluded, the request has reserved
// nothing, and no copy that this Client has sent will.
type Reason string

// Error returns the reason as the API spells it.
func (r Reason) Error() string { return string(r) }

// These reasons mean that the request is wrong, and will be refused again.
const (
	ErrMalformed    Reason = "malformed"
	ErrBadSignature Reason = "bad_signature"
	ErrUnknownChain Reason = "unknown_chain"
	ErrTooLarge     Reason = "too_large"
	ErrFeeTooLow    Reason = "fee_too_low"
	ErrGasTooLow    Reason = "gas_too_low"
	ErrUnsupported  Reason = "unsupported"
	// ErrInvalidReceipt is settlement's refusal of a claim. If a receipt fails this client's own checks, the error
	// wraps promise.ErrInvalidReceipt instead, and has the Reason of a call that got no answer.
	ErrInvalidReceipt Reason = "invalid_receipt"
	ErrClaimExpired   Reason = "claim_expired"
	ErrNoConflict     Reason = "no_conflict"
)

// These reasons mean that the request cannot be promised in the present state of the network.
const (
	ErrNonceTooLow         Reason = "nonce_too_low"
	ErrNonceTooHigh        Reason = "nonce_too_high"
	ErrInsufficientFunds   Reason = "insufficient_funds"
	ErrUnderpriced         Reason = "underpriced"
	ErrBlockFull           Reason = "block_full"
	ErrAccountBusy         Reason = "account_busy"
	ErrPromiseBroken       Reason = "promise_broken" // Only a gateway's /chain/NAME gives this reason.
	ErrAccountLimit        Reason = "account_limit"
	ErrSenderRecovering    Reason = "sender_recovering"
	ErrChainLagging        Reason = "chain_lagging"
	ErrCollateralExhausted Reason = "collateral_exhausted"
	ErrExposureLimit       Reason = "exposure_limit"
	ErrPenaltyTooLow       Reason = "penalty_too_low"
)

// These reasons mean that the service could not answer. After ErrOutcomeUnknown, the request may have been promised.
// To find out, send the request again unchanged.
const (
	ErrRateLimited    Reason = "rate_limited"
	ErrOverloaded     Reason = "overloaded"
	ErrUnavailable    Reason = "unavailable"
	ErrOutcomeUnknown Reason = "outcome_unknown"
	ErrPruned         Reason = "pruned"
)

// ErrAlreadyKnown means that the request is promised, so it must not be signed again. The Client gives this reason if a
// repeat's promise has a penalty below its MinPenalty. See Error.Receipt.
const ErrAlreadyKnown Reason = "already_known"

// ErrAlreadyIncluded means that a transaction of the request is in a block, so it must not be signed again. The Client
// finds this out from the chain when a request is sent again after the gateways have forgotten its receipt.
const ErrAlreadyIncluded Reason = "already_included"

// An Error is a gateway's refusal, with its details. Get it with errors.As.
type Error struct {
	// Code is the JSON-RPC error code.
	Code int
	// Message says what went wrong and what to do next.
	Message string
	Reason  Reason

	// ChainID names the chain that ExpectedNonce or MinGasPrice applies to.
	ChainID uint64
	// ExpectedNonce is the nonce that the chain needs next. It is set with ErrNonceTooLow and ErrNonceTooHigh.
	ExpectedNonce uint64
	// MinGasPrice is the gas price, in wei, that this request had to offer. It is set with ErrUnderpriced.
	MinGasPrice uint64
	// MayBePromised is set with ErrNonceTooLow if the nonce is promised and not yet final. It may then be promised to
	// these very transactions, with another salt, or to others. Send the request again in a few seconds to learn which.
	MayBePromised bool
	// Receipt is the verified receipt of the request. It is set with ErrAlreadyKnown.
	Receipt *promise.Receipt
}

// Error returns the gateway's message.
func (e *Error) Error() string { return e.Message }

// Unwrap returns the Reason, so that errors.Is finds it.
func (e *Error) Unwrap() error { return e.Reason }
