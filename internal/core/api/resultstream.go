package api

import (
	"encoding/json"
	"errors"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rlp"
)

// MaxCursorBlocks is how far a ResultCursor goes beyond the last block that is final.
const MaxCursorBlocks = 64

// A ResultCursor is a reader's place in a chain's results. It also sums up what the reader has of each block that may still change,
// so any node can tell whether that is still true. Clients see it as opaque bytes.
type ResultCursor struct {
	// First is the block of the first mark.
	First uint64
	// Marks are those of consecutive blocks. The reader has all results of each but the last. There is at least one.
	Marks []ResultMark
}

// A ResultMark stands for the results at a block's first positions.
type ResultMark struct {
	Count  uint32
	Digest [16]byte
}

// ResultCursorAt returns the cursor before the first result of a block.
func ResultCursorAt(block uint64) *ResultCursor { return &ResultCursor{block, make([]ResultMark, 1)} }

// Equal reports whether two cursors are the same.
func (c *ResultCursor) Equal(other *ResultCursor) bool {
	return c.First == other.First && slices.Equal(c.Marks, other.Marks)
}

// MarshalText implements encoding.TextMarshaler.
func (c *ResultCursor) MarshalText() ([]byte, error) {
	encoded, err := rlp.EncodeToBytes(c)
	return []byte(hexutil.Encode(encoded)), err
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *ResultCursor) UnmarshalText(text []byte) error {
	encoded, err := hexutil.Decode(string(text))
	if err != nil || rlp.DecodeBytes(encoded, c) != nil || c.First == 0 || c.First >= 1<<62 || len(c.Marks) == 0 || len(c.Marks) > MaxCursorBlocks {
		return errors.New(`a cursor is the "next" of an earlier notification`)
	}
	return nil
}

// A ResultsPage is a node's answer to keelhaul_readResults.
type ResultsPage struct {
	// RemovedFrom, unless it is 0, is the first block in which the reader's results are no longer true. Results begin there anew.
	RemovedFrom hexutil.Uint64 `json:"removedFrom,omitzero"`
	Results     []PagedResult  `json:"results"`
	Next        *ResultCursor  `json:"next"`
	// FinalBlock is a final block of which the reader now has all results, and the true ones.
	FinalBlock hexutil.Uint64 `json:"finalBlock"`
	// IsAtHead says that Next is the end of the node's results, and is neither before nor beyond it.
	IsAtHead bool `json:"isAtHead"`
}

// A PagedResult is a PlacedResult, with the addresses by which a subscriber can select it.
type PagedResult struct {
	Addresses []common.Address `json:"addresses"`
	Encoded   json.RawMessage  `json:"encoded"`
}

// A PlacedResult is one leg in the topic "results".
type PlacedResult struct {
	BlockNumber hexutil.Uint64 `json:"blockNumber"`
	Position    hexutil.Uint64 `json:"position"`
	TxHash      common.Hash    `json:"txHash"`
	// Result is a LegResult, or null if that would exceed MaxResultBytes.
	Result json.RawMessage `json:"result"`
}
