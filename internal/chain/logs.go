package chain

import (
	"context"
	"encoding/json"

	"github.com/ethereum/go-ethereum/common"

	apitypes "github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/promise"
)

// A logFilter is the parameter of eth_getLogs and eth_newFilter.
type logFilter struct {
	apitypes.LogCriteria
	FromBlock, ToBlock *blockTag
	BlockHash          *common.Hash
}

// readLogFilter returns the one parameter of a call, if it is a well-formed log filter.
func readLogFilter(p jsonrpc.Params) (f logFilter, err error) {
	if err := p.Bind(&f); err != nil {
		return f, err
	}
	switch {
	case f.BlockHash != nil && (f.FromBlock != nil || f.ToBlock != nil):
		return f, refusal.Malformed.Because("give either blockHash, or fromBlock and toBlock")
	case !f.FromBlock.isNumberOrName() || !f.ToBlock.isNumberOrName():
		return f, errNotANumber
	case f.FromBlock.isPending() || f.ToBlock.isPending():
		return f, refusal.Malformed.Because(`a pending block has no logs; use "latest"`)
	}
	return f, f.Check()
}

func errReversedRange(from, to promise.BlockNumber) error {
	return refusal.Malformed.Because("fromBlock, %d, is after toBlock, %d", from, to)
}

// A logQuery asks for the logs of some shown blocks.
type logQuery struct {
	apitypes.LogCriteria
	from, to promise.BlockNumber
}

// findLogs returns the logs of the first blocks of a query, and the block at which it has stopped.
func (a *api) findLogs(ctx context.Context, q logQuery) (logs []json.RawMessage, next promise.BlockNumber, err error) {
	if a.geth == nil {
		return []json.RawMessage{}, q.to + 1, nil
	}
	return a.geth.searchLogs(ctx, q)
}

// logs answers eth_getLogs.
func (a *api) logs(ctx context.Context, p jsonrpc.Params) (any, error) {
	f, err := readLogFilter(p)
	if err != nil {
		return nil, err
	}
	return a.allLogs(ctx, &f)
}

// allLogs returns the logs of a filter. Its blocks must be shown, because a later one could still get logs.
func (a *api) allLogs(ctx context.Context, f *logFilter) (any, error) {
	first, last := f.FromBlock, f.ToBlock
	if f.BlockHash != nil {
		first, last = &blockTag{hash: f.BlockHash}, &blockTag{hash: f.BlockHash}
	}
	from, err := a.resolveShown(ctx, first)
	if err != nil {
		return nil, err
	}
	to, err := a.resolveShown(ctx, last)
	if err != nil {
		return nil, err
	}
	if from > to {
		return nil, errReversedRange(from, to)
	}
	logs, next, err := a.findLogs(ctx, logQuery{f.LogCriteria, from, to})
	if err == nil && next <= to {
		return nil, refusal.TooLarge.Because("the range has too many blocks or logs; ask for blocks %d to %d", from, next-1)
	}
	return logs, err
}

// newLogs returns a filter's logs in the blocks after reported, and the last block that it has covered.
func (a *api) newLogs(ctx context.Context, f *logFilter, reported promise.BlockNumber, h heads) (any, promise.BlockNumber, error) {
	q := logQuery{f.LogCriteria, reported + 1, h.latest}
	if f.ToBlock.isFinalHead() {
		q.to = h.final
	}
	if f.FromBlock != nil {
		q.from = max(q.from, f.FromBlock.number)
	}
	if f.ToBlock != nil && f.ToBlock.name == "" {
		q.to = min(q.to, f.ToBlock.number)
	}
	logs, next, err := a.findLogs(ctx, q)
	return logs, max(reported, next-1), err
}
