package admission

import (
	"cmp"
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
// request from another request for the same promise. It affects no decision, so replicas need not agree on it. A copy
// that it has forgotten counts as another request, which is the safe mistake.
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

// savedOrigins is how a checkpoint stores admittedOrigins.
type savedOrigins struct {
	Newer, Older []savedWord
	NewerSinceMs uint64
}

type savedWord struct {
	First protocol.Origin
	Bits  uint64
}

// capture returns a function that gives the set as it is now, on any goroutine. The older generation never changes, so
// only the newer is copied at once.
func (a *admittedOrigins) capture(clockMs uint64) func() *savedOrigins {
	set := *a
	if clockMs-set.newerSinceMs >= 2*admittedMemoryMs { // An idle book would save them for ever.
		set.newer, set.older = nil, nil
	}
	newer := append(wordsOf(set.newer), savedWord{set.last, set.lastBits})
	return func() *savedOrigins {
		return &savedOrigins{sortWords(newer), sortWords(wordsOf(set.older)), set.newerSinceMs}
	}
}

func (s *savedOrigins) restore() admittedOrigins {
	return admittedOrigins{newer: generationOf(s.Newer), older: generationOf(s.Older), newerSinceMs: s.NewerSinceMs}
}

func wordsOf(generation map[protocol.Origin]uint64) []savedWord {
	words := make([]savedWord, 0, len(generation)+1)
	for first, bits := range generation {
		words = append(words, savedWord{first, bits})
	}
	return words
}

func sortWords(words []savedWord) []savedWord {
	slices.SortFunc(words, func(a, b savedWord) int {
		return cmp.Or(cmp.Compare(a.First.Run, b.First.Run), cmp.Compare(a.First.Number, b.First.Number), cmp.Compare(a.Bits, b.Bits))
	})
	return words
}

func generationOf(words []savedWord) map[protocol.Origin]uint64 {
	generation := make(map[protocol.Origin]uint64, len(words))
	for _, word := range words {
		generation[word.First] |= word.Bits
	}
	return generation
}

func bitOf(origin protocol.Origin) (word protocol.Origin, bit uint64) {
	return protocol.Origin{Run: origin.Run, Number: origin.Number &^ 63}, 1 << (origin.Number & 63)
}
