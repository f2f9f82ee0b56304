package engineapi

import (
	"encoding/json"

	"github.com/ethereum/go-ethereum/common"
)

// These are the engine's own JSON-RPC methods for the transactions and receipts of sealed blocks.
const (
	// MethodLocate takes the hash of a block or a transaction, and returns the number of a block that may have it, or null.
	MethodLocate = "eth_locate"
	// MethodReadStored takes a StoredRead. It has an error, and never null, for a block that it cannot read.
	MethodReadStored = "eth_readStored"
	// MethodRawReceipts takes the number and the hash of a block, and returns its receipts as its root covers them.
	MethodRawReceipts = "eth_rawReceipts"
)

// CodeNeedsRoom is the JSON-RPC error code of a StoredRead whose answer would exceed RoomBytes. Its data is about that size.
const CodeNeedsRoom = -38103

// A StoredRead is a call of one of Ethereum's methods that reads a block by its number, or a transaction by its hash.
type StoredRead struct {
	// Number and Hash name the block, whichever the parameters do.
	Number uint64
	Hash   common.Hash
	// Tx is nil unless the method reads one transaction. The answer is null if the block lacks it.
	Tx        *common.Hash
	Method    string
	Params    []json.RawMessage
	RoomBytes int
}
