package execution

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
)

// A seal reads from the flat copy of the state, and writes into the tries. If the copy lacks an entry, the block would have a valid
// root and a false balance, and no other engine could ever repeat it.

var errOldValue = errors.New("the flat copy of the state differs from its trie")

// triesBefore returns a reader of the state that an update changes, which passes over the flat copy.
func (e *Engine) triesBefore(update *state.StateUpdate) (state.StateReader, error) {
	return state.NewMPTDatabase(e.tries, e.code).StateReader(update.OriginRoot)
}

func (e *Engine) checkOldAccounts(update *state.StateUpdate) error {
	tries, err := e.triesBefore(update)
	if err != nil {
		return err
	}
	for address, old := range update.AccountsOrigin {
		held, err := tries.Account(address)
		if err != nil {
			return err
		}
		if !isSameAccount(held, old) {
			return fmt.Errorf("%w, at the account %s", errOldValue, address)
		}
	}
	return nil
}

func isSameAccount(a, b *types.StateAccount) bool {
	if a == nil || b == nil {
		return a == b
	}
	return a.Nonce == b.Nonce && a.Balance.Eq(b.Balance) && a.Root == b.Root && bytes.Equal(a.CodeHash, b.CodeHash)
}

// checkOldSlots needs the slots' own keys, which an update has under every fork since Cancun.
func (e *Engine) checkOldSlots(update *state.StateUpdate) error {
	tries, err := e.triesBefore(update)
	if err != nil {
		return err
	}
	for address, slots := range update.StoragesOrigin {
		for key, old := range slots {
			held, err := tries.Storage(address, key)
			if err != nil {
				return err
			}
			if held != old {
				return fmt.Errorf("%w, at the slot %s of %s", errOldValue, key, address)
			}
		}
	}
	return nil
}
