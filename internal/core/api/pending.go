package api

import (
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
