package transit

import (
	"cmp"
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

// A Survivor is what a successor continues of one chain.
type Survivor struct {
	Head protocol.Header
	// Later has the surviving headers that the record may lack, in order.
	Later []protocol.Header
	// Account returns an address's nonce and balance after Head.
	Account func(common.Address) (nonce uint64, balance uint256.Int)
}

// A Mismatch counts a chain's payouts of which too little has survived to put them right.
type Mismatch struct {
	// Undebited ones are on the chain, and may still be in the ledger too. Lost ones are in neither.
	Undebited, Lost uint64
}

// Reconcile makes t and a ledger without reserves agree with the chains, and returns the mismatch of each. g has the rules
// of the network that ends. The survivor of a chain that has left is nil.
func (t *Transit) Reconcile(g *genesis.Genesis, l *ledger.Ledger, survivors []*Survivor) []Mismatch {
	t.Index(len(survivors))
	for _, a := range t.Accounts {
		a.recordedNonce = a.Nonce
	}
	mismatches := make([]Mismatch, len(survivors))
	for chain, s := range survivors {
		if s != nil {
			mismatches[chain] = t.reconcilePayouts(g, l, chain, s)
			t.reconcileDeposits(g, l, chain, s)
		}
	}
	l.TakeEntries() // They belong to no block.
	return mismatches
}

func (t *Transit) reconcilePayouts(g *genesis.Genesis, l *ledger.Ledger, chain int, s *Survivor) (m Mismatch) {
	c, count := t.Chains[chain], payments.Decode(s.Head.Payments).PayoutCount
	if count < c.Credited {
		m.Lost = c.Credited - count - t.undoPayouts(chain, count)
	}
	for len(c.queue) > 0 && c.Credited < count {
		c.creditNext(s.Head.Number)
	}
	known := c.Credited
	m.Undebited = count - min(count, known) - t.debitLaterPayouts(g, l, chain, s.Later, known)

	t.Index(len(t.Chains))
	c.Credited = count
	for i, p := range c.queue {
		p.Index, p.RecordedAt = count+uint64(i), 0
	}
	return m
}

// undoPayouts makes a chain's payouts from an index on pending again, and returns how many it has found.
func (t *Transit) undoPayouts(chain int, first uint64) (found uint64) {
	c := t.Chains[chain]
	for _, a := range t.Accounts {
		for _, p := range a.Recent {
			if p.Chain == uint64(chain) && p.Stage == Credited && p.Index >= first {
				p.Stage, p.Block = Pending, 0
				c.PaidIn.Sub(&c.PaidIn, &p.Order.Amount)
				found++
			}
		}
	}
	return found
}

// debitLaterPayouts debits the payouts from an index on, which only lost settlement blocks had, and returns their number.
// It trusts the headers for no more than the accounts have signed.
//
// The penalty that such a payout came from may be lost too. The successor then pays that again, and the advance takes it.
func (t *Transit) debitLaterPayouts(
	g *genesis.Genesis, l *ledger.Ledger, chain int, headers []protocol.Header, next uint64,
) (found uint64) {
	c, domain := t.Chains[chain], g.Domain()
	for _, h := range headers {
		paid := payments.Decode(h.Payments)
		for i, order := range paid.Payouts {
			index := paid.PayoutCount - uint64(len(paid.Payouts)-i)
			a := t.Account(order.Account)
			if j := slices.IndexFunc(a.Recent, func(p *Payout) bool { return p.Order.Nonce == order.Nonce }); j >= 0 {
				if p := a.Recent[j]; p.Stage == Credited && p.Order == order {
					p.Block = h.Number
				}
				continue
			}
			if index < next || order.Nonce < a.recordedNonce || order.ChainID != h.ChainID || !order.IsSigned(domain) {
				continue
			}
			timeMs := h.Time(g, chain) * 1000
			advance := t.debit(l, &Payout{Order: order, Chain: uint64(chain), Index: index, TimeMs: timeMs, Stage: Credited, Block: h.Number})
			slices.SortFunc(t.accounts[order.Account].Recent, func(x, y *Payout) int { return cmp.Compare(x.Order.Nonce, y.Order.Nonce) })
			c.PaidIn.Add(&c.PaidIn, &order.Amount)
			c.Advanced.Add(&c.Advanced, &advance)
			next, found = index+1, found+1
		}
	}
	return found
}

// reconcileDeposits gives the escrow what the chain's vault has beyond the recorded deposits, or takes what it lacks.
func (t *Transit) reconcileDeposits(g *genesis.Genesis, l *ledger.Ledger, chain int, s *Survivor) {
	c, funding := t.Chains[chain], g.FundingOf(chain)
	_, balance := s.Account(payments.DepositVault)
	inVault := excess(balance, *funding.Of(&payments.DepositVault))
	gained, lost := least(excess(inVault, c.Deposited), t.Supply(g, chain)), excess(c.Deposited, inVault)
	l.DepositEscrow(gained)
	l.UndoDeposit(lost)
	c.Deposited.Add(&c.Deposited, &gained).Sub(&c.Deposited, &lost)
	c.Awaited = slices.DeleteFunc(c.Awaited, func(d Deposit) bool {
		nonce, _ := s.Account(d.From)
		if d.Nonce < nonce && !d.Amount.Gt(&gained) {
			gained, c.Landed = excess(gained, d.Amount), append(c.Landed, d)
		}
		return d.Nonce < nonce
	})
}
