package recovery

import (
	"cmp"
	"errors"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/transit"
)

// survivorOf returns what the ledger must be reconciled with. It is nil for a chain whose balances ended when it closed,
// or whose copies were erased at its removal: nothing can be spent there, so the record stands.
func (p *Plan) survivorOf(chain int) (*transit.Survivor, error) {
	remains, c, state := p.chains[chain], &p.rules().Chains[chain], p.record.state
	s := &transit.Survivor{Head: remains.Head(), Account: remains.Account, WasRemoved: p.record.Network.IsRemoved(c.Name)}
	isErased := s.WasRemoved && (s.Head.Number < p.finalOf(chain) || len(remains.Disks) == 0)
	hasBalances := c.IsOpen() || state.ConservesEther()
	if isErased && hasBalances && !p.rules().HasFreeEther() { // Lost blocks may have started release 4, and emptied it.
		t := cmp.Or(state.Transit, transit.New(0))
		t.Extend(len(p.chains))
		p.ownerless = append(p.ownerless, chain)
		p.noteMismatch(chain, transit.Mismatch{Unreturned: t.Unreturned(p.rules(), chain)})
	}
	if isErased || !hasBalances {
		return nil, nil
	}
	if !c.IsEVM() { // The table does not know what a contract has spent.
		s.Balances = remains.Balances
	}
	shared := min(p.finalOf(chain), remains.LastProven())
	own, errOfOwn := remains.HeadersAfter(shared)
	undone, errOfUndone := p.record.undoneHeaders(&s.Head)
	s.Headers = slices.Concat(p.record.strayHeaders(&s.Head), undone, own)
	transfers, err := remains.PaymentsAfter(shared, payments.DepositVault)
	for _, tx := range transfers {
		d := transit.Deposit{TxHash: tx.Hash, From: tx.From, Nonce: tx.Nonce, Amount: tx.Value}
		s.Transfers = append(s.Transfers, transit.Transfer{Deposit: d, Purpose: transit.Purpose(tx.Data())})
	}
	return s, errors.Join(errOfOwn, errOfUndone, err)
}

// undoneHeaders returns the record's headers of head's chain that count more payouts than head does.
func (m *mergedRecord) undoneHeaders(head *protocol.Header) (headers []protocol.Header, err error) {
	count, first := payments.Decode(head.Payments).PayoutCount, m.first()
	if t := m.state.Transit; t == nil || t.Chains[m.state.Rules().ChainByID(head.ChainID)].Credited <= count {
		return nil, nil
	}
	for _, file := range m.archives {
		first = min(first, file.First)
	}
	var wanted common.Hash // zero after a hole
	for number := m.state.Height; number >= max(first, 1); number-- {
		b, _, err := m.read(number)
		if err != nil {
			return nil, err
		}
		if b == nil {
			b = m.find(number, func(b *record.Block) bool { return wanted == b.Hash || wanted == common.Hash{} })
		}
		if b == nil {
			wanted = common.Hash{}
			continue
		}
		wanted = b.ParentHash
		own := headersOf(b, head.ChainID)
		if headers = append(headers, own...); len(own) > 0 && payments.Decode(own[0].Payments).PayoutCount <= count {
			break
		}
	}
	return headers, nil
}

// strayHeaders returns the headers up to head that have survived in settlement blocks beyond a lost one.
func (m *mergedRecord) strayHeaders(head *protocol.Header) (headers []protocol.Header) {
	for number := m.state.Height + 1; number <= m.highestSeen(); number++ {
		if b := m.find(number, func(*record.Block) bool { return true }); b != nil {
			headers = append(headers, headersOf(b, head.ChainID)...)
		}
	}
	return slices.DeleteFunc(headers, func(h protocol.Header) bool { return h.Number > head.Number })
}

func headersOf(b *record.Block, chainID uint64) (headers []protocol.Header) {
	for _, r := range b.Rollups {
		if r.Header.ChainID == chainID {
			headers = append(headers, r.Header)
		}
	}
	return headers
}

// noteMismatch notes the ether of a chain that the successor cannot put right.
func (p *Plan) noteMismatch(chain int, m transit.Mismatch) {
	name, before := p.rules().Chains[chain].Name, len(p.Losses)
	if m.Undebited > 0 {
		p.loss("who made %d payouts that %s has credited: the ledger may pay them a second time", m.Undebited, name)
	}
	if m.Lost > 0 {
		p.undoesFinality = true
		p.loss("%d payouts that the undone blocks of %s had credited: no disk says whose they were", m.Lost, name)
	}
	for _, d := range m.Refunded {
		p.loss("what %s has deposited %s wei for, on %s: it goes to that balance in the ledger", d.From, d.Amount.Dec(), name)
	}
	if !m.Surplus.IsZero() {
		p.loss("where %s wei in the deposit vault of %s came from: it goes to the escrow, as far as the chain was given "+
			"that much", m.Surplus.Dec(), name)
	}
	if !m.Deficit.IsZero() {
		p.loss("%s wei of undone deposits from %s, which are spent or unknown: the escrow and the bond give that up, "+
			"as far as they have it", m.Deficit.Dec(), name)
	}
	if !m.Unreturned.IsZero() {
		p.loss("the %s wei that %s held when it was removed: no disk here says whose they were", m.Unreturned.Dec(), name)
	}
	if !m.Unfunded.IsZero() {
		p.loss("%s wei of the balances that %s held when it was removed: only that chain's disk vouches for the payouts that "+
			"brought them, so its owners get that only as those are settled", m.Unfunded.Dec(), name)
	}
	if !m.Covered.IsZero() {
		p.loss("the payouts that brought %s wei of the balances of %s: the operator's balance in the ledger pays for them, "+
			"and then the escrow, which cancels as much of any announced withdrawals", m.Covered.Dec(), name)
	}
	p.misplacesEther = p.misplacesEther || len(p.Losses) > before
}

// noteAdvances notes the payouts for which only lost settlement blocks had provided the balances. Unless the escrow has
// prepaid it, that ether exists twice: on the chain that has credited it, and wherever those blocks took it from.
// The advances in earlier, which may be nil, are those of other recoveries.
func (p *Plan) noteAdvances(earlier *transit.Transit, inheritance *record.Inheritance) {
	earlier = cmp.Or(earlier, transit.New(0))
	balances := map[common.Address]uint256.Int{}
	for _, a := range inheritance.Accounts {
		balances[a.Address] = a.Balance
	}
	var prepaid, twice uint256.Int
	addRise := func(sum, from, to *uint256.Int) {
		if to.Gt(from) {
			sum.Add(sum, to).Sub(sum, from)
		}
	}
	for _, a := range cmp.Or(inheritance.Transit, transit.New(0)).Accounts {
		before, settled := earlier.Account(a.Address), balances[a.Address] // The first block takes the balance.
		addRise(&prepaid, &before.Prepaid, &a.Prepaid)
		addRise(&twice, settled.Add(&settled, new(before.Unfunded())), new(a.Unfunded()))
	}
	if !prepaid.IsZero() {
		p.misplacesEther = true
		p.loss("the source of %s wei that the chains have paid out: any lost balances, and then the escrow, pay for it; if a chain "+
			"was removed, use the %s from after that", prepaid.Dec(), config.TopologyFile)
	}
	if !twice.IsZero() {
		p.misplacesEther = true
		p.loss("the source of %s wei that the chains have paid out: it exists twice, until those accounts' next payments settle "+
			"it; repeat any lost withdrawal, and if a chain was removed, use the %s from after that", twice.Dec(), config.TopologyFile)
	}
}
