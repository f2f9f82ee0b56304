package recovery

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules"
	"github.com/keelhaul/keelhaul/internal/settlement"
	"github.com/keelhaul/keelhaul/promise"
)

// planSuccessor makes the inheritance, the keys and the genesis of a successor.
func (p *Plan) planSuccessor(ctx context.Context) error {
	p.Outcome = Successor
	p.noteLostRecord()
	if err := p.salvageChains(ctx, false); err != nil {
		return err
	}
	if err := errors.Join(p.checkCovered(), p.adoptGaps(), p.carryOpenLegs()); err != nil {
		return err
	}
	state := p.record.state
	remains := &rules.Remains{Read: p.record.read, First: p.record.first(), IntactAt: p.lastIntact().Height, NoteEther: p.noteEther}
	if run := p.record.cashbook; run != nil {
		remains.Height, remains.Recorded = min(run.Height, max(run.Last.Height, p.heightOfProvenBlocks())), run.Recorded
	}
	for chain := range p.chains {
		history, err := p.historyOf(chain)
		if err != nil {
			return err
		}
		remains.Chains, p.shared = append(remains.Chains, history), append(p.shared, history.Shared)
	}
	if err := p.keepEngines(); err != nil {
		return err
	}
	p.keepChainOrders()
	inheritance, err := state.Bequeath(remains)
	if err == nil {
		err = p.checkHonored(inheritance)
	}
	if err != nil {
		return err
	}
	signers, err := p.oldSigners()
	if err != nil {
		return err
	}
	if err := p.setFund(inheritance, signers); err != nil {
		return err
	}
	if err := p.makeGenesis(inheritance, signers); err != nil {
		return err
	}
	for _, d := range inheritance.Unannounced {
		p.term("keeps the deposit of %s wei that %s has made on %s", d.Amount.Dec(), d.From, p.rules().Chains[d.Chain].Name)
	}
	g := p.next.Genesis
	for _, c := range g.Running {
		if slices.Contains(g.Succession.Paused, c.ChainID) {
			p.term("keeps %s paused, until keelhaul admin resume", c.Name)
		}
	}
	p.founding = &settlement.Founding{Genesis: g, End: rules.NewState(g)}
	p.terms = append(p.terms,
		fmt.Sprintf("keeps %d balances of the ledger, an escrow of %.4f ether and a bond of %.4f", len(inheritance.Accounts),
			genesis.InEther(inheritance.Ledger.Escrow), genesis.InEther(inheritance.Ledger.Bond)),
		fmt.Sprintf("judges %d open promises in its first block, and pays those that broke", p.founding.End.Pending),
		fmt.Sprintf("takes claims of old receipts for %d blocks", g.Succession.ClaimsUntil),
		fmt.Sprintf("makes no promise before about %s, when the old open blocks have sealed",
			p.sealTime(0, protocol.LastOldBlock(g, 0))),
		"signs under a new domain, which clients and contracts must be given",
	)
	return nil
}

// heightOfProvenBlocks returns how far the record can have been when the newest block was due that is proven final. It bounds one
// member's word that the record went further, which would close claim windows. Any lower height is safe, as an earlier word would be.
func (p *Plan) heightOfProvenBlocks() uint64 {
	g, height := p.rules(), p.record.state.Height
	fromMs := g.TimeMs
	if last, _, _ := p.record.read(height); last != nil {
		fromMs = int64(last.TimeMs)
	} else if height > 0 {
		return height
	}
	untilMs := fromMs
	for chain, remains := range p.chains {
		untilMs = max(untilMs, g.SealMs(chain, remains.LastProven()))
	}
	return height + uint64((untilMs-fromMs)/g.SettlementBlockMs)
}

func (p *Plan) noteLostRecord() {
	contents := "with their payments, deposits and changes of signers and chains; their receipts need a claim"
	if run := p.record.cashbook; run != nil && run.Height > p.record.state.Height {
		contents = fmt.Sprintf("whose receipts need a claim unless they were paid; the cashbook has all payments, deposits and "+
			"changes of signers and chains up to block %d", run.Height)
	}
	switch next, highest := p.record.state.Height+1, max(p.record.highestSeen(), p.choices.End); {
	case highest >= next && p.isEndProven():
		p.loss("the settlement blocks %d to %d, %s", next, highest, contents)
	case highest >= next:
		p.loss("the settlement blocks %d to %d and any later ones, %s", next, highest, contents)
	case len(p.Obstacles) > 0:
		p.loss("any settlement blocks from %d on, %s", next, contents)
	}
	if p.mayEndEarly {
		p.undoesFinality = true
		p.loss("any transactions that only lost settlement blocks made FINAL, unless a surviving disk has their blocks")
	}
	if oldest := p.record.state.OldestNeeded(); oldest > 1 {
		p.loss("the verdicts before settlement block %d, where the look-back begins: a successor calls them pruned, and what "+
			"was paid stays paid", oldest)
	}
	if p.record.holes() > 0 {
		p.loss("the verdicts in %d damaged settlement blocks; what was paid in them stays paid", p.record.holes())
	}
}

// historyOf describes what a successor continues of a chain, and notes what is lost of it.
func (p *Plan) historyOf(chain int) (rules.ChainRemains, error) {
	name, final := p.next.Genesis.Chains[chain].Name, p.lastFinal(chain).Number
	history := rules.ChainRemains{Head: p.chains[chain].Head().Number, LastCarried: p.carried[chain].Last}
	history.Proven = p.chains[chain].LastProven()
	history.Shared = min(p.finalOf(chain), history.Proven)
	after := history.Shared
	if g := p.rules(); p.record.holes() > 0 {
		after -= min(after, promise.BlockNumber(int64(rules.LookbackBlocks(g))*g.SettlementBlockMs/g.Slot(chain)))
	}
	blocks, err := p.blocksAfter(chain, after)
	for _, block := range blocks {
		if block.Number <= uint64(history.Shared) {
			history.Earlier = append(history.Earlier, block)
		} else {
			history.Later = append(history.Later, block)
		}
	}
	if gaps := int(history.Head-history.Shared) - len(history.Later); gaps > 0 {
		p.loss("the lists of transactions of %d blocks of %s: their balances stay, but their receipts count as broken if their holders claim "+
			"them, which no gateway does, unless you find a disk or a copy of that chain which has them", gaps, name)
	}
	if err != nil || p.rules().Chains[chain].HasLeft() {
		return history, err
	}
	history.Survivor, err = p.survivorOf(chain)
	switch {
	case history.Head < final:
		p.undoesFinality = true
		p.loss("the FINAL blocks %d to %d of %s, whose transactions are undone", history.Head+1, final, name)
		if history.Head < protocol.StartHeader(p.rules(), chain).Number {
			p.loss("blocks of %s that this network inherited: their receipts are paid on a claim, if it still took those", name)
		}
	case len(p.Obstacles) > 0:
		p.loss("any blocks of %s after %d, which was due at %s", name, history.Head, p.sealTime(chain, history.Head))
	}
	// A chain can seal another block of the same number after it has lost legs, and an old disk may hold either one.
	if proven := history.Proven; proven < history.Head && (p.mayEndEarly || proven < final) {
		p.loss("the proof that the blocks %d to %d of %s are the FINAL ones: if others of those numbers were final, their "+
			"transactions are undone", proven+1, history.Head, name)
	}
	p.term("continues %s from block %d, with its balances", name, history.Head)
	return history, err
}

func (p *Plan) sealTime(chain int, block promise.BlockNumber) string {
	return time.UnixMilli(p.next.Genesis.SealMs(chain, block)).UTC().Format(time.RFC3339)
}

// makeGenesis gives the next network its genesis, and the files that go with it.
func (p *Plan) makeGenesis(bequest *record.Inheritance, signers []genesis.OldSigner) (err error) {
	old, inheritance := p.record.Network, bequest.Encode()
	era, sequence := p.past().Beyond(old.Genesis)
	succession := &genesis.Succession{
		Era:             uint64(era),
		Paused:          p.paused(),
		FirstSequence:   sequence,
		ClaimsUntil:     claimsUntil(old.Genesis, p.choices),
		InheritanceHash: sha256.Sum256(inheritance),
	}
	if _, err := io.ReadFull(p.choices.Random, succession.Nonce[:]); err != nil {
		return err
	}
	predecessor := genesis.Predecessor{Genesis: old.Genesis.Hash(), Signers: signers, EndMs: p.choices.Now.UnixMilli()}
	for chain, remains := range p.chains {
		succession.Heads = append(succession.Heads, genesis.Head(remains.Head()))
		predecessor.EndMs = max(predecessor.EndMs, p.rules().SealMs(chain, remains.Head().Number))
	}
	if earlier := old.Genesis.Succession; earlier != nil {
		succession.Predecessors = slices.Clone(earlier.Predecessors)
		succession.Predecessors[len(earlier.Predecessors)-1].Ends = endsOf(old.Genesis)
	}
	succession.Predecessors = append(succession.Predecessors, predecessor)

	g := p.refound()
	g.Succession = succession
	if err := p.setOperator(g); err != nil {
		return err
	}
	if g.Release = genesis.LatestRelease; g.Release > p.record.state.Release() { // No earlier one could read the inheritance.
		p.term("begins under release %d, which every node must run", g.Release)
	}
	if g.Signers, p.files, err = old.NewSigners(); err != nil {
		return err
	}
	p.closeOrders()
	p.next.Refound(config.Settlement)
	p.next.Refound(config.Sequencer)
	p.next.Genesis, p.next.SettlementGroup = g, 0
	if p.next.GenesisInUse != "" { // The chains keep their rules, even those that a new network may not have.
		p.next.GenesisInUse = g.Hash().Hex()
	}
	p.files[config.InheritanceFile], p.files[config.GenesisFile] = inheritance, p.next.GenesisText()
	return errors.Join(succession.SetInheritance(inheritance), g.Validate())
}
