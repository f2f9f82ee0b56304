package rules

import (
	"bytes"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/ledger"
	"github.com/keelhaul/keelhaul/internal/record/transit"
	"github.com/keelhaul/keelhaul/promise"
)

// This file finds users' withdrawals in final blocks, and their promises. transit/withdrawals.go credits them.

// IsWithdrawal reports whether a transaction on a chain is a user's withdrawal. One that was announced as a deposit before
// release 6 counts as nothing else.
func (s *State) IsWithdrawal(chain int, tx *ethtx.Tx) bool {
	c := &s.genesis.Chains[chain]
	isAnnouncement := func(announced record.OperatorTx) bool { return bytes.Equal(announced.Funding, tx.Raw) }
	return payments.IsWithdrawal(c, tx) && tx.ChainID == c.ChainID && !slices.ContainsFunc(s.OperatorTxs, isAnnouncement)
}

// addWithdrawals is the part of step 1 that has a final block's withdrawals wait. It returns them as deposits.
func (a *blockApplier) addWithdrawals(chain int, r *record.Rollup, listed [][]byte) (added []transit.Deposit) {
	if a.Release() < genesis.Release6 {
		return nil
	}
	c, tip := &a.genesis.Chains[chain], &a.Chains[chain]
	if bytes.Contains(r.Body, payments.DepositVault[:]) {
		listed = r.Txs()
	}
	for _, raw := range listed {
		var tx ethtx.Tx
		if len(added) == payments.MaxWithdrawals || tx.Parse(raw) != nil || !a.IsWithdrawal(chain, &tx) || tx.Recover() != nil {
			continue
		}
		isThisOne := func(d transit.Deposit) bool { return d.TxHash == tx.Hash }
		position, isIncluded := positionOf(r, tx.Hash)
		if !isIncluded || slices.ContainsFunc(added, isThisOne) {
			continue
		}
		w := transit.Withdrawal{TxHash: tx.Hash, From: tx.From, Nonce: tx.Nonce, Block: r.Header.Number, Position: position, Amount: tx.Value}
		if !slices.Contains(tip.Overdue, legOf(c, &w)) {
			w.PromiseBy = a.Height + a.lookback
		}
		a.Transit.Chains[chain].Book.Withdrawals.Add(w)
		added = append(added, transit.Deposit{TxHash: tx.Hash, Amount: tx.Value})
	}
	tip.Overdue = slices.DeleteFunc(tip.Overdue, func(leg promise.Leg) bool { return leg.BlockNumber <= r.Header.Number })
	if len(tip.Overdue) == 0 {
		tip.Overdue = nil // An empty list has another encoding.
	}
	return added
}

func positionOf(r *record.Rollup, hash common.Hash) (position promise.Position, isIncluded bool) {
	for ; position < promise.Position(r.Count()); position++ {
		if r.At(position) == hash {
			return position, true
		}
	}
	return 0, false
}

func legOf(c *genesis.Chain, w *transit.Withdrawal) promise.Leg {
	return promise.Leg{ChainID: c.ChainID, BlockNumber: w.Block, Position: w.Position, TxHash: w.TxHash}
}

// unpromisedWithdrawals has the waiting withdrawals whose promises the record has not seen, by the legs that those must have.
type unpromisedWithdrawals map[promise.Leg]*transit.Withdrawal

func (s *State) findUnpromised() unpromisedWithdrawals {
	unpromised := unpromisedWithdrawals{}
	for chain := 0; s.Release() >= genesis.Release6 && chain < len(s.Chains); chain++ {
		waiting := s.Transit.Chains[chain].Book.Withdrawals.Waiting
		for i := range waiting {
			if waiting[i].PromiseBy != 0 {
				unpromised[legOf(&s.genesis.Chains[chain], &waiting[i])] = &waiting[i]
			}
		}
	}
	return unpromised
}

// note is the part of step 4 in which an open promise of this network vouches for the withdrawals among its legs.
func (u unpromisedWithdrawals) note(p *promise.Promise) {
	for i := 0; len(u) > 0 && i < len(p.Legs); i++ {
		if w := u[p.Legs[i]]; w != nil {
			w.PromiseBy = 0
			delete(u, p.Legs[i])
		}
	}
}

// noteOverdue keeps the legs of a broken promise that may still land, since any of them may be a withdrawal.
func (a *blockApplier) noteOverdue(p *promise.Promise) {
	for _, leg := range p.Legs {
		chain := a.genesis.ChainByID(leg.ChainID)
		if a.Release() < genesis.Release6 || chain < 0 || a.final(&leg) || a.genesis.Chains[chain].HasLeft() {
			continue
		}
		if tip := &a.Chains[chain]; leg.BlockNumber <= protocol.LastPromisable(a.genesis, chain, tip.Final.Header.Number) {
			tip.Overdue = append(tip.Overdue, leg)
		}
	}
}

// creditWithdrawals is the part of step 4 that moves the withdrawals to the ledger.
func (a *blockApplier) creditWithdrawals() {
	if a.Release() >= genesis.Release6 {
		a.Transit.PayWithdrawals(a.genesis, a.Ledger)
	}
}

// checkAllowance returns a refusal unless an operator transaction can set the cap on a chain's withdrawals.
func (s *State) checkAllowance(tx *record.OperatorTx) error {
	if s.Release() < genesis.Release6 || tx.Chain == nil || tx.Amount.Gt(&ledger.MaxAmount) {
		return refusal.Malformed.Saying("a cap on withdrawals needs release 6, names a chain, and is below 2^128 wei")
	}
	switch chain := s.genesis.ChainByName(tx.Chain.Name); {
	case chain < 0 || s.genesis.Chains[chain].HasLeft():
		return refusal.Malformed.Saying("the network has no chain %s", tx.Chain.Name)
	case !s.Transit.Chains[chain].IsCapped():
		return refusal.Malformed.Saying("%s has no surety, and so no cap on its withdrawals", tx.Chain.Name)
	}
	return nil
}

// EtherAtCap returns, for each chain that has any, the sum of the withdrawals that wait for the operator. It serves only for reports.
func (s *State) EtherAtCap() map[string]float64 {
	sums := map[string]float64{}
	for chain := 0; s.Transit != nil && chain < len(s.Transit.Chains); chain++ {
		if _, sum := s.Transit.Chains[chain].AtCap(); !sum.IsZero() {
			sums[s.genesis.Chains[chain].Name] = genesis.InEther(sum)
		}
	}
	return sums
}
