package rules

import (
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/promise"
)

// slashDivisor sets the size of a slash: one conflict costs a hundredth of the bond in the genesis (step 5).
const slashDivisor = 100

// CheckNextBlock returns an error unless b can be the next block. As the section "Blocks" of internal/record/README.md
// requires, b must extend the hash chain, repeat no sequence number, and hold each chain's blocks in order. Those of an
// EVM chain must be real Ethereum blocks.
func (s *State) CheckNextBlock(b *record.Block) error {
	if b.Number != s.Height+1 || b.ParentHash != s.Hash {
		return fmt.Errorf("block %d with parent %s does not follow block %d, %s",
			b.Number, b.ParentHash, s.Height, s.Hash)
	}
	if b.First <= s.Recorded {
		return fmt.Errorf("block %d repeats sequence number %d", b.Number, b.First)
	}
	last := make([]*protocol.Header, len(s.Chains))
	for chain := range last {
		last[chain] = &s.Chains[chain].Final.Header
	}
	for i := range b.Rollups {
		header := &b.Rollups[i].Header
		chain := s.genesis.ChainByID(header.ChainID)
		if chain < 0 || header.Number != last[chain].Number+1 {
			return fmt.Errorf("block %d holds block %d of chain %d out of turn",
				b.Number, header.Number, header.ChainID)
		}
		err := b.Rollups[i].CheckExecuted(&s.genesis.Chains[chain])
		if header.Executed != "" && header.ParentHash != last[chain].Hash(s.genesis) {
			err = errors.New("it has another parent")
		}
		if err != nil {
			return fmt.Errorf("block %d holds block %d of chain %d, but %w", b.Number, header.Number, header.ChainID, err)
		}
		last[chain] = header
	}
	return nil
}

// ApplyBlock advances the state by block b, in the seven steps of the section "The rules" of internal/record/README.md.
// The history must hold the blocks before b, at least as far as the look-back, and is not asked about later ones. If
// the history fails, the state is left half changed, and must be restored from a checkpoint.
func (s *State) ApplyBlock(b *record.Block, history History) (*record.BlockVerdicts, error) {
	if err := s.CheckNextBlock(b); err != nil {
		return nil, err
	}
	s.beginCount()
	expected := s.Recorded + 1
	s.Height = b.Number
	s.Hash = b.Hash
	s.Recorded = b.First + promise.Sequence(b.Count) - 1
	a := &blockApplier{evidence: evidence{State: s, history: history, block: b, now: b.Number}, changes: s.beginPage()}

	if b.Number == 1 {
		a.payAdvances()
	}
	reaches := a.reachesBefore(b.First > expected)
	a.applyRollups(b) // step 1
	a.noteSkip(expected)
	a.noteOutage()
	a.applyStatements(b) // step 2
	a.noteSpans(b.First > expected)
	for _, encoded := range b.Actions {
		a.applyAction(encoded) // step 3
		a.cancelRepeatedWithdrawals()
	}
	a.unpromised = a.findUnpromised()
	a.judgeOpen()           // step 4, the untracked promises
	a.judgeTracked()        // step 4, the tracked promises
	a.repayDebts()          // step 4, the debts
	a.dropStatedRollups()   // step 4, the blocks that await statements no longer
	a.creditWithdrawals()   // step 4, the users' withdrawals
	a.removeSettledChains() // step 4, the closed chains
	a.carryOutSlashes()     // step 5
	if !b.HoldsWithdrawals() {
		a.withdraw() // step 6
	}
	if s.Transit != nil {
		a.passOnSureties()
		s.Transit.EndWaits(s.genesis, s.Height)
		s.Transit.EndBlock(s.genesis, s.Ledger, s.ConservesEther())
	}
	if a.err != nil {
		return nil, fmt.Errorf("judge block %d: %w", b.Number, a.err)
	}

	a.growTree(reaches)

	// Step 7: the digest.
	verdicts := &a.verdicts
	entries := s.Ledger.TakeEntries()
	preimage := record.Encode([]any{s.Digest, b.Hash, verdicts.Honored, verdicts.Broken, entries, &s.Ledger.Totals})
	s.Digest = crypto.Keccak256Hash(preimage)
	verdicts.Digest = s.Digest
	verdicts.Movements = a.movements(entries)
	a.endPage(entries)
	if len(entries) > 0 || a.hasDeposited {
		s.countEther()
	}
	return verdicts, nil
}

// A blockApplier applies one block to the State, and collects the block's verdicts.
type blockApplier struct {
	evidence
	verdicts record.BlockVerdicts
	payouts  []*promise.Payout // those that have taken effect
	// hasDeposited is set by a deposit, which leaves no entry in the ledger if it is for a surety.
	hasDeposited bool
	changes      bookChanges
	unpromised   unpromisedWithdrawals
}

// applyRollups is step 1: the block's rollup blocks become final.
func (a *blockApplier) applyRollups(b *record.Block) {
	for _, r := range b.Rollups {
		chain := a.genesis.ChainByID(r.Header.ChainID)
		a.noteGap(chain, &r.Header)
		t := &a.Chains[chain]
		a.addInclusion(t, &r, append(a.applyTransit(chain, &r), r.Credits()...))
		r.Body = nil // No later rule needs it.
		t.Final = r
		if r.Count() > 0 {
			t.Awaiting = append(t.Awaiting, finalRollup{r, b.Number, a.carriedUntil(chain, r.Header.Number)})
		}
	}
}

// applyStatements is step 2: it opens the block's promises. Hashing a promise costs more than all the rest of judging
// it, so a promise is hashed only if a claim with its sequence number may have come first.
func (a *blockApplier) applyStatements(b *record.Block) {
	claimed := map[promise.Sequence]bool{}
	for _, t := range a.Tracked {
		claimed[t.Promise.Sequence] = true
	}
	// The extra eighth is room for the sequence number and the flag that precede each statement in Open.
	a.Open = slices.Grow(a.Open, len(b.Statements)*9/8)
	for p, encoded := range b.Promises {
		a.noteStated(p)
		if claimed[p.Sequence] {
			if t := a.tracked[p.Hash()]; t != nil {
				a.reserveClaimed(t)
				continue
			}
		}
		// A claim is recognized as a repeat by finding its statement within the look-back. If the deadline is more than
		// maxDeadlineLead ahead, the claim window is still open when this statement leaves the look-back, and a claim
		// would then open the promise a second time. So such a promise is tracked, which remembers it by its hash.
		hasFarDeadline := a.lastClaimBlock(p.Deadline) > a.Height+a.lookback
		if hasFarDeadline || a.outlivesEvidence(p) {
			a.track(p, true)
			continue
		}
		a.Pending++
		var reserved uint64
		if a.Ledger.Open(cappedPenalty(p), true) {
			reserved = 1
		}
		a.Open = wire.AppendUint(a.Open, uint64(p.Sequence))
		a.Open = wire.AppendUint(a.Open, reserved)
		a.Open = append(a.Open, encoded...)
	}
}

// noteStated moves each chain's Stated past the legs of a statement.
func (a *blockApplier) noteStated(p *promise.Promise) {
	if a.Skips != nil {
		a.Skips.LastDeadline = min(p.Deadline, a.Height)
	}
	for i := range p.Legs {
		leg := &p.Legs[i]
		chain := a.genesis.ChainByID(leg.ChainID)
		after := protocol.Cursor{Block: leg.BlockNumber, Next: leg.Position + 1}
		if chain >= 0 && after.Compare(a.Chains[chain].Stated) > 0 {
			a.Chains[chain].Stated = after
		}
	}
}

// outlivesEvidence reports whether a promise may be judged on a block that is beyond the look-back, and that only
// Awaiting still holds. A query could not repeat that judgment, so the promise is tracked, which keeps its verdict.
func (a *blockApplier) outlivesEvidence(p *promise.Promise) bool {
	for i := range p.Legs {
		if r := a.awaiting(&p.Legs[i]); r != nil && r.FinalAt+a.lookback < max(a.Height, p.Deadline) {
			return true
		}
	}
	return false
}

// dropStatedRollups ends step 4. A chain's legs are promised in order, so a block awaits no statement once one has
// named its last position or a later place.
func (a *blockApplier) dropStatedRollups() {
	for i := range a.Chains {
		t := &a.Chains[i]
		t.Awaiting = slices.DeleteFunc(t.Awaiting, func(r finalRollup) bool {
			return t.hasStated(&r.Rollup) && a.Height >= r.KeptUntil
		})
	}
}

// hasStated reports whether the statements have passed all positions of a block.
func (t *chainTip) hasStated(r *record.Rollup) bool {
	return protocol.Cursor{Block: r.Header.Number, Next: promise.Position(r.Count())}.Compare(t.Stated) <= 0
}

// track opens a promise as a tracked promise (step 4). If reserve is false, as for a claim, the promise is unbacked: no
// escrow is reserved for its penalty.
func (s *State) track(p *promise.Promise, reserve bool) *trackedPromise {
	t := &trackedPromise{
		Promise: *p,
		Verdict: record.Verdict{Sequence: p.Sequence, PromiseHash: p.Hash(), Penalty: cappedPenalty(p)},
	}
	t.Promise.Legs = slices.Clone(p.Legs)
	s.Pending++
	t.Reserved = s.Ledger.Open(t.Verdict.Penalty, reserve)
	s.Tracked = append(s.Tracked, t)
	s.tracked[t.Verdict.PromiseHash] = t
	return t
}

// reserveClaimed is step 2 for a promise that was claimed before its statement came. Unless the promise has been judged
// already, its penalty is now reserved if that much escrow is free. If it has broken, the sureties now repay it.
func (a *blockApplier) reserveClaimed(t *trackedPromise) {
	if t.Verdict.JudgedAt == 0 {
		a.Ledger.Close(t.Verdict.Penalty, t.Reserved)
		t.Reserved = a.Ledger.Open(t.Verdict.Penalty, true)
	} else if t.IsUnstated {
		a.chargeSureties(&t.Promise, t.Verdict.Missed)
	}
	t.IsUnstated = false
}

// judgeOpen is step 4 for the untracked promises: it judges those that are due, and keeps the others in Open.
func (a *blockApplier) judgeOpen() {
	var p promise.Promise
	stillOpen := a.Open[:0] // Open is filtered in place: the writes never overtake the reads.
	for in := (wire.Reader{Rest: a.Open}); in.More(); {
		before := in.Rest
		sequence := promise.Sequence(in.Uint())
		reserved := in.Uint() == 1
		in.Statement(&p, sequence)
		a.unpromised.note(&p)
		if a.due(p.Deadline, p.Legs) {
			a.judge(&p, a.missed(&p), reserved, false, thisNetwork)
		} else {
			stillOpen = append(stillOpen, before[:len(before)-len(in.Rest)]...)
		}
	}
	a.Open = stillOpen
}

// judgeTracked is step 4 for the tracked promises. It also forgets a promise once neither a claim nor its statement can
// bring it back, as the paragraph after step 7 allows. The forgotten promise's verdict goes into Forgotten.
func (a *blockApplier) judgeTracked() {
	a.Tracked = slices.DeleteFunc(a.Tracked, func(t *trackedPromise) bool {
		p := &t.Promise
		if t.Issuer == thisNetwork {
			a.unpromised.note(p)
		}
		if t.Verdict.JudgedAt == 0 && a.isDue(t) {
			t.Verdict.JudgedAt = a.Height
			t.Verdict.Missed = a.missedOf(t)
			a.judge(p, t.Verdict.Missed, t.Reserved, t.IsUnstated, t.Issuer)
			if t.Verdict.Missed == 0 {
				a.verdicts.Tracked = append(a.verdicts.Tracked, record.PromiseOutcome{
					Sequence: p.Sequence, PromiseHash: t.Verdict.PromiseHash, Beneficiary: p.Beneficiary,
				})
			}
		}
		if t.Issuer != thisNetwork {
			return t.Verdict.JudgedAt > 0 && a.releaseOld(t)
		}
		canBeClaimedAgain := a.Height < a.claimsUntil(p)
		statementMayCome := a.Recorded < p.Sequence
		if canBeClaimedAgain || statementMayCome {
			return false
		}
		delete(a.tracked, t.Verdict.PromiseHash)
		a.verdicts.Forgotten = append(a.verdicts.Forgotten, t.Verdict)
		return true
	})
}

// isDue is due for a tracked promise, which may be a predecessor's.
func (s *State) isDue(t *trackedPromise) bool {
	if t.Issuer == thisNetwork {
		return s.due(t.Promise.Deadline, t.Promise.Legs)
	}
	isAwaited := func(leg promise.Leg) bool { return s.isCarried(issuer(len(s.estates)), &leg) && !s.final(&leg) }
	return t.shownMissed != 0 || s.Height >= s.lookback || !slices.ContainsFunc(t.Promise.Legs, isAwaited)
}

// missedOf is missed for a tracked promise, which may be a predecessor's, or have been claimed late.
func (a *blockApplier) missedOf(t *trackedPromise) (missed uint16) {
	switch {
	case t.shownMissed != 0:
		missed = t.shownMissed
	case t.Issuer == thisNetwork:
		missed = a.missed(&t.Promise)
	default:
		missed, _ = a.missedInEstate(t.Issuer, &t.Promise)
	}
	return missed
}

// judge gives one due promise its verdict (step 4), and pays the penalty if it has missed a leg.
func (a *blockApplier) judge(p *promise.Promise, missed uint16, reserved, isUnstated bool, by issuer) {
	a.Pending--
	a.Ledger.Close(cappedPenalty(p), reserved)
	if missed == 0 {
		a.Honored++
		a.verdicts.Honor(p.Sequence)
		return
	}
	hash := p.Hash()
	// No chain is to blame for a promise that the operator has lost or made up, or that a recovery may have undone.
	isInherited := by != thisNetwork && !a.blamesChainsForAll()
	if !isUnstated && !isInherited {
		a.chargeSureties(p, missed)
	}
	unpaid := p
	if isUnstated || by != thisNetwork {
		unpaid = a.deductSplits(p, missed)
	}
	paid := a.payPenalty(by, hash, unpaid)
	if by == thisNetwork {
		a.noteOverdue(p)
		a.notePaid(record.Verdict{Sequence: p.Sequence, PromiseHash: hash, Penalty: cappedPenalty(p), JudgedAt: a.Height, Missed: missed})
	}
	a.Broken++
	a.Paid.Add(&a.Paid, &paid)
	a.verdicts.Broken = append(a.verdicts.Broken, record.PromiseOutcome{
		Sequence: p.Sequence, PromiseHash: hash, Beneficiary: p.Beneficiary, Paid: paid, Missed: missed,
	})
}

// repayDebts follows the verdicts, which have freed their reserves.
func (a *blockApplier) repayDebts() {
	if !a.isBeforeRelease7() {
		a.Ledger.RepayDebts()
	}
}

// carryOutSlashes is step 5. A slash waits until both its promises are due, so that their penalties are paid before
// the bond shrinks. The wait is limited, so that a deadline that never comes cannot prevent the slash.
func (a *blockApplier) carryOutSlashes() {
	notDue := func(v conflictingPromise) bool { return !a.due(v.Deadline, v.Legs) }
	a.Slashes = slices.DeleteFunc(a.Slashes, func(s slash) bool {
		if a.Height < s.CarryOutBy && slices.ContainsFunc(s.Promises[:], notDue) {
			return false
		}
		amount := new(uint256.Int).Div(a.genesis.Bond, uint256.NewInt(slashDivisor))
		a.Ledger.Slash(*amount, s.Reporter)
		return true
	})
}
