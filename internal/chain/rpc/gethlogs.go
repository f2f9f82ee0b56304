package rpc

import (
	"context"
	"encoding/json"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"github.com/keelhaul/keelhaul/internal/chain/geth"
	"github.com/keelhaul/keelhaul/internal/chain/history"
	apitypes "github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/promise"
)

// geth's search of logs bounds nothing, cannot stop within a block, and takes time that is quadratic in a block's logs.
// So it gets a range in parts that can have only so many. The chain itself searches a block that may have more than
// denseLogs, in that block's encoded receipts.

const (
	// A search ends at the next block once it has reached one of these.
	maxLogs       = 10_000
	maxLogBlocks  = 100_000
	maxSearchTime = 3 * time.Second

	denseLogs   = 8_000
	logsPerPart = 40_000
	// dataPerLog is how many bytes of logs' data count as one more log, since their hex is as long as an empty log.
	dataPerLog = 200
	// receiptsTimeout limits the reading of a block's receipts. That goes on if the client leaves, so that a block which
	// takes longer than any client waits is there for the next call.
	receiptsTimeout = 15 * time.Second
	// keptReceipts is for how many blocks the receipts are kept, for the next page and the next subscriber.
	keptReceipts = 3
)

// A logSearch is a logQuery with what it has found so far.
type logSearch struct {
	*gethReads
	logQuery
	apitypes.FilterChanges
	bytes int // of Results
}

// searchLogs is api.findLogs.
func (r *gethReads) searchLogs(ctx context.Context, q logQuery) (apitypes.FilterChanges, error) {
	s, began := &logSearch{gethReads: r, logQuery: q, FilterChanges: noChanges(q.from)}, time.Now()
	if s.Next.Block == 0 {
		s.Next = apitypes.LogPlace{Block: 1}
	}
	s.to = min(s.to, s.Next.Block+maxLogBlocks-1)
	for s.Next.Block <= s.to && len(s.Results) < maxLogs && s.bytes < s.maxBytes && time.Since(began) < maxSearchTime {
		if err := s.searchPart(ctx); err != nil {
			return s.FilterChanges, err
		}
	}
	return s.FilterChanges, nil
}

// searchPart searches one dense block, or some blocks up to the next dense one.
func (s *logSearch) searchPart(ctx context.Context) error {
	end, sum, mayMatch := s.Next.Block, uint64(0), s.BloomTest()
	for began := time.Now(); end <= s.to && sum < logsPerPart && time.Since(began) < maxSearchTime; end++ {
		b, err := s.sealedBlock(ctx, end)
		if err != nil {
			return err
		}
		if b.Header.GasUsed == 0 {
			continue
		}
		fairqueue.Of(ctx).Yield()
		header, err := evm.Decode(b.Header.Executed)
		if err != nil {
			return err
		}
		if !mayMatch(&header.Bloom) {
			continue
		}
		count, isFirst := s.mostLogs(b), end == s.Next.Block
		if isFirst && (count > denseLogs || s.Next.Index > 0) {
			return s.costly.Do(ctx, func() error { return s.searchReceipts(ctx, b, header.Time) })
		}
		if count > denseLogs {
			break
		}
		sum += count
	}
	if sum == 0 {
		s.Next = apitypes.LogPlace{Block: end}
		return nil
	}
	return inEngine(ctx, s.costly, func(ctx context.Context) error { return s.searchInGeth(ctx, end) })
}

// mostLogs returns about how many logs a block can have, which has some.
func (r *gethReads) mostLogs(b *history.Block) uint64 {
	if count, found := r.logCounts.Get(b.Hash); found {
		return count
	}
	return 1 + (b.Header.GasUsed-min(b.Header.GasUsed, b.Positions()*params.TxGas))/params.LogGas
}

func (s *logSearch) add(log json.RawMessage) {
	s.Results, s.bytes = append(s.Results, log), s.bytes+len(log)
}

// searchInGeth searches the blocks before end, until the results take maxBytes.
func (s *logSearch) searchInGeth(ctx context.Context, end promise.BlockNumber) error {
	filter := s.Filter()
	filter["fromBlock"], filter["toBlock"] = hexutil.Uint64(s.Next.Block), hexutil.Uint64(end-1)
	result, err := s.readBlocks(ctx, s.Next.Block, end-1, "eth_getLogs", filter)
	if err != nil {
		return err
	}
	var found []json.RawMessage
	err = json.Unmarshal(result, &found)
	for _, log := range found {
		if s.bytes >= s.maxBytes {
			var place struct{ BlockNumber, LogIndex hexutil.Uint64 }
			err := json.Unmarshal(log, &place)
			s.Next = apitypes.LogPlace{Block: promise.BlockNumber(place.BlockNumber), Index: uint(place.LogIndex)}
			return err
		}
		s.add(log)
	}
	s.Next = apitypes.LogPlace{Block: end}
	return err
}

// searchReceipts searches the rest of one block, until the results take maxBytes.
func (s *logSearch) searchReceipts(ctx context.Context, b *history.Block, blockTime uint64) error {
	receipts, err := s.receiptsOf(ctx, b)
	if err != nil {
		return err
	}
	hashes, err := s.hashesOf(ctx, b)
	if err != nil {
		return err
	}
	for position, kept := range receipts {
		if kept.endIndex <= s.Next.Index {
			continue
		}
		var receipt types.Receipt
		if err := receipt.UnmarshalBinary(kept.encoded); err != nil {
			return err
		}
		for _, log := range receipt.Logs[len(receipt.Logs)-int(kept.endIndex-s.Next.Index):] {
			if s.bytes >= s.maxBytes {
				return nil
			}
			if s.Matches(log) {
				log.BlockNumber, log.BlockHash, log.BlockTimestamp = uint64(b.Header.Number), b.Hash, blockTime
				log.TxHash, log.TxIndex, log.Index = hashes[position], uint(position), s.Next.Index
				encoded, _ := log.MarshalJSON() // It cannot fail.
				s.add(encoded)
			}
			s.Next.Index++
		}
		fairqueue.Of(ctx).Yield()
	}
	s.Next = apitypes.LogPlace{Block: b.Header.Number + 1}
	return nil
}

// An encodedReceipt is a transaction's receipt, with the index in its block that follows its last log.
type encodedReceipt struct {
	encoded  []byte
	endIndex uint
}

// receiptsOf returns the receipts of a shown block, by position.
func (r *gethReads) receiptsOf(ctx context.Context, b *history.Block) (receipts []encodedReceipt, err error) {
	if kept, found := r.receipts.Get(b.Hash); found {
		return kept, nil
	}
	reading, cancel := context.WithTimeout(context.WithoutCancel(ctx), receiptsTimeout)
	defer cancel()
	var all []hexutil.Bytes
	fairqueue.Wait(ctx, func() {
		all, err = r.client.Receipts(reading, geth.BlockID{Number: hexutil.Uint64(b.Header.Number), Hash: b.Hash})
	})
	if err != nil {
		if first, err := r.firstKept(ctx); err == nil && b.Header.Number < first {
			return nil, refusal.Pruned.Because("block %d", b.Header.Number)
		}
		return nil, r.errGethAway()
	}
	var count, bytes uint
	for _, encoded := range all {
		var receipt types.Receipt
		if err := receipt.UnmarshalBinary(encoded); err != nil {
			return nil, err
		}
		count += uint(len(receipt.Logs))
		for _, log := range receipt.Logs {
			bytes += uint(len(log.Data))
		}
		receipts = append(receipts, encodedReceipt{encoded, count})
	}
	r.receipts.Add(b.Hash, receipts)
	r.logCounts.Add(b.Hash, uint64(count+bytes/dataPerLog))
	return receipts, nil
}
