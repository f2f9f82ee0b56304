package chain

import (
	"context"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	apitypes "github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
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

// A filter is what a client polls with eth_getFilterChanges. Only a filter of blocks ever has changes, because the
// chain has no logs, and its pending transactions are private.
type filter struct {
	isForBlocks bool
	// reported is the last block whose hash the client has been given.
	reported promise.BlockNumber
}

// A filterTable holds the filters that were used last, by ID. It has two generations: when newer is full, newer
// replaces older.
type filterTable struct {
	mu           sync.Mutex
	newer, older map[string]filter
}

// add keeps a new filter, and returns its ID.
func (t *filterTable) add(f filter) string {
	id := jsonrpc.NewID()
	t.put(id, f)
	return id
}

func (t *filterTable) put(id string, f filter) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.newer == nil || len(t.newer) == filtersPerGeneration {
		t.older, t.newer = t.newer, map[string]filter{}
	}
	t.newer[id] = f
}

func (t *filterTable) get(id string) (f filter, found bool) {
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

// logs answers eth_getLogs. Every block of the filter must be shown, because a later one could still get logs.
func (a *api) logs(ctx context.Context, p jsonrpc.Params) (any, error) {
	f, err := readLogFilter(p)
	if err != nil {
		return nil, err
	}
	if f.BlockHash != nil {
		_, err := a.resolveShown(ctx, &blockTag{hash: f.BlockHash})
		return []types.Log{}, err
	}
	from, err := a.resolveShown(ctx, f.FromBlock)
	if err != nil {
		return nil, err
	}
	to, err := a.resolveShown(ctx, f.ToBlock)
	if err == nil && from > to {
		err = errReversedRange(from, to)
	}
	return []types.Log{}, err
}

// newLogFilter answers eth_newFilter, whose range may lie in the future.
func (a *api) newLogFilter(_ context.Context, p jsonrpc.Params) (any, error) {
	f, err := readLogFilter(p)
	if err != nil {
		return nil, err
	}
	h, err := a.heads()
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
	return a.filters.add(filter{}), nil
}

func (a *api) newPendingTransactionFilter(_ context.Context, p jsonrpc.Params) (any, error) {
	var full *bool
	if err := p.Bind(&full); err != nil {
		return nil, err
	}
	return a.filters.add(filter{}), nil
}

func (a *api) newBlockFilter(_ context.Context, p jsonrpc.Params) (any, error) {
	if err := p.Bind(); err != nil {
		return nil, err
	}
	h, err := a.heads()
	if err != nil {
		return nil, err
	}
	return a.filters.add(filter{isForBlocks: true, reported: h.latest}), nil
}

// filterChanges answers eth_getFilterChanges.
func (a *api) filterChanges(_ context.Context, p jsonrpc.Params) (any, error) {
	var id string
	if err := p.Bind(&id); err != nil {
		return nil, err
	}
	f, found := a.filters.get(id)
	if !found {
		return nil, errNoFilter
	}
	h, err := a.heads()
	if err != nil {
		return nil, err
	}
	hashes := []common.Hash{}
	for f.isForBlocks && f.reported < h.latest && len(hashes) < maxFilterChanges {
		f.reported++
		b, err := a.history.block(f.reported)
		if err != nil {
			return nil, err
		}
		hashes = append(hashes, b.hash)
	}
	a.filters.put(id, f)
	return hashes, nil
}

// filterLogs answers eth_getFilterLogs.
func (a *api) filterLogs(_ context.Context, p jsonrpc.Params) (any, error) {
	var id string
	if err := p.Bind(&id); err != nil {
		return nil, err
	}
	if f, found := a.filters.get(id); !found || f.isForBlocks {
		return nil, errNoFilter
	}
	return []types.Log{}, nil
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
