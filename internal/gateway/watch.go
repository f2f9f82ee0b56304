package gateway

import (
	"context"
	"encoding/json"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

// This file serves the subscribers that want one beneficiary's events. Nearly all of them have none in most blocks, so
// they sleep in groups. A group reads the record once for all its members, and wakes only those that have events.

// maxGroupSize keeps the list of a group's beneficiaries well within what an oracle takes in one call.
const maxGroupSize = 8192

// A watcher is a subscriber that waits for its next events.
type watcher struct {
	beneficiary common.Address
	client      *ratelimit.Client
	// group is guarded by watchGroups.mu.
	group *watchGroup
	// done is closed once the watcher has left its group with page or err.
	done chan struct{}
	page api.Events
	err  error
}

// A watchGroup holds watchers that are at the same place in the record. One goroutine runs it, until it has no members.
type watchGroup struct{ members map[*watcher]struct{} }

// watchGroups holds all groups. Its lock also guards their members.
type watchGroups struct {
	mu sync.Mutex
	// open holds the group that can be joined at each place. A group is closed while it fetches a page.
	open map[pagePlace]*watchGroup
}

// watch returns the first page after the given one that has events of its cursor's beneficiary.
func (s *eventSource) watch(ctx context.Context, topic string, after api.Events) (api.Events, error) {
	w := &watcher{beneficiary: *after.Next.Beneficiary, client: ratelimit.Of(ctx), done: make(chan struct{})}
	own := &watchGroup{members: map[*watcher]struct{}{w: {}}}
	w.group = own
	if s.groups.arrive(own, placeOf(topic, after.Next)) {
		go s.runGroup(own, topic, after)
	}
	fairqueue.Wait(ctx, func() {
		select {
		case <-w.done:
		case <-ctx.Done():
		}
	})
	if ctx.Err() != nil {
		s.groups.leave(w)
		return api.Events{}, ctx.Err()
	}
	return w.page, w.err
}

// runGroup reads the pages after last for a group that is open there, until the group is empty.
func (s *eventSource) runGroup(g *watchGroup, topic string, last api.Events) {
	for {
		if !last.More {
			s.awaitBlockAfter(context.Background(), last.SettlementBlock)
		}
		switch f := s.fetchForGroup(g, topic, last.Next); {
		case isTemporary(f.err):
			last.More = false // The group waits, and then continues from the same cursor.
		default:
			s.groups.wake(g, f)
			last = f.page
			last.Items = nil
		}
		if !s.groups.arrive(g, placeOf(topic, last.Next)) {
			return
		}
	}
}

// fetchForGroup closes a group, and fetches the page at the cursor for its members, if it has any. It waits for a permit
// in the name of a random member, so that neither a heavy client in the group nor many small groups can hold it up.
func (s *eventSource) fetchForGroup(g *watchGroup, topic string, cursor api.Cursor) *pageFetch {
	place := placeOf(topic, cursor)
	f := newPageFetch(place)
	f.place.filtered = true
	task := s.groups.anyClient(g).NewTask()
	defer task.End()
	inTurns := fairqueue.With(context.Background(), task)
	f.err = s.permits.Do(inTurns, func() error {
		if f.beneficiaries = s.groups.close(g, place); len(f.beneficiaries) == 0 {
			return nil
		}
		ctx, cancel := context.WithTimeout(inTurns, relayTimeout)
		defer cancel()
		return f.call(ctx, s.oracles, cursor)
	})
	return f
}

// arrive opens a group at a place, and reports true. It reports false if the group is empty, or its members have joined
// the one that was open there.
func (gs *watchGroups) arrive(g *watchGroup, place pagePlace) bool {
	gs.mu.Lock()
	defer gs.mu.Unlock()
	if other := gs.open[place]; other != nil && len(other.members)+len(g.members) <= maxGroupSize {
		for w := range g.members {
			w.group, other.members[w] = other, struct{}{}
		}
		return false
	}
	if len(g.members) > 0 {
		gs.open[place] = g
	}
	return len(g.members) > 0
}

// close keeps further watchers from joining a group, and returns the beneficiaries of its members.
func (gs *watchGroups) close(g *watchGroup, place pagePlace) map[common.Address]struct{} {
	gs.mu.Lock()
	defer gs.mu.Unlock()
	if gs.open[place] == g {
		delete(gs.open, place)
	}
	beneficiaries := make(map[common.Address]struct{}, len(g.members))
	for w := range g.members {
		beneficiaries[w.beneficiary] = struct{}{}
	}
	return beneficiaries
}

// wake takes the members that have events in a fetched page out of the group, or all of them if the fetch has failed.
func (gs *watchGroups) wake(g *watchGroup, f *pageFetch) {
	gs.mu.Lock()
	defer gs.mu.Unlock()
	for w := range g.members {
		if f.err == nil && len(f.itemsOf[w.beneficiary]) == 0 {
			continue
		}
		w.page, w.err = f.page, f.err
		w.page.Items = cloneItems(f.itemsFor([]common.Address{w.beneficiary}))
		w.page.Next.Beneficiary = new(w.beneficiary)
		delete(g.members, w)
		close(w.done)
	}
}

// cloneItems lets go of the buffer that all items of a page share, for which a slow subscriber is not charged.
func cloneItems(items []json.RawMessage) (clones []json.RawMessage) {
	for _, item := range items {
		clones = append(clones, slices.Clone(item))
	}
	return clones
}

func (gs *watchGroups) leave(w *watcher) {
	gs.mu.Lock()
	defer gs.mu.Unlock()
	delete(w.group.members, w)
}

func (gs *watchGroups) anyClient(g *watchGroup) *ratelimit.Client {
	gs.mu.Lock()
	defer gs.mu.Unlock()
	for w := range g.members {
		return w.client
	}
	return nil
}
