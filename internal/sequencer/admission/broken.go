package admission

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/promise"
)

// brokenRequests are the requests whose promise has lost a leg, or has passed its deadline with a leg still open. Their
// nonces may be free again, so no other check would keep them from getting a second promise within the retry window.
// Normally there are none.
type brokenRequests struct {
	expiry  map[common.Hash]uint64 // by request ID, on the book's clock
	list    []brokenRequest        // in the order of addition
	unsaved int                    // how many requests at the end of list no checkpoint has saved
}

// A brokenRequest is one element of brokenRequests, in the form in which a checkpoint stores it.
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

// takeUnsaved returns the requests that the next checkpoint must save, and counts them as saved.
func (b *brokenRequests) takeUnsaved() []brokenRequest {
	unsaved := b.list[len(b.list)-b.unsaved:]
	b.unsaved = 0
	return unsaved
}
