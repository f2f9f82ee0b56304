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
