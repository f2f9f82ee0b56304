package accounts

import (
	"math/bits"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
)

// Undo reverses a Transfer. Several transfers may be undone in any order.
func (t *Table) Undo(from, to common.Address, debit, value *uint256.Int) {
	t.lock()
	defer t.unlock()
	var carry uint64
	row, sender := t.open(&from)
	sender.nonce--
	sender.gainLow, carry = bits.Add64(sender.gainLow, debit[0], 0)
	sender.gainHigh += debit[1] + carry
	t.change(row, sender)
	if value.IsZero() {
		return
	}
	row, recipient := t.open(&to)
	recipient.gainLow, carry = bits.Sub64(recipient.gainLow, value[0], 0)
	recipient.gainHigh -= value[1] + carry
	t.change(row, recipient)
}
