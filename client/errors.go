package client

import (
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/promise"
)

// A Reason says why a call failed. It is the value of error.data.reason in the JSON-RPC error. Test for a Reason with
// errors.Is. After any reason but ErrOutcomeUnknown, ErrAlreadyKnown and ErrAlreadyIncluded, the request has reserved
// nothing, and no copy that this Client has sent will.
//
// The Client itself gives ErrAlreadyKnown if a repeat's promise does not meet its options; see Error.Receipt. If a
// receipt fails the Client's own checks, the error wraps promise.ErrInvalidReceipt and not ErrInvalidReceipt, and has
// the Reason of a call that got no answer.
type Reason string

// Error returns the reason as the API spells it.
func (r Reason) Error() string { return string(r) }

// IsForGood reports whether no later state of the network can undo a refusal. It then holds for the copies of the call that
// other processes have sent, too.
func (r Reason) IsForGood() bool {
	for known := range refusal.Count {
		if known.String() == string(r) {
			return refusal.IsForGood(known)
		}
	}
	return false
}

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
	// ExpectedNonce is the nonce that the chain needs next. It is set with ErrNonceTooLow and ErrNonceTooHigh,
	// unless NonceUnknown says that no node could tell it.
	ExpectedNonce uint64
	NonceUnknown  bool
	// MinGasPrice is the gas price, in wei, that this request had to offer. It is set with ErrUnderpriced, and with
	// ErrAccountLimit if any price is enough.
	MinGasPrice uint64
	// MayBePromised is set with ErrNonceTooLow if the nonce is promised and not yet final. It may then be promised to
	// these very transactions, with another salt, or to others. Send the request again in a few seconds to learn which.
	MayBePromised bool
	// LimitsPassed is set with ErrPruned if no copy of the request will be admitted, and none of its transactions is in a
	// block. Only whether it had a promise that broke is unknown.
	LimitsPassed bool
	// Leg and RevertData are set with ErrWouldRevert: the index of the call that fails, and what its contract returns.
	Leg        int
	RevertData []byte
	// TurnedAway is set if the node has objected to the whole message, such as to its API key, or to a field that its release lacks.
	// The Reason then says nothing of the call, or of an earlier copy of it.
	TurnedAway bool
	// Receipt is the verified receipt of the request. It is set with ErrAlreadyKnown.
	Receipt *promise.Receipt
}

// Error returns the gateway's message.
func (e *Error) Error() string { return e.Message }

// Unwrap returns the Reason, so that errors.Is finds it.
func (e *Error) Unwrap() error { return e.Reason }
