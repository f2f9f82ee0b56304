package protocol

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/promise"
)

// copiesRoutes lists the messages between the nodes that hold a chain's blocks. Package copies encodes the transfers.
var copiesRoutes = []Route{
	{80, Copied{}, settlement, chain},
	{155, WantHeads{}, chain, chain},
	{156, Heads{}, chain, chain},
}

// Copied tells a chain that a keeper has fsynced consecutive blocks, with their transactions. The keeper repeats it
// until the last of them is final.
type Copied struct {
	First promise.BlockNumber `pb:"1"`
	Last  promise.BlockNumber `pb:"2"`
	Hash  common.Hash         `pb:"3"` // of block Last
	// IsWhole says that the keeper has fetched the checkpoint and the older blocks too, so it could rebuild the chain.
	IsWhole bool `pb:"4"`
	// LacksSpace says that the keeper's disk is nearly full.
	LacksSpace bool `pb:"190"`
}

const (
	// NewBlocks names the endless transfer in which a chain gives a keeper the log records of its blocks as it writes
	// them. The argument is the keeper's last Copied.
	NewBlocks = "new-blocks"
	// OldBlocks names the transfer in which a chain gives a keeper the log records of sealed blocks, or a keeper gives
	// them back. It starts with a block that is named by its hash, and goes from parent to parent while the sender has
	// them.
	OldBlocks = "old-blocks"
	// BlockRemains names the transfer in which a node gives another what damage has left of a block, which is named by its number.
	BlockRemains = "block-remains"
	// PrunedBefore names the transfer in which a keeper tells a chain before which block it has pruned its copy.
	PrunedBefore = "pruned-before"
	// FirstBlock names the transfer in which a node of an EVM chain tells the other the first block that it serves.
	FirstBlock = "first-block"
	// OldestCopied names the transfer in which a keeper tells another the first block of its copy, or 0.
	OldestCopied = "oldest-copied"
	// CopiedBefore names the transfer in which a keeper names the last block of its copy before some number.
	CopiedBefore = "copied-before"
	// ChainCheckpoint names the transfer in which a chain gives a keeper its checkpoint, or a keeper gives it back. A
	// keeper that has none sends nothing.
	ChainCheckpoint = "chain-checkpoint"
	// EngineState names the transfer in which an EVM chain gives a keeper the copy of its engine's state, or a keeper gives it back.
	// A node that has none sends nothing.
	EngineState = "engine-state"
)
