package api

import (
	"errors"
	"fmt"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
)

// gethMessages holds go-ethereum's error messages for some refusals. Wallets search an error's text for them.
var gethMessages = map[refusal.Reason]string{
	refusal.AlreadyKnown:      "already known",
	refusal.NonceTooLow:       "nonce too low",
	refusal.NonceTooHigh:      "nonce too high",
	refusal.InsufficientFunds: "insufficient funds for gas * price + value",
	refusal.GasTooLow:         "intrinsic gas too low",
	refusal.FeeTooLow:         "max fee per gas less than block base fee",
	refusal.Underpriced:       "transaction underpriced",
	refusal.BadSignature:      "invalid sender",
	refusal.UnknownChain:      "invalid chain id for signer",
}

// WithGethMessage prefixes err with go-ethereum's message for the same refusal, if there is such a message.
func WithGethMessage(err error) error {
	if reason, _ := errors.AsType[refusal.Reason](err); gethMessages[reason] != "" {
		return fmt.Errorf("%s: %w", gethMessages[reason], err)
	}
	return err
}
