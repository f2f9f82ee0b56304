package api

import (
	"encoding/json"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
)

// A PendingLog is a log of a promised leg whose block is not shown yet. It has Ethereum's form, and no block's hash.
type PendingLog struct {
	Address          common.Address `json:"address"`
	Topics           []common.Hash  `json:"topics"`
	Data             hexutil.Bytes  `json:"data"`
	BlockHash        *common.Hash   `json:"blockHash"`
	BlockNumber      hexutil.Uint64 `json:"blockNumber"`
	BlockTimestamp   hexutil.Uint64 `json:"blockTimestamp"`
	TransactionHash  common.Hash    `json:"transactionHash"`
	TransactionIndex hexutil.Uint   `json:"transactionIndex"`
	LogIndex         hexutil.Uint   `json:"logIndex"`
	Removed          bool           `json:"removed"`
}

// PendingLogOf returns a log without its block's hash.
func PendingLogOf(l *types.Log) PendingLog {
	return PendingLog{
		Address: l.Address, Topics: append([]common.Hash{}, l.Topics...), Data: l.Data,
		BlockNumber: hexutil.Uint64(l.BlockNumber), BlockTimestamp: hexutil.Uint64(l.BlockTimestamp),
		TransactionHash: l.TxHash, TransactionIndex: hexutil.Uint(l.TxIndex), LogIndex: hexutil.Uint(l.Index),
	}
}

// A LegResult is what a promised leg has done, before its block is final. Nobody signs it.
type LegResult struct {
	Stage           string          `json:"stage"` // always "pending"
	Status          hexutil.Uint64  `json:"status"`
	GasUsed         hexutil.Uint64  `json:"gasUsed"`
	Logs            []PendingLog    `json:"logs"`
	ContractAddress *common.Address `json:"contractAddress,omitzero"`
	// These too are as in Ethereum's receipt.
	Type              hexutil.Uint64  `json:"type"`
	From              common.Address  `json:"from"`
	To                *common.Address `json:"to"`
	EffectiveGasPrice *hexutil.Big    `json:"effectiveGasPrice"`
	CumulativeGasUsed hexutil.Uint64  `json:"cumulativeGasUsed"`
	// Error says why a leg has failed, in geth's words. RevertData is what its contract has returned then.
	Error      string        `json:"error,omitzero"`
	RevertData hexutil.Bytes `json:"revertData,omitempty"`
}

// MaxResultBytes is about the size in JSON beyond which a leg gets no LegResult.
const MaxResultBytes = 64 << 10

// MaxResultsPerCall is for how many legs one call of keelhaul_getResults may ask.
const MaxResultsPerCall = 256

// An EarlyResult is a node's answer for one leg in keelhaul_getResults.
type EarlyResult struct {
	// IsKnown is false while the leg may still get a result.
	IsKnown bool `json:"isKnown"`
	// Result is a LegResult, or is empty if the leg gets none.
	Result json.RawMessage `json:"result,omitempty"`
}
