package record

import (
	"bytes"
	"encoding/json"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
)

// MaxSplitBytes limits an encoded action with a Split, which may hold two whole transactions.
const MaxSplitBytes = MaxActionBytes + 2*ethtx.MaxBytes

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
	OtherTx hexutil.Bytes `json:"otherTx,omitempty"`
}

// UnmarshalJSON refuses an unknown field.
func (s *Split) UnmarshalJSON(text []byte) error {
	type fields Split
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	return decoder.Decode((*fields)(s))
}
