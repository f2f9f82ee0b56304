package recovery

import (
	"fmt"

	"github.com/keelhaul/keelhaul/internal/chain/salvage"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/record/transit"
)

// A successor's ledger is the newest cashbook on any disk: that of the merged record, or a later one that the pages give. A chain
// counts only as far as that cashbook has its payouts. So nothing has to be guessed.

// adoptCashbook gives the merged record's state the cashbook of the pages, if that is later than its own.
func (p *Plan) adoptCashbook() (err error) {
	run, state := p.record.cashbook, p.record.state
	if run == nil {
		return nil
	}
	hasForked := run.Last.Height <= state.Height && state.LastPage.Height <= run.Height && run.Last != state.LastPage
	for _, page := range run.Pages {
		followsRecord := page.Parent.Height <= state.Height && state.Height < page.Height
		hasForked = hasForked || (followsRecord && page.Parent != state.LastPage)
	}
	if hasForked {
		return fmt.Errorf("the cashbook of block %d does not follow from the surviving record, so the record has forked; choose one "+
			"history, leave out the other's directories with --without, and add --successor", run.Last.Height)
	}
	if run.Last.Height <= state.Height {
		return nil
	}
	before := state.Ledger.Totals
	if p.booked, err = state.AdoptCashbook(run.Pages); err != nil {
		return err
	}
	p.term("takes its ledger, signers and chains from the cashbook of block %d; since the surviving record, the escrow has gone from "+
		"%.4f to %.4f ether, and the bond from %.4f to %.4f", run.Last.Height, genesis.InEther(before.Escrow),
		genesis.InEther(state.Ledger.Escrow), genesis.InEther(before.Bond), genesis.InEther(state.Ledger.Bond))
	return nil
}

// lastFinal returns a chain's last block that the record or the cashbook shows as final.
func (p *Plan) lastFinal(chain int) protocol.Header {
	if chain < len(p.booked) {
		return p.booked[chain]
	}
	return p.record.state.Chains[chain].Final.Header
}

// hasBalances reports whether a chain's balances still count. They end when it closes, unless they move to the ledger.
func (p *Plan) hasBalances(chain int) bool {
	c, state := &p.rules().Chains[chain], p.record.state
	return c.IsOpen() || (c.IsLeaving() && state.ConservesEther() && state.Transit.Chains[chain].Exit.Stage != transit.Emptied)
}

// covers returns a chain's Salvage.Covers, which notes each refusal in uncovered.
func (p *Plan) covers(chain int) func(*protocol.Header) bool {
	book := new(transit.Chain)
	if t := p.record.state.Transit; t != nil {
		book = t.Chains[chain]
	}
	return func(h *protocol.Header) bool {
		isCovered := !p.hasBalances(chain) || book.Covers(h)
		p.uncovered[chain] = p.uncovered[chain] || !isCovered
		return isCovered
	}
}

// errNoCashbook is the error for disks from before release 6 that disagree on a chain's payouts.
func errNoCashbook(chain string) error {
	return fmt.Errorf("the surviving record and %s disagree on its payouts, and these disks have no cashbook, which release 6 "+
		"begins; look for later disks, or recover with the program of release 5, and upgrade its successor", chain)
}

// checkCovered notes the chains that have payouts which no cashbook has. Before release 6 no disk had to keep one.
func (p *Plan) checkCovered() error {
	for chain, c := range p.rules().Running {
		if !p.uncovered[chain] {
			continue
		}
		if max(p.record.state.Release(), p.record.notes.Release) < genesis.Release6 {
			return errNoCashbook(c.Name)
		}
		p.undoesFinality = true
		p.loss("the blocks of %s after %d, which credit payouts that no intact and trusted cashbook has; any disk of a member or of a "+
			"chain may have one", c.Name, p.chains[chain].Head().Number)
	}
	return nil
}

// survivorOf returns what the ledger must agree with of a chain, or nil if its balances count no more.
func (p *Plan) survivorOf(chain int) (*transit.Survivor, error) {
	if !p.hasBalances(chain) {
		return nil, nil
	}
	remains := p.chains[chain]
	shared := min(p.lastFinal(chain).Number, remains.LastProven())
	headers, err := remains.HeadersAfter(shared)
	if err != nil {
		return nil, err
	}
	transfers, err := remains.TransfersAfter(shared)
	s := &transit.Survivor{Head: remains.Head(), Proven: remains.LastProven(), Headers: headers, Account: remains.Account}
	s.Transfers, s.Withdrawals = p.depositsOf(chain, transfers)
	s.Carried, s.CarriedWithdrawals = p.depositsOf(chain, p.carried[chain].Transfers)
	return s, err
}

// depositsOf tells a chain's deposits from its users' withdrawals.
func (p *Plan) depositsOf(chain int, transfers []salvage.Transfer) (deposits []transit.Transfer, withdrawals []transit.Deposit) {
	for _, t := range transfers {
		d := transit.Transfer{Deposit: transit.Deposit{TxHash: t.Hash, From: t.From, Nonce: t.Nonce, Amount: t.Value, Block: t.Block}}
		if p.record.state.IsWithdrawal(chain, &t.Tx) {
			withdrawals = append(withdrawals, d.Deposit)
			continue
		}
		if p.record.state.Release() >= genesis.Release4 { // Before, anyone could send one, and a surety of 1 wei would close a chain.
			d.Purpose = transit.Purpose(t.Data())
		}
		deposits = append(deposits, d)
	}
	return deposits, withdrawals
}

// noteEther says what becomes of a chain's ether.
func (p *Plan) noteEther(chain int, o transit.Outcome) error {
	name := p.rules().Chains[chain].Name
	if o.Unlogged > 0 && p.record.state.Release() < genesis.Release6 {
		return errNoCashbook(name)
	}
	if o.Repeated > 0 {
		p.term("has %s credit %d undone payouts again", name, o.Repeated)
	}
	if !o.TakenBack.IsZero() {
		p.term("takes back %s wei of undone deposits and withdrawals, which their payers have on %s again", o.TakenBack.Dec(), name)
	}
	if !o.Stray.IsZero() {
		p.term("keeps %s wei that no known deposit has brought in the vault of %s, for keelhaul collateral refund", o.Stray.Dec(), name)
	}
	if o.LacksSurety {
		p.term("makes no promise on %s until its surety is paid again, with keelhaul collateral deposit --surety %[1]s", name)
	}
	if o.KeepsCap {
		p.term("keeps the cap on withdrawals from %s, whose surety is undone; pay that again, or raise the cap", name)
	}
	if !o.Spent.IsZero() {
		p.undoesFinality = true
		p.loss("%s wei of undone deposits from %s that were spent: the escrow and the bond give that up, and the operator owes "+
			"any rest", o.Spent.Dec(), name)
	}
	if o.Unlogged > 0 {
		p.undoesFinality = true
		p.loss("%d payouts from before release 6 that undone blocks of %s had credited: no cashbook says whose they were, so look for "+
			"a later copy of that chain", o.Unlogged, name)
	}
	return nil
}
