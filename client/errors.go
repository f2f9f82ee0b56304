package client

// A Reason is why a call failed, as in error.data.reason. Look for one with errors.Is. After any but
// ErrOutcomeUnknown, nothing was reserved for the attempt that it answers.
type Reason string

func (r Reason) Error() string { return string(r) }

// The request is wrong, and will be refused again.
const (
	ErrMalformed      Reason = "malformed"
	ErrBadSignature   Reason = "bad_signature"
	ErrUnknownChain   Reason = "unknown_chain"
	ErrTooLarge       Reason = "too_large"
	ErrFeeTooLow      Reason = "fee_too_low"
	ErrGasTooLow      Reason = "gas_too_low"
	ErrUnsupported    Reason = "unsupported"
	ErrInvalidReceipt Reason = "invalid_receipt" // of a claim; a receipt that fails this client's checks is promise.ErrInvalidReceipt
	ErrClaimExpired   Reason = "claim_expired"
	ErrNoConflict     Reason = "no_conflict"
)

// The request cannot be promised as things stand.
const (
	ErrNonceTooLow         Reason = "nonce_too_low"
	ErrNonceTooHigh        Reason = "nonce_too_high"
	ErrInsufficientFunds   Reason = "insufficient_funds"
	ErrUnderpriced         Reason = "underpriced"
	ErrBlockFull           Reason = "block_full"
	ErrAccountBusy         Reason = "account_busy"
	ErrSenderRecovering    Reason = "sender_recovering"
	ErrChainLagging        Reason = "chain_lagging"
	ErrCollateralExhausted Reason = "collateral_exhausted"
	ErrExposureLimit       Reason = "exposure_limit"
	ErrPenaltyTooLow       Reason = "penalty_too_low"
)

// The service could not answer. After ErrOutcomeUnknown the request may have been promised: send it again,
// unchanged, to find out.
const (
	ErrRateLimited    Reason = "rate_limited"
	ErrOverloaded     Reason = "overloaded"
	ErrUnavailable    Reason = "unavailable"
	ErrOutcomeUnknown Reason = "outcome_unknown"
	ErrPruned         Reason = "pruned"
)

// An Error is a gateway's refusal, with its particulars. Get it with errors.As.
type Error struct {
	Code    int    // JSON-RPC's
	Message string // says what to do next
	Reason  Reason

	ChainID       uint64 // the chain that ExpectedNonce or MinGasPrice is for
	ExpectedNonce uint64 // with ErrNonceTooLow and ErrNonceTooHigh: the nonce that the chain needs next
	MinGasPrice   uint64 // with ErrUnderpriced: what this request had to offer for each gas, in wei
}

func (e *Error) Error() string { return e.Message }
func (e *Error) Unwrap() error { return e.Reason }
