// Package engine is the border between a chain, which orders legs, and what executes its blocks.
package engine

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/promise"
)

// An Engine executes a chain's blocks. All else is the same for every engine: the State orders the legs, voids those
// that their senders' accounts do not cover, and takes the most that each of the others can cost. The log has all that
// an engine returns, so a restart, a rebuild and a recovery need no engine.
type Engine interface {
	// Execute returns the result of the block after the last sealed one. It runs on the event loop, and must not wait.
	// The chain asks again at each tick until the result is ready. It may instead ask for another block, after a rebuild.
	Execute(*Order) (result *Execution, isReady bool)
	// Err says why the chain should get no more promises for now, or is nil.
	Err() error
	// Executed returns the sum of the gas limits of those legs of an unsealed block that have run for good. It must not wait.
	Executed(promise.BlockNumber) (gas uint64)
}

// An Order is a block that takes no more legs. It never changes.
type Order struct {
	// Header lacks what only the execution can tell.
	Header protocol.Header
	// Legs is nil on a simulated chain.
	Legs []blockstore.Leg
}

// An Outlook tells an EVM chain's engine of the blocks that are not sealed, so that it can run their legs as they arrive.
// It never changes.
type Outlook struct {
	// Parent is the hash of the last sealed block. Blocks follow it without a gap, up to that of Cursor.
	Parent common.Hash
	Cursor protocol.Cursor
	// Blocks has the legs so far, and a forecast of those fields of each header that a leg can see. It is empty if they
	// are too many, and the engine then has no state at "pending".
	Blocks []Order
	// Certain is how many of the first blocks have the right forecast for all that their legs can see, but for a parent's hash.
	Certain int
}

// An Execution is what an EVM adds to a block.
type Execution struct {
	blockstore.Outcome
	Header  genesis.EncodedHeader
	GasUsed uint64
	// Txs has the transaction of each position, fillers included. It is nil if the Execution comes from the log.
	Txs [][]byte
}

// Simulated is the Engine of a chain without contracts. There a leg uses all its gas, and pays its value to its
// recipient. The State has done just that when the leg arrived, so nothing is left to add.
type Simulated struct{}

func (Simulated) Execute(*Order) (*Execution, bool) { return nil, true }

func (Simulated) Err() error { return nil }

func (Simulated) Executed(promise.BlockNumber) uint64 { return 0 }

// WithFillers returns the transactions of an EVM block with these legs. nonce is that of the first filler.
func WithFillers(chainID uint64, legs []blockstore.Leg, nonce uint64) [][]byte {
	txs := make([][]byte, len(legs))
	for i := range legs {
		if txs[i] = legs[i].Raw; len(txs[i]) == 0 {
			txs[i] = evm.Filler(chainID, nonce)
			nonce++
		}
	}
	return txs
}
