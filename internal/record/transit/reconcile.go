package transit

import (
	"cmp"
	"iter"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/record/ledger"
)

// A successor continues each chain from its last surviving block, which may lie before or after the last that the
// surviving record knows. The chain's balances stand, so the ledger is made to agree with them.

// A Predecessor is the network that ends.
type Predecessor struct {
	Rules *genesis.Genesis
	// IsRelease4 says that release 4 was in force, or a later one.
	IsRelease4 bool
	// Ownerless has the chains that lost blocks have removed, and whose balances no disk has. Reconcile adds those with a Survivor.
	Ownerless []int
	// Ledger must have no reserves.
	Ledger *ledger.Ledger
	// PurposeOf returns what an announced deposit is for.
	PurposeOf func(*Deposit) Purpose
	// Survivors follows the order of the chains. That of a chain whose balances count no more is nil.
	Survivors []*Survivor
	// Unannounced is set by Reconcile, to the deposits that only the chains remember.
	Unannounced []Unannounced

	setOffs []setOff
	// withdrawn is what the operator has in the surviving ledger, less its payouts.
	withdrawn uint256.Int
}

// A Survivor is what a successor continues of one chain.
type Survivor struct {
	Head protocol.Header
	// Headers has, in any order, those from any disk whose payouts either the record or the chain may lack.
	Headers []protocol.Header
	// Transfers has those of the surviving blocks that the record may lack, in order.
	Transfers []Transfer
	// Account returns an address's nonce and balance after Head.
	Account func(common.Address) (nonce uint64, balance uint256.Int)
	// WasRemoved says that the chain has left in a lost settlement block. Balances then yields what each owner had after
	// Head, unless it is nil.
	WasRemoved bool
	Balances   iter.Seq2[common.Address, uint256.Int]
}

// A Mismatch is what too little has survived of to put it right, on one chain.
type Mismatch struct {
	// Undebited payouts are on the chain, and may still be in the ledger too. Lost ones are in neither.
	Undebited, Lost uint64
	// Refunded has the deposits of no known purpose, which went to their payers' balances.
	Refunded []Deposit
	// Surplus is what the vault has from no known payer. The escrow gets it, as far as the chain's supply allows.
	Surplus uint256.Int
	// Deficit is what the vault lacks, beyond what could be taken back. It comes out of the escrow, and then the bond.
	Deficit uint256.Int
	// Unreturned is the ether of a removed chain whose owners are not known.
	Unreturned uint256.Int
	// Unfunded is what a removed chain's owners go without, until the advances that only its team vouches for are settled.
	Unfunded uint256.Int
	// Covered is what the operator pays of a removed chain's balances, for the Undebited payouts.
	Covered uint256.Int
}

// A reconciler does the work of Reconcile for one chain.
type reconciler struct {
	*Predecessor
	*Chain
	transit  *Transit
	index    int
	survivor *Survivor
	undone   []Deposit
	mismatch Mismatch
}

// Reconcile makes t and the ledger agree with the chains, and returns the mismatch of each.
func (t *Transit) Reconcile(p *Predecessor) []Mismatch {
	t.Index(len(p.Survivors))
	for _, a := range t.Accounts {
		a.recordedNonce, a.recordedShares = a.Nonce, len(a.AdvancedOn)
	}
	var chains []*reconciler
	for index, s := range p.Survivors {
		if s == nil {
			continue
		}
		r := &reconciler{Predecessor: p, Chain: t.Chains[index], transit: t, index: index, survivor: s}
		r.reconcilePayouts()
		r.undone = r.undoDeposits()
		chains = append(chains, r)
	}
	p.withdrawn = p.Ledger.Balance(p.Rules.Operator)
	// The balances of one removed chain may settle the advances on another, and only then count in the supply there.
	trusted := slices.DeleteFunc(slices.Clone(chains), func(r *reconciler) bool { return !r.isTrusted() })
	for _, r := range append(trusted, slices.DeleteFunc(slices.Clone(chains), (*reconciler).isTrusted)...) {
		r.listBalances()
		r.settleAdvances()
		r.landTransfers()
		r.landByNonces()
		r.shareOut(r.Ledger, r.mayLeave())
	}
	for _, r := range chains { // Only now has the ledger all deposits, out of which it can take others back.
		r.settleAdvances()
		r.settleVault()
		r.finishExit()
	}
	if p.IsRelease4 {
		spent := t.releaseRemoved(p)
		t.prepayAdvances(p)
		t.payOwners(p.Rules, p.Ledger)
		t.refundSetOffs(p)
		for _, surety := range spent { // The advance may as well have come from the lost balances that are left.
			t.refundOwnerless(p, surety.Address, surety.Balance)
		}
	}
	mismatches := make([]Mismatch, len(p.Survivors))
	for _, r := range chains {
		r.mismatch.Unfunded = r.sumOwed()
		mismatches[r.index] = r.mismatch
	}
	if p.IsRelease4 && !slices.ContainsFunc(mismatches, func(m Mismatch) bool { return m.Undebited > 0 }) {
		t.freeUnusedNonces()
	}
	p.Ledger.TakeEntries() // They belong to no block.
	return mismatches
}

// releaseRemoved returns the sureties of the chains that lost blocks have removed. An advance may have come from them.
// It lists what each has paid of its guarantor's proven shares.
func (t *Transit) releaseRemoved(p *Predecessor) (spent []ledger.Account) {
	for chain, s := range p.Survivors {
		if (s == nil || !s.WasRemoved) && !slices.Contains(p.Ownerless, chain) {
			continue
		}
		c, a := t.Chains[chain], new(Account)
		if c.Surety != nil {
			a = t.Account(c.Surety.Guarantor)
		}
		t.recoup(p.Ledger, a)
		_, before := t.provenShares(p, a)
		c.release(p.Ledger)
		t.recoup(p.Ledger, a)
		_, after := t.provenShares(p, a)
		spent = append(spent, ledger.Account{Address: a.Address, Balance: excess(before, after)})
	}
	return spent
}

// freeUnusedNonces lets each account make the payouts again that were lost before a chain had credited them, although a later
// one has survived. Every credited payout must be known.
func (t *Transit) freeUnusedNonces() {
	for _, a := range t.Accounts {
		for nonce := a.recordedNonce; nonce < a.Nonce && len(a.Unused) < maxQueued; nonce++ {
			if a.survived[nonce] == nil {
				a.Unused = append(a.Unused, nonce)
			}
		}
	}
}

func (r *reconciler) reconcilePayouts() {
	count, listed := payments.Decode(r.survivor.Head.Payments).PayoutCount, r.listedPayouts()
	if count < r.Credited {
		r.mismatch.Lost = r.Credited - count - r.undoPayouts(count, listed)
	}
	// The record may end on the other side of a fork, or in entries that were never committed.
	replacesNext := func(p *Payout) bool { return p.Index == r.Credited && p.Order != r.queue[0].Order }
	for len(r.queue) > 0 && r.Credited < count && !slices.ContainsFunc(listed, replacesNext) {
		r.creditNext(r.survivor.Head.Number)
	}
	listed = slices.DeleteFunc(listed, func(p *Payout) bool { return p.Index >= count })
	r.mismatch.Undebited = count - min(count, r.Credited) - r.debitLaterPayouts(listed)

	r.transit.Index(len(r.transit.Chains))
	r.Credited = count
	for i, p := range r.queue {
		p.Index, p.RecordedAt = count+uint64(i), 0
	}
}

// listedPayouts returns the payouts that the survivor's headers credit, by index. One may come more than once.
func (r *reconciler) listedPayouts() (listed []*Payout) {
	for _, h := range append(slices.Clone(r.survivor.Headers), r.survivor.Head) {
		paid := payments.Decode(h.Payments)
		for i, order := range paid.Payouts {
			if order.ChainID == h.ChainID {
				listed = append(listed, &Payout{
					Order: order, Chain: uint64(r.index), Index: paid.PayoutCount - uint64(len(paid.Payouts)-i),
					TimeMs: h.Time(r.Rules, r.index) * 1000, Stage: Credited, Block: h.Number, TagLost: r.IsRelease4,
				})
			}
		}
	}
	slices.SortStableFunc(listed, func(a, b *Payout) int { return cmp.Compare(a.Index, b.Index) })
	return listed
}

// undoPayouts makes the chain's payouts from an index on pending again, and returns how many it has found. Those that their
// accounts no longer keep come from the headers, which it trusts for no more than account and chain have moved.
func (r *reconciler) undoPayouts(first uint64, listed []*Payout) uint64 {
	found := map[uint64]bool{}
	undo := func(p *Payout) {
		p.Stage, p.Block, found[p.Index] = Pending, 0, true
		r.PaidIn.Sub(&r.PaidIn, &p.Order.Amount)
	}
	for _, a := range r.transit.Accounts {
		for _, p := range a.Recent {
			if p.Chain == uint64(r.index) && p.Stage == Credited && p.Index >= first {
				undo(p)
			}
		}
	}
	for _, p := range listed {
		a, amount := r.transit.Account(p.Order.Account), &p.Order.Amount
		isMissing := p.Index >= first && p.Index < r.Credited && !found[p.Index]
		isForgotten := p.Order.Nonce < a.recordedNonce && a.find(p.Order.Nonce) == nil
		if isMissing && isForgotten && !amount.Gt(&a.PaidOut) && !amount.Gt(&r.PaidIn) {
			undo(p)
			a.Recent = append(a.Recent, p)
			a.sort()
		}
	}
	return uint64(len(found))
}

// debitLaterPayouts debits the payouts that only lost settlement blocks had, and returns their number. It trusts the
// headers for no more than the accounts have signed.
//
// The penalty that such a payout came from may be lost too. The successor then pays that again, and the advance takes it.
func (r *reconciler) debitLaterPayouts(listed []*Payout) (found uint64) {
	next, domain := r.Credited, r.Rules.Domain()
	for _, p := range listed {
		a := r.transit.Account(p.Order.Account)
		if kept := a.find(p.Order.Nonce); kept != nil {
			if kept.Stage == Credited && kept.Order == p.Order {
				kept.Block = p.Block
			}
			continue
		}
		isRecorded := p.Order.Nonce < a.recordedNonce && a.HasUsed(p.Order.Nonce)
		if p.Index < next || isRecorded || !p.Order.IsSigned(domain) {
			continue
		}
		advance := r.transit.debit(r.Ledger, p)
		if a = r.transit.Account(p.Order.Account); a.survived == nil {
			a.survived = map[uint64]*Payout{}
		}
		a.survived[p.Order.Nonce] = p
		r.PaidIn.Add(&r.PaidIn, &p.Order.Amount)
		r.Advanced.Add(&r.Advanced, &advance)
		if r.IsRelease4 && !advance.IsZero() {
			a.AdvancedOn = append(a.AdvancedOn, Share{p.Chain, advance})
		}
		next, found = p.Index+1, found+1
	}
	return found
}

// find returns the recent payout with a nonce, or nil.
func (a *Account) find(nonce uint64) *Payout {
	if i := slices.IndexFunc(a.Recent, func(p *Payout) bool { return p.Order.Nonce == nonce }); i >= 0 {
		return a.Recent[i]
	}
	return nil
}

func (a *Account) sort() {
	slices.SortFunc(a.Recent, func(x, y *Payout) int { return cmp.Compare(x.Order.Nonce, y.Order.Nonce) })
}

func (r *reconciler) hasExit() bool { return r.survivor.WasRemoved && !r.Rules.HasFreeEther() }

func (r *reconciler) knowsOwners() bool { return r.survivor.Balances != nil && r.IsRelease4 }

// listBalances makes a removed chain owe its balances, which lost settlement blocks had moved to the ledger.
func (r *reconciler) listBalances() {
	if !r.hasExit() || !r.knowsOwners() {
		return
	}
	if due, _ := r.Exit.Due(r.survivor.Balances); len(due) > 0 {
		r.Owed, r.Exit.Last = append(r.Owed, due...), due[len(due)-1].Address
	}
	r.Exit.Stage = Emptied
	r.setOffAdvances()
}

// finishExit returns what it can of a removed chain's balances, or else notes their loss.
func (r *reconciler) finishExit() {
	if r.hasExit() && !r.knowsOwners() {
		r.mismatch.Unreturned, r.Ownerless = r.held(), append(r.Ownerless, r.index)
	}
	if r.isTrusted() && r.mismatch.Undebited > 0 {
		r.cover(excess(r.sumOwed(), r.held()))
	}
	r.shareOut(r.Ledger, r.mayLeave())
}

// cover has the operator pay for the chain's unknown payouts. Its withdrawals may be where those came from, so the finished
// ones pay first, and then the escrow in the place of the announced ones.
func (r *reconciler) cover(amount uint256.Int) {
	ofBalance := r.Ledger.Debit(ledger.Recouped, r.Rules.Operator, least(amount, r.withdrawn))
	ofEscrow := r.Ledger.TakeEscrow(excess(amount, ofBalance))
	r.withdrawn = excess(r.withdrawn, ofBalance)
	r.Ledger.CancelWithdrawals(ofEscrow)
	r.PaidIn.Add(&r.PaidIn, r.mismatch.Covered.Add(&ofBalance, &ofEscrow))
}
