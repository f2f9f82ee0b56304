package accounts

import (
	"math"

	"github.com/ethereum/go-ethereum/common"
)

// nonceOfBroughtCode stands for Account.BroughtCode in a state, and so in each digest and copy of a table. No sender can reach it.
const nonceOfBroughtCode = math.MaxUint64

func (a *Account) storedNonce() uint64 {
	if a.BroughtCode {
		return nonceOfBroughtCode
	}
	return a.Nonce
}

// Bring sets an account of a table in which no address starts with ether. Its balance must fit in 127 bits.
func (t *Table) Bring(address common.Address, a Account) {
	t.lock()
	defer t.unlock()
	t.change(t.directory.open(&address), state{a.storedNonce(), a.Balance[0], a.Balance[1]})
}
