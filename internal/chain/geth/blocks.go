package geth

import (
	"context"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/internal/core/evm/engineapi"
)

// A BlockID names a block. Its JSON is a part of a header's.
type BlockID struct {
	Number hexutil.Uint64
	Hash   common.Hash
}

// A Block is a block of an EVM chain, which has no blobs or requests.
type Block struct {
	Header *types.Header
	Txs    [][]byte
	// Withdrawals must not be nil.
	Withdrawals types.Withdrawals
}

type object = map[string]any

// none is JSON's empty list.
var none = [0]int{}

func hexList(txs [][]byte) []hexutil.Bytes {
	list := make([]hexutil.Bytes, len(txs))
	for i, tx := range txs {
		list[i] = tx
	}
	return list
}

// BlockAt returns the block of geth's chain that a number or a tag names.
func (c Client) BlockAt(ctx context.Context, numberOrTag any) (id BlockID, err error) {
	err = c.Call(ctx, &id, "eth_getHeaderByNumber", numberOrTag)
	return id, err
}

// Import has stock geth check and store a block whose parent it holds, and makes the block its head.
func (c Client) Import(ctx context.Context, b Block) error {
	h := b.Header
	payload := object{
		"blockHash": h.Hash(), "parentHash": h.ParentHash, "feeRecipient": h.Coinbase, "stateRoot": h.Root,
		"receiptsRoot": h.ReceiptHash, "logsBloom": h.Bloom, "prevRandao": h.MixDigest,
		"blockNumber": (*hexutil.Big)(h.Number), "gasLimit": hexutil.Uint64(h.GasLimit),
		"gasUsed": hexutil.Uint64(h.GasUsed), "timestamp": hexutil.Uint64(h.Time), "extraData": hexutil.Bytes(h.Extra),
		"baseFeePerGas": (*hexutil.Big)(h.BaseFee), "transactions": hexList(b.Txs), "withdrawals": b.Withdrawals,
		"blobGasUsed": (*hexutil.Uint64)(h.BlobGasUsed), "excessBlobGas": (*hexutil.Uint64)(h.ExcessBlobGas),
	}
	var status payloadStatus
	if err := c.Call(ctx, &status, "engine_newPayloadV4", payload, none, h.ParentBeaconRoot, none); err != nil {
		return err
	}
	if err := status.check(); err != nil {
		return fmt.Errorf("import block %d: %w", h.Number, err)
	}
	return c.SetHead(ctx, h.Hash())
}

// SetHead makes a block that geth holds its head. It calls no block final, so that geth follows any later choice.
func (c Client) SetHead(ctx context.Context, hash common.Hash) error {
	choice := object{"headBlockHash": hash, "safeBlockHash": common.Hash{}, "finalizedBlockHash": common.Hash{}}
	var result struct{ PayloadStatus payloadStatus }
	if err := c.Call(ctx, &result, "engine_forkchoiceUpdatedV3", choice, nil); err != nil {
		return err
	}
	return result.PayloadStatus.check()
}

// Receipts returns a block's receipts as its root covers them, which is a small part of their size in JSON.
func (c Client) Receipts(ctx context.Context, block BlockID) (receipts []hexutil.Bytes, err error) {
	err = c.Call(ctx, &receipts, engineapi.MethodRawReceipts, block.Number, block.Hash)
	return receipts, err
}

type payloadStatus struct{ Status, ValidationError string }

func (s *payloadStatus) check() error {
	if s.Status != "VALID" {
		return fmt.Errorf("the engine answers %s %s", s.Status, s.ValidationError)
	}
	return nil
}
