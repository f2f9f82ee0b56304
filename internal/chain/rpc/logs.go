package rpc

import (
	"context"
	"encoding/json"
	"fmt"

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

// bindLogFilter returns the one parameter of a call, if it is a well-formed log filter.
func bindLogFilter(p jsonrpc.Params) (f logFilter, err error) {
	if err := p.Bind(&f); err != nil {
		return f, err
	}
	switch {
	case f.BlockHash != nil && (f.FromBlock != nil || f.ToBlock != nil):
		return f, refusal.Malformed.Because("give either blockHash, or fromBlock and toBlock")
	case !f.FromBlock.isNumberOrName() || !f.ToBlock.isNumberOrName():
		return f, errNotANumber
	}
	return f, f.Check()
}

// readLogFilter is bindLogFilter for a filter of shown blocks.
func readLogFilter(p jsonrpc.Params) (logFilter, error) {
	f, err := bindLogFilter(p)
	if err == nil && (f.FromBlock.isPending() || f.ToBlock.isPending()) {
		err = errNoPendingLogs
	}
	return f, err
}

var errNoPendingLogs = refusal.Malformed.Because(`only eth_getLogs on an EVM chain has pending logs, if toBlock is "pending"; use "latest"`)

func errReversedRange(from, to promise.BlockNumber) error {
	return refusal.Malformed.Because("fromBlock, %d, is after toBlock, %d", from, to)
}

// A logQuery asks for the logs of some shown blocks.
type logQuery struct {
	apitypes.LogCriteria
	from     apitypes.LogPlace
	to       promise.BlockNumber
	maxBytes int // once the logs take that much, the search stops even within a block
}

// maxLogBytes bounds the logs of eth_getLogs, which has no way to ask for a part of a block.
const maxLogBytes = 48 << 20

// findLogs returns the first logs of a query, and the place at which it has stopped.
func (a *api) findLogs(ctx context.Context, q logQuery) (apitypes.FilterChanges, error) {
	if a.geth == nil || q.from.Block > q.to {
		return noChanges(apitypes.LogPlace{Block: q.to + 1}), nil
	}
	return a.geth.searchLogs(ctx, q)
}

// logs answers eth_getLogs. A block that it names by number must be shown, because a later one could still get logs.
func (a *api) logs(ctx context.Context, p jsonrpc.Params) (any, error) {
	f, err := bindLogFilter(p)
	switch {
	case err != nil:
		return nil, err
	case f.ToBlock.isPending() && a.geth != nil:
		return a.geth.logsThroughPending(ctx, &f)
	case f.FromBlock.isPending() || f.ToBlock.isPending():
		return nil, errNoPendingLogs
	}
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
	return a.logsOfShown(ctx, &f, from, to)
}

// logsOfShown returns all logs that a filter selects in some shown blocks.
func (a *api) logsOfShown(ctx context.Context, f *logFilter, from, to promise.BlockNumber) ([]json.RawMessage, error) {
	found, err := a.findLogs(ctx, logQuery{f.LogCriteria, apitypes.LogPlace{Block: from}, to, maxLogBytes})
	if err == nil && found.Next.Block <= to {
		return nil, errTooManyLogs(from, found.Next.Block)
	}
	return found.Results, err
}

// errTooManyLogs refuses a search that has covered only the blocks before end. Indexers look for its words, and take the
// range from them.
func errTooManyLogs(from, end promise.BlockNumber) error {
	detail := fmt.Sprintf("query returned more than %d results, or block range too large. Try with this block range [%#x, %#x].",
		maxLogs, uint64(from), uint64(end-1))
	if end == from {
		detail = fmt.Sprintf("block %d alone has too many such logs; name fewer addresses or topics, or read its "+
			"transactions' receipts one by one", from)
	}
	return &refusal.Error{Reason: refusal.TooLarge, Detail: detail, OmitsAdvice: true}
}
