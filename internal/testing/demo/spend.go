package demo

import (
	"context"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"github.com/keelhaul/keelhaul/client"
)

func (s *demo) penaltyIsSpent(ctx context.Context) error {
	ferrow, bob := s.chains[0], crypto.PubkeyToAddress(s.bob.PublicKey)
	before, err := s.keelhaul.ChainBalance(ctx, ferrow.Name, bob)
	if err != nil {
		return err
	}
	payout, err := s.keelhaul.Payout(ctx, s.bob, client.PayoutOptions{Chain: ferrow.Name})
	if err != nil {
		return err
	}
	s.printf("Bob signs a payout of his %s ether, to Ferrow.", ether(payout.Amount))
	if payout, err = s.keelhaul.WaitForPayout(ctx, payout); err != nil {
		return err
	}
	s.printf("Ferrow block %d has credited it.", payout.BlockNumber)

	// Bob spends all that he has, which is more than he had before the payout.
	value := new(big.Int).Add(before, payout.Amount)
	value.Sub(value, new(big.Int).SetUint64(params.TxGas*ferrow.BaseFee))
	purchase := client.Call{Chain: ferrow.Name, To: common.HexToAddress("0xca201"), Value: value, Tip: new(big.Int)}
	r, err := s.keelhaul.Pipeline(ctx, s.bob).Send(client.Options{}, purchase).Wait()
	if err == nil {
		_, err = s.verdict(ctx, r, client.Honored)
	}
	if err != nil {
		return err
	}
	left, err := s.keelhaul.ChainBalance(ctx, ferrow.Name, bob)
	if err != nil {
		return err
	}
	if left.Sign() != 0 {
		return fmt.Errorf("%v wei are left after the beneficiary has spent everything", left)
	}
	s.printf("He pays Carol all that he has there, the penalty included. That lands in block %d, and leaves him 0 wei.",
		r.Promise.Legs[0].BlockNumber)
	return nil
}
