package rules

import (
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/promise"
)

// maxOldPayments bounds OldPayments, which whoever has a discarded key could otherwise fill with tiny penalties.
const maxOldPayments = 1 << 22

// An issuer is the network that signed a receipt: thisNetwork, or a predecessor, counted from 1.
type issuer uint

const thisNetwork issuer = 0

// inherited is a successor's inheritance, which never changes, with an index of all verdicts on old promises that must
// not be given twice. It is empty in any other network.
type inherited struct {
	estates []record.Estate
	// oldVerdicts has the inheritance's Verdicts and the state's OldPayments, by promise hash.
	oldVerdicts map[common.Hash]record.Verdict
	// advancedUntilMs is that of the inherited transit.Transit. Later payouts displace those that tell it.
	advancedUntilMs map[common.Address]uint64
}

// inheritanceOf decodes the inheritance of a genesis, or returns nil if the network is no successor. The genesis
// vouches for the file, so a failure is a bug of the caller's, who has not loaded it.
func inheritanceOf(g *genesis.Genesis) *record.Inheritance {
	if g.Succession == nil {
		return nil
	}
	in, err := record.DecodeInheritance(g.Succession.Inheritance())
	if err != nil {
		panic(fmt.Sprintf("the successor's inheritance is not loaded: %v", err))
	}
	return in
}

// indexInheritance fills s.inherited.
func (s *State) indexInheritance(in *record.Inheritance) {
	s.estates = in.Estates
	if in.Transit != nil {
		s.advancedUntilMs = in.Transit.AdvancedUntilMs()
	}
	s.oldVerdicts = map[common.Hash]record.Verdict{}
	for _, v := range slices.Concat(in.Verdicts, s.OldPayments) {
		s.oldVerdicts[v.PromiseHash] = v
	}
}

// inherit gives the state at block 0 the ledger, the slashes and the open promises of the predecessor.
func (s *State) inherit(in *record.Inheritance) {
	s.Ledger, s.OperatorTxs = &in.Ledger, in.OperatorTxs
	s.Ledger.Restore(in.Accounts)
	s.Transit, s.Presumed = in.Transit, in.Presumed
	s.startTransit(0)
	s.postponeWithdrawals()
	for _, estate := range in.Estates {
		s.Funds = append(s.Funds, estate.Fund)
	}
	for _, pair := range in.Slashed {
		s.slashed[pair] = struct{}{}
	}
	for _, reporter := range in.Reporters {
		s.Slashes = append(s.Slashes, slash{Reporter: reporter})
	}
	for i := range in.Open {
		// A promise whose blocks have not survived gets no verdict, as its claim would get none.
		by := issuer(in.OpenIssuer)
		for by > 1 && s.Release() >= genesis.Release5 && in.Open[i].Sequence < in.Estates[by-1].FirstSequence {
			by-- // It still waited for a carried block when the next network ended too.
		}
		if missed, isKnown := s.missedInEstate(by, &in.Open[i]); isKnown || missed != 0 {
			s.track(&in.Open[i], true).Issuer = by
		}
	}
}

// postponeWithdrawals treats every announced withdrawal as if it were announced now.
func (s *State) postponeWithdrawals() {
	for i := range s.Ledger.Withdrawals {
		s.Ledger.Withdrawals[i].Due = s.withdrawalDue()
	}
}

// withdrawalDue returns when a withdrawal that is announced now is due: once no receipt that counts on it can be claimed.
func (s *State) withdrawalDue() uint64 {
	due := max(s.Height+s.lookback, s.skipsUntil())
	if s.genesis.Succession != nil {
		return max(due, s.genesis.Succession.ClaimsUntil)
	}
	return due
}

func (s *State) predecessors() []genesis.Predecessor {
	if s.genesis.Succession == nil {
		return nil
	}
	return s.genesis.Succession.Predecessors
}

// domainOf returns the domain of an issuer's receipts.
func (s *State) domainOf(by issuer) promise.Domain {
	if by == thisNetwork {
		return s.domain
	}
	return promise.Domain{ChainID: s.domain.ChainID, Salt: s.predecessors()[by-1].Genesis}
}

// oldIssuerOf returns the predecessor under whose domain and signers a receipt is valid, or else thisNetwork.
func (s *State) oldIssuerOf(r *promise.Receipt) issuer {
	for i, predecessor := range slices.Backward(s.predecessors()) {
		var signers []common.Address
		for _, signer := range predecessor.Signers {
			if r.Promise.Deadline <= signer.LastDeadline {
				signers = append(signers, signer.Address)
			}
		}
		if by := issuer(i + 1); r.Verify(s.domainOf(by), signers) == nil {
			return by
		}
	}
	return thisNetwork
}

// wasOldSigner reports whether a key was a signer of a predecessor, whose lost blocks may have retired it.
func (s *State) wasOldSigner(address common.Address) bool {
	return s.genesis.WasOldSigner(address)
}

// isTrusted reports whether a predecessor's receipt is signed by a key that was in use at its end, and was not known to be stolen.
func (s *State) isTrusted(by issuer, r *promise.Receipt) bool {
	trusted := s.estates[by-1].Trusted
	return len(trusted) > 0 && r.Verify(s.domainOf(by), trusted) == nil
}

// isUnlimited reports whether the fund does not limit the claim of a predecessor's receipt. That needs a trusted key, which the
// operator has not called stolen since. Such an order closes no window, so within the fund it costs the key's honest holders nothing.
func (s *State) isUnlimited(by issuer, r *promise.Receipt) bool {
	keys := s.estates[by-1].Trusted
	for i := range s.OperatorTxs {
		if tx := &s.OperatorTxs[i]; tx.Kind == record.RetireSigner && s.namesStolenOldSigner(tx) {
			keys = slices.DeleteFunc(slices.Clone(keys), func(key common.Address) bool { return key == tx.Signer })
		}
	}
	return len(keys) > 0 && r.Verify(s.domainOf(by), keys) == nil
}

// exceedsFund reports whether a predecessor's fund limits a receipt, and cannot pay it.
func (s *State) exceedsFund(by issuer, r *promise.Receipt) bool {
	isSpent := new(cappedPenalty(&r.Promise)).Gt(&s.Funds[by-1]) || len(s.OldPayments) >= maxOldPayments
	return isSpent && !s.isUnlimited(by, r)
}

// checkOldClaim is check for the claim of a predecessor's valid receipt.
func (e *evidence) checkOldClaim(by issuer, r *promise.Receipt) (done bool, err error) {
	p := &r.Promise
	hash := p.Hash()
	_, isJudged := e.oldVerdicts[hash]
	if isJudged || e.tracked[hash] != nil || e.estates[by-1].HonoredAt(p.Sequence, hash) > 0 {
		return true, nil
	}
	isTrusted := e.isTrusted(by, r)
	isReopened := e.now <= e.genesis.Succession.ClaimsUntil && (e.wasSkipped(by, p) || (isTrusted && (e.wasUnstated(by, p) || e.wasUndone(by, p))))
	if err := e.checkOldWindow(by, p); err != nil && !isReopened {
		return false, err
	}
	missed, isKnown := e.missedInEstate(by, p)
	switch {
	case missed == 0 && !isKnown:
		return false, refusal.Pruned.Because("a block of promise %d was on no disk that this network inherited", p.Sequence)
	case missed != 0 && e.exceedsFund(by, r):
		return false, refusal.ClaimExpired.Because("the fund for the receipts of this predecessor is spent")
	}
	return false, nil
}

// checkOldWindow returns a refusal if a predecessor's promise is late, or may have had its verdict in a lost block.
func (e *evidence) checkOldWindow(by issuer, p *promise.Promise) error {
	err := e.checkOldInTime(by, p)
	if estate := &e.estates[by-1]; err == nil && p.Sequence < estate.OldestSequence && p.Deadline <= estate.DoubtfulUntil {
		return refusal.Pruned.Because("promise %d may have been judged in a block that is lost", p.Sequence)
	}
	return err
}

// evidenceOf returns what an estate has of a leg's chain, or nil.
func (s *State) evidenceOf(estate *record.Estate, leg *promise.Leg) *record.ChainEvidence {
	if chain := s.genesis.ChainByID(leg.ChainID); chain >= 0 && chain < len(estate.Chains) {
		return &estate.Chains[chain]
	}
	return nil
}

// isCarried reports whether a leg's block was open when its issuer ended, and was handed on with the legs that it had.
func (s *State) isCarried(by issuer, leg *promise.Leg) bool {
	c := s.evidenceOf(&s.estates[by-1], leg)
	return c != nil && c.Head < leg.BlockNumber && leg.BlockNumber <= c.LastCarried
}

// carriedUntil returns the last settlement block in which a chain's block can decide a predecessor's receipt, or 0.
func (s *State) carriedUntil(chain int, block promise.BlockNumber) uint64 {
	for _, estate := range s.estates {
		if chain < len(estate.Chains) && block <= estate.Chains[chain].LastCarried {
			return s.genesis.Succession.ClaimsUntil
		}
	}
	return 0
}

// keepsOld is record.ChainEvidence.Keeps for a predecessor's leg. A carried one is looked up in the network that came next.
func (s *State) keepsOld(by issuer, leg *promise.Leg) (isKept, isKnown bool) {
	switch c := s.evidenceOf(&s.estates[by-1], leg); {
	case c == nil:
		return false, true
	case !s.isCarried(by, leg) || leg.TxHash == common.Hash{}:
		return c.Keeps(leg)
	case int(by) < len(s.estates):
		return s.keepsOld(by+1, leg)
	}
	r := s.awaiting(leg)
	return r != nil && r.Rollup.At(leg.Position) == leg.TxHash, true
}

// checkOldInTime is checkInTime for a predecessor's promise. Its deadline is never compared with a height of this
// network, or of the lost blocks.
func (e *evidence) checkOldInTime(by issuer, p *promise.Promise) error {
	if last := e.genesis.Succession.ClaimsUntil; e.now > last {
		return refusal.ClaimExpired.Because("the window for a predecessor's receipts closed with settlement block %d", last)
	}
	if estate := &e.estates[by-1]; len(estate.Chains) == 0 || e.lastClaimBlock(p.Deadline) <= estate.Height {
		return refusal.ClaimExpired.Because("the window of promise %d closed before this network began; if it broke unpaid, "+
			"claim it with excerpts from an archive of the predecessor", p.Sequence)
	}
	return nil
}

// missedInEstate returns a bit for each leg that the inheritance shows not to be at its position, or not final
// by the deadline. If isKnown is false, the block of some other leg has not survived. From release 5 on, such a leg counts
// as missed, since it is the operator who has lost the proof.
func (s *State) missedInEstate(by issuer, p *promise.Promise) (legs uint16, isKnown bool) {
	isKnown = true
	for i := range p.Legs {
		isKept, isDecided := s.keepsOld(by, &p.Legs[i])
		isDecided = isDecided || s.Release() >= genesis.Release5
		c := s.evidenceOf(&s.estates[by-1], &p.Legs[i])
		if (isDecided && !isKept) || (c != nil && c.WasLate(p.Legs[i].BlockNumber, p.Deadline)) {
			legs |= 1 << i
		}
		isKnown = isKnown && isDecided
	}
	return legs, isKnown
}

// releaseOld reports whether a predecessor's judged promise need not be tracked any longer. A broken one is remembered
// for good, so that it is paid once. An honored one costs nothing, and is forgotten after a look-back.
func (a *blockApplier) releaseOld(t *trackedPromise) bool {
	switch {
	case t.Verdict.Missed != 0:
		a.OldPayments = append(a.OldPayments, t.Verdict)
		a.oldVerdicts[t.Verdict.PromiseHash] = t.Verdict
	case a.Height >= t.Verdict.JudgedAt+a.lookback:
		a.verdicts.Forgotten = append(a.verdicts.Forgotten, t.Verdict)
	default:
		return false
	}
	delete(a.tracked, t.Verdict.PromiseHash)
	return true
}

// oldVerdict is Verdict for a promise that the state does not track, if a predecessor may have made it.
func (s *State) oldVerdict(sequence promise.Sequence, hash common.Hash) *record.Verdict {
	if v, ok := s.oldVerdicts[hash]; ok && v.Sequence == sequence {
		return &v
	}
	for i := range s.estates {
		if judgedAt := s.estates[i].HonoredAt(sequence, hash); judgedAt > 0 {
			return &record.Verdict{Sequence: sequence, PromiseHash: hash, JudgedAt: judgedAt}
		}
	}
	return nil
}
