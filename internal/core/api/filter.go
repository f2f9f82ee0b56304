package api

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"sync"

	"github.com/keelhaul/keelhaul/promise"
)

// A Filter says what a client follows on a chain, and how far it has come. It is a plain value, from which either node of
// the chain can compute the next changes, any number of times. Only the node that hands those to the client moves the
// filter on. So a call between two nodes may be lost or repeated, and the copies of a filter merge to the newest one.
type Filter struct {
	// Blocks is set for a filter of blocks, and Logs is the parameter of a filter of logs. A filter of pending
	// transactions has neither, and never has changes, because those are private.
	Blocks bool            `json:"blocks,omitzero"`
	Logs   json.RawMessage `json:"logs,omitempty"`
	// Next is the first place that the client has not been given. It is zero in a filter that has yet to start.
	Next    LogPlace `json:"next"`
	Removed bool     `json:"removed,omitzero"`
	// Version rises with each change, and Holder names the process of the gateway that made the last one.
	Version uint64 `json:"version"`
	Holder  string `json:"holder,omitzero"`
	// MayRepeat means that the client has been told that it may get a change twice.
	MayRepeat bool `json:"mayRepeat,omitzero"`
	// IsRestored marks the copy that a restarted node has got back from a gateway. Another gateway may have gone further.
	IsRestored bool `json:"restored,omitzero"`
}

// A KeptFilter is an entry of a FilterTable.
type KeptFilter struct {
	ID string
	Filter
	lastUse uint64
}

// At returns the filter's next version, which is at that place.
func (f Filter) At(next LogPlace, holder string) Filter {
	f.Next, f.Holder, f.Version, f.IsRestored = next, holder, f.Version+1, false
	return f
}

// A LogPlace is a place among the logs of a chain.
type LogPlace struct {
	Block promise.BlockNumber `json:"block"`
	Index uint                `json:"index"`
}

// Compare orders places as the chain does.
func (p LogPlace) Compare(q LogPlace) int {
	return cmp.Or(cmp.Compare(p.Block, q.Block), cmp.Compare(p.Index, q.Index))
}

// FilterChanges is the result of keelhaul_readFilter: all that a filter selects from its Next up to this one.
type FilterChanges struct {
	Results []json.RawMessage `json:"results"`
	Next    LogPlace          `json:"next"`
}

// filtersPerGeneration bounds a FilterTable. A filter is kept until at least that many others have been used since it was.
const filtersPerGeneration = 1 << 15

// A FilterTable holds the filters that were used last, by ID. It has two generations: when newer is full, newer replaces
// older. A removed filter stays in the table, so that a late copy cannot bring it back.
type FilterTable struct {
	// GenerationBytes, unless it is 0, also ends a generation once its Logs take that much.
	GenerationBytes int

	mu           sync.Mutex
	newer, older map[string]KeptFilter
	uses         uint64
	newerBytes   int
}

// Merge takes a copy of a filter, or nil, and returns what the table then holds under that ID, or nil.
func (t *FilterTable) Merge(id string, other *Filter) *Filter {
	t.mu.Lock()
	defer t.mu.Unlock()
	f, found := t.get(id)
	switch {
	case other == nil && !found:
		return nil
	case other == nil, f.Removed:
	case !found, other.Removed, cmp.Or(cmp.Compare(other.Version, f.Version), other.Next.Compare(f.Next)) > 0:
		wasLost := !found || f.IsRestored
		f = *other
		f.IsRestored = f.IsRestored && wasLost
	}
	t.put(id, f)
	return &f
}

// Replace stores the next version of a filter. It returns false if another poll has changed or removed the filter first.
func (t *FilterTable) Replace(id string, f Filter) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if held, found := t.get(id); found && (held.Removed || held.Version >= f.Version) {
		return false
	}
	t.put(id, f)
	return true
}

// All returns a copy of the table, beginning with the filter that was used last.
func (t *FilterTable) All() []KeptFilter {
	t.mu.Lock()
	all := make(map[string]KeptFilter, len(t.older)+len(t.newer))
	maps.Copy(all, t.older)
	maps.Copy(all, t.newer)
	t.mu.Unlock()
	return slices.SortedFunc(maps.Values(all), func(a, b KeptFilter) int { return cmp.Compare(b.lastUse, a.lastUse) })
}

func (t *FilterTable) get(id string) (Filter, bool) {
	kept, found := t.newer[id]
	if !found {
		kept, found = t.older[id]
	}
	return kept.Filter, found
}

func (t *FilterTable) put(id string, f Filter) {
	if _, found := t.newer[id]; !found {
		isFull := len(t.newer) == filtersPerGeneration || (t.GenerationBytes > 0 && t.newerBytes >= t.GenerationBytes)
		if t.newer == nil || isFull {
			t.older, t.newer, t.newerBytes = t.newer, map[string]KeptFilter{}, 0
		}
		t.newerBytes += len(f.Logs)
	}
	t.uses++
	t.newer[id] = KeptFilter{id, f, t.uses}
}
