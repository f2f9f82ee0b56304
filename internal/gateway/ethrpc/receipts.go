package ethrpc

import (
	"context"
	"encoding/json"
	"errors"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
	"github.com/keelhaul/keelhaul/promise"
)

// maxReceiptHashes is the most transactions that a subscription to receipts may name. go-ethereum has the same limit.
const maxReceiptHashes = 200

// A receiptFilter is the parameter of a subscription to receipts. Without hashes it selects all.
type receiptFilter struct{ TransactionHashes []common.Hash }

// A receiptStream reads receipts one by one, since those of a block can be tens of megabytes.
type receiptStream struct {
	*endpoint
	// start is the latest block at the time of subscribing.
	start hexutil.Uint64
	// block is being read. Of its count transactions, those before next have been given.
	block, next, count hexutil.Uint64
	// voids has a bit for each of its void positions. It is nil until a position has had no transaction.
	voids *big.Int
	// sought has the named transactions that may yet come, of which block has been asked for the first few.
	sought []common.Hash
	asked  int
}

// followReceipts makes a stream give the receipts in the blocks after the latest, each in a list of its own.
func (e *endpoint) followReceipts(ctx context.Context, stream *jsonrpc.Stream, hashes []common.Hash) error {
	if len(hashes) > maxReceiptHashes {
		return refusal.Malformed.Because("name at most %d transactions", maxReceiptHashes)
	}
	slices.SortFunc(hashes, common.Hash.Cmp)
	s := &receiptStream{endpoint: e, sought: slices.Compact(hashes)}
	s.asked, stream.Next = len(s.sought), s.nextOfAll
	if len(hashes) > 0 {
		stream.Next = s.nextSought
	}
	err := e.read(ctx, callTimeout, &s.start, "eth_blockNumber")
	s.block = s.start
	return err
}

func (s *receiptStream) nextOfAll(ctx context.Context) ([]json.RawMessage, error) {
	if s.next == s.count {
		return nil, s.advance(ctx)
	}
	if s.voids != nil && s.voids.Bit(int(s.next)) == 1 {
		s.next++
		return nil, nil
	}
	var tx *struct{ Hash common.Hash }
	if err := s.readInTurn(ctx, &tx, "eth_getTransactionByBlockNumberAndIndex", s.block, s.next); err != nil {
		return nil, err
	}
	if tx == nil && s.voids == nil {
		return nil, s.findVoids(ctx)
	}
	if tx != nil {
		results, block, err := s.receiptOf(ctx, tx.Hash)
		if err != nil || block == s.block {
			s.next++
			return results, err
		}
	}
	fairqueue.Wait(ctx, func() { rpcclient.Sleep(ctx, minPollInterval) }) // The chain's other node has answered, and is behind.
	return nil, ctx.Err()
}

// findVoids notes the block's void positions, unless a node answers that is behind.
func (s *receiptStream) findVoids(ctx context.Context) error {
	var block *struct{ Transactions []common.Hash }
	if err := s.readInTurn(ctx, &block, "eth_getBlockByNumber", s.block, false); err != nil || block == nil {
		return err
	}
	s.voids = new(big.Int)
	for position, hash := range block.Transactions {
		if hash == (common.Hash{}) {
			s.voids.SetBit(s.voids, position, 1)
		}
	}
	return nil
}

func (s *receiptStream) nextSought(ctx context.Context) ([]json.RawMessage, error) {
	if len(s.sought) == 0 {
		return noResults(ctx)
	}
	if s.asked == len(s.sought) {
		return nil, s.advance(ctx)
	}
	results, block, err := s.receiptOf(ctx, s.sought[s.asked])
	if errors.Is(err, refusal.Pruned) { // Either it is older than the stream, or the chain's index has a gap, and it may yet land.
		s.asked++
		_, err = s.awaitHeader(ctx, promise.BlockNumber(s.block))
		return nil, err
	}
	if block == 0 || block > s.block {
		s.asked++
	} else {
		s.sought = slices.Delete(s.sought, s.asked, s.asked+1)
	}
	if block <= s.start || block > s.block {
		return nil, err
	}
	return results, err
}

// advance waits for the next block.
func (s *receiptStream) advance(ctx context.Context) error {
	s.block, s.next, s.asked, s.voids = s.block+1, 0, 0, nil
	_, err := s.awaitHeader(ctx, promise.BlockNumber(s.block))
	for err == nil {
		var count *hexutil.Uint64 // It is nil if the chain's other node answers, and is behind.
		if err = s.readInTurn(ctx, &count, "eth_getBlockTransactionCountByNumber", s.block); count != nil {
			s.count = *count
			break
		}
	}
	return err
}

// receiptOf returns the notification of a transaction's receipt, and its block, which is 0 if it has not landed.
func (s *receiptStream) receiptOf(ctx context.Context, hash common.Hash) ([]json.RawMessage, hexutil.Uint64, error) {
	var receipt json.RawMessage
	if err := s.readInTurn(ctx, &receipt, "eth_getTransactionReceipt", hash); err != nil || receipt == nil {
		return nil, 0, err
	}
	var landed struct{ BlockNumber hexutil.Uint64 }
	err := json.Unmarshal(receipt, &landed)
	return []json.RawMessage{json.RawMessage("[" + string(receipt) + "]")}, landed.BlockNumber, err
}

// readInTurn reads within the client's rate for receipts, and outlasts an outage of the chain.
func (s *receiptStream) readInTurn(ctx context.Context, result any, method string, params ...any) error {
	for backoff := minPollInterval; ctx.Err() == nil; backoff = min(2*backoff, maxPollInterval) {
		if ratelimit.Of(ctx).Spend(ratelimit.ForReceipts) {
			if err := s.read(ctx, callTimeout, result, method, params...); !isOutage(err) {
				return err
			}
		}
		fairqueue.Wait(ctx, func() { rpcclient.Sleep(ctx, backoff) })
	}
	return ctx.Err()
}
