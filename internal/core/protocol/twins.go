package protocol

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/promise"
)

// NodeProgress is what each node of a chain that has a standby tells the members.
type NodeProgress struct {
	LastLeg Cursor              `pb:"1"` // the end of the last leg that the node holds in a block that is not final
	Sealed  promise.BlockNumber `pb:"2"` // its last durable block
	Hash    common.Hash         `pb:"3"` // of block Sealed
}

// WantHeads asks the other node of a chain for its Heads, for some reads that wait. If it is lost, they ask settlement.
type WantHeads struct {
	ID uint64 `pb:"1"`
}

// Heads says how far a node's answers to clients may have gone.
type Heads struct {
	ID     uint64              `pb:"1"`
	Sealed promise.BlockNumber `pb:"2"` // the last block that it may have posted
	Shown  promise.BlockNumber `pb:"3"`
	Posted promise.BlockNumber `pb:"164"` // the last block that it knows either node to have posted
}

// PrunedTables names the transfer in which a chain's nodes and its keepers give each other parts of their indexes of pruned
// transactions.
const PrunedTables = "pruned-tables"
