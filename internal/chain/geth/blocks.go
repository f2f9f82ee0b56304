package geth

import (
	"context"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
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

// hexList never returns nil. For null, geth would build a block from its own pool.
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

// Build executes exactly b's transactions on top of geth's head, and completes b's header. geth keeps nothing of it.
func (c Client) Build(ctx context.Context, b Block) error {
	h := b.Header
	attributes := object{
		"timestamp": hexutil.Uint64(h.Time), "prevRandao": h.MixDigest, "suggestedFeeRecipient": h.Coinbase,
		"withdrawals": b.Withdrawals, "parentBeaconBlockRoot": h.ParentBeaconRoot,
	}
	var built struct {
		ExecutionPayload struct {
			BlockHash, StateRoot, ReceiptsRoot common.Hash
			LogsBloom                          types.Bloom
			GasUsed                            hexutil.Uint64
		}
	}
	err := c.callLocally(ctx, &built, "testing_buildBlockV1", h.ParentHash, attributes, hexList(b.Txs), hexutil.Bytes(h.Extra))
	if err != nil {
		return err
	}
	p := &built.ExecutionPayload
	h.Root, h.ReceiptHash, h.Bloom, h.GasUsed = p.StateRoot, p.ReceiptsRoot, p.LogsBloom, uint64(p.GasUsed)
	if h.Hash() != p.BlockHash {
		return errors.New("geth has built a block with other settings; start it with `keelhaul engine`")
	}
	return nil
}

// Import has geth check and store a block whose parent it holds, and makes the block its head.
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

type payloadStatus struct{ Status, ValidationError string }

func (s *payloadStatus) check() error {
	if s.Status != "VALID" {
		return fmt.Errorf("geth answers %s %s", s.Status, s.ValidationError)
	}
	return nil
}
