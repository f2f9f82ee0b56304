package refusal

import (
	"errors"
	"slices"
)

// forGood has the reasons that no later state of the network can undo. testdata/for-good.json holds both clients to them.
var forGood = []Reason{
	Malformed, BadSignature, TooLarge, FeeTooLow, GasTooLow, InvalidReceipt, ClaimExpired, NoConflict, NonceTooLow, AlreadyKnown,
}

// IsForGood reports whether err is a refusal that every copy of a call gets, however late it arrives. Once a copy has been
// passed on, any other refusal leaves the outcome unknown.
func IsForGood(err error) bool {
	return slices.ContainsFunc(forGood, func(r Reason) bool { return errors.Is(err, r) })
}

// RulesOutAction is IsForGood for a user's action in the record, whose chain never opens again once it has closed.
func RulesOutAction(err error) bool { return IsForGood(err) || errors.Is(err, UnknownChain) }

// IsForgotten reports whether err says that history is gone, so that to ask again will not help. It proves nothing about
// what that history held.
func IsForgotten(err error) bool {
	reason, _ := errors.AsType[Reason](err)
	return reason.Kind() == Forgotten
}
