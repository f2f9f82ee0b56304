package rules

import (
	"cmp"
	"errors"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/transit"
	"github.com/keelhaul/keelhaul/promise"
)

// Rules returns the network's rules, with the chains that it has after the state's block.
func (s *State) Rules() *genesis.Genesis { return s.genesis }

// checkChainTx returns a refusal unless an operator transaction about a chain can take effect. That does not depend on
// the time.
func (s *State) checkChainTx(tx *record.OperatorTx) error {
	if _, err := s.rulesAfter(tx, s.genesis.TimeMs); err != nil {
		return refusal.Malformed.Saying("%v", err)
	}
	if s.Release() >= genesis.Release7 {
		return s.checkRemoval(tx)
	}
	return nil
}

// rulesAfter returns the rules as an operator transaction about a chain leaves them, in a block of the given time.
func (s *State) rulesAfter(tx *record.OperatorTx, timeMs int64) (*genesis.Genesis, error) {
	g, terms := s.genesis, tx.Chain
	switch {
	case s.hasFixedChains():
		return nil, errors.New("the chains cannot change until every node is upgraded; then run keelhaul admin finish-upgrade")
	case terms == nil || !tx.Kind.ConcernsChain():
		return nil, errors.New("an operator transaction names a chain if, and only if, it adds, changes or removes one")
	case s.Release() < genesis.Release6 && terms.GasLimit > genesis.MaxEVMGasLimitOfRelease5 && namesAnEVMChain(g, terms):
		return nil, errors.New("until keelhaul admin finish-upgrade, an EVM chain needs a gas limit of at most 500000000")
	case s.Release() < genesis.Release6 && (terms.FeeSharePercent != 0 || terms.BroughtRoot != common.Hash{} || terms.BroughtDigest != common.Hash{}):
		return nil, errors.New("no chain can bring a state, or have its own share of the fees, before keelhaul admin finish-upgrade")
	case s.Release() < genesis.Release7 && terms.BroughtNumber != 0:
		return nil, errors.New("no chain can keep its block numbers before keelhaul admin finish-upgrade")
	case tx.Kind == record.AddChain:
		c := terms.Chain()
		c.Unfunded, c.GuardsVault = c.Unfunded || s.ConservesEther(), c.IsEVM() && s.Release() >= genesis.Release6
		return g.AddChain(c, timeMs)
	}
	chain, err := g.OpenChain(terms.Name)
	if err != nil {
		return nil, err
	}
	if tx.Kind == record.RemoveChain {
		return g.CloseChain(chain, s.Height)
	}
	c := &g.Chains[chain]
	feeRecipient := *cmp.Or(terms.FeeRecipient, &c.FeeRecipient)
	if s.ConservesEther() {
		if err := s.Transit.CheckRecipient(g, chain, feeRecipient); err != nil {
			return nil, err
		}
	}
	return s.setChain(chain, cmp.Or(terms.GasLimit, c.GasLimit), feeRecipient, timeMs)
}

func namesAnEVMChain(g *genesis.Genesis, terms *record.ChainTerms) bool {
	chain := g.ChainByName(terms.Name)
	return terms.Engine == genesis.EVM || chain >= 0 && g.Chains[chain].IsEVM()
}

// applyChainTx gives effect to a checked operator transaction about a chain.
func (a *blockApplier) applyChainTx(tx *record.OperatorTx) {
	if next, err := a.rulesAfter(tx, int64(a.block.TimeMs)); err == nil {
		if tx.Kind == record.AddChain {
			a.noteNewEther(transit.Allocated(next, len(next.Chains)-1))
		}
		a.SetRules(next)
	}
}

// SetRules changes the list of chains, and starts to follow each new one. Beside the rules, only a recovery calls it,
// to bequeath a chain whose addition is lost.
func (s *State) SetRules(g *genesis.Genesis) {
	s.genesis, s.Registry = g, g.Registry()
	for chain := len(s.Chains); chain < len(g.Chains); chain++ {
		s.Chains = append(s.Chains, chainTip{Final: record.Rollup{Header: protocol.StartHeader(g, chain)}})
	}
	if s.Transit != nil {
		s.Transit.Join(g)
		s.openCashbook()
	}
}

// removeSettledChains is the last part of step 4. A closed chain leaves once the block says that all its promises are in
// the record, none of them awaits a verdict, and its balances have moved.
func (a *blockApplier) removeSettledChains() {
	completeAt := a.block.CompleteAt()
	for chain, c := range a.genesis.Running {
		isSettled := c.IsLeaving() && c.ClosedAt <= completeAt && !a.hasPendingLeg(c)
		// A removal is one step, so a chain leaves in the very block that commits its balances.
		isEmptied := c.IsLeaving() && a.Release() >= genesis.Release6 && a.Transit.Chains[chain].Exit.Stage == transit.Emptied
		if (isSettled || isEmptied) && (!a.ConservesEther() || a.Transit.BeginExit(a.genesis, chain, a.Release())) {
			a.SetRules(a.genesis.RemoveChain(chain, a.Height))
		}
	}
}

// hasPendingLeg reports whether a promise that awaits its verdict has a leg on a closed chain. It leaves out a deadline
// that no honest sequencer can have given, which might never come.
func (s *State) hasPendingLeg(c *genesis.Chain) bool {
	isOnChain := func(leg promise.Leg) bool { return leg.ChainID == c.ChainID }
	var p promise.Promise
	for in := (wire.Reader{Rest: s.Open}); in.More(); {
		sequence, _ := promise.Sequence(in.Uint()), in.Uint()
		if in.Statement(&p, sequence); slices.ContainsFunc(p.Legs, isOnChain) {
			return true
		}
	}
	return slices.ContainsFunc(s.Tracked, func(t *trackedPromise) bool {
		isDueSoon := t.Promise.Deadline <= c.ClosedAt+s.lookback
		return t.Verdict.JudgedAt == 0 && isDueSoon && slices.ContainsFunc(t.Promise.Legs, isOnChain)
	})
}
