package accounts

import "github.com/ethereum/go-ethereum/common"

// Bring sets an account of a table in which no address starts with ether. Its balance must fit in 127 bits.
func (t *Table) Bring(address common.Address, a Account) {
	t.lock()
	defer t.unlock()
	t.change(t.directory.open(&address), state{a.Nonce, a.Balance[0], a.Balance[1]})
}
