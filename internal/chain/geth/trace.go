package geth

import (
	"context"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/holiman/uint256"
)

// BalanceChanges returns by how much a block's transactions change each balance, modulo 2^256. geth needs only the block's parent, so
// this can run beside Import.
func (c Client) BalanceChanges(ctx context.Context, b Block) (map[common.Address]uint256.Int, error) {
	changes := map[common.Address]uint256.Int{}
	if len(b.Txs) == 0 {
		return changes, nil
	}
	// Pre lacks an account that was empty, and Post lacks a balance that is unchanged.
	var traces []struct {
		Error  string
		Result struct {
			Pre  map[common.Address]struct{ Balance hexutil.U256 }
			Post map[common.Address]struct{ Balance *hexutil.U256 }
		}
	}
	options := object{
		"tracer": "prestateTracer", "timeout": "1h",
		"tracerConfig": object{"diffMode": true, "disableCode": true, "disableStorage": true},
	}
	if err := c.callLocally(ctx, &traces, "debug_traceBlock", hexutil.Bytes(b.encode()), options); err != nil {
		return nil, err
	}
	for i, trace := range traces {
		if trace.Error != "" {
			return nil, fmt.Errorf("trace position %d: %s", i, trace.Error)
		}
		for address, after := range trace.Result.Post {
			if after.Balance != nil {
				sum, before := changes[address], uint256.Int(trace.Result.Pre[address].Balance)
				changes[address] = *sum.Add(&sum, (*uint256.Int)(after.Balance)).Sub(&sum, &before)
			}
		}
	}
	return changes, nil
}

// Receipts returns a block's receipts as its root covers them, which is a small part of their size in JSON.
func (c Client) Receipts(ctx context.Context, block common.Hash) (receipts []hexutil.Bytes, err error) {
	err = c.callLocally(ctx, &receipts, "debug_getRawReceipts", block)
	return receipts, err
}

// encode returns the block's RLP. There a legacy transaction is a list, and any other is a string.
func (b Block) encode() []byte {
	txs := make([]any, len(b.Txs))
	for i, tx := range b.Txs {
		if txs[i] = tx; tx[0] >= rlp.EmptyList[0] {
			txs[i] = rlp.RawValue(tx)
		}
	}
	encoded, _ := rlp.EncodeToBytes([]any{b.Header, txs, rlp.RawValue(rlp.EmptyList), b.Withdrawals}) // Nothing here can fail to encode.
	return encoded
}
