package main

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/record"
)

func TestTheRepeatOfAnOperatorTransactionFailsForGoodOnlyIfItsNonceIsTaken(t *testing.T) {
	for name, c := range map[string]struct {
		collateral       map[string]any
		answer           error
		hasConfig, wants bool
	}{
		"no configuration": {nil, nil, false, true},
		"no signature":     {map[string]any{"operator": common.Address{1}, "keyChanges": "0x0"}, nil, true, true},
		"too little":       {map[string]any{}, refusal.InsufficientFunds, true, true},
		"nonce taken":      {map[string]any{}, refusal.NonceTooLow, true, false},
	} {
		network := withMember(t, jsonrpc.Methods{
			"keelhaul_collateral": func(context.Context, jsonrpc.Params) (any, error) { return c.collateral, nil },
			"keelhaul_move":       func(context.Context, jsonrpc.Params) (any, error) { return nil, c.answer },
		}, nil)
		flags := operatorTxFlags{Nonce: new(uint64(4)), Tag: 7}
		if flags.Config = t.TempDir(); c.hasConfig {
			flags.Config = network.Dir
		}
		err := flags.send(t.Context(), &record.OperatorTx{Kind: record.Withdraw})
		if _, isOpen := errors.AsType[promisedError](err); err == nil || isOpen != c.wants || isOpen && !strings.HasSuffix(err.Error(), "--nonce 4 --tag 7") {
			t.Errorf("%s: the repeat ends in %T: %v", name, err, err)
		}
	}
}

func TestAMalformedRepeatOfAWithdrawalSaysNothingOfTheEarlierRun(t *testing.T) {
	repeat := userWithdrawCmd{Nonce: new(uint64), TxHash: common.Hash{1}}
	if _, isOpen := errors.AsType[promisedError](repeat.failure(client.ErrMalformed, client.Withdrawal{})); !isOpen {
		t.Error("the withdrawal counts as not made")
	}
}

func TestARepeatWithABadKeySaysNothingOfTheEarlierRun(t *testing.T) {
	withdrawal, payout := userWithdrawCmd{Nonce: new(uint64), Tag: 7}, payoutCmd{}
	payout.Nonce, payout.Tag = new(uint64), 7
	deposit := depositCmd{operatorTxFlags: operatorTxFlags{Nonce: new(uint64), Tag: 7}, Key: new("")}
	payer, _ := crypto.GenerateKey()
	transfer, _ := types.MustSignNewTx(payer, types.NewEIP155Signer(common.Big1), &types.LegacyTx{To: &common.Address{1}, Gas: 21_000}).MarshalBinary()
	for _, err := range []error{withdrawal.Run(t.Context()), payout.Run(t.Context()), deposit.checkRepeat(&fundedDeposit{Tx: transfer})} {
		if !namesFlags(err, "--nonce 0 --tag 7") {
			t.Errorf("the repeat ends in %T: %v", err, err)
		}
	}
}

// namesFlags reports whether an error leaves the outcome open, and ends in the flags of a repeat.
func namesFlags(err error, flags string) bool {
	_, isOpen := errors.AsType[promisedError](err)
	return isOpen && strings.HasSuffix(err.Error(), flags)
}

func TestARepeatedRefundThatCannotBeCheckedSaysNothingOfTheEarlierRun(t *testing.T) {
	repeat := refundCmd{operatorTxFlags: operatorTxFlags{Nonce: new(uint64(4)), Tag: 7}, From: "quay"}
	repeat.Config = withMember(t, jsonrpc.Methods{}, nil).Dir
	if err := repeat.Run(t.Context()); !namesFlags(err, "--nonce 4 --tag 7") {
		t.Errorf("the repeat ends in %T: %v", err, err)
	}
}
