package evm

import (
	_ "embed"
	"encoding/json"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
)

// usualFile has the accounts that the deployments of some contracts leave on Ethereum. It is part of block 0 of existing chains, so it
// must never change. docs/evm.md lists the contracts with their licences, and journal/usual-contracts.md says how each was checked.
//
//go:embed usual.json
var usualFile []byte

// usualContracts returns the accounts of usualFile, which the caller must not change.
var usualContracts = sync.OnceValue(func() (alloc types.GenesisAlloc) {
	if err := json.Unmarshal(usualFile, &alloc); err != nil {
		panic(err)
	}
	return alloc
})

// IsUsualContract reports whether an EVM chain may begin with a contract at an address that can create others, call them, or keep
// its users' state.
func IsUsualContract(address common.Address) bool {
	_, isUsual := usualContracts()[address]
	return isUsual || address == params.DeterministicFactoryAddress
}

// storageRoot returns the root of an account's storage, in which no value is zero.
func storageRoot(storage map[common.Hash]common.Hash) common.Hash {
	return trieRoot(slotEntries(storage))
}

func slotEntries(storage map[common.Hash]common.Hash) (slots []trieEntry) {
	for key, value := range storage {
		slots = append(slots, newTrieEntry(crypto.Keccak256(key[:]), encode(value.Big())))
	}
	return slots
}
