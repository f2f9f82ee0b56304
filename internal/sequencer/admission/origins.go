package admission

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// maxOrigins is how many runs of gateways the book remembers. It forgets the run that began first, which has nearly
// always ended.
const maxOrigins = 256

// origins hold the newest admitted request of each run of a gateway, in the order in which the runs first had one.
//
// A gateway sends a request again if the answer is lost, and the book does not remember refusals. So a refused request
// could be admitted the second time, behind requests that its client sent later. The origins prevent that: a gateway's
// requests reach the log in order, so a request that is older than an admitted one has been decided before.
type origins []protocol.Origin

// find returns the entry for the run of a request's origin, or nil. It looks at the newest runs first.
func (all origins) find(of protocol.Origin) *protocol.Origin {
	for i := range slices.Backward(all) {
		if all[i].Run == of.Run {
			return &all[i]
		}
	}
	return nil
}

// hasOvertaken reports whether a later request from the same run has been admitted.
func (all origins) hasOvertaken(request protocol.Origin) bool {
	newest := all.find(request)
	return newest != nil && newest.Number > request.Number
}

// hasReached reports whether this request or a later one from the same run has been admitted.
func (all origins) hasReached(request protocol.Origin) bool {
	newest := all.find(request)
	return newest != nil && newest.Number >= request.Number
}

// noteAdmitted records that a request has been admitted, to the book or to its waiting room.
func (all *origins) noteAdmitted(request protocol.Origin) {
	if newest := all.find(request); newest != nil {
		newest.Number = max(newest.Number, request.Number)
		return
	}
	if len(*all) >= maxOrigins {
		*all = slices.Delete(*all, 0, 1)
	}
	*all = append(*all, request)
}

// admittedMemoryMs is how long admittedOrigins remembers a request at least: twice as long as a gateway sends it again.
const admittedMemoryMs = 10_000

// admittedOrigins is the set of the origins of recently admitted requests. It tells a gateway's copy of an admitted
// request from another request for the same promise. It affects no decision, so no checkpoint stores it. A copy that it
// has forgotten counts as another request, which is the safe mistake.
type admittedOrigins struct {
	// The set has two generations. Each has a bit for each request, and is keyed by the origin of a word's first bit.
	newer, older map[protocol.Origin]uint64
	// newerSinceMs is the book's clock when newer began.
	newerSinceMs uint64
	// last is the word that was added to last, and lastBits are its bits that newer has yet to get.
	last     protocol.Origin
	lastBits uint64
}

func (a *admittedOrigins) add(origin protocol.Origin, clockMs uint64) {
	word, bit := bitOf(origin)
	if word != a.last {
		a.store(clockMs)
		a.last, a.lastBits = word, 0
	}
	a.lastBits |= bit
}

func (a *admittedOrigins) store(clockMs uint64) {
	if a.newer == nil || clockMs-a.newerSinceMs >= admittedMemoryMs {
		a.newer, a.older, a.newerSinceMs = map[protocol.Origin]uint64{}, a.newer, clockMs
	}
	a.newer[a.last] |= a.lastBits
}

func (a *admittedOrigins) has(origin protocol.Origin) bool {
	word, bit := bitOf(origin)
	return word == a.last && a.lastBits&bit != 0 || (a.newer[word]|a.older[word])&bit != 0
}

func bitOf(origin protocol.Origin) (word protocol.Origin, bit uint64) {
	return protocol.Origin{Run: origin.Run, Number: origin.Number &^ 63}, 1 << (origin.Number & 63)
}
