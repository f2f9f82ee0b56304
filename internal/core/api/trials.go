package api

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
)

// A TriedBundle is the result of eth_callBundle. It has the form of Flashbots', whose amounts are wei in decimal.
type TriedBundle struct {
	BundleHash     common.Hash `json:"bundleHash"`
	BundleGasPrice string      `json:"bundleGasPrice"`
	CoinbasePayments
	TotalGasUsed uint64    `json:"totalGasUsed"`
	Results      []TriedTx `json:"results"`
	// StateBlockNumber is the last block of the state on which the bundle has run. At "pending", that state has only the first
	// StateLegs of it.
	StateBlockNumber uint64  `json:"stateBlockNumber"`
	StateLegs        *uint32 `json:"stateLegs,omitzero"`
	// BlockNumber is the block in which the bundle has run.
	BlockNumber uint64 `json:"blockNumber"`
	// LoggedBy has the first contracts that have logged something, up to MaxLoggers.
	LoggedBy []common.Address `json:"loggedBy,omitempty"`
}

// MaxLoggers bounds TriedBundle.LoggedBy.
const MaxLoggers = 64

// CoinbasePayments is what some transactions have paid the coinbase: in all, as tips, and otherwise.
type CoinbasePayments struct {
	CoinbaseDiff      string `json:"coinbaseDiff"`
	GasFees           string `json:"gasFees"`
	EthSentToCoinbase string `json:"ethSentToCoinbase"`
}

// A TriedTx is one transaction of a TriedBundle.
type TriedTx struct {
	TxHash      common.Hash     `json:"txHash"`
	FromAddress common.Address  `json:"fromAddress"`
	ToAddress   *common.Address `json:"toAddress"`
	GasUsed     uint64          `json:"gasUsed"`
	GasPrice    string          `json:"gasPrice"`
	CoinbasePayments
	// Value is what the transaction returns, unless it fails.
	Value *hexutil.Bytes `json:"value,omitzero"`
	Failure
}

// A Failure says why a transaction fails in the EVM, in geth's words, and what its contract returns then. It is zero otherwise.
type Failure struct {
	Error      string        `json:"error,omitzero"`
	RevertData hexutil.Bytes `json:"revert,omitempty"`
}

// MaxEstimatedCalls is how many calls keelhaul_estimateCalls takes.
const MaxEstimatedCalls = 4096

// A PlannedCall is one of the transactions of keelhaul_estimateCalls. One that has Gas is only run, for the sake of those after it.
type PlannedCall struct {
	To    *common.Address `json:"to"`
	Value hexutil.U256    `json:"value"`
	Data  hexutil.Bytes   `json:"data,omitempty"`
	Gas   hexutil.Uint64  `json:"gas,omitzero"`
}

// NeedsPending reports whether a call must be estimated after all promised legs. A payment without data needs those only
// if its recipient has code, or may get some.
func (c PlannedCall) NeedsPending() bool { return len(c.Data) > 0 }

// An Estimate is the gas limit with which to sign a PlannedCall, or else why the call fails with any.
type Estimate struct {
	Gas hexutil.Uint64 `json:"gas,omitzero"`
	Failure
}

// An UnfitLegs is the failure of a trial whose chain has answered that a leg cannot run, as for its nonce or its funds. Unlike an
// outage, it is not worth waiting out. Refusal is what the client is told if the book has no better reason.
type UnfitLegs struct{ Refusal error }

func (u UnfitLegs) Error() string { return u.Refusal.Error() }

func (u UnfitLegs) Unwrap() error { return u.Refusal }
