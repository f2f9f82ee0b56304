package accounts

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
)

// Gain returns by how much all balances together exceed the initial ones, in two's complement. It reads the whole table.
func (t *Table) Gain() (sum uint256.Int) {
	t.lock()
	defer t.unlock()
	for row := range t.directory.rows {
		s := t.get(row)
		sign := uint64(int64(s.gainHigh) >> 63)
		sum.Add(&sum, &uint256.Int{s.gainLow, s.gainHigh, sign, sign})
	}
	return sum
}

// DigestTerm returns what an address that has a row would add to the Digest if it had that account.
func (t *Table) DigestTerm(address common.Address, a Account) uint256.Int {
	row, _ := t.Row(&address)
	gain := a.Balance.Sub(&a.Balance, t.initial.Of(&address))
	return t.hash(row, state{a.storedNonce(), gain[0], gain[1]})
}

// Balances yields the balance of each address that has a row, or an initial balance of its own.
func (t *Table) Balances(yield func(common.Address, uint256.Int) bool) {
	for row := range t.directory.rows {
		if address, s := t.directory.address(row), t.get(row); s.isTouched() && !yield(*address, t.account(address, s).Balance) {
			return
		}
	}
	for address, balance := range t.initial.Alloc {
		if !t.Has(address) && !yield(address, *balance) {
			return
		}
	}
}
