package chain

import (
	"context"
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	// filtersPerGeneration bounds the filters. A filter is kept until at least that many others have been created or
	// polled since its own last poll.
	filtersPerGeneration = 1 << 15
	// maxFilterChanges is the most block hashes in one answer of eth_getFilterChanges. The next call gets the rest.
	maxFilterChanges = 1024
)

// errNoFilter has the code that Ethereum's nodes use for it. Only after that code does viem create its filter again.
var errNoFilter = &jsonrpc.Error{
	Code:    -32000,
	Message: "filter not found; create it again",
	Data:    jsonrpc.ErrorData{Reason: refusal.Malformed.String()},
}

// A filter is what a client polls with eth_getFilterChanges. A filter of pending transactions never has changes,
// because those are private.
type filter struct {
	isForBlocks bool
	logs        *logFilter // nil unless it is a filter of logs

	// polling is held throughout a poll, so that polls which overlap do not report the same blocks.
	polling sync.Mutex
	// reported is the last block whose hash or logs the client has been given.
	reported promise.BlockNumber
}

// A filterTable holds the filters that were used last, by ID. It has two generations: when newer is full, newer
// replaces older.
type filterTable struct {
	mu           sync.Mutex
	newer, older map[string]*filter
}

// add keeps a new filter, and returns its ID.
func (t *filterTable) add(f *filter) string {
	id := jsonrpc.NewID()
	t.put(id, f)
	return id
}

func (t *filterTable) put(id string, f *filter) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.newer == nil || len(t.newer) == filtersPerGeneration {
		t.older, t.newer = t.newer, map[string]*filter{}
	}
	t.newer[id] = f
}

func (t *filterTable) get(id string) (f *filter, found bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if f, found = t.newer[id]; !found {
		f, found = t.older[id]
	}
	return f, found
}

func (t *filterTable) remove(id string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.newer, id)
	delete(t.older, id)
}

// newLogFilter answers eth_newFilter, whose range may lie in the future.
func (a *api) newLogFilter(ctx context.Context, p jsonrpc.Params) (any, error) {
	f, err := readLogFilter(p)
	if err != nil {
		return nil, err
	}
	h, err := a.currentHeads(ctx)
	if err != nil {
		return nil, err
	}
	from, isHead := f.FromBlock.among(h)
	if !isHead {
		from = f.FromBlock.number
	}
	if endsAtNumber := f.ToBlock != nil && f.ToBlock.name == ""; endsAtNumber && from > f.ToBlock.number {
		return nil, errReversedRange(from, f.ToBlock.number)
	}
	if a.geth == nil { // No log can ever match.
		f = logFilter{}
	}
	if err := f.CheckKept(); err != nil {
		return nil, err
	}
	return a.filters.add(&filter{logs: &f, reported: h.latest}), nil
}

func (a *api) newPendingTransactionFilter(_ context.Context, p jsonrpc.Params) (any, error) {
	var full *bool
	if err := p.Bind(&full); err != nil {
		return nil, err
	}
	return a.filters.add(&filter{}), nil
}

func (a *api) newBlockFilter(ctx context.Context, p jsonrpc.Params) (any, error) {
	if err := p.Bind(); err != nil {
		return nil, err
	}
	h, err := a.currentHeads(ctx)
	if err != nil {
		return nil, err
	}
	return a.filters.add(&filter{isForBlocks: true, reported: h.latest}), nil
}

// filterChanges answers eth_getFilterChanges.
func (a *api) filterChanges(ctx context.Context, p jsonrpc.Params) (any, error) {
	var id string
	if err := p.Bind(&id); err != nil {
		return nil, err
	}
	f, found := a.filters.get(id)
	if !found {
		return nil, errNoFilter
	}
	fairqueue.Wait(ctx, f.polling.Lock) // The poll that has the lock may need this turn.
	defer f.polling.Unlock()
	h, err := a.currentHeads(ctx)
	if err != nil {
		return nil, err
	}
	if f.logs != nil && f.logs.BlockHash == nil {
		logs, reported, err := a.newLogs(ctx, f.logs, f.reported, h)
		if err == nil {
			f.reported = reported
			a.filters.put(id, f)
		}
		return logs, err
	}
	hashes := []common.Hash{}
	for n := f.reported + 1; f.isForBlocks && n <= h.latest && len(hashes) < maxFilterChanges; n++ {
		b, err := a.history.block(n)
		if err != nil {
			return nil, err
		}
		hashes = append(hashes, b.hash)
	}
	f.reported += promise.BlockNumber(len(hashes))
	a.filters.put(id, f)
	return hashes, nil
}

// filterLogs answers eth_getFilterLogs.
func (a *api) filterLogs(ctx context.Context, p jsonrpc.Params) (any, error) {
	var id string
	if err := p.Bind(&id); err != nil {
		return nil, err
	}
	f, found := a.filters.get(id)
	if !found || f.logs == nil {
		return nil, errNoFilter
	}
	return a.allLogs(ctx, f.logs)
}

func (a *api) uninstallFilter(_ context.Context, p jsonrpc.Params) (any, error) {
	var id string
	if err := p.Bind(&id); err != nil {
		return nil, err
	}
	_, found := a.filters.get(id)
	a.filters.remove(id)
	return found, nil
}
