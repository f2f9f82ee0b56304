package rules

import (
	"cmp"
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/ledger"
	"github.com/keelhaul/keelhaul/internal/record/transit"
	"github.com/keelhaul/keelhaul/promise"
)

// Remains are what has survived of a network beside a State, from which Bequeath makes a successor's inheritance.
type Remains struct {
	// Read returns a block from First up to the state's, with its verdicts, or nil if it has not survived. First is at
	// most OldestNeeded.
	Read  func(number uint64) (*record.Block, *record.BlockVerdicts, error)
	First uint64
	// Chains follows the order of the genesis.
	Chains []ChainRemains
	// IntactAt is a settlement block in which none of the chains' lost blocks had become final yet.
	IntactAt uint64
	// Height and Recorded, if they are beyond the state's, say how far the record went without a change to the state's cashbook.
	Height   uint64
	Recorded promise.Sequence
	// Fund becomes the Fund of this network's record.Estate.
	Fund uint256.Int
	// NoteEther is called for each chain, with what has become of its ether. An error ends Bequeath.
	NoteEther func(chain int, o transit.Outcome) error
}

// ChainRemains describe the history of one chain that a successor continues.
type ChainRemains struct {
	// Shared is the last of the record's final blocks that belongs to that history. Any later ones are lost.
	Shared promise.BlockNumber
	// Proven, if it is later, is the last block of that history that anything else shows to be final.
	Proven promise.BlockNumber
	// Later has those blocks after Shared that have survived, in order, and Head is the last block.
	Later []record.HashRun
	Head  promise.BlockNumber
	// Earlier may have blocks up to Shared, which stand in for those that a damaged record lacks.
	Earlier []record.HashRun
	// LastCarried is that of record.ChainEvidence.
	LastCarried promise.BlockNumber
	// Survivor is nil if the chain's balances count no more.
	Survivor *transit.Survivor
}

// OldSigners returns the signers as a successor's genesis lists them. drawn are keys of the operator's, any of which a
// lost block may have added.
func (s *State) OldSigners(drawn ...common.Address) (signers []genesis.OldSigner) {
	for _, signer := range s.Signers {
		signers = append(signers, genesis.OldSigner(signer))
	}
	for _, address := range drawn {
		if s.signerIndex(address) < 0 && !s.wasOldSigner(address) {
			signers = append(signers, genesis.OldSigner{Address: address, LastDeadline: active})
		}
	}
	return signers
}

// Bequeath returns the inheritance of a successor that goes on from this state, which it does not change. The same
// state and remains give the same inheritance, so anyone who has them can check it.
func (s *State) Bequeath(remains *Remains) (*record.Inheritance, error) {
	b := &bequest{State: s, remains: remains, open: map[promise.Sequence]bool{}, broken: map[common.Hash]record.Verdict{}}
	b.estate = record.Estate{Height: max(s.Height, remains.Height), Fund: remains.Fund, Chains: make([]record.ChainEvidence, len(s.Chains))}
	b.estate.Tree = s.Tree
	if err := b.addLedger(); err != nil {
		return nil, err
	}
	b.addEarlierEstates()
	b.addOpenAndTracked()
	b.cutEarlierEstates()
	if err := b.addBlocks(); err != nil {
		return nil, err
	}
	for chain, c := range remains.Chains {
		b.estate.Chains[chain].Head, b.estate.Chains[chain].LastCarried = c.Head, c.LastCarried
		for _, block := range c.Later {
			b.estate.Chains[chain].Add(block)
		}
	}
	b.addLosses()
	b.addPayments()
	b.result.Estates = append(b.result.Estates, b.estate)
	return &b.result, nil
}

// A bequest is an inheritance that is being built.
type bequest struct {
	*State
	remains *Remains
	result  record.Inheritance
	estate  record.Estate // this network's

	open   map[promise.Sequence]bool      // the untracked promises that have no verdict
	broken map[common.Hash]record.Verdict // with what was paid at once in the place of their penalties
}

func (b *bequest) addLedger() error {
	l := &ledger.Ledger{Totals: b.Ledger.Totals, Debts: slices.Clone(b.Ledger.Debts), Withdrawals: slices.Clone(b.Ledger.Withdrawals)}
	l.Restore(b.Ledger.Accounts())
	l.Reserved.Clear() // The successor opens the promises anew.
	l.Unbacked.Clear()
	if err := b.addTransit(l); err != nil {
		return err
	}
	b.result.Ledger = ledger.Ledger{Totals: l.Totals, Debts: l.Debts, Withdrawals: l.Withdrawals}
	b.result.OperatorTxs = b.OperatorTxs
	b.result.Accounts = l.Accounts()
	b.result.Slashed = slices.SortedFunc(maps.Keys(b.slashed), common.Hash.Cmp)
	for _, pending := range b.Slashes {
		b.result.Reporters = append(b.result.Reporters, pending.Reporter)
	}
	return nil
}

// addTransit adds the payouts and deposits, and makes them and the ledger l agree with the surviving chains.
func (b *bequest) addTransit(l *ledger.Ledger) error {
	t := b.Transit
	if t == nil {
		t = transit.New(0)
		t.Join(b.genesis)
	}
	t = t.Clone()
	if b.genesis.Succession != nil {
		t.ListAsLanded(inheritanceOf(b.genesis).Unannounced)
		t.WriteOffPrepaid() // The successor begins under release 6.
	}
	var survivors []*transit.Survivor
	for _, c := range b.remains.Chains {
		survivors = append(survivors, c.Survivor)
	}
	before := t.Sum(b.genesis, l)
	succession := transit.Succession{Rules: b.genesis, Transit: t, Ledger: l, PurposeOf: b.purposeOf, Refunded: b.refunded}
	for chain, outcome := range succession.Continue(survivors) {
		if err := b.remains.NoteEther(chain, outcome); err != nil {
			return err
		}
	}
	b.result.Transit, b.result.Unannounced = t, t.Unannounced()
	return checkConserved(before, t.Sum(b.genesis, l))
}

// refunded returns what the refunds from a chain have given to each address.
func (b *bequest) refunded(chain int) map[common.Address]uint256.Int {
	sums := map[common.Address]uint256.Int{}
	for i := range b.OperatorTxs {
		if tx := &b.OperatorTxs[i]; tx.Kind == record.Refund && b.genesis.ChainByName(tx.Chain.Name) == chain {
			sums[tx.Signer] = *new(uint256.Int).Add(new(sums[tx.Signer]), &tx.Amount)
		}
	}
	return sums
}

// addEarlierEstates passes on what this network inherited itself. If its window for old receipts has closed, they stay
// expired, and the evidence is left behind.
func (b *bequest) addEarlierEstates() {
	succession := b.genesis.Succession
	if succession == nil {
		return
	}
	b.estate.FirstSequence = succession.FirstSequence
	// A later cashbook does not close the window, since the state may still have open promises that need the evidence.
	if b.Height >= succession.ClaimsUntil {
		b.result.Estates = slices.Repeat([]record.Estate{{OldestSequence: succession.FirstSequence}}, len(b.estates))
		return
	}
	b.result.Estates, b.result.Presumed = slices.Clone(b.estates), b.Presumed
	for i, left := range b.Funds {
		b.result.Estates[i].Fund = left
	}
	b.result.Verdicts = slices.Collect(maps.Values(b.oldVerdicts))
}

// cutEarlierEstates ends each earlier network's chains where the surviving ones end. The inheritance does not say which
// honored promises had a leg beyond that, so it gives up all such verdicts, and a claim judges each promise anew, however old.
func (b *bequest) cutEarlierEstates() {
	for i := range b.result.Estates {
		estate := &b.result.Estates[i]
		estate.Chains = slices.Clone(estate.Chains)
		for chain := range estate.Chains {
			c, shared := &estate.Chains[chain], b.remains.Chains[chain].Shared
			if lastSealed := max(c.Head, min(c.LastCarried, b.Chains[chain].Final.Header.Number)); shared < lastSealed {
				c.Head, estate.Statements, estate.Honored = min(c.Head, shared), nil, nil
				c.FirstUnproven, estate.IntactAt = min(cmp.Or(c.FirstUnproven, c.Head+1), c.Head+1), 0
				b.result.Verdicts = slices.DeleteFunc(b.result.Verdicts, func(v record.Verdict) bool { return v.Missed == 0 })
			}
		}
	}
}

// addOpenAndTracked adds the promises that the state holds. Those with a reserve come first, so that they keep it.
func (b *bequest) addOpenAndTracked() {
	var unbacked []promise.Promise
	add := func(p promise.Promise, isReserved bool) {
		if isReserved {
			b.result.Open = append(b.result.Open, p)
		} else {
			unbacked = append(unbacked, p)
		}
	}
	for in := (wire.Reader{Rest: b.Open}); in.More(); {
		var p promise.Promise
		sequence := promise.Sequence(in.Uint())
		isReserved := in.Uint() == 1
		in.Statement(&p, sequence)
		b.open[sequence] = true
		add(p, isReserved)
	}
	for _, t := range b.Tracked {
		isUndone := t.Issuer == thisNetwork && t.Verdict.Missed == 0 && b.hasLostLeg(&t.Promise)
		switch {
		case t.Verdict.JudgedAt == 0:
			add(t.Promise, t.Reserved)
		case isUndone:
			add(t.Promise, false)
		default:
			b.result.Verdicts = append(b.result.Verdicts, t.Verdict)
		}
	}
	b.result.Open = append(b.result.Open, unbacked...)
	// At block 0 all open promises are a predecessor's.
	b.result.OpenIssuer = uint(len(b.estates) + 1)
	if b.Height == 0 && len(b.Tracked) > 0 {
		b.result.OpenIssuer = uint(b.Tracked[0].Issuer)
	}
}

// hasLostLeg reports whether a leg's block, if it is in the record, is no part of the successor's chain.
func (b *bequest) hasLostLeg(p *promise.Promise) bool {
	return slices.ContainsFunc(p.Legs, func(leg promise.Leg) bool {
		chain := b.genesis.ChainByID(leg.ChainID)
		return chain >= 0 && leg.BlockNumber > b.remains.Chains[chain].Shared
	})
}

// addBlocks adds the evidence of the look-back. If a chain loses final blocks, it also searches the older blocks for
// the promises that were honored in those.
func (b *bequest) addBlocks() error {
	first := b.OldestNeeded()
	for chain := range b.Chains {
		if b.remains.Chains[chain].Shared < b.Chains[chain].Final.Header.Number {
			first = b.remains.First
		}
	}
	// A statement comes before its verdict, so the blocks are read from the last to the first.
	rollups := make([][]record.HashRun, len(b.Chains))
	for number := b.Height; number >= first; number-- {
		block, verdicts, err := b.remains.Read(number)
		if err != nil {
			return err
		}
		if block == nil {
			continue
		}
		for _, v := range verdicts.Broken {
			b.broken[v.PromiseHash] = record.Verdict{
				Sequence: v.Sequence, PromiseHash: v.PromiseHash, JudgedAt: number, Missed: v.Missed, Penalty: v.Paid,
			}
		}
		for _, v := range verdicts.Forgotten { // A claimed promise may have been paid before its statement came.
			if v.Missed != 0 {
				b.broken[v.PromiseHash] = v
			}
		}
		hashes := b.addStatements(block)
		if number < b.OldestNeeded() {
			continue
		}
		b.estate.OldestSequence = block.First
		if len(hashes) > 0 {
			b.estate.Statements = append(b.estate.Statements, record.NewHashRun(uint64(block.First), hashes))
		}
		for _, span := range verdicts.HonoredInLog() {
			b.estate.Honored = append(b.estate.Honored, record.HonoredSpan{Span: span, JudgedAt: number})
		}
		for _, r := range block.Rollups {
			chain := b.genesis.ChainByID(r.Header.ChainID)
			rollups[chain] = append(rollups[chain], runOf(&r))
			if r.Count() > 0 {
				b.addWait(chain, r.Header.Number, number-1)
			}
		}
	}
	slices.Reverse(b.estate.Statements)
	slices.SortFunc(b.estate.Honored, func(x, y record.HonoredSpan) int { return cmp.Compare(x.Span.First, y.Span.First) })
	if err := b.findOlderRollups(first, rollups); err != nil {
		return err
	}
	for chain := range b.Chains {
		b.addRollups(chain, rollups[chain])
	}
	return nil
}

func runOf(r *record.Rollup) record.HashRun {
	return record.NewHashRun(uint64(r.Header.Number), r.Block().Hashes)
}

// addStatements adds the verdicts of a block's broken promises, and opens again those that are undone. It returns the
// hashes of the promises, with zero for an undone one, which is honored no longer.
func (b *bequest) addStatements(block *record.Block) []common.Hash {
	var promises []promise.Promise
	for p := range block.Promises {
		promises = append(promises, *p)
		promises[len(promises)-1].Legs = slices.Clone(p.Legs)
	}
	hashes := promise.HashAll(promises)
	for i, hash := range hashes {
		p := &promises[i]
		verdict, isBroken := b.broken[hash]
		switch {
		case b.tracked[hash] != nil || b.open[p.Sequence]:
		case isBroken:
			verdict.Penalty = cappedPenalty(p)
			b.result.Verdicts = append(b.result.Verdicts, verdict)
		case b.hasLostLeg(p):
			b.result.Open, hashes[i] = append(b.result.Open, *p), common.Hash{}
		}
	}
	return hashes
}

// addRollups adds a chain's final blocks that still count: those of the look-back, and those that await statements.
func (b *bequest) addRollups(chain int, runs []record.HashRun) {
	for _, r := range b.Chains[chain].Awaiting {
		if r.FinalAt < b.OldestNeeded() {
			runs = append(runs, runOf(&r.Rollup))
			b.addWait(chain, r.Rollup.Header.Number, r.FinalAt-1)
		}
	}
	b.addWait(chain, b.Chains[chain].Final.Header.Number+1, b.Height)
	slices.SortFunc(b.estate.Chains[chain].Waits, func(x, y record.Wait) int { return cmp.Compare(x.Block, y.Block) })
	runs = append(runs, b.remains.Chains[chain].Earlier...)
	slices.SortStableFunc(runs, func(x, y record.HashRun) int { return cmp.Compare(x.Number, y.Number) })
	for _, run := range slices.CompactFunc(runs, func(x, y record.HashRun) bool { return x.Number == y.Number }) {
		if run.Number <= uint64(b.remains.Chains[chain].Shared) {
			b.estate.Chains[chain].Add(run)
		}
	}
}

func (b *bequest) addWait(chain int, block promise.BlockNumber, until uint64) {
	c := &b.estate.Chains[chain]
	c.Waits = append(c.Waits, record.Wait{Block: block, Until: until})
}
