package recovery

import (
	"github.com/keelhaul/keelhaul/internal/record/transit"
)

// survivorOf returns what the ledger must be reconciled with. It is nil for a chain that has closed, or whose copies
// were erased at its removal: nothing can be spent there, so the record stands.
func (p *Plan) survivorOf(chain int) (*transit.Survivor, error) {
	remains, c := p.chains[chain], &p.rules().Chains[chain]
	isErased := p.record.Network.IsRemoved(c.Name) && remains.Head().Number < p.finalOf(chain)
	if !c.IsOpen() || isErased {
		return nil, nil
	}
	later, err := remains.HeadersAfter(min(p.finalOf(chain), remains.LastProven()))
	return &transit.Survivor{Head: remains.Head(), Later: later, Account: remains.Account}, err
}

// noteMismatch notes the payouts of a chain that the successor cannot put right.
func (p *Plan) noteMismatch(chain int, m transit.Mismatch) {
	name := p.rules().Chains[chain].Name
	if m.Undebited > 0 {
		p.loss("who made %d payouts that %s has credited: the ledger may pay them a second time", m.Undebited, name)
	}
	if m.Lost > 0 {
		p.undoesFinality = true
		p.loss("%d payouts that the undone blocks of %s had credited", m.Lost, name)
	}
}
