package execution

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/trie/trienode"
)

// A seal reads from the flat copy of the state, and writes into the tries. If the copy lacks an entry, the block would have a valid
// root and a false balance, and no other engine could ever repeat it. So the seal compares each value that it replaces with the tries.
// Its update has the old form of each changed node, and finding a value among those costs half as much as loading its path again.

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
	changed := update.Nodes.Sets[common.Hash{}]
	for address, old := range update.AccountsOrigin {
		held, err := oldAccount(changed, tries, address)
		if err != nil {
			return err
		}
		if !isSameAccount(held, old) {
			return fmt.Errorf("%w, at the account %s", errOldValue, address)
		}
	}
	return nil
}

func oldAccount(changed *trienode.NodeSet, tries state.StateReader, address common.Address) (*types.StateAccount, error) {
	leaf, isKnown := replacedLeaf(changed, address[:])
	switch {
	case !isKnown:
		return tries.Account(address)
	case leaf == nil:
		return nil, nil
	}
	account := new(types.StateAccount)
	return account, rlp.DecodeBytes(leaf, account)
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
		changed := update.Nodes.Sets[crypto.Keccak256Hash(address[:])]
		for key, old := range slots {
			held, err := oldSlot(changed, tries, address, key)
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

func oldSlot(changed *trienode.NodeSet, tries state.StateReader, address common.Address, key common.Hash) (common.Hash, error) {
	leaf, isKnown := replacedLeaf(changed, key[:])
	switch {
	case !isKnown:
		return tries.Storage(address, key)
	case leaf == nil:
		return common.Hash{}, nil
	}
	value, _, err := rlp.SplitString(leaf)
	return common.BytesToHash(value), err
}
