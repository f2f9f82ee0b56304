package recovery

import (
	"fmt"
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// An order that a lost block has held may have shut a thief out. So a successor takes such orders from the operator's notes.

// isLost reports whether a noted order may have taken effect, although neither the record nor the cashbook has it.
func (p *Plan) isLost(order config.OrderNote) bool {
	isOwn := order.Genesis == p.record.Network.Genesis.Hash()
	return isOwn && order.Nonce >= p.record.state.Nonce() && (p.mayEndEarly || !order.IsInDoubt)
}

// lostOperator returns the operator that only a lost block has named, or zero.
func (p *Plan) lostOperator() (common.Address, error) {
	old := p.record.Network
	order, isNoted := old.NotedOperator(p.record.notes)
	switch {
	case !isNoted || p.rules().EverOperated(order.Address):
	case p.isLost(order):
		return order.Address, nil
	case order.Genesis != common.Hash{} || !p.mayEndEarly:
	case old.Genesis.Succession != nil && len(old.Genesis.Founding().Operators) > 0:
		return common.Address{}, fmt.Errorf("%s names the operator %s, and the record %s, and nothing tells which is the later; name the "+
			"right one with --successor --operator", config.NotesFile, order.Address, p.rules().CurrentOperator())
	default:
		return order.Address, nil
	}
	return common.Address{}, nil
}

// setOperator gives a successor the operator that was chosen, or that a lost block may have named. The key before may be stolen.
func (p *Plan) setOperator(g *genesis.Genesis) (err error) {
	address := p.choices.Operator
	if address == (common.Address{}) {
		address, err = p.lostOperator()
	}
	if address != (common.Address{}) && address != g.CurrentOperator() {
		g.Operators = append(slices.Clone(g.Operators), genesis.OperatorChange{Address: address, FeesFromMs: p.choices.Now.UnixMilli()})
	}
	if len(g.Operators) > 0 {
		p.term("has the operator %s", g.CurrentOperator())
	}
	return err
}

// closeOrders marks a change of the operator that names no network as this one's, so that no later successor takes it for new.
func (p *Plan) closeOrders() {
	notes := &config.Notes{Orders: maps.Clone(p.record.notes.Orders)}
	if order, isNoted := notes.Orders[config.OperatorOrder]; isNoted && order.Genesis == (common.Hash{}) {
		order.Genesis = p.record.Network.Genesis.Hash()
		notes.NoteOperator(order)
		p.files[config.OrdersFile] = notes.OrdersText()
	}
}

// keepChainOrders lowers each cap on withdrawals that a lost order has lowered, and names the lost changes of fee recipients.
func (p *Plan) keepChainOrders() {
	orders, state := p.record.notes.Orders, p.record.state
	for chain, c := range p.rules().Running {
		if order := orders[config.RecipientOrder+c.Name]; p.isLost(order) && order.Address != c.FeeRecipient {
			p.loss("the change of the fee recipient of %s from %s to %s; run keelhaul admin set-chain again", c.Name, c.FeeRecipient, order.Address)
		}
		if !state.ConservesEther() || state.Transit.Chains[chain].Book == nil {
			continue
		}
		book, order := state.Transit.Chains[chain], orders[config.CapOrder+c.Name]
		if p.isLost(order) && order.Amount != nil && order.Amount.Lt(new(book.Allowance())) {
			book.Allow(*order.Amount)
			p.term("lets only %.4f ether more be withdrawn from %s, as a lost order says", genesis.InEther(*order.Amount), c.Name)
		}
	}
}
