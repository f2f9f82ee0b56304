package api

import (
	"encoding/json"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
)

// FoundPromise is an oracle's result of keelhaul_findPromise, from which a gateway answers keelhaul_getTransactionStatus.
type FoundPromise struct {
	// Promise is the transaction's newest promise in the record, if it has one. Status and Paid are its verdict's.
	Promise json.RawMessage `json:"promise,omitempty"`
	Status  string          `json:"status,omitempty"`
	Paid    hexutil.Big     `json:"paid"`
	// Missed and JudgedAt are those of a broken promise's record.Verdict.
	Missed   uint16         `json:"missed,omitempty"`
	JudgedAt hexutil.Uint64 `json:"judgedAt,omitempty"`
	// SinceMs is the time of the first block that was searched, or 0 if no promise can be older.
	SinceMs hexutil.Uint64 `json:"sinceMs,omitempty"`
	// Recorded is the last sequence number that was searched.
	Recorded hexutil.Uint64 `json:"recorded"`
	// IsPruned says that the oracle no longer has the start of the record.
	IsPruned bool `json:"pruned"`
	// Prunes says that the oracle is no archive.
	Prunes bool `json:"prunes,omitempty"`
	// Retention is equal at oracles whose settings for pruning are.
	Retention string `json:"retention,omitempty"`
}

// FindOptions is the optional third parameter of keelhaul_findPromise.
type FindOptions struct {
	// RequestID leaves out the promises of other requests.
	RequestID *common.Hash `json:"requestId,omitempty"`
	// MayBeBehind accepts the answer of an oracle that cannot prove that it has the newest block. The caller must search on
	// from Recorded, and allow for a pending promise having been judged.
	MayBeBehind bool `json:"mayBeBehind,omitempty"`
}
