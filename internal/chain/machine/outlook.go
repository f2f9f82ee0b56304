package machine

import (
	"github.com/keelhaul/keelhaul/internal/chain/engine"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// noPayments are those of a block that pays nothing, on a chain whose payments have begun.
var noPayments = new(payments.Payments).Encode()

// Outlook returns an EVM chain's blocks from the first that is not sealed to that of its cursor, or nil while the state is not
// checked. Only the first block's payments can be foreseen, since each block shares the fees of the one before it.
func (c *Chain) Outlook() *engine.Outlook {
	s := c.State()
	if s == nil {
		return nil
	}
	head := s.Head()
	o := &engine.Outlook{Parent: head.Hash, Cursor: s.Cursor()}
	for number := head.Header.Number + 1; number <= o.Cursor.Block; number++ {
		b := s.unsealedBlock(number)
		h := protocol.Header{Number: number, DelayMs: s.Rules().DelayMs(number)}
		if _, h.FeeRecipient = s.parameters().ParametersAt(number); number == head.Header.Number+1 {
			h.Payments = s.nextPayments(b)
		} else if s.paysIn(number) {
			h.Payments = noPayments
		}
		o.Blocks = append(o.Blocks, engine.Order{Header: h, Legs: b.legs})
	}
	return o
}
