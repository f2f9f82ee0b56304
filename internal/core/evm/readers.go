package evm

import (
	"bytes"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"
)

// An Opcode is an instruction of the EVM.
type Opcode byte

// These instructions read what can go back when a chain joins.
const (
	ReadsTime   Opcode = 0x42
	ReadsNumber Opcode = 0x43
)

// multicall3 passes a block's time and number on to its callers, which are wallets, and keeps neither.
var multicall3 = common.HexToAddress("0xcA11bde05977b3631167028862bE2a173976CA11")

// calledByEthereum are the contracts that Ethereum calls in each block.
var calledByEthereum = []common.Address{
	params.BeaconRootsAddress, params.HistoryStorageAddress, params.WithdrawalQueueAddress, params.ConsolidationQueueAddress,
}

// noteReaders notes an account whose code has one of the Opcodes above.
func (d *Dump) noteReaders(address common.Address, code []byte) {
	if slices.Contains(calledByEthereum, address) || bytes.Equal(code, usualContracts()[multicall3].Code) {
		return
	}
	for op := range reachable(code) {
		if op == ReadsTime || op == ReadsNumber {
			if list := d.Readers[op]; len(list) == 0 || list[len(list)-1] != address {
				d.Readers[op] = append(list, address)
			}
		}
	}
}

// reachable yields the instructions of some code, without those that follow an end and precede every target of a jump.
// Compilers keep their data there.
func reachable(code []byte) func(yield func(Opcode) bool) {
	const stop, jump, jumpTarget, push1, push32, returns, revert, invalid, destroy = 0x00, 0x56, 0x5b, 0x60, 0x7f, 0xf3, 0xfd, 0xfe, 0xff
	return func(yield func(Opcode) bool) {
		for i, isReached := 0, true; i < len(code); i++ {
			if isReached && !yield(Opcode(code[i])) {
				return
			}
			switch op := code[i]; {
			case op >= push1 && op <= push32:
				i += int(op-push1) + 1
			case op == jumpTarget:
				isReached = true
			case op == stop, op == jump, op == returns, op == revert, op == invalid, op == destroy:
				isReached = false
			}
		}
	}
}
