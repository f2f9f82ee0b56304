package rpc

import (
	"cmp"
	"context"
	"encoding/json"
	"strconv"

	apitypes "github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/promise"
)

// This file answers Ethereum's methods for filters, and the two with which a gateway serves filters and subscriptions.
// apitypes.Filter explains how they share the work.

const (
	// maxFilterChanges is the most block hashes in one poll, and maxChangesBytes bounds its logs. The next poll gets the rest.
	maxFilterChanges = 1024
	maxChangesBytes  = 4 << 20
	// maxFilterBytes is more than the ID and the parameter of any filter that a chain makes.
	maxFilterBytes = 8 << 10
)

func (a *api) addFilter(f apitypes.Filter) string {
	id := jsonrpc.NewID()
	a.filters.Merge(id, &f)
	return id
}

// newLogFilter answers eth_newFilter.
func (a *api) newLogFilter(ctx context.Context, p jsonrpc.Params) (any, error) {
	f, err := readLogFilter(p)
	if err != nil {
		return nil, err
	}
	start, err := a.startOf(ctx, &f)
	if err != nil {
		return nil, err
	}
	if a.geth == nil { // No log can ever match.
		f = logFilter{}
	}
	logs, err := json.Marshal(&f)
	if err := cmp.Or(f.CheckKept(), err); err != nil {
		return nil, err
	}
	return a.addFilter(apitypes.Filter{Logs: logs, Next: start}), nil
}

// startOf returns where the changes of a new filter begin, which is where its present logs end. Its range may lie in the future.
func (a *api) startOf(ctx context.Context, f *logFilter) (apitypes.LogPlace, error) {
	h, err := a.currentHeads(ctx)
	from, isHead := f.FromBlock.among(h)
	if !isHead {
		from = f.FromBlock.number
	}
	if endsAtNumber := f.ToBlock != nil && f.ToBlock.name == ""; err == nil && endsAtNumber && from > f.ToBlock.number {
		err = errReversedRange(from, f.ToBlock.number)
	}
	return apitypes.LogPlace{Block: f.followedHead(h) + 1}, err
}

func (a *api) newPendingTransactionFilter(_ context.Context, p jsonrpc.Params) (any, error) {
	var full *bool
	if err := p.Bind(&full); err != nil {
		return nil, err
	}
	return a.addFilter(apitypes.Filter{}), nil
}

func (a *api) newBlockFilter(ctx context.Context, p jsonrpc.Params) (any, error) {
	if err := p.Bind(); err != nil {
		return nil, err
	}
	h, err := a.currentHeads(ctx)
	if err != nil {
		return nil, err
	}
	return a.addFilter(apitypes.Filter{Blocks: true, Next: apitypes.LogPlace{Block: h.latest + 1}}), nil
}

// changesOf returns the next changes of a filter, and changes nothing.
func (a *api) changesOf(ctx context.Context, f *apitypes.Filter) (apitypes.FilterChanges, error) {
	if f.Logs != nil {
		return a.newLogs(ctx, f)
	}
	changes := noChanges(f.Next)
	h, err := a.currentHeads(ctx)
	for next := &changes.Next.Block; f.Blocks && *next <= h.latest && len(changes.Results) < maxFilterChanges; *next++ {
		b, err := a.history.Block(*next)
		if err != nil {
			return changes, err
		}
		changes.Results = append(changes.Results, json.RawMessage(strconv.Quote(b.Hash.Hex())))
	}
	return changes, err
}

func noChanges(next apitypes.LogPlace) apitypes.FilterChanges {
	return apitypes.FilterChanges{Results: []json.RawMessage{}, Next: next}
}

// newLogs is changesOf for a filter of logs.
func (a *api) newLogs(ctx context.Context, kept *apitypes.Filter) (changes apitypes.FilterChanges, err error) {
	f, err := readLogFilter(jsonrpc.Params{kept.Logs})
	if err != nil {
		return changes, err
	}
	if kept.Next.Block == 0 {
		start, err := a.startOf(ctx, &f)
		return noChanges(start), err
	}
	h, err := a.currentHeads(ctx)
	head := f.followedHead(h)
	if err != nil || head < kept.Next.Block {
		return noChanges(kept.Next), err
	}
	q := logQuery{f.LogCriteria, kept.Next, f.lastBlock(h), maxChangesBytes}
	if f.FromBlock != nil && f.FromBlock.number > q.from.Block {
		q.from = apitypes.LogPlace{Block: f.FromBlock.number}
	}
	changes, err = a.findLogs(ctx, q)
	if changes.Next.Block > q.to {
		changes.Next = apitypes.LogPlace{Block: head + 1}
	}
	return changes, err
}

// followedHead returns the head with which a filter moves on.
func (f *logFilter) followedHead(h heads) promise.BlockNumber {
	if f.ToBlock.isFinalHead() {
		return h.final
	}
	return h.latest
}

// lastBlock returns the last block that may have changes for a filter now. A block that is named by its hash is not new.
func (f *logFilter) lastBlock(h heads) promise.BlockNumber {
	if f.BlockHash != nil {
		return 0
	}
	if head, isHead := f.ToBlock.among(h); isHead {
		return head
	}
	return min(f.ToBlock.number, h.latest)
}

// readFilter answers keelhaul_readFilter.
func (a *api) readFilter(ctx context.Context, p jsonrpc.Params) (any, error) {
	var f apitypes.Filter
	if err := p.Bind(&f); err != nil {
		return nil, err
	}
	return a.changesOf(ctx, &f)
}

// mergeFilter answers keelhaul_mergeFilter, which is FilterTable.Merge.
func (a *api) mergeFilter(_ context.Context, p jsonrpc.Params) (any, error) {
	var id string
	var f *apitypes.Filter
	if err := p.Bind(&id, &f); err != nil {
		return nil, err
	}
	if f != nil && len(id)+len(f.Logs)+len(f.Holder) > maxFilterBytes {
		return nil, refusal.Malformed.Because("no chain has made this filter")
	}
	return a.filters.Merge(id, f), nil
}

// namedFilter returns the filter whose ID is the one parameter of a call.
func (a *api) namedFilter(p jsonrpc.Params) (id string, f *apitypes.Filter, err error) {
	if err := p.Bind(&id); err != nil {
		return "", nil, err
	}
	if f = a.filters.Merge(id, nil); f == nil || f.Removed {
		return "", nil, jsonrpc.ErrNoFilter
	}
	return id, f, nil
}

// filterChanges answers eth_getFilterChanges.
func (a *api) filterChanges(ctx context.Context, p jsonrpc.Params) (any, error) {
	id, f, err := a.namedFilter(p)
	if err != nil {
		return nil, err
	}
	changes, err := a.changesOf(ctx, f)
	if err != nil {
		return nil, err
	}
	result, err := jsonrpc.ReserveResult(ctx, changes.Results)
	if err != nil || !a.filters.Replace(id, f.At(changes.Next, "")) {
		return changes.Results[:0], err
	}
	return result, nil
}

// filterLogs answers eth_getFilterLogs.
func (a *api) filterLogs(ctx context.Context, p jsonrpc.Params) (any, error) {
	_, f, err := a.namedFilter(p)
	if err != nil {
		return nil, err
	}
	if f.Logs == nil {
		return nil, jsonrpc.ErrNoFilter
	}
	return a.logs(ctx, jsonrpc.Params{f.Logs})
}

func (a *api) uninstallFilter(_ context.Context, p jsonrpc.Params) (any, error) {
	id, _, err := a.namedFilter(p)
	if err == jsonrpc.ErrNoFilter {
		return false, nil
	}
	if err == nil {
		a.filters.Merge(id, &apitypes.Filter{Removed: true})
	}
	return true, err
}
