package rules

import (
	"bytes"
	"slices"

	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/core/penalty"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/transit"
	"github.com/keelhaul/keelhaul/promise"
)

// This file joins the package transit to the steps of the rules. Its README.md specifies both.

// ErrNoTransit refuses what needs release 3.
var ErrNoTransit = refusal.Unsupported.Saying(
	"no ether moves between the ledger and the chains until the operator runs keelhaul admin finish-upgrade")

// startTransit gives the state its Transit once release 3 is in force. The chains pay from sinceMs on.
func (s *State) startTransit(sinceMs uint64) {
	if s.Transit == nil && s.Release() >= genesis.Release3 {
		s.Transit = transit.New(sinceMs)
	}
	if s.Transit != nil {
		s.Transit.Index(len(s.Chains))
	}
	if s.ConservesEther() {
		s.Transit.RequireSureties(s.genesis, 0)
	}
	s.openCashbook()
}

// payAdvances is for the block in which a network starts release 7, or begins under it.
func (s *State) payAdvances() {
	if s.Release() == genesis.Release7 {
		s.Transit.PayAdvances(s.Ledger)
	}
}

// ConservesEther reports whether chains join without ether, and leave only once their balances are in the ledger.
func (s *State) ConservesEther() bool {
	return s.Release() >= genesis.Release4 && !s.genesis.HasFreeEther()
}

// checkPayout is check for a payout.
func (s *State) checkPayout(p *promise.Payout, tag uint64) (done bool, err error) {
	switch {
	case s.Transit == nil:
		return false, ErrNoTransit
	case tag != 0 && s.Release() < genesis.Release5:
		return false, refusal.Unsupported.Saying("a payout has no tag until the operator runs keelhaul admin finish-upgrade")
	case !p.IsSigned(s.domain):
		return false, refusal.BadSignature.Saying("%s has not signed this payout for this network", p.Account)
	}
	if done, err = s.Transit.CheckPayout(s.genesis, s.Ledger, p, tag); done || err != nil || s.Release() < genesis.Release4 {
		return done, err
	}
	return false, s.Transit.CheckTurn(s.genesis, s.Release(), s.Ledger, p)
}

// applyPayout gives effect to a checked payout.
func (a *blockApplier) applyPayout(order *promise.Payout, tag uint64) {
	if a.Release() >= genesis.Release5 {
		a.Transit.MakeRoom(order.Account)
	}
	a.Transit.PayOut(a.Ledger, a.genesis.ChainByID(order.ChainID), order, a.Height, a.block.TimeMs).Tag = tag
	a.payouts = append(a.payouts, order)
}

// checkFunding returns a refusal unless an operator transaction has the funding that it needs.
func (s *State) checkFunding(tx *record.OperatorTx) error {
	isUsed := func(earlier record.OperatorTx) bool { return bytes.Equal(earlier.Funding, tx.Funding) }
	switch isFunded := len(tx.Funding) > 0; {
	case !isFunded && tx.Kind.IsDeposit() && s.Transit != nil && !s.genesis.Testing:
		return refusal.Malformed.Saying("a deposit comes out of a balance on a chain; name that chain with --from")
	case !isFunded:
		return nil
	case s.Transit == nil:
		return ErrNoTransit
	case !tx.Kind.IsDeposit() || slices.ContainsFunc(s.OperatorTxs, isUsed):
		return refusal.Malformed.Because("a transaction funds one deposit, and nothing else")
	}
	if _, _, err := s.Transit.CheckDeposit(s.genesis, s.Release(), tx.Funding, &tx.Amount); err != nil {
		return refusal.Malformed.Because("%v", err)
	}
	return nil
}

// applyDeposit gives effect to a checked deposit. One that has funding waits for that.
func (a *blockApplier) applyDeposit(tx *record.OperatorTx) {
	if len(tx.Funding) == 0 {
		a.noteNewEther(tx.Amount)
		a.completeDeposit(transit.Deposit{From: a.genesis.CurrentOperator(), Amount: tx.Amount, OperatorNonce: tx.Nonce})
	} else if chain, d, err := a.Transit.CheckDeposit(a.genesis, a.Release(), tx.Funding, &tx.Amount); err == nil {
		d.OperatorNonce = tx.Nonce
		a.Transit.Chains[chain].Awaited = append(a.Transit.Chains[chain].Awaited, d)
	}
}

func (a *blockApplier) completeDeposit(d transit.Deposit) {
	a.hasDeposited = true
	purpose := a.purposeOf(&d)
	chain := purpose.Guarantees(a.genesis)
	isFirstSurety := chain >= 0 && a.Transit.Chains[chain].Surety == nil
	a.Transit.Complete(a.genesis, a.Ledger, purpose, &d)
	if isFirstSurety && !a.isBeforeRelease7() {
		a.Transit.Chains[chain].Surety.After = a.Chains[chain].Final.Header.Number
	}
}

func (s *State) purposeOf(d *transit.Deposit) transit.Purpose {
	if d.IsUnannounced() {
		return d.Data
	}
	return s.OperatorTxs[d.OperatorNonce].Purpose()
}

// checkReturn returns a refusal unless an operator transaction can move a closed chain's balances to the ledger.
func (s *State) checkReturn(tx *record.OperatorTx) error {
	if !s.ConservesEther() || tx.Kind != record.ReturnBalances || tx.Chain == nil || s.genesis.ChainByName(tx.Chain.Name) < 0 {
		return refusal.Malformed.Saying("balances move only from a chain that is named, under release 4, and off test networks")
	}
	chain := s.genesis.ChainByName(tx.Chain.Name)
	if s.Release() >= genesis.Release5 && !tx.Amount.IsZero() && tx.Amount.Lt(new(s.Transit.Supply(s.genesis, chain))) {
		return refusal.Malformed.Saying("%s has credited payouts since its balances were counted; count them again", tx.Chain.Name)
	}
	if err := s.Transit.CheckReturn(s.genesis, chain, evm.Credits(tx.Balances)); err != nil {
		return refusal.Malformed.Saying("%v", err)
	}
	return nil
}

// checkRefund returns a refusal unless an operator transaction can move stray ether from a deposit vault to the ledger.
func (s *State) checkRefund(tx *record.OperatorTx) error {
	if s.Release() < genesis.Release5 || tx.Chain == nil || s.genesis.ChainByName(tx.Chain.Name) < 0 {
		return refusal.Malformed.Saying("a refund needs release 5, and names one of the network's chains")
	}
	if tx.Amount.IsZero() || payments.IsReserved(tx.Signer) {
		return refusal.Malformed.Saying("a refund is above zero, and goes to an address that can have a key")
	}
	if most := s.Transit.Refundable(s.genesis, s.genesis.ChainByName(tx.Chain.Name)); tx.Amount.Gt(&most) {
		return refusal.Malformed.Saying("the deposit vault of %s has only %s wei to refund", tx.Chain.Name, most.Dec())
	}
	return nil
}

// checkSurety returns a refusal unless a deposit can become a chain's surety. It leaves the rest to checkFunding.
func (s *State) checkSurety(tx *record.OperatorTx) error {
	if s.Transit == nil {
		return ErrNoTransit
	}
	if tx.Chain == nil || tx.Amount.IsZero() || tx.Amount.Gt(&payments.MaxAmount) {
		return refusal.Malformed.Because("a surety names a chain, and is above zero and at most 2^90 wei")
	}
	chain, err := s.genesis.OpenChain(tx.Chain.Name)
	if err != nil {
		return refusal.Malformed.Because("%v", err)
	}
	source, d, err := s.Transit.CheckDeposit(s.genesis, s.Release(), tx.Funding, &tx.Amount)
	switch pledged := s.Transit.Chains[chain].Surety; {
	case err != nil:
	case source == chain:
		return refusal.Malformed.Saying("a chain could forge its own ether, so its surety must come from another")
	case pledged.IsPledged() && pledged.Guarantor != d.From:
		return refusal.Malformed.Saying("only %s, who has paid this surety, can add to it", pledged.Guarantor)
	}
	return nil
}

// chargeSureties has the bearers of a judged promise repay its penalty, as far as they have sureties.
func (a *blockApplier) chargeSureties(p *promise.Promise, missed uint16) {
	if a.Transit == nil {
		return
	}
	legs, chains := make([]penalty.JudgedLeg, len(p.Legs)), make([]int, len(p.Legs))
	for i := range p.Legs {
		chain := a.genesis.ChainByID(p.Legs[i].ChainID)
		chains[i], legs[i].IsMissed = chain, missed&(1<<i) != 0
		legs[i].IsExcused = legs[i].IsMissed && (chain < 0 || a.wasStatedInOutage(chain, &p.Legs[i]))
		legs[i].HasOwnEther = chain >= 0 && a.genesis.Chains[chain].HasBroughtState()
	}
	bearers := penalty.Bearers
	if a.isBeforeRelease7() {
		bearers = penalty.BearersBeforeRelease7
	}
	rest := cappedPenalty(p)
	for _, leg := range bearers(legs) {
		rest = a.Transit.Chains[chains[leg]].Cover(a.Ledger, rest)
	}
}

// suretiesOnSale returns, by chain, the surety against which the book may sell penalties, or nil. After an override the book
// does not know the promises of the log before, so their penalties are taken out here.
func (s *State) suretiesOnSale() []*uint256.Int {
	amounts := make([]*uint256.Int, len(s.Chains))
	var fence promise.Sequence
	for _, k := range s.openSkips() {
		fence = k.Numbers.First + promise.Sequence(k.Numbers.Count)
	}
	for chain := 0; s.Transit != nil && chain < len(amounts); chain++ {
		if pledged := s.Transit.Chains[chain].Surety; pledged != nil {
			amounts[chain] = pledged.Amount.Clone()
		}
	}
	takeOut := func(p *promise.Promise) {
		for chain, amount := range amounts {
			if amount != nil && p.HasLegOn(s.genesis.Chains[chain].ChainID) {
				*amount = above(*amount, p.Penalty)
			}
		}
	}
	var p promise.Promise
	for in := (wire.Reader{Rest: s.Open}); in.More(); takeOut(&p) {
		sequence := promise.Sequence(in.Uint())
		if sequence >= fence {
			break
		}
		in.Uint() // whether it is reserved
		in.Statement(&p, sequence)
	}
	for _, t := range s.Tracked {
		if t.Issuer == thisNetwork && t.Promise.Sequence < fence && t.Verdict.JudgedAt == 0 && !t.IsUnstated {
			takeOut(&t.Promise)
		}
	}
	return amounts
}

// applyTransit is the part of step 1 in which a final block credits payouts and completes deposits. It returns the credits
// of the block's payments, without any payout that the record has not ordered.
func (a *blockApplier) applyTransit(chain int, r *record.Rollup) evm.Credits {
	if a.Transit == nil {
		return nil
	}
	paid := payments.Decode(r.Header.Payments)
	if !a.hasItsWithdrawals(&r.Header) {
		paid = new(payments.Payments)
	}
	paid.Payouts = a.Transit.Credit(chain, r.Header.Number, paid.Payouts)
	for i := range paid.Payouts {
		a.changes.accounts = append(a.changes.accounts, paid.Payouts[i].Account)
	}
	landed := a.Transit.Land(a.genesis, chain, r.Header.Number, r.Hashes)
	for _, d := range landed {
		a.completeDeposit(d)
	}
	landed = append(landed, a.addWithdrawals(chain, r, paid.Withdrawals)...)
	if len(r.Body) > 0 && a.Release() >= genesis.Release5 {
		a.Transit.Chains[chain].NoteStray(r.Credits(), landed)
	}
	return paid.Credits(&a.genesis.Chains[chain], r.Header.FeeRecipient, a.genesis.Operator)
}

// hasItsWithdrawals reports whether a block's Ethereum header, if it has one, commits to the block's payments.
func (s *State) hasItsWithdrawals(h *protocol.Header) bool {
	if h.Executed == "" {
		return true
	}
	executed, err := evm.Decode(h.Executed)
	root := evm.WithdrawalsRoot(h.Credits(s.genesis).Withdrawals(uint64(h.Number)))
	return err == nil && executed.WithdrawalsHash != nil && *executed.WithdrawalsHash == root
}

// withdraw is step 6. Before release 3, a withdrawal goes to nobody.
func (a *blockApplier) withdraw() {
	if a.Transit == nil {
		a.Ledger.Withdraw(a.Height, nil)
	} else {
		a.Ledger.Withdraw(a.Height, new(a.genesis.CurrentOperator()))
	}
}
