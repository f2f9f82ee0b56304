// Package refusal lists every documented reason for which Keelhaul refuses a call, with its JSON-RPC code and advice on
// what the caller should do next. The set is fixed at compile time, so reasons are safe as metric labels.
//
// To add a reason, add its constant just before Count and its row to table.go, and run go generate. That rewrites the
// lists of the two clients, of the OpenRPC document and of docs/api.md.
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
	Expired
	TooEarly
	BundleRequired
	UnauthorizedBeneficiary
	NoSplit
	Lost
	WouldRevert
	Contended
	Count // the number of reasons, None included
)

// String returns the reason's name in the API.
func (r Reason) String() string { return reasons[r].name }

// Error returns the reason's name and its advice.
func (r Reason) Error() string { return reasons[r].name + ": " + reasons[r].advice }

// Code returns the JSON-RPC error code.
func (r Reason) Code() int { return codes[r.Kind()] }

// Kind returns the reason's kind.
func (r Reason) Kind() Kind { return reasons[r].kind }

// Because returns an error that wraps r and adds the details of one case.
func (r Reason) Because(format string, args ...any) error {
	return &Error{Reason: r, Detail: fmt.Sprintf(format, args...)}
}

// Saying is Because for a case that the reason's advice does not fit, and which the error therefore leaves out.
func (r Reason) Saying(format string, args ...any) error {
	return &Error{Reason: r, Detail: fmt.Sprintf(format, args...), OmitsAdvice: true}
}

// An Error is a Reason with the details of one case.
type Error struct {
	Reason        Reason
	Detail        string
	OmitsAdvice   bool
	ChainID       uint64 // set with the two nonce reasons and with Underpriced
	ExpectedNonce uint64 // set with the two nonce reasons
	MinGasPrice   uint64 // set with Underpriced: the price in wei that would have admitted the request
	// NonceUnknown is set with NonceTooLow in place of ExpectedNonce, if no node could say which nonce is next.
	NonceUnknown bool
	// LimitsPassed is set with Unavailable or Pruned if the reason would be Expired, but for a promise that may have broken.
	LimitsPassed bool
	// Leg and RevertData are set with WouldRevert: the index of the transaction that fails, and what its contract returns, in 0x-hex.
	Leg        int
	RevertData string
}

// Unwrap returns the Reason.
func (e *Error) Unwrap() error { return e.Reason }

// Error returns the reason's name, the details and the advice.
func (e *Error) Error() string {
	if e.Detail == "" {
		return e.Reason.Error()
	}
	if e.OmitsAdvice {
		return e.Reason.String() + ": " + e.Detail
	}
	return e.Reason.String() + ": " + e.Detail + "; " + reasons[e.Reason].advice
}
