package ratelimit

import (
	"sync"
	"testing"
)

func TestATableAllocatesOnlyThePagesThatAreUsed(t *testing.T) {
	table := newTable[int, gauge](1 << 16)
	table.slot(7).Add(1)
	pages := 0
	for i := range table.pages {
		if table.pages[i].Load() != nil {
			pages++
		}
	}
	if pages != 1 {
		t.Errorf("one key took %d pages", pages)
	}
}

func TestATableUsesEverySlotAndLosesNoConcurrentFirstUse(t *testing.T) {
	const slots, keys, users = 16 * pageSlots, 1 << 16, 4
	table := newTable[int, gauge](slots)
	var all sync.WaitGroup
	for range users {
		all.Go(func() {
			for key := range keys {
				table.slot(key).Add(1)
			}
		})
	}
	all.Wait()
	used, total := map[*gauge]bool{}, int64(0)
	for key := range keys {
		if slot := table.slot(key); !used[slot] {
			used[slot] = true
			total += slot.Load()
		}
	}
	if len(used) != slots || total != keys*users {
		t.Errorf("%d slots counted %d uses, want %d and %d", len(used), total, slots, keys*users)
	}
}
