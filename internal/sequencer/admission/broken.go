package admission

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/promise"
)

// brokenRequests are the requests whose promise has lost a leg, or has passed its deadline with one still open. Their
// nonces may be free again, so no other check would keep them from getting a second promise. Normally there are none.
type brokenRequests struct {
	expiry  map[common.Hash]uint64 // on the book's clock
	list    []brokenRequest        // in the order in which they were added
	unsaved int                    // how many at the end of list are in no checkpoint
}

type brokenRequest struct {
	ID        common.Hash
	Sequence  promise.Sequence
	ExpiresMs uint64
}

func (b *brokenRequests) has(id *common.Hash, clockMs uint64) bool {
	return len(b.expiry) > 0 && b.expiry[*id] > clockMs
}

func (b *brokenRequests) add(r brokenRequest) {
	if b.expiry[r.ID] >= r.ExpiresMs {
		return
	}
	if b.expiry == nil {
		b.expiry = map[common.Hash]uint64{}
	}
	b.expiry[r.ID] = r.ExpiresMs
	b.list = append(b.list, r)
	b.unsaved++
}

// forgetExpired frees the memory of up to that many requests. It changes no decision.
func (b *brokenRequests) forgetExpired(clockMs uint64, steps int) {
	for ; steps > 0 && len(b.list) > b.unsaved && b.list[0].ExpiresMs <= clockMs; steps-- {
		if oldest := b.list[0]; b.expiry[oldest.ID] == oldest.ExpiresMs {
			delete(b.expiry, oldest.ID)
		}
		b.list = b.list[1:]
	}
	if len(b.list) == 0 {
		*b = brokenRequests{}
	}
}

// takeUnsaved returns what a checkpoint must add.
func (b *brokenRequests) takeUnsaved() []brokenRequest {
	unsaved := b.list[len(b.list)-b.unsaved:]
	b.unsaved = 0
	return unsaved
}
