package rules

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/ledger"
	"github.com/keelhaul/keelhaul/internal/record/transit"
	"github.com/keelhaul/keelhaul/promise"
)

// Check reports what an action would do in the next block (step 3), and changes nothing. If done is true, the action
// has taken effect already. If err is a refusal, the action would be skipped, or misjudged by the rules of release 6.
// Otherwise it would take effect.
func (s *State) Check(a *record.Action, history History) (done bool, err error) {
	e := evidence{State: s, history: history, now: s.Height + 1}
	_, done, err = e.check(a)
	if !done && err == nil && s.Release() == genesis.Release6 {
		err = e.checkIsJudgedRightly(a)
	}
	if e.err != nil {
		return false, e.err
	}
	// The State forgets a claimed promise in the last block of its window, which may be the very block of the claim.
	// It also forgets a predecessor's honored promise, while that can still be claimed.
	if a.Claim != nil && (err == nil || errors.Is(err, refusal.ClaimExpired)) {
		if _, wasTracked := history.Forgotten(a.Claim.Promise.Hash()); wasTracked {
			return true, nil
		}
		if s.Tree != nil && isStated(&a.Claim.Promise, history) { // That saves the work of finding excerpts.
			return true, nil
		}
	}
	return done, err
}

// check holds the conditions of step 3, for both Check and applyAction. Its results are those of Check, and the network
// that signed the action's receipts.
func (e *evidence) check(a *record.Action) (by issuer, done bool, err error) {
	switch {
	case e.isTooNew(a):
		err = errNeedsRelease6
	case a.Claim != nil:
		by, _, done, err = e.checkAnyClaim(a)
	case a.Conflict != nil:
		return e.checkConflict(a.Conflict)
	case a.Split != nil:
		_, done, err = e.checkSplit(a)
	case a.Payout != nil:
		done, err = e.checkPayout(a.Payout, a.Tag)
	default:
		done, err = e.checkOperatorTx(a.OperatorTx)
	}
	return by, done, err
}

// checkAnyClaim is check for a claim. If that is late, it also returns the legs that its excerpts show as missed.
func (e *evidence) checkAnyClaim(a *record.Action) (by issuer, shownMissed uint16, done bool, err error) {
	if by, err = e.verify(a.Claim); err != nil {
		return by, 0, false, err
	}
	if done, err = e.checkClaim(by, a.Claim); err != nil && by == thisNetwork && e.Tree != nil {
		shownMissed, err = e.checkLateClaim(a)
	} else if by != thisNetwork && errors.Is(err, refusal.ClaimExpired) {
		if shownMissed = e.shownMissedInEstate(by, a); shownMissed != 0 {
			err = nil
		}
	}
	return by, shownMissed, done, err
}

// checkClaim is check for the claim of a valid receipt, as long as its window is open.
func (e *evidence) checkClaim(by issuer, r *promise.Receipt) (done bool, err error) {
	if by != thisNetwork {
		return e.checkOldClaim(by, r)
	}
	p := &r.Promise
	if e.isRecorded(p) {
		return true, nil
	}
	if e.now <= e.lastClaimBlock(p.Deadline) || e.isInSkippedWindow(r) || e.awaitsStatement(r) {
		return false, nil
	}
	return false, e.checkInTime(by, p)
}

// awaitsStatement reports whether the record has yet to reach the number of a receipt that an active key has signed. The State
// then still has all that decides it, so from release 5 on it does not lapse.
func (s *State) awaitsStatement(r *promise.Receipt) bool {
	return !s.hasOnlyShortWindows() && r.Promise.Sequence > s.Recorded && r.Verify(s.domain, s.signersFor(active)) == nil
}

// signersFor returns the keys that are registered for a deadline.
func (s *State) signersFor(deadline uint64) (addresses []common.Address) {
	for _, signer := range s.Signers {
		if deadline <= signer.LastDeadline {
			addresses = append(addresses, signer.Address)
		}
	}
	return addresses
}

// verify returns a refusal unless a receipt is valid (step 3): it verifies under the domain of this network or of a
// predecessor, and its signer is registered there for its deadline.
func (e *evidence) verify(r *promise.Receipt) (issuer, error) {
	err := r.Verify(e.domain, e.signersFor(r.Promise.Deadline))
	if err == nil {
		return thisNetwork, nil
	}
	if by := e.oldIssuerOf(r); by != thisNetwork {
		return by, nil
	}
	return thisNetwork, refusal.InvalidReceipt.Because("%v", err)
}

// checkInTime returns a refusal unless a promise is in time (step 3), which means that its claim window is open.
func (e *evidence) checkInTime(by issuer, p *promise.Promise) error {
	if by != thisNetwork {
		return e.checkOldInTime(by, p)
	}
	if last := e.lastClaimBlock(p.Deadline); e.now > last {
		return refusal.ClaimExpired.Because("the window of promise %d closed with settlement block %d",
			p.Sequence, last)
	}
	return nil
}

// checkConflict is check for a conflict. A conflict expires with its receipts, because otherwise a retired key could
// slash the bond for ever.
func (e *evidence) checkConflict(conflict *record.Conflict) (by issuer, done bool, err error) {
	a, b := &conflict.A, &conflict.B
	by, errOfA := e.verify(a)
	issuerOfB, errOfB := e.verify(b)
	if err := cmp.Or(errOfA, errOfB); err != nil {
		return by, false, err
	}
	if by != issuerOfB || !contradict(&a.Promise, &b.Promise) {
		return by, false, refusal.NoConflict
	}
	if _, slashed := e.slashed[e.pairID(by, conflict)]; slashed {
		return by, true, nil
	}
	return by, false, cmp.Or(e.checkInTime(by, &a.Promise), e.checkInTime(by, &b.Promise))
}

// contradict reports whether two promises differ, and have the same sequence number or the same position.
func contradict(a, b *promise.Promise) bool {
	shared := a.Sequence == b.Sequence
	for _, x := range a.Legs {
		for _, y := range b.Legs {
			samePosition := x.ChainID == y.ChainID && x.BlockNumber == y.BlockNumber && x.Position == y.Position
			shared = shared || samePosition
		}
	}
	return shared && a.Hash() != b.Hash()
}

// pairID identifies the two batches of a conflict. It depends neither on their order nor on who signed them.
func (s *State) pairID(by issuer, conflict *record.Conflict) common.Hash {
	domain := s.domainOf(by)
	digests := [][]byte{domain.Digest(conflict.A.Batch).Bytes(), domain.Digest(conflict.B.Batch).Bytes()}
	slices.SortFunc(digests, bytes.Compare)
	return crypto.Keccak256Hash(digests...)
}

// checkOperatorTx is check for an operator transaction, by the table of step 3.
func (s *State) checkOperatorTx(tx *record.OperatorTx) (done bool, err error) {
	switch {
	case !s.isAuthorized(tx):
		return false, refusal.BadSignature.Because("an operator transaction is signed by the operator, %s",
			s.genesis.CurrentOperator())
	case tx.Nonce > s.Nonce():
		return false, refusal.Malformed.Because("the next operator transaction has nonce %d, not %d",
			s.Nonce(), tx.Nonce)
	case tx.Nonce < s.Nonce() && tx.Repeats(&s.OperatorTxs[tx.Nonce]):
		return true, nil
	case tx.Nonce < s.Nonce():
		return false, refusal.NonceTooLow.Saying(
			"another operator transaction took nonce %d, so this one has no effect; the next has nonce %d",
			tx.Nonce, s.Nonce())
	}
	i := s.signerIndex(tx.Signer)
	backing := s.Ledger.Backing()
	takesAmount := tx.Kind <= record.Withdraw
	amountInRange := !tx.Amount.IsZero() && !tx.Amount.Gt(&ledger.MaxAmount)
	isActiveSigner := i >= 0 && s.Signers[i].LastDeadline == active
	switch {
	case tx.Kind == record.ReturnBalances || tx.Balances != "":
		err = s.checkReturn(tx)
	case tx.Kind == record.Refund:
		err = s.checkRefund(tx)
	case tx.Kind == record.AllowWithdrawals:
		err = s.checkAllowance(tx)
	case tx.Kind == record.DepositSurety:
		err = s.checkSurety(tx)
	case tx.Kind.ConcernsChain() || tx.Chain != nil:
		err = s.checkChainTx(tx)
	case tx.Kind == record.StartRelease:
		err = s.checkStartRelease(tx)
	case tx.Kind == record.SetOperator:
		err = s.checkSetOperator(tx)
	case tx.Kind > record.StartRelease:
		err = refusal.Malformed.Because("there is no operator transaction of kind %d", tx.Kind)
	case takesAmount && !amountInRange:
		err = refusal.Malformed.Because("an amount is above zero and below 2^128 wei")
	case tx.Kind == record.Withdraw && tx.Amount.Gt(&backing):
		err = refusal.Malformed.Because("at most %s wei can be withdrawn", backing.Dec())
	case tx.Kind == record.AddSigner && (i >= 0 || s.wasOldSigner(tx.Signer)):
		err = refusal.Malformed.Because("%s is or was a signer; make a new key", tx.Signer)
	case tx.Kind == record.AddSigner && s.Release() >= genesis.Release6 && s.genesis.EverOperated(tx.Signer):
		err = refusal.Malformed.Because("%s is or was the operator; make a new key", tx.Signer)
	case tx.Kind == record.RetireSigner && s.namesStolenOldSigner(tx):
	case tx.Kind == record.RetireSigner && !isActiveSigner && (i < 0 || !s.namesStolenSigner(tx)):
		err = refusal.Malformed.Because("%s is not an active signer", tx.Signer)
	}
	return false, cmp.Or(err, s.checkFunding(tx), s.checkKeyFields(tx))
}

// signerIndex returns the index in Signers of an active or retired signer, or -1.
func (s *State) signerIndex(address common.Address) int {
	return slices.IndexFunc(s.Signers, func(s signer) bool { return s.Address == address })
}

// SignerAddresses returns the signers that clients accept, for keelhaul_getSigners ("Reading the record"). A retired
// signer stays listed for the look-back, so that its receipts verify while they can be claimed. Clients also accept
// whatever the key signs while it is listed, so those receipts must bind the operator too. The key therefore stays
// registered for a further retiredKeyLead, which covers every deadline that a client accepts.
func (s *State) SignerAddresses() []common.Address {
	addresses := []common.Address{}
	for _, signer := range s.Signers {
		if s.Height+retiredKeyLead(s.genesis) < signer.LastDeadline {
			addresses = append(addresses, signer.Address)
		}
	}
	return addresses
}

// RetiredSigners yields every key that was ever retired, with the latest deadline for which it is registered. That lets
// anyone verify an old receipt as the rules do, after its key has left the list.
func (s *State) RetiredSigners(yield func(address common.Address, lastDeadline uint64) bool) {
	for _, signer := range s.Signers {
		if signer.LastDeadline != active && !yield(signer.Address, signer.LastDeadline) {
			return
		}
	}
}

// applyAction is step 3 for one action. It relies on no check that settlement made, and skips an action that is
// malformed, not valid or done already.
func (a *blockApplier) applyAction(encoded []byte) {
	action, err := record.DecodeAction(encoded)
	switch {
	case err != nil || a.isTooNew(action):
		return
	case action.Split != nil:
		a.applySplit(action)
		return
	case action.Claim != nil:
		if by, shownMissed, done, err := a.checkAnyClaim(action); !done && err == nil {
			a.claim(by, action.Claim, shownMissed)
		}
		return
	}
	by, done, err := a.check(action)
	switch {
	case done || err != nil:
	case action.Conflict != nil:
		a.applyConflict(by, action.Conflict)
	case action.Payout != nil:
		a.applyPayout(action.Payout, action.Tag)
	case action.OperatorTx.Kind == record.StartRelease && a.block.MayStart <= a.Release():
		// A leader of the release before wrote the block, and that release skips the action.
	default:
		a.applyOperatorTx(action.OperatorTx)
	}
}

// claim opens a promise whose claim has been checked. A predecessor's promise is judged in the same block, and if it is
// broken, it is charged to that predecessor's fund at once, so that the block's other claims see what is left.
func (a *blockApplier) claim(by issuer, r *promise.Receipt, shownMissed uint16) {
	if by != thisNetwork {
		a.presumePaid(by, &r.Promise)
	}
	t := a.track(&r.Promise, false)
	a.countSkipCost(t)
	t.Issuer, t.IsUnstated, t.shownMissed = by, !a.blamesChainsForAll(), shownMissed
	if by == thisNetwork || a.isUnlimited(by, r) {
		return
	}
	if missed, _ := a.missedInEstate(by, &r.Promise); missed|shownMissed != 0 {
		a.Funds[by-1].Sub(&a.Funds[by-1], &t.Verdict.Penalty)
	}
}

// applyConflict claims both receipts of a conflict, so that their holders are paid first, and adds a pending slash.
func (a *blockApplier) applyConflict(by issuer, conflict *record.Conflict) {
	s := slash{Reporter: conflict.Reporter, CarryOutBy: a.Height + maxDeadlineLead(a.genesis)}
	if by != thisNetwork {
		s.CarryOutBy = a.Height
	}
	for i, r := range []*promise.Receipt{&conflict.A, &conflict.B} {
		if done, err := a.checkClaim(by, r); !done && err == nil {
			a.claim(by, r, 0)
		}
		s.Promises[i] = conflictingPromise{r.Promise.Deadline, r.Promise.Legs}
	}
	a.Slashes = append(a.Slashes, s)
	pair := a.pairID(by, conflict)
	a.slashed[pair], a.changes.slashed = struct{}{}, append(a.changes.slashed, pair)
}

// applyOperatorTx gives a checked operator transaction the effect that the table of step 3 lists.
func (a *blockApplier) applyOperatorTx(tx *record.OperatorTx) {
	a.OperatorTxs = append(a.OperatorTxs, *tx)
	switch tx.Kind {
	case record.AddChain, record.SetChain, record.RemoveChain:
		a.applyChainTx(tx)
	case record.DepositEscrow, record.DepositBond, record.DepositSurety:
		a.applyDeposit(tx)
	case record.ReturnBalances:
		a.Transit.Chains[a.genesis.ChainByName(tx.Chain.Name)].Return(a.Ledger, []byte(tx.Balances))
		a.OperatorTxs[tx.Nonce].Balances = "" // The state keeps each operator transaction for ever.
	case record.Refund:
		a.Transit.Chains[a.genesis.ChainByName(tx.Chain.Name)].Refund(a.Ledger, tx.Signer, tx.Amount)
	case record.AllowWithdrawals:
		a.Transit.Chains[a.genesis.ChainByName(tx.Chain.Name)].Allow(tx.Amount)
	case record.StartRelease:
		a.startTransit(a.block.TimeMs + transit.NoticeMs)
		a.payAdvances()
	case record.Withdraw:
		due := a.Height + a.lookback
		if a.Release() >= genesis.Release5 {
			due = a.withdrawalDue()
		}
		a.Ledger.Announce(tx.Amount, due)
	case record.AddSigner:
		a.Signers = append(a.Signers, signer{tx.Signer, active})
	case record.RetireSigner:
		a.retireSigner(tx)
	case record.SetOperator:
		a.setOperator(tx)
	}
}
