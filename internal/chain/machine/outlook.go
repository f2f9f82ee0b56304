package machine

import (
	"github.com/keelhaul/keelhaul/internal/chain/engine"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

// maxOpenBlocks bounds an outlook. Promises reach under half as far ahead, so a node with more is catching up.
const maxOpenBlocks = 64

// noPayments are those of a block that pays nothing, on a chain whose payments have begun.
var noPayments = new(payments.Payments).Encode()

// Outlook returns an EVM chain's blocks from the first that is not sealed to that of its cursor, or nil while the state is not
// checked. Only the first block's payments can be foreseen, since each block shares the fees of the one before it.
func (c *Chain) Outlook() *engine.Outlook {
	s := c.State()
	if s == nil {
		return nil
	}
	head, isBooked := s.Head(), c.readCashbook()
	o := &engine.Outlook{Parent: head.Hash, Cursor: s.Cursor(), Certain: c.countCertainBlocks(isBooked)}
	if o.Cursor.Block > head.Header.Number+maxOpenBlocks {
		return o
	}
	for number := head.Header.Number + 1; number <= o.Cursor.Block; number++ {
		b := s.unsealedBlock(number)
		h := protocol.Header{Number: number, DelayMs: s.Rules().DelayMs(number)}
		_, h.FeeRecipient = s.parameters().ParametersAt(number)
		switch {
		case b.Header.ParentHash == head.Hash: // The engine has been asked to seal it.
			h = b.Header
		case number == head.Header.Number+1:
			h.Payments = s.nextPayments(b)
		case s.paysIn(number):
			h.Payments = noPayments
		}
		o.Blocks = append(o.Blocks, engine.Order{Header: h, Legs: b.legs})
	}
	return o
}

// countCertainBlocks returns Outlook.Certain. Until the payments have begun, the record may change a block's coinbase.
func (c *Chain) countCertainBlocks(isBooked bool) int {
	s := c.state
	next := s.Head().Header.Number + 1
	hasCoinbase := func(number promise.BlockNumber) bool { return s.paysIn(number) || c.isAnnounced(number) }
	hasPayments := c.isAnnounced(next) && c.knowsNextPayments() && isBooked
	switch {
	case !hasCoinbase(next):
		return 0
	case !hasPayments || !hasCoinbase(next+1):
		return 1
	}
	return 2
}
