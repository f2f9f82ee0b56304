package admission

import (
	"cmp"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

// brokenRequests are the requests whose promise has lost a leg, or has passed its deadline with a leg still open. Their
// nonces may be free again, so no other check would keep them from getting a second promise within the retry window.
// Normally there are none.
type brokenRequests struct {
	byID    map[common.Hash]brokenRequest
	list    []brokenRequest // in the order of addition
	unsaved int             // how many requests at the end of list no checkpoint has saved
}

// A brokenRequest is one element of brokenRequests, in the form in which a checkpoint stores it.
type brokenRequest struct {
	ID        common.Hash
	Sequence  promise.Sequence
	ExpiresMs uint64 // on the book's clock
	// PromiseHash is zero if the promise has several legs, or broke before Rules6.
	PromiseHash common.Hash `rlp:"optional"`
}

func (b *brokenRequests) has(id *common.Hash, clockMs uint64) bool {
	return len(b.byID) > 0 && b.byID[*id].ExpiresMs > clockMs
}

// renewedID returns the ID under which a request for one transaction can get a new promise. After each broken promise,
// the salt is that promise's hash.
func (b *brokenRequests) renewedID(r *protocol.Request, clockMs uint64) *common.Hash {
	id := &r.ID
	for b.has(id, clockMs) {
		salt := cmp.Or(b.byID[*id].PromiseHash, *id)
		id = new(promise.RequestID([]common.Hash{r.Txs[0].Hash}, salt))
	}
	return id
}

func (b *brokenRequests) add(r brokenRequest) {
	if b.byID[r.ID].ExpiresMs >= r.ExpiresMs {
		return
	}
	if b.byID == nil {
		b.byID = map[common.Hash]brokenRequest{}
	}
	b.byID[r.ID] = r
	b.list = append(b.list, r)
	b.unsaved++
}

// forgetExpired frees the memory of up to that many requests. It changes no decision.
func (b *brokenRequests) forgetExpired(clockMs uint64, steps int) {
	for ; steps > 0 && len(b.list) > b.unsaved && b.list[0].ExpiresMs <= clockMs; steps-- {
		if oldest := b.list[0]; b.byID[oldest.ID].ExpiresMs == oldest.ExpiresMs {
			delete(b.byID, oldest.ID)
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
