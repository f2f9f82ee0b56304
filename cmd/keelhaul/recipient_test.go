package main

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/payments"
)

func TestAFeeRecipientWithoutAKeyIsRefused(t *testing.T) {
	for address, isRefused := range map[common.Address]bool{
		payments.DepositVault: true, payments.FeeVault: true, genesis.Filler: true, {}: false, {1}: false,
	} {
		flags := chainFlags{FeeRecipient: (*checkedAddress)(&address)}
		if _, err := flags.terms(); (err != nil) != isRefused {
			t.Errorf("%s gets %v", address, err)
		}
	}
}
