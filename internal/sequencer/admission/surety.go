package admission

import (
	"slices"

	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/promise"
)

// A surety caps the penalties of a chain whose guarantor repays them. See transit.Surety. Its zero value caps nothing.
type surety struct {
	IsPledged bool
	// Amount is from the latest settlement status.
	Amount uint256.Int
	// Owed sums the lost penalties that Amount may still include, since a verdict can wait for a bundle's other legs. It is
	// cleared after OwedFor more settlement blocks, which before Rules10 must find the chain healthy.
	Owed    uint256.Int
	OwedFor uint64
	// Those verdicts are in, and Owed is cleared sooner, once the record has LastOwed and, by chain, the AwaitedBlocks.
	LastOwed      promise.Sequence      `rlp:"optional"`
	AwaitedBlocks []promise.BlockNumber `rlp:"optional"`
}

// update takes the amount from a settlement status, which is nil if the chain has no surety.
func (s *surety) update(amount *uint256.Int) {
	if amount != nil {
		s.IsPledged, s.Amount = true, *amount
	}
}

// limit lowers what is available to what the surety covers beside the open penalties.
func (s *surety) limit(available, open *exposure) {
	left := minus(minus(minus(s.Amount, &s.Owed), &open.Ordinary), &open.Large)
	available.Ordinary, available.Large = least(available.Ordinary, left), least(available.Large, left)
}

func (s *surety) lose(g *genesis.Genesis, lost *exposure) {
	if s.IsPledged {
		s.Owed.Add(&s.Owed, &lost.Ordinary).Add(&s.Owed, &lost.Large)
		s.OwedFor = 2*g.GraceBlocks + uint64(2*genesis.MaxBlocksAhead*g.SlotMs/g.SettlementBlockMs) // beyond any deadline
	}
}

// lose counts penalties that a chain has made the operator pay. Before Rules10 its surety owes them all, even if it has paid.
func (b *Book) lose(c *chain, lost *exposure) {
	c.Budget.lose(b.genesis, &b.limits, lost)
	if b.Rules < Rules10 {
		c.Budget.Surety.lose(b.genesis, lost)
	}
}

// countOwed has a chain's surety owe the penalty of the leg that is about to be closed, if that leg may have broken its
// promise, and the latest status may be from before the verdict.
func (b *Book) countOwed(c *chain, block *block) {
	if !c.Budget.Surety.IsPledged || b.Rules < Rules10 || (!block.Late && block.included(block.Closed)) {
		return
	}
	l, p := block.legs.at(block.Closed), &b.plan.promise
	i, openLegs := b.promiseOf(l)
	if openLegs == nil || l.sequence == block.LastLost {
		return
	}
	l.batch.Promise(i, p)
	isOpen := func(leg promise.Leg) bool { return leg.BlockNumber > b.chains[b.indexOf(leg.ChainID)].Final }
	isDue := p.Deadline <= b.Height || !slices.ContainsFunc(p.Legs, isOpen)
	if !isDue || p.Sequence > b.Recorded {
		c.Budget.Surety.lose(b.genesis, new(exposureOf(b.genesis, &p.Penalty)))
		b.awaitVerdict(&c.Budget.Surety, p)
	}
}

// awaitVerdict notes what the record must have before it has judged a promise.
func (b *Book) awaitVerdict(s *surety, p *promise.Promise) {
	awaited := make([]promise.BlockNumber, len(b.chains)) // A checkpoint may share the old list.
	copy(awaited, s.AwaitedBlocks)
	for _, leg := range p.Legs {
		chain := b.indexOf(leg.ChainID)
		awaited[chain] = max(awaited[chain], leg.BlockNumber)
	}
	s.LastOwed, s.AwaitedBlocks = max(s.LastOwed, p.Sequence), awaited
}

// clearJudged ends what the surety owes if a status has all those verdicts, which its amount then reflects.
func (s *surety) clearJudged(status *SettlementStatus) {
	for chain, block := range s.AwaitedBlocks {
		if block > 0 && (chain >= len(status.Chains) || block > status.Chains[chain].Final) {
			return
		}
	}
	if s.LastOwed != 0 && s.LastOwed <= status.Recorded {
		s.clear()
	}
}

func (s *surety) clear() { *s = surety{IsPledged: s.IsPledged, Amount: s.Amount} }

// passBlock counts a settlement block.
func (s *surety) passBlock() {
	if s.OwedFor = max(s.OwedFor, 1) - 1; s.OwedFor == 0 {
		s.clear()
	}
}

// The surety of a chain with its own ether also bears the misses of a bundle's other chains (penalty.Bearers), whereas the chain's
// budget counts a penalty only until its own block is final. So the leader takes those penalties out of the surety that it
// writes into the log. That is no rule of the book, and holds whichever release the other replicas run.

// noteJoinedBundle adds a promise to Book.joinedBundles, if it belongs there.
func (b *Book) noteJoinedBundle(p *promise.Promise) {
	hasOwnEther := func(leg promise.Leg) bool { return b.chains[b.indexOf(leg.ChainID)].HasBroughtState() }
	if len(p.Legs) > 1 && slices.ContainsFunc(p.Legs, hasOwnEther) {
		kept := *p
		kept.Legs = slices.Clone(p.Legs)
		b.joinedBundles = append(b.joinedBundles, kept)
	}
}

// isFinalIn reports whether a status shows a leg's block as final.
func (b *Book) isFinalIn(status *SettlementStatus, leg promise.Leg) bool {
	chain := b.indexOf(leg.ChainID)
	return chain < len(status.Chains) && leg.BlockNumber <= status.Chains[chain].Final
}

// isJudgedIn reports whether the sureties of a status reflect a promise's verdict.
func (b *Book) isJudgedIn(status *SettlementStatus, p *promise.Promise) bool {
	isOpen := func(leg promise.Leg) bool { return !b.isFinalIn(status, leg) }
	return p.Sequence <= status.Recorded && (p.Deadline <= status.Height || !slices.ContainsFunc(p.Legs, isOpen))
}

// withholdSureties lowers the sureties in a status by the penalties that they may yet bear, and that no budget counts any more.
func (b *Book) withholdSureties(status *SettlementStatus) {
	for i := range b.joinedBundles {
		p := &b.joinedBundles[i]
		if b.isJudgedIn(status, p) {
			continue
		}
		var withheld ChainSet
		for _, leg := range p.Legs {
			chain := b.indexOf(leg.ChainID)
			if withheld.Has(chain) || !b.chains[chain].HasBroughtState() || !b.isFinalIn(status, leg) {
				continue
			}
			withheld.Add(chain)
			if amount := &status.Chains[chain].Surety; *amount != nil {
				*amount = new(minus(**amount, &p.Penalty))
			}
		}
	}
}
