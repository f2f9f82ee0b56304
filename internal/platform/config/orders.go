package config

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
)

// OrdersFile holds Notes.Orders, in the operator's directory. An older release's commands rewrite NotesFile without the fields that
// they do not know, and leave this file alone.
const OrdersFile = "orders.json"

// These begin the keys of Notes.Orders. The last two are followed by a chain's name.
const OperatorOrder, CapOrder, RecipientOrder = "operator", "cap of ", "fee recipient of "

// An OrderNote is an operator transaction that a recovery must not undo unnoticed, since it may have shut a thief out.
type OrderNote struct {
	// Genesis is that of the network which got the order. It is zero for a change of the operator by a command of release 6, which
	// has no Nonce either.
	Genesis common.Hash `json:"genesis,omitzero"`
	Nonce   uint64      `json:"nonce"`
	// IsInDoubt says that the command has not learned whether the order took effect.
	IsInDoubt bool           `json:"inDoubt,omitempty"`
	Address   common.Address `json:"address,omitzero"`
	Amount    *uint256.Int   `json:"amount,omitempty"`
}

// NoteOperator notes a change of the operator, for the commands of release 6 too.
func (notes *Notes) NoteOperator(order OrderNote) {
	notes.Operator, notes.Orders[OperatorOrder] = order.Address, order
}

// Replaces reports whether a note takes the place of another of its kind. One in doubt replaces neither its own confirmation, nor a
// lower cap, which may still hold.
func (o OrderNote) Replaces(last OrderNote) bool {
	if last.Genesis != o.Genesis {
		return true
	}
	mayStillHold := last.Amount != nil && o.Amount != nil && last.Amount.Lt(o.Amount)
	return o.Nonce >= last.Nonce && !(o.IsInDoubt && (mayStillHold || (o.Nonce == last.Nonce && !last.IsInDoubt)))
}

// SetOrder replaces the note of one kind of order. The zero note removes it.
func (notes *Notes) SetOrder(key string, order OrderNote) {
	if notes.Orders[key] = order; key == OperatorOrder {
		notes.Operator = order.Address
	}
	if order == (OrderNote{}) {
		delete(notes.Orders, key)
	}
}

// NotedOperator returns the last key that was ordered to become the operator's, unless that is known to have been in another network.
func (n *Network) NotedOperator(notes *Notes) (order OrderNote, isNoted bool) {
	order, isNoted = notes.Orders[OperatorOrder]
	return order, isNoted && (order.Genesis == common.Hash{} || order.Genesis == n.Genesis.Hash())
}

// OrdersText returns the content of OrdersFile.
func (notes *Notes) OrdersText() []byte { return jsonText(notes.Orders) }
