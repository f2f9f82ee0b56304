package api

import (
	"encoding/json"

	"github.com/ethereum/go-ethereum/common/hexutil"
)

// FoundPromise is an oracle's result of keelhaul_findPromise, from which a gateway answers keelhaul_getTransactionStatus.
type FoundPromise struct {
	// Promise is the transaction's newest promise in the record, if it has one. Status and Paid are its verdict's.
	Promise json.RawMessage `json:"promise,omitempty"`
	Status  string          `json:"status,omitempty"`
	Paid    hexutil.Big     `json:"paid"`
	// Recorded is the last sequence number that was searched.
	Recorded hexutil.Uint64 `json:"recorded"`
	// IsPruned says that the oracle no longer has the start of the record.
	IsPruned bool `json:"pruned"`
}
