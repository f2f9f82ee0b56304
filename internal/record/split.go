package record

import (
	"bytes"
	"encoding/json"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
)

const (
	// MaxSplitBytes limits an encoded action with a Split, which may hold two whole transactions.
	MaxSplitBytes = MaxActionBytes + 2*ethtx.MaxBytes
	// MaxLongActionBytes limits one that also has a Replacement or excerpts. No action is longer.
	MaxLongActionBytes = MaxSplitBytes + ethtx.MaxBytes + MaxExcerptBytes
)

// A Split offers proof that a bound transaction is in a final block, though no statement promised it with its bundle
// and on its terms. Its JSON is the parameter of keelhaul_reportSplit.
type Split struct {
	// Tx is the signed transaction, which is at Position in block BlockNumber of its chain.
	Tx          hexutil.Bytes  `json:"tx"`
	BlockNumber hexutil.Uint64 `json:"blockNumber"`
	Position    hexutil.Uint64 `json:"position"`
	// Bundle is the packed promise.Bundle to which Tx is bound.
	Bundle hexutil.Bytes `json:"bundle"`
	// OtherTx is a transaction that the statement has in place of one of the bundle's. It is needed only if that is the
	// statement's one flaw, because the record holds just the hashes of transactions.
	// With a Replacement, it is instead the leg of the bundle that was left out.
	OtherTx hexutil.Bytes `json:"otherTx,omitempty"`
	// Replacement has taken the nonce of OtherTx. It is needed only if an override may have lost the statement of Tx.
	Replacement *IncludedTx `json:"replacement,omitempty" rlp:"optional"`
}

// An IncludedTx is a signed transaction, with its position in a final block of its chain.
type IncludedTx struct {
	Tx          hexutil.Bytes  `json:"tx"`
	BlockNumber hexutil.Uint64 `json:"blockNumber"`
	Position    hexutil.Uint64 `json:"position"`
}

// UnmarshalJSON refuses an unknown field.
func (s *Split) UnmarshalJSON(text []byte) error {
	type fields Split
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	return decoder.Decode((*fields)(s))
}
