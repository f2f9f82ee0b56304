package rules

import (
	"cmp"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/penalty"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/promise"
)

// This file judges reports that a bound leg was included without its bundle: see "Splits" in internal/record/README.md.

// maxUnstatedPenalties is how many of the largest penalties the splits at one chain's unstated positions may cost within
// the look-back. The chain itself can fill such a position, and must not be able to drain the collateral.
const maxUnstatedPenalties = 20

// splitState is what the State keeps for judging splits, from release 3 on. It reaches back as far as the look-back.
type splitState struct {
	// BindsFrom is the first block whose statements cannot have been made before the sequencers knew of release 3.
	BindsFrom uint64
	Chains    []statedPositions
	Paid      []paidSplit // oldest first
}

// statedPositions say in which settlement block the statements passed each recent position of a chain.
type statedPositions struct {
	From  protocol.Cursor // the start of the first span
	Spans []statedSpan
	// FollowsSkip is the next span's.
	FollowsSkip bool
	// PaidLate sums the chain's splits that no statement has, and that were shown by excerpts.
	PaidLate uint256.Int `rlp:"optional"`
}

// A statedSpan has the positions up to End, from the end of the span before.
type statedSpan struct {
	End    protocol.Cursor
	Height uint64
	// FollowsSkip is set if sequence numbers were skipped since the span before, so that honest statements may be lost.
	FollowsSkip bool
}

// spanOf returns the first span that ends after a leg's position, or nil.
func (s *statedPositions) spanOf(leg *promise.Leg) *statedSpan {
	place := protocol.Cursor{Block: leg.BlockNumber, Next: leg.Position}
	if i := slices.IndexFunc(s.Spans, func(s statedSpan) bool { return place.Compare(s.End) < 0 }); i >= 0 {
		return &s.Spans[i]
	}
	return nil
}

// A paidSplit is the payment that a valid report earns.
type paidSplit struct {
	ID      common.Hash // stands for the bundle and the leg's sender
	Height  uint64
	Payee   common.Address
	Penalty uint256.Int
	Missed  uint16 // has a bit for each leg of the bundle
	// UnstatedOn is the leg's chain ID if no statement had the leg, and otherwise 0.
	UnstatedOn uint64

	// isLate says that the report rests on an excerpt, and bundle is the bundleID of a split across an override. Only the
	// report's own block needs them.
	isLate bool
	bundle common.Hash
}

// noteSpans ends step 2. hasSkipped says whether sequence numbers were skipped before this block.
func (a *blockApplier) noteSpans(hasSkipped bool) {
	if a.Splits == nil {
		if a.ignoresSplits() {
			return
		}
		a.Splits, hasSkipped = new(splitState), hasSkipped || a.genesis.Succession != nil
		if a.Height > 1 {
			a.Splits.BindsFrom = a.Height + maxDeadlineLead(a.genesis)
		}
	}
	s := a.Splits
	s.Paid = slices.DeleteFunc(s.Paid, func(p paidSplit) bool { return p.Height+a.lookback < a.Height })
	s.Chains = append(s.Chains, make([]statedPositions, len(a.Chains)-len(s.Chains))...)
	for i := range s.Chains {
		c, stated := &s.Chains[i], a.Chains[i].Stated
		c.FollowsSkip = c.FollowsSkip || hasSkipped
		if n := len(c.Spans); stated != c.From && (n == 0 || stated != c.Spans[n-1].End) {
			c.Spans, c.FollowsSkip = append(c.Spans, statedSpan{stated, a.Height, c.FollowsSkip}), false
		}
		for len(c.Spans) > 0 && (c.Spans[0].Height+a.lookback < a.Height || c.Spans[0].Height < s.BindsFrom) {
			c.From, c.Spans = c.Spans[0].End, c.Spans[1:]
		}
	}
}

// A boundLeg is what a record.Split says, once that is known to be consistent.
type boundLeg struct {
	promise.Leg
	tx     ethtx.Tx
	bundle *promise.Bundle
	index  int // in the bundle
	chain  int
	terms  penalty.Terms
	// fee is what the leg pays, and baseFee what it would pay at the base fee.
	fee, baseFee uint256.Int
}

func (s *State) readSplit(split *record.Split) (leg boundLeg, err error) {
	if s.Splits == nil {
		return leg, refusal.Malformed.Because("splits are judged from release 3 on, which keelhaul admin finish-upgrade starts")
	}
	if leg.tx, err = ethtx.Decode(split.Tx); err != nil {
		return leg, err
	}
	if leg.chain = s.genesis.ChainByID(leg.tx.ChainID); leg.chain < 0 || leg.chain >= len(s.Splits.Chains) {
		return leg, refusal.UnknownChain
	}
	if hash, _ := leg.tx.Binding(); hash != crypto.Keccak256Hash(split.Bundle) {
		return leg, refusal.NoSplit.Because("the transaction is not bound to this bundle")
	}
	if leg.bundle, err = promise.UnpackBundle(split.Bundle); err != nil {
		return leg, refusal.Malformed.Because("%v", err)
	}
	leg.index = slices.IndexFunc(leg.bundle.Legs, func(l promise.BundleLeg) bool { return isLeg(&leg.tx, l) })
	if leg.index < 0 {
		return leg, refusal.NoSplit.Because("the transaction is not a leg of its bundle")
	}
	leg.Leg = *legAt(&leg.tx, split.BlockNumber, split.Position)
	leg.terms = penalty.Terms{Cap: leg.bundle.Penalty, Min: leg.bundle.MinPenalty}
	leg.fee, leg.baseFee = leg.tx.Fee(&s.genesis.Chains[leg.chain]), leg.tx.BaseFee(&s.genesis.Chains[leg.chain])
	return leg, nil
}

// legAt returns a transaction as the leg at a position.
func legAt(tx *ethtx.Tx, block, position hexutil.Uint64) *promise.Leg {
	return &promise.Leg{
		ChainID: tx.ChainID, BlockNumber: promise.BlockNumber(block),
		Position: promise.Position(min(position, genesis.MaxPositions)), TxHash: tx.Hash,
	}
}

func isLeg(tx *ethtx.Tx, leg promise.BundleLeg) bool {
	return tx.From == leg.Sender && crypto.Keccak256Hash(tx.AppendLeg(nil)) == leg.Digest
}

// checkSplit is check for the report of a split. It also returns the payment that is due.
func (e *evidence) checkSplit(a *record.Action) (due paidSplit, done bool, err error) {
	leg, err := e.readSplit(a.Split)
	if err != nil {
		return due, false, err
	}
	due = e.paymentFor(&leg)
	if e.isPaid(due.ID) || slices.ContainsFunc(e.Splits.Paid, func(p paidSplit) bool { return p.ID == due.ID }) {
		return due, true, nil
	}
	// A block can follow a skip where its leaf does not, so a late report need not get to checkLostSplit.
	if e.isPaid(legID(&leg.Leg)) && e.isPaid(bundleID(leg.bundle)) {
		return due, true, nil
	}
	finalAt, isLate, err := e.checkIncluded(a, &leg.Leg)
	if err != nil {
		return due, false, err
	}
	span, err := e.statementsPassing(a, &leg)
	if err != nil {
		return due, false, err
	}
	due.isLate = isLate || span.isLate
	for p := range span.body.Promises {
		if !slices.Contains(p.Legs, leg.Leg) {
			continue
		}
		if leg.isKeptBy(p, e.floorOf(&leg), a.Split.OtherTx) && p.Deadline <= span.height+e.lookback {
			err = refusal.NoSplit.Because("promise %d has the whole bundle on its terms, and is honored or paid", p.Sequence)
		}
		return due, false, err
	}
	due.UnstatedOn = leg.ChainID
	if span.followsSkip {
		if done, err = e.checkLostSplit(a, &leg, finalAt, &due); done || err != nil {
			return due, done, err
		}
	}
	return due, false, e.checkUnstatedLimit(due)
}

// checkIncluded returns a refusal unless a transaction is at its position in a final block, and otherwise when that became
// final. isLate says that only an excerpt shows it.
func (e *evidence) checkIncluded(a *record.Action, leg *promise.Leg) (finalAt uint64, isLate bool, err error) {
	errAbsent := refusal.NoSplit.Because("the transaction is not at that position of a final block that is still kept")
	isHeld := !e.hasOnlyShortWindows() && e.awaiting(leg) != nil
	hash, finalAt := e.position(leg)
	// The history may have a block beyond the look-back. That can only save the search for an excerpt, which would agree.
	isKnownAbsent := !e.final(leg) || (finalAt > 0 && hash != leg.TxHash)
	switch {
	case hash == leg.TxHash && (finalAt+e.lookback >= e.now || isHeld):
		return finalAt, false, nil
	case isKnownAbsent || e.Tree == nil:
		return 0, false, errAbsent
	}
	leaf := e.leafOf(a, record.PositionOf(leg))
	if leaf == nil {
		return 0, false, &LackOfExcerpts{[]record.Subject{record.PositionOf(leg)}, errAbsent}
	} else if leaf.Positions.At(leg.Position) != leg.TxHash {
		return 0, false, errAbsent
	}
	return leaf.Height, true, nil
}

// passingStatements are consecutive statements of one settlement block, among which is the first that has named a position
// or a later one of its chain. Positions are promised in order, so no other statement can have a leg there.
type passingStatements struct {
	body   *record.Body
	height uint64
	// followsSkip is that of statedSpan, and isLate says that only an excerpt shows them.
	followsSkip, isLate bool
}

// statementsPassing returns the statements that passed a leg's position.
func (e *evidence) statementsPassing(a *record.Action, leg *boundLeg) (passing passingStatements, err error) {
	stated, place := &e.Splits.Chains[leg.chain], protocol.Cursor{Block: leg.BlockNumber, Next: leg.Position}
	span := stated.spanOf(&leg.Leg)
	switch {
	case place.Compare(stated.From) < 0, span != nil && span.Height+e.lookback < e.now:
		return e.excerptPassing(a, leg)
	case span == nil:
		return passing, refusal.NoSplit.Because("no statement has reached that position yet; report again " +
			"once a later promise on that chain is in the record")
	}
	block := e.block
	if block == nil || block.Number != span.Height {
		if block, err = e.history.Block(span.Height); err != nil {
			e.err = cmp.Or(e.err, err)
			return passing, err
		}
	}
	return passingStatements{body: &block.Body, height: span.Height, followsSkip: span.FollowsSkip}, nil
}

// excerptPassing is statementsPassing for statements beyond the look-back.
func (e *evidence) excerptPassing(a *record.Action, leg *boundLeg) (passing passingStatements, err error) {
	errTooOld := refusal.NoSplit.Because("the position was stated in a block that is no longer kept, or before bindings held")
	if e.Tree == nil {
		return passing, errTooOld
	}
	subject := record.PositionOf(&leg.Leg)
	subject.Statement = true
	leaf := e.leafOf(a, subject)
	if leaf == nil {
		return passing, &LackOfExcerpts{[]record.Subject{subject}, errTooOld}
	} else if leaf.Height < e.Splits.BindsFrom {
		return passing, errTooOld
	}
	before, _ := leaf.Statements.ReachBefore(leg.ChainID)
	return passingStatements{leaf.Statements.Body(), leaf.Height, before.FollowsSkip, true}, nil
}

// isKeptBy reports whether a statement has the leg's whole bundle on its terms, as far as the record and otherTx show.
func (leg *boundLeg) isKeptBy(p *promise.Promise, floor uint256.Int, otherTx []byte) bool {
	bundle := leg.bundle
	if len(p.Legs) != len(bundle.Legs) || p.Legs[leg.index] != leg.Leg {
		return false
	}
	other, err := ethtx.Decode(otherTx)
	otherHash := crypto.Keccak256Hash(otherTx)
	for i, stated := range p.Legs {
		asked := bundle.Legs[i]
		isInItsBlocks := asked.MinBlock <= stated.BlockNumber && stated.BlockNumber <= cmp.Or(asked.MaxBlock, stated.BlockNumber)
		isReplaced := stated.TxHash == otherHash && (err != nil || !isLeg(&other, asked) || other.ChainID != stated.ChainID)
		if !isInItsBlocks || isReplaced {
			return false
		}
	}
	return p.Beneficiary == bundle.Beneficiary && !p.Penalty.Lt(&floor) && p.LegsFollow()
}

// floorOf returns the lowest penalty that an honest promise with the leg can have.
func (e *evidence) floorOf(leg *boundLeg) uint256.Int {
	rates := penalty.RatesOf(e.genesis)
	if e.isBeforeRelease7() {
		return rates.FloorBeforeRelease7(leg.baseFee, &leg.terms)
	}
	return rates.Floor(leg.baseFee, &leg.terms)
}

// paymentFor returns what a split of the leg costs. The bundle's beneficiary was chosen by its first sender, so any other
// sender is paid itself.
func (e *evidence) paymentFor(leg *boundLeg) paidSplit {
	bundle, sender, rates := leg.bundle, leg.tx.From, penalty.RatesOf(e.genesis)
	due := paidSplit{ID: splitID(bundle, sender), Height: e.now, Payee: sender, Missed: 1<<len(bundle.Legs) - 1}
	if sender == bundle.Legs[0].Sender {
		due.Payee = bundle.Beneficiary
	}
	due.Penalty = rates.OfSplit(leg.fee, &leg.terms)
	if e.isBeforeRelease7() {
		due.Penalty = rates.OfSplitBeforeRelease7(leg.fee, &leg.terms)
	}
	return due
}

func splitID(bundle *promise.Bundle, sender common.Address) common.Hash {
	return crypto.Keccak256Hash(bundle.Hash().Bytes(), sender[:])
}

// checkUnstatedLimit refuses a payment that would exceed maxUnstatedPenalties. The late ones of a chain also have that limit
// for all time, or the chain could stage them unnoticed, and collect for ever after it has left.
func (e *evidence) checkUnstatedLimit(due paidSplit) error {
	limit := new(uint256.Int).Mul(e.genesis.MaxPenalty, uint256.NewInt(maxUnstatedPenalties))
	paidLate := &e.Splits.Chains[e.genesis.ChainByID(due.UnstatedOn)].PaidLate
	if due.isLate && new(uint256.Int).Add(paidLate, &due.Penalty).Gt(limit) {
		return refusal.NoSplit.Because("no statement has the transaction, and this chain's limit for late reports of that is used up")
	}
	sum := due.Penalty
	for _, p := range e.Splits.Paid {
		if p.UnstatedOn == due.UnstatedOn && p.Height+e.lookback >= e.now {
			sum.Add(&sum, &p.Penalty)
		}
	}
	if sum.Gt(limit) {
		return refusal.NoSplit.Because("no statement has the transaction, and this chain's limit for such splits is used up for now")
	}
	return nil
}

// applySplit is step 3 for the report of a split. The payment counts as a broken promise with the sequence number 0.
func (a *blockApplier) applySplit(action *record.Action) {
	due, done, err := a.checkSplit(action)
	if done || err != nil {
		return
	}
	a.Splits.Paid = append(a.Splits.Paid, due)
	chain := a.genesis.ChainByID(due.UnstatedOn)
	if chain >= 0 && due.isLate {
		a.Splits.Chains[chain].PaidLate.Add(&a.Splits.Chains[chain].PaidLate, &due.Penalty)
	}
	if due.bundle != (common.Hash{}) { // The operator has lost the statement, so no surety repays it.
		a.markPaid(due.bundle, due.Missed)
	} else if chain >= 0 {
		if rest := a.Transit.Chains[chain].Cover(a.Ledger, due.Penalty); !a.forgivesSplits() {
			a.Transit.Chains[chain].Owe(rest)
		}
	}
	paid := a.Ledger.Pay(due.ID, due.Payee, due.Penalty)
	a.notePaid(due.verdict())
	a.Broken++
	a.Paid.Add(&a.Paid, &paid)
	a.verdicts.Broken = append(a.verdicts.Broken, record.PromiseOutcome{
		PromiseHash: due.ID, Beneficiary: due.Payee, Paid: paid, Missed: due.Missed,
	})
}
