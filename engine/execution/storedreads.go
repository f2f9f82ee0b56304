package execution

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/eth"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/keelhaul/keelhaul/internal/core/evm/engineapi"
)

// storedMethods are the library's methods that can read one storedBlock.
var storedMethods = []string{
	"GetBlockByNumber", "GetBlockTransactionCountByNumber", "GetTransactionByBlockNumberAndIndex", "GetUncleCountByBlockNumber",
	"GetUncleByBlockNumberAndIndex", "GetTransactionByHash", "GetRawTransactionByHash", "GetTransactionReceipt",
}

// These are about the sizes in JSON, beside two digits for each stored byte.
const hashJSON, txJSON, receiptJSON, logJSON = 69, 500, 1000, 315

// Locate implements engineapi.MethodLocate.
func (r *Reads) Locate(hash common.Hash) *hexutil.Uint64 {
	if number, isBlock := rawdb.ReadHeaderNumber(r.engine.db, hash); isBlock {
		return (*hexutil.Uint64)(&number)
	}
	return (*hexutil.Uint64)(rawdb.ReadTxLookupEntry(r.engine.db, hash))
}

// ReadStored implements engineapi.MethodReadStored.
func (r *Reads) ReadStored(ctx context.Context, read engineapi.StoredRead) (any, error) {
	b, err := r.engine.storedBlock(read.Number, read.Hash)
	if err != nil {
		return nil, notReadyError{err}
	}
	backend := storedBackend{r.backend, b}
	first, end := 0, len(b.receipts) // the positions that the answer has
	if read.Tx != nil {
		position, found := b.positions[*read.Tx]
		if !found {
			return nil, nil
		}
		first, end = position, position+1
	}
	isWhole := read.Method == "eth_getBlockByNumber" && len(read.Params) > 1 && string(read.Params[1]) == "true"
	if bytes := b.answerBytes(read.Method, isWhole, first, end); bytes > read.RoomBytes {
		return nil, needsRoomError(bytes)
	}
	switch {
	case read.Method == "eth_getBlockReceipts":
		return r.blockReceipts(ctx, backend)
	case isWhole: // The library would recover the senders even after the client has left.
		for i := 0; i < end && ctx.Err() == nil; i++ {
			_, _ = types.Sender(b.signer, b.Transactions()[i]) // A block has no transaction without one.
		}
	}
	method, found := r.storedMethods[read.Method]
	if !found {
		return nil, fmt.Errorf("%s reads no stored block", read.Method)
	}
	if err := ctx.Err(); err != nil {
		return nil, notReadyError{err}
	}
	return method.callWith(ctx, backend, read.Params)
}

// answerBytes returns about the size of a method's answer for some positions, unless that is as small as one transaction.
func (b *storedBlock) answerBytes(method string, isWhole bool, first, end int) (bytes int) {
	switch {
	case method == "eth_getBlockReceipts", method == "eth_getTransactionReceipt":
		for _, receipt := range b.receipts[first:end] {
			bytes += receiptJSON + receipt.logs*logJSON + 2*len(receipt.encoded)
		}
	case isWhole:
		bytes = end*txJSON + 2*int(b.Size())
	case method == "eth_getBlockByNumber":
		bytes = end * hashJSON
	}
	return bytes
}

// blockReceipts decodes one receipt at a time, and stops once its client has left.
func (r *Reads) blockReceipts(ctx context.Context, backend storedBackend) (json.RawMessage, error) {
	list := []byte{'['}
	for position, tx := range backend.block.Transactions() {
		if err := ctx.Err(); err != nil {
			return nil, notReadyError{err}
		}
		receipt, err := r.storedMethods["eth_getTransactionReceipt"].callWith(ctx, backend, []json.RawMessage{fmt.Appendf(nil, "%q", tx.Hash().Hex())})
		if err != nil {
			return nil, err
		}
		encoded, err := json.Marshal(receipt)
		if err != nil {
			return nil, err
		}
		if position > 0 {
			list = append(list, ',')
		}
		list = append(list, encoded...)
	}
	return append(list, ']'), nil
}

// RawReceipts implements engineapi.MethodRawReceipts.
func (r *Reads) RawReceipts(number hexutil.Uint64, hash common.Hash) ([]hexutil.Bytes, error) {
	b, err := r.engine.storedBlock(uint64(number), hash)
	if err != nil {
		return nil, notReadyError{err}
	}
	list := make([]hexutil.Bytes, len(b.receipts))
	for position := range list {
		receipt, err := b.receipt(position)
		if err == nil {
			list[position], err = receipt.MarshalBinary()
		}
		if err != nil {
			return nil, err
		}
	}
	return list, nil
}

// A storedBackend is the library's backend, but has only one block.
type storedBackend struct {
	*eth.EthAPIBackend
	block *storedBlock
}

func (b storedBackend) BlockByNumber(context.Context, rpc.BlockNumber) (*types.Block, error) {
	return b.block.Block, nil
}

func (b storedBackend) HeaderByHash(context.Context, common.Hash) (*types.Header, error) {
	return b.block.Header(), nil
}

func (b storedBackend) GetCanonicalTransaction(hash common.Hash) (found bool, _ *types.Transaction, block common.Hash, number, index uint64) {
	position, found := b.block.positions[hash]
	if !found {
		return false, nil, block, 0, 0
	}
	return true, b.block.Transactions()[position], b.block.Hash(), b.block.NumberU64(), uint64(position)
}

func (b storedBackend) GetCanonicalReceipt(_ *types.Transaction, _ common.Hash, _, index uint64) (*types.Receipt, error) {
	return b.block.receipt(int(index))
}

// A needsRoomError is the size of an answer that exceeds the room for it.
type needsRoomError int

func (e needsRoomError) Error() string  { return fmt.Sprintf("the answer has about %d bytes", int(e)) }
func (needsRoomError) ErrorCode() int   { return engineapi.CodeNeedsRoom }
func (e needsRoomError) ErrorData() any { return int(e) }
